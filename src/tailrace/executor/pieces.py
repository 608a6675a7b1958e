"""Finds the elements that a task reads in the bytes that a rank sent.

A rank may leave a reduction to the worker, so whatever a task asks for can be made from the plain elements.
"""

from contextlib import suppress
from functools import cached_property
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tailrace.executor import outcomes
from tailrace.executor.kernels.samples.tallies import with_tally
from tailrace.executor.kernels.summaries import Summed, summarise
from tailrace.protocol.arrays import boxes
from tailrace.protocol.arrays.boxes import Box
from tailrace.protocol.arrays.index_lists import Digests
from tailrace.protocol.arrays.particles import ColumnRead, Filter, passing
from tailrace.protocol.arrays.summaries import PACKED, BoxSummary, Reduced, SummarySpec
from tailrace.protocol.arrays.sums import OperandOfSum, SumSpec
from tailrace.protocol.control.jobs import Part
from tailrace.protocol.state_machine import Payload
from tailrace.simd import _native


class PartIndex:
    """For each tile of a piece, the parts that its payload holds.

    Probes can make thousands of parts, and a reader for each, so none may look through them all.
    """

    def __init__(self, tiles: list[list[Part]]) -> None:
        self.tiles = tiles

    def near(self, array: str, box: Box) -> list[tuple[int, Part]]:
        """The array's parts whose bounds overlap the box's, each with the number of its tile."""
        if array not in self._by_array:
            return []
        held, spans = self._by_array[array]
        wanted = np.array(box, int).reshape(-1, 3)
        overlap = (spans[..., 0] < wanted[:, 1]) & (wanted[:, 0] < spans[..., 1])
        return [held[n] for n in np.flatnonzero(overlap.all(axis=1))]

    @cached_property
    def summaries(self) -> dict[tuple[str, Box, str, Reduced], tuple[int, Part]]:
        """Each summary and each sum, with the number of its tile."""
        return {
            (part.array, part.box, part.narrowed, part.summary): (tile, part)
            for tile, held in enumerate(self.tiles)
            for part in held
            if part.summary
        }

    @cached_property
    def _by_array(self) -> dict[str, tuple[list[tuple[int, Part]], NDArray[Any]]]:
        """Each array's parts, and their boxes as one NumPy array."""
        found: dict[str, list[tuple[int, Part]]] = {}
        for tile, held in enumerate(self.tiles):
            for part in held:
                found.setdefault(part.array, []).append((tile, part))
        return {
            array: (held, np.array([part.box for _, part in held], int).reshape(len(held), -1, 3))
            for array, held in found.items()
        }


class _Overlap(NamedTuple):
    tile: int
    part: Part
    part_shape: tuple[int, ...]
    box: Box
    key: tuple[slice, ...] | None
    """The index of `box` within the part, or None if it is the whole part."""


class BoxReader:
    """Reads one box, step after step. The parts change only with the contract, so their overlaps are kept."""

    def __init__(self, array: str, dtype: str, box: Box, narrowed: str = "", lists: Digests = ()) -> None:
        self._array, self._dtype, self._box, self._narrowed = array, dtype, box, narrowed
        self._lists = lists
        self._parts: PartIndex | None = None
        self._overlaps: list[_Overlap] = []
        """The parts of the box, all in one type, or none if the piece lacks some of its elements."""

    def view(self, parts: PartIndex, payloads: list[Payload]) -> NDArray[Any] | None:
        """A read-only view, if one part holds all of the box, in the type that is wanted."""
        if parts is not self._parts:
            self._parts, self._overlaps = parts, self._cover(parts, self._narrowed) or self._cover(parts, "")
        if len(self._overlaps) == 1 and self._overlaps[0].part.narrowed == self._narrowed:
            return self._values(self._overlaps[0], payloads)
        return None

    def read(self, parts: PartIndex, payloads: list[Payload]) -> NDArray[Any]:
        """Returns the box as a read-only view if it can, or else as a read-only copy."""
        if (whole := self.view(parts, payloads)) is not None:
            return whole
        if not self._overlaps:
            raise LookupError(f"the piece lacks elements of {self._array!r} in {self._box}")
        whole = np.empty(boxes.shape(self._box), self._narrowed or self._dtype, self._overlaps[0].part.order)
        for overlap in self._overlaps:
            whole[boxes.locate(overlap.box, self._box)] = self._values(overlap, payloads)
        whole.flags.writeable = False
        return whole

    def _cover(self, parts: PartIndex, narrowed: str) -> list[_Overlap]:
        overlaps = [
            overlap
            for tile, part in parts.near(self._array, self._box)
            if (part.narrowed, part.summary, part.lists) == (narrowed, None, self._lists)
            and (overlap := self._overlap(tile, part))
        ]
        # Static parts can overlap, and so can packed ones. A larger packed part has other scales.
        if whole := [overlap for overlap in overlaps if overlap.box == self._box]:
            return [min(whole, key=lambda overlap: boxes.size(overlap.part.box))]
        return (
            overlaps if sum(boxes.size(overlap.box) for overlap in overlaps) >= boxes.size(self._box) else []
        )

    def _overlap(self, tile: int, part: Part) -> _Overlap | None:
        if (shared := boxes.intersect(self._box, part.box)) is None:
            return None
        key = None if shared == part.box else boxes.locate(shared, part.box)
        return _Overlap(tile, part, boxes.shape(part.box), shared, key)

    def _values(self, overlap: _Overlap, payloads: list[Payload]) -> NDArray[Any]:
        tile, part, shape, _, key = overlap
        payload = memoryview(payloads[tile]).toreadonly()
        held = np.ndarray(shape, part.narrowed or self._dtype, payload, part.offset, None, part.order)
        return held if key is None else held[key]


class PackedReader(BoxReader):
    """Reads one box of packed elements. Its `view` is always None, since they have to be unpacked."""

    def read(self, parts: PartIndex, payloads: list[Payload]) -> NDArray[Any]:
        self.view(parts, payloads)
        if len(self._overlaps) == 1:
            return self._values(self._overlaps[0], payloads)
        return super().read(parts, payloads)

    def _cover(self, parts: PartIndex, narrowed: str) -> list[_Overlap]:
        return super()._cover(parts, PACKED)

    def _values(self, overlap: _Overlap, payloads: list[Payload]) -> NDArray[Any]:
        tile, part, shape, box, key = overlap
        values = np.empty(boxes.shape(box), self._dtype, part.order)
        slowest_first = slice(None, None, -1 if part.order == "F" else 1)
        # A complex number has a code for each of its parts.
        shape = (*shape[slowest_first], 2) if values.dtype.kind == "c" else shape[slowest_first] or (1,)
        packed = memoryview(payloads[tile])[part.offset :]
        codes = np.ndarray(shape, np.int16, packed)
        wanted = codes if key is None else codes[key[slowest_first]]
        wanted = wanted.ravel() if wanted.flags.c_contiguous else wanted
        _native.unpack(packed, codes, wanted, values.ravel("K"), values.real.itemsize == 4)
        values.flags.writeable = False
        return values


class SummaryReader:
    """Reads one box's summary, step after step."""

    def __init__(self, array: str, dtype: str, box: Box, narrowed: str, spec: SummarySpec) -> None:
        self._wanted, self._spec, self._shape = (array, box, narrowed, spec), spec, boxes.shape(box)
        self._elements = BoxReader(array, dtype, box, narrowed)

    def view(self, parts: PartIndex, payloads: list[Payload]) -> BoxSummary | None:
        """The summary, if the rank has made it."""
        if (place := parts.summaries.get(self._wanted)) is None:
            return None
        tile, part = place
        return BoxSummary.unpack(payloads[tile], part.offset, self._shape)

    def read(self, parts: PartIndex, payloads: list[Payload]) -> BoxSummary:
        return self.view(parts, payloads) or summarise(self._elements.read(parts, payloads), self._spec)


class SumReader(BoxReader):
    """Reads the partial result of a sum if the rank has made it, and else the elements of its lead."""

    def __init__(self, array: str, dtype: str, box: Box, narrowed: str, spec: SumSpec) -> None:
        super().__init__(array, dtype, box, narrowed)
        self._wanted = array, box, narrowed, spec
        self._layouts = {order: spec.layout(box, order == "F") for order in "CF"}

    def view(self, parts: PartIndex, payloads: list[Payload]) -> Any:
        if (place := parts.summaries.get(self._wanted)) is None:
            return super().view(parts, payloads)
        tile, part = place
        shape, dtype, strides = self._layouts[part.order]
        return Summed(np.ndarray(shape, dtype, payloads[tile], part.offset, strides))


class OperandReader(BoxReader):
    """Reads a further operand of a sum. If the rank has made the sum, it gives an empty tuple."""

    def view(self, parts: PartIndex, payloads: list[Payload]) -> Any:
        values = super().view(parts, payloads)
        return values if self._overlaps else ()


class TooManyParticles(Exception):
    """A rank could not deliver a step's particles. The message names the rank and the limit."""


class ColumnReader:
    """Reads one column of a rank's particles, step after step."""

    def __init__(self, array: str, column: ColumnRead) -> None:
        self._array, self._column = array, column

    def view(self, parts: PartIndex, payloads: list[Payload]) -> NDArray[Any] | None:
        """The values, if the rank has sent just those. Only `read` may raise, which fails the one step."""
        with suppress(TooManyParticles, LookupError):
            return self._tallied(self._sent(self._column.name, self._column.where, parts, payloads), parts)
        return None

    def read(self, parts: PartIndex, payloads: list[Payload]) -> NDArray[Any]:
        return self._tallied(self._values(parts, payloads), parts)

    def _tallied(self, values: NDArray[Any], parts: PartIndex) -> NDArray[Any]:
        tally = next(part.tally for held in parts.tiles for part in held if part.array == self._array)
        return with_tally(values, self._array, tally)

    def _values(self, parts: PartIndex, payloads: list[Payload]) -> NDArray[Any]:
        name, where = self._column.name, self._column.where
        try:
            return self._sent(name, where, parts, payloads)
        except LookupError:
            if not where:
                raise
        mask = passing(where, lambda compared: self._sent(compared, (), parts, payloads))
        values = (
            self._sent(name, (), parts, payloads)[mask] if name else np.empty(np.count_nonzero(mask), "V0")
        )
        values.flags.writeable = False
        return values

    def _sent(self, name: str, where: Filter, parts: PartIndex, payloads: list[Payload]) -> NDArray[Any]:
        for held, payload in zip(parts.tiles, payloads, strict=True):
            for part in held:
                if (
                    part.column
                    and (part.column.name, part.column.where) == (name, where)
                    and part.array == self._array
                ):
                    if part.failure:
                        raise TooManyParticles(part.failure)
                    values = memoryview(payload).toreadonly()
                    return np.ndarray(part.rows, part.column.dtype, values, part.offset)
        raise LookupError(f"the piece lacks the column {name!r} of {self._array!r}")


class SharedColumnReader(ColumnReader):
    """In a pipeline of several analyses, a column that is missing fails only those that read it."""

    def read(self, parts: PartIndex, payloads: list[Payload]) -> Any:
        return outcomes.attempt(super().read, parts, payloads)


def reader(
    array: str,
    dtype: str,
    box: Box,
    narrowed: str,
    summary: tuple[Any, ...] | SumSpec | OperandOfSum | None,
    lists: Digests,
    column: ColumnRead | None,
    is_shared: bool = False,
) -> BoxReader | SummaryReader | ColumnReader:
    """The reader for the details of a PIECE task."""
    if column:
        return (SharedColumnReader if is_shared else ColumnReader)(array, column)
    if isinstance(summary, SumSpec):
        return SumReader(array, dtype, box, narrowed, summary)
    if isinstance(summary, OperandOfSum):
        return OperandReader(array, dtype, box, narrowed)
    if summary:
        return SummaryReader(array, dtype, box, narrowed, SummarySpec(*summary))
    if narrowed == PACKED:
        return PackedReader(array, dtype, box, lists=lists)
    return BoxReader(array, dtype, box, narrowed, lists)
