"""Finds the elements that a task reads in the bytes that a rank sent."""

from typing import Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from tailrace.protocol import boxes
from tailrace.protocol.boxes import Box
from tailrace.protocol.jobs import Part
from tailrace.protocol.machine import Payload

Parts: TypeAlias = list[list[Part]]
"""For each tile of a piece, the parts that its payload holds."""


class _Overlap(NamedTuple):
    tile: int
    part: Part
    part_shape: tuple[int, ...]
    box: Box
    key: tuple[slice, ...] | None
    """The index of `box` within the part, or None if it is the whole part."""


class BoxReader:
    """Reads one box, step after step. The parts change only with the contract, so their overlaps are kept."""

    def __init__(self, array: str, dtype: str, box: Box) -> None:
        self._array, self._dtype, self._box = array, np.dtype(dtype), box
        self._parts: Parts = []
        self._overlaps: list[_Overlap] = []

    def view(self, parts: Parts, payloads: list[Payload]) -> NDArray[Any] | None:
        """A read-only view, if one part holds all of the box."""
        if parts != self._parts:
            overlaps = (self._overlap(tile, part) for tile, held in enumerate(parts) for part in held)
            self._parts, self._overlaps = parts, [*filter(None, overlaps)]
        if len(self._overlaps) == 1 and self._overlaps[0].box == self._box:
            return self._values(self._overlaps[0], payloads)
        return None

    def read(self, parts: Parts, payloads: list[Payload]) -> NDArray[Any]:
        """Returns the box as a read-only view if one part holds all of it, or else as a read-only copy."""
        if (whole := self.view(parts, payloads)) is not None:
            return whole
        if sum(boxes.size(overlap.box) for overlap in self._overlaps) != boxes.size(self._box):
            raise LookupError(f"the piece lacks elements of {self._array!r} in {self._box}")
        whole = np.empty(boxes.shape(self._box), self._dtype, self._overlaps[0].part.order)
        for overlap in self._overlaps:
            whole[boxes.locate(overlap.box, self._box)] = self._values(overlap, payloads)
        whole.flags.writeable = False
        return whole

    def _overlap(self, tile: int, part: Part) -> _Overlap | None:
        if part.array != self._array or (shared := boxes.intersect(self._box, part.box)) is None:
            return None
        key = None if shared == part.box else boxes.locate(shared, part.box)
        return _Overlap(tile, part, boxes.shape(part.box), shared, key)

    def _values(self, overlap: _Overlap, payloads: list[Payload]) -> NDArray[Any]:
        tile, part, shape, _, key = overlap
        payload = memoryview(payloads[tile]).toreadonly()
        held = np.ndarray(shape, self._dtype, payload, part.offset, None, part.order)
        return held if key is None else held[key]
