"""Cutting the contracted elements out of a rank's arrays, into one piece."""

from collections.abc import Iterable, Mapping
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from tailrace.bridge import _copy
from tailrace.protocol import boxes, documents
from tailrace.protocol.arrays import Block
from tailrace.protocol.jobs import Part, Read
from tailrace.protocol.messages import Term

ALIGN_BYTES = 64
"""Of each array's first part. The others follow without a gap, so fewer elements never need more room."""

Arrays: TypeAlias = Mapping[str, NDArray[Any]]


class Cut:
    """Where each contracted box lies in its block, and where it goes in the piece."""

    def __init__(self, reads: Iterable[Read], blocks: Mapping[str, Block]) -> None:
        self.nbytes = self.size_bytes = 0
        self.arrays: set[str] = set()
        self._moves: list[tuple[Part, Part, Any, int]] = []
        for read in documents.union(reads):
            block = blocks[read.array]
            length = boxes.size(read.box) * np.dtype(block.dtype).itemsize
            offset = self.size_bytes + (0 if read.array in self.arrays else -self.size_bytes % ALIGN_BYTES)
            self.arrays.add(read.array)
            index = None if read.box == block.box else (*boxes.locate(read.box, block.box), ...)
            in_c, in_f = (Part(read.array, read.box, offset, order) for order in ("C", "F"))
            self._moves.append((in_c, in_f, index, self.size_bytes))
            self.nbytes += length
            self.size_bytes = offset + length

    def copy(self, arrays: Arrays, piece: memoryview, *, hold_gil: bool = True) -> list[Part]:
        parts = []
        for in_c, in_f, index, gap in self._moves:
            source = arrays[in_c.array] if index is None else arrays[in_c.array][index]
            parts.append(in_f if _copy.gather(source, piece, gap, in_c.offset, hold_gil) else in_c)
        return parts


class Contract:
    """One rank's share of all the running jobs."""

    def __init__(self, terms: list[Term], blocks: Mapping[str, Block]) -> None:
        self.terms = terms
        self._blocks = blocks
        self._cuts: dict[tuple[bool, ...], Cut] = {}
        self.largest = self._cut((True,) * len(terms))
        self.buffer_bytes = self.largest.nbytes + ALIGN_BYTES * max(0, len(self.largest.arrays) - 1)
        """Enough for any step."""
        static: dict[int, list[Read]] = {}
        for term in terms:
            static.setdefault(term.static_step, []).extend(r for r in term.reads if blocks[r.array].static)
        self.static = {step: Cut(reads, blocks) for step, reads in static.items() if reads}

    def at(self, step: int) -> Cut:
        return self._cut(self._asking(step))

    def known(self, step: int) -> Cut | None:
        """The same, unless it has yet to be worked out."""
        return self._cuts.get(self._asking(step))

    def _asking(self, step: int) -> tuple[bool, ...]:
        return tuple(step in term.steps for term in self.terms)

    def _cut(self, asking: tuple[bool, ...]) -> Cut:
        if asking not in self._cuts:
            reads = (
                read for term, asks in zip(self.terms, asking, strict=True) if asks for read in term.reads
            )
            self._cuts[asking] = Cut((r for r in reads if not self._blocks[r.array].static), self._blocks)
        return self._cuts[asking]
