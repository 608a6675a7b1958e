"""Saved: every accepted chunk is used exactly once, whatever one node does."""

import signal
import time

import numpy as np
import psutil
import pytest

import tailrace
from tests.checker.field import Field
from tests.promises.harness.company import Company
from tests.promises.harness.faults import CUTS, SIGNALS
from tests.promises.harness.processes import paused, send
from tests.promises.harness.run import Run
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


def test_the_scheduler_is_restarted_amid_a_recovery(running):
    cluster, run = running()
    cluster.workers[0].kill()
    cluster.scheduler.kill()
    cluster.restart_scheduler()
    run.repaired(2)
    run.finish()
