"""Ranks that redistribute their blocks, amid faults and mistakes."""

from types import SimpleNamespace

import pytest

from tailrace.protocol.state import lineage
from tests.reasons import without_parent
from tests.simulated import campaign
from tests.simulated.campaign import LENGTH, Edition, expected
from tests.simulated.redistribution import MovingRun, Redistributions
from tests.simulated.unattended import befall


@pytest.mark.parametrize("is_dict", [False, True])
def test_a_partial_state_keeps_its_steps_through_legs_that_begin_while_it_is_behind(is_dict):
    """The state of "sliced" shrinks with its block. Only an older state would fill the third leg's."""
    story = Redistributions(0)
    if not is_dict:
        story.propose(Edition())
    run = MovingRun(story.world, "run", 0, 0.1, edges=[0, 9, LENGTH])
    if is_dict:
        story.submit_dict()
    story.world.task_s = 0.2
    for edge in 2, 5, 1:
        story._put(run, 5, waits=True)
        run.redistribute([0, edge, LENGTH])
    story._put(run, 2, waits=True)
    run.end(killed=False)
    assert story.world.run(60, lambda: story._run_state.has_ended and not story._unfinished())
    story.check(run, last_step=run.position - 1)


@pytest.fixture
def story():
    """A recipe, and two ranks that have put three steps."""
    story = Redistributions(0)
    story.propose(Edition())
    story.run = MovingRun(story.world, "run", 0, 0.1, edges=[0, 6, LENGTH])
    for _ in range(3):
        story.run.step(waits=True)
    return story


def test_a_rank_that_dies_before_it_has_redistributed_aborts_the_run_and_loses_no_step(story):
    run, world = story.run, story.world
    run.redistribute([0, 3, LENGTH], ranks=[0])
    world.run(2)
    assert "rank 1 to call redistribute" in run.nodes[0].machine.waiting.reason
    world.kill(run.nodes[1])
    assert world.run(30, lambda: all(job.is_over for job in story.placement.jobs))
    assert [str(job.aborted) for job in story.placement.jobs] == ["rank 1 vanished"]
    story.check(run, last_step=2)


@pytest.mark.parametrize("dies", [False, True])
def test_a_leg_waits_for_a_rank_that_is_cut_off_once_it_has_redistributed(story, dies):
    run, world, registry = story.run, story.world, story.cluster.scheduler.machine.registry
    run.redistribute([0, 3, LENGTH], ranks=[1])
    world.run(1)
    heal = befall(world, run.nodes[1:], "cut")
    run.redistribute([0, 3, LENGTH], ranks=[0])
    assert world.run(10, lambda: registry.run.earlier_legs)
    assert not world.run(70, lambda: registry.admission.run_state.schedule.aborted)
    if dies:
        world.kill(run.nodes[1])
    heal()
    if not dies:
        run.step(waits=True)
        run.end(killed=False)
    assert world.run(30, lambda: registry.ended and not registry.unfinished())
    assert bool(registry.admission.run_state.schedule.aborted) == dies
    story.check(run, last_step=2 if dies else 3)


def test_ranks_that_redistribute_before_different_steps_are_both_told(story):
    run = story.run
    run.redistribute([0, 6, LENGTH], ranks=[0])
    run.step(waits=False)
    run.redistribute([0, 6, LENGTH], ranks=[1])
    assert story.world.run(3, lambda: all(node.machine.waiting.fatal for node in run.nodes))
    assert "4 on rank 1" in run.nodes[1].machine.waiting.reason


def test_ranks_that_close_just_as_the_next_leg_forms_end_the_run_cleanly(story):
    registry = story.cluster.scheduler.machine.registry
    story.run.redistribute()
    assert story.world.run(30, lambda: registry.run.earlier_legs)
    story.run.end(killed=False)
    assert story.world.run(30, lambda: registry.ended)
    assert not registry.admission.run_state.schedule.aborted


def test_blocks_that_clash_can_be_mended_by_another_call(story):
    run = story.run
    run.redistribute([0, 8, LENGTH], ranks=[0])
    run.redistribute([0, 4, LENGTH], ranks=[1])
    assert story.world.run(3, lambda: all(node.machine.waiting.fatal for node in run.nodes))
    run.redistribute([0, 4, LENGTH], apart_s=0.5)
    run.step(waits=True)
    run.end(killed=False)
    assert story.world.run(30, lambda: all(job.is_over for job in story.placement.jobs))
    story.check(run, last_step=3)


@pytest.mark.parametrize("priorities", [[0], [-1, -1]])
def test_jobs_of_one_priority_skip_the_same_steps_if_the_ranks_do_not_wait(story, priorities):
    """The last dict is later than the other jobs, because it has to catch up in the old leg."""
    run, registry = story.run, story.cluster.scheduler.machine.registry
    for number, priority in enumerate(priorities, 1):
        story.submit_dict(late := 100_000 * number, priority)
    for _ in range(12):
        run.step(waits=True)
    story.world.hung.add(late)
    run.step(waits=True)
    run.redistribute()
    story.world.after(4, story.world.hung.clear)
    for _ in range(80):
        run.step(waits=False)
    equals = [job for job in registry.own_jobs() if job.priority == priorities[0]]
    run.end(killed=False)
    assert story.world.run(30, lambda: not registry.unfinished())
    first, second = ([result.status for result in story.results("total", [job])] for job in equals)
    assert first == second and {*first} == {"skipped", "ok"}


def _slow_to_load(registry, name, load_s):
    """For `World.pipeline_load_s`. A job's pipelines have new ids in each leg."""

    def load_s_of(pipeline):
        own = (job for job in registry.own_jobs() if job.name == name)
        return load_s * any(known.id == pipeline for job in own for known in job.pipelines)

    return SimpleNamespace(get=load_s_of)


@pytest.mark.parametrize(
    "load_s",
    [4, pytest.param(35, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 4534"))],
)
def test_jobs_of_one_priority_skip_the_same_steps_though_one_is_slow_to_load(story, load_s):
    run, world, registry = story.run, story.world, story.cluster.scheduler.machine.registry
    story.submit_dict(100_000, 0)
    for _ in range(12):
        run.step(waits=True)
    world.pipeline_load_s = _slow_to_load(registry, "100000", load_s)
    run.redistribute()
    for _ in range(load_s + 10):
        run.step(waits=False)
        world.run(1)
    equals = list(registry.own_jobs())
    run.end(killed=False)
    assert world.run(30, lambda: not registry.unfinished())
    first, second = ([result.status for result in story.results("total", [job])] for job in equals)
    assert first == second and "ok" in first


def test_a_checkpoint_at_the_end_of_a_leg_serves_a_restart_after_any_number_of_legs(story, monkeypatch):
    """The analysis of every third step hears of the checkpoint only two legs later."""
    monkeypatch.setattr(lineage, "RECENT_SEGMENTS", 3)
    monkeypatch.setattr("tailrace.scheduler.jobs.borders.spans.EXACT_SPANS", 1)
    monkeypatch.setattr("tailrace.scheduler.jobs.registry.RETAINED_JOBS", 1)
    monkeypatch.setattr(campaign, "CHECKPOINT_EVERY", 5)
    for _ in range(6):
        story.run.redistribute()
        story.run.step(waits=True)
    story.run.end(killed=False)
    restart = MovingRun(story.world, "restart", 5, 0.1)
    restart.step(waits=True)
    restart.step(waits=True)
    restart.end(killed=False)
    assert story.world.run(30, lambda: all(job.is_over for job in story.placement.jobs))
    weights = [*(story.run.weights[step] for step in range(5)), *restart.weights.values()]
    for name, stride in ("total", 1), ("lagged", 1), ("rare", 3):
        last = story.results(name, story.placement.jobs[-1:])[-1]
        assert (last.value, without_parent(last.reason)) == (expected(name, weights[::stride], Edition()), "")


def test_the_other_states_keep_every_step_while_an_analysis_hangs_through_several_legs(story):
    run = story.run
    story.world.hung.add(story.placement.jobs[0].by_name()["chunked"].id)
    run.step(waits=True)
    for _ in range(3):
        run.redistribute()
        run.step(waits=True)
    story.world.run(2)
    (job,) = story.placement.fed()
    past = job.by_name()["total"].past
    assert (past.note, past.is_whole) == ("goes on from its state after step 5", True)


@pytest.mark.parametrize(
    "hangs",
    [
        False,
        pytest.param(True, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 11405")),
    ],
)
def test_the_healthy_analyses_go_on_within_seconds_of_a_redistribution(story, hangs):
    run, world = story.run, story.world
    if hangs:
        world.hung.add(story.placement.jobs[0].by_name()["chunked"].id)
    run.step(waits=True)
    began = world.now
    run.redistribute()
    run.step(waits=True)
    assert world.now - began < 10


def test_a_worker_that_was_cut_off_through_a_redistribution_costs_no_step_when_it_returns(story):
    """It still has the rank's link of the old leg, since TCP is slow to resend the rank's `Detach`."""
    run, world, cluster = story.run, story.world, story.cluster
    primary = world.nodes[run.nodes[0].machine.session.links.holders[0]]
    others = [node for node in world.nodes.values() if node is not primary and not node.host]
    cuts = {(primary, other)[::way] for other in others for way in (1, -1)}
    world.cuts |= cuts
    assert world.run(30, lambda: run.nodes[0].machine.session.links.holders[0] != primary.name)
    run.step(waits=True)
    run.redistribute()
    run.step(waits=True)
    world.heal(cuts - (late := {(run.nodes[0], primary)}))
    while primary.machine.view.placement.run != story.placement.run:
        run.step(waits=True)
    run.step(waits=True)
    world.heal(late)
    assert world.run(60, cluster.is_repaired)
    run.step(waits=True)
    run.end(killed=False)
    assert world.run(60, lambda: all(job.is_over for job in story.placement.jobs))
    story.check(run, last_step=run.position - 1)


def test_a_leg_does_not_wait_for_a_recipe_that_could_start_only_with_the_ranks_votes():
    """The recipe is ready only once the ranks have redistributed, and they vote no more in the old leg."""
    story = Redistributions(0)
    world, registry = story.world, story.cluster.scheduler.machine.registry
    world.compile_s = SimpleNamespace(get=lambda *_: 5)
    story.propose(Edition())
    run = MovingRun(world, "run", 0, 0.1, edges=[0, 6, LENGTH])
    story.submit_dict(100_000, priority=-1)
    story._put(run, 8, waits=False)
    run.redistribute([0, 3, LENGTH])
    assert world.run(30, lambda: registry.running("edge"))
    assert world.run(3, lambda: registry.run.earlier_legs)
    story._put(run, 2, waits=True)
    (job,) = registry.running("edge")
    run.end(killed=False)
    assert world.run(30, lambda: not registry.unfinished())
    assert [(got.step, got.status) for got in story.results("total", [job])] == [(8, "ok"), (9, "ok")]


@pytest.mark.parametrize("priority", [0, 1])
def test_a_leg_does_not_wait_for_a_recipe_that_is_in_line_behind_an_invited_job(priority):
    """A dict comes once the ranks have redistributed, so they never answer its invitation."""
    story = Redistributions(0)
    world, registry = story.world, story.cluster.scheduler.machine.registry
    world.compile_s = SimpleNamespace(get=lambda *_: 5)
    story.propose(Edition())
    run = MovingRun(world, "run", 0, 0.1, edges=[0, 6, LENGTH])
    story.submit_dict(100_000, priority=-1)
    story._put(run, 8, waits=False)
    run.redistribute([0, 3, LENGTH])
    story.submit_dict(200_000, priority)
    assert world.run(10, lambda: registry.run.earlier_legs)
    story._put(run, 2, waits=True)
    (job,) = registry.running("edge")
    run.end(killed=False)
    assert world.run(30, lambda: not registry.unfinished())
    assert [(got.step, got.status) for got in story.results("total", [job])] == [(8, "ok"), (9, "ok")]


def test_jobs_of_one_priority_start_together_after_a_long_outage_at_the_start_of_a_leg(story):
    """One of them takes 2 s to load, so it is far from the 30 s after which a job is not waited for."""
    run, world, registry = story.run, story.world, story.cluster.scheduler.machine.registry
    story.submit_dict(100_000, 0)
    story._put(run, 12, waits=True)
    world.pipeline_load_s = _slow_to_load(registry, "100000", 2)
    run.redistribute()
    assert world.run(10, lambda: registry.run.earlier_legs and len(registry.own_jobs()) == 2)
    for node in story.cluster.workers:
        node.paused = True
    world.run(40)
    for node in story.cluster.workers:
        world.resume(node)
    story._put(run, 5, waits=True)
    equals = list(registry.own_jobs())
    run.end(killed=False)
    assert world.run(30, lambda: not registry.unfinished())
    assert [[got.status for got in story.results("total", [job])] for job in equals] == [["ok"] * 5] * 2


@pytest.mark.parametrize("silent", range(2))
def test_ranks_do_not_ask_a_worker_for_their_next_leg_that_has_long_been_silent(story, silent):
    run, world = story.run, story.world

    def leg_s(edge):
        began = world.now
        run.redistribute([0, edge, LENGTH])
        run.step(waits=True)
        return world.now - began

    before_s = leg_s(3)
    story.cluster.workers[silent].paused = True
    assert world.run(30, lambda: len(story.placement.members) == len(story.cluster.workers) - 1)
    story._put(run, 10, waits=True)
    assert leg_s(5) < before_s + 0.5
