"""A worker's links to the scheduler and to its peers."""
