"""Campaigns in the simulated world."""

import math
from collections import Counter
from functools import partialmethod
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

import tailrace
from tailrace.campaign import files, helper_tasks, retention
from tailrace.campaign.rechunk import Rechunk
from tailrace.protocol.control import memory
from tailrace.protocol.state import snapshots
from tailrace.protocol.wire.campaign_messages import Resume
from tailrace.scheduler.jobs import restore_sources
from tailrace.worker.execution import helpers
from tailrace.worker.results.coordinator import Coordinator
from tests.simulated.campaign import (
    LENGTH,
    PLACES,
    Campaign,
    Edition,
    HeadReader,
    HelperProcess,
    Run,
    expected,
)
from tests.simulated.seeds import mostly_slow

SEEDS = [0, 1, 266, 269, 518, 1011, 7053]
"""In 518, a replacement whose only step is skipped ends before the job that it replaces.

In 1011, a run that has forgotten its first step marks a checkpoint with that very number.
In 7053, a restart goes on from a checkpoint that its run marked before it had taken in any step.
"""


@pytest.mark.parametrize("seed", mostly_slow(SEEDS, quick=1))
def test_every_surviving_step_counts_once(seed):
    Campaign(seed).play()


def _without_history(self, original, old, new, partitions, *about_lags):
    original(self, old, new, partitions)


def _without_definition(old, new, original=restore_sources.why_unfit):
    return original(replace(old, scans=new.scans), new)


def _as_if_whole(old, new, original=restore_sources.why_unfit):
    return original(replace(old, kept=()), new)


@pytest.mark.parametrize(
    ("owner", "name", "bug"),
    [
        (Coordinator, "_noting_checkpoints", lambda self, watermark, step: watermark),
        (snapshots, "surviving", lambda segments: {segment.run: 1 << 60 for segment in segments}),
        (restore_sources, "why_unfit", _without_definition),
        (Rechunk, "__init__", partialmethod(_without_history, Rechunk.__init__)),
        (retention, "to_keep", lambda history, lines, room_bytes: [*retention._latest(history.snapshots)]),
    ],
)
@pytest.mark.slow
def test_a_planted_bug_is_found(monkeypatch, owner, name, bug):
    monkeypatch.setattr(owner, name, bug)
    with pytest.raises(AssertionError, match=r"goes on from|starts afresh"):
        for seed in SEEDS:
            Campaign(seed).play()


def widen_the_slice_on_a_larger_block():
    """The first run keeps four elements of a state, and the second needs seven, all in one chunk."""
    campaign = Campaign(0)
    world, campaign.world.task_s = campaign.world, 0.001
    for first_step, width, edges in [(0, 2, [0, 4, LENGTH]), (4, 7, [0, LENGTH])]:
        campaign.propose(Edition(width))
        run = Run(world, f"from{first_step}", first_step, 0.2, edges=edges)
        assert world.run(20, run.is_admitted)
        run.stop = first_step + 4
        run.put()
        world.run(5)
        run.end(killed=False)
        assert world.run(60, lambda: all(job.is_over for job in campaign.placement.jobs))
        campaign._check(run, first_step, campaign.counted, killed=False)


def test_the_blanks_of_a_partial_state_are_found_if_a_planted_bug_takes_it_up(monkeypatch):
    widen_the_slice_on_a_larger_block()
    monkeypatch.setattr(restore_sources, "why_unfit", _as_if_whole)
    monkeypatch.setattr(helper_tasks, "fills", lambda old, new: True)
    with pytest.raises(AssertionError, match=r"'sliced'.*status='ok'.*goes on from"):
        widen_the_slice_on_a_larger_block()


def hanging_from_step_4():
    """A campaign whose first run has ended at step 8, with one analysis hanging."""
    campaign = Campaign(0)
    world, campaign.world.task_s = campaign.world, 0.001
    campaign.propose()
    first = Run(world, "first", 0, 1.0)
    assert world.run(20, first.is_admitted)
    first.stop = 8
    first.put()
    world.run(3.9)
    world.hung.add(campaign.placement.jobs[0].by_name()["chunked"].id)
    world.run(25)
    first.end(killed=False)
    return campaign, first


def test_an_analysis_that_hangs_before_its_checkpoint_delays_neither_the_next_run_nor_the_others():
    campaign, _ = hanging_from_step_4()
    second = Run(campaign.world, "second", 8, 1.0)
    assert campaign.world.run(5, second.is_admitted)
    (job,) = campaign.placement.fed()
    assert {pipeline.name: pipeline.past.origin.state_version for pipeline in job.pipelines} == {
        "chunked": 3,
        "total": 7,
        "rare": 6,
        "lagged": 7,
        "sliced": 7,
        "changed": 7,
    }
    confirmed = {pipeline.name: pipeline.past.outcomes[0] for pipeline in job.pipelines}
    assert [name for name, past in confirmed.items() if past.awaits] == ["chunked"]
    second.put()
    campaign.world.run(300)
    cursors = campaign.cluster.scheduler.machine.registry.admission.run_state.cursors
    assert cursors[job.by_name()["total"].id].watermark.state_version >= second.position - 2


def test_an_analysis_that_is_suspended_as_its_run_ends_begins_the_next_suspended():
    campaign = Campaign(0)
    world, campaign.world.task_s = campaign.world, 0.001
    registry = campaign.cluster.scheduler.machine.registry
    campaign.propose()
    for name, limit_s in [("first", 60), ("second", 1)]:
        run = Run(world, name, registry.admission.run_state.schedule.reached, 1.0)
        assert world.run(20, run.is_admitted)
        run.put()
        hanging = campaign.placement.fed()[0].by_name()["chunked"].id
        world.hung.add(hanging)
        assert world.run(limit_s, lambda own=hanging: registry.admission.run_state.cursors[own].suspended)
        run.end(killed=False)


class Lacking:
    """Stands in for `World.unfit`: these workers can load no pipeline."""

    def __init__(self, workers):
        self.names = {node.name for node in workers}

    def __contains__(self, worker_and_pipeline):
        return worker_and_pipeline[0] in self.names


def after_a_first_run(seed):
    campaign = Campaign(seed)
    world, campaign.world.task_s = campaign.world, 0.001
    campaign.propose()
    first = Run(world, "first", 0, 1.0)
    assert world.run(20, first.is_admitted)
    first.put()
    world.run(3.5)
    first.end(killed=False)
    world.run(5)
    return campaign


@pytest.mark.parametrize("seed", range(4))
def test_a_recipe_serves_the_next_run_beside_joiners_that_cannot_load_it(seed):
    campaign = after_a_first_run(seed)
    world, cluster = campaign.world, campaign.cluster
    for _ in range(4):
        cluster.add_worker()
    world.unfit = Lacking(cluster.workers[-4:])
    world.run(5)
    second = Run(world, "second", 4, 1.0)
    assert world.run(30, second.is_admitted)
    second.put()
    world.run(20)
    second.end(killed=False)
    world.run(10)
    (recipe,) = campaign.placement.job_versions()
    assert [(span.refusal, span.compiler) for span in recipe.spans] == [("", recipe.spans[0].compiler)] * 2
    assert max(chunked_values(campaign)) >= second.position - 2


@pytest.mark.parametrize("seed", range(4))
def test_a_recipe_that_only_one_worker_can_load_serves_the_run_after_the_module_is_installed(seed):
    campaign = after_a_first_run(seed)
    world, cluster = campaign.world, campaign.cluster
    for _ in range(4):
        cluster.add_worker()
    for name, lacking in [("second", cluster.workers[1:]), ("third", [])]:
        world.unfit = Lacking(lacking)
        world.run(5)
        run = Run(world, name, 4, 1.0)
        world.run(15, run.is_admitted)
        run.put()
        world.run(10)
        run.end(killed=False)
        world.run(10)
    (recipe,) = campaign.placement.job_versions()
    assert [span.refusal for span in recipe.spans] == [""] * 3
    assert max(chunked_values(campaign)) >= run.position - 2


def test_a_state_outlasts_several_deaths_of_the_process_that_resumes_it(monkeypatch):
    campaign, deaths, receive = after_a_first_run(0), Counter(), HelperProcess.receive
    at_checkpoint = chunked_values(campaign)[3]

    def dying(process, link, message, payload):
        if isinstance(message, Resume) and deaths[key := (process.node.host.name, message.pipeline)] < 4:
            deaths[key] += 1
            return process.world.kill_executor(process.node)
        return receive(process, link, message, payload)

    monkeypatch.setattr(HelperProcess, "receive", dying)
    world, second = campaign.world, Run(campaign.world, "second", 4, 1.0)
    assert world.run(30, second.is_admitted)
    second.put()
    world.run(3)
    second.end(killed=False)
    world.run(10)
    added = expected("chunked", [second.weights[4]], Edition())
    assert deaths and chunked_values(campaign)[4] == at_checkpoint + added


def test_states_are_resumed_in_turn_where_a_process_for_each_has_no_room(monkeypatch):
    campaign, at_once = after_a_first_run(0), set()
    huge_processes = SimpleNamespace(**vars(memory) | {"EXECUTOR_COPIED_BYTES": 1 << 50})
    monkeypatch.setattr(helpers, "memory", huge_processes, raising=False)
    receive = HelperProcess.receive

    def counting(process, link, message, payload):
        process.order = vars(process).get("order", message)
        living = (node.machine for node in process.node.host.executors if node.alive)
        at_once.add(sum(isinstance(vars(other).get("order"), Resume) for other in living))
        receive(process, link, message, payload)

    monkeypatch.setattr(HelperProcess, "receive", counting)
    world, second = campaign.world, Run(campaign.world, "second", 4, 1.0)
    assert world.run(30, second.is_admitted)
    second.put()
    world.run(3)
    second.end(killed=False)
    world.run(10)
    assert max(at_once) == 1 and max(chunked_values(campaign)) >= 4


@pytest.mark.parametrize("seed", range(2))
def test_another_machine_compiles_a_recipe_that_hangs_on_its_own(seed):
    campaign = after_a_first_run(seed)
    world, (recipe,) = campaign.world, campaign.placement.job_versions()
    world.hung_hosts.add(recipe.spans[0].compiler)
    for name, limit_s in [("second", 15), ("third", 5)]:
        run = Run(world, name, 4, 1.0)
        assert world.run(limit_s, run.is_admitted)
        run.end(killed=False)


def test_a_recipe_that_no_worker_can_load_any_more_is_refused_for_the_run():
    campaign = after_a_first_run(0)
    campaign.world.unfit = Lacking(campaign.cluster.workers)
    Run(campaign.world, "second", 4, 1.0)
    campaign.world.run(15)
    assert "'halden' is missing" in campaign.placement.job_versions()[0].spans[-1].refusal
    assert not campaign.placement.benched


class LackingOnceItHasWork:
    """Stands in for `World.unfit`: a new job needs its module on one worker, and wherever that work moves."""

    def __init__(self, campaign):
        self._campaign, self._older = campaign, set(campaign.placement.pipelines())

    def __contains__(self, worker_and_pipeline):
        worker, pipeline = worker_and_pipeline
        has_work = worker == "worker0" or min(self._campaign.placement.speeds) < 1
        return has_work and pipeline not in self._older


def test_a_replacement_is_refused_if_the_workers_that_take_its_work_over_cannot_load_it_either():
    campaign = after_a_first_run(0)
    world, (old,) = campaign.world, campaign.placement.job_versions()
    assert world.run(30, Run(world, "second", 4, 1.0).is_admitted)
    world.unfit = LackingOnceItHasWork(campaign)
    campaign.propose()
    world.run(15)
    assert [recipe.id for recipe in campaign.placement.job_versions() if not recipe.ending] == [old.id]


def chunked_values(campaign):
    """By step, the last `ok` result in any run."""
    readers = [
        HeadReader(campaign.world, job.by_name()["chunked"].id, "chunked") for job in campaign.placement.jobs
    ]
    for reader in readers:
        campaign.world.start(f"reader{reader.pipeline}", reader)
    assert campaign.world.run(60, lambda: all(reader.done for reader in readers))
    results = [got for reader in readers for got in reader.reading.results if got.status != "skipped"]
    assert {got.status for got in results} == {"ok"}
    return {got.step: got.value for got in results}


@pytest.mark.parametrize("fault", [None, "scheduler", "worker"])
@pytest.mark.parametrize("runs", [1, 2, 3])
def test_the_steps_of_a_hung_analysis_enter_its_state_however_many_runs_it_misses(runs, fault):
    campaign, run = hanging_from_step_4()
    world, cluster, weights = campaign.world, campaign.cluster, dict(run.weights)
    for number in range(runs):
        run = Run(world, f"run{number}", run.position, 1.0)
        assert world.run(10, run.is_admitted)
        run.put()
        world.run(2.5)
        if number == runs - 1:
            if fault:
                world.kill(cluster.scheduler if fault == "scheduler" else cluster.workers[0])
                cluster.restart_scheduler() if fault == "scheduler" else cluster.add_worker()
            world.hung.clear()
            world.run(20)
        run.end(killed=False)
        weights |= run.weights
    assert world.run(60, lambda: all(job.is_over for job in campaign.placement.jobs))
    values, (edition,) = chunked_values(campaign), campaign.editions.values()
    assert {*range(11), run.position - 1} <= values.keys()
    assert values[max(values)] == expected("chunked", [weights[step] for step in sorted(values)], edition)


def test_submitting_the_recipe_again_ends_the_wait_and_says_that_steps_are_left_out():
    campaign, _ = hanging_from_step_4()
    world = campaign.world
    second = Run(world, "second", 8, 1.0)
    assert world.run(5, second.is_admitted)
    second.put()
    world.run(3)
    campaign.propose()
    world.run(30)
    pipeline = campaign.placement.fed()[-1].by_name()["chunked"]
    cursors = campaign.cluster.scheduler.machine.registry.admission.run_state.cursors
    assert cursors[pipeline.id].watermark.state_version >= second.position - 2
    assert "left out" in pipeline.past.note


def test_a_replacement_stops_waiting_for_an_analysis_that_turns_out_to_hang():
    campaign = Campaign(0)
    world, campaign.world.task_s = campaign.world, 0.001
    campaign.propose()
    run = Run(world, "run", 0, 1.0)
    assert world.run(20, run.is_admitted)
    run.put()
    world.run(3.9)
    world.hung.add(campaign.placement.jobs[0].by_name()["chunked"].id)
    world.run(2)
    campaign.propose()
    world.run(35)
    pipelines = campaign.placement.fed()[-1].by_name()
    cursors = campaign.cluster.scheduler.machine.registry.admission.run_state.cursors
    assert all(
        cursors[pipelines[name].id].watermark.state_version >= run.position - 2
        for name in ("chunked", "total")
    )
    assert pipelines["chunked"].past.note.startswith("leaves out the steps from 4 on")


def test_a_recipe_waits_for_its_own_slow_job_of_the_run_before_and_leaves_no_step_out():
    campaign = Campaign(0)
    world, campaign.world.task_s = campaign.world, 0.001
    campaign.propose()
    first = Run(world, "first", 0, 0.2)
    assert world.run(20, first.is_admitted)
    first.stop, slow = 8, campaign.placement.jobs[0].by_name()["total"].id
    world.pipeline_task_s[slow] = 2.0
    first.put()
    world.run(2)
    first.end(killed=False)
    second = Run(world, "second", 8, 1.0)
    assert world.run(3, lambda: all(node.machine.session for node in second.nodes))
    assert campaign.placement.pipelines()[slow].draining
    assert world.run(300, second.is_admitted)
    (job,) = campaign.placement.fed()
    assert job.by_name()["total"].past.origin.step == 8
    assert all(pipeline.past.is_whole for pipeline in job.pipelines)


def test_a_replacement_that_waits_beyond_its_runs_end_claims_no_later_step():
    campaign = Campaign(0)
    world, campaign.world.task_s = campaign.world, 0.001
    campaign.propose()
    first = Run(world, "first", 0, 0.2)
    assert world.run(20, first.is_admitted)
    first.stop = 4
    world.pipeline_task_s[campaign.placement.jobs[0].by_name()["total"].id] = 2.0
    first.put()
    world.run(1)
    campaign.propose()
    world.run(1)
    first.end(killed=False)
    second = Run(world, "second", 5, 1.0)
    assert world.run(300, second.is_admitted)
    (job,) = campaign.placement.fed()
    assert "left out" in job.by_name()["total"].past.note


def put_and_end(campaign, name, steps, clock, fault=None, **join):
    """Returns the weights of a run of these steps. The fault comes just before its first."""
    world = campaign.world
    run = Run(world, name, steps.start, 0.2, clock, **join)
    assert world.run(20, run.is_admitted)
    if fault == "scheduler":
        world.kill(campaign.cluster.scheduler)
        campaign.cluster.restart_scheduler()
    elif fault == "replacement":
        campaign.propose()
    world.run(5)
    run.stop = steps.stop
    run.put()
    world.run(10)
    run.end(killed=False)
    assert world.run(60, lambda: all(job.is_over for job in campaign.placement.jobs))
    campaign.save()
    return list(run.weights.values())


def _every_sixtieth_step(edition, arrays):
    totals = edition.gain * (arrays["x"] * PLACES).sum(axis=1)
    return {"chunked": tailrace.scan(lambda state, total: (state + total,) * 2, np.int64(0), totals[::60])}


@pytest.mark.parametrize("is_late", [False, True])
def test_a_replacement_says_which_steps_its_origin_lacks_where_it_really_begins(
    tmp_path, monkeypatch, is_late
):
    """An edit is undone. The state from before it serves up to step 60, which a slow load lets pass."""
    monkeypatch.setattr("tests.simulated.campaign.recipe", _every_sixtieth_step)
    campaign = Campaign(0)
    campaign.path, world, campaign.world.task_s = tmp_path, campaign.world, 0.001
    campaign.propose(Edition(gain=1))
    first = put_and_end(campaign, "first", range(4), 0)
    campaign.propose(Edition(gain=2))
    run = Run(world, "second", 4, 0.2)
    assert world.run(20, run.is_admitted)
    run.stop = 121
    run.put()
    world.run(1)
    world.pipeline_load_s = mock.Mock(get=lambda pipeline: 8 * is_late)
    campaign.propose(Edition(gain=1))
    assert world.run(60, lambda: run.position == run.stop)
    run.end(killed=False)
    assert world.run(60, lambda: all(job.is_over for job in campaign.placement.jobs))
    (job,) = (job for job in campaign.placement.jobs if job.version == max(campaign.editions))
    world.start("reader", reader := HeadReader(world, job.pipelines[0].id, "chunked"))
    assert world.run(60, lambda: reader.done)
    got = reader.reading.results[0]
    assert (got.step, got.status) == (120 if is_late else 60, "ok")
    assert got.value == expected("chunked", [first[0], run.weights[got.step]], Edition())
    assert ("the steps between are left out" in got.reason) == is_late


@pytest.mark.parametrize("fault", [None, "scheduler", "replacement"])
@pytest.mark.parametrize("is_followed", [False, True])
@pytest.mark.parametrize("is_mistake", [False, True])
def test_follows_tells_a_mistaken_run_from_a_new_phase(tmp_path, is_mistake, is_followed, fault):
    """The second run counts from 0, while its clock goes on from the first one's checkpoint."""
    campaign = Campaign(0)
    campaign.path, campaign.world.task_s = tmp_path, 0.001
    campaign.propose()
    first = put_and_end(campaign, "first", range(4), 0)
    second = put_and_end(campaign, "second", range(8), 4)
    if is_followed:
        put_and_end(campaign, "next", range(8, 10), 4)
    clock, follows = (0, "0-first") if is_mistake else (4, "0-second")
    last = put_and_end(campaign, "last", range(4, 14), clock, fault, follows=follows)
    weights = [*(first if is_mistake else second[:4]), *last]
    assert chunked_values(campaign)[13] == expected("chunked", weights, Edition())
    runs = files.read_history(tmp_path).segments
    assert runs[-1].follows == runs[0 if is_mistake else 1].run


@pytest.mark.parametrize("fault", ["scheduler", "replacement"])
@pytest.mark.parametrize("clock", [0, -4])
def test_a_restarts_time_confirms_or_rules_out_its_only_candidate(tmp_path, clock, fault):
    campaign = Campaign(0)
    campaign.path, campaign.world.task_s = tmp_path, 0.001
    campaign.propose()
    first = put_and_end(campaign, "first", range(4), 0)
    put_and_end(campaign, "empty", range(2, 2), 0)
    last = put_and_end(campaign, "last", range(4, 14), clock, fault)
    assert chunked_values(campaign)[13] == expected("chunked", last if clock else first + last, Edition())
    runs = files.read_history(tmp_path).segments
    assert [*snapshots.surviving(runs)] == [runs[-1].run, *(() if clock else [runs[0].run])]


def test_a_restart_does_not_follow_a_closed_trial_where_production_has_gone_on_unsaved(tmp_path):
    lost = Campaign(0)
    lost.path, lost.world.task_s = tmp_path, 0.001
    lost.propose(Edition())
    production = Run(lost.world, "production", 0, 0.2)
    assert lost.world.run(20, production.is_admitted)
    production.put()
    assert lost.world.run(20, lambda: production.position > 9)
    lost.save()  # The cluster is lost at step 16, before another save.
    campaign = Campaign(0, day=1)
    campaign.path, campaign.world.task_s = tmp_path, 0.001
    saved = files.read_history(tmp_path)
    campaign.propose(Edition(), resume=str(tmp_path), resumed_runs=[run.run for run in saved.segments])
    trial = put_and_end(campaign, "trial", range(4, 7), 0)
    saved_steps = max(state.step for state in saved.snapshots if state.analysis == "chunked")
    before = [production.weights[step] for step in range(saved_steps)]
    assert chunked_values(campaign)[6] == expected("chunked", before[:4] + trial, Edition())
    last = put_and_end(campaign, "last", range(16, 18), 0)
    assert chunked_values(campaign)[17] == expected("chunked", last, Edition())
    named = put_and_end(campaign, "named", range(16, 18), 0, follows=production.id)
    assert chunked_values(campaign)[17] == expected("chunked", before + named, Edition())


def test_members_of_a_scan_keep_to_their_own_states(tmp_path):
    campaign = Campaign(0)
    campaign.path, campaign.world.task_s = tmp_path, 0.001
    campaign.propose()
    first = put_and_end(campaign, "first", range(4), 0, simulation="A")
    unseen = put_and_end(campaign, "second", range(4, 8), 0, simulation="B")
    assert chunked_values(campaign)[7] == expected("chunked", unseen, Edition())
    last = put_and_end(campaign, "last", range(4, 8), 0, simulation="A")
    assert chunked_values(campaign)[7] == expected("chunked", first + last, Edition())


@pytest.mark.parametrize("has_rival", [False, True])
def test_a_restart_whose_times_are_all_nan_does_not_wait_for_ever(tmp_path, has_rival):
    campaign = Campaign(0)
    campaign.path, campaign.world.task_s = tmp_path, 0.001
    campaign.propose()
    first = put_and_end(campaign, "first", range(4), 0)
    if has_rival:  # Nothing decides between the two, so the restart takes the state of neither.
        put_and_end(campaign, "second", range(8), 4)
        first = []
    run = Run(campaign.world, "last", 4, 0.2, math.nan)
    assert campaign.world.run(20, run.is_admitted)
    run.stop = 5
    run.put()
    assert campaign.world.run(60, lambda: not campaign.placement.fed()[0].pipelines[0].past.awaits)
    run.end(killed=False)
    assert chunked_values(campaign)[4] == expected("chunked", [*first, run.weights[4]], Edition())


@pytest.mark.parametrize("first_silent", [0, 2])
def test_a_restart_serves_its_recipe_while_two_holders_are_silent_and_resets_no_state(tmp_path, first_silent):
    campaign = Campaign(0)
    campaign.path, world, cluster = tmp_path, campaign.world, campaign.cluster
    world.task_s = 0.001
    for _ in range(7 - len(cluster.workers)):
        cluster.add_worker()
    campaign.propose()
    first = Run(world, "first", 0, 0.2)
    assert world.run(20, first.is_admitted)
    first.stop = 4
    first.put()
    world.run(3)
    first.end(killed=False)
    assert world.run(60, lambda: all(job.is_over for job in campaign.placement.jobs))
    placement = campaign.placement
    silent = [world.nodes[placement.members[place].address] for place in placement.pair(first_silent)]
    for node in silent:
        node.paused = True
    world.run(5)
    second = Run(world, "second", 4, 0.2)
    assert world.run(20, second.is_admitted)
    second.stop = 8
    second.put()
    world.run(5)
    (job,) = campaign.placement.fed()
    cursors = cluster.scheduler.machine.registry.admission.run_state.cursors
    assert any(cursors[pipeline.id].watermark.step == 8 for pipeline in job.pipelines)
    for node in silent:
        world.resume(node)
    world.run(5)
    second.end(killed=False)
    assert world.run(60, lambda: all(job.is_over for job in campaign.placement.jobs))
    weights = [*first.weights.values(), *second.weights.values()]
    assert chunked_values(campaign)[7] == expected("chunked", weights, Edition())


def test_a_restart_on_the_same_blocks_takes_one_epoch_and_moves_no_rank():
    campaign = Campaign(0)
    world, scheduler, seen = campaign.world, campaign.cluster.scheduler.machine, []
    world.task_s = 0.001
    campaign.propose()
    for first_step in 0, 4:
        run = Run(world, f"from{first_step}", first_step, 0.2, edges=[0, 6, 7, 8, 9, 10, 11, LENGTH])
        assert world.run(20, run.is_admitted)
        seen.append((scheduler.epochs, campaign.placement.primaries))
        run.stop = first_step + 4
        run.put()
        world.run(5)
        run.end(killed=False)
        assert world.run(60, lambda: all(job.is_over for job in campaign.placement.jobs))
    (epochs, primaries), restarted = seen
    assert primaries.count(primaries[0]) == 1  # The large block has a worker to itself.
    assert restarted == (epochs + 1, primaries)
