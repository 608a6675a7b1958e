"""What the scheduler decides, and what the workers report to it."""
