"""The bridge inside programs that hold the GIL, never rest, fork, or are interrupted."""

import ctypes
import os
import signal
import subprocess
import sys
import time
from unittest import mock

import numpy as np
import pytest

import tailrace
from tailrace.bridge.arrays.cutting import Cut
from tests.cluster.playing import published, run, values
from tests.system import sums_on_workers

HOST = """
import os, signal, sys, time, numpy, tailrace
{before}
bridge = tailrace.Bridge(sys.argv[1], rank=0, size=1, arrays=dict(x=tailrace.Block([2], [0], [2], "float64")))
assert bridge.wait_for_analysis(30)
assert bridge.put(dict(x=numpy.ones(2))).wait(30) == "accepted"
{after}
"""


def lone_rank(cluster, length, **options):
    block = tailrace.Block([length], [0], [length], "float32")
    bridge = tailrace.Bridge(cluster.address, rank=0, size=1, arrays={"x": block}, **options)
    return bridge, {"x": np.ones(length, "float32")}


@sums_on_workers()
def summed(client):
    return client.submit({"sum": client.array("x", timeout=30).sum(axis=1)})


def test_halves_on_every_step_and_the_whole_on_some(cluster, client):
    field = np.arange(4000.0, dtype="float32").reshape(4, 1000)
    with run(cluster, {"x": field}, {"x": (1,)}) as ranks:
        x = client.array("x")
        job = client.submit(
            {"all": x[::2].sum(axis=1), "left": x[:, :500].sum(axis=1), "right": x[:, 500:].sum(axis=1)}
        )
        assert ranks.put(4) == [4000] * 4
    assert {name: values(results) for name, results in published(job).items()} == {
        "all": list(field[::2].sum(axis=1)),
        "left": list(field[:, :500].sum(axis=1)),
        "right": list(field[:, 500:].sum(axis=1)),
    }


def test_a_large_job_after_a_small_one_starts_soon_and_within_buffer_bytes(cluster, client):
    bridge, arrays = lone_rank(
        cluster, 250_000, buffer_bytes=4_000_160
    )  # Four times the array and the probe.
    with bridge:
        x = client.array("x")
        client.submit({"probe": x[:, :10].sum(axis=1)})
        assert bridge.wait_for_analysis(30)
        job = summed(client)
        with pytest.raises(tailrace.JobRefused, match="could start at step"):
            client.submit({"start": x[:2].sum(axis=1)})
        for _ in range(8):
            assert bridge.wait_for_analysis(30)
            assert bridge.put(arrays).wait(30) == "accepted"
            assert bridge.statistics().buffer_bytes <= 4_000_160
    assert values(published(job)["sum"])[-4:] == [250_000] * 4


def test_static_arrays_that_put_could_not_copy_in_time_are_refused_at_once(tmp_path):
    mesh = tailrace.Block([10**8], [0], [10**8], "float32", static=True)
    with pytest.raises(ValueError, match=r"needs a put_timeout of 0\.8 s"):
        tailrace.Bridge(tmp_path / "absent.json", rank=0, size=1, arrays={"mesh": mesh})


@pytest.mark.usefixtures("patient_bridges")
def test_a_solver_that_holds_the_gil_between_puts_gets_its_steps_through(cluster, client):
    bridge, arrays = lone_rank(cluster, 2_000_000, put_timeout=10)
    with bridge:
        summed(client)
        assert bridge.wait_for_analysis(30)
        for _ in range(16):
            ctypes.PyDLL(None).usleep(400_000)
            bridge.put(arrays, wait=False)
    assert bridge.close().accepted >= 13


def test_puts_with_no_pause_between_them_leave_the_background_thread_its_turn(cluster, client):
    bridge, arrays = lone_rank(cluster, 1000)
    with bridge:
        job = summed(client)
        assert bridge.wait_for_analysis(30)
        accepted, give_up_at = 0, time.monotonic() + 60
        while accepted < 200:  # Several times what can be admitted ahead, so votes must go on meanwhile.
            assert time.monotonic() < give_up_at, bridge.statistics()
            last = [bridge.put(arrays, wait=False) for _ in range(100)][-1]
            accepted = bridge.statistics().accepted
    summary = bridge.close()
    assert (summary.accepted + summary.skipped, summary.undelivered) == (last.step + 1, [])
    used = [result.value for result in job.results("sum", timeout=30) if result.status != "skipped"]
    assert used == [1000] * summary.accepted


def test_an_interrupt_inside_put_costs_that_step_alone(cluster, client):
    bridge, arrays = lone_rank(cluster, 10)
    with bridge:
        job = summed(client)
        assert bridge.wait_for_analysis(30)
        with mock.patch.object(Cut, "fill", side_effect=KeyboardInterrupt), pytest.raises(KeyboardInterrupt):
            bridge.put(arrays)
        assert bridge.wait_for_analysis(30)
        bridge.put(arrays)
        results = job.results("sum", timeout=30)
        assert [next(results).status for _ in range(2)] == ["lost", "ok"]
    assert bridge.close().undelivered == [0]
    assert list(results) == []


LENGTH, JOBS, FIRST_STEP = 1_000_000, 8, 14


@pytest.mark.usefixtures("patient_bridges")
@sums_on_workers()
def test_jobs_that_begin_late_skip_no_step_while_the_solver_holds_the_gil(cluster, client):
    field = np.ones(LENGTH)
    blocks = {
        name: tailrace.Block([LENGTH], [0], [LENGTH], "float64", static=name == "mesh")
        for name in ("x", "mesh")
    }
    with tailrace.Bridge(cluster.address, rank=0, size=1, arrays=blocks) as bridge:
        x, mesh = client.array("x", timeout=30), client.array("mesh")
        client.submit({"sum": x.sum(axis=1)}, name="top", priority=1)
        late = x[FIRST_STEP:] * mesh
        jobs = [client.submit({"sum": late[:, n * 1000 :].sum(axis=1)}, name=f"job{n}") for n in range(JOBS)]
        assert bridge.wait_for_analysis(30)
        for step in range(FIRST_STEP + JOBS):
            bridge.put({"x": field} if step else {"x": field, "mesh": field})
            ctypes.PyDLL(None).usleep(300_000)
    assert [result.status for result in jobs[-1].results("sum", timeout=30)] == ["ok"] * JOBS


@pytest.mark.parametrize(
    ("before", "after"),
    [
        ("", "if os.fork(): os.kill(os.getpid(), signal.SIGKILL)\ntime.sleep(120)"),
        ("os.sched_setscheduler = lambda *_: os.close(-1)", "bridge.close()"),
    ],
    ids=["killed while its child lives on", "no say in its scheduling"],
)
def test_a_run_delivers_and_ends_with_its_host(before, after):
    with tailrace.LocalCluster(1, rank_timeout=1) as cluster, tailrace.Client(cluster.address) as client:
        program = HOST.format(before=before, after=after)
        with subprocess.Popen([sys.executable, "-c", program, cluster.address], process_group=0) as host:
            try:
                assert [result.value for result in summed(client).results("sum", timeout=20)] == [2]
            finally:
                os.killpg(host.pid, signal.SIGKILL)
