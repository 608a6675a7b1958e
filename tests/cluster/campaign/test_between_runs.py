"""What a recipe does between two runs, and what it says of the run that it goes on from."""

import time
from concurrent.futures import ThreadPoolExecutor
from itertools import islice

import numpy as np
import pytest

import tailrace
from tests.cluster.batch_jobs import bridge_at, put, simulate
from tests.cluster.campaign.test_adopting import no_job_is_left  # noqa: F401
from tests.cluster.campaign.test_coverage import count, results_of, submit
from tests.system import eventually


def test_the_wait_for_a_first_run_has_a_timeout(client):
    with pytest.raises(TimeoutError, match="had no new run"):
        submit(client, count).latest(timeout=0.1)


def test_a_replacement_that_raises_leaves_the_next_run_to_the_old_recipe(cluster, client):
    old = submit(client, count)
    results_of(cluster, old, range(2))
    eventually(lambda: client.status().run.state == "ended")
    new = submit(client, lambda u: u.mistyped, replace=True)
    assert [result.value for result in results_of(cluster, old, range(2, 4))] == [3, 4]
    with pytest.raises(tailrace.JobRefused, match="mistyped"):
        new.latest()


def test_a_replacement_that_starts_has_the_whole_next_run(cluster, client):
    old = submit(client, count)
    results_of(cluster, old, range(2))
    eventually(lambda: client.status().run.state == "ended")
    new = submit(client, lambda u: count(u) * 10, replace=True)
    assert [result.value for result in results_of(cluster, new, range(2, 4))] == [30, 40]
    assert [result.step for result in old.results("x", timeout=30)] == [0, 1]


@pytest.mark.parametrize("is_named", [False, True])
def test_the_first_value_names_a_parent_that_was_inferred(cluster, client, is_named):
    job = submit(client, count)
    (parent, _) = results_of(cluster, job, range(2))
    with bridge_at(cluster.address, 2, follows=parent.run if is_named else None) as bridge:
        put(bridge, range(2, 4))
        bridge.redistribute({"u": tailrace.Block((2,), (0,), (2,), "float64")})
        put(bridge, [4])
    first, *later = job.results("x", start=2, timeout=30).to_pandas().reason
    assert (f"takes run {parent.run} for its parent" in first, bool(first)) == (not is_named, not is_named)
    assert later == ["", ""]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 8010")
def test_a_restart_does_not_take_the_state_of_a_checkpoint_that_only_looks_like_its_own(cluster, client):
    """Its checkpoint is of a run with the base 100, which no cluster has seen."""
    job = submit(client, lambda u: tailrace.scan(lambda total, now: (total + now,) * 2, 0.0, u))
    simulate(cluster.address, range(2))
    (result,) = results_of(cluster, job, [2], base=100)
    assert (result.value, result.since) == (102, 2)


def test_an_average_sees_a_clock_that_goes_back_in_a_step_that_it_is_not_given(cluster, client):
    job = submit(client, lambda u: tailrace.time_average(u[::2]))
    times = [3.0, 4.0, 5.0, 0.0, 10.0]
    assert results_of(cluster, job, range(5), time=times.__getitem__)[-1].since == 4


@pytest.mark.parametrize(("unused_time", "since"), [(0.0, 4), (None, 0), (np.nan, 0), (-np.inf, 0)])
def test_only_a_finite_time_of_an_unused_step_ends_an_average_across_legs(
    cluster, client, unused_time, since
):
    job = submit(client, lambda u: tailrace.time_average(u[::2]))
    with bridge_at(cluster.address, 0) as bridge:
        for step, now in enumerate([13.0, 14.0, 15.0, unused_time, 20.0, 21.0, 22.0]):
            if step == 4:
                bridge.redistribute({"u": tailrace.Block((2,), (0,), (2,), "float64")})
            assert step % 2 or bridge.wait_for_analysis(60)
            bridge.put({"u": np.zeros(2)}, now).wait(60)
    results = list(islice(job.results("x", start=4, timeout=30), 2))
    assert [(result.step, result.since) for result in results] == [(4, since), (6, since)]
    assert ["went back at step 3" in result.reason for result in results] == [since == 4, False]


AT_THE_END, AT_THE_START, BEFORE_A_CHECKPOINT = (range(4), [4]), (range(3), [3, 4]), (range(5), [4])
"""The steps of a run and of its restart, named by where step 3 lies."""


def restarted(cluster, client, analysis, runs, unused_time, saved_in=None):
    """The result of step 4, of a job that asks only for even steps. So no other step sends its time."""

    def recipe(arrays):
        return {"x": analysis(arrays["u"][::2, 0])}

    job, times, parent = client.submit(recipe, "edge"), [3.0, 4.0, 5.0, unused_time, 7.0], None
    for steps in runs:
        if parent and saved_in:
            list(job.latest().results("x", timeout=30))
            job.save(saved_in)
            job.cancel()
            job = client.submit(recipe, "edge", resume=saved_in)
        with bridge_at(cluster.address, steps[0], follows=parent) as bridge:
            for step in steps:
                assert step % 2 or bridge.wait_for_analysis(60)
                bridge.put({"u": np.zeros(2)}, times[step], checkpoint=step == runs[1][0] - 1).wait(60)
        parent = bridge.id
    (result,) = job.latest().results("x", timeout=30)
    return result


@pytest.mark.parametrize(("unused_time", "since"), [(0.0, 4), (6.0, 0)])
@pytest.mark.parametrize("is_saved", [False, True])
@pytest.mark.parametrize("runs", [AT_THE_END, AT_THE_START, BEFORE_A_CHECKPOINT])
def test_an_average_sees_a_clock_that_goes_back_in_a_step_that_it_is_not_given_at_a_restart(
    cluster, client, tmp_path, runs, is_saved, unused_time, since
):
    result = restarted(cluster, client, tailrace.time_average, runs, unused_time, is_saved and tmp_path)
    assert (result.step, result.since, "went back at step 3" in result.reason) == (4, since, since == 4)


@pytest.mark.parametrize(
    ("runs", "unused_time", "status"),
    [
        (AT_THE_START, 6.0, "ok"),
        (AT_THE_START, 0.0, "failed"),
        pytest.param(
            *(AT_THE_END, 0.0, "failed"),
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 8013"),
        ),
    ],
)
def test_a_derivative_sees_such_a_clock_too(cluster, client, runs, unused_time, status):
    assert restarted(cluster, client, tailrace.derivative, runs, unused_time).status == status


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 8023")
def test_a_cancel_of_the_old_job_before_its_replacement_starts_costs_no_step(cluster, client, tmp_path):
    def once_it_may(u):
        (tmp_path / "compiling").touch()
        while not (tmp_path / "go").exists():
            time.sleep(0.01)
        return count(u) * 10

    old = submit(client, count)
    with bridge_at(cluster.address, 0) as bridge, ThreadPoolExecutor() as threads:
        put(bridge, range(2))
        submitting = threads.submit(submit, client, once_it_may, replace=True)
        eventually((tmp_path / "compiling").exists)
        old.cancel()
        verdicts = [bridge.put({"u": np.zeros(2)}).wait(60) for _ in range(2)]
        (tmp_path / "go").touch()
        new = submitting.result()
        for _ in range(100):
            bridge.wait_for_analysis(60)
            verdicts.append(bridge.put({"u": np.zeros(2)}).wait(60))
    assert list(new.latest().results("x", timeout=30))[-1].value == 10 * (2 + verdicts.count("accepted"))
