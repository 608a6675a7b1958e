"""The layers between a socket's bytes and its frames. None of them does any I/O."""
