"""Which workers and ranks there are, and which of them are fit to serve."""
