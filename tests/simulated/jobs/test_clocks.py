"""A time average through times that go back, at restarts and within runs, amid faults."""

from unittest import mock

import numpy as np
import pytest

import tailrace
from tailrace.executor import packing
from tailrace.executor.kernels import logs
from tailrace.protocol.control import clocks
from tailrace.protocol.control.jobs import Rise
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state.snapshots import Signature, Snapshot
from tailrace.scheduler.placement import memory_plan
from tests.simulated import campaign
from tests.simulated.borders import Borders
from tests.simulated.campaign import Campaign, HeadReader, Run
from tests.simulated.redistribution import MovingRun


def recipe(_, arrays):
    return {"mean": tailrace.time_average(arrays["x"]).min(axis=1)}


def recipe_in_floats(edition, arrays):
    return recipe(edition, {"x": arrays["x"].astype(float)})


class FaultyRun(Run):
    """In one step in five the time goes back for that step alone, and in one in ten for good."""

    def put(self):
        rng, clock = self.world.rng, self.clock
        draw, back = rng.random(), rng.randrange(3, 30)
        self.clock -= back * (draw < 0.3)
        super().put()
        if draw < 0.2:
            self.clock = clock


def results_of(played, seed):
    """Yields for each run the results of its used steps, each with the step's value and its `since`."""
    world, first_step, clock = played.world, 0, 0
    played.propose()
    for number in range(3):
        run = FaultyRun(world, f"run{number}", first_step, 0.1, clock - 50 * ((seed + number) % 2))
        assert world.run(120, run.is_admitted)
        run.put()
        for _ in range(2):
            world.run(played.rng.uniform(0, 1))
            played._maybe_fault(run)
        run.end(killed=False)
        assert world.run(300, lambda: played.cluster.is_repaired() and not played._unfinished())
        (job,) = (job for job in played.placement.jobs if job.run == played.placement.run)
        world.start(f"reader{number}", reader := HeadReader(world, job.pipelines[0].id, "mean"))
        assert world.run(60, lambda reader=reader: reader.done)
        used = [got for got in reader.reading.results if got.status != "skipped"]
        yield [(got, run.weights[got.step], reader.since.get(got.step)) for got in used]
        first_step, clock = run.position, run.clock


@pytest.mark.parametrize(("seed", "is_large"), [(0, False), (1, False), (2, False), (3, True), (4, True)])
def test_an_average_covers_every_step_since_the_time_last_went_back(seed, is_large, monkeypatch):
    """A large state has room for only one step at a time."""
    monkeypatch.setattr(campaign, "recipe", recipe)
    if is_large:
        monkeypatch.setattr(memory_plan, "RUN_AHEAD_SHARE", 0)
    check_averages(seed)


def test_so_does_one_that_keeps_a_log_of_its_steps_as_blobs(monkeypatch):
    """Not every seed gives a standby a mean to rebuild."""
    monkeypatch.setattr(campaign, "recipe", recipe_in_floats)
    monkeypatch.setattr(memory_plan, "RUN_AHEAD_SHARE", 0)
    monkeypatch.setattr(logs, "SMALL_BYTES", 0)
    monkeypatch.setattr(logs, "log_length", lambda *sizes: 4)
    monkeypatch.setattr(packing, "APART_BYTES", 1)
    monkeypatch.setattr(packing, "rebuild", rebuild := mock.Mock(wraps=packing.rebuild))
    for seed in range(5, 9):
        check_averages(seed)
    assert rebuild.called


@pytest.mark.parametrize("seed", range(4))
def test_an_average_of_every_second_step_begins_anew_wherever_the_time_went_back(seed, monkeypatch):
    reversals, times, put = set(), {}, Run.put

    def put_as_a_bridge_does(run):
        step = run.position
        times[run, step] = run.clock + step
        if step != run.stop and times[run, step] < times.get((run, step - 1), -np.inf):
            run.nodes[0].machine.reversals.add(Rise(step, times[run, step]))
            reversals.add(step)
        put(run)

    monkeypatch.setattr(Run, "put", put_as_a_bridge_does)
    monkeypatch.setattr(campaign, "recipe", lambda edition, arrays: recipe(edition, {"x": arrays["x"][::2]}))
    check_averages(seed, reversals)


@pytest.mark.parametrize(
    ("step", "is_checkpoint", "noted"), [(3, False, 3), (4, False, 3), (3, True, None), (4, True, 3)]
)
def test_the_latest_state_notes_a_reversal_that_its_watermark_has_yet_to_pass(step, is_checkpoint, noted):
    state = Snapshot("x", Signature("", "", ""), 1, Leg("run"), 1, 1, 2, step, is_checkpoint, 0)
    coverage = clocks.with_unseen_reversal(state, 3).coverage
    assert (coverage.went_back, coverage.before(3).went_back) == (noted, None)


def check_averages(seed, reversals=frozenset()):
    covered, restarts = [], 0
    for results in results_of(Campaign(seed), seed):
        for got, weight, since in results:
            now = got.step, got.time, weight
            if "time does not go on" in got.reason:  # The restart is taken for another simulation.
                assert got is results[0][0] and got.time < covered[-1][1]
                covered = []
            is_afresh = bool(covered) and (
                got.time < covered[-1][1] or any(covered[-1][0] < step <= got.step for step in reversals)
            )
            covered = [now] if is_afresh else [*covered, now]
            steps, times, weights = np.array(covered, float).T
            span = times[-1] - times[0]
            assert got.value == pytest.approx(np.trapezoid(weights, times) / span if span else weight, abs=2)
            assert (since, "time went back" in got.reason) == (steps[0], is_afresh)
            restarts += is_afresh
    assert restarts


def means(arrays):
    first = arrays["x"][:, 0]
    mean = tailrace.time_average(first)
    return {"alone": mean, "beside a lag": np.where(first.lag(1) < 0, 0, mean)}


@pytest.mark.parametrize("phase", [0, 1])
@pytest.mark.parametrize("border", ["redistribution", "replacement"])
def test_a_border_before_or_after_a_step_that_goes_back_changes_nothing(border, phase):
    """The time goes back at every second step, so each phase has the border on another side of that."""
    story = Borders(0)
    story.submit(means)
    run = MovingRun(story.world, "run", 0, 0.4)
    for step in range(40):
        if step == 4 and border == "redistribution":
            run.redistribute()
        elif step == 4:
            story.submit(means)
        run.clock = (step + phase) % 2 - step
        run.step(waits=True)
    run.end(killed=False)
    assert story.world.run(300, lambda: not story._unfinished())
    story.final = story.placement
    spans = [span for recipe in story.final.job_versions() for span in recipe.spans]
    assert sum(span.first < span.end for span in spans) == 2
    for name in "alone", "beside a lag":
        for step, got, since in story.followed("edge", name)[2:]:
            assert since == step - (step + phase) % 2
            assert got.value == pytest.approx((run.weights[since] + run.weights[step]) / 2)
