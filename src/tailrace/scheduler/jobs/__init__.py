"""Taking on jobs and recipes, and ending them."""
