"""What the dashboard remembers of a run and its analyses."""
