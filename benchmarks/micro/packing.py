"""Times the pass that `put` makes over a block of 48 MB with and without `packed`, and a worker's unpacking.

Each figure is the median CPU time of a step whose data is new to the caches.
"""

import argparse
from functools import partial

import numpy as np

import tailrace
from benchmarks.micro.particles import timed
from tailrace.bridge.arrays.cutting import RankContract
from tailrace.executor import pieces
from tailrace.protocol.arrays.summaries import PACKED
from tailrace.protocol.control.jobs import Read, Steps
from tailrace.protocol.wire.tiles import Clause


def figures(array, narrowed, steps):
    block = tailrace.Block(array.shape, (0,) * array.ndim, array.shape, array.dtype.name)
    cut = RankContract([Clause(1, -1, Steps(), [Read("x", block.box, narrowed)])], {"x": block}).largest
    piece = np.ones(cut.size_bytes, np.uint8).data
    ((tile, payload),) = cut.copy({"x": array}, piece, 0, 0)
    reader = pieces.reader("x", block.dtype, block.box, narrowed, None, (), None)
    put_ms = timed(partial(cut.fill, {"x": array}, piece, True), steps)
    read_ms = timed(partial(reader.read, pieces.PartIndex([tile.parts]), [payload]), steps)
    return f"{cut.nbytes / 1e6:5.1f} MB, rank {put_ms:5.1f} ms, worker {read_ms:5.1f} ms"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", type=int, default=15)
    steps = parser.parse_args().steps
    for dtype, planes in ("float32", 200), ("float64", 100):
        padded = np.random.default_rng(0).standard_normal((planes + 4, 244, 254), dtype)
        inner = padded[2:-2, 2:-2, 2:-2]
        layouts = {"dense": inner.copy(), "ghost cells": inner, "axes swapped": inner.copy().swapaxes(1, 2)}
        for name, array in layouts.items():
            plain, packed = (figures(array, narrowed, steps) for narrowed in ("", PACKED))
            print(f"{dtype}, {name:12}  plain: {plain}  packed: {packed}")
