"""A rank's part in a run: finding the run, its links and its votes."""
