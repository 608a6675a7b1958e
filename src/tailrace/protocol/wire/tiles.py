"""Dividing a rank's piece into tiles by who reads them, so that each can be sent and dropped by itself.

Pipelines share the elements that they have in common. The exception is a pipeline that would otherwise keep a
far larger tile alive on its own: it gets a second copy of its few elements.

Summaries have tiles of their own, unless all their readers wait for a tile of elements anyway.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from tailrace.protocol.arrays import boxes
from tailrace.protocol.arrays.declaration import Block
from tailrace.protocol.control.jobs import Read, Steps
from tailrace.protocol.wire import documents

MINOR_SHARE = 1 / 64
"""A pipeline that reads no more than this share of what the largest one does gets its own copy."""
LAGGING_SHARE = 1 / 2
"""Replaces `MINOR_SHARE` for a pipeline that keeps several earlier steps."""


class Term(Struct, frozen=True, array_like=True):
    """What one pipeline reads from one rank. Its reads of elements in one type do not overlap."""

    pipeline: int
    static_step: int
    steps: Steps
    reads: list[Read]
    priority: int = 0
    depth: int = 0
    index_lists: dict[str, bytes] = {}
    """By digest: the lists that its reads name, except those that an earlier term has brought."""


class Tile(NamedTuple):
    readers: tuple[int, ...]
    """The pipelines that read some of it. No two tiles of a piece have the same readers."""
    reads: list[Read]


def own_copy_share(depth: int) -> float:
    return LAGGING_SHARE if depth > 1 else MINOR_SHARE


def read_bytes(reads: Sequence[Read], blocks: Mapping[str, Block]) -> int:
    return sum(documents.sent_bytes(read, blocks[read.array].dtype) for read in reads)


def divide(terms: Sequence[Term], blocks: Mapping[str, Block]) -> list[Tile]:
    """The tiles of a step that these terms ask for, the most urgent first."""
    summaries: dict[Read, list[int]] = {}
    for term in terms:
        for read in filter(lambda read: read.summary, term.reads):
            summaries.setdefault(read, []).append(term.pipeline)
    terms = [replace(term, reads=[read for read in term.reads if not read.summary]) for term in terms]
    sizes = {term.pipeline: read_bytes(term.reads, blocks) for term in terms}
    rest = sorted(
        (term for term in terms if term.reads), key=lambda term: (-term.priority, -sizes[term.pipeline])
    )
    tiles: dict[tuple[int, ...], list[Read]] = {}
    while rest:
        largest = max(sizes[term.pipeline] for term in rest)
        apart = [term for term in rest if sizes[term.pipeline] <= own_copy_share(term.depth) * largest]
        sharing, rest = [term for term in rest if term not in apart], apart
        taken: list[Read] = []
        for term in sharing:
            if fresh := _without(term.reads, taken):
                readers = tuple(sorted(each.pipeline for each in sharing if _overlap(each.reads, fresh)))
                tiles.setdefault(readers, []).extend(fresh)
                taken += term.reads
    for read, pipelines in summaries.items():
        tiles.setdefault(tuple(sorted(pipelines)), []).append(read)
    priority = {term.pipeline: term.priority for term in terms}
    ordered = sorted(tiles, key=lambda readers: -max(priority[pipeline] for pipeline in readers))
    return [Tile(readers, tiles[readers]) for readers in ordered]


def _without(reads: list[Read], taken: list[Read]) -> list[Read]:
    for other in taken:
        reads = [
            replace(read, box=box)
            for read in reads
            for box in (boxes.subtract(read.box, other.box) if _are_alike(read, other) else [read.box])
        ]
    return reads


def _overlap(some: list[Read], others: list[Read]) -> bool:
    return any(_are_alike(a, b) and boxes.intersect(a.box, b.box) is not None for a in some for b in others)


def _are_alike(a: Read, b: Read) -> bool:
    return a.array == b.array and a.narrowed == b.narrowed and a.lists == b.lists
