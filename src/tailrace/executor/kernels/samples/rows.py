"""What is done with one rank's particles: selecting rows, computing columns, and picking whole rows."""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial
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
Rows: TypeAlias = slice | Array
"""The rows of one batch, as a stretch or by their numbers."""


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
        """No plan knows the number of rows, so nothing is ever held for all of them at once."""
        kept: Iterable[Rows] = stretches(len(inputs[0]), TILE_ELEMENTS)
        for mask in self.masks:
            kept = _in_full_batches(map(partial(self._passing, mask, inputs), kept))
        return self.statistic.start(self._batches(inputs, kept), *inputs[self.columns + self.numbers :])

    def _passing(self, mask: ColumnKernel, inputs: Sequence[Any], rows: Rows) -> Array:
        (flags,) = self._computed([mask], inputs, rows)
        return np.flatnonzero(flags) + rows.start if isinstance(rows, slice) else rows[flags]

    def _batches(self, inputs: Sequence[Any], kept: Iterable[Rows]) -> Iterator[Table]:
        rows = None
        for rows in kept:
            yield self._computed(self.variables, inputs, rows)
        if rows is None:
            yield [np.empty(0, kernel.dtype) for kernel, _ in self.variables]

    def _computed(self, wanted: Sequence[ColumnKernel], inputs: Sequence[Any], rows: Rows) -> Table:
        used = {n for column in wanted for n in column.inputs}
        batch = {n: inputs[n][rows] if n < self.columns else np.reshape(inputs[n], 1) for n in used}
        return [kernel.compute(*[batch[n] for n in own]) for kernel, own in wanted]


def _in_full_batches(parts: Iterable[Array]) -> Iterator[Array]:
    """The same row numbers in batches of `TILE_ELEMENTS`. The last may be shorter, but is not empty."""
    waiting, count = [], 0
    for part in parts:
        waiting.append(part)
        if (count := count + len(part)) >= TILE_ELEMENTS:
            joined = np.concatenate(waiting)
            yield joined[:TILE_ELEMENTS]
            waiting, count = [joined[TILE_ELEMENTS:]], count - TILE_ELEMENTS
    if count:
        yield np.concatenate(waiting)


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
        partials, count = [], 0
        for batch in batches:
            count += len(batch[0])
            partials.append((len(batch[0]), batch if count <= self.most else []))
        return self.merge(*partials)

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
