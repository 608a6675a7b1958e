"""Where `put` copies the elements that a step's sums are made from.

Those that the piece holds anyway are summed there. The others are copied *aside*, into memory that is never
sent, and that is free again once the sums are made. Smaller parts of the piece are then cut from that copy.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from tailrace.bridge.arrays.blocks import BlockKey
from tailrace.protocol.arrays import boxes
from tailrace.protocol.arrays.boxes import Box
from tailrace.protocol.arrays.declaration import Block
from tailrace.protocol.wire.tiles import ALIGN_BYTES


class CopiedBox(NamedTuple):
    """A box of a block, and where its copy starts."""

    block: BlockKey
    box: Box
    offset: int
    is_aside: bool

    @property
    def key(self) -> int:
        """Its key among a step's `Orders`."""
        return ~self.offset if self.is_aside else self.offset


class Summands:
    def __init__(
        self,
        wanted: Iterable[tuple[BlockKey, Box]],
        in_piece: Iterable[CopiedBox],
        blocks: Mapping[BlockKey, Block],
    ) -> None:
        """`in_piece` has the parts that are plain elements."""
        by_block, sent = defaultdict[BlockKey, set[Box]](set), defaultdict[BlockKey, list[CopiedBox]](list)
        for key, box in wanted:
            by_block[key].add(box)
        for place in in_piece:
            sent[place.block].append(place)
        self.places: dict[tuple[BlockKey, Box], CopiedBox] = {}
        """For each wanted box: the copy that holds it."""
        self.aside: list[CopiedBox] = []
        self._aside_by_block: dict[BlockKey, list[CopiedBox]] = {}
        self.size_bytes = 0
        """The room that the copies aside take, with padding."""
        self.nbytes = self.most_bytes = 0
        """What they would take if the piece held none of the elements: without padding, and with it."""
        for key, own in by_block.items():
            item_bytes = np.dtype(blocks[key].dtype).itemsize
            whole_bytes = item_bytes * sum(map(boxes.size, _fewest(sorted(own))))
            self.nbytes += whole_bytes
            self.most_bytes += whole_bytes + ALIGN_BYTES
            self.size_bytes += -self.size_bytes % ALIGN_BYTES
            held = sent[key]
            for box in _fewest([box for box in sorted(own) if _holding(box, held) is None]):
                self.aside.append(CopiedBox(key, box, self.size_bytes, True))
                self._aside_by_block.setdefault(key, []).append(self.aside[-1])
                self.size_bytes += item_bytes * boxes.size(box)
            held = [*self._aside_by_block.get(key, ()), *held]  # A part that is cut from those comes later.
            self.places |= {(key, box): found for box in own if (found := _holding(box, held))}

    def aside_with(self, block: BlockKey, box: Box) -> CopiedBox | None:
        """The copy aside that holds all of the box, if there is one."""
        return _holding(box, self._aside_by_block.get(block, ()))


def _holding(box: Box, places: Iterable[CopiedBox]) -> CopiedBox | None:
    return next((place for place in places if boxes.intersect(box, place.box) == box), None)


def _fewest(wanted: Sequence[Box]) -> Sequence[Box]:
    """The boxes, or their hull if that has no more elements. `documents.most_elements` counts the same."""
    is_joined = wanted and boxes.size(boxes.hull(wanted)) <= sum(map(boxes.size, wanted))
    return [boxes.hull(wanted)] if is_joined else wanted
