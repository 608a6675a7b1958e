"""A rank's part in a run: its links, its votes, and the steps that it still answers for."""
