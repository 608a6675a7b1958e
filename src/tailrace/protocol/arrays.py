"""What ranks declare, and how their blocks add up to the simulation's arrays."""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from operator import index
from typing import Any

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from tailrace.protocol import boxes
from tailrace.protocol.boxes import Box


class Block(Struct):
    """One rank's part of an array. The array is put on every `every`-th step, or once if `static`."""

    global_shape: tuple[int, ...]
    start: tuple[int, ...]
    shape: tuple[int, ...]
    dtype: Any
    every: int = 1
    static: bool = False

    def __post_init__(self) -> None:
        self.global_shape, self.start, self.shape = (
            tuple(map(index, axes)) for axes in (self.global_shape, self.start, self.shape)
        )
        self.every, self.static = index(self.every), bool(self.static)
        dtype = np.dtype(self.dtype)
        if dtype.kind not in "biufc" or not dtype.isnative:
            raise TypeError(f"dtype {dtype} is not a boolean, integer, float or complex type in native order")
        self.dtype = dtype.name
        if not len(self.global_shape) == len(self.start) == len(self.shape):
            raise ValueError(f"global_shape, start and shape differ in length: {self}")
        if not all(
            0 <= box[0] <= box[1] <= n > 0 for box, n in zip(self.box, self.global_shape, strict=True)
        ):
            raise ValueError(f"the block does not lie inside its global shape: {self}")
        if self.every < 1 or (self.static and self.every != 1):
            raise ValueError(f"`every` must be 1 or more, and 1 for a static array: {self}")

    @property
    def box(self) -> Box:
        return boxes.dense(self.start, self.shape)


class Layout(Struct, frozen=True):
    """A whole array: which rank holds which box of it. The boxes tile it exactly."""

    name: str
    shape: tuple[int, ...]
    dtype: str
    blocks: dict[int, Box]
    every: int = 1
    static: bool = False


def assemble(declared: Sequence[Mapping[str, Block]]) -> dict[str, Layout]:
    """Joins each rank's declaration. Raises ValueError, naming the ranks, if they do not fit."""
    holders: dict[str, dict[int, Block]] = defaultdict(dict)
    for rank, blocks in enumerate(declared):
        for name, block in blocks.items():
            holders[name][rank] = block
    return {name: _layout(name, blocks) for name, blocks in holders.items()}


def name_ranks(ranks: Iterable[int], most: int = 8) -> str:
    listed = sorted(set(ranks))
    more = f" and {len(listed) - most} more" if len(listed) > most else ""
    return f"rank{'s' * (len(listed) != 1)} {', '.join(map(str, listed[:most]))}{more}"


def _layout(name: str, blocks: dict[int, Block]) -> Layout:
    for field in ("global_shape", "dtype", "every", "static"):
        opinions: dict[object, list[int]] = defaultdict(list)
        for rank, block in blocks.items():
            opinions[getattr(block, field)].append(rank)
        if len(opinions) > 1:
            sides = "; ".join(f"{value} on {name_ranks(ranks)}" for value, ranks in opinions.items())
            raise ValueError(f"the ranks disagree on the {field} of {name!r}: {sides}")
    first = next(iter(blocks.values()))
    filled = {rank: block.box for rank, block in blocks.items() if all(block.shape)}
    tiling(name, first.global_shape, filled)
    return Layout(name, first.global_shape, first.dtype, filled, first.every, first.static)


def tiling(
    name: str, shape: tuple[int, ...], blocks: dict[int, Box]
) -> tuple[list[list[int]], NDArray[np.int32]]:
    """The coarsest grid that has all the blocks' edges, and the rank that holds each of its cells."""
    edges = [
        sorted({0, length, *(edge for box in blocks.values() for edge in box[axis][:2])})
        for axis, length in enumerate(shape)
    ]
    cell_at = [{edge: cell for cell, edge in enumerate(axis)} for axis in edges]
    owner = np.full([len(axis) - 1 for axis in edges], -1, np.int32)
    for rank, box in blocks.items():
        region: Any = (*(slice(at[a], at[b]) for at, (a, b, _) in zip(cell_at, box, strict=True)), ...)
        cells = owner[region]
        if (other := int(cells.max())) >= 0:
            raise ValueError(f"the blocks of {name!r} on {name_ranks([other, rank])} overlap")
        cells[...] = rank
    if owner.min() < 0:
        gap = np.unravel_index(owner.argmin(), owner.shape)
        around = np.ravel(owner[tuple(slice(max(0, cell - 1), cell + 2) for cell in gap)])
        corner = tuple(axis[cell] for axis, cell in zip(edges, gap, strict=True))
        beside = f", beside {name_ranks(around[around >= 0].tolist())}" if around.max() >= 0 else ""
        raise ValueError(f"the blocks of {name!r} leave a gap at index {corner}{beside}")
    return edges, owner
