"""A rank's static arrays: its own copy from the first step, from which it cuts each job's piece."""

from itertools import accumulate
from math import prod

import numpy as np

from tailrace.bridge.arrays.blocks import BlockKey, all_blocks
from tailrace.bridge.arrays.cutting import Arrays, Cut
from tailrace.net.system import pages
from tailrace.protocol.arrays.declaration import Declaration
from tailrace.protocol.wire.documents import COPY_BYTES_PER_S
from tailrace.protocol.wire.messages import TileCopy
from tailrace.protocol.wire.tiles import ALIGN_BYTES
from tailrace.simd import _native


def check_copy_time(blocks: Declaration, put_timeout_s: float) -> None:
    check_static_bytes(sum(_sizes(blocks).values()), put_timeout_s)


def check_static_bytes(size_bytes: int, put_timeout_s: float) -> None:
    """The first put copies all of a rank's static arrays, whatever the jobs read."""
    if (needed_s := 2 * size_bytes / COPY_BYTES_PER_S) > put_timeout_s:
        raise ValueError(
            f"copying {size_bytes:,} bytes of static arrays needs a put_timeout of {needed_s:.3g} s"
        )


def _sizes(blocks: Declaration) -> dict[BlockKey, int]:
    """The bytes of each static block."""
    return {
        key: prod(block.shape) * np.dtype(block.dtype).itemsize
        for key, block in all_blocks(blocks).items()
        if block.static
    }


class Statics:
    def __init__(self, blocks: Declaration) -> None:
        self.arrays: Arrays | None = None
        """The rank's own copy of its static arrays, or None until the first step."""
        self.pieces: dict[int, tuple[TileCopy, memoryview]] = {}
        """By static step, the pieces that have been cut and are waiting to be sent."""
        sizes = _sizes(blocks)
        # The blocks lie in one buffer, since only a large one is kept from forked children.
        starts = [0, *accumulate(size + -size % ALIGN_BYTES for size in sizes.values())]
        memory = pages.touched(starts.pop())
        self._room = {key: memory[at : at + sizes[key]] for key, at in zip(sizes, starts, strict=True)}

    def keep(self, given: Arrays) -> None:
        kept = {}
        for key, room in self._room.items():
            (fortran,) = _native.gather(room.data, [(given[key], 0, 0, None)], True)
            kept[key] = room.view(given[key].dtype).reshape(given[key].shape, order="F" if fortran else "C")
        self.arrays = kept

    def cut(self, steps: list[int], rank: int, cut: Cut) -> None:
        """Cuts one piece for all the jobs that have these static steps.

        It runs as a deferred task and releases the GIL, which a `put` may need meanwhile.
        """
        assert self.arrays is not None
        piece = np.empty(cut.size_bytes, np.uint8).data
        orders = cut.fill(self.arrays, piece, hold_gil=False)
        for step in steps:
            (self.pieces[step],) = cut.tiles(orders, piece, step, rank)
