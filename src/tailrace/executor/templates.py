"""The details of a template: those of many tasks that do the same thing to different blocks.

They look like the details of one task, a tuple of functions and constants. But wherever the tasks differ,
as in the box that they read, the tuple has a `Varying` or a `Several`. The compiler works on those with
NumPy, and an executor calls `instances` to get the details of each of its own tasks.
"""

from collections.abc import Callable, Hashable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from itertools import islice, repeat
from operator import attrgetter
from typing import Any, Generic, TypeAlias, TypeVar

import numpy as np
from numpy.typing import NDArray

from tailrace.protocol.arrays.integers import Integers, distinct, in_parts, in_runs, number_rows, starts_of

T = TypeVar("T", covariant=True)
R = TypeVar("R")
H = TypeVar("H", bound=Hashable)
Rows: TypeAlias = NDArray[Any] | slice
"""Some of the tasks: their positions, a mask or a slice."""
start_of, stop_of, step_of = attrgetter("start"), attrgetter("stop"), attrgetter("step")


class IntegerTuples(Sequence[Any]):
    """Tuples of integers, kept as the rows of an array, which is far quicker to divide and to pickle."""

    def __init__(self, rows: Integers) -> None:
        self.rows = rows

    def __len__(self) -> int:
        return len(self.rows)

    def __getitem__(self, position: Any) -> Any:
        return tuple(self.rows[position].tolist())

    def __reduce__(self) -> tuple[Any, ...]:
        dtype = np.min_scalar_type(self.rows.max())
        return unpack_tuples, (type(self), self.rows.astype(dtype).tobytes(), dtype.str, len(self.rows))


class Slices(IntegerTuples):
    """Each row has the arguments of a slice."""

    def __getitem__(self, position: Any) -> Any:
        return slice(*self.rows[position].tolist())


class RangeRows(IntegerTuples):
    """Each row has the start, step and length of a different ascending range. A single index has a step of 1.

    Staggered blocks have tens of thousands of extents along an axis, which are too many to go through.
    """

    def __getitem__(self, position: Any) -> Any:
        start, step, length = self.rows[position].tolist()
        return range(start, start + length * step, step)

    def measures(self) -> dict[Callable[[Any], int], Integers]:
        """The results of the usual functions for all of the ranges."""
        starts, steps, lengths = self.rows.T
        return {start_of: starts, step_of: steps, len: lengths, stop_of: starts + lengths * steps}


def unpack_tuples(kind: type[IntegerTuples], rows: bytes, dtype: str, count: int) -> IntegerTuples:
    return kind(np.frombuffer(rows, dtype).reshape(count, -1))


class Varying(Generic[T]):
    """One value for each task, as a short list of values and each task's position in that list.

    Thousands of blocks have only a few dozen different extents along one axis. So a function of the extent
    is called a few dozen times, however many tasks there are.
    """

    __slots__ = ("codes", "values")

    def __init__(self, values: Sequence[T], codes: Integers) -> None:
        self.values, self.codes = values, codes

    @staticmethod
    def of(items: Iterable[H]) -> "Varying[H]":
        """Lists equal items once."""
        positions: dict[H, int] = {}
        codes = [positions.setdefault(item, len(positions)) for item in items]
        return Varying(list(positions), np.array(codes, int))

    @staticmethod
    def listed(items: Sequence[R]) -> "Varying[R]":
        return Varying(items, np.arange(len(items)))

    @staticmethod
    def repeated(item: R, count: int) -> "Varying[R]":
        return Varying([item], np.zeros(count, int))

    @staticmethod
    def of_integers(numbers: Integers) -> "Varying[int]":
        values, codes = distinct(numbers)
        return Varying(values.tolist(), codes)

    @staticmethod
    def of_rows(function: Callable[..., R], *columns: Integers) -> "Varying[R]":
        """Each task has a row of numbers, none negative. The function gets each distinct row once."""
        firsts, codes = number_rows(columns, len(columns[0]))
        return Varying([*map(function, *(column[firsts].tolist() for column in columns))], codes)

    def __len__(self) -> int:
        return len(self.codes)

    def __iter__(self) -> Iterator[T]:
        return map(self.values.__getitem__, self.codes.tolist())

    def __reduce__(self) -> tuple[Any, ...]:
        dtype = np.min_scalar_type(len(self.values))
        return unpack_varying, (self.values, self.codes.astype(dtype).tobytes(), dtype.str)

    def map(self, function: Callable[[T], R]) -> "Varying[R]":
        return Varying([*map(function, self.values)], self.codes)

    def integers(self, function: Callable[[T], int]) -> Integers:
        """The function's result for each task."""
        if type(self.values) is RangeRows and function in (measures := self.values.measures()):
            return measures[function].take(self.codes)
        results = np.fromiter(map(function, self.values), int, len(self.values))
        return np.full(len(self), results[0]) if len(results) == 1 else results.take(self.codes)

    def take(self, rows: Rows) -> "Varying[T]":
        """That of some of the tasks. It lists only the values that they have."""
        if len(self.values) == 1:
            return Varying(self.values, self.codes[rows])
        used, codes = distinct(self.codes[rows])
        return Varying(self._values_at(used), codes)

    def split(self, counts: Integers) -> Iterator["Varying[T]"]:
        """`take` for each of some runs of tasks, which have these lengths and lie end to end."""
        runs, width = np.arange(len(counts)).repeat(counts), len(self.values)
        pairs, codes = distinct(runs * width + self.codes)
        owners, used = np.divmod(pairs, width)
        codes = codes - starts_of(value_counts := np.bincount(owners, minlength=len(counts)))[runs]
        return map(Varying, map(self._values_at, in_parts(used, value_counts)), in_parts(codes, counts))

    def _values_at(self, codes: Integers) -> Sequence[T]:
        if isinstance(self.values, IntegerTuples):
            return type(self.values)(self.values.rows.take(codes, axis=0))
        return [*map(self.values.__getitem__, codes.tolist())]

    def beside(self, other: "Varying[R]") -> "Varying[tuple[T, R]]":
        """Each task's pair of values."""
        width = len(other.values)
        used, codes = distinct(self.codes * width + other.codes)
        pairs = zip(Varying(self.values, used // width), Varying(other.values, used % width), strict=True)
        return Varying([*pairs], codes)


def unpack_varying(values: Sequence[R], codes: bytes, dtype: str) -> Varying[R]:
    return Varying(values, np.frombuffer(codes, dtype).astype(int))


@dataclass(frozen=True)
class Several:
    """A tuple for each task. `items` are details with one instance for each item of each tuple."""

    counts: Varying[int]
    items: Any

    @staticmethod
    def of(counts: Integers, items: Any) -> "Several":
        return Several(Varying.of_integers(counts), items)

    def __reduce__(self) -> tuple[Any, ...]:
        return Several, (self.counts, self.items)


def varies(details: Any) -> bool:
    return type(details) in (Varying, Several) or (type(details) is tuple and any(map(varies, details)))


def simplified(details: Any) -> Any:
    """The same details, with a plain value wherever all tasks have the same."""
    if type(details) is Varying and len(details.values) == 1:
        return details.values[0]
    if type(details) is Several:
        return Several(details.counts, simplified(details.items))
    return tuple(map(simplified, details)) if type(details) is tuple else details


def take(details: Any, rows: Rows) -> Any:
    """The details of some of the tasks."""
    if type(details) is Varying:
        return details.take(rows)
    if type(details) is Several:
        counts = details.counts.integers(int)
        items = in_runs(starts_of(counts)[rows], counts[rows])
        return Several(details.counts.take(rows), take(details.items, items))
    return tuple([take(part, rows) for part in details]) if type(details) is tuple else details


def split(details: Any, counts: Integers) -> Iterator[Any]:
    """The details of each of some runs of tasks, which have these lengths and lie end to end."""
    if type(details) is Varying:
        return map(simplified, details.split(counts))
    if type(details) is Several:
        item_counts = np.add.reduceat(details.counts.integers(int), starts_of(counts))
        return map(Several, details.counts.split(counts), split(details.items, item_counts))
    if varies(details):
        return zip(*[split(part, counts) for part in details], strict=True)
    return repeat(details, len(counts))


def instances(details: Any, count: int) -> Iterator[Any]:
    """The details of each of the `count` tasks."""
    if type(details) is Varying:
        return iter(details)
    if type(details) is Several:
        items = instances(details.items, sum(details.counts))
        return (tuple(islice(items, length)) for length in details.counts)
    if varies(details):
        return zip(*[instances(part, count) for part in details], strict=True)
    return repeat(details, count)
