"""Which rank holds which boxes of an array, as one table that all arrays with those boxes share.

A run may have 65,536 ranks and dozens of arrays, so nothing here makes a Python object for each block unless
it is asked to.
"""

from collections.abc import Iterable
from functools import cached_property, lru_cache
from math import prod
from typing import Any, TypeAlias

import msgspec
import numpy as np
from numpy.typing import NDArray

from tailrace.protocol.arrays.boxes import Box, Index

Integers: TypeAlias = NDArray[np.int64]
INTEGER = np.dtype("<i8")


class Decomposition:
    """The blocks of an array, in the order of their ranks. A rank may have several blocks, or none."""

    def __init__(self, ndim: int, table: bytes) -> None:
        """`table` has every block's rank, then their starts along each axis, and then their stops."""
        self._packed = ndim, table
        columns = np.frombuffer(table, INTEGER).reshape(1 + 2 * ndim, -1)
        self.ranks: Integers = columns[0]
        self.starts: Integers = columns[1 : 1 + ndim].T
        self.stops: Integers = columns[1 + ndim :].T
        """These two have a row for each block, and a column for each axis."""

    @classmethod
    def of_corners(cls, ranks: Integers, starts: Integers, stops: Integers) -> "Decomposition":
        columns = np.vstack([ranks, starts.T, stops.T], dtype=INTEGER)
        return cls(starts.shape[1], columns.take(np.argsort(ranks, kind="stable"), axis=1).tobytes())

    @classmethod
    def of(cls, rank_boxes: Iterable[tuple[int, Box]]) -> "Decomposition":
        ranks, boxes = zip(*rank_boxes, strict=True)
        spans = np.array(boxes, INTEGER).reshape(len(boxes), len(boxes[0]), 3)
        return cls.of_corners(np.array(ranks), spans[..., 0], spans[..., 1])

    def __len__(self) -> int:
        return len(self.ranks)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Decomposition) and self._packed == other._packed

    def __hash__(self) -> int:
        return hash(self._packed)

    def __reduce__(self) -> tuple[type["Decomposition"], tuple[int, bytes]]:
        return Decomposition, self._packed

    def __repr__(self) -> str:
        return f"<Decomposition into {len(self):,} blocks>"

    def boxes_of(self, rank: int) -> list[Box]:
        return self._boxes(slice(*self.ranks.searchsorted((rank, rank + 1))))

    def boxes_meeting(self, rank: int, box: Box) -> list[Box]:
        """The rank's boxes that have an element of this one. Many questions about one rank are quick."""
        return list(_index_of(self, rank).meeting(box))

    def meeting(self, box: Box) -> Integers:
        """The numbers of the blocks that reach into the box's bounds."""
        low, high, _ = np.array(box, INTEGER).reshape(-1, 3).T
        return np.flatnonzero(((self.starts < high) & (self.stops > low)).all(axis=1))

    @cached_property
    def edges(self) -> tuple[tuple[int, ...], ...]:
        """For each axis, the sorted indices at which some block starts or stops."""
        axes = zip(self.starts.T, self.stops.T, strict=True)
        return tuple(tuple(np.union1d(starts, stops).tolist()) for starts, stops in axes)

    @property
    def cells(self) -> int:
        """The number of cells into which the edges cut the array."""
        return prod(len(axis) - 1 for axis in self.edges)

    def _boxes(self, rows: slice) -> list[Box]:
        strides = [1] * self.starts.shape[1]
        corners = zip(self.starts[rows].tolist(), self.stops[rows].tolist(), strict=True)
        return [tuple(zip(start, stop, strides, strict=True)) for start, stop in corners]


@lru_cache(16)
def _index_of(decomposition: Decomposition, rank: int) -> Index:
    return Index(decomposition.boxes_of(rank))


class SharedTables:
    """msgspec's hooks for one document, in which a decomposition is written out once and then numbered."""

    def __init__(self) -> None:
        self._seen: list[Decomposition] = []

    def encode(self, decomposition: Decomposition) -> int | tuple[int, bytes]:
        if decomposition in self._seen:
            return self._seen.index(decomposition)
        self._seen.append(decomposition)
        return decomposition.__reduce__()[1]

    def decode(self, _: type, written: Any) -> Decomposition:
        if written in range(len(self._seen)):
            return self._seen[int(written)]
        self._seen.append(Decomposition(*msgspec.convert(written, tuple[int, bytes])))
        return self._seen[-1]
