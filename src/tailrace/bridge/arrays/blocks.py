"""How the bridge tells a rank's blocks apart, when it holds several of one array."""

from collections.abc import Mapping
from functools import lru_cache
from typing import Any, NamedTuple, TypeAlias

from numpy.typing import NDArray

from tailrace.bridge.particles.declaration import Particles
from tailrace.protocol.arrays.declaration import Block, Declaration, as_list, check_name

MOST_BLOCKS = 8192
"""The most blocks of one array on one rank. Each costs `put` 4 to 15 microseconds."""


class ListedBlock(NamedTuple):
    """The place of a block in the list that was declared for an array."""

    name: str
    number: int

    def __repr__(self) -> str:
        return f"{self.name!r}[{self.number}]"


BlockKey: TypeAlias = str | ListedBlock
"""A block that was declared by itself goes by its array's name."""
Arrays: TypeAlias = Mapping[BlockKey, NDArray[Any]]


def checked_declaration(arrays: Mapping[str, Any], rank: int, size: int) -> dict[str, Block | list[Block]]:
    """A copy of the `arrays` that a bridge was given, with the rank's cell in place of each `Particles`."""
    if not isinstance(arrays, Mapping):
        raise TypeError("`arrays` maps names to blocks, as in {'phi': tailrace.Block(...)}")
    declared = {}
    for name, given in arrays.items():
        held = list(given) if isinstance(given, list | tuple) else given
        held = held.cell(rank, size) if isinstance(held, Particles) else held
        if not isinstance(name, str) or not all(isinstance(block, Block) for block in as_list(held)):
            raise TypeError(
                "`arrays` maps names to tailrace.Block, or to lists of them, or to tailrace.Particles, "
                f"but it has {name!r}: {given!r}"
            )
        check_name(name)
        if (count := len(as_list(held))) > MOST_BLOCKS:
            raise ValueError(
                f"a rank may hold {MOST_BLOCKS:,} blocks of an array at most, and this one has {count:,} "
                f"of {name!r}: join neighbouring blocks, or declare the blocks' number as an axis"
            )
        declared[str(name)] = held
    return declared


def owned_blocks(declared: Declaration) -> Declaration:
    """The declaration as the cluster sees it, in which no two blocks share a face."""
    return {
        name: [block.owned() for block in held] if isinstance(held, list) else held.owned()
        for name, held in declared.items()
    }


def blocks_of(declared: Declaration, name: str) -> dict[BlockKey, Block]:
    held = declared[name]
    if isinstance(held, list):
        return {ListedBlock(name, number): block for number, block in enumerate(held)}
    return {name: held}


def all_blocks(declared: Declaration) -> dict[BlockKey, Block]:
    return {key: block for name in declared for key, block in blocks_of(declared, name).items()}


def first_blocks(declared: Declaration) -> dict[str, Block]:
    """One block of each array, to look up what all of its blocks share, such as their type."""
    return {name: block for name, held in declared.items() for block in as_list(held)[:1]}


def array_name(key: BlockKey) -> str:
    return key.name if isinstance(key, ListedBlock) else key


@lru_cache(256)
def is_fortrans(shape: tuple[int, ...], strides: tuple[int, ...]) -> bool:
    """Whether all parts of such a block travel in Fortran order.

    A sum follows that order, so it must not depend on how the jobs' reads divide the block.
    """
    distances = [abs(stride) for length, stride in zip(shape, strides, strict=True) if length > 1]
    return len(distances) > 1 and distances[0] < distances[-1]
