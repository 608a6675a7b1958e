"""A job with sums changes nothing about the simulation's process."""

import ctypes
import subprocess
import sys
from collections import OrderedDict
from concurrent.futures import ThreadPoolExecutor
from itertools import islice

import numpy as np
import pytest

import tailrace
from tailrace.bridge.timing import StarvationDetector
from tailrace.simd import _native
from tests.system import PATIENCE_S, eventually

RANK = """
import sys
from pathlib import Path
import numpy as np
import tailrace

def code():
    lines = map(str.split, Path("/proc/self/maps").read_text().splitlines())
    return {(fields[0], *fields[5:]) for fields in lines if "x" in fields[1]}

field = np.ones((66, 130, 66))[1:-1, 1:-1, 1:-1]
block = tailrace.Block(field.shape, (0, 0, 0), field.shape, "float64")
with tailrace.Bridge(sys.argv[1], rank=0, size=1, arrays={"x": block}) as bridge:
    input()
    before = code()
    print(flush=True)
    for step in range(6):
        field[...] = step
        assert bridge.wait_for_analysis(float(sys.argv[2]))
        assert bridge.put({"x": field}, wait=False).nbytes < field.nbytes / 100
        field[...] = np.nan
assert code() == before, code() - before
"""


def test_a_rank_sums_without_mapping_any_code(cluster, client):
    command = [sys.executable, "-c", RANK, cluster.address, str(PATIENCE_S)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as rank:
        try:
            x = client.array("x", timeout=PATIENCE_S)
            rank.stdin.write(b"\n")
            rank.stdout.readline()
            job = client.submit({"mean": (x * np.arange(64)).mean(axis=(2, 3))})
            assert rank.wait(2 * PATIENCE_S) == 0
        finally:
            rank.kill()
    for step, result in enumerate(islice(job.results("mean", start=0, timeout=PATIENCE_S), 6)):
        assert result.value == pytest.approx(np.full(64, 31.5 * step))


BLOCK = tailrace.Block((64, 1 << 13), (0, 0), (64, 1 << 13), "float64")


@pytest.fixture
def withheld(monkeypatch):
    """It gets the tasks of the lowest priority, in place of the thread. Only a plain dict would bypass it."""
    tasks, start_tasks = [], _native.start_tasks

    def start_all_but_the_last(given, delay_s):
        tasks.append(given[-1])
        start_tasks(given[:-1], delay_s)

    monkeypatch.setattr(_native, "start_tasks", start_all_but_the_last)
    return lambda: (monkeypatch.undo(), start_tasks(tuple(tasks), 0))


def values_of(job, name, count):
    return [result.value for result in islice(job.results(name, start=0, timeout=PATIENCE_S), count)]


@pytest.mark.parametrize(
    "higher",
    [
        pytest.param(lambda x: tailrace.alert(x, above=9)["peak"], id="an alert"),
        pytest.param(lambda x: x.mean(axis=1)[:, 5], id="a sum"),
        pytest.param(lambda x: x[:, 3, 5] + 0, id="an element that is cut from the sum's copy"),
    ],
)
def test_a_higher_job_does_not_wait_for_a_lower_jobs_sum(cluster, client, withheld, higher):
    with tailrace.Bridge(cluster.address, rank=0, size=1, arrays={"x": BLOCK}) as bridge:
        x = client.array("x", timeout=PATIENCE_S)
        urgent = client.submit({"urgent": higher(x)}, priority=1).results("urgent", timeout=PATIENCE_S)
        lower = client.submit({"mean": x.mean(axis=(1, 2))})
        for step in range(6):
            assert bridge.wait_for_analysis(PATIENCE_S)
            bridge.put(OrderedDict(x=np.full(BLOCK.shape, step + 1.0)))
            assert next(urgent).value == step + 1
        assert bridge.statistics().sent_bytes < 8 * np.prod(BLOCK.shape)
        withheld()
    assert values_of(lower, "mean", 2) == [1, 2]


def test_close_awaits_the_sums_of_a_burst(cluster, client, withheld):
    with tailrace.Bridge(cluster.address, rank=0, size=1, arrays={"x": BLOCK}) as bridge:
        job = client.submit({"mean": client.array("x", timeout=PATIENCE_S).mean(axis=(1, 2))})
        eventually(lambda: {0, 1} <= set(bridge._machine._schedule.admitted))
        for step in range(2):
            bridge.put(OrderedDict(x=np.full(BLOCK.shape, step + 1.0)), wait=False)
        with ThreadPoolExecutor(1) as pool:
            closing = pool.submit(bridge.close)
            eventually(lambda: bridge._machine.closing and not bridge._shell.postponed)
            withheld()
            assert (closing.result().accepted, closing.result().undelivered) == (2, [])
    assert values_of(job, "mean", 2) == [1, 2]


def test_a_rank_that_is_refused_a_thread_still_sums(cluster, client, monkeypatch):
    def refuse(_):
        raise BlockingIOError

    monkeypatch.setattr(_native, "start_thread", refuse)
    with tailrace.Bridge(cluster.address, rank=0, size=1, arrays={"x": BLOCK}) as bridge:
        job = client.submit({"mean": client.array("x", timeout=PATIENCE_S).mean(axis=(1, 2))})
        for step in range(4):
            assert bridge.wait_for_analysis(PATIENCE_S)
            assert bridge.put({"x": np.full(BLOCK.shape, step + 1.0)}).nbytes == 8
    assert values_of(job, "mean", 4) == [1, 2, 3, 4]


HOLDING_RANK = """
import ctypes, sys, time
import numpy as np
import tailrace
from tailrace.bridge.timing import StarvationDetector

# A rank that seems to lack the GIL does not rest, and a busy machine can make it seem so.
StarvationDetector.was_starved, StarvationDetector.has_lacked_gil = lambda *_: False, False
field = np.ones((64, 1 << 13))
block = tailrace.Block(field.shape, (0, 0), field.shape, "float64")
with tailrace.Bridge(sys.argv[1], rank=0, size=1, arrays={"x": block}) as bridge:
    step = -1
    while bridge._shortcut.began_at < 0:
        field[...] = step = step + 1
        assert bridge.wait_for_analysis(float(sys.argv[2]))
        while step > 1 and not any(ready.step == step for ready in bridge._shortcut.steps):
            time.sleep(0.001)
        bridge.put({"x": field}, wait=False)
    library = ctypes.PyDLL(None)
    library.write(1, b"%5d" % step, 5)
    library.getchar()
"""


def test_a_put_with_sums_runs_in_c_and_its_result_comes_while_the_solver_holds_the_gil(cluster, client):
    command = [sys.executable, "-c", HOLDING_RANK, cluster.address, str(PATIENCE_S)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as rank:
        try:
            job = client.submit({"mean": client.array("x", timeout=PATIENCE_S).mean(axis=(1, 2))})
            steps = int(rank.stdout.read(5)) + 1
            assert values_of(job, "mean", steps) == [*range(steps)]
            rank.stdin.close()
            assert rank.wait(2 * PATIENCE_S) == 0
        finally:
            rank.kill()


def test_put_lets_the_thread_vote_if_the_solver_holds_the_gil_for_less_than_the_switch_interval(
    cluster, client, monkeypatch
):
    """Each late waking counts as one for lack of the GIL, and every step as short."""
    monkeypatch.setattr(StarvationDetector, "_read_times", lambda _: None)
    monkeypatch.setattr(StarvationDetector, "has_lacked_gil", False)
    monkeypatch.setattr(sys, "getswitchinterval", lambda: PATIENCE_S)
    field, turns = np.ones(BLOCK.shape), []
    with tailrace.Bridge(cluster.address, rank=0, size=1, arrays={"x": BLOCK}) as bridge:
        client.submit({"mean": client.array("x", timeout=PATIENCE_S).mean(axis=(1, 2))})
        assert bridge.wait_for_analysis(PATIENCE_S)
        assert bridge.put({"x": field}, wait=False).nbytes < field.nbytes
        catch_up = bridge._shell.catch_up
        monkeypatch.setattr(bridge._shell, "catch_up", lambda limit_s: turns.append(catch_up(limit_s)))
        for _ in range(20):
            ctypes.PyDLL(None).usleep(30_000)
            bridge.put(OrderedDict(x=field), wait=False)
        assert turns
