"""Huge pages for shared memory, which most systems give only when a process asks for them afterwards.

The kernel then has one page to look up, lend to a socket or map into an executor, in the place of 512.
"""

import ctypes
import mmap
import os

import numpy as np

from tailrace.net.system.pages import HUGE_PAGE_BYTES

MAP_FIXED, MADV_COLLAPSE = 0x10, 25
"""Linux has these, but `mmap` does not name them."""

_libc = ctypes.CDLL(None, use_errno=True)
_libc.mmap.restype, _libc.mmap.argtypes = ctypes.c_long, [ctypes.c_long] * 6
_libc.madvise.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]


def map_aligned(fd: int, protection: int) -> memoryview:
    """Maps all of a file but its last `HUGE_PAGE_BYTES`, at an address where a huge page can begin.

    Python cannot choose the address. So the file is mapped again inside Python's mapping, and ends with that.
    """
    whole = memoryview(mmap.mmap(fd, 0, prot=protection))
    address, size_bytes = np.frombuffer(whole, np.uint8).ctypes.data, len(whole) - HUGE_PAGE_BYTES
    start = -address % HUGE_PAGE_BYTES
    if _libc.mmap(address + start, size_bytes, protection, mmap.MAP_SHARED | MAP_FIXED, fd, 0) == -1:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return whole[start : start + size_bytes]


def collapse(address: int) -> None:
    """Moves the small pages from this address on into one huge page, without the GIL.

    They stay as they are if that fails: before Linux 6.1, in fragmented memory, or while a socket has them.
    """
    _libc.madvise(address, HUGE_PAGE_BYTES, MADV_COLLAPSE)


def give_back(address: int, size_bytes: int) -> None:
    """Frees a stretch of an aligned mapping. The kernel splits the huge pages at its ends."""
    if _libc.madvise(address, size_bytes, mmap.MADV_REMOVE):
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
