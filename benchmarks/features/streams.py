"""Times a stream, from the start of rank 0's put until the reader has its whole part of the step."""

import argparse
import multiprocessing
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import islice

import numpy as np

import tailrace

PLANE = (512, 512)
"""Its float32 values take 1 MiB."""
WARM_STEPS = 3


def simulate(address, options, rank, barrier):
    own = np.random.default_rng(rank).random((options.mib // options.ranks, *PLANE), np.float32)
    block = tailrace.Block((len(own) * options.ranks, *PLANE), (rank * len(own), 0, 0), own.shape, own.dtype)
    with tailrace.Bridge(address, rank=rank, size=options.ranks, arrays={"f": block}) as bridge:
        bridge.wait_for_analysis()
        for _ in range(1 + options.steps):
            barrier.wait()
            bridge.put({"f": own}, time=time.monotonic())
            time.sleep(options.period)


def delays_of(results):
    return [time.monotonic() - result.time for result in results if result.status == "ok"]


def read(address, options, shard):
    with tailrace.Client(address) as client, ThreadPoolExecutor() as threads:
        stream = client.stream({"f": client.array("f")}, "timed", shard=(shard, options.shards))
        cpu_before_s = time.process_time()
        next(stream)
        commits = threads.submit(delays_of, client.job("timed").results("steps", start=1))
        delays_s, commit_delays_s = delays_of(islice(stream, options.steps)), commits.result()
    cpu_ms = 1e3 * (time.process_time() - cpu_before_s) / len(delays_s)
    median_ms, worst_ms = 1e3 * np.quantile(delays_s[WARM_STEPS:], [0.5, 1])
    print(
        f"shard {shard}: {len(delays_s)} of {options.steps} steps, delay {median_ms:.0f} ms "
        f"(worst {worst_ms:.0f}), of which {1e3 * np.median(commit_delays_s):.0f} until the commit; "
        f"{cpu_ms:.0f} ms of CPU a step"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {
        "mib": 48,
        "ranks": 2,
        "workers": 2,
        "shards": 1,
        "steps": 30,
        "period": 0.3,
    }.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    options, context = parser.parse_args(), multiprocessing.get_context("spawn")
    barrier = context.Barrier(options.ranks)
    with tailrace.LocalCluster(options.workers, "3GB") as cluster:
        parts = [(simulate, rank, barrier) for rank in range(options.ranks)]
        parts += [(read, shard) for shard in range(options.shards)]
        processes = [
            context.Process(target=target, args=(cluster.address, options, *more), daemon=True)
            for target, *more in parts
        ]
        for process in processes:
            process.start()
        for process in processes:
            process.join()


if __name__ == "__main__":
    main()
