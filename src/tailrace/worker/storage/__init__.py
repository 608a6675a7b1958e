"""What a worker holds in memory, and its copies on other workers."""
