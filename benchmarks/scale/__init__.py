"""What grows with the number of ranks and workers."""
