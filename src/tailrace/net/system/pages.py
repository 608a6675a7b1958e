"""Memory whose pages a socket may borrow, so that the kernel sends a large piece without copying it.

The kernel reads borrowed pages when the peer does, which may be long after the link has closed. So they are
written again only once the peer has said that it has read them. If it never does, they are retired: they
are unmapped with their last view, and the kernel keeps those that it still needs.
"""

import mmap
from contextlib import suppress
from typing import Any

import numpy as np
from numpy.typing import NDArray

BORROW_BYTES = 512 << 10
"""For a smaller payload, the copy costs less than the further system calls."""
MAPPED_BYTES = 4 << 20
"""A smaller buffer comes from `malloc`, unless it is to be used for many pieces."""
TINY_BYTES = 16 << 10
"""Allocating such a buffer costs far less than the turn of a rank's loop that would ask for the next."""
HUGE_PAGE_BYTES = 2 << 20
MADV_WIPEONFORK, MADV_KEEPONFORK = 18, 19
"""Linux has these, but `mmap` does not name them."""


class Pages(mmap.mmap):
    """A mapping of its own, because `malloc` would hand freed pages to other writers."""

    is_retired = False


def allocate(size_bytes: int) -> NDArray[np.uint8]:
    if size_bytes < MAPPED_BYTES:
        return np.empty(size_bytes, np.uint8)
    return _in_huge_pages(Pages(-1, size_bytes, mmap.MAP_PRIVATE), 0, size_bytes)


def touched(size_bytes: int) -> NDArray[np.uint8]:
    """Allocates a buffer and faults its pages in now, so that `put` need not, even after a fork."""
    buffer = allocate(size_bytes)
    buffer.fill(0)
    pass_to_children(buffer, False)
    return buffer


def allocate_in_a_hurry(size_bytes: int) -> NDArray[np.uint8]:
    """Like `allocate`, but in small pages, which take a steady time to fault in.

    Huge ones are at best ten times quicker, but in a virtual machine they are often five times slower.
    The pages come as they are written, so that the writer can stop when its time is up.
    """
    if size_bytes < MAPPED_BYTES:
        return np.empty(size_bytes, np.uint8)
    return np.ndarray(size_bytes, np.uint8, Pages(-1, size_bytes, mmap.MAP_PRIVATE))


def allocate_some(size_bytes: int, most: int) -> list[NDArray[np.uint8]]:
    """Allocates `most` buffers if they are tiny, or if side by side they may get huge pages. Else it is one.

    Looking up small pages takes a quarter of the time of a copy with cold caches.
    """
    if size_bytes <= TINY_BYTES:
        return [allocate(size_bytes) for _ in range(max(1, most))]
    most, stride = max(1, most), size_bytes + -size_bytes % mmap.PAGESIZE
    if not BORROW_BYTES <= size_bytes < MAPPED_BYTES:
        return [allocate(size_bytes)]
    # The spare page lets the buffers begin at a huge page. It is never touched, and so takes no memory.
    mapping = Pages(-1, most * stride + HUGE_PAGE_BYTES, mmap.MAP_PRIVATE)
    pass_to_children(whole := np.frombuffer(mapping, np.uint8), False)  # One by one would split huge pages.
    start = -whole.ctypes.data % HUGE_PAGE_BYTES
    return [row[:size_bytes] for row in _in_huge_pages(mapping, start, most * stride).reshape(most, stride)]


def _in_huge_pages(mapping: mmap.mmap, start: int, size_bytes: int) -> NDArray[np.uint8]:
    with suppress(OSError):  # Some kernels have no huge pages.
        mapping.madvise(mmap.MADV_HUGEPAGE, start, size_bytes)
    return np.ndarray(size_bytes, np.uint8, mapping, start)


def pass_to_children(array: NDArray[Any], is_passed: bool) -> None:
    """Sets whether a forked child sees the contents of a contiguous array's pages, or zeros.

    If it does, the parent's next write to each page takes a fault, and a copy while the child lives.
    """
    if mapping := behind(array):
        offset = array.ctypes.data - np.frombuffer(mapping, np.uint8).ctypes.data
        start = offset - offset % mmap.PAGESIZE
        advice = MADV_KEEPONFORK if is_passed else MADV_WIPEONFORK
        with suppress(OSError):  # Kernels before 4.14 always pass them.
            mapping.madvise(advice, start, offset - start + array.nbytes)


def behind(view: object) -> Pages | None:
    """The pages that a view or an array lies in, if they came from `allocate`."""
    while isinstance(view, (memoryview, np.ndarray)):
        view = view.obj if isinstance(view, memoryview) else view.base
    return view if isinstance(view, Pages) else None
