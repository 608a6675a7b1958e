"""Copying the contracted columns and rows of a rank's particles into tiles.

The contract fixes which tiles there are, and each step how long they are. A step may be more than the rank
has the time or the memory for. The columns that it leaves out then name that limit, and the step is skipped.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from functools import reduce
from itertools import chain, groupby
from operator import or_
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from tailrace.bridge.particles.limits import PutLimits
from tailrace.bridge.particles.memory import ParticleMemory
from tailrace.protocol.arrays.particles import Filter, passing
from tailrace.protocol.arrays.row_tallies import RowTally
from tailrace.protocol.control.jobs import Part, Read
from tailrace.protocol.state_machine import Payload
from tailrace.protocol.wire.messages import Key, Kind, TileCopy
from tailrace.protocol.wire.tiles import ALIGN_BYTES, Clause, Tile
from tailrace.simd import _native

Columns: TypeAlias = dict[str, NDArray[Any]]
COMPARED_BYTES, COPIED_BYTES = 64 << 20, 8 << 20
"""If time may run short, `put` reads the clock whenever it has passed over this much memory.

Comparisons get long stretches, since NumPy may lose the GIL to another thread for each.
"""
PASSING_SPEED = 4
"""Passing over memory is taken to be this many times as quick as copying it into fresh pages."""


class _OutOfTime(Exception):
    """Its message is the reason for the skip."""


class TalliedColumns(Columns):
    """Columns that the analyses must check against a global shape, if they have a tally."""

    def __init__(self, columns: Mapping[str, NDArray[Any]], tally: RowTally | None) -> None:
        super().__init__(columns)
        self.tally = tally


class _Column(NamedTuple):
    """A read of one column of one kind of particle."""

    array: str
    name: str
    where: Filter
    itemsize: int


class Copied(NamedTuple):
    """One step's particles in the rank's buffer."""

    buffer: memoryview
    places: dict[int, tuple[int, int]]
    """By the number of each column that is sent: its offset, and how many rows it has."""
    failures: dict[int, str]
    """By the number of each other column: the limit that has kept it back."""
    nbytes: int
    distinct_bytes: int
    tallies: dict[str, RowTally | None]
    """By the name of the particles."""


class ParticleCut:
    """The tiles of a piece that hold particles."""

    def __init__(self, divided: Sequence[Tile], clauses: Sequence[Clause]) -> None:
        counts = Counter(pipeline for tile in divided for pipeline in tile.readers)
        self._tiles = [
            (number, tile, [counts[pipeline] for pipeline in tile.readers])
            for number, tile in enumerate(divided)
            if tile.has_particles
        ]
        self._columns = _columns_in(read for _, tile, _ in self._tiles for read in tile.reads)
        """Those of all tiles, in the order in which they lie in a step's buffer."""
        self._requests: dict[frozenset[int], int] = {}
        """The numbers of each pipeline's columns, and its priority. The first gets time and memory first."""
        self._request_of: dict[int, frozenset[int]] = {}
        """By pipeline: those of its columns that lie in its own tiles."""
        readers = [tile.readers for _, tile, _ in self._tiles for _ in tile.reads]
        for clause in sorted(clauses, key=lambda clause: (-clause.priority, _unfiltered_bytes(clause.reads))):
            own = _columns_in(clause.reads)
            request = frozenset(number for number, column in enumerate(self._columns) if column in own)
            if request:
                self._requests.setdefault(request, clause.priority)
                self._request_of[clause.pipeline] = frozenset(
                    n for n in request if clause.pipeline in readers[n]
                )

    def copy(self, arrays: Mapping[Any, Any], limits: PutLimits, memory: ParticleMemory) -> Copied:
        """Copies one step. This is all that `put` waits for."""
        rows = _StepParticles(arrays, limits)
        sent, failures = self._within(limits, rows, memory)
        places, size_bytes = {}, 0
        for number, column in sent.items():
            places[number] = size_bytes, rows.count(column)
            size_bytes += _padded(column.itemsize * places[number][1])
        buffer, left = memory.take(size_bytes), set(sent)
        try:
            for _, requests in groupby(self._requests, self._requests.__getitem__):
                numbers = left.intersection(chain(*requests))
                rows.write(buffer, [(sent[number], places[number][0]) for number in sorted(numbers)])
                left -= numbers
        except _OutOfTime as error:
            # A tile is one stretch of the buffer, which must not take unwritten bytes along.
            first = min(left)
            failures |= {number: str(error) for number in sent if number >= first}
            sent = {number: column for number, column in sent.items() if number < first}
            places = {number: places[number] for number in sent}
        tallies = {name: held.tally for name, held in arrays.items() if type(held) is TalliedColumns}
        return Copied(
            buffer,
            places,
            failures,
            rows.size_bytes(sent.values()),
            rows.distinct_bytes(sent.values()),
            tallies,
        )

    def left_out(self, copied: Copied) -> dict[int, str]:
        """By each pipeline that lacks a column: the limit that has kept it back."""
        return {
            pipeline: copied.failures[min(lacking)]
            for pipeline, request in self._request_of.items()
            if copied.failures and (lacking := request - copied.places.keys())
        }

    def tiles(self, copied: Copied, step: int, rank: int) -> list[tuple[TileCopy, memoryview]]:
        """The messages and payloads of a step that has been copied."""
        tiles, first = [], 0
        for tile_number, (readers, reads), counts in self._tiles:
            parts, start, stop = [], None, 0
            for number, read in enumerate(reads, first):
                part = Part(
                    read.array, read.box, 0, "C", column=read.column, tally=copied.tallies.get(read.array)
                )
                if number not in copied.places:
                    parts.append(replace(part, failure=copied.failures[number]))
                    continue
                offset, count = copied.places[number]
                start, stop = (
                    offset if start is None else start,
                    offset + self._columns[number].itemsize * count,
                )
                parts.append(replace(part, offset=offset - start, rows=count))
            key = Key(Kind.PIECE, step, rank, readers=readers, particle_tile=tile_number + 1)
            tiles.append((TileCopy(key, parts, tile_number, counts), copied.buffer[start:stop]))
            first += len(reads)
        return tiles

    def tiles_among(
        self, made: Iterable[tuple[list[Part], Payload]], step: int, rank: int
    ) -> list[tuple[TileCopy, Payload]] | None:
        """As `Cut.tiles_among`. `made` has the parts and the payload of each tile of the other cut."""
        whole = {
            tuple((part.array, part.column) for part in parts): (parts, payload)
            for parts, payload in made
            if not any(part.failure for part in parts)
        }
        tiles = []
        for number, (readers, reads), counts in self._tiles:
            if (found := whole.get(tuple((read.array, read.column) for read in reads))) is None:
                return None
            key = Key(Kind.PIECE, step, rank, readers=readers, particle_tile=number + 1)
            tiles.append((TileCopy(key, found[0], number, counts), found[1]))
        return tiles

    def _within(
        self, limits: PutLimits, rows: "_StepParticles", memory: ParticleMemory
    ) -> tuple[dict[int, _Column], dict[int, str]]:
        """Returns by number the columns to send, and why each of the others stays."""
        sent: dict[int, _Column] = {}
        failures: dict[int, str] = {}
        reserved_bytes: dict[int, int] = {}  # By priority: the work of copying those above it.
        kept_bytes = 0
        for request, priority in self._requests.items():
            if priority not in reserved_bytes:
                if reserved_bytes:
                    memory.higher_bytes = rows.size_bytes(sent.values())
                    kept_bytes = memory.kept_bytes
                reserved_bytes[priority] = rows.effort_bytes(sent.values())
            trial = {number: self._columns[number] for number in sorted(request.union(sent))}
            # The filters run only if there is time for them, and their rows are counted after that.
            failure = limits.why_too_slow(rows.compared_bytes(trial.values()))
            failure = failure or rows.run_filters(trial.values(), reserved_bytes[priority])
            failure = failure or limits.why_too_slow(size_bytes := rows.size_bytes(trial.values()))
            if not failure and (failure := limits.why_too_large(size_bytes, priority, kept_bytes)):
                memory.expect(size_bytes)
            if failure:
                failures = dict.fromkeys(request, failure) | failures
            else:
                sent = trial
        return sent, failures


class _StepParticles:
    """One step's particles. Each filter runs once."""

    def __init__(self, arrays: Mapping[str, Columns], limits: PutLimits) -> None:
        self._arrays, self._limits = arrays, limits
        self._passing: dict[tuple[str, Filter], tuple[NDArray[np.bool_], int]] = {}
        """By array and filter: the mask of the rows that pass, and their number."""

    def run_filters(self, columns: Iterable[_Column], reserved_bytes: int) -> str:
        """Returns why it has stopped early, which it does to leave the time for copying `reserved_bytes`."""
        for array, _, where, _ in columns:
            if where and (array, where) not in self._passing:
                mask, held = np.empty(self._length(array), bool), self._arrays[array]
                row_bytes = sum([abs(held[test.column].strides[0]) for test in where])
                try:
                    for rows in self._stretches(
                        len(mask), COMPARED_BYTES // max(1, row_bytes), reserved_bytes
                    ):
                        compared = {test.column: held[test.column][rows] for test in where}
                        mask[rows] = passing(where, compared.__getitem__)
                except _OutOfTime as error:
                    return str(error)
                self._passing[array, where] = mask, int(np.count_nonzero(mask))
        return ""

    def write(self, buffer: memoryview, columns: Iterable[tuple[_Column, int]]) -> None:
        """Copies each column to its offset. Those with the same rows share one pass over a struct array."""
        passes: dict[tuple[str, Filter], list[tuple[NDArray[Any], int]]] = {}
        for column, offset in columns:
            if (stop := offset + column.itemsize * self.count(column)) > offset:
                buffer[stop : _padded(stop)] = bytes(-stop % ALIGN_BYTES)  # It may have held anything before.
                values = self._arrays[column.array][column.name]
                passes.setdefault((column.array, column.where), []).append((values, offset))
        for (array, where), sources in passes.items():
            length, written = self._length(array), 0
            mask, total = self._passing[array, where] if where else (None, length)
            width, counts = length, [total]
            row_bytes = sum([max(values.itemsize, abs(values.strides[0])) for values, _ in sources])
            if self._limits.why_out_of_time(length * row_bytes):
                starts = range(0, length, width := max(1, COPIED_BYTES // row_bytes))
                counts = [width] * len(starts) if mask is None else _counts(mask, width)
            for rows, count in zip(self._stretches(length, width), counts, strict=True):
                parts = [(values[rows], offset + written * values.itemsize) for values, offset in sources]
                if mask is None:
                    _native.gather(buffer, [(part, offset, offset, None) for part, offset in parts], True)
                else:
                    _native.compress(buffer, parts, mask[rows], count)
                written += count

    def _stretches(self, length: int, width: int, reserved_bytes: int = 0) -> Iterator[slice]:
        for start in range(0, length, width := max(1, width)):
            if start and (reason := self._limits.why_out_of_time(reserved_bytes)):
                raise _OutOfTime(reason)
            yield slice(start, start + width)

    def _length(self, array: str) -> int:
        return len(next(iter(self._arrays[array].values())))

    def count(self, column: _Column) -> int:
        return self._passing[column.array, column.where][1] if column.where else self._length(column.array)

    def size_bytes(self, columns: Iterable[_Column]) -> int:
        return sum([column.itemsize * self.count(column) for column in columns])

    def effort_bytes(self, columns: Collection[_Column]) -> int:
        """The size of a plain copy that takes as long as theirs, which passes over the other rows too."""
        sources = (self._arrays[column.array][column.name] for column in columns if column.name)
        passed_bytes = sum([len(values) * abs(values.strides[0]) for values in sources])
        return max(self.size_bytes(columns), passed_bytes // PASSING_SPEED)

    def compared_bytes(self, columns: Iterable[_Column]) -> int:
        """The bytes that the filters of these columns pass over."""
        filters = {(column.array, column.where) for column in columns}
        return sum([self._arrays[array][test.column].nbytes for array, where in filters for test in where])

    def distinct_bytes(self, columns: Iterable[_Column]) -> int:
        """Their size if each value counts once, however many filters it passes."""
        by_name: dict[tuple[str, str], dict[Filter, _Column]] = {}
        for column in columns:
            by_name.setdefault((column.array, column.name), {})[column.where] = column
        total = 0
        for (array, name), by_filter in by_name.items():
            column = by_filter.get(()) or next(iter(by_filter.values()))
            if name and column.where and len(by_filter) > 1:
                in_any = reduce(or_, (self._passing[array, where][0] for where in by_filter))
                total += column.itemsize * int(np.count_nonzero(in_any))
            else:
                total += column.itemsize * self.count(column)
        return total


def _columns_in(reads: Iterable[Read]) -> list[_Column]:
    return [
        _Column(read.array, column.name, column.where, column.size_bytes(1))
        for read in reads
        if (column := read.column)
    ]


def _unfiltered_bytes(reads: Iterable[Read]) -> int:
    """What every row costs. Among equals, the pipeline that reads less has the better chance to fit."""
    return sum(column.itemsize for column in _columns_in(reads) if not column.where)


def _counts(mask: NDArray[np.bool_], width: int) -> list[int]:
    """How many rows pass in each stretch of this width."""
    whole = len(mask) - len(mask) % width
    counts: list[int] = mask[:whole].view(np.uint8).reshape(-1, width).sum(axis=1, dtype=np.uint32).tolist()
    return counts + [int(np.count_nonzero(mask[whole:]))] * (whole < len(mask))


def _padded(size_bytes: int) -> int:
    return size_bytes + -size_bytes % ALIGN_BYTES
