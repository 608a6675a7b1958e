"""The layers between a socket's bytes and its frames. Only the native writer does any I/O."""
