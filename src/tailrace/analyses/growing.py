"""A chunk of a built-in analysis' state that gains a row now and then.

Its rows lie in read-only segments, which are blobs (see `protocol.wire.states`). So a new row is all that is
copied, and all that goes to the second worker.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from tailrace.executor.kernels.logs import SMALL_BYTES
from tailrace.executor.kernels.reducers import Array
from tailrace.executor.nested import Leaf
from tailrace.executor.packing import read_only


@dataclass(frozen=True)
class Rows(Leaf):
    """Stands for the array that `replay` returns: its rows, and then zeros up to `length`."""

    segments: tuple[Array, ...]
    length: int

    @staticmethod
    def of(rows: Sequence[Array], length: int) -> "Rows":
        return Rows((read_only(np.array(rows, order="C")),), length)

    def extended(self, rows: Sequence[Array]) -> "Rows":
        """Small rows stay in one segment, since each segment costs a little on every step."""
        if rows[0].nbytes <= SMALL_BYTES:
            return Rows.of([*rows_of(self), *rows], self.length)
        return Rows((*self.segments, *(read_only(row[None]) for row in rows)), self.length)

    def replay(self) -> Array:
        rows = rows_of(self)
        whole = np.zeros((self.length, *rows[0].shape), rows[0].dtype)
        np.stack(rows, out=whole[: len(rows)])
        return whole


def rows_of(value: Rows | Array) -> list[Array]:
    """A state that is new, or has come from an earlier run, has a plain array."""
    segments = value.segments if isinstance(value, Rows) else [np.asarray(value)]
    return [segment[number, ...] for segment in segments for number in range(len(segment))]
