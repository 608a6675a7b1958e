"""Times a stream, from the start of rank 0's put until the reader has its whole part of the step.

With `--alerts N`, another job checks a small array N times for each streamed step, and is timed too.
`--shards 0` times that alert alone.
"""

import argparse
import multiprocessing
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import islice

import numpy as np

import tailrace

PLANE = (512, 512)
"""Its float32 values take 1 MiB."""
WARM_STEPS = 8
"""These fault the buffers in. Each is waited for, and none is timed."""
DEFAULTS = {"mib": 48, "ranks": 2, "workers": 2, "shards": 1, "steps": 30, "period": 0.3, "alerts": 0}


def simulate(address, options, rank, barrier, ready):
    own = np.random.default_rng(rank).random((options.mib // options.ranks, *PLANE), np.float32)
    every, shape = options.alerts or 1, (len(own) * options.ranks, *PLANE)
    arrays = {
        "f": tailrace.Block(shape, (rank * len(own), 0, 0), own.shape, own.dtype, every=every),
        "probe": tailrace.Block((options.ranks,), (rank,), (1,), float),
    }
    with tailrace.Bridge(address, rank=rank, size=options.ranks, arrays=arrays, launch="benchmark") as bridge:
        ready.wait()
        for step in range((WARM_STEPS + options.steps) * every):
            if step <= WARM_STEPS * every:
                bridge.wait_for_analysis()
            barrier.wait()
            pieces = {"probe": np.ones(1)} | ({} if step % every else {"f": own})
            receipt = bridge.put(pieces, time=time.monotonic())
            if step < WARM_STEPS * every:
                receipt.wait()
            time.sleep(options.period / every)


def delays_ms(results, options):
    first = WARM_STEPS * (options.alerts or 1)
    timed = (result for result in results if result.status == "ok" and result.step >= first)
    return [1e3 * (time.monotonic() - result.time) for result in timed]


def read(address, options, shard, ready):
    with tailrace.Client(address) as client, ThreadPoolExecutor() as threads:
        stream = client.stream({"f": client.array("f")}, "timed", shard=(shard, options.shards))
        ready.wait()
        for _ in range(WARM_STEPS):
            result = next(stream)  # Like any program, it holds one step while it reads the next.
        del result
        cpu_before_s = time.process_time()
        commits = threads.submit(delays_ms, client.job("timed").results("steps"), options)
        delays, commit_ms = delays_ms(islice(stream, options.steps), options), np.median(commits.result())
    cpu_ms = 1e3 * (time.process_time() - cpu_before_s) / len(delays)
    print(
        f"shard {shard}: {len(delays)} of {options.steps} steps, delay {np.median(delays):.0f} ms "
        f"(worst {max(delays):.0f}), of which {commit_ms:.0f} until the commit; {cpu_ms:.0f} ms of CPU a step"
    )


def watch(address, options, ready):
    with tailrace.Client(address) as client:
        job = client.submit({"alert": client.array("probe").max(axis=1) > 2})
        ready.wait()
        delays = delays_ms(job.results("alert"), options)
    quantiles = ", ".join(f"p{share} {np.percentile(delays, share):.1f}" for share in (50, 90, 99, 100))
    print(f"alert: {len(delays)} of {options.steps * options.alerts} steps, delay {quantiles} ms")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in DEFAULTS.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    options, context = parser.parse_args(), multiprocessing.get_context("spawn")
    barrier = context.Barrier(options.ranks)
    parts = [(simulate, rank, barrier) for rank in range(options.ranks)]
    parts += [(read, shard) for shard in range(options.shards)] + [(watch,)] * bool(options.alerts)
    ready = context.Barrier(len(parts))
    with tailrace.LocalCluster(options.workers, "3GB") as cluster:
        processes = [
            context.Process(target=target, args=(cluster.address, options, *more, ready), daemon=True)
            for target, *more in parts
        ]
        for process in processes:
            process.start()
        for process in processes:
            process.join()


if __name__ == "__main__":
    main()
