"""Memory that has no name in any file system, and that processes share by its descriptor."""

import ctypes
import mmap
import os

HUGE_PAGE_BYTES = 2 << 20

# These are Linux's numbers, which the `os` and `mmap` modules do not name.
_CLOSE_ON_EXEC = 1
_PROT_NONE = 0
_MAP_FIXED = 0x10
_MADV_COLLAPSE = 25

_libc = ctypes.CDLL(None, use_errno=True)
_libc.mmap.restype = ctypes.c_ssize_t
_libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long]
_libc.madvise.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]


def memfd(name: str) -> int:
    """Replaces `os.memfd_create`, which conda's Pythons are built without."""
    return _checked(_libc.memfd_create(name.encode(), _CLOSE_ON_EXEC))


def map_aligned(fd: int, protection: int) -> memoryview:
    """Maps all of the memory for the rest of this process's life.

    A process gains from huge pages only if its mapping starts on one, which the `mmap` module cannot ask for.
    """
    size_bytes, anonymous = os.fstat(fd).st_size, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS
    reserved = _checked(_libc.mmap(None, size_bytes + HUGE_PAGE_BYTES, _PROT_NONE, anonymous, -1, 0))
    start = reserved + -reserved % HUGE_PAGE_BYTES
    _checked(_libc.mmap(start, size_bytes, protection, mmap.MAP_SHARED | _MAP_FIXED, fd, 0))
    view = memoryview((ctypes.c_char * size_bytes).from_address(start)).cast("B")
    return view if protection & mmap.PROT_WRITE else view.toreadonly()


def give_back(address: int, size_bytes: int) -> None:
    """Frees these pages, which read as zeros from then on."""
    _checked(_libc.madvise(address, size_bytes, mmap.MADV_REMOVE))


def make_huge(address: int, size_bytes: int) -> None:
    """Asks for each huge page that ends in this range, and that has a small page resident. The contents stay.

    Linux before 6.1 refuses, as does one that has no huge page to spare. The small pages then serve.
    """
    before_bytes = address % HUGE_PAGE_BYTES
    if before_bytes + size_bytes >= HUGE_PAGE_BYTES:
        _libc.madvise(address - before_bytes, before_bytes + size_bytes, _MADV_COLLAPSE)


def _checked(result: int) -> int:
    if result == -1:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result
