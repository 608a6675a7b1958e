"""The workers' CPU time for ten analyses of one FFT in one job, against that for the first alone.

  bands   each takes the mean power of its own band of wavenumbers
  whole   each reduces the whole power spectrum in its own way

The transform is written out anew for each analysis. It runs along an axis that the twelve uneven blocks
divide, or with --local along one that they do not. Every answer is checked against NumPy.
"""

import argparse
from contextlib import ExitStack
from functools import partial

import numpy as np
from threadpoolctl import threadpool_limits

import tailrace
from benchmarks.features.analyses import SHAPES, SPACE, blocks
from benchmarks.usage import cpu_seconds

WARMUP_STEPS = 3


def band(number, power):
    return power[:, 10 * number : 10 * number + 10].mean(axis=SPACE)


SETS = {
    "bands": [partial(band, number) for number in range(10)],
    "whole": [
        *(partial(np.mean, axis=axes) for axes in [SPACE, (1, 2), (1, 3), (2, 3)]),
        *(partial(np.max, axis=axes) for axes in [SPACE, (1, 2), (2, 3)]),
        partial(np.min, axis=SPACE),
        partial(np.sum, axis=3),
        lambda power: (power > 1e3).sum(axis=SPACE),
    ],
}


def power_of(x):
    return abs(np.fft.rfft(x, axis=1)) ** 2


def cpu_ms(cluster, client, reductions, steps, places):
    workers = {"workers": [worker.pids[0] for worker in cluster.workers]}
    with ExitStack() as stack:
        bridges = []
        for rank, place in enumerate(places):
            block = tailrace.Block(steps[0].shape, [n.start for n in place], steps[0][place].shape, "float32")
            bridge = tailrace.Bridge(cluster.address, rank=rank, size=len(places), arrays={"x": block})
            bridges.append(stack.enter_context(bridge))
        x = client.array("x")
        job = client.submit({str(n): reduce(power_of(x)) for n, reduce in enumerate(reductions)})
        readers, values = [job.results(name, timeout=120) for name in job.analyses], []
        for number, step in enumerate(steps):
            assert all(bridge.wait_for_analysis(60) for bridge in bridges)
            if number == WARMUP_STEPS:
                before_s = cpu_seconds(workers)["workers"]
            for bridge, place in zip(bridges, places, strict=True):
                bridge.put({"x": step[place]}, wait=False)
            values.append([next(reader).value for reader in readers])
        used_s = cpu_seconds(workers)["workers"] - before_s
    for step, found in zip(steps, values, strict=True):
        power = power_of(step[None].astype(float))
        for reduce, value in zip(reductions, found, strict=True):
            np.testing.assert_allclose(value, reduce(power)[0], rtol=1e-4, atol=1e-4)
    return 1e3 * used_s / (len(steps) - WARMUP_STEPS)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--size", choices=["small", "large"], default="large")
    parser.add_argument("--steps", type=int, default=6, help="after the warm-up")
    parser.add_argument("--local", action="store_true")
    options = parser.parse_args()
    shape = SHAPES[options.size]
    steps = np.random.default_rng().standard_normal((WARMUP_STEPS + options.steps, *shape), np.float32)
    places = blocks(shape)
    if options.local:
        places = [(slice(0, shape[0]), *place[1:]) for place in places if place[0].start == 0]
    with tailrace.LocalCluster(4) as cluster, tailrace.Client(cluster.address) as client:
        for name, reductions in SETS.items():
            one, ten = (cpu_ms(cluster, client, some, steps, places) for some in (reductions[:1], reductions))
            print(f"{name}: one {one:.0f} ms, ten {ten:.0f} ms, ratio {ten / one:.2f}", flush=True)


if __name__ == "__main__":
    with threadpool_limits(1):
        main()
