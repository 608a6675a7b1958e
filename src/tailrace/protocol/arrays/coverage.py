"""Checks that blocks cover each element of their array exactly once, without looking at elements or cells.

Every index along every axis gets a random number. A box's fingerprint is the product, over its axes, of the
number at its stop less the number at its start. Like volumes, the fingerprints of a box's parts add up to its
own. Unlike volumes, those of blocks with a gap or an overlap do so only by a chance of under 2**-75. The same
test on halves of the array then leads to a faulty element.
"""

from math import prod

import numpy as np

from tailrace.protocol.arrays import boxes
from tailrace.protocol.arrays.declaration import name_ranks
from tailrace.protocol.arrays.decomposition import Decomposition, Integers

PRIME = 2**31 - 1
"""Fingerprints are taken modulo this, so that the product of two numbers fits in 64 bits."""
FINGERPRINTS = 3
MOST_CELLS = 1 << 20
"""Blocks that may overlap have no fingerprint. They are marked on grids of up to this many cells."""


def check(name: str, shape: tuple[int, ...], blocks: Decomposition) -> None:
    """Raises ValueError, naming the ranks, for a gap or an overlap."""
    edges = [np.unique([0, length, *axis]) for length, axis in zip(shape, blocks.edges, strict=True)]
    if is_tiled(edges, blocks.starts, blocks.stops):
        return
    for axis in range(len(shape)):
        while len(cuts := edges[axis]) > 2:
            middle = len(cuts) // 2
            halves = [
                [*edges[:axis], half, *edges[axis + 1 :]] for half in (cuts[: middle + 1], cuts[middle:])
            ]
            faulty = [half for half in halves if not is_tiled(half, blocks.starts, blocks.stops)]
            # A misplaced block makes both faults, and only the overlap names its rank.
            edges = min(faulty, key=lambda half: _lacks_volume(half, blocks))
    corner = tuple(int(cuts[0]) for cuts in edges)
    if len(holders := blocks.ranks[blocks.meeting(boxes.dense(corner, [1] * len(shape)))]):
        raise ValueError(f"the blocks of {name!r} on {name_ranks(holders[:2].tolist())} overlap")
    low, high = _corners(edges)
    distances = np.maximum(blocks.starts - high, low - blocks.stops).max(axis=1, initial=0)
    neighbours = blocks.ranks[distances == distances.min()].tolist() if len(blocks) else []
    beside = f", beside {name_ranks(neighbours)}" if neighbours else ""
    raise ValueError(f"the blocks of {name!r} leave a gap at index {corner}{beside}")


def is_tiled(edges: list[Integers], starts: Integers, stops: Integers) -> bool:
    """Whether blocks with these corners tile the region from the first to the last edge of each axis."""
    random = np.random.default_rng(0)
    of_region, of_blocks = np.ones(FINGERPRINTS, np.int64), np.ones((len(starts), FINGERPRINTS), np.int64)
    for cuts, *corners in zip(edges, starts.T, stops.T, strict=True):
        numbers = random.integers(PRIME, size=(len(cuts), FINGERPRINTS))
        # A corner outside the region gets the number of the nearest edge, which clips its block.
        at_starts, at_stops = (numbers.take(cuts.searchsorted(ends), 0, mode="clip") for ends in corners)
        of_blocks = of_blocks * (at_stops - at_starts) % PRIME
        of_region = of_region * (numbers[-1] - numbers[0]) % PRIME
    return bool((of_blocks.sum(axis=0) % PRIME == of_region).all())


def is_covered(low: Integers, high: Integers, starts: Integers, stops: Integers) -> bool:
    """Whether blocks with these corners hold every element from `low` to `high`. They may overlap."""
    inside = ((starts < high) & (low < stops)).all(axis=1)
    starts, stops = starts[inside].clip(low), stops[inside].clip(None, high)
    edges = [*map(np.unique, np.vstack([low, high, starts, stops]).T)]
    if is_tiled(edges, starts, stops):
        return True
    counts = [len(cuts) - 1 for cuts in edges]
    if prod(counts) > MOST_CELLS:
        axis, lower_end, upper_start = counts.index(max(counts)), high.copy(), low.copy()
        lower_end[axis] = upper_start[axis] = edges[axis][counts[axis] // 2]
        return is_covered(low, lower_end, starts, stops) and is_covered(upper_start, high, starts, stops)
    is_held = np.zeros(counts, bool)
    by_axis = zip(edges, starts.T, stops.T, strict=True)
    slices = (map(slice, *cuts.searchsorted(corners).tolist()) for cuts, *corners in by_axis)
    for cells in zip(*slices, strict=True):
        is_held[cells] = True
    return bool(is_held.all())


def _lacks_volume(edges: list[Integers], blocks: Decomposition) -> bool:
    low, high = _corners(edges)
    lengths = (np.minimum(blocks.stops, high) - np.maximum(blocks.starts, low)).clip(0)
    return bool(lengths.prod(axis=1, dtype=float).sum() < (high - low).prod(dtype=float))


def _corners(edges: list[Integers]) -> tuple[Integers, Integers]:
    return np.array([cuts[0] for cuts in edges]), np.array([cuts[-1] for cuts in edges])
