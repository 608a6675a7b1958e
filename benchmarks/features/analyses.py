"""Time each feature of the language on a local cluster: `python -m benchmarks.features.analyses`.

Twelve uneven blocks divide every axis of a float32 field. One analysis runs at a time, and a step is put
only when the one before is published. Each answer is checked against NumPy on the whole field.
With --compile, nothing runs: the time is that to write and compile each analysis for 4,096 ranks.
"""

import argparse
import statistics
import time
import timeit
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from itertools import pairwise, product
from typing import Any, NamedTuple

import dask.array as da
import numpy as np
import scipy.ndimage
from threadpoolctl import threadpool_limits

import tailrace
from benchmarks.usage import cpu_seconds
from examples.analyses.five_point import five_point_derivative
from examples.analyses.flux import radial_flux
from examples.analyses.gradient import radial_field
from examples.analyses.histogram import histogram
from examples.analyses.moment import parallel_flow
from examples.analyses.picture import picture
from examples.analyses.running import running_statistics
from examples.analyses.spectrum import toroidal_spectrum
from tailrace.graph import compile_job, source
from tailrace.protocol.arrays.boxes import dense
from tailrace.protocol.arrays.declaration import Layout
from tailrace.protocol.arrays.decomposition import Decomposition
from tailrace.protocol.arrays.labels import Labels
from tailrace.protocol.state.legs import Leg

SHAPES = {"tiny": (20, 24, 18), "small": (130, 170, 90), "large": (280, 360, 200)}
CUTS = ((0.3, 0.68), (0.45,), (0.52,))
RANKS = (16, 16, 16)
WARMUP_STEPS = 5
EDGES = np.linspace(-4, 4, 41)
SPACE = (1, 2, 3)
DIMS = ("r", "theta", "zeta")


class Feature(NamedTuple):
    analysis: Callable[..., Any]
    """Of the virtual arrays `x` and `y`, and perhaps of the static coordinate `r`."""
    reference: Callable[..., Any]
    """The last value, from the lists of all steps of `x` and `y`."""
    pick: Callable[[Any], Any] = np.asarray
    needs_r: bool = False
    batch: bool = False
    """Whether the reference works through all steps, so that its time says nothing about one."""


def grid(length):
    return np.geomspace(1, 2, length)


def on_last_step(analysis):
    """A feature that is NumPy code as it stands."""
    return Feature(analysis, lambda xs, ys: analysis(xs[-1][None], ys[-1][None])[0])


def in_dask(function):
    """A feature whose code takes both Dask and NumPy arrays."""
    return Feature(lambda x, y: x.map(function, y), lambda xs, ys: function(xs[-1], ys[-1]))


def five_points(xs, _):
    return abs(25 * xs[-1] - 48 * xs[-2] + 36 * xs[-3] - 16 * xs[-4] + 3 * xs[-5]).max() / 12


def pixels(xs, _):
    rows, columns = (length // 4 for length in xs[-1].shape[:2])
    return xs[-1][: 4 * rows, : 4 * columns, 3].reshape(rows, 4, columns, 4).mean(axis=(1, 3))


def batch_variances(xs, _):
    rows = np.reshape(xs, (len(xs), -1)).astype(float)
    rows -= rows.mean(axis=0)
    return np.linalg.eigvalsh(rows @ rows.T)[:-9:-1] / (len(rows) - 1)


def transposed_spectrum(x, _):
    lines = x.rechunk({0: -1, 1: "auto", 2: "auto"}) if isinstance(x, da.Array) else x
    return (abs(np.fft.rfft(lines, axis=0)) ** 2).mean(axis=(1, 2))


def laplacian(x):
    return sum(np.roll(x, shift, axis) for shift in (1, -1) for axis in (-3, -2, -1)) - 6 * x


def largest_laplacian(x, _):
    if isinstance(x, da.Array):
        return abs(x.map_overlap(laplacian, depth=1, boundary="periodic")).max()
    return abs(laplacian(x)).max()


def count_blobs(step):
    return scipy.ndimage.label(step > 2.5)[1]


def probes(x, _):
    return x[:, *np.random.default_rng(0).integers(0, x.shape[1:], (100, 3)).T]


def outer_tenth(xs, _):
    return xs[-1][grid(len(xs[-1])) >= 1.9].mean(axis=(1, 2), dtype=float)


def vectors(x):
    return x.reshape(-1, *x.shape[1:3], x.shape[3] // 2, 2)[..., [0, 1, 0]]


FEATURES = {
    "spectrum": on_last_step(lambda x, y: toroidal_spectrum(x)),
    "moment": on_last_step(lambda x, y: parallel_flow(y, grid(y.shape[-1]))),
    "flux": on_last_step(lambda x, y: radial_flux(y, x)),
    "gradient": on_last_step(lambda x, y: radial_field(y, grid(y.shape[1]))),
    "histogram": Feature(
        lambda x, y: histogram(x, EDGES)["counts"], lambda xs, _: np.histogram(xs[-1], EDGES)[0]
    ),
    "running": Feature(
        lambda x, y: running_statistics(x)["variance"].max(axis=SPACE),
        lambda xs, _: np.var(xs, axis=0, ddof=1, dtype=float).max(),
        batch=True,
    ),
    "five_point": Feature(lambda x, y: abs(five_point_derivative(x)).max(axis=SPACE), five_points),
    "picture": Feature(lambda x, y: picture(x, zeta=3, factor=4), pixels),
    "pod": Feature(
        lambda x, y: tailrace.incremental_pca(x, 8, thin=4),
        batch_variances,
        lambda modes: modes.explained_variance,
        batch=True,
    ),
    "fft2": on_last_step(lambda x, y: (abs(np.fft.fft2(x, axes=(1, 2))) ** 2).mean(axis=3)),
    "fft3": on_last_step(lambda x, y: (abs(np.fft.fftn(x, axes=SPACE)) ** 2).mean(axis=(2, 3))),
    "projection": on_last_step(lambda x, y: (x @ np.vander(grid(x.shape[-1]) / 2, 32)).max(axis=SPACE)),
    "skewness": on_last_step(lambda x, y: (x**3).mean(axis=(2, 3)) / x.std(axis=(2, 3)) ** 3),
    "spread": on_last_step(lambda x, y: x.std(axis=1)),
    "stencil": on_last_step(lambda x, y: abs(laplacian(x)).max(axis=SPACE)),
    "stencil_twice": on_last_step(lambda x, y: abs(laplacian(laplacian(x))).max(axis=SPACE)),
    "dask_rechunk": in_dask(transposed_spectrum),
    "dask_arithmetic": in_dask(lambda x, y: (0.5 * x**2 + abs(x * y - 1) / (1 + y)).mean(axis=(1, 2))),
    "dask_stencil": in_dask(largest_laplacian),
    "np_histogram": Feature(
        lambda x, y: np.histogram(x, 40, (-4, 4))[0], lambda xs, _: np.histogram(xs[-1], 40, (-4, 4))[0]
    ),
    "tensordot": on_last_step(lambda x, y: np.tensordot(x, np.ones((*x.shape[2:], 8)))),
    "matrix_first": on_last_step(lambda x, y: (np.vander(grid(x.shape[2]) / 2, 32).T @ x).max(axis=SPACE)),
    "cross": on_last_step(lambda x, y: np.cross(vectors(x), vectors(y)).max(axis=SPACE)),
    "ravel_argmax": on_last_step(lambda x, y: x.reshape(x.shape[0], -1).argmax(axis=1)),
    "broadcast_to": on_last_step(lambda x, y: (np.broadcast_to(y[:, :1], x.shape) * x).max(axis=SPACE)),
    "norm_1": on_last_step(lambda x, y: np.linalg.norm(x, 1, axis=(1, 2))),
    "einsum_dots": on_last_step(lambda x, y: np.einsum("...z,...z", x, y)),
    "cumsum": on_last_step(lambda x, y: y.cumsum(axis=1).max(axis=SPACE)),
    "probes": on_last_step(probes),
    "static_gradient": Feature(
        lambda x, y, r: np.gradient(x, r, axis="r").max(axis=SPACE),
        lambda xs, _: np.gradient(xs[-1], grid(len(xs[-1])), axis=0).max(),
        needs_r=True,
    ),
    "apply": Feature(
        lambda x, y: x.apply(count_blobs, shape=(), dtype=int), lambda xs, _: count_blobs(xs[-1])
    ),
    "sel": Feature(lambda x, y: x.sel(r=slice(1.9, None)).mean(("theta", "zeta")), outer_tenth),
}


def blocks(shape):
    edges = ([0, *(round(n * cut) for cut in cuts), n] for n, cuts in zip(shape, CUTS, strict=True))
    return list(product(*([slice(*pair) for pair in pairwise(axis)] for axis in edges)))


def measure(cluster, client, feature, xs, ys):
    """Seconds: to submit, from the first put to the result, of the workers' CPU a step, and for NumPy."""
    shape, places = xs[0].shape, blocks(xs[0].shape)
    workers = {"workers": [worker.pids[0] for worker in cluster.workers]}
    coords = dict(zip(DIMS, map(grid, shape), strict=True))
    with ExitStack() as stack:
        bridges = []
        for rank, place in enumerate(places):
            start = [axis.start for axis in place]
            block = tailrace.Block(shape, start, xs[0][place].shape, "float32", dims=DIMS, coords=coords)
            arrays = {
                "x": block,
                "y": block,
                "r": tailrace.Block(shape[:1], [0], shape[:1], float, static=True),
            }
            bridge = tailrace.Bridge(cluster.address, rank=rank, size=len(places), arrays=arrays)
            bridges.append(stack.enter_context(bridge))
        arrays = [client.array(name) for name in ("xyr" if feature.needs_r else "xy")]
        began = time.perf_counter()
        results = client.submit({"it": feature.analysis(*arrays)}).results("it", timeout=120)
        submit_s, delays_s = time.perf_counter() - began, []
        for step, (x, y) in enumerate(zip(xs, ys, strict=True)):
            assert all(bridge.wait_for_analysis(60) for bridge in bridges)
            if step == WARMUP_STEPS:
                cpu_s = cpu_seconds(workers)["workers"]
            began = time.perf_counter()
            for bridge, place in zip(bridges, places, strict=True):
                bridge.put({"x": x[place], "y": y[place]} | ({} if step else {"r": coords["r"]}), wait=False)
            result = next(results)
            delays_s.append(time.perf_counter() - began)
            assert result.status in ("ok", "warmup"), result.reason
        cpu_s = (cpu_seconds(workers)["workers"] - cpu_s) / (len(xs) - WARMUP_STEPS)
    reference = partial(feature.reference, xs, ys)
    np.testing.assert_allclose(feature.pick(result.value), reference(), rtol=2e-3, atol=1e-4)
    numpy_s = [] if feature.batch else [min(timeit.repeat(reference, number=1, repeat=3))]
    return submit_s, statistics.median(delays_s[WARMUP_STEPS:]), cpu_s, *numpy_s


def compile_seconds(feature, piece=(28, 28, 28)):
    shape, places = [side * ranks for side, ranks in zip(piece, RANKS, strict=True)], np.ndindex(RANKS)
    boxes = {rank: dense(np.multiply(place, piece).tolist(), piece) for rank, place in enumerate(places)}
    labels = Labels(DIMS, {dim: tuple(grid(n).tolist()) for dim, n in zip(DIMS, shape, strict=True)})
    arrays = [
        source(
            Leg("run"), Layout(name, tuple(shape), "float32", Decomposition.of(boxes.items()), labels=labels)
        )
        for name in "xy"
    ]
    if feature.needs_r:
        arrays.append(
            source(
                Leg("run"),
                Layout(
                    "r",
                    (shape[0],),
                    "float64",
                    Decomposition.of({0: dense([0], shape[:1])}.items()),
                    static=True,
                ),
            )
        )
    began = time.perf_counter()
    compile_job("job", {"it": feature.analysis(*arrays)}, deadline_s=1)
    return time.perf_counter() - began


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("features", nargs="*", metavar="FEATURE", help=", ".join(FEATURES))
    parser.add_argument("--sizes", nargs="+", choices=SHAPES, default=["small", "large"])
    parser.add_argument("--steps", type=int, default=12, help="after the warm-up")
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--compile", action="store_true")
    parser.add_argument("--side", type=int, default=28, help="of a rank's cube, for --compile; 228 is 47 MB")
    options = parser.parse_args()
    if options.compile:
        for name in options.features or FEATURES:
            print(f"{name:18}{compile_seconds(FEATURES[name], (options.side,) * 3):8.2f} s", flush=True)
        return
    rng = np.random.default_rng(0)
    with tailrace.LocalCluster(options.workers) as cluster, tailrace.Client(cluster.address) as client:
        for size in options.sizes:
            xs = list(rng.standard_normal((WARMUP_STEPS + options.steps, *SHAPES[size]), np.float32))
            ys = [1 + rng.random(SHAPES[size], np.float32)] * len(xs)
            print(f"{f'{xs[0].nbytes / 1e6:.1f} MB, in ms':18}  submit   delay     CPU   NumPy")
            for name in options.features or FEATURES:
                figures = measure(cluster, client, FEATURES[name], xs, ys)
                print(f"{name:18}" + "".join(f"{1e3 * seconds:8.0f}" for seconds in figures), flush=True)


if __name__ == "__main__":
    with threadpool_limits(1):
        main()
