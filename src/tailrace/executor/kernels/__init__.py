"""The NumPy code that tasks run."""
