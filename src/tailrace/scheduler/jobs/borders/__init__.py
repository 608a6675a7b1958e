"""What carries a job across the border between two legs of its run."""
