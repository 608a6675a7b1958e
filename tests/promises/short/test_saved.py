"""Saved: every accepted chunk is used exactly once, whatever one node does."""

import os
import signal
import subprocess
import sys
import time

import numpy as np
import psutil
import pytest

import tailrace
from tests.checker import logs
from tests.checker.field import Field
from tests.promises.harness.company import Company
from tests.promises.harness.faults import CUTS, SIGNALS
from tests.promises.harness.processes import Python, paused, send
from tests.promises.harness.run import Run, is_whole
from tests.promises.harness.site import Site
from tests.system import eventually


def test_every_worker_is_killed_and_replaced_in_turn(running):
    cluster, run = running()
    for worker in list(cluster.workers):
        worker.kill()
        run.repaired(2)
        cluster.add_worker()
        run.repaired(3)
    run.shows(
        lambda status: all(w.ranks and w.received_bytes for w in status.workers if w.state == "serving"),
        "that every new worker has a share of the load",
    )
    run.finish()


def test_a_job_with_a_large_constant_outlives_every_process_in_turn(stack, tmp_path):
    cluster = stack.enter_context(tailrace.LocalCluster(workers=2))
    company = stack.enter_context(Company(cluster.address, tmp_path / "run", Field(4, 2_000_000, heavy=1)))
    noise = np.random.default_rng(0).integers(1, 100, company.field.shape).astype("float32")
    company.submit_total("total", company.phi * noise / noise)
    company.step("total")
    for worker in list(cluster.workers):
        cluster.add_worker()
        worker.kill()
        company.step("total")
        eventually(lambda: company.step("total") and company.client.status().state == "healthy", "repair")
    cluster.restart_scheduler()
    for _ in range(3):
        company.step("total")
    company.finish()


def test_stores_are_killed_down_to_the_last(running):
    cluster, run = running("--wait", "never")
    for left, worker in zip((2, 1), list(cluster.workers), strict=False):
        send(signal.SIGKILL, worker.pids[:1])
        run.repaired(left)
    run.finish()


def test_a_worker_dies_holding_accepted_steps_that_it_has_not_used(running):
    cluster, run = running("--wait", "always")
    for left, worker in zip((2, 1), list(cluster.workers), strict=False):
        first = run.steps_put()
        with paused(worker.pids[1:]):
            eventually(lambda first=first: run.steps_put() > first + 5, "a backlog")
            worker.kill()
        run.repaired(left)
    run.finish()


@pytest.mark.parametrize("fault", SIGNALS)
def test_each_worker_in_turn_suffers(running, fault):
    cluster, run = running()
    for victim in range(3):
        with SIGNALS[fault](cluster, victim):
            run.flows()
        run.repaired(3)
    run.finish()


@pytest.mark.parametrize("fault", CUTS)
def test_a_worker_is_cut_off_and_comes_back(stack, network, tmp_path, fault):
    site = stack.enter_context(Site(tmp_path, ["a", "b", "c"], network))
    run = stack.enter_context(Run(site.address, tmp_path / "run", site.on))
    run.start(3)
    for victim in (0, 2):
        with CUTS[fault](site, victim):
            # Steps admitted before the cut may flow on for a while, and prove nothing.
            time.sleep(2.5)
            run.flows()
        run.repaired(3)
    run.finish()


def test_a_machine_with_two_workers_dies_amid_big_chunks(stack, tmp_path):
    site = stack.enter_context(Site(tmp_path, ["a", "a", "b", "b"]))
    run = stack.enter_context(Run(site.address, tmp_path / "run"))
    run.start(4, field=Field(size=8, chunk_bytes=1 << 20), period_s=0.1)
    send(signal.SIGKILL, site.workers[0].pids + site.workers[1].pids)
    run.repaired(2)
    run.finish()


def test_terminated_workers_hand_over_before_they_leave(running):
    cluster, run = running()
    for worker in cluster.workers[:2]:
        store = psutil.Process(worker.pids[0])
        store.terminate()
        eventually(
            lambda store=store: not store.is_running() or store.status() == "zombie", "the worker to exit"
        )
    run.repaired(1)
    run.finish()


def test_the_cluster_waits_for_last_copies_that_return(running):
    cluster, run = running()
    with paused(cluster.workers[0].pids + cluster.workers[1].pids):
        time.sleep(4)
    run.repaired(3)
    run.finish()


def test_the_scheduler_is_paused_then_restarted(running):
    cluster, run = running()
    with paused(cluster.scheduler.pids):
        time.sleep(3)
    run.repaired(3)
    cluster.scheduler.kill()
    time.sleep(1)
    cluster.restart_scheduler()
    run.repaired(3)
    run.finish()


@pytest.mark.parametrize("options", [(), ("--hold-gil", "--lend")], ids=["plain", "GIL held, buffers lent"])
def test_flipped_bits_cost_no_step_and_no_worker(network, stack, tmp_path, options):
    ready = tmp_path / "ready"
    stack.enter_context(Python("-m", "tests.promises.harness.flipping", ready, prefix=network.on("site")))
    eventually(ready.exists, "the proxy")
    cluster = Site(tmp_path, ["site"] * 3, network)
    cluster.scheduler_host = "site"
    stack.enter_context(cluster)
    run = stack.enter_context(Run(cluster.address, tmp_path / "run", lambda role: network.on("site")))
    run.start(3, *options, field=Field(size=6, chunk_bytes=128 << 10), period_s=0.1)
    before = run.shows(lambda status: is_whole(status, 3), "a whole cluster")
    counts = {worker.name: worker.damaged_frames for worker in before.workers}
    after = run.shows(
        lambda status: all(worker.damaged_frames > counts[worker.name] + 50 for worker in status.workers),
        "damage at every worker",
    )
    assert after.epoch == before.epoch
    run.flows()
    run.finish()


RANK = """
import ctypes, sys
import numpy as np
import tailrace
from tailrace.bridge import api
from tailrace.protocol.timeouts import TIMEOUTS

object.__setattr__(TIMEOUTS, "retry", 25)  # On a busy machine, one round trip may take this long.
api.CATCH_UP_S = api.FIRST_CATCH_UP_S = 5  # And the thread may wait this long for a core.
block = tailrace.Block((4,), (0,), (4,), "int64")
bridge = tailrace.Bridge(sys.argv[1], rank=0, size=1, arrays={"u": block}, put_timeout=10)
assert bridge.wait_for_analysis()
type(bridge._machine).is_connecting = False  # As on a slow link, the ordinary turn ends amid the handshake.
libc = ctypes.PyDLL(None)  # Its calls hold the GIL.
for step in range(100):
    libc.write(1, b"ready\\n", 6)
    libc.usleep(700_000)
    libc.getchar()
    bridge.put({"u": np.full(4, step)}, wait=False)
"""


def test_one_put_reaches_the_new_primary_and_sends_it_what_the_old_one_lost(stack):
    cluster = stack.enter_context(tailrace.LocalCluster(workers=3))
    client = stack.enter_context(tailrace.Client(cluster.address))
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    rank = stack.enter_context(subprocess.Popen([sys.executable, "-c", RANK, cluster.address], **pipes))
    stack.callback(rank.kill)
    results = client.submit({"sum": client.array("u").sum(axis=1)}).results("sum", timeout=30)
    rank.stdout.readline()

    def put():
        rank.stdin.write(b"x")
        rank.stdin.flush()
        rank.stdout.readline()

    for step in range(2):
        put()
        assert next(results).value == 4 * step
    (address,) = (worker.address for worker in client.status().workers if worker.ranks)
    primary = next(worker for worker in cluster.workers if worker.address == address)
    os.kill(primary.pids[0], signal.SIGSTOP)  # So the next step's piece dies with it.
    put()
    primary.kill()
    eventually(lambda: [worker.state for worker in client.status().workers] == ["serving"] * 2, "a failover")
    put()
    assert [next(results).value for _ in range(2)] == [8, 12]


def test_jobs_come_and_go_through_a_kill_and_a_restart(tmp_path):
    load = ("--ranks", 4, "--chunk-bytes", 4096, "--period", 0.1)
    faults = ("--seconds", 1, "--faults", "kill", "scheduler-restarted")
    with Python("-m", "tests.promises.soak", tmp_path / "run", *load, *faults, "--allow-queueing") as soak:
        assert soak.process.wait() == 0
    _, record = logs.load([tmp_path])
    assert any(visit.cancelled for visit in record.visits)


def test_the_scheduler_is_restarted_amid_a_recovery(running):
    cluster, run = running()
    cluster.workers[0].kill()
    cluster.scheduler.kill()
    cluster.restart_scheduler()
    run.repaired(2)
    run.finish()
