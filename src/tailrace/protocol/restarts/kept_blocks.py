"""Tracing an analysis on the blocks of an earlier run, whatever the ranks hold now."""

from bisect import bisect_left, bisect_right
from collections.abc import Mapping, Sequence
from contextlib import AbstractContextManager
from contextvars import ContextVar
from typing import NamedTuple, TypeAlias

from tailrace.protocol.scopes import setting

Spans: TypeAlias = Sequence[Sequence[tuple[int, int]]]
"""For each axis of an array: where the blocks that are to be kept start and stop."""


class KeptBlocks(NamedTuple):
    of_sources: Mapping[str, Spans]
    """By the name of a simulation's array."""
    of_scans: Mapping[tuple[int, ...], Spans]
    """By the shape of a scan's state or input."""


NONE = KeptBlocks({}, {})
_KEPT: ContextVar[KeptBlocks] = ContextVar("kept blocks")


def keeping(blocks: KeptBlocks) -> AbstractContextManager[object]:
    return setting(_KEPT, blocks)


def current() -> KeptBlocks:
    return _KEPT.get(NONE)


def edges_with(edges: Sequence[Sequence[int]], spans: Spans) -> tuple[tuple[int, ...], ...]:
    """A grid that has these blocks, and the given edges everywhere else."""
    grid = []
    for axis, kept in zip(edges, spans, strict=True):
        cuts = set(axis)
        for start, stop in kept:
            cuts.difference_update(axis[bisect_right(axis, start) : bisect_left(axis, stop)])
        grid.append(tuple(sorted(cuts.union(*kept))))
    return tuple(grid)
