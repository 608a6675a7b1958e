"""A client submits again when the scheduler has dropped a job through no fault of the analyst's."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import tailrace
from tailrace.client import deadlines, peeks, submission
from tailrace.errors import ClusterError
from tailrace.protocol.wire import messages as m
from tests.cluster.commands import one_rank
from tests.system import eventually


def test_a_job_that_only_a_replaced_scheduler_took_is_submitted_again(cluster, client, monkeypatch):
    async def taken_and_lost(*_):
        monkeypatch.undo()
        return m.Answer()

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

    monkeypatch.setattr(peeks, "RENEW_S", 600)  # No renewal reaches the scheduler.
    with one_rank(cluster.address) as put, ThreadPoolExecutor(1) as thread:
        peek = thread.submit(client.peek, client.array("phi").max(axis=(1, 2)), 60)
        eventually(peeks_so_far)
        monkeypatch.undo()
        eventually(lambda: peeks_so_far() == 2 or peek.done())
        assert not peek.done()
        eventually(lambda: put(7) and peek.done())  # The first steps may come before the new job starts.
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
        eventually(lambda: recipe.campaign().is_active)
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
