"""A job with sums changes nothing about the simulation's process."""

import ctypes
import subprocess
import sys
import threading
from itertools import islice, pairwise

import numpy as np
import pytest

import tailrace
from tailrace.bridge.arrays.cutting import Cut
from tailrace.bridge.state_machine import Rank
from tailrace.bridge.timing import StarvationDetector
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


def test_the_rank_votes_between_the_sums_of_a_burst_and_close_awaits_them_all(cluster, client, monkeypatch):
    events, add_sums, advance = [], Cut.add_sums, Rank.advance
    has_put = threading.Event()

    def summing(*given):
        assert has_put.wait(PATIENCE_S)
        events.append("sum")
        return add_sums(*given)

    monkeypatch.setattr(Cut, "add_sums", summing)
    monkeypatch.setattr(Rank, "advance", lambda *given: events.append("vote") or advance(*given))
    block = tailrace.Block((64, 1 << 15), (0, 0), (64, 1 << 15), "float64")
    with tailrace.Bridge(cluster.address, rank=0, size=1, arrays={"x": block}) as bridge:
        job = client.submit({"mean": client.array("x", timeout=PATIENCE_S).mean(axis=(1, 2))})
        eventually(lambda: {0, 1} <= set(bridge._machine._schedule.admitted))
        for step in range(2):
            bridge.put({"x": np.full(block.shape, float(step))}, wait=False)
        has_put.set()
    assert events.count("sum") == 2 and ("sum", "sum") not in pairwise(events)
    assert [result.value for result in islice(job.results("mean", start=0, timeout=PATIENCE_S), 2)] == [0, 1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 8207")
def test_a_higher_alert_does_not_wait_for_a_lower_jobs_sum(cluster, client, monkeypatch):
    had_tiles, add_sums = [], Cut.add_sums

    def summing(*given):
        had_tiles.append(bool((entry := bridge._machine.outbox.entries.get(0)) and entry.copies))
        return add_sums(*given)

    monkeypatch.setattr(Cut, "add_sums", summing)
    block = tailrace.Block((64, 1 << 15), (0, 0), (64, 1 << 15), "float64")
    with tailrace.Bridge(cluster.address, rank=0, size=1, arrays={"x": block}) as bridge:
        x = client.array("x", timeout=PATIENCE_S)
        client.submit({"hot": tailrace.alert(x, above=2)}, priority=1)
        client.submit({"mean": x.mean(axis=(1, 2))})
        assert bridge.wait_for_analysis(PATIENCE_S)
        bridge.put({"x": np.ones(block.shape)}, wait=False)
    assert had_tiles == [True]


def test_put_lets_the_thread_sum_if_the_solver_holds_the_gil_for_less_than_a_tick(
    cluster, client, monkeypatch
):
    """Each late waking counts as one for lack of the GIL, and no step is longer than a tick."""
    monkeypatch.setattr(StarvationDetector, "_read_times", lambda _: None)
    monkeypatch.setattr(StarvationDetector, "has_lacked_gil", False)
    block, turns = tailrace.Block((64, 1 << 13), (0, 0), (64, 1 << 13), "float64"), []
    field = np.ones(block.shape)
    with tailrace.Bridge(cluster.address, rank=0, size=1, arrays={"x": block}) as bridge:
        client.submit({"mean": client.array("x", timeout=PATIENCE_S).mean(axis=(1, 2))})
        assert bridge.wait_for_analysis(PATIENCE_S)
        assert bridge.put({"x": field}, wait=False).nbytes < field.nbytes
        catch_up = bridge._shell.catch_up
        monkeypatch.setattr(bridge._shell, "catch_up", lambda limit_s: turns.append(catch_up(limit_s)))
        for _ in range(20):
            ctypes.PyDLL(None).usleep(30_000)
            bridge.put({"x": field}, wait=False)
        assert turns
