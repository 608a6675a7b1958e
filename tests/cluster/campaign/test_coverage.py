"""Every value says which steps its state lacks, through restarts and saves."""

import math
from dataclasses import replace

import numpy as np
import pytest

import tailrace
from tailrace.campaign import files
from tests.cluster.batch_jobs import bridge_at, put, simulate
from tests.cluster.campaign.test_adopting import no_job_is_left  # noqa: F401
from tests.reasons import without_parent
from tests.system import eventually


def count(x, **options):
    return tailrace.scan(lambda steps, _: (steps + 1,) * 2, 0, x, **options)


def submit(client, analysis, **options):
    def recipe(arrays):
        return {"x": analysis(arrays["u"][:, 0]), "every step": arrays["u"][:, 0]}

    return client.submit(recipe, "edge", **options)


def results_of(cluster, job, steps, **options):
    simulate(cluster.address, steps, **options)
    return [replace(own, reason=without_parent(own.reason)) for own in job.latest().results("x", timeout=30)]


def test_gaps_are_saved_with_the_state_and_a_rollback_undoes_them(cluster, client, tmp_path):
    job = submit(client, count)
    for steps in range(2), range(6, 8), range(9, 12):
        last = results_of(cluster, job, steps)[-1]
        job.save(tmp_path)
    assert (last.value, last.reason) == (7, "the value lacks steps from 2 to 5 and step 8")
    job.cancel()
    job = submit(client, count, resume=tmp_path)
    assert [result.reason for result in results_of(cluster, job, range(12, 14))] == [last.reason] * 2
    assert results_of(cluster, job, [8])[0].reason == "the value lacks steps from 2 to 5"
    assert results_of(cluster, job, [2])[0].reason == ""


def test_a_gap_takes_in_the_steps_in_which_a_scans_lag_fills_up_again(cluster, client):
    job = submit(client, lambda u: count(u - u.lag(3)))
    for steps in range(6), range(8, 10), range(10, 14):
        last = results_of(cluster, job, steps)[-1]
    assert (last.value, last.reason) == (6, "the value lacks steps from 6 to 10")


def test_a_longer_lag_under_a_version_leaves_a_gap(cluster, client):
    results_of(cluster, submit(client, lambda u: count(u - u.lag(1), version=1)), range(4))
    job = submit(client, lambda u: count(u - u.lag(2), version=1), replace=True)
    last = results_of(cluster, job, range(4, 8))[-1]
    assert (last.value, last.reason) == (5, "the value lacks steps from 4 to 5")


def test_a_second_gap_during_a_warm_up_does_not_hide_the_first(cluster, client):
    job = submit(client, lambda u: count(u).window(4).max(axis=1))
    for steps in range(4), range(8, 10), range(11, 15):
        last = results_of(cluster, job, steps)[-1]
    assert last.value == 10 and last.reason.endswith("the value lacks steps from 4 to 7 and step 10")


def test_a_new_clock_hides_no_gap_of_the_other_scans(cluster, client):
    job = submit(client, lambda u: count(u) + 0 * tailrace.time_average(u))
    results_of(cluster, job, range(4))
    last = results_of(cluster, job, range(8, 11), time=lambda step: 2.5 + (step - 8) / 10)[-1]
    assert (last.value, last.reason) == (7, "the value lacks steps from 4 to 7")


CONDITIONS = {
    "plain": lambda u: u > 2,
    "of a lag": lambda u: u.lag(1) > 1,
    "of a scan": lambda u: count(u) > 3,
}


@pytest.mark.parametrize("name", CONDITIONS)
def test_a_condition_that_stays_true_captures_once_through_restarts(cluster, client, tmp_path, name):
    def captured(job, steps):
        results = results_of(cluster, job, steps)
        job.save(tmp_path)
        return [result.step for result in results if result.value is not None]

    def analysis(u):
        return tailrace.capture(u, when=CONDITIONS[name](u))

    job = submit(client, analysis)
    assert [captured(job, steps) for steps in (range(4), range(4, 6))] == [[3], []]
    job.cancel()
    job = submit(client, analysis, resume=tmp_path)
    assert [captured(job, steps) for steps in (range(6, 8), range(2, 6))] == [[], [3]]


@pytest.mark.parametrize("target", ["states", "another"])
def test_a_resumed_state_without_a_step_is_saved_though_its_directory_has_moved(
    cluster, client, tmp_path, target
):
    def rare(u):
        return count(u[::3] - u[::3].lag(1))

    def has_resumed():
        return files.read_history(tmp_path / "states").segments[-1].clock.times

    results_of(cluster, job := submit(client, rare), range(4))
    job.save(tmp_path / "states")
    job.cancel()
    job = submit(client, rare, resume=tmp_path / "states")
    with bridge_at(cluster.address, 4) as bridge:
        put(bridge, [4])
        eventually(lambda: job.save(tmp_path / "states") or has_resumed())
        (tmp_path / "states").rename(tmp_path / "old")
        job.save(tmp_path / target)
    job.cancel()
    (result,) = results_of(cluster, submit(client, rare, resume=tmp_path / target), range(4, 7))
    assert (result.value, result.since, result.reason) == (2, 0, "")


@pytest.mark.parametrize("is_saved", [False, True])
def test_every_restart_after_a_time_that_went_back_goes_on_from_the_new_average(
    cluster, client, tmp_path, is_saved
):
    before = [0.0, 1.0, 2.0, 3.0, 4.0, 0.0]
    job = submit(client, tailrace.time_average)
    turn = results_of(cluster, job, range(6), time=before.__getitem__)[-1]
    assert (turn.value, turn.since, "time went back at step 5" in turn.reason) == (5, 5, True)
    for first_time in 1.0, 6.0, 3.0:  # The simulation goes back to the same checkpoint each time.
        if is_saved:
            job.save(tmp_path)
            job.cancel()
            job = submit(client, tailrace.time_average, resume=tmp_path)
        times = np.array([*before, first_time, first_time + 1])
        mean = np.trapezoid([5, 6, 7], times[5:]) / np.ptp(times[5:])
        first, last = results_of(cluster, job, range(6, 8), time=times.item)
        assert (last.value, last.since, first.reason) == (pytest.approx(mean), 5, "")


def test_a_rollback_to_just_after_a_time_that_went_back_keeps_that_step(cluster, client):
    time = [0.0, 1.0, 2.0, 3.0, 4.0, 0.0, 3.0, 6.0].__getitem__
    job = submit(client, tailrace.time_average)
    results_of(cluster, job, range(8), time=time)
    assert results_of(cluster, job, range(6, 8), time=time)[-1].since == 5


def test_a_saved_state_knows_that_the_time_went_back_at_a_step_that_failed(cluster, client, tmp_path):
    def mean_slope(u):
        return tailrace.time_average(tailrace.derivative(u))

    time = [1.0, 2.0, 3.0, 0.0, 10.0, 20.0, 30.0].__getitem__
    job = submit(client, mean_slope)
    assert results_of(cluster, job, range(4), time=time)[-1].status == "failed"
    job.save(tmp_path)
    job.cancel()
    results = results_of(cluster, submit(client, mean_slope, resume=tmp_path), range(4, 7), time=time)
    first, *_, last = (result for result in results if result.status == "ok")
    assert (last.value, "time went back at step 3" in first.reason) == (pytest.approx(0.1), True)


def test_an_average_goes_on_from_the_true_run_though_a_later_ones_clock_is_ahead(cluster, client):
    job = submit(client, tailrace.time_average)
    true_run = results_of(cluster, job, range(10), time=float)[0].run
    results_of(
        cluster, job, range(5, 10), time=lambda step: step + 5.0
    )  # Its first step should have been 10.
    last = results_of(cluster, job, range(10, 13), time=float, follows=true_run)[-1]
    assert (last.value, last.since, last.reason) == (pytest.approx(6), 0, "")


def uneven(phase):
    return lambda step: step + 0.1 * math.sin(phase * step)


@pytest.mark.parametrize("phase", [1, 2])
def test_no_time_chooses_between_a_rollback_and_the_abandoned_run(cluster, client, tmp_path, phase):
    job = submit(client, count)
    for steps, clock in (range(2), uneven(1)), (range(2, 10), uneven(1)), (range(2, 8), uneven(2)):
        results_of(cluster, job, steps, time=clock)
        job.save(tmp_path)
    job.cancel()
    job = submit(client, count, resume=tmp_path)
    assert results_of(cluster, job, [8], time=uneven(phase))[0].since == 8


def test_a_state_outlasts_many_runs_that_forget_their_first_step(cluster, client):
    job = submit(client, count)
    true_run = results_of(cluster, job, range(4), time=float)[0].run
    for length in range(8, 13):
        results_of(cluster, job, range(length), time=lambda step: step + 4.0)
    assert results_of(cluster, job, [4], time=float, follows=true_run)[0].value == 5


@pytest.mark.parametrize("is_saved", [False, True])
def test_a_restart_onto_slabs_resets_only_what_is_made_from_values_for_each_block(
    cluster, client, tmp_path, is_saved
):
    def recipe(arrays):
        sums = arrays["u"].map_blocks(lambda block: block.sum(keepdims=True), chunks=(1, 1), dtype=float)
        left, total = sums[:, :, 0].sum(axis=1), sums.sum(axis=(1, 2))
        return {
            "left": tailrace.scan(lambda so_far, now: (so_far + now,) * 2, 0.0, left),
            "change": left - left.lag(1),
            "total": count(total),
            "change of total": total - total.lag(1),
            "element": count(arrays["u"].map(lambda step: step[::2])[:, 0, 0]),
        }

    def values_at(step, shape):
        corners = [(row, column) for row in range(0, 8, shape[0]) for column in range(0, 8, shape[1])]
        arrays = {"u": [tailrace.Block((8, 8), corner, shape, float) for corner in corners]}
        with tailrace.Bridge(cluster.address, rank=0, size=1, arrays=arrays, first_step=step) as bridge:
            assert bridge.wait_for_analysis(60)
            assert bridge.put({"u": [np.ones(shape)] * 4}, checkpoint=True).wait(60) == "accepted"
        names = "left", "change", "total", "change of total", "element"
        results = [result for name in names for result in job.latest().results(name, timeout=30)]
        return [result.value if result.status == "ok" else result.status for result in results]

    job = client.submit(recipe, "edge")
    values_at(0, (4, 4))
    assert values_at(1, (4, 4)) == [64, 0, 2, 0, 2]
    if is_saved:
        job.save(tmp_path)
        job.cancel()
        job = client.submit(recipe, "edge", resume=tmp_path)
    assert values_at(2, (2, 8)) == [64, "warmup", 1, "warmup", 3]
    assert values_at(3, (2, 8)) == [128, 0, 2, 0, 4]
