"""A worker's limit holds for the temporary values of all its analyses together."""

import time

import numpy as np

import tailrace
from tests.cluster.batch_jobs import bridge_at, put
from tests.system import eventually

LIMIT_BYTES = 600_000_000


def hungry(step):
    held = np.ones(100_000_000 // 8)
    time.sleep(1.3)
    return step.sum() * held[0]


def test_eight_analyses_that_each_fit_do_not_take_a_worker_past_its_limit():
    with (
        tailrace.LocalCluster(1, memory_limit=LIMIT_BYTES) as cluster,
        tailrace.Client(cluster.address) as client,
        bridge_at(cluster.address, 0) as bridge,
    ):
        u = client.array("u")
        job = client.submit({f"h{n}": (u + n).apply(hungry, shape=(), dtype=float) for n in range(8)})
        put(bridge, [0, 1])  # The peaks are unknown on the first step, and known on the second.

        def is_done():
            assert client.status().workers[0].memory_bytes <= LIMIT_BYTES
            return all(
                [result.status for result in job.results(name).so_far()] == ["ok"] * 2
                for name in job.analyses
            )

        eventually(is_done)
