"""The decompositions and the jobs that are measured. No element of them is ever made."""

from itertools import pairwise
from typing import Any

import numpy as np

import tailrace

RANKS_PER_WORKER = 16
WORKERS_PER_MACHINE = 8
SIDE, FEATURES = 57, 64
"""A piece has 57 x 57 x 57 cells of 64 float32 features, or 47 MB. Ranks divide the first three axes."""
LAYOUTS = ("even", "uneven", "staggered")
SPACE = (1, 2, 3, 4)


def grid_of(ranks: int) -> list[int]:
    """How many ranks lie along each axis. Their number is a power of two."""
    doublings = ranks.bit_length() - 1
    return [2 ** ((doublings + 2 - axis) // 3) for axis in range(3)]


def blocks(ranks: int, layout: str) -> list[tailrace.Block]:
    """Each rank's block.

    "uneven" moves each plane of the grid by up to a quarter of a side. In "staggered" each slab and each
    pencil has such cuts of its own, as after load balancing by recursive sections.
    """
    grid, rng = grid_of(ranks), np.random.default_rng(0)
    shape = (*(SIDE * count for count in grid), FEATURES)

    def draw_cuts(count: int) -> list[tuple[int, int]]:
        edges = np.arange(count + 1) * SIDE
        if layout != "even":
            edges[1:-1] += rng.integers(-(SIDE // 4), SIDE // 4 + 1, count - 1)
        return list(pairwise(edges.tolist()))

    planes = [draw_cuts(count) for count in grid]

    def along(axis: int) -> list[tuple[int, int]]:
        return draw_cuts(grid[axis]) if layout == "staggered" else planes[axis]

    return [
        tailrace.Block(shape, (x, y, z, 0), (x_end - x, y_end - y, z_end - z, FEATURES), "float32")
        for x, x_end in along(0)
        for y, y_end in along(1)
        for z, z_end in along(2)
    ]


def main_job(x: Any) -> dict[str, Any]:
    thin = (*(max(1, length // 16) for length in x.shape[1:4]), 4)
    return {
        "growth": abs(tailrace.derivative(x)).max(axis=SPACE),
        "modes": tailrace.incremental_pca(x, 8, feature_axes=(4,)),
        "alert": tailrace.alert(x, above=3.0),
        "pod": tailrace.incremental_pca(x, 8, thin=thin),
    }


def stencil_job(x: Any) -> dict[str, Any]:
    laplacian = sum(np.roll(x, shift, axis) for shift in (1, -1) for axis in (1, 2, 3)) - 6 * x
    return {"stencil": abs(laplacian).max(axis=SPACE)}


JOBS = {
    "main": main_job,
    "alert": lambda x: {"alert": tailrace.alert(x, above=3.0)},
    "average": lambda x: {"average": tailrace.time_average(x).max(axis=SPACE)},
    "stencil": stencil_job,
    "profile": lambda x: {"profile": x.mean(axis=(1, 2, 4))},
}
