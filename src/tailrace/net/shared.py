"""Mapping a store's pieces so that the kernel can use huge pages for them."""

import mmap

import numpy as np

HUGE_BYTES = 2 << 20
SPAN_BYTES = 1 << 40
"""Address space only. A page costs memory from when it is written until it is given back."""


def attach(fd: int, access: int) -> memoryview:
    """The file from its second huge page on, at an aligned address.

    A huge page needs the address and the file's offset to be aligned alike. The address cannot be
    chosen, but the kernel gives the same one again, so the second try chooses the offset to match.
    """
    length = SPAN_BYTES - HUGE_BYTES
    with mmap.mmap(fd, length, access=access) as trial:
        shift = np.frombuffer(trial, np.uint8).ctypes.data % HUGE_BYTES
    return memoryview(mmap.mmap(fd, length, access=access, offset=shift))[HUGE_BYTES - shift :]
