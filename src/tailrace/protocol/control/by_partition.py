"""The parts of a compiled job that have an entry for each partition, as compressed tables.

Every worker keeps every job's document, but looks only at its own few partitions. So a table stays packed,
in pages of neighbouring partitions, and a look-up opens one page. Whoever needs all of it, as the
scheduler's plan of memory does, gets NumPy arrays.
"""

from abc import ABC, abstractmethod
from collections.abc import Callable, ItemsView, Iterator, Mapping, Sequence, ValuesView
from dataclasses import dataclass
from functools import cached_property, lru_cache
from itertools import chain
from typing import Any, Generic, TypeAlias, TypeVar

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from tailrace.protocol.arrays.integers import Integers, distinct, pack_columns, runs_of, unpack_table

T = TypeVar("T")
Boxed = TypeVar("Boxed", bound=Any)
"""A struct that has a `box`."""
PAGE_PARTITIONS = 1024
NEIGHBOURS = 8
"""A look-up reads the entries of this many partitions, since a worker's ranks mostly lie side by side."""
UNUSED_SPAN = (0, 1, 1)
"""A box has this span in a table, on the axes that it lacks."""


class Packed(ABC):
    """A table as it travels in a document. Tables with the same `contents` are equal."""

    WRITTEN_AS: Any
    """The type of the contents, which are the constructor's arguments."""

    def __init__(self, *contents: Any) -> None:
        self.contents = contents

    def __eq__(self, other: object) -> bool:
        return self.contents == other.contents if isinstance(other, Packed) else super().__eq__(other)

    def __hash__(self) -> int:
        return hash(self.contents)

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), self.contents


Pages: TypeAlias = tuple[bytes, ...]
"""The coordinator's page, and then those of the ranks. A page without rows is empty."""


def paged(partitions: Integers, *columns: Integers) -> Pages:
    """Packs a table that has a row for each of the partitions, which may repeat."""
    numbers = partitions // PAGE_PARTITIONS + 1
    pages = [b""] * (int(numbers.max(initial=-1)) + 1)
    order = numbers.argsort(kind="stable") if (numbers[1:] < numbers[:-1]).any() else slice(None)
    ordered = [column[order] for column in (partitions, *columns)]
    for number, rows in runs_of(numbers[order]):
        pages[number] = pack_columns([column[rows] for column in ordered])
    return tuple(pages)


class ByPartition(Packed, Mapping[int, T]):
    """Its contents begin with its `Pages`."""

    def __init__(self, *contents: Any) -> None:
        super().__init__(*contents)
        self._pages: Pages = contents[0]
        self._looked_up: dict[int, T | None] = {}

    @abstractmethod
    def _entries(self, columns: Integers) -> dict[int, T]:
        """What some rows of the table stand for."""

    def columns(self) -> Integers:
        """All of the table, the partitions first. Raises ValueError if a row is on the wrong page."""
        if not (pages := {number: unpack_table(page) for number, page in enumerate(self._pages) if page}):
            return np.zeros((2, 0), int)
        columns = np.concatenate([*pages.values()], axis=1)
        numbers = np.repeat([*pages], [page.shape[1] for page in pages.values()])
        if (columns[0] // PAGE_PARTITIONS + 1 != numbers).any():
            raise ValueError("a table's pages are mixed up")
        return columns

    def unpacked(self) -> dict[int, T]:
        """All entries, in the order of their partitions. This takes Python's time for each."""
        order = (columns := self.columns())[0].argsort(kind="stable")
        return self._entries(columns[:, order])

    def __getitem__(self, partition: int) -> T:
        if partition not in self._looked_up:
            first = partition - partition % NEIGHBOURS
            entries: dict[int, T | None] = dict.fromkeys(range(first, first + NEIGHBOURS))
            for page in filter(None, self._pages[partition // PAGE_PARTITIONS + 1 :][:1]):
                columns = _opened(page)
                entries |= self._entries(columns[:, columns[0] // NEIGHBOURS == first // NEIGHBOURS])
            self._looked_up |= entries
        if (entry := self._looked_up[partition]) is None:
            raise KeyError(partition)
        return entry

    def __iter__(self) -> Iterator[int]:
        return iter(sorted(set(self.columns()[0].tolist())))

    def __len__(self) -> int:
        return len(set(self.columns()[0].tolist()))

    def __bool__(self) -> bool:
        return any(self._pages)

    def __repr__(self) -> str:
        return repr(self.unpacked())

    def items(self) -> ItemsView[int, T]:
        return self.unpacked().items()

    def values(self) -> ValuesView[T]:
        return self.unpacked().values()


_opened = lru_cache(4)(unpack_table)


class Amounts(ByPartition[int]):
    """A number for each of some partitions."""

    WRITTEN_AS = tuple[Pages]

    @staticmethod
    def of(amounts: Mapping[int, int]) -> "Amounts":
        return Amounts.totals(np.array([*amounts], int), np.array([*amounts.values()], int))

    @staticmethod
    def totals(partitions: Integers, amounts: Integers | int) -> "Amounts":
        """Adds up the amounts of each partition."""
        found, positions = distinct(partitions + 1)
        sums = np.zeros(len(found), int)
        np.add.at(sums, positions, amounts)
        return Amounts(paged(found - 1, sums))

    def _entries(self, columns: Integers) -> dict[int, int]:
        return dict(zip(columns[0].tolist(), columns[1].tolist(), strict=True))

    def by_rank(self, ranks: int) -> NDArray[np.float64]:
        """The amount of each of so many ranks, which is 0 if it has none. The coordinator's is left out."""
        partitions, amounts = self.columns()
        return np.bincount(partitions + 1, amounts, ranks + 1)[1:].astype(np.float64)

    @cached_property
    def total(self) -> int:
        return sum(self.columns()[1].tolist())

    @cached_property
    def largest(self) -> int:
        return int(self.columns()[1].max(initial=0))


NO_AMOUNTS = Amounts(())


@dataclass(frozen=True)
class BoxTable(Generic[Boxed]):
    """Many structs that differ mostly in their boxes. The last axis of each array runs over them."""

    forms: Sequence[Boxed]
    """The different structs, apart from their boxes. Of a form's own box only the number of axes counts."""
    partitions: Integers
    form_numbers: Integers
    spans: Integers
    """For each axis: the starts, the stops and the strides."""

    @staticmethod
    def of(placed: Sequence[tuple[int, Boxed]]) -> "BoxTable[Boxed]":
        """Takes each struct with its partition."""
        forms: dict[Boxed, int] = {}
        ndim = max((len(struct.box) for _, struct in placed), default=0)
        rows = []
        for partition, struct in placed:
            form = replace(struct, box=(UNUSED_SPAN,) * len(struct.box))
            spans = chain(*struct.box, UNUSED_SPAN * (ndim - len(struct.box)))
            rows.append([partition, forms.setdefault(form, len(forms)), *spans])
        return BoxTable.of_columns(tuple(forms), np.array(rows, int).reshape(len(rows), 2 + 3 * ndim).T)

    @staticmethod
    def of_columns(forms: Sequence[Boxed], columns: Integers) -> "BoxTable[Boxed]":
        (partitions, numbers), spans = columns[:2], columns[2:]
        return BoxTable(forms, partitions, numbers, spans.reshape(len(spans) // 3, 3, len(numbers)))

    @staticmethod
    def end_to_end(tables: Sequence["BoxTable[Boxed]"]) -> "BoxTable[Boxed]":
        """It has only the forms that occur."""
        filled = [table for table in tables if len(table.partitions)]
        if len(filled) == 1 and len(filled[0].forms) == 1:
            return filled[0]
        forms: dict[Boxed, int] = {}
        ndim, count = max((len(x.spans) for x in tables), default=0), sum(len(x.partitions) for x in tables)
        (partitions, numbers), spans, rows = (
            np.empty((2, count), int),
            np.empty((ndim, 3, count), int),
            slice(0),
        )
        for table in tables:
            rows = slice(rows.stop, rows.stop + len(table.partitions))
            used, positions = distinct(table.form_numbers)
            numbers[rows] = np.array([forms.setdefault(table.forms[n], len(forms)) for n in used], int)[
                positions
            ]
            partitions[rows], spans[: len(table.spans), :, rows] = table.partitions, table.spans
            spans[len(table.spans) :, :, rows] = np.array(UNUSED_SPAN)[:, None]
        return BoxTable(tuple(forms), partitions, numbers, spans)

    def columns(self) -> list[Integers]:
        return [self.partitions, self.form_numbers, *chain(*self.spans)]

    def equals(self, other: "BoxTable[Boxed]") -> bool:
        return self.forms == other.forms and all(map(np.array_equal, self.columns(), other.columns()))

    def take(self, rows: Integers) -> "BoxTable[Boxed]":
        """The rows at some positions, or under a mask."""
        if rows.dtype == bool:
            return self if rows.all() else self.take(rows.nonzero()[0])
        return BoxTable(
            self.forms, self.partitions[rows], self.form_numbers[rows], self.spans.take(rows, axis=2)
        )

    def by_form(self, function: Callable[[Boxed], Any]) -> Integers:
        """For each struct, the number or the truth value that the function gives for its form."""
        return np.array([*map(function, self.forms)])[self.form_numbers]

    def sizes(self) -> Integers:
        """The number of elements in each box."""
        starts, stops, strides = self.spans.transpose(1, 0, 2)
        return np.asarray(((stops - starts + strides - 1) // strides).prod(axis=0))

    def placed(self) -> Iterator[tuple[int, Boxed]]:
        """Each struct with its partition."""
        boxes = self.spans.transpose(2, 0, 1).tolist()
        for partition, number, box in zip(
            self.partitions.tolist(), self.form_numbers.tolist(), boxes, strict=True
        ):
            form = self.forms[number]
            yield partition, replace(form, box=tuple(map(tuple, box[: len(form.box)])))
