"""Which scheduler leads: the log that decides it, and the contact file that announces it."""
