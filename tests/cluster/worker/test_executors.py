"""Analyses that strain a worker: by their memory, by their results, or by starting processes."""

import os
import signal
import time
from contextlib import suppress
from pathlib import Path

import dask.array as da
import numpy as np
import pytest

import tailrace
from tailrace.protocol import pythons
from tests.cluster.batch_jobs import bridge_at, put
from tests.cluster.playing import published, run, values
from tests.system import eventually

LIMIT_BYTES = 400_000_000


@pytest.fixture(scope="module")
def cluster():
    with tailrace.LocalCluster(workers=4, memory_limit=LIMIT_BYTES) as cluster:
        yield cluster


def ones(length):
    return {"x": np.broadcast_to(np.float32(1), (100, length))}


def test_an_analysis_that_gathers_works_off_a_backlog_within_the_memory_limit(cluster, client, tmp_path):
    gate = tmp_path / "gate"

    def held_up(whole):
        while whole.size > 1 and not gate.exists():
            time.sleep(0.05)
        return whole

    def gather(a):
        large = a.map_blocks(np.repeat, 750_000, chunks=(750_000,), dtype=a.dtype)
        return large.rechunk(-1).map_blocks(held_up, dtype=a.dtype).sum()

    with run(cluster, ones(4), {"x": (4,)}) as ranks:
        job = client.submit({"sum": client.array("x").map(gather)}, deadline=60)
        ranks.put(40)
        time.sleep(1)  # Time for the other workers to run ahead, if they may.
        assert max(worker.memory_bytes for worker in client.status().workers) < LIMIT_BYTES
        gate.touch()
    assert values(published(job)["sum"]) == [3_000_000] * 40


def test_the_results_of_stopped_jobs_give_way_oldest_first(cluster, client):
    jobs = []
    with run(cluster, ones(1_000_000), {"x": (1,)}) as ranks:
        for _ in range(10):
            jobs.append(client.submit({"field": client.array("x") * 2}))
            ranks.put(6)
            next(jobs[-1].results("field", start=ranks.step - 1, timeout=30))
            jobs[-1].cancel()

    def is_readable(job):
        with suppress(tailrace.ResultsMissed):
            return next(job.results("field", start=-1, timeout=30), None) is not None
        return False

    readable = [is_readable(job) for job in jobs]
    assert readable[-1]
    assert not readable[0]


@pytest.mark.parametrize(
    ("misdeed", "cause"),
    [
        (lambda: os.system("sleep 120"), "overran its deadline"),
        (lambda: os._exit(os.system("sleep 120 &") + 3), "exited with status 3"),
        (lambda: os.kill(os.getpid(), signal.SIGRTMIN + 3), "Real-time signal 3"),
    ],
    ids=["waits for a child", "leaves a child behind", "dies of a nameless signal"],
)
def test_however_an_executor_ends_only_its_step_fails(cluster, client, misdeed, cause):
    def bad_on_sevens(block):
        if (block == 7).any():
            misdeed()
        return block

    with run(cluster, {"x": np.array([[5.0], [7.0], [9.0]])}, {"x": (1,)}) as ranks:
        doomed = client.array("x").map_blocks(bad_on_sevens, dtype="float64").sum(axis=1)
        job = client.submit({"sum": doomed}, deadline=2)
        ranks.put(3)
    results = published(job)["sum"]
    assert [(result.status, result.value) for result in results] == [("ok", 5), ("failed", None), ("ok", 9)]
    assert cause in results[1].reason


def test_state_that_a_failed_step_overwrote_is_not_built_on(cluster, client):
    def add_in_place(total, block):
        total += block
        if block[0, 0] in (3, 4, 7):
            raise ValueError("too late")
        return total

    def accumulate(total, step):
        total = da.map_blocks(add_in_place, total, step, meta=step._meta)
        return total, total.mean()

    steps = np.arange(10.0)[:, None, None] + np.zeros((4, 1 << 17))
    steps[:, 1:, 0] = -1  # Only the first rank's task fails.
    with run(cluster, {"x": steps}, {"x": (4,)}) as ranks:
        job = client.submit({"mean": tailrace.scan(accumulate, da.zeros_like, client.array("x"))})
        ranks.put(len(steps))
    results = published(job)["mean"]
    assert [result.step for result in results if result.status == "failed"] == [3, 4, 7]
    expected = np.delete(steps, [3, 4, 7], axis=0).mean(axis=(1, 2)).cumsum()
    np.testing.assert_allclose([result.value for result in results if result.status == "ok"], expected)


def test_no_two_executors_draw_the_same_numbers(cluster, client):
    with run(cluster, ones(4), {"x": (4,)}) as ranks:
        noise = client.array("x").map_blocks(lambda block: np.random.random(block.shape))
        jobs = [client.submit({"noise": noise}) for _ in range(2)]  # Within a job it would be drawn once.
        ranks.put(3)
    assert len(np.unique([values(published(job)["noise"]) for job in jobs])) == 2 * 3 * 4


def test_only_a_job_with_bytecode_needs_the_workers_python(cluster, client, monkeypatch):
    workers_python = pythons.VERSION
    monkeypatch.setattr(pythons, "VERSION", "3.99")
    with run(cluster, ones(4), {"x": (4,)}) as ranks:
        x = client.array("x")
        with pytest.raises(tailrace.JobRefused, match=f"Python 3.99, which Python {workers_python} cannot"):
            client.submit({"own": x.map_blocks(lambda block: 2 * block + 1)})
        job = client.submit({"sum": (2 * x + 1).sum(axis=1), "alert": tailrace.alert(x, above=5)})
        ranks.put(1)
    assert values(published(job)["sum"]) == [12]


LAG_LIMIT_BYTES = 1_000_000_000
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
        tailrace.LocalCluster(2, memory_limit=LAG_LIMIT_BYTES) as cluster,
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
    assert peak_bytes <= LAG_LIMIT_BYTES


SHARED_LIMIT_BYTES = 600_000_000


def hungry(step):
    held = np.ones(100_000_000 // 8)
    time.sleep(1.3)
    return step.sum() * held[0]


def test_eight_analyses_that_each_fit_do_not_take_a_worker_past_its_limit():
    with (
        tailrace.LocalCluster(1, memory_limit=SHARED_LIMIT_BYTES) as cluster,
        tailrace.Client(cluster.address) as client,
        bridge_at(cluster.address, 0) as bridge,
    ):
        u = client.array("u")
        job = client.submit({f"h{n}": (u + n).apply(hungry, shape=(), dtype=float) for n in range(8)})
        put(bridge, [0, 1])  # The peaks are unknown on the first step, and known on the second.

        def is_done():
            assert client.status().workers[0].memory_bytes <= SHARED_LIMIT_BYTES
            return all(
                [result.status for result in job.results(name).so_far()] == ["ok"] * 2
                for name in job.analyses
            )

        eventually(is_done)


def test_a_costly_analysis_stands_behind_a_cheap_one_only_while_that_runs(cluster, client):
    def niceness(block):
        until = time.thread_time() + 0.02
        while block.size and time.thread_time() < until:
            pass
        return 0 * block + os.getpriority(os.PRIO_PROCESS, 0)

    with run(cluster, ones(4), {"x": (4,)}) as ranks:
        x = client.array("x")
        costly = client.submit({"nice": x.map_blocks(niceness, dtype="float32").max(axis=1)})
        results = costly.results("nice", timeout=60)

        def comes_to(wanted):
            for _ in range(30):
                ranks.put(1)
                if wanted(next(results).value):
                    return True
                time.sleep(0.1)
            return False

        usual = min(19, os.getpriority(os.PRIO_PROCESS, 0) + 2)
        assert comes_to(lambda nice: nice == usual)
        cheap = client.submit({"sum": x.sum(axis=1)})
        assert comes_to(lambda nice: nice == min(19, usual + 10))
        cheap.cancel()
        assert comes_to(lambda nice: nice == usual)
