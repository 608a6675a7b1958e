"""What each feature costs the analyst and the workers, on a local cluster."""
