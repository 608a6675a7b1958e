"""A worker's memory beside large results whose size nobody has declared."""

import threading
from contextlib import suppress

import dask
import numpy as np
import psutil
import pytest

import tailrace
from tests.cluster.playing import run
from tests.system import eventually

LIMIT_BYTES = 500_000_000
RESULT_BYTES = 8 * 1500**2


def memory_bytes(worker):
    total_bytes = 0
    for pid in worker.pids:
        with suppress(psutil.Error):
            total_bytes += psutil.Process(pid).memory_full_info().pss
    return total_bytes


def outer_products(client, count):
    x = client.array("x")
    return {f"a{n}": x.map(dask.delayed(lambda x, n=n: np.outer(x, x + n))) for n in range(count)}


def test_a_worker_keeps_no_memory_that_results_of_no_declared_size_have_freed():
    with (
        tailrace.LocalCluster(2, memory_limit=LIMIT_BYTES) as cluster,
        tailrace.Client(cluster.address) as client,
        run(cluster, {"x": np.ones((3, 1500))}, {"x": (1,)}) as ranks,
    ):
        job = client.submit(analyses := outer_products(client, 6))
        readers = [job.results(name, timeout=120) for name in analyses]
        for _ in range(3):
            ranks.put()
            assert [next(reader).status for reader in readers] == ["ok"] * 6
        executors = [psutil.Process(pid) for worker in cluster.workers for pid in worker.pids[1:]]
        eventually(
            lambda: all(each.memory_full_info().uss < 2 * RESULT_BYTES for each in executors),
            "the executors to give their memory back",
        )
        eventually(lambda: max(map(memory_bytes, cluster.workers)) <= LIMIT_BYTES, "the store to do so")


@pytest.mark.parametrize(
    "count", [6, pytest.param(12, marks=pytest.mark.xfail(strict=False, reason="bug 406"))]
)
def test_a_worker_stays_within_its_limit_beside_many_results_of_no_declared_size(count):
    """The peak is brief, so a sample can miss it."""
    samples, done = [], threading.Event()

    def sample():
        while not done.wait(0.02):
            samples.extend(map(memory_bytes, cluster.workers))

    with (
        tailrace.LocalCluster(2, memory_limit=LIMIT_BYTES) as cluster,
        tailrace.Client(cluster.address) as client,
        run(cluster, {"x": np.ones((6, 1500))}, {"x": (1,)}) as ranks,
    ):
        client.submit(outer_products(client, count))
        threading.Thread(target=sample, daemon=True).start()
        try:
            ranks.put(6)
        finally:
            done.wait(3)
            done.set()
    print("PEAK", count, max(samples))
    assert max(samples) <= LIMIT_BYTES


def test_no_accepted_step_fails_because_a_worker_holds_several_such_results():
    """After the loss of a worker, the others hold its analyses' results beside their own."""
    with (
        tailrace.LocalCluster(2, memory_limit=LIMIT_BYTES) as cluster,
        tailrace.Client(cluster.address) as client,
        run(cluster, {"x": np.ones((3, 8))}, {"x": (2,)}) as ranks,
    ):
        picture = client.array("x").map(dask.delayed(lambda x: np.full(3_200_000, x.sum())))
        jobs = [client.submit({"p": picture}, name=f"job{n}") for n in range(3)]
        readers = [job.results("p", timeout=60) for job in jobs]
        for _ in range(3):
            ranks.put()
            assert [next(reader).status for reader in readers] == ["ok"] * 3
