"""A cluster that is given more than it can do. `benchmarks.overload` has the long, timed versions."""

import re
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import tailrace
from benchmarks import overload
from benchmarks.overload import TINY, small_run
from benchmarks.simulation import Pace
from benchmarks.workload import THRESHOLD, Field
from tests.cluster.commands import one_rank


def alert_only(x):
    return {"alert": tailrace.alert(x, above=THRESHOLD)}


def test_a_slow_analysis_costs_whole_steps_and_is_named():
    with small_run(Field(4, TINY, seed=1), analyses=overload.throttled_job(piece_s=0.025)) as run:
        phase = run.play(Pace([0.02] * 240))
    assert run.checker.errors == []
    assert any("modes" in reason for reason in phase.reasons)
    assert all(phase.reasons)
    overloaded = np.arange(phase.accepted.argmin(), len(phase.accepted))
    assert all(phase.accepted[half].any() for half in np.array_split(overloaded, 2))
    assert phase.accepted[overloaded[overloaded % 10 == 0]].any(), "every tenth step is starved"
    assert np.median(phase.delays_s("alert")) < np.median(phase.delays_s("modes"))


def test_admission_follows_a_change_of_pace():
    stretches = {"fast": [0.002] * 500, "slow": [0.5] * 4, "bursts": ([0.0] * 9 + [0.3]) * 3}
    figures = overload.pace(stretches, seed=2)
    assert figures["answers"]["first_wrong"] == []
    assert all(figures[name]["recovers_after"] is not None for name in stretches), figures


def test_a_reader_that_falls_behind_is_told_exactly_what_it_missed():
    """The worker has room for 45 MB of results, and each has 2 MB."""
    with tailrace.LocalCluster(1, memory_limit="1GB") as cluster, tailrace.Client(cluster.address) as client:
        with one_rank(cluster.address, (500, 500)) as put:
            neglected = client.submit({"all": client.array("phi")}).results("all", start=0, timeout=30)
            put(0)
            told, missed = [next(neglected).step], 0
            values = {put(value): value for value in range(1, 60)}
        while len(told) <= max(values):
            try:
                told.append((result := next(neglected)).step)
                assert result.step not in values or (result.value == values[result.step]).all()
            except tailrace.ResultsMissed as error:
                told += error.steps
                missed += len(error.steps)
    assert told == list(range(max(values) + 1))
    assert 0 < missed <= len(told) - 20


def test_a_job_that_cannot_fit_is_refused_with_the_figures():
    with small_run(Field(4, (64, 64, 64), seed=4), analyses=alert_only, memory_limit=2**30) as run:
        x = run.array
        with pytest.raises(tailrace.JobRefused) as refusal:
            run.client.submit({"change": (x - x.lag(2000)).max(axis=(1, 2, 3))})
        assert len(re.findall(r"\d\s*[kKMGT]i?B", str(refusal.value))) >= 2, "the need and the room"
        assert run.play(Pace([0.2] * 3)).accepted.all()
    assert run.checker.errors == []


def test_jobs_come_and_go_without_a_skip():
    def come_and_go():
        for number in range(10):
            job = run.client.submit({"top": run.array[:, number % 4 :].max(axis=(1, 2, 3))})
            assert next(job.results("top", timeout=30)).status == "ok"
            job.cancel()

    with small_run(Field(4, TINY, seed=5)) as run, ThreadPoolExecutor(1) as pool:
        visitor = pool.submit(come_and_go)
        while not visitor.done():
            assert run.play(Pace([0.2] * 10)).reasons == []
        visitor.result()
    assert run.checker.errors == []
