"""A client submits again when the scheduler has dropped a job through no fault of the analyst's."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import pytest

import tailrace
from tailrace.client import deadlines, peeks, submission
from tailrace.errors import ClusterError
from tailrace.protocol.wire import messages as m
from tests.cluster.batch_jobs import bridge_at
from tests.cluster.commands import one_rank
from tests.system import eventually


def test_a_job_that_only_a_replaced_scheduler_took_is_submitted_again(cluster, client, monkeypatch):
    async def taken_and_lost(*_):
        monkeypatch.undo()
        return m.Reply()

    with one_rank(cluster.address) as put:
        monkeypatch.setattr(submission, "submit", taken_and_lost)
        job = client.submit({"top": client.array("phi").max(axis=(1, 2))})
        put(7)
        assert next(job.results("top", timeout=30)).value == 7


def test_a_peek_outlasts_a_cut_between_its_client_and_the_scheduler(cluster, client, monkeypatch):
    seen = set()

    def peeks_so_far():
        seen.update(job.id for job in client._placement().running())
        return len(seen)

    def has_answer_after_a_step():
        if bridge.wait_for_analysis(0.1):  # No job is left once the peek has its answer.
            bridge.put({"u": np.full(2, 7.0)})
        return peek.done()

    monkeypatch.setattr(peeks, "RENEW_S", 600)  # No renewal reaches the scheduler.
    with bridge_at(cluster.address, 0) as bridge, ThreadPoolExecutor(1) as thread:
        peek = thread.submit(client.peek, client.array("u").max(axis=1), 60)
        eventually(peeks_so_far)
        monkeypatch.undo()
        eventually(lambda: peeks_so_far() == 2 or peek.done())
        assert not peek.done()
        eventually(has_answer_after_a_step)  # The first steps may come before the new job starts.
        assert peek.result() == 7


def test_a_dropped_peek_says_so_and_keeps_the_timeout_that_it_was_given(cluster, client, monkeypatch, caplog):
    def dropped(*_):
        monkeypatch.setattr(peeks, "first_value", first_value)
        raise ClusterError("the cluster no longer retains the job")

    first_value = peeks.first_value
    monkeypatch.setattr(peeks, "first_value", dropped)
    monkeypatch.setattr(peeks, "was_dropped", lambda *_: True)
    with one_rank(cluster.address), pytest.raises(TimeoutError, match=r"no value within 0\.5 s"):
        client.peek(client.array("phi").max(axis=(1, 2)), 0.5)
    assert "the peek is submitted again" in caplog.text


def highest(arrays):
    return {"top": arrays["phi"].max(axis=(1, 2))}


def test_a_recipe_goes_on_if_its_replacements_analyst_leaves_during_the_upload(cluster, client, monkeypatch):
    async def interrupted(directory, pipeline, _):
        if pipeline in directory.placement.pipelines():
            raise InterruptedError

    with one_rank(cluster.address) as put:
        recipe = client.submit(highest, name="edge")
        put(1)
        large = client.array("phi")[:, 0, :1] * np.random.default_rng(0).random(1_000_000)
        monkeypatch.setattr(submission, "_upload", interrupted)
        with tailrace.Client(cluster.address) as other, pytest.raises(InterruptedError):
            other.submit({"top": large.max(axis=1)}, name="edge", replace=True)
        eventually(lambda: len(client._placement().running()) == 1)
        eventually(lambda: recipe.present_listing().is_active)
        recipe.cancel()


def test_a_client_waits_for_a_new_scheduler_to_learn_the_jobs_and_never_goes_by_its_old_news():
    with (
        tailrace.LocalCluster(2) as cluster,
        tailrace.Client(cluster.address) as client,
        tailrace.Client(cluster.address) as idle,
    ):
        idle.jobs()
        client.submit(highest, name="edge")
        stores = [worker.pids[0] for worker in cluster.workers]
        try:
            for pid in stores:
                os.kill(pid, signal.SIGSTOP)
            cluster.restart_scheduler()
            with deadlines.within(1), pytest.raises(TimeoutError):
                idle.job("edge")
        finally:
            for pid in stores:
                os.kill(pid, signal.SIGCONT)
        assert idle.job("edge").name == "edge"


def stall(gate, value):
    while not gate.exists():
        time.sleep(0.01)
    return value


def count_of(phi):
    return tailrace.scan(lambda n, x: (n + x,) * 2, 0.0, phi[:, 0, 0])


def counting(gate, arrays):
    phi = arrays["phi"]
    held = phi[:, 0, 1].apply(partial(stall, gate), shape=(), dtype=float)
    return {"count": count_of(phi), "held": held}


def test_a_peek_borrows_from_a_replaced_job_for_its_last_steps_and_then_from_the_next(
    cluster, client, tmp_path
):
    def peek():
        """Returns the pipeline that it asks first, once its value has been checked."""
        value = thread.submit(client.peek, np.stack([phi.time, count_of(phi)], axis=1), 60)
        (job,) = eventually(lambda: [job for job in client._placement().running() if job.is_peek])
        eventually(lambda: steps.append(put(1)) or value.done())
        step, count = value.result()
        assert count == steps.index(step) + 1
        return job.pipelines[0].lender

    gate = tmp_path / "gate"
    with one_rank(cluster.address) as put, ThreadPoolExecutor(1) as thread:
        client.submit(partial(counting, gate), name="count")
        phi, steps = client.array("phi"), [put(1)]
        (old,) = (job.by_name()["count"].id for job in client._placement().fed() if job.name == "count")
        new = client.submit(lambda arrays: {"count": count_of(arrays["phi"])}, name="count", replace=True)
        try:
            assert peek() == old
            gate.touch()
            first = client.status().jobs[-1].first_step
            eventually(lambda: steps.append(put(1)) or steps[-1] > first)
            peek()
        finally:
            gate.touch()
            new.cancel()
