"""Copying the contracted columns and rows of a rank's particles into tiles.

The contract fixes which tiles there are, and each step how long they are. A step may be more than the rank
has the time or the memory for. The columns that it leaves out then name that limit, and fail their readers.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence
from functools import reduce
from operator import or_
from typing import Any, NamedTuple, Protocol, TypeAlias

import numpy as np
from numpy.typing import NDArray

from tailrace.bridge.particles.memory import ParticleMemory
from tailrace.protocol.arrays.particles import ColumnRead, Filter, passing
from tailrace.protocol.control.jobs import Part, Read
from tailrace.protocol.wire.messages import Key, Kind, TileCopy
from tailrace.protocol.wire.tiles import ALIGN_BYTES, Term, Tile
from tailrace.simd import _native

Columns: TypeAlias = dict[str, NDArray[Any]]
_Wanted: TypeAlias = tuple[str, ColumnRead]
"""The name of a kind of particle, and a read of one of its columns."""


class Limits(Protocol):
    """Each method returns the limit that so many bytes would exceed, in words, or else nothing."""

    def why_too_slow(self, size_bytes: int) -> str: ...

    def why_too_large(self, size_bytes: int) -> str: ...


class Copied(NamedTuple):
    tiles: list[tuple[TileCopy, memoryview]]
    nbytes: int
    distinct_bytes: int


class ParticleCut:
    """The tiles of a piece that hold particles."""

    def __init__(self, divided: Sequence[Tile], terms: Sequence[Term]) -> None:
        counts = Counter(pipeline for tile in divided for pipeline in tile.readers)
        self._tiles = [
            (number, tile, [counts[pipeline] for pipeline in tile.readers])
            for number, tile in enumerate(divided)
            if tile.has_particles
        ]
        in_turn = sorted(terms, key=lambda term: (-term.priority, _unfiltered_bytes(term.reads)))
        self._requests = list(dict.fromkeys(filter(None, (_columns_in(term.reads) for term in in_turn))))
        """What each pipeline reads, in the order in which they get the rank's time and memory."""

    def copy(
        self, arrays: Mapping[Any, Any], step: int, rank: int, limits: Limits, memory: ParticleMemory
    ) -> Copied:
        rows = _Rows(arrays)
        sent, failures = self._within(limits, rows)
        buffer = memory.take(sum(_padded(rows.size_bytes([wanted])) for wanted in sent))
        tiles, moves, start = [], [], 0
        for number, tile, counts in self._tiles:
            parts, stop = [], start
            for read, wanted in zip(tile.reads, _columns_in(tile.reads), strict=True):
                count, failure = (rows.count(wanted), "") if wanted in sent else (0, failures[wanted])
                offset = _padded(stop)
                if size_bytes := wanted[1].size_bytes(count):
                    moves.append((rows.values(wanted, buffer[offset:]), stop, offset, None))
                    stop = offset + size_bytes
                place = (read.array, read.box, offset - start if size_bytes else 0)
                parts.append(Part(*place, "C", column=read.column, rows=count, failure=failure))
            key = Key(Kind.PIECE, step, rank, readers=tile.readers, has_particles=True)
            tiles.append((TileCopy(key, parts, number, counts), buffer[start:stop]))
            start = _padded(stop)
        _native.gather(buffer, [*moves], True)
        return Copied(tiles, sum(copy.particle_bytes for copy, _ in tiles), rows.distinct_bytes(sent))

    def _within(self, limits: Limits, rows: "_Rows") -> tuple[list[_Wanted], dict[_Wanted, str]]:
        """Returns the columns to send, once for each tile that has them, and why each other one stays."""
        in_tiles = [wanted for _, tile, _ in self._tiles for wanted in _columns_in(tile.reads)]
        sent: list[_Wanted] = []
        failures: dict[_Wanted, str] = {}
        for request in self._requests:
            trial = [wanted for wanted in in_tiles if wanted in request or wanted in sent]
            # The filters run only if there is time for them, and their rows are counted after that.
            failure = limits.why_too_slow(rows.compared_bytes(trial))
            if not failure:
                size_bytes = rows.size_bytes(trial)
                failure = limits.why_too_slow(size_bytes) or limits.why_too_large(size_bytes)
            if failure:
                failures = dict.fromkeys(request, failure) | failures
            else:
                sent = trial
        return sent, failures


class _Rows:
    """One step's particles. Each filter runs once, when its rows are first needed."""

    def __init__(self, arrays: Mapping[str, Columns]) -> None:
        self._arrays = arrays
        self._passing: dict[tuple[str, Filter], tuple[NDArray[np.bool_], NDArray[np.intp]]] = {}

    def count(self, wanted: _Wanted) -> int:
        name, column = wanted
        if column.where:
            return len(self._pass(name, column.where)[1])
        return len(next(iter(self._arrays[name].values())))

    def size_bytes(self, columns: Iterable[_Wanted]) -> int:
        return sum(wanted[1].size_bytes(self.count(wanted)) for wanted in columns)

    def compared_bytes(self, columns: Iterable[_Wanted]) -> int:
        """The bytes that the filters of these columns pass over."""
        filters = {(name, column.where) for name, column in columns}
        return sum(self._arrays[name][test.column].nbytes for name, where in filters for test in where)

    def distinct_bytes(self, columns: Collection[_Wanted]) -> int:
        """Their size if each value counts once, however many filters it passes."""
        filters: dict[_Wanted, set[Filter]] = {}
        for name, column in columns:
            filters.setdefault((name, ColumnRead(column.name, column.dtype)), set()).add(column.where)
        total = 0
        for (name, whole), found in filters.items():
            masks = [self._pass(name, where)[0] for where in found] if all(found) else []
            total += whole.size_bytes(
                int(np.count_nonzero(reduce(or_, masks))) if masks else self.count((name, whole))
            )
        return total

    def values(self, wanted: _Wanted, room: memoryview) -> NDArray[Any]:
        """The values to send. Those that a filter picks go straight into the `room` that is theirs."""
        name, column = wanted
        values = self._arrays[name][column.name]
        if not column.where:
            return values
        _, indices = self._pass(name, column.where)
        if not (
            values.flags.contiguous and values.flags.aligned
        ):  # `take` would copy the whole column first.
            return values[indices]
        return values.take(indices, out=np.frombuffer(room, values.dtype, len(indices)), mode="clip")

    def _pass(self, name: str, where: Filter) -> tuple[NDArray[np.bool_], NDArray[np.intp]]:
        """The rows that pass the filter, as a mask and as indices."""
        if (name, where) not in self._passing:
            mask = passing(where, self._arrays[name].__getitem__)
            self._passing[name, where] = mask, mask.nonzero()[0]
        return self._passing[name, where]


def _columns_in(reads: Iterable[Read]) -> tuple[_Wanted, ...]:
    return tuple((read.array, read.column) for read in reads if read.column)


def _unfiltered_bytes(reads: Iterable[Read]) -> int:
    """What every row costs. Among equals, the pipeline that reads less has the better chance to fit."""
    return sum(column.size_bytes(1) for _, column in _columns_in(reads) if not column.where)


def _padded(size_bytes: int) -> int:
    return size_bytes + -size_bytes % ALIGN_BYTES
