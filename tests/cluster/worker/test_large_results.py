"""A worker's memory beside large results, and large values that travel between workers."""

import re
import time
from contextlib import suppress
from itertools import accumulate

import dask
import numpy as np
import psutil
import pytest

import tailrace
from tailrace.executor.process import BATCH_S
from tests.cluster.commands import without_scheduler
from tests.cluster.memory_sampler import sampling
from tests.cluster.playing import run
from tests.system import PATIENCE_S, eventually

LIMIT_BYTES = 500_000_000
RESULT_BYTES = 8 * 1500**2


def memory_bytes(worker):
    total_bytes = 0
    for pid in worker.pids:
        with suppress(psutil.Error):
            total_bytes += psutil.Process(pid).memory_full_info().pss
    return total_bytes


def outer_products(client, count):
    """They are empty for a step of zeros."""
    x = client.array("x")
    return {f"a{n}": x.map(dask.delayed(lambda x, n=n: np.outer(x[x > 0], x + n))) for n in range(count)}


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
        children = [psutil.Process(pid) for worker in cluster.workers for pid in worker.pids[1:]]
        # A stand-in never holds a result, and its libraries alone take as much as two.
        executors = [child for child in children if "tailrace.scheduler" not in child.cmdline()]
        assert executors
        eventually(
            lambda: all(executor.memory_full_info().uss < 2 * RESULT_BYTES for executor in executors),
            "the executors to give their memory back",
        )
        eventually(lambda: max(map(memory_bytes, cluster.workers)) <= LIMIT_BYTES, "the store to do so")


def await_step(client, step):
    eventually(
        lambda: all(analysis.committed >= step for analysis in client.status().jobs[0].analyses),
        "every analysis to get there",
    )


@pytest.mark.parametrize("count", [6, pytest.param(12, marks=pytest.mark.slow)])
def test_a_worker_stays_within_its_limit_beside_many_results_of_no_declared_size(count):
    with (
        tailrace.LocalCluster(2, memory_limit=LIMIT_BYTES) as cluster,
        tailrace.Client(cluster.address) as client,
        run(cluster, {"x": np.ones((6, 1500))}, {"x": (1,)}) as ranks,
    ):
        client.submit(outer_products(client, count))
        with sampling(cluster) as sampled:
            ranks.put(6)
            await_step(client, 6)
    print("PEAK", sampled.peak_bytes)
    assert sampled.peak_bytes <= LIMIT_BYTES


def test_a_first_step_keeps_its_loan_while_a_large_value_waits_for_its_next_task(tmp_path):
    """The worker lends to two first steps at once. Each holds 20 MB for several batches of tasks."""
    log = tmp_path / "log"

    def note(change):
        with log.open("a") as file:
            print(change, file=file)

    def make(x):
        note(1)
        return np.full(2_500_000, x.sum())

    def hold(value):
        until = time.monotonic() + BATCH_S
        while time.monotonic() <= until:  # A sleep could count as a long task, whose loan shrinks.
            pass
        return value

    def use(value):
        note(-1)
        return value[0]

    def in_tasks(value):
        for task in make, hold, hold, hold, use:
            value = dask.delayed(task)(value)
        return value

    with (
        tailrace.LocalCluster(1, memory_limit=400_000_000) as cluster,
        tailrace.Client(cluster.address) as client,
        run(cluster, {"x": np.ones((1, 8))}, {"x": (1,)}) as ranks,
    ):
        x = client.array("x")
        names = [f"a{n}" for n in range(6)]
        job = client.submit({name: x.map(in_tasks) for name in names})
        ranks.put()
        assert [next(job.results(name, start=0, timeout=PATIENCE_S)).value for name in names] == [8] * 6
    assert max(accumulate(map(int, log.read_text().split()))) <= 2


def test_second_copies_make_way_before_any_latest_result_is_dropped():
    """Each worker has room for the six results that it coordinates, and not for all twelve."""
    with (
        tailrace.LocalCluster(2, memory_limit=LIMIT_BYTES) as cluster,
        tailrace.Client(cluster.address) as client,
        run(cluster, {"x": np.ones((2, 1500))}, {"x": (1,)}) as ranks,
    ):
        job = client.submit(analyses := outer_products(client, 12))
        for step in range(2):
            ranks.put()
            await_step(client, step + 1)
            latest = (next(job.results(name, start=step, timeout=60)) for name in analyses)
            assert [result.value[0, 0] for result in latest] == list(range(1, 13))


def test_analyses_whose_latest_results_were_dropped_go_on_after_a_crash():
    """The results of step 2 are small, since large ones may be dropped before they are read."""
    with (
        tailrace.LocalCluster(2, memory_limit=LIMIT_BYTES) as cluster,
        tailrace.Client(cluster.address) as client,
        run(cluster, {"x": np.outer([1, 1, 0, 1], np.ones(1500))}, {"x": (1,)}) as ranks,
    ):
        job = client.submit(analyses := outer_products(client, 14))
        ranks.put(2)
        await_step(client, 2)
        with pytest.raises(tailrace.ResultsMissed):
            next(job.results("a0", start=1, timeout=60))
        cluster.workers[0].kill()
        ranks.put()
        assert {next(job.results(name, start=2, timeout=60)).status for name in analyses} == {"ok"}
        ranks.put()
        await_step(client, 4)
        kept = []
        for name in analyses:
            with suppress(tailrace.ResultsMissed):
                kept.append(next(job.results(name, start=3, timeout=60)).status)
        assert set(kept) == {"ok"}


def test_analyses_that_each_move_a_whole_field_keep_to_the_limit_that_their_refusal_names():
    field = {"x": np.random.default_rng(0).random((4, 192, 160, 160))}

    def peak_bytes(limit_bytes):
        with (
            tailrace.LocalCluster(3, memory_limit=limit_bytes) as cluster,
            tailrace.Client(cluster.address) as client,
            run(cluster, field, {"x": (6, 1, 1)}) as ranks,
            sampling(cluster) as sampled,
        ):
            x, space = client.array("x"), (1, 2, 3)
            analyses = {
                "double": x * 2,
                "spectrum": abs(np.fft.fftn(x, axes=space)).max(axis=space),
                "lowest": np.sort(x, axis=1)[:, 0].max(axis=(1, 2)),
                "median": x.apply(np.median, shape=(), dtype=float),
            }
            client.submit(analyses)
            ranks.put(4)
            await_step(client, 4)
        print("PEAK", sampled.peak_bytes, limit_bytes)
        return sampled.peak_bytes

    with pytest.raises(tailrace.JobRefused, match="would need a memory limit") as refusal:
        peak_bytes(300_000_000)
    least_bytes = int(1e6 * float(re.search(r"limit of ([\d.]+) MB", str(refusal.value))[1]))
    assert peak_bytes(least_bytes) <= least_bytes < 920_000_000


LENGTH = 1_000_000


def test_old_results_give_way_while_the_scheduler_is_away_and_the_job_goes_on_when_it_is_back(tmp_path):
    gate = tmp_path / "gate"

    def large(x):
        eventually(gate.exists)
        return np.full(LENGTH, x[0])

    with (
        tailrace.LocalCluster(workers=2, memory_limit="400MB") as cluster,
        tailrace.Client(cluster.address) as client,
        run(cluster, {"x": np.arange(9.0)[:, None]}, {"x": (1,)}) as ranks,
    ):
        job = client.submit({"large": client.array("x").apply(large, shape=(LENGTH,), dtype=float)})
        first, last = (job.results("large", start=start, timeout=PATIENCE_S) for start in (0, 7))
        ranks.put(8)
        with without_scheduler(cluster):
            gate.touch()
            assert next(last).value[0] == 7
            with pytest.raises(tailrace.ResultsMissed):
                next(first)
        cluster.restart_scheduler()
        ranks.put()
        assert next(last).value[0] == 8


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
