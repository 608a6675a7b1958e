"""What readers and retained results cost a cluster: `python -m benchmarks.features.results readers|day`.

`readers` puts an alert beside a 62 MB result with 0, 30 and 90 readers. `day` retains 17,280 numbers for
each of 30 analyses, and then kills a coordinator. Both use a local cluster of workers with 2 GB each.
"""

import argparse
import multiprocessing
import os
import threading
import time
from contextlib import contextmanager
from pathlib import Path

import dask
import numpy as np
import psutil

import tailrace

LARGE_BYTES = 62 * 10**6
PERIOD_S = 0.05
LARGE_EVERY = 100
READERS_IN_A_PROCESS = 3


@contextmanager
def one_rank(workers):
    block = tailrace.Block((64,), (0,), (64,), "float64")
    with (
        tailrace.LocalCluster(workers, memory_limit="2GB") as cluster,
        tailrace.Client(cluster.address) as client,
        tailrace.Bridge(cluster.address, rank=0, size=1, arrays={"x": block}) as bridge,
    ):
        yield cluster, client, bridge


def play(bridge, steps, period_s):
    """Each step's timestamp is the clock's reading at its put."""
    assert bridge.wait_for_analysis(60)
    began = time.monotonic()
    for step in range(steps):
        time.sleep(max(0, began + step * period_s - time.monotonic()))
        bridge.put({"x": np.ones(64)}, time.monotonic(), wait=False)


def follow(job, analysis):
    """A thread that reads the analysis, and the list that it fills with the time of each put and result."""
    times = []
    arrivals = ((result.time, time.monotonic()) for result in job.results(analysis) if result.status == "ok")
    thread = threading.Thread(target=times.extend, args=(arrivals,), daemon=True)
    thread.start()
    return thread, times


def peak_mb(worker):
    status = Path(f"/proc/{worker.pids[0]}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) * 1024 // 10**6


def read_large(address, ready, arrivals):
    os.nice(19)  # Real readers are on other machines.

    def read():
        with tailrace.Client(address) as client:
            results = client.job("large").results("large")
            ready.release()
            while True:
                try:
                    result = next(results)
                except tailrace.ResultsMissed:
                    continue
                except StopIteration:
                    return
                if result.status == "ok":
                    assert result.value.nbytes == LARGE_BYTES and result.value[::4096].all()
                    arrivals.put((result.time, time.monotonic()))

    for _ in range(READERS_IN_A_PROCESS):
        threading.Thread(target=read).start()


def readers(count, rounds):
    spawn = multiprocessing.get_context("spawn")
    ready, arrivals = spawn.Semaphore(0), spawn.SimpleQueue()
    with one_rank(workers=2) as (cluster, client, bridge):
        x = client.array("x")
        alert = client.submit({"alert": tailrace.alert(x, above=2)})
        total = x[::LARGE_EVERY].sum(axis=1)
        large = total.map(dask.delayed(lambda value: np.full(LARGE_BYTES // 8, value)))
        client.submit({"large": large}, name="large")
        processes = [
            spawn.Process(target=read_large, args=(cluster.address, ready, arrivals))
            for _ in range(count // READERS_IN_A_PROCESS)
        ]
        for process in processes:
            process.start()
        assert all(ready.acquire(timeout=120) for _ in range(count))
        thread, times = follow(alert, "alert")
        play(bridge, rounds * LARGE_EVERY, PERIOD_S)
        bridge.close()
        for runner in (thread, *processes):
            runner.join()
        delays_s = [np.diff(arrivals.get())[0] for _ in iter(arrivals.empty, True)]
        late_ms = 1000 * np.diff(times).ravel()
        print(
            f"{count} readers got {len(delays_s)} of {count * rounds} values, "
            f"in {max(delays_s, default=0):.1f} s at most.",
            f"{len(times)} of {rounds * LARGE_EVERY} alerts. Their delay in ms at the median, 90%, 99% and "
            f"worst: {np.percentile(late_ms, [50, 90, 99, 100]).round(1)}.",
            f"{client.scheduler_statistics().evictions} evictions.",
            f"The largest store peaked at {max(map(peak_mb, cluster.workers))} MB.",
            flush=True,
        )


def day(steps, analyses=30):
    with one_rank(workers=3) as (cluster, client, bridge):
        x = client.array("x")
        job = client.submit({str(i): x[:, i] for i in range(analyses)})
        assert bridge.wait_for_analysis(60)
        stores = [psutil.Process(worker.pids[0]) for worker in cluster.workers]
        before = [store.memory_info().rss for store in stores]
        for _ in range(steps):
            bridge.put({"x": np.ones(64)}, time.monotonic(), wait=False).wait(60)
            time.sleep(0.004)
        grown_mb = [
            (store.memory_info().rss - rss) // 10**6 for store, rss in zip(stores, before, strict=True)
        ]
        print(f"After {steps} steps the stores have grown by {grown_mb} MB.", flush=True)
        live = (result for result in job.results("0", start=-1) if result.status == "ok")
        times = []
        thread = threading.Thread(target=times.extend, args=((time.monotonic() for _ in live),))
        thread.start()
        threading.Timer(2, cluster.workers[0].kill).start()
        play(bridge, 200, PERIOD_S)
        bridge.close()
        thread.join()
        print(f"Around the kill, the longest time between results was {np.diff(times).max():.2f} s.")
        began, ok = time.monotonic(), 0
        for analysis in job.analyses:
            results = list(job.results(analysis))
            assert [result.step for result in results] == list(range(steps + 200))
            ok += sum(result.value == 1 for result in results)
        print(
            f"Read every step of {analyses} analyses, {ok} of them ok, in {time.monotonic() - began:.1f} s."
        )
        print(f"{client.scheduler_statistics().evictions} evictions.")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=["readers", "day"])
    parser.add_argument("--readers", type=int, nargs="+", default=[0, 30, 90])
    parser.add_argument("--rounds", type=int, default=4, help="how many large results, 5 s apart")
    parser.add_argument("--steps", type=int, default=17_280)
    options = parser.parse_args()
    if options.case == "day":
        day(options.steps)
    for count in options.readers if options.case == "readers" else ():
        readers(count, options.rounds)
