"""Finding the task that has been made for a region, with no Python object for each region."""

from collections import defaultdict
from itertools import count

import numpy as np

from tailrace.executor.templates import RangeRows, Varying
from tailrace.graph.templates.groups import Tasks
from tailrace.graph.templates.indices import Indices
from tailrace.graph.templates.regions import Regions
from tailrace.protocol.arrays.integers import Integers, hash_rows, number_rows

RUN_LIMIT = 1 << 31
"""Indices without gaps are numbered by their length and their start, if they end below this."""
BUCKET_BITS = 20
_WEIGHTS = hash_rows([np.arange(64)] * 2, 64).view(int) | 1
"""A pseudo-random factor for each of the axes that NumPy allows."""


class TasksByRegion:
    """The tasks that have been made for the regions of one array."""

    def __init__(self) -> None:
        self._unindexed: list[tuple[Regions, Tasks]] = []
        """Most arrays are asked for their regions once, so these are indexed only when they are looked up."""
        self._numbers: dict[Indices, int] = defaultdict(count().__next__)
        """The numbers of the indices that `RUN_LIMIT` does not cover."""
        self._table: Integers | None = None
        """It has a column for each region, with a number for each of its axes, its bucket, and its task."""

    def add(self, regions: Regions, tasks: Tasks) -> None:
        self._unindexed.append((regions, tasks))

    def find(self, regions: Regions) -> Tasks:
        """Each region's task, or -1."""
        unknown = np.full(len(regions), -1)
        if added := [self._columns(*made) for made in self._unindexed]:
            self._table = np.concatenate(added if self._table is None else [self._table, *added], axis=1)
            self._unindexed.clear()
        if self._table is None:
            return unknown
        wanted, is_wanted = self._columns(regions, unknown), np.zeros(1 << BUCKET_BITS, bool)
        is_wanted[wanted[-2]] = True
        if not (is_candidate := is_wanted[self._table[-2]]).any():
            return unknown
        candidates = self._table.compress(is_candidate, axis=1)
        if np.array_equal(candidates[:-1], wanted[:-1]):  # Mostly the same regions are asked for again.
            return np.array(candidates[-1])
        *axes, _, tasks = np.hstack([candidates, wanted])
        firsts, numbers = number_rows(axes, len(tasks))
        return np.take(tasks, firsts[numbers[-len(regions) :]])

    def _columns(self, regions: Regions, tasks: Tasks) -> Integers:
        table = np.array([*map(self._numbers_along, regions.axes), tasks, tasks])
        # It may count from the end.
        table[-2] = _WEIGHTS[: len(regions.axes)] @ table[:-2] >> 64 - BUCKET_BITS
        return table

    def _numbers_along(self, axis: Varying[Indices]) -> Integers:
        if type(axis.values) is RangeRows:
            starts, steps, lengths = axis.values.rows.T
            if steps.max() == 1 and (starts + lengths).max() < RUN_LIMIT:
                return np.take(lengths * RUN_LIMIT + starts, axis.codes)
        return axis.integers(self._number)

    def _number(self, indices: Indices) -> int:
        start, length = indices.start, len(indices)
        if length in (1, indices.stop - start) and start + length < RUN_LIMIT:
            return length * RUN_LIMIT + start
        return self._numbers[indices]
