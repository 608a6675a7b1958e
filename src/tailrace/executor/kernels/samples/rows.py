"""What is done with one rank's particles: selecting rows, computing columns, and picking whole rows."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple, TypeAlias

import numpy as np

from tailrace.executor.kernels.elementwise import Kernel
from tailrace.executor.kernels.reducers import Array
from tailrace.executor.kernels.samples.statistics import Batches, Statistic
from tailrace.executor.kernels.tiles import TILE_ELEMENTS, stretches
from tailrace.protocol.arrays.row_tables import FOUND, RowTable, no_value

HASH_BITS = 18
"""A table of this size rules out most rows that `track` does not want, and stays in the cache."""
Table: TypeAlias = Sequence[Array]
"""Equally long columns."""


class ColumnKernel(NamedTuple):
    """Computes a column from some of a task's inputs."""

    kernel: Kernel
    inputs: tuple[int, ...]


@dataclass(frozen=True)
class RowPass:
    """Starts a statistic on one rank's rows, a batch at a time, so that what it computes stays in the cache.

    Its inputs are the rank's `columns`, then `numbers` that hold for the whole step, and then the statistic's
    parameters. A mask is computed only on the rows that the masks before it have kept.
    """

    statistic: Statistic
    columns: int
    numbers: int
    masks: tuple[ColumnKernel, ...]
    variables: tuple[ColumnKernel, ...]

    def __call__(self, *inputs: Any) -> Any:
        kept: Array | None = None
        for mask in self.masks:
            chosen = np.concatenate([flags for (flags,) in self._batches([mask], inputs, kept)])
            kept = np.flatnonzero(chosen) if kept is None else kept[chosen]
        batches = self._batches(self.variables, inputs, kept)
        return self.statistic.start(batches, *inputs[self.columns + self.numbers :])

    def _batches(
        self, wanted: Sequence[ColumnKernel], inputs: Sequence[Any], kept: Array | None
    ) -> Iterator[Table]:
        used = {n for column in wanted for n in column.inputs}
        if not (count := len(inputs[0] if kept is None else kept)):
            yield [np.empty(0, kernel.dtype) for kernel, _ in wanted]
        for stretch in stretches(count, TILE_ELEMENTS):
            rows = stretch if kept is None else kept[stretch]
            batch = {n: inputs[n][rows] if n < self.columns else np.reshape(inputs[n], 1) for n in used}
            yield [kernel.compute(*[batch[n] for n in own]) for kernel, own in wanted]


def padded_column(name: str, table: RowTable) -> Array:
    return table.padded_column(name)


def _joined(tables: Sequence[Table]) -> Table:
    return [*map(np.concatenate, zip(*tables, strict=True))]


def _taken(table: Table, rows: Array) -> Table:
    return [column[rows] for column in table]


def _order(table: Table) -> Array:
    """Sorts by the columns in turn, so that the order does not depend on the ranks."""
    return np.asarray(np.lexsort(table[::-1]))


def _candidates(table: Table, count: int) -> Table:
    """The rows that may be among the first `count` in that order, which it finds without sorting.

    Each column decides among the rows that tie in those before it, as all of a cold plasma's do in their
    momentum. NaN rules no row out.
    """
    kept, tied = [], np.arange(len(table[0]))
    for column in table:
        if len(tied) <= count:
            break
        values = column[tied]
        limit = np.partition(values, count - 1)[count - 1]
        kept.append(tied[~(values >= limit)])
        tied, count = tied[values == limit], count - int(np.count_nonzero(values < limit))
    return _taken(table, np.concatenate([*kept, tied]))


@dataclass(frozen=True)
class Top(Statistic):
    """The rows that are highest in the first variable. NaN comes last. The others are the named columns.

    A partial result has in its first column a key that is lowest for the highest row.
    """

    names: tuple[str, ...]
    count: int

    def start(self, batches: Batches, *parameters: Any) -> Table:
        best: list[Table] = []
        for by, *columns in batches:
            key = -by if by.dtype.kind == "f" else ~by
            # Either of the two holds enough rows to beat those beyond the limit. Ties must stay.
            known = best[0][0] if best and len(best[0][0]) == self.count else key
            table: Table = [key, *columns]
            if len(known) >= self.count:
                limit = np.partition(known, self.count - 1)[self.count - 1]
                table = _taken(table, np.flatnonzero(~(key > limit)))
            best = [self.merge(*best, table)]
        return best[0]

    def merge(self, *partials: Table) -> Table:
        table = _candidates(_joined(partials), self.count)
        return table if len(table[0]) <= self.count else _taken(table, _order(table)[: self.count])

    def finish(self, merged: Table, *parameters: Any) -> dict[str, Array]:
        return RowTable(zip(self.names, _taken(merged[1:], _order(merged)), strict=True), self.count)


@dataclass(frozen=True)
class AllRows(Statistic):
    """A partial result is the number of its rows, and those rows unless they are too many."""

    names: tuple[str, ...]
    most: int

    def start(self, batches: Batches, *parameters: Any) -> tuple[int, Table]:
        return self.merge(*[(len(batch[0]), batch) for batch in batches])

    def merge(self, *partials: tuple[int, Table]) -> tuple[int, Table]:
        counts, tables = zip(*partials, strict=True)
        return sum(counts), _joined(tables) if sum(counts) <= self.most else []

    def finish(self, merged: tuple[int, Table], *parameters: Any) -> dict[str, Array]:
        count, table = merged
        if count > self.most:
            raise ValueError(
                f"the selection has {count:,} rows, and {self.most:,} is the most that it may have: "
                "select fewer, or use top"
            )
        return RowTable(zip(self.names, _taken(table, _order(table)), strict=True), self.most)


def _hashed(ids: Array) -> Array:
    """Fibonacci hashing of their bits. Adding 0 gives both zeros of a float the same ones."""
    bits = (ids := ids + 0).view(f"u{ids.itemsize}") * np.uint64(0x9E3779B97F4A7C15)
    return np.asarray(bits >> (64 - HASH_BITS)).view(np.int64)


@dataclass(frozen=True)
class Tracked(Statistic):
    """The rows whose first variable is among the ids, which are the parameter."""

    names: tuple[str, ...]

    def start(self, batches: Batches, *parameters: Array) -> Table:
        (ids,) = parameters
        is_wanted = np.zeros(1 << HASH_BITS, bool)
        is_wanted[_hashed(ids)] = True
        likely = _joined([_taken(batch, np.flatnonzero(is_wanted[_hashed(batch[0])])) for batch in batches])
        return _taken(likely, np.isin(likely[0], ids))

    def merge(self, *partials: Table) -> Table:
        return _joined(partials)

    def finish(self, merged: Table, *parameters: Array) -> dict[str, Array]:
        (ids,) = parameters
        present, rows, counts = np.unique(merged[0], return_index=True, return_counts=True)
        if (counts > 1).any():
            raise ValueError(
                f"track needs unique ids, but {counts.max()} rows have {present[counts.argmax()]}"
            )
        found = np.isin(ids, present)
        # The row after the last one stands for a missing particle.
        rows = np.append(rows, len(rows))[np.where(found, np.searchsorted(present, ids), len(rows))]
        columns = [np.append(column, no_value(column.dtype))[rows] for column in merged[1:]]
        return RowTable(zip((*self.names, FOUND), (*columns, found), strict=True))
