"""A worker's memory as a job's executors start beside the buffers that an earlier job has freed."""

import time
from contextlib import suppress
from pathlib import Path

import numpy as np

import tailrace

LIMIT_BYTES = 1_000_000_000
LENGTH = 2_200_000


def memory_bytes(worker):
    """Leaves out the pages of files, which the system can take back."""
    total_kb = 0
    for pid in worker.pids:
        with suppress(OSError):
            lines = Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines()
            total_kb += sum(int(line.split()[1]) for line in lines if line.startswith(("Pss_A", "Pss_Sh")))
    return 1024 * total_kb


def submit_longest_lag(client, x):
    for lag in range(45, 0, -1):
        with suppress(tailrace.JobRefused):
            return lag, client.submit({"change": (x - x.lag(lag)).sum(axis=1)})
    raise AssertionError("no lag fits")


def test_a_worker_stays_within_its_limit_as_many_analyses_follow_a_long_lag():
    arrays, values = {"x": tailrace.Block((LENGTH,), (0,), (LENGTH,), "float64")}, {"x": np.ones(LENGTH)}
    with (
        tailrace.LocalCluster(2, memory_limit=LIMIT_BYTES) as cluster,
        tailrace.Client(cluster.address) as client,
        tailrace.Bridge(cluster.address, rank=0, size=1, arrays=arrays) as bridge,
    ):
        x = client.array("x")
        lag, job = submit_longest_lag(client, x)
        for _ in range(lag + 2):
            assert bridge.wait_for_analysis()
            bridge.put(values)
        job.cancel()
        client.submit(
            {f"s{n}": tailrace.scan(lambda total, now: (total + now,) * 2, 0.0, x[:, n]) for n in range(40)}
        )
        peak_bytes, end = 0, time.monotonic() + 3
        while time.monotonic() < end:
            bridge.put(values)
            peak_bytes = max(peak_bytes, *map(memory_bytes, cluster.workers))
    assert peak_bytes <= LIMIT_BYTES
