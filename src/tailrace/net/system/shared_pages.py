"""Mapping a store's shared memory so that it can have huge pages, and taking and releasing its pages."""

import ctypes
import mmap
import os

import numpy as np
from numpy.typing import NDArray

from tailrace.net.system.pages import HUGE_PAGE_BYTES

_MAP_FIXED, _MADV_COLLAPSE = 0x10, 25
_libc = ctypes.CDLL(None, use_errno=True)
_libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long]
_libc.mmap.restype = ctypes.c_long
_libc.madvise.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]


def map_file(fd: int, protection: int) -> NDArray[np.uint8]:
    """Maps the file at the start of a huge page, without which a process sees huge pages as small ones.

    The kernel aligns no such mapping by itself. So the file is mapped over a part of a larger, empty one.
    """
    size_bytes = os.fstat(fd).st_size
    reservation = mmap.mmap(-1, size_bytes + HUGE_PAGE_BYTES, mmap.MAP_PRIVATE, mmap.PROT_READ)
    address = np.frombuffer(reservation, np.uint8).ctypes.data
    address += -address % HUGE_PAGE_BYTES
    _check(_libc.mmap(address, size_bytes, protection, mmap.MAP_SHARED | _MAP_FIXED, fd, 0))
    contents = (ctypes.c_char * size_bytes).from_address(address)
    contents.reservation = reservation  # type: ignore[attr-defined]  # Its end unmaps the file too.
    return np.frombuffer(contents, np.uint8)


def populate(stretch: NDArray[np.uint8]) -> None:
    """Makes a stretch of such a mapping resident, in huge pages where it can. Its contents stay as they are.

    Most systems give shared memory huge pages only by `MADV_COLLAPSE`, which needs a small page in each. If
    the kernel is older than 6.1 or has none to spare, that call does nothing.
    """
    whole_pages = stretch[-stretch.ctypes.data % HUGE_PAGE_BYTES :]
    whole_pages = whole_pages[: len(whole_pages) - len(whole_pages) % HUGE_PAGE_BYTES]
    whole_pages[::HUGE_PAGE_BYTES].max(initial=0)
    _libc.madvise(whole_pages.ctypes.data, len(whole_pages), _MADV_COLLAPSE)
    stretch[:: mmap.PAGESIZE].max()


def release(stretch: NDArray[np.uint8]) -> None:
    """Gives the stretch's pages back to the system."""
    _check(_libc.madvise(stretch.ctypes.data, len(stretch), mmap.MADV_REMOVE))


def _check(returned: int) -> None:
    if returned == -1:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
