"""What the roles tell each other: values and pure functions, with no I/O."""
