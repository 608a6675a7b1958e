"""How the ranks' declarations add up to the simulation's arrays.

Each rank packs its declaration into an outline and a row of numbers. The outline has all that is usually the
same on every rank: the arrays' names, types and labels, and where their blocks lie in the row. Arrays with
the same blocks point to the same numbers. The rows of all ranks with one outline are then a table, so the
work grows with the ranks plus the arrays, and not with their product.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from functools import cache
from typing import Annotated, Any, NamedTuple

import numpy as np
from msgspec import DecodeError, Meta, Struct, msgpack
from msgspec.structs import replace

from tailrace.protocol.arrays import coordinates, coverage
from tailrace.protocol.arrays.declaration import Block, Declaration, Layout, as_list, name_ranks
from tailrace.protocol.arrays.decomposition import INTEGER, Decomposition, Integers
from tailrace.protocol.arrays.labels import Coordinates, Labels
from tailrace.protocol.arrays.particles import ColumnSpec

DIGEST_NUMBERS = 4
_FLOAT = np.dtype("<f8")


class _Entry(Struct, frozen=True, array_like=True):
    """An array in an outline."""

    name: str
    empty_block: Block
    """All that the blocks have in common."""
    labelled: tuple[int, ...]
    """The axes that have coordinates."""
    offset: Annotated[int, Meta(ge=0)]
    blocks: Annotated[int, Meta(ge=0)]
    """How many blocks follow the offset. Each has its start, its stop and a digest of each labelled axis."""


class _Share(Struct, frozen=True, array_like=True):
    """A block's coordinates along one axis, for the arrays at this offset."""

    offset: int
    axis: int
    start: int
    values: Coordinates


class PackedDeclaration(Struct, frozen=True, array_like=True, gc=False):
    """One rank's declaration, as it travels."""

    outline: bytes
    row: bytes
    shares: tuple[_Share, ...]


def pack(declared: Declaration) -> PackedDeclaration:
    entries, row, shares = [], bytearray(), list[_Share]()
    offsets: dict[bytes, int] = {}
    for name, held in declared.items():
        for empty_block, labelled, blocks in _alike(as_list(held)):
            numbers = b"".join(map(_numbers, blocks))
            given = [
                (axis, block.start[axis], block.coords[block.dims[axis]])
                for block in blocks
                for axis in labelled
                if block.dims[axis] in block.coords
            ]
            if (key := msgpack.encode((numbers, given))) not in offsets:
                offsets[key] = len(row) // INTEGER.itemsize
                row += numbers
                shares += [_Share(offsets[key], *share) for share in given]
            entries.append(_Entry(name, empty_block, labelled, offsets[key], len(blocks)))
    return PackedDeclaration(msgpack.encode(entries), bytes(row), tuple(shares))


def assemble(declared: Sequence[Declaration]) -> dict[str, Layout]:
    return assemble_packed(list(map(pack, declared)))


def assemble_packed(
    declared: Sequence[PackedDeclaration],
    faults: Mapping[str, str] | None = None,
    left_over: Sequence[tuple[str, ...]] = (),
) -> dict[str, Layout]:
    """Joins each rank's declaration. Raises ValueError, naming the ranks, if they do not fit.

    Given the ranks' `faults`, such an array gets a fault instead. That and `left_over` are as in `Join`.
    """
    by_outline: dict[tuple[bytes, tuple[str, ...]], list[int]] = defaultdict(list)
    for rank, packed in enumerate(declared):
        by_outline[packed.outline, left_over[rank] if left_over else ()].append(rank)
    arrays: dict[str, list[tuple[_Table, _Entry]]] = defaultdict(list)
    old_arrays: dict[str, list[tuple[_Table, _Entry]]] = defaultdict(list)
    for (_, old_names), ranks in by_outline.items():
        table = _Table(ranks, [declared[rank] for rank in ranks])
        for entry in table.entries:
            (old_arrays if entry.name in old_names else arrays)[entry.name].append((table, entry))
    assembler, layouts = _Assembler(), {}
    for name, parts in (old_arrays | arrays).items():
        try:
            if faults and name in faults:
                raise ValueError(faults[name])
            layouts[name] = assembler.layout(name, parts)
        except ValueError as error:
            if faults is None:
                raise
            layouts[name] = _faulty(name, parts[0][1].empty_block, str(error))
    return layouts


def _faulty(name: str, block: Block, fault: str) -> Layout:
    """It has enough of the array for most recipes to be traced, so that their other analyses can run."""
    shape = np.array([block.global_shape], INTEGER)
    whole = Decomposition.of_corners(np.zeros(1, INTEGER), 0 * shape, shape)
    labels = block.dims and Labels(block.dims)
    return Layout(
        name,
        block.global_shape,
        block.dtype,
        whole,
        block.every,
        block.static,
        labels,
        block.columns,
        (),
        fault,
    )


def _alike(blocks: list[Block]) -> Iterable[tuple[Block, tuple[int, ...], list[Block]]]:
    """Groups a rank's blocks of one array by what they have in common, and leaves out the empty ones."""
    groups: dict[bytes, tuple[Block, tuple[int, ...], list[Block]]] = {}
    for block in blocks:
        origin = (0,) * len(block.shape)
        empty = replace(block, start=origin, shape=origin, coords=None, digests=None)
        labelled = tuple(block.dims.index(dim) for dim in block.digests or ())
        _, _, filled = groups.setdefault(msgpack.encode((empty, labelled)), (empty, labelled, []))
        if all(block.shape):
            filled.append(block)
    return groups.values()


def _numbers(block: Block) -> bytes:
    corners = np.array([*block.start, *(stop for _, stop, _ in block.box)], INTEGER)
    return corners.tobytes() + np.array(list((block.digests or {}).values()), _FLOAT).tobytes()


class _Table:
    """The declarations of the ranks that have one outline."""

    def __init__(self, ranks: list[int], declared: list[PackedDeclaration]) -> None:
        self.ranks, self.rank_column = ranks, np.array(ranks)
        self.shares = [
            (rank, share) for rank, packed in zip(ranks, declared, strict=True) for share in packed.shares
        ]
        numbers = np.frombuffer(b"".join([packed.row for packed in declared]), INTEGER)
        self.rows = numbers.reshape(len(ranks), len(declared[0].row) // INTEGER.itemsize)
        try:
            self.entries = msgpack.decode(declared[0].outline, type=list[_Entry])
        except DecodeError as error:
            raise ValueError(f"the declaration of {name_ranks(ranks)} cannot be read: {error}") from None


class _Blocks(NamedTuple):
    """Where the tables have an array's blocks. Arrays for which this is equal share all the work."""

    places: tuple[tuple[_Table, int, int], ...]
    """A table, an offset in its rows, and the number of blocks there."""
    shape: tuple[int, ...]
    labelled: tuple[int, ...]
    static: bool

    def columns(self) -> tuple[Integers, Integers, Integers, Integers]:
        """Returns each block's rank, start, stop and digests. The digests are the bits of floats."""
        ndim = len(self.shape)
        width = 2 * ndim + DIGEST_NUMBERS * len(self.labelled)
        ranks, rows = [np.empty(0, INTEGER)], [np.empty((0, width), INTEGER)]
        for table, offset, count in self.places:
            ranks.append(table.rank_column.repeat(count))
            rows.append(table.rows[:, offset : offset + count * width].reshape(len(ranks[-1]), width))
        starts, stops, digests = np.split(np.concatenate(rows), [ndim, 2 * ndim], axis=1)
        return np.concatenate(ranks), starts, stops, digests


class _Assembler:
    """Makes the layouts of one run, and checks each decomposition and its coordinates only once."""

    def __init__(self) -> None:
        self._joined: dict[_Blocks, tuple[Decomposition, list[Coordinates]]] = {}
        self._first_equal = cache(lambda decomposition: decomposition)

    def layout(self, name: str, parts: list[tuple[_Table, _Entry]]) -> Layout:
        _check_particles(name, parts)
        for field in ("global_shape", "dtype", "every", "static"):
            _require_agreement(name, field, [(t, getattr(entry.empty_block, field)) for t, entry in parts])
        held = [(table, entry) for table, entry in parts if entry.blocks]
        for field in ("dims", "moving"):
            _require_agreement(name, field, [(t, getattr(entry.empty_block, field)) for t, entry in held])
        # A rank without units has no opinion, since one rank of an ADIOS2 code may define them for all.
        stating = [(table, entry) for table, entry in held if entry.empty_block.units]
        _require_agreement(name, "units", [(t, _units(name, entry.empty_block)) for t, entry in stating])
        _require_agreement(
            name, "axes with coords", [(table, _labelled_dims(entry)) for table, entry in held]
        )
        first = (stating or held or parts)[0][1]
        block, dims = first.empty_block, _labelled_dims(first)
        places = tuple((table, entry.offset, entry.blocks) for table, entry in held)
        blocks = _Blocks(places, block.global_shape, first.labelled, block.static)
        if blocks not in self._joined:
            decomposition = self._first_equal(_senders(blocks))
            coverage.check(name, blocks.shape, decomposition)
            self._joined[blocks] = decomposition, _coordinates(name, dims, blocks)
        decomposition, coords = self._joined[blocks]
        labels = _labels(name, block, dict(zip(dims, coords, strict=True)))
        return Layout(
            name,
            block.global_shape,
            block.dtype,
            decomposition,
            block.every,
            block.static,
            labels,
            tuple(_with_unit(name, column, parts) for column in block.columns),
            block.moving or (),
        )


def _check_particles(name: str, parts: list[tuple[_Table, _Entry]]) -> None:
    columns = [
        (table, tuple(sorted((column.name, column.dtype) for column in entry.empty_block.columns)))
        for table, entry in parts
    ]
    _require_agreement(name, "columns", columns)
    if (block := parts[0][1].empty_block).columns:
        silent = set(range(*block.global_shape[:1])).difference(*(table.ranks for table, _ in parts))
        if silent:
            raise ValueError(
                f"every rank must declare the particles {name!r}, but {name_ranks(silent)} did not"
            )


def _with_unit(name: str, column: ColumnSpec, parts: list[tuple[_Table, _Entry]]) -> ColumnSpec:
    """As for a field, a rank that states no unit has no opinion."""
    stated = [
        (table, own.unit)
        for table, entry in parts
        for own in entry.empty_block.columns
        if own.name == column.name and own.unit
    ]
    _require_agreement(name, f"unit of the column {column.name!r}", stated)
    return ColumnSpec(column.name, column.dtype, stated[0][1]) if stated else column


def _require_agreement(name: str, what: str, by_table: Sequence[tuple[_Table, Any]]) -> None:
    if len({value for _, value in by_table}) > 1:
        opinions: dict[object, list[int]] = defaultdict(list)
        for table, value in by_table:
            opinions[value] += table.ranks
        sides = "; ".join(f"{value} on {name_ranks(ranks)}" for value, ranks in opinions.items())
        raise ValueError(f"the ranks disagree on the {what} of {name!r}: {sides}")


def _senders(blocks: _Blocks) -> Decomposition:
    """The ranks' boxes, less the copies of a scalar or a coordinate, which the lowest rank alone sends.

    Equal blocks of any other array are far more likely a mistake in `start` or `global_shape`.
    """
    ranks, starts, stops, _ = blocks.columns()
    is_whole = (stops - starts == blocks.shape).all(axis=1)
    may_be_copy = np.flatnonzero(blocks.static | (is_whole & (len(blocks.shape) <= 1)))
    corners = np.hstack([starts[may_be_copy], stops[may_be_copy]])
    order = np.lexsort([ranks[may_be_copy], *corners.T])
    corners, may_be_copy = corners[order], may_be_copy[order]
    is_new_box = (corners != np.roll(corners, 1, axis=0)).any(axis=1)
    lowest = may_be_copy[np.maximum.accumulate(np.arange(len(order)) * is_new_box)]
    copies = may_be_copy[ranks[may_be_copy] != ranks[lowest]]
    return Decomposition.of_corners(*(np.delete(column, copies, axis=0) for column in (ranks, starts, stops)))


def _labelled_dims(entry: _Entry) -> tuple[str, ...]:
    return tuple(dim for axis, dim in enumerate(entry.empty_block.dims or ()) if axis in entry.labelled)


def _labels(name: str, block: Block, coords: dict[str, Coordinates]) -> Labels | None:
    if block.dims is None and not block.units:
        return None
    dims, units = block.dims or (None,) * len(block.shape), dict(_units(name, block))
    own_unit = units.pop("", units.get(name))
    if strange := sorted(units.keys() - set(dims)):
        raise ValueError(
            f"the units of {name!r} name {strange}, which is neither it nor among its dims {dims}"
        )
    return Labels(dims, coords, own_unit, units)


def _units(name: str, block: Block) -> tuple[tuple[str, str], ...]:
    """Returns the block's units as sorted pairs.

    The values' unit is under "", unless the array is named after one of its axes.
    """
    own = name if name not in (block.dims or ()) else ""
    return tuple(sorted(("" if key == own else key, unit) for key, unit in (block.units or {}).items()))


def _coordinates(name: str, dims: tuple[str, ...], blocks: _Blocks) -> list[Coordinates]:
    """Joins the shares of each labelled axis. Raises ValueError if some block's digest disagrees."""
    ranks, starts, stops, bits = blocks.columns()
    digests = bits.view(_FLOAT).reshape(len(ranks), len(dims), DIGEST_NUMBERS)
    joined = []
    for number, (dim, axis) in enumerate(zip(dims, blocks.labelled, strict=True)):
        givers = _givers(blocks, axis)
        whole = tuple(value for _, share in givers for value in share.values)
        if len({isinstance(value, str) for value in whole}) != 1:
            raise ValueError(
                f"the coordinates of {dim!r} in {name!r} are text on some ranks, and numbers on others"
            )
        spans, span_of = np.unique(starts[:, axis] << 32 | stops[:, axis], return_inverse=True)
        expected = np.array([coordinates.digest(whole[slice(*divmod(span, 1 << 32))]) for span in spans])
        differs = (abs(digests[:, number] - expected[span_of]) > coordinates.slack(whole)).any(axis=1)
        if differs.any():
            odd = np.flatnonzero(differs)[ranks[differs].argmin()]
            start, stop = starts[odd, axis], stops[odd, axis]
            others = [rank for rank, share in givers if start - len(share.values) < share.start < stop]
            raise ValueError(
                f"the coordinates of {dim!r} in {name!r} differ between rank {ranks[odd]} and "
                f"{name_ranks(others)}, at indices {start} to {stop - 1}: "
                "give each rank the whole axis, or its own share of it"
            )
        joined.append(whole)
    return joined


def _givers(blocks: _Blocks, axis: int) -> list[tuple[int, _Share]]:
    """The shares of an axis in their order along it, each with the lowest rank that has given it."""
    given = [
        (rank, share)
        for table, offset, _ in blocks.places
        for rank, share in table.shares
        if share.offset == offset and share.axis == axis
    ]
    given.sort(key=lambda pair: (pair[1].start, -pair[0]))
    return list({share.start: (rank, share) for rank, share in given}.values())
