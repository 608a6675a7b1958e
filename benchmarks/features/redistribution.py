"""Times `redistribute`: the call itself, and the wait until the next step is admitted.

The blocks are dealt out at random for each leg. A recipe with a time average of the whole field runs
throughout, and its last value is checked.
"""

import argparse
import multiprocessing
from itertools import product
from time import perf_counter

import numpy as np

import tailrace

STEPS_A_LEG = 3


def recipe(arrays):
    phi = arrays["phi"]
    return {
        "mean": tailrace.time_average(phi).mean(axis=(1, 2, 3)),
        "alert": tailrace.alert(phi, above=1e9),
    }


def play_ranks(address, ranks, options, barrier, timings):
    """One process holds several ranks' bridges."""
    length, shape = options.blocks * options.cells, (options.cells,) * 3
    starts = list(product(range(0, length, options.cells), repeat=3))

    def declaration(rank, leg):
        own = np.random.default_rng(leg).permutation(len(starts))[rank :: options.ranks]
        return {"phi": [tailrace.Block((length,) * 3, starts[number], shape, "f8") for number in own]}

    held = [declaration(rank, 0) for rank in ranks]
    bridges = [
        tailrace.Bridge(address, rank=rank, size=options.ranks, arrays=arrays, launch="benchmark")
        for rank, arrays in zip(ranks, held, strict=True)
    ]
    for leg in range(options.legs + 1):
        held, call_s, put_s = [declaration(rank, leg) for rank in ranks], [0.0], []
        barrier.wait()
        began = perf_counter()
        for bridge, arrays in zip(bridges, held, strict=True) if leg else ():
            called = perf_counter()
            bridge.redistribute(arrays)
            call_s.append(perf_counter() - called)
        assert all(bridge.wait_for_analysis(300) for bridge in bridges)
        ready_s = perf_counter() - began
        for step in range(leg * STEPS_A_LEG, (leg + 1) * STEPS_A_LEG):
            assert all(bridge.wait_for_analysis(300) for bridge in bridges)
            values = np.full(shape, float(step))
            for bridge, arrays in zip(bridges, held, strict=True):
                called = perf_counter()
                bridge.put({"phi": [values] * len(arrays["phi"])}, wait=False)
                put_s.append(perf_counter() - called)
        timings.put((leg, max(call_s), ready_s, np.median(put_s)))
    assert not any(bridge.close().skipped for bridge in bridges)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ranks", type=int, default=4)
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--workers", type=int, default=2)
    parser.add_argument("--blocks", type=int, default=4, help="along each of three axes")
    parser.add_argument("--cells", type=int, default=8, help="along each axis of a block")
    parser.add_argument("--legs", type=int, default=5, help="how often the ranks redistribute")
    options, context = parser.parse_args(), multiprocessing.get_context("spawn")
    barrier, timings = context.Barrier(options.processes), context.Queue()
    with (
        tailrace.LocalCluster(workers=options.workers) as cluster,
        tailrace.Client(cluster.address) as client,
    ):
        job = client.submit(recipe)
        for first in range(options.processes):
            ranks = range(first, options.ranks, options.processes)
            arguments = cluster.address, ranks, options, barrier, timings
            context.Process(target=play_ranks, args=arguments, daemon=True).start()
        rows = np.array([timings.get(timeout=600) for _ in range((options.legs + 1) * options.processes)])
        means = job.results("mean", timeout=300).to_xarray().value.values
        np.testing.assert_allclose(means, np.arange((options.legs + 1) * STEPS_A_LEG) / 2)
    slowest = np.array([rows[rows[:, 0] == leg, 1:].max(axis=0) for leg in range(1, options.legs + 1)])
    for name, seconds in zip(("the call", "until ready", "a put"), slowest.T, strict=True):
        print(f"{name}: median {np.median(seconds) * 1000:,.1f} ms, worst {seconds.max() * 1000:,.1f} ms")


if __name__ == "__main__":
    main()
