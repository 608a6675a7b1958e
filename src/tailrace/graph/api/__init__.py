"""The virtual array as analysts use it, and what the built-in analyses add to it."""
