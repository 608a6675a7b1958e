"""What analysts' functions get in an executor, in place of what they cannot keep themselves."""
