"""The messages, and the forms in which pieces and other large values travel."""
