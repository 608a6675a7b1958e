"""Mapping a store's shared memory so that it can have huge pages, and taking and releasing its pages."""

import ctypes
import mmap
import os
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

import numpy as np
from numpy.typing import NDArray

from tailrace.net.system.pages import HUGE_PAGE_BYTES

SMALL_PAGES_S = 0.002
"""About what it costs to fault in the small pages that make up a huge one."""
RETRY_SHARE = 0.1
"""While huge pages are costly, trying them again adds this share to the cost of small ones."""
MOST_SPARE_S = 0.05
"""The most that earlier savings let huge pages lose once they have become costly."""

_MAP_FIXED, _MADV_COLLAPSE = 0x10, 25
_libc = ctypes.CDLL(None, use_errno=True)
_libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long]
_libc.mmap.restype = ctypes.c_long
_libc.madvise.argtypes = _libc.mprotect.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]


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
    return np.frombuffer(memoryview(contents), np.uint8)


@contextmanager
def writable(address: int, size_bytes: int) -> Iterator[memoryview]:
    """Lets this process write to some whole pages of a read-only mapping, for a moment."""
    _check(_libc.mprotect(address, size_bytes, mmap.PROT_READ | mmap.PROT_WRITE))
    try:
        yield memoryview((ctypes.c_char * size_bytes).from_address(address)).cast("B")
    finally:
        _check(_libc.mprotect(address, size_bytes, mmap.PROT_READ))


class Populator:
    """Makes stretches of such a mapping resident, in huge pages for as long as those are cheap.

    A fresh huge page normally costs a tenth as much as its small pages. But it costs several times as much
    if the kernel must compact memory first, or a virtual machine's host must supply it. A piece may be
    waiting, as in a failover. So huge pages may never have taken much longer than small ones would have.
    """

    def __init__(self, clock: Callable[[], float] = time.thread_time) -> None:
        self._clock = clock
        self._spare_s = 0.0
        """The time that huge pages have saved so far. While it is negative, none is asked for."""

    def populate(self, stretch: NDArray[np.uint8]) -> None:
        """The contents stay as they are, since reading a page of shared memory makes it resident."""
        first = -stretch.ctypes.data % HUGE_PAGE_BYTES
        for start in range(first, len(stretch) - HUGE_PAGE_BYTES + 1, HUGE_PAGE_BYTES):
            if self._spare_s < 0:
                self._spare_s += RETRY_SHARE * SMALL_PAGES_S
                continue
            began_at = self._clock()
            _collapse(stretch[start : start + HUGE_PAGE_BYTES])
            saved_s = SMALL_PAGES_S - (self._clock() - began_at)
            self._spare_s = min(MOST_SPARE_S, self._spare_s + saved_s)
        stretch[:: mmap.PAGESIZE].max()


def _collapse(page: NDArray[np.uint8]) -> None:
    """Most systems give shared memory huge pages only by `MADV_COLLAPSE`, which needs a small page in each.

    If the kernel is older than 6.1 or has none to spare, that call does nothing.
    """
    page[:1].max()
    _libc.madvise(page.ctypes.data, len(page), _MADV_COLLAPSE)


def release(stretch: NDArray[np.uint8]) -> None:
    """Gives the stretch's pages back to the system."""
    _check(_libc.madvise(stretch.ctypes.data, len(stretch), mmap.MADV_REMOVE))


def _check(returned: int) -> None:
    if returned == -1:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
