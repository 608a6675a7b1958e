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
    by_array: dict[str, list[boxes.Box]] = {}
    for read in reads:
        by_array.setdefault(read.array, []).append(read.box)
    return [Read(array, box) for array, found in by_array.items() for box in boxes.disjoint(found)]


def bytes_by_rank(
    analyses: Sequence[AnalysisSpec], layouts: Mapping[str, Layout], ranks: Iterable[int]
) -> list[int]:
    """What each of the ranks sends on a step that all of the analyses ask for."""
    itemsize = {name: np.dtype(layout.dtype).itemsize for name, layout in layouts.items()}
    unions = (union(read for analysis in analyses for read in analysis.reads.get(rank, ())) for rank in ranks)
    return [sum(boxes.size(read.box) * itemsize[read.array] for read in reads) for reads in unions]


def buffer_slots(piece_bytes: int, buffer_bytes: int | None) -> int:
    """How many pieces a rank holds at most. Four cover two offers, the current step and one lag."""
    if buffer_bytes is None:
        buffer_bytes = max(4 * piece_bytes, 32 << 20)
    return min(64, buffer_bytes // max(1, piece_bytes))
