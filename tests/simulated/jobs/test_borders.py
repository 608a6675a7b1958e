"""Jobs that are submitted, replaced or refused near the border between two legs."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

import tailrace
from tailrace.client import saving
from tailrace.protocol.control import memory
from tailrace.protocol.state_machine import SCHEDULER
from tailrace.protocol.wire import tasks
from tailrace.protocol.wire.campaign_messages import Pin
from tailrace.scheduler.flow.admission import Admission
from tailrace.scheduler.flow.steps import StepTable
from tailrace.scheduler.jobs import registry, submission
from tailrace.scheduler.jobs.borders import tenants
from tests.reasons import without_parent
from tests.simulated.borders import NEVER_S, Borders, alert, sums
from tests.simulated.campaign import LENGTH, Asker, Edition, SimulatedDirectory, expected, named_gaps, recipe
from tests.simulated.jobs.test_neighbours import data_room
from tests.simulated.redistribution import MovingRun
from tests.simulated.world import Executor, both_ways


def begun(slots=8, seed=0):
    """An alert above a recipe that takes a second to compile, and two ranks that have put three steps."""
    story = Borders(seed)
    story.submit(alert, "alert", priority=1)
    story.submit(sums, compile_s=1)
    story.run = MovingRun(story.world, "run", 0, 0.1, edges=[0, 6, LENGTH], slots=slots)
    put(story, 3)
    return story


@pytest.fixture
def story():
    return begun()


def put(story, steps, waits=True):
    for _ in range(steps):
        story.run.step(waits=waits)


def open_next_leg(story):
    leg = story.placement.run
    story.run.redistribute()
    assert story.world.run(30, lambda: story.placement.run != leg)


def test_a_recipe_that_is_replaced_before_it_has_started_in_a_leg_serves_until_the_takeover():
    """With fewer buffers, one slow message would make a rank's vote late, and so skip a step."""
    story = begun(slots=32)
    open_next_leg(story)
    put(story, 3, waits=False)
    story.submit(sums, compile_s=6)
    put(story, 100, waits=False)
    assert set(story.finish(story.run)[40:]) == {"ok"}
    assert story.placement.job_versions()[-1].spans[-1].job


@pytest.mark.parametrize("name", ["edge", "another"])
def test_a_recipe_that_never_compiles_costs_the_running_jobs_no_step_in_later_legs(story, name):
    story.submit(sums, name, priority=1, compile_s=NEVER_S)
    for _ in range(2):
        open_next_leg(story)
        story.world.run(5)
        put(story, 3, waits=False)
    assert story.finish(story.run) == ["ok"] * 9


def test_a_replacement_takes_over_although_it_compiles_for_longer_than_a_leg_lasts(story):
    new = story.submit(sums, compile_s=15)
    for _ in range(4):
        open_next_leg(story)
        put(story, 3)
    assert [job.version for job in story.placement.fed() if job.name == "edge"] == [new]
    assert story.finish(story.run) == ["ok"] * 15


def test_a_recording_that_moves_to_a_new_directory_at_the_start_of_a_leg_keeps_its_states(story, tmp_path):
    kept = Pin(story.placement.job_versions()[-1].id, saved=str(tmp_path / "small"), keeps=True)
    story.world.start("recorder", recorder := Asker(story.world, SCHEDULER, kept))
    assert story.world.run(30, lambda: recorder.done)
    open_next_leg(story)
    story.submit(sums, resume=str(tmp_path / "large"))
    put(story, 40)
    assert story.finish(story.run) == ["ok"] * 43
    assert story.placement.job_versions()[-1].spans[-1].first < 43


def test_a_saved_state_outlasts_a_leg_that_ends_before_its_job_has_started(story, tmp_path, monkeypatch):
    def is_starting():
        return [job.name for job in story.placement.fed()] == ["alert", "edge"]

    edge, has_loaded = story.placement.job_versions()[-1].id, Admission.has_loaded
    story.world.run(2)
    asyncio.run(saving.save(SimulatedDirectory(story.cluster), edge, "edge", tmp_path, None))
    with monkeypatch.context() as patch:
        patch.setattr(Admission, "has_loaded", lambda self, job: job.name != "edge" and has_loaded(self, job))
        open_next_leg(story)
        assert story.world.run(30, is_starting)
        put(story, 1, waits=False)
        open_next_leg(story)
    put(story, 6)
    assert story.finish(story.run) == ["ok"] * 3 + ["skipped"] + ["ok"] * 6


def watching(arrays):
    x = arrays["x"]
    return {"event": tailrace.capture(x, when=x.time % 50 == 2, after=30)}


def captures(story):
    """The step and the length of each capture, and the steps of those that it lists as dropped."""
    run_state = story.cluster.scheduler.machine.registry.admission.run_state
    watermarks = map(run_state.watermark_of, story.placement.pipelines().values())
    indices = filter(None, (watermark.capture_index for watermark in watermarks))
    return [(event.step, len(event.steps), event.dropped) for index in indices for event in index.events]


def test_a_capture_stays_through_redistributions_until_a_later_one_needs_its_room():
    with data_room(55 * 8 * LENGTH):
        story = Borders(0)
        story.submit(watching)
        story.run = MovingRun(story.world, "run", 0, 0.1, edges=[0, LENGTH])
        for steps in 40, 5, 5:
            put(story, steps)
            open_next_leg(story)
        put(story, 1)
        assert captures(story) == [(2, 31, ())]
        put(story, 40)
        assert captures(story) == [(52, 31, (2,))]
        assert not any(span.why_skipped for span in story.placement.job_versions()[0].spans)


def test_the_captures_of_many_legs_are_held_or_listed_as_dropped_and_stay_few(monkeypatch):
    def often(arrays):
        return {"event": tailrace.capture(arrays["x"], when=arrays["x"].time % 2 == 1)}

    monkeypatch.setattr("tailrace.scheduler.placement.quotas.MAX_SMALL_EVENTS", 16)
    for module in registry, tenants:
        monkeypatch.setattr(module, "RETAINED_JOBS", 3, raising=False)
    story = Borders(0)
    story.submit(often)
    story.run = MovingRun(story.world, "run", 0, 0.1, edges=[0, LENGTH])
    for _ in range(22):
        put(story, 2)
        story.world.run(1)
        open_next_leg(story)
    held = captures(story)
    assert {n for step, _, dropped in held for n in (step, *dropped)} == {*range(1, 44, 2)}
    assert 16 <= len(held) <= 17


def test_a_capture_is_kept_or_listed_as_dropped_after_a_very_uneven_redistribution():
    with data_room(55 * 8 * LENGTH):
        story = Borders(0)
        story.submit(watching)
        story.run = MovingRun(story.world, "run", 0, 0.1, edges=[0, 4, 8, LENGTH])
        put(story, 40)
        story.run.redistribute([0, LENGTH, LENGTH, LENGTH])
        assert story.world.run(
            60, lambda: sum(span.is_compiled for span in story.placement.job_versions()[0].spans) == 2
        )
        put(story, 2, waits=False)
        assert any(2 in (step, *dropped) for step, _, dropped in captures(story))
        assert story.placement.job_versions()[0].spans[-1].refusal
        story.run.redistribute([0, 4, 8, LENGTH])
        put(story, 42)
        assert captures(story) == [(52, 31, (2,))]


@pytest.mark.parametrize("is_alone", [False, True])
def test_an_analysis_that_hangs_is_not_started_again_in_each_leg(is_alone):
    story = Borders(0)
    if not is_alone:
        story.submit(sums)
    hanging = story.submit(alert, "hanging")
    story.run = MovingRun(story.world, "run", 0, 0.4, edges=[0, 6, LENGTH])
    for _ in range(12):
        story.world.run(30, lambda: all(node.machine.is_ready for node in story.run.nodes))
        story.world.hung.update(job.id for job in story.placement.jobs if job.version == hanging)
        put(story, 2, waits=not is_alone)
        open_next_leg(story)
    story.world.run(5)
    draining = [job for job in story.placement.running() if job.run != story.placement.run]
    assert len(draining) == 2
    if not is_alone:
        healthy = [job for job in story.placement.jobs if job.name == "edge" and job.is_over]
        assert [result.status for result in story.results("total", healthy)] == ["ok"] * 24


def stall_as_the_next_leg_opens(story):
    """Rank 1 has asked for that leg, and its thread does not run to hear the answer. Returns its lobby."""
    run, world = story.run, story.world
    run.redistribute([0, 6, LENGTH], ranks=[1])
    world.run(2)
    (lobby,) = (node for node in story.cluster.live_workers() if node.machine.lobby.links)
    run.nodes[1].paused, leg = True, story.placement.run
    run.redistribute([0, 6, LENGTH], ranks=[0])
    assert world.run(30, lambda: story.placement.run != leg)
    world.run(1)
    return lobby


def test_a_rank_that_is_killed_on_its_way_to_the_next_leg_aborts_the_run(story):
    stall_as_the_next_leg_opens(story)
    story.world.kill(story.run.nodes[1])
    assert story.world.run(60, lambda: story._run_state.schedule.aborted)
    assert story._run_state.schedule.aborted.is_abort


def test_a_rank_that_stalls_there_outlives_its_lobby_although_another_simulation_waits(story):
    lobby = stall_as_the_next_leg_opens(story)
    rival = MovingRun(story.world, "rival", 0, 0.1, edges=[0, LENGTH])
    story.world.kill(lobby)
    story.world.run(40)
    story.world.kill(rival.nodes[0])
    story.world.resume(story.run.nodes[1])
    assert not story._run_state.schedule.aborted
    put(story, 2)
    assert story.finish(story.run) == ["ok"] * 5


def test_steps_between_a_redistribution_and_a_quick_close_are_reported_as_skipped(story):
    story.run.redistribute()
    story.run.period_s = 0.001
    put(story, 3, waits=False)
    assert story.finish(story.run) == ["ok"] * 3 + ["skipped"] * 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 4139")
def test_steps_before_a_close_are_reported_as_skipped_although_their_leg_is_slow_to_form(story):
    story.run.nodes[1].paused = True
    story.world.after(8, story.world.resume, story.run.nodes[1])
    test_steps_between_a_redistribution_and_a_quick_close_are_reported_as_skipped(story)


def test_ranks_that_wait_only_from_their_second_step_on_still_wait_for_the_highest_priority():
    story = Borders(0)
    story.submit(alert, "alert", priority=1, compile_s=2)
    story.submit(sums)
    story.run = MovingRun(story.world, "run", 0, 0.1, edges=[0, LENGTH])
    put(story, 1, waits=False)
    put(story, 3)
    story.world.run(3)
    story.finish(story.run)
    assert [got.status for _, got, _ in story.followed("alert", "peak")] == ["skipped"] + ["ok"] * 3


@pytest.mark.parametrize("loses_scheduler", [False, True])
def test_a_late_alert_skips_no_accepted_step_once_it_runs_though_the_ranks_are_cut_off(loses_scheduler):
    """The lower job was promised many steps while the ranks were fast, and the alert begins as they slow."""
    story = Borders(2)
    world, top = story.world, story.submit(alert, "alert", priority=1, compile_s=3)
    story.submit(sums)
    run = story.run = MovingRun(world, "run", 0, 0.1, edges=[0, LENGTH], slots=64)
    if loses_scheduler:  # In a later leg, its successor begins to wait for the alert again.
        put(story, 2)
        world.compile_s[top] = 40
        run.redistribute()
        world.run(29)
        put(story, 100, waits=False)
        world.kill(story.cluster.scheduler)
        story.cluster.restart_scheduler()
        world.run(2)
    while not any(job.priority and story._run_state.has_started(job) for job in story.placement.fed()):
        put(story, 1, waits=False)
    began, run.period_s = run.position, 0.7
    put(story, 8, waits=False)
    cuts, run.period_s = both_ways(run.nodes, set(world.nodes.values()) - set(run.nodes)), 0.1
    world.cuts |= cuts
    put(story, 70, waits=False)
    world.heal(cuts)
    world.run(20)
    story.finish(run)
    used = [step for step, got, _ in story.followed("alert", "peak")[began:] if got.status == "ok"]
    accepted = [step for step, (receipt,) in run.receipts.items() if receipt.status == "accepted"]
    assert used == [step for step in accepted if step >= used[0]] and used[-1] > began + 8


@pytest.mark.parametrize("compile_s", [5, 40])
def test_a_late_recipe_gets_a_step_that_is_put_as_soon_as_it_runs(compile_s):
    """The put beats any message that is sent from then on. After 30 s the rank waits for no recipe."""
    story = Borders(0)
    story.submit(alert, "alert", priority=1)
    story.submit(sums, compile_s=compile_s)
    world = story.world
    run = story.run = MovingRun(world, "run", 0, 0.1, edges=[0, LENGTH])

    def lower_jobs():
        return [job for job in story.placement.fed() if not job.priority]

    assert world.run(60, lower_jobs)
    while not any(map(story._run_state.has_started, lower_jobs())):
        world.run(0.0001)
    put(story, 4, waits=not run.nodes[0].machine.is_ready)
    assert story.finish(run) == ["ok"] * 4


def test_a_replacement_from_before_the_first_step_owes_no_step_of_a_leg_that_its_incumbent_has_served():
    story = Borders(0)
    story.submit(alert, "alert", priority=1)
    story.submit(sums)
    story.run = MovingRun(story.world, "run", 0, 0.1, edges=[0, LENGTH])
    story.world.pipeline_load_s = SimpleNamespace(get=lambda _: 1)
    assert story.world.run(30, lambda: len(story.placement.jobs) == 2)
    story.submit(sums, compile_s=4)
    assert not story.placement.job_versions()[-1].joined
    put(story, 3, waits=False)
    story.world.run(2)
    put(story, 3, waits=False)
    open_next_leg(story)
    story.world.run(10)
    put(story, 3)
    assert len(story.finish(story.run)) == 9


def sliced(arrays):
    return {"sliced": recipe(Edition(), arrays)["sliced"]}


def test_a_partial_state_goes_on_in_a_replacement_that_was_compiled_before_its_first_step():
    story = Borders(0)
    story.submit(sliced, compile_s=1)
    story.run = MovingRun(story.world, "run", 0, 0.1, edges=[0, 5, LENGTH])
    assert story.world.run(30, lambda: story.placement.run)
    put(story, 2, waits=False)
    story.run.redistribute([0, 0, LENGTH])
    assert story.world.run(30, lambda: story.placement.run.is_later)
    story.submit(sliced, compile_s=1.5)
    put(story, 40)
    story.run.end(killed=False)
    assert story.world.run(30, lambda: not story._unfinished())
    story.final = story.placement
    assert story.placement.job_versions()[-1].spans[-1].job
    assert {since for step, _, since in story.followed("edge", "sliced") if step >= 2} == {2}


def test_analyses_go_on_after_a_redistribution_while_the_contact_files_disk_is_over_its_quota(story):
    story.world.folder.is_over_quota = True
    story.run.redistribute()
    story.world.run(30)
    put(story, 3, waits=False)
    story.world.folder.is_over_quota = False
    put(story, 1)
    assert story.finish(story.run) == ["ok"] * 7


def plan_without_room(registry, request, spec, *others, plan=submission.plan):
    is_large = any(analysis.name == "lagged" and analysis.state_bytes for analysis in spec.analyses)
    return "there is no room" if is_large else plan(registry, request, spec, *others)


def test_an_analysis_that_does_not_fit_a_leg_costs_the_rest_of_its_job_nothing(story, monkeypatch):
    plan = submission.plan
    put(story, 6)
    for leg_plan in plan_without_room, plan_without_room, plan:
        monkeypatch.setattr(submission, "plan", leg_plan)
        open_next_leg(story)
        put(story, 3)
    assert story.finish(story.run) == ["ok"] * 18
    left_out = [step for step, got, _ in story.followed("edge", "lagged") if "there is no room" in got.reason]
    assert left_out == [*range(9, 15)]


@pytest.mark.parametrize(
    "is_dead",
    [
        True,
        pytest.param(False, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 4129")),
    ],
)
def test_the_rest_of_a_job_that_does_not_fit_a_leg_goes_on_while_a_worker_is_missing(
    story, monkeypatch, is_dead
):
    if is_dead:
        story.world.kill(story.cluster.workers[-1])
    else:
        story.cluster.workers[-1].paused = True
    story.world.run(30)
    monkeypatch.setattr(submission, "plan", plan_without_room)
    open_next_leg(story)
    story.world.run(10)
    put(story, 3, waits=False)
    assert story.finish(story.run) == ["ok"] * 6


def test_a_leg_that_lacks_room_leaves_out_the_lowest_job_although_that_is_compiled_first(story, monkeypatch):
    story.submit(sums, "low", priority=-1)
    story.world.run(5)
    put(story, 3)
    limit_bytes = story.placement.members[0].memory_limit_bytes - memory.BASE_BYTES
    needed_bytes = story.cluster.scheduler.machine.registry.admission.budget.reservations.tasks.max()
    monkeypatch.setattr(memory, "TASK_SHARE", (needed_bytes - memory.EXECUTOR_BASE_BYTES / 2) / limit_bytes)
    open_next_leg(story)
    story.world.run(10)
    whole = {job.name for job in story.placement.fed() if not any(own.left_out for own in job.pipelines)}
    assert whole == {"alert", "edge"}
    put(story, 3)
    assert story.finish(story.run) == ["ok"] * 9


def test_a_job_that_fits_a_leg_only_with_a_silent_worker_goes_on_whole_once_that_is_back(story, monkeypatch):
    story.cluster.workers[-1].paused = True
    story.world.run(30)
    with monkeypatch.context() as patch:
        patch.setattr(submission, "plan", plan_without_room)
        open_next_leg(story)
        story.world.run(10)
    story.world.resume(story.cluster.workers[-1])
    story.world.run(30)
    put(story, 3)
    assert story.finish(story.run) == ["ok"] * 6
    *_, (_, last, _) = story.followed("edge", "lagged")
    assert last.status == "ok"


def test_a_state_with_one_checkpoint_outlives_a_leg_without_a_program(story):
    """A dict keeps only one, as does a recipe whose states are large."""
    story.submit_dict(job := 100_000)
    put(story, 12)
    story.world.compile_s[job] = 5
    open_next_leg(story)
    put(story, 2, waits=False)
    open_next_leg(story)
    put(story, 1)
    story.finish(story.run)
    spans = story.final.job_version(job).spans
    assert [bool(span.job) for span in spans] == [True, False, True]
    results = story.results("total", [story.final.job(span.job) for span in spans[::2]])
    weights = [story.run.weights[result.step] for result in results]
    assert results[-1].value == expected("total", weights, Edition())


def test_a_restart_keeps_its_lags_if_its_first_leg_ends_before_the_job_is_ready(story):
    put(story, 6)
    story.run.end(killed=False)
    weights = [story.run.weights[step] for step in range(8)]
    story.world.compile_s[story.placement.job_versions()[-1].id] = 8
    story.run = MovingRun(story.world, "restart", 8, 0.1, edges=[0, 6, LENGTH])
    assert story.world.run(30, story.run.is_admitted)
    put(story, 2, waits=False)
    open_next_leg(story)
    put(story, 1)
    story.run.end(killed=False)
    assert story.world.run(30, lambda: all(job.is_over for job in story.placement.jobs))
    *_, gap, served = story.placement.job_versions()[-1].spans
    (result,) = story.results("lagged", [story.placement.job(served.job)])
    assert gap.why_skipped
    assert (result.value, without_parent(result.reason)) == (
        expected("lagged", [*weights, story.run.weights[10]], Edition()),
        "",
    )


@pytest.mark.parametrize("seed", [0, 1, 7, 12])
def test_a_lower_job_gets_the_last_step_that_was_waited_for_although_its_verdict_is_late(seed):
    """The votes count only in a report that comes a second late. No other report need follow it."""
    open_next_leg(story := begun(seed=seed))
    story.world.run(
        30, lambda: not story._run_state.schedule.preparing and story._run_state.schedule.admitted
    )
    heard_at, is_agreed = story.world.now + 1, StepTable._is_agreed

    def deliver_late_report():
        scheduler = story.cluster.scheduler
        scheduler.machine.phase.progress_reports.append(scheduler.machine.registry.admission.progress)
        story.world.flush_soon(scheduler)

    story.world.after(1, deliver_late_report)
    with mock.patch.object(
        StepTable, "_is_agreed", lambda *given: story.world.now >= heard_at and is_agreed(*given)
    ):
        put(story, 1)
        story.run.end(killed=False)
    assert story.finish(story.run) == ["ok"] * 4


STARVED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 11004")


@pytest.mark.parametrize("redistributes", [False, pytest.param(True, marks=STARVED)])
def test_a_lower_job_finishes_a_step_that_takes_longer_than_a_leg(story, monkeypatch, redistributes):
    """An executor's outcome is what it began with, so it is held back here for 3 s. A leg lasts 1 s."""
    world, registry, send = story.world, story.cluster.scheduler.machine.registry, Executor.send
    slow = story.placement.fed()[-1].by_name()["total"].id

    def send_late(executor, link, message, *payload):
        if executor.pipeline == slow and isinstance(message, tasks.Outcome):
            world.after(3, lambda: (send(executor, link, message, *payload), world.flush(executor.node)))
        else:
            send(executor, link, message, *payload)

    def has_committed():
        cursor = registry.admission.run_state.cursors.get(slow)
        return cursor is None or cursor.watermark.step > 3

    world.run(3)
    monkeypatch.setattr(Executor, "send", send_late)
    for _ in range(12):
        put(story, 1, waits=False)
        if redistributes:
            story.run.redistribute()
        world.run(1)
    assert has_committed()


OVERSTATED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 11207")


@pytest.mark.parametrize("first_step", [9, pytest.param(11, marks=OVERSTATED)])
def test_the_gap_before_a_restart_does_not_take_in_a_first_leg_that_was_skipped(story, first_step):
    put(story, 6)
    story.run.end(killed=False)
    story.world.compile_s[story.placement.job_versions()[-1].id] = 8
    story.run = MovingRun(story.world, "restart", first_step, 0.1, edges=[0, 6, LENGTH])
    story.world.run(30, story.run.is_admitted)
    put(story, 2, waits=False)
    open_next_leg(story)
    put(story, 1)
    story.run.end(killed=False)
    story.world.run(30, lambda: all(job.is_over for job in story.placement.jobs))
    (result,) = story.results(
        "total", [story.placement.job(story.placement.job_versions()[-1].spans[-1].job)]
    )
    assert named_gaps(result.reason) == {*range(9, first_step)}
