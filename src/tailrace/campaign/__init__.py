"""What a campaign needs beyond one run: compiling recipes, and moving state between runs and files."""
