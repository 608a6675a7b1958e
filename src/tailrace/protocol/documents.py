"""Large values that never change. They travel once, compressed, and every worker keeps them."""

import zlib
from collections.abc import Iterable, Mapping, Sequence
from typing import TypeVar

import numpy as np
from msgspec import Struct, msgpack

from tailrace.protocol import boxes
from tailrace.protocol.arrays import Layout
from tailrace.protocol.jobs import AnalysisSpec, JobSpec, Read
from tailrace.protocol.machine import Payload

MOST_STEPS = 64
"""No rank holds more steps than this, and no priority level has more credits."""
LEAST_SLOTS = 4
"""By default a rank has room for this many pieces: two offers, the current step and one lag."""
COPY_BYTES_PER_S = 1e9
"""A cautious rate for a rank's copy, which has to fit inside `put_timeout`."""


class Run(Struct, frozen=True):
    """One simulation, from the moment when all of its ranks had joined."""

    id: str
    layouts: dict[str, Layout]
    instances: list[str]
    """By rank: names its bridge, so that a restarted rank is never taken for the old one."""
    buffer_bytes: list[int | None]
    put_timeout_s: float
    machines: list[str] = []
    """By rank."""
    first_step: int = 0
    started: float = 0.0
    """In Unix time."""
    is_sequel: bool = False
    """Its ranks have come from another run without a restart, so they may be well past `first_step`."""

    @property
    def size(self) -> int:
        return len(self.instances)


Document = TypeVar("Document", Run, JobSpec)


def pack(document: Run | JobSpec) -> bytes:
    return zlib.compress(msgpack.encode(document), 1)


def unpack(packed: Payload, kind: type[Document]) -> Document:
    return msgpack.decode(zlib.decompress(packed), type=kind)


def union(reads: Iterable[Read]) -> list[Read]:
    """The same elements, each once."""
    return [Read(array, box) for array, found in _by_array(reads).items() for box in boxes.disjoint(found)]


def bytes_by_rank(
    analyses: Sequence[AnalysisSpec], layouts: Mapping[str, Layout], ranks: Iterable[int]
) -> list[int]:
    """At most what each of the ranks sends on a step that all of the analyses ask for.

    It is exact for reads that are apart, or inside one of them. Thousands of unions would take seconds.
    """
    itemsize = {name: np.dtype(layout.dtype).itemsize for name, layout in layouts.items()}

    def most(found: set[boxes.Box], layout: Layout, rank: int) -> int:
        apart = sum(map(boxes.size, found))
        if rank in layout.more_blocks:  # The hull of all the reads would span other ranks' blocks.
            shares = (boxes.within(found, block) for block in layout.boxes_of(rank))
            return min(apart, sum(boxes.size(boxes.hull(share)) for share in shares if share))
        return apart if len(found) == 1 else min(apart, boxes.size(boxes.hull(found)))

    def total(rank: int) -> int:
        own = _by_array(read for each in analyses for read in each.reads.get(rank, ()))
        return sum(most(found, layouts[array], rank) * itemsize[array] for array, found in own.items())

    return list(map(total, ranks))


def _by_array(reads: Iterable[Read]) -> dict[str, set[boxes.Box]]:
    found: dict[str, set[boxes.Box]] = {}
    for read in reads:
        found.setdefault(read.array, set()).add(read.box)
    return found


def buffer_slots(piece_bytes: int, buffer_bytes: int | None) -> int:
    """How many pieces a rank holds at most."""
    if buffer_bytes is None:
        buffer_bytes = max(LEAST_SLOTS * piece_bytes, 32 << 20)
    return min(MOST_STEPS, buffer_bytes // max(1, piece_bytes))
