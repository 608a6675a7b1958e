"""Working out from the workers' reports where the next epoch resumes."""
