"""Bounded: put returns in time, and under overload everybody sees the same steps skipped."""

import ctypes
import resource
import signal
import socket
import statistics
import time
from contextlib import nullcontext

import numpy as np
import pytest

import tailrace
from tests.checker import logs
from tests.promises.harness.processes import send
from tests.promises.harness.run import PERIOD_S, Run, assert_kept
from tests.system import PATIENCE_S, eventually, sums_on_workers

PR_SET_THP_DISABLE = 41


def assert_full_speed(record, steps: slice):
    for log in record.ranks:
        assert (
            statistics.mean(put.stall_s - put.queued_s for put in log.puts[steps]) < record.put_timeout_s / 4
        )


def test_overload_skips_whole_steps_for_everybody(running):
    def dawdle(block):
        time.sleep(4 * PERIOD_S)
        return block

    cluster, run = running()
    with tailrace.Client(cluster.address) as client:
        client.submit({"slow": client.array("phi")[:, :1].map_blocks(dawdle).sum(axis=(1, 2))})
    first = run.steps_put()
    eventually(lambda: run.steps_put() > first + 100, "100 steps")
    run.flows()
    record = run.finish()
    assert {put.final for put in record.ranks[0].puts[first + 50 :]} == {"accepted", "skipped"}


@pytest.mark.parametrize("where", [sums_on_workers, nullcontext])
def test_put_never_waits_for_fresh_memory(stack, where):
    """Counts page faults, since a page is slow to come only on a machine that is short of them."""
    stack.enter_context(where())
    prctl = ctypes.CDLL(None).prctl
    assert prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0) == 0
    stack.callback(prctl, PR_SET_THP_DISABLE, 0, 0, 0, 0)
    values = np.ones((40, 1 << 18), "float32")
    blocks = {
        name: tailrace.Block(values.shape, (0, 0), values.shape, "f4", static=name == "m") for name in "xm"
    }
    cluster = stack.enter_context(tailrace.LocalCluster(workers=2))
    bridge = stack.enter_context(tailrace.Bridge(cluster.address, rank=0, size=1, arrays=blocks))
    client = stack.enter_context(tailrace.Client(cluster.address))
    x, mesh = client.array("x"), client.array("m")
    client.submit({"top": x[:, :1].max(axis=(1, 2))})
    faults = []
    for rows in (1, 3, 17, 40):
        job = client.submit({"sum": (x[::2, :rows] * mesh[:rows]).sum(axis=(1, 2), dtype="f8")})
        first_step = eventually(
            lambda: [entry.first_step for entry in client.status().jobs[-1:] if entry.state == "running"]
        )[0]
        for _ in range(max(0, first_step - len(faults)) + 10):
            assert bridge.wait_for_analysis(PATIENCE_S)
            before = resource.getrusage(resource.RUSAGE_THREAD).ru_minflt
            bridge.put({"x": values, "m": values}, wait=False)
            faults.append(resource.getrusage(resource.RUSAGE_THREAD).ru_minflt - before)
        assert next(job.results("sum", timeout=PATIENCE_S)).value == values[:rows].size
    assert max(faults) < values[0].nbytes // resource.getpagesize() // 2, faults


@pytest.mark.parametrize("absence", ["no contact file", "refuses", "says nothing"])
def test_without_a_cluster_every_step_is_skipped(stack, tmp_path, monkeypatch, absence):
    monkeypatch.setenv("TAILRACE_TOKEN", "secret")
    server = stack.enter_context(socket.socket())
    server.bind(("127.0.0.1", 0))
    if absence == "says nothing":
        server.listen()
    address = (
        tmp_path / "contact" if absence == "no contact file" else f"tcp://127.0.0.1:{server.getsockname()[1]}"
    )
    run = stack.enter_context(Run(address, tmp_path / "run"))
    run.start_ranks("--steps", 20, "--patience", 0.1, "--close-timeout", 1, "--wait", "always", period_s=0.01)
    assert not any(process.wait() for process in run.simulation)
    _, record = logs.load([run.out])
    assert_kept(record, {})
    assert all([put.returned for put in log.puts] == ["skipped"] * 20 for log in record.ranks)
    assert_full_speed(record, slice(None))


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
def test_the_simulation_goes_on_when_the_cluster_vanishes(stack, running, number):
    cluster, run = running("--close-timeout", 1, "--wait", "always", workers=2)
    pids = [pid for process in (cluster.scheduler, *cluster.workers) for pid in process.pids]
    stack.callback(send, signal.SIGCONT, pids)
    send(number, pids)
    first = run.steps_put()
    eventually(lambda: run.steps_put() > first + 50, "50 steps")
    run.stop_ranks()
    _, record = logs.load([run.out])
    assert_kept(logs.Record(record.ranks, []), {}, undelivered=True)
    assert_full_speed(record, slice(first, None))
    assert not any(put.final == "accepted" for log in record.ranks for put in log.puts[first + 1 :])
