"""Memory that has no name in any file system, and that processes share by its descriptor."""

import ctypes
import os

_CLOSE_ON_EXEC = 1
_libc = ctypes.CDLL(None, use_errno=True)


def memfd(name: str) -> int:
    """Replaces `os.memfd_create`, which conda's Pythons are built without."""
    fd: int = _libc.memfd_create(name.encode(), _CLOSE_ON_EXEC)
    if fd < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return fd
