"""Time the kernels of the built-in analyses on one core: `python benchmarks/micro/kernels.py`.

Each kernel goes round many pieces, so that none waits in the core's own cache. Its answer for the first
is checked against whole-piece NumPy.
"""

import statistics
import time

import numpy as np
from threadpoolctl import threadpool_limits

from tailrace.analyses.peaks import Levels
from tailrace.executor.kernels.chains import Chain
from tailrace.executor.kernels.reducers import Fold
from tailrace.executor.kernels.samples.moments import piece_moments
from tailrace.executor.kernels.tiles import TILE_ELEMENTS, tiles
from tailrace.simd import _native

PIECES = {"48 MB": ((500, 375, 64), 12), "1 MiB": ((64, 64, 64), 64)}
ROUNDS = 5
COMPONENTS = 8
LEVEL = 3.0
INTERVAL = 0.3
TILE_ROWS = 2048


def whole_alert(piece):
    index = np.unravel_index(piece.argmax(), piece.shape)
    return np.count_nonzero((piece > LEVEL) | ~np.isfinite(piece)), piece[index], index


def tiled_alert(piece):
    rows = piece.reshape(-1, piece.shape[-1])
    count, peak, place = 0, -np.inf, 0
    for start in range(0, len(rows), TILE_ROWS):
        tile = rows[start : start + TILE_ROWS].ravel()
        at = tile.argmax()
        if not np.isfinite(tile[at] + tile.min()):
            return whole_alert(piece)
        if tile[at] > LEVEL:
            count += np.count_nonzero(tile > LEVEL)
        if tile[at] > peak:
            peak, place = tile[at], start * rows.shape[1] + at
    return count, peak, np.unravel_index(place, piece.shape)


def whole_scatter(piece):
    rows = piece.reshape(-1, piece.shape[-1]).astype(np.float64)
    rows -= rows.mean(axis=0)
    return rows.T @ rows


def tiled_scatter(piece):
    rows = piece.reshape(-1, piece.shape[-1])
    probe = rows[:: len(rows) // 32]
    scale = np.float32(2.0 ** -np.frexp(abs(probe).max())[1])
    shift = probe.mean(axis=0, dtype=np.float64).astype(np.float32)
    gram, sums = np.zeros((rows.shape[1],) * 2), np.zeros(rows.shape[1])
    buffer, ones = np.empty_like(rows[:TILE_ROWS]), np.ones(TILE_ROWS, np.float32)
    for start in range(0, len(rows), TILE_ROWS):
        tile = rows[start : start + TILE_ROWS]
        tile = np.subtract(tile, shift, out=buffer[: len(tile)])
        tile *= scale
        gram += tile.T @ tile
        sums += ones[: len(tile)] @ tile
    return (gram - np.outer(sums, sums) / len(rows)) / float(scale) ** 2


def numpy_rate(now, before, interval):
    change = now - before
    change /= interval
    return change


def whole_growth(pair):
    return abs(numpy_rate(*pair, INTERVAL)).max()


def tiled_growth(pair):
    now, before = pair
    return max(whole_growth((now[tile], before[tile])) for tile in tiles(now.shape, TILE_ELEMENTS))


GROWTH = Chain(3, ((np.subtract, (0, 1)), (np.divide, (3, 2)), (np.absolute, (4,))), np.dtype(np.float32))
LARGEST = Fold((0, 1, 2), np.maximum, GROWTH.dtype)
GROWTHS = {
    "whole NumPy": whole_growth,
    "tiled NumPy": tiled_growth,
    "native": lambda pair: GROWTH.reduce(LARGEST, *pair, INTERVAL).item(),
}
WATCH = Levels.over(np.dtype(np.float32), LEVEL, None)
ALERTS = {
    "whole NumPy": whole_alert,
    "tiled NumPy": tiled_alert,
    "native": lambda piece: tuple(WATCH.search(piece, (0, 0, 0))),
}
SCATTERS = {
    "whole NumPy": whole_scatter,
    "tiled NumPy": tiled_scatter,
    "native": lambda piece: piece_moments(piece, (2,), COMPONENTS).table[1:],
}


def report(label, kernel, pieces, error):
    times_ms = []
    for piece in pieces * ROUNDS:
        start = time.perf_counter()
        kernel(piece)
        times_ms.append((time.perf_counter() - start) * 1e3)
    low, median, high = statistics.quantiles(times_ms)
    print(f"  {label:38}{median:8.3f} ms  (quartiles {low:.3f} to {high:.3f})  error {error:.0e}")


def compare(pieces, names, note=""):
    pairs = list(zip(pieces[::2], pieces[1::2], strict=True))
    for name in names:
        assert GROWTHS[name](pairs[0]) == whole_growth(pairs[0])
        report(f"growth, {name}{note}", GROWTHS[name], pairs, 0)
    for name in names:
        assert ALERTS[name](pieces[0]) == whole_alert(pieces[0])
        report(f"alert, {name}{note}", ALERTS[name], pieces, 0)
    exact = whole_scatter(pieces[0])
    for name in names:
        error = abs(SCATTERS[name](pieces[0]) - exact).max() / exact.max()
        assert error < 1e-6
        report(f"scatter, {name}{note}", SCATTERS[name], pieces, error)


def time_weak_scatter(pieces):
    """All but four features are too weak for float32 products."""
    pieces = [
        piece * np.where(np.arange(piece.shape[-1]) < 4, 1, 1e-4).astype(np.float32) for piece in pieces
    ]
    exact = whole_scatter(pieces[0])
    error = abs(SCATTERS["native"](pieces[0]) - exact).max() / exact.max()
    report("scatter, native, weak directions", SCATTERS["native"], pieces, error)


def main():
    for label, (shape, count) in PIECES.items():
        print(label, shape)
        rng = np.random.default_rng(0)
        pieces = [rng.standard_normal(shape, np.float32) + 0.25 for _ in range(count)]
        report("one read (max)", np.max, pieces, 0)
        compare(pieces, list(ALERTS))
        compare([np.asfortranarray(piece) for piece in pieces], ["native"], ", Fortran order")
        time_weak_scatter(pieces)
        _native.limit_lanes(8)
        compare(pieces, ["native"], ", AVX2 at most")
        _native.limit_lanes(16)


if __name__ == "__main__":
    with threadpool_limits(1):
        main()
