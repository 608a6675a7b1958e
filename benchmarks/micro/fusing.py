"""What common analyses cost an executor: `python -m benchmarks.micro.fusing`.

The analyses, the field and its 12 uneven blocks are those of `benchmarks.features.analyses`. One runner in
this process computes them, so nothing is sent. Figures are the median CPU ms of a step, and every answer is
checked against NumPy. Beside some are the time of one loop written by hand in `by_hand.c`, and the ratio.
With --rivals, which needs numexpr and Numba, it times ways to compute the flux.
"""

import argparse
import ctypes
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.features.analyses import CUTS, FEATURES, SHAPES, SPACE, grid, on_last_step
from tailrace.executor.kernels.chains import DOUBLE, Chain, identity
from tailrace.executor.kernels.reducers import Fold
from tailrace.executor.runner import Runner
from tests.unit.harness import Simulation

STEPS = 5
PLANES = (2, 3)
COMMON = ("flux", "skewness", "spread", "moment", "gradient", "stencil", "histogram", "np_histogram")
CASES = {
    "mean": on_last_step(lambda x, y: x.mean(axis=PLANES)),
    "mean_across": on_last_step(lambda x, y: x.mean(axis=1)),
    "mean_strided": on_last_step(lambda x, y: (x[..., ::2] * x[..., 1::2]).mean(axis=PLANES)),
    "largest_change": on_last_step(lambda x, y: abs((x - y) / 0.1).max(axis=(1, 2, 3))),
    "mean_exp": on_last_step(lambda x, y: np.exp(-x * x / 2).mean(axis=PLANES)),
    "count": on_last_step(lambda x, y: (x > 3).sum(axis=SPACE)),
    "energy": on_last_step(lambda x, y: (x * x).sum(axis=SPACE)),
    "end_product": on_last_step(lambda x, y: (x[..., 0] * x[..., -1]).sum(axis=(1, 2)) + x.max(axis=SPACE)),
    "masked_mean": on_last_step(lambda x, y: np.where((x > 1) & (y < 1.5), x * y, 0).mean(axis=PLANES)),
    "nanmean": on_last_step(lambda x, y: np.nanmean(x, axis=PLANES)),
    "steepest": on_last_step(lambda x, y: abs(np.gradient(x, 0.1, axis=3)).max(axis=PLANES)),
    **{name: FEATURES[name] for name in COMMON},
}


def step_ms(simulation, feature):
    """Counts only the time in which the runner works, and not the making of the pieces."""
    spent_s, work = [0.0] * STEPS, Runner.work

    def timed(runner):
        step, began = runner.next_step(), time.thread_time()
        emitted = work(runner)
        spent_s[step] += time.thread_time() - began
        return emitted

    Runner.work = timed
    values = simulation.values(feature.analysis(simulation["x"], simulation["y"]), workers=1)
    Runner.work = work
    expected = feature.reference(simulation.arrays["x"], simulation.arrays["y"])
    np.testing.assert_allclose(values[-1], expected, rtol=1e-4, atol=1e-4)
    return 1e3 * statistics.median(spent_s)


def loops_by_hand():
    flags = ["-O3", "-march=native", "-mprefer-vector-width=512", "-ffast-math", "-fopenmp-simd", "-fPIC"]
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run(
            ["cc", *flags, "-c", Path(__file__).resolve().with_name("by_hand.c")], cwd=folder, check=True
        )
        subprocess.run(["cc", "-shared", "by_hand.o", "-o", "by_hand.so", "-lm"], cwd=folder, check=True)
        return ctypes.CDLL(f"{folder}/by_hand.so")


def by_hand_ms(loop, x, y):
    radii, velocities = grid(len(x)), grid(x.shape[-1])
    if loop.__name__ == "gradient":
        weights = np.gradient(np.eye(len(radii)), radii, axis=0)
    else:
        weights = np.trapezoid(np.eye(len(velocities)), velocities) * velocities ** [[0], [1]]
    expected, times_ms = CASES[loop.__name__].reference([x], [y]), []
    for own_x, own_y in [(x.copy(), y.copy()) for _ in range(STEPS)]:
        out, began = np.zeros(np.shape(expected)), time.thread_time()
        loop(own_x.ctypes, own_y.ctypes, weights.ctypes, out.ctypes, *map(ctypes.c_long, x.shape))
        times_ms.append(1e3 * (time.thread_time() - began))
    np.testing.assert_allclose(out, expected, rtol=1e-3, atol=1e-4)
    return statistics.median(times_ms)


def compare_rivals(x, y):
    import numba
    import numexpr

    numexpr.set_num_threads(1)
    x, y = x.reshape(len(x), -1), y.reshape(len(y), -1)
    rows, length = Fold((1,), np.add, DOUBLE), x.shape[1]
    product = Chain(3, ((np.subtract, (0, 1)), (np.multiply, (3, 2))), DOUBLE)

    def chain(x, y):
        return product.reduce(rows, x, identity(x.dtype).reduce(rows, x) / length, y)[:, 0]

    def with_numexpr(x, y):
        mean = numexpr.evaluate("sum(x * one, axis=1)", {"x": x, "one": np.ones(())})[:, None] / length
        return numexpr.evaluate("sum((x - mean) * y, axis=1)", {"x": x, "y": y, "mean": mean})

    @numba.njit(fastmath={"reassoc"})
    def with_numba(x, y):
        sums = np.empty(len(x))
        for row in range(len(x)):
            total = flux = 0.0
            for n in range(length):
                total += x[row, n]
            for n in range(length):
                flux += (x[row, n] - total / length) * y[row, n]
            sums[row] = flux
        return sums

    def with_numpy(x, y):
        return ((x - x.mean(1, float, keepdims=True)) * y).sum(1)

    for rival in with_numpy, with_numexpr, with_numba, chain:
        times_ms = []
        for _ in range(STEPS):
            began = time.thread_time()
            sums = rival(x, y)
            times_ms.append(1e3 * (time.thread_time() - began))
        np.testing.assert_allclose(sums, with_numpy(x, y), atol=1e-8)
        print(f"{rival.__name__:16}{statistics.median(times_ms):8.1f}   first call {times_ms[0]:.0f}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=", ".join(CASES))
    parser.add_argument("--size", choices=SHAPES, default="large")
    parser.add_argument("--shape", type=int, nargs=3, metavar="N", help="in the place of --size")
    parser.add_argument("--order", choices="CF", default="C")
    parser.add_argument("--rivals", action="store_true")
    options = parser.parse_args()
    shape, rng = options.shape or SHAPES[options.size], np.random.default_rng(0)
    x, y = rng.standard_normal(shape, np.float32), 1 + rng.random(shape, np.float32)
    if options.rivals:
        compare_rivals(x, y)
        return
    # Each step's pieces are copies of their own, so none is left in the cache from the step before.
    steps = {"x": np.broadcast_to(x, (STEPS, *shape)), "y": np.broadcast_to(y, (STEPS, *shape))}
    edges = [[round(length * cut) for cut in cuts] for length, cuts in zip(shape, CUTS, strict=True)]
    simulation = Simulation(steps, edges, order=options.order)
    by_hand = loops_by_hand()
    for name in options.cases or CASES:
        figures = [step_ms(simulation, CASES[name])]
        if loop := getattr(by_hand, name, None):
            floor_ms = by_hand_ms(loop, x, y)
            figures += [floor_ms, figures[0] / floor_ms]
        print(f"{name:16}" + "".join(f"{figure:8.2f}" for figure in figures), flush=True)


if __name__ == "__main__":
    with threadpool_limits(1):
        main()
