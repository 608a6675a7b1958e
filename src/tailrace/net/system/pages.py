"""Memory whose pages a socket may borrow, so that the kernel sends a large piece without copying it.

The kernel reads borrowed pages when the peer does, which may be long after the link has closed. So they are
written again only once the peer has said that it has read them. If it never does, they are retired: they
are unmapped with their last view, and the kernel keeps those that it still needs.
"""

import mmap
from contextlib import suppress

import numpy as np
from numpy.typing import NDArray

BORROW_BYTES = 4 << 20
"""For a smaller payload, the copy costs less than the peer's answer."""


class Pages(mmap.mmap):
    """A mapping of its own, because `malloc` would hand freed pages to other writers."""

    is_retired = False


def allocate(size_bytes: int) -> NDArray[np.uint8]:
    if size_bytes < BORROW_BYTES:
        return np.empty(size_bytes, np.uint8)
    pages = Pages(-1, size_bytes, mmap.MAP_PRIVATE)
    with suppress(OSError):  # Some kernels have no huge pages.
        pages.madvise(mmap.MADV_HUGEPAGE)
    return np.ndarray(size_bytes, np.uint8, pages)


def behind(view: object) -> Pages | None:
    """The pages that a view or an array lies in, if they came from `allocate`."""
    while isinstance(view, memoryview | np.ndarray):
        view = view.obj if isinstance(view, memoryview) else view.base
    return view if isinstance(view, Pages) else None
