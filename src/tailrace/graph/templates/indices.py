"""The indices that a task needs on one axis: a range wherever one will do, and otherwise a list."""

from collections.abc import Sequence
from itertools import pairwise
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from tailrace.protocol.arrays import index_lists


class IndexList:
    """Ascending indices at uneven distances. `ascending` makes one."""

    def __init__(self, values: NDArray[Any]) -> None:
        self.packed = values.astype(index_lists.DTYPE).tobytes()
        self.values, self.digest = index_lists.unpack(self.packed), index_lists.digest(self.packed)
        self.start, self.stop = int(values[0]), int(values[-1]) + 1

    def __len__(self) -> int:
        return len(self.values)

    def __hash__(self) -> int:
        return hash(self.digest)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, IndexList) and self.digest == other.digest

    def within(self, indices: range) -> "Indices":
        """The elements of the range at these positions, in ascending order."""
        if (indices.start, indices.step) == (0, 1):
            return self
        taken = indices.start + indices.step * self.values
        return IndexList(taken if indices.step > 0 else taken[::-1])

    def cut(self, edges: Sequence[int]) -> tuple["Indices", ...]:
        """The indices in each cell that holds any."""
        places = np.unique(np.searchsorted(self.values, edges))
        return (
            (self,) if len(places) == 2 else tuple(ascending(self.values[a:b]) for a, b in pairwise(places))
        )


Indices: TypeAlias = range | IndexList


def ascending(values: NDArray[Any]) -> Indices:
    """Takes one or more indices, each larger than the one before."""
    strides = np.diff(values)
    stride = int(strides[0]) if strides.size else 1
    return range(values[0], values[-1] + 1, stride) if (strides == stride).all() else IndexList(values)
