"""Sockets: authentication, framing, and the shell that drives a state machine."""
