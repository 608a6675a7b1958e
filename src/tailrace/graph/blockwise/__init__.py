"""What the built-in analyses are written with: calls on matching chunks, trees that merge, and scans."""
