"""Inner loops, timed alone and with no cluster."""
