"""The messages, and the forms in which large values travel."""
