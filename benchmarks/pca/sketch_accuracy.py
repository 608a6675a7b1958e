"""The sketched POD against a batch PCA: `python -m benchmarks.pca.sketch_accuracy`.

The field is a cube of 768 MB, made of 32 smooth orthonormal modes with Gaussian amplitudes. They fill the
cube, or only a box of it. The fold is linear, so each mode is folded once, and the POD runs on mixes of those
buckets, with the amplitudes as its published points. Each trial has its own amplitudes, and the modes in
another order. A row has the median and the worst trial, of the worst of 8 components.

The last lines are of the demo's turbulence, after 300 steps, by both methods. Each of its cells is repeated
6 x 6 times, since so small a field would have a bucket for each. That makes two tiles.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from mmap import mmap
from unittest import mock

import numpy as np
from threadpoolctl import threadpool_limits

import tailrace
from tailrace.analyses.pca import folding, sketched
from tailrace.demo import solver
from tailrace.graph.api.tiling import _Adder
from tests.unit.harness import Simulation

SHAPE, MODES, COMPONENTS = (577,) * 3, 32, 8
BOXES = {
    "spread": SHAPE,
    "block": (120, 120, 120),
    "plane": (577, 577, 1),
    "line": (1, 1, 577),
    "blob": (12,) * 3,
}
MOVED_CELLS = 1e7
"""A smaller box is quick to fold, and lies in another place in each trial."""
SPECTRA = {
    "0.5^i": 0.5 ** np.arange(MODES),
    "0.7^i": 0.7 ** np.arange(MODES),
    "1/i": 1 / np.arange(1, MODES + 1),
}


def folded_modes(box, rng):
    """Products of cosines, each with its own wave numbers."""
    tiles = folding.tile_edges(SHAPE, np.dtype(np.float32))
    adder = _Adder(partial(folding.fold, SHAPE), tiles, folding.SUMS, np.dtype(float))
    starts = [int(rng.integers(whole - length + 1)) for whole, length in zip(SHAPE, box, strict=True)]
    cell = tuple(range(start, start + length) for start, length in zip(starts, box, strict=True))
    counts = [min(length, 64 if box.count(1) == 2 else 10) for length in box]
    buckets = np.zeros((MODES, np.prod([len(axis) - 1 for axis in tiles]), folding.SUMS))
    for own, number in zip(buckets, rng.permutation(np.prod(counts)), strict=False):
        waves = [
            np.cos(np.pi * wave * (np.arange(length) + 0.5) / length)
            for wave, length in zip(np.unravel_index(number, counts), box, strict=True)
        ]
        first, second, third = np.ix_(*(np.float32(wave / np.linalg.norm(wave)) for wave in waves))
        for tile, sums in adder.add_up([cell], first * second * third).items():
            own[tile] = sums
    return buckets


def misses(pca, samples):
    """The worst angle in degrees, the worst relative error of a variance, and `error`."""
    _, singular, batch = np.linalg.svd(samples - samples.mean(axis=0, dtype=float), full_matrices=False)
    found = pca.components / np.linalg.norm(pca.components, axis=1, keepdims=True)
    degrees = np.degrees(np.arccos(min(1, abs(np.vecdot(batch[:COMPONENTS], found)).min())))
    return (
        degrees,
        abs(pca.explained_variance * (len(samples) - 1) / singular[:COMPONENTS] ** 2 - 1).max(),
        pca.error,
    )


def measure(options, place):
    rng, figures = np.random.default_rng([options.seed, list(BOXES).index(place)]), {}
    with threadpool_limits(1):
        for trial in range(options.trials):
            if not trial or np.prod(BOXES[place]) < MOVED_CELLS:
                buckets = folded_modes(BOXES[place], rng)
            for name, spectrum in SPECTRA.items():
                amplitudes = rng.normal(size=(options.steps, MODES)) * rng.permutation(spectrum)
                simulation = Simulation(
                    {"x": amplitudes, "sums": np.tensordot(amplitudes, buckets, 1)}, (16,)
                )
                with mock.patch.object(sketched, "_folded", return_value=simulation["sums"]):
                    analysis = tailrace.incremental_pca(simulation["x"], COMPONENTS, method="sketch")
                figures.setdefault(name, []).append(misses(simulation.values(analysis)[-1], amplitudes))
    return figures


def report_turbulence(seed):
    slab, steps = solver.Slab(0, 1, mmap(-1, solver.SHARED_BYTES), lambda: None, solver.ripples(seed)), []
    for _ in range(400):
        slab.advance(solver.STEP_TIME)
        steps.append({name: np.float32(field) for name, field in slab.arrays().items()})
    for name, method in product(["phi", "density"], ["full", "sketch"]):
        field = np.array([step[name] for step in steps[100:]])
        simulation = Simulation({"x": field}, (4,))
        x = np.repeat(np.repeat(simulation["x"], 6, axis=1), 6, axis=2)
        pca = simulation.values(tailrace.incremental_pca(x, COMPONENTS, method=method, thin=6))[-1]
        degrees, truth, error = misses(pca, 6.0 * field.reshape(len(field), -1))
        print(f"{name:8}{method:6}{degrees:8.2g}{truth:18.2g}{error:18.2g}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", type=int, default=60)
    parser.add_argument("--trials", type=int, default=8)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--processes", type=int, default=3)
    options = parser.parse_args()
    print(
        f"{'':14}{'degrees':>16}{'variance':>18}{'error':>9}  trials with error within 5 times, and under 1/5"
    )
    with ProcessPoolExecutor(options.processes) as processes:
        for place, figures in zip(BOXES, processes.map(partial(measure, options), BOXES), strict=True):
            for name, trials in figures.items():
                degrees, truth, error = np.transpose(trials)
                ranges = "".join(f"{np.median(x):9.2g}{x.max():9.2g}" for x in (degrees, truth))
                ratios = error / np.maximum(truth, sketched.LEAST_ERROR)
                near, low = np.sum((ratios >= 1 / 5) & (ratios <= 5)), np.sum(ratios < 1 / 5)
                print(
                    f"{place:7}{name:6}{ranges}{np.median(error):9.2g}  {near} of {len(truth)}, {low}",
                    flush=True,
                )
    with threadpool_limits(1):
        report_turbulence(options.seed)


if __name__ == "__main__":
    main()
