"""Time steering, captures and peeks on a local cluster: `python -m benchmarks.features.reacting`.

Twelve uneven blocks divide a float32 field, as in `analyses.py`, and every answer is checked.
With --halt, a solver that holds the GIL through its 5 s steps blows up, and must stop itself.
With --match, nothing runs: the time is that which a peek takes to find its state among 4,096 ranks' tasks.
"""

import argparse
import ctypes
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

import numpy as np
import xarray as xr

import tailrace
from benchmarks.features.analyses import RANKS, SHAPES, SPACE, blocks
from benchmarks.usage import cpu_seconds
from tailrace.graph import compile_job, source
from tailrace.graph.api import reactions
from tailrace.graph.compile.borrowing import borrow
from tailrace.protocol.arrays.boxes import dense
from tailrace.protocol.arrays.declaration import Layout
from tailrace.protocol.arrays.decomposition import Decomposition
from tailrace.protocol.state.legs import Leg

PIECE = (28, 28, 28)
STEPS = 12
LEVEL = 100.0
"""Step `n` is the same noise plus `n`, so the alert fires only where a benchmark adds this."""


class Run:
    def __init__(self, stack, cluster, shape):
        self.noise = np.random.default_rng(0).random(shape, np.float32)
        self.step, self._places = 0, blocks(shape)
        self._workers = {"workers": [worker.pids[0] for worker in cluster.workers]}
        self.bridges = []
        for rank, place in enumerate(self._places):
            block = tailrace.Block(shape, [axis.start for axis in place], self.noise[place].shape, "float32")
            bridge = tailrace.Bridge(cluster.address, rank=rank, size=len(self._places), arrays={"x": block})
            self.bridges.append(stack.enter_context(bridge))

    def put(self, field):
        assert all(bridge.wait_for_analysis(60) for bridge in self.bridges)
        began, self.step = time.perf_counter(), self.step + 1
        for bridge, place in zip(self.bridges, self._places, strict=True):
            bridge.put({"x": field[place]}, wait=False)
        return began

    def time_steps(self, wait):
        """The median delay until `wait(step)` returns, and the workers' CPU time for a step."""
        delays_s = []
        for step in range(2 * STEPS):
            if step == STEPS:
                cpu_s = cpu_seconds(self._workers)["workers"]
            began = self.put(self.noise + np.float32(step))
            wait(step)
            delays_s.append(time.perf_counter() - began)
        cpu_s = (cpu_seconds(self._workers)["workers"] - cpu_s) / STEPS
        return {"delay": statistics.median(delays_s[STEPS:]), "CPU": cpu_s}


@contextmanager
def running(cluster, shape):
    with ExitStack() as stack, tailrace.Client(cluster.address) as client:
        yield Run(stack, cluster, shape), client, client.array("x")


def timed(work):
    began = time.perf_counter()
    return work(), time.perf_counter() - began


def alert_alone(run, client, x):
    results = client.submit({"it": tailrace.alert(x, above=LEVEL)}).results("it")
    return run.time_steps(lambda _: next(results))


def steer(run, client, x):
    def wait(step):
        while run.bridges[0].steering().get("count") != (step % 2) * run.noise.size:
            time.sleep(0.0005)

    alert = tailrace.alert(x, above=LEVEL)
    count = alert["count"].apply(np.asarray, shape=(), dtype=int) + (x.time % 2).astype(int) * run.noise.size
    client.submit({"it": tailrace.steer("count", count)})
    return run.time_steps(wait) | {"by hand": timed(lambda: client.steer("dt", np.ones(1000)))[1]}


def capture(run, client, x):
    analysis = tailrace.capture(x, when=tailrace.alert(x, above=LEVEL)["fired"], before=7)
    results = client.submit({"it": analysis}).results("it")
    figures = run.time_steps(lambda _: next(results))
    run.put(run.noise + np.float32(LEVEL))
    handle = next(results).value
    values, figures["read 8 steps"] = timed(handle.read)
    for step, got in zip([*handle.steps[:-1], LEVEL], values, strict=True):
        np.testing.assert_array_equal(got, run.noise + np.float32(step))
    with tempfile.TemporaryDirectory() as folder:
        figures["save them"] = timed(lambda: handle.save(Path(folder, "event")))[1]
        np.testing.assert_array_equal(xr.open_zarr(Path(folder, "event"))["value"], values)
    return figures


def peek(run, client, x):
    """Steps are put one after the other, so a peek hardly waits for its own."""
    pattern, job = run.noise - run.noise.mean(), {"mean": tailrace.time_average(x).max(axis=SPACE)}
    job = client.submit(job | {"pod": tailrace.incremental_pca(x, 1, components=False)})
    results = job.results("pod")
    peeked = {
        "a plane": (x[..., 0], pattern[..., 0]),
        "the field": (x, pattern),
        "the mean": (tailrace.time_average(x), pattern),
        "a mode": (tailrace.incremental_pca(x, 1)["components"][:, 0], pattern),
    }
    figures = {}
    with ThreadPoolExecutor(1) as thread:
        for name, (array, expected) in peeked.items():
            peeking = thread.submit(timed, lambda array=array: client.peek(array))
            while not peeking.done():
                run.put(pattern * np.float32(1 + run.step))
                next(results)
            value, figures[name] = peeking.result()
            assert abs(np.corrcoef(value.ravel(), expected.ravel())[0, 1]) > 0.999
    return figures


def halt(cluster, period_s=5.0, blows_up_at=3):
    """Returns how many steps the solver took after the one that set off the alert."""
    with running(cluster, SHAPES["small"]) as (run, client, x):
        client.submit({"stop": tailrace.steer("stop", tailrace.alert(x, above=LEVEL)["fired"])})
        assert all(bridge.wait_for_analysis(60) for bridge in run.bridges)
        for step in range(10):
            ctypes.PyDLL(None).usleep(int(1e6 * period_s))  # A call through PyDLL keeps the GIL.
            field = run.noise + np.float32(LEVEL * (step >= blows_up_at))
            for bridge, place in zip(run.bridges, blocks(field.shape), strict=True):
                bridge.put({"x": field[place]})
            if run.bridges[0].steering().get("stop"):
                break
        return step - blows_up_at


def match():
    shape, places = [side * ranks for side, ranks in zip(PIECE, RANKS, strict=True)], np.ndindex(RANKS)
    boxes = {rank: dense(np.multiply(place, PIECE).tolist(), PIECE) for rank, place in enumerate(places)}
    mean = tailrace.time_average(
        source(Leg("run"), Layout("x", tuple(shape), "float32", Decomposition.of(boxes.items())))
    )
    (lender,) = compile_job("", {"it": mean.max(axis=SPACE)}, None).analyses
    job, compile_s = timed(lambda: compile_job("", {"it": reactions.one_look(mean)}, None))
    found, match_s = timed(lambda: borrow(job.analyses[0], 1, lender))
    assert found
    return f"compiling took {compile_s:.1f} s, and matching {match_s:.1f} s"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sizes", nargs="+", choices=SHAPES, default=["small", "large"])
    parser.add_argument("--halt", action="store_true")
    parser.add_argument("--match", action="store_true")
    options = parser.parse_args()
    if options.match:
        print(match())
        return
    with tailrace.LocalCluster(4) as cluster:
        if options.halt:
            print(f"it stopped {halt(cluster)} step after the alert")
            return
        for size in options.sizes:
            print(f"{4 * np.prod(SHAPES[size]) / 1e6:.1f} MB, in ms")
            for case in (alert_alone, steer, capture, peek):
                with running(cluster, SHAPES[size]) as arguments:
                    figures = ", ".join(f"{name} {1e3 * s:.0f}" for name, s in case(*arguments).items())
                print(f"  {case.__name__}: {figures}", flush=True)


if __name__ == "__main__":
    main()
