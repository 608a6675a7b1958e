"""A job's record: its serving and proposed versions, its reservation, and when the scheduler looks at it."""

import asyncio
from collections import defaultdict
from unittest import mock

import pytest

import tailrace
from tailrace.campaign.legs import noting, transcripts
from tailrace.client import saving
from tailrace.protocol.control import memory
from tailrace.protocol.state_machine import SCHEDULER
from tailrace.protocol.wire import documents
from tailrace.protocol.wire import messages as m
from tailrace.protocol.wire.campaign_messages import Resume
from tailrace.scheduler.jobs.changes import RecordChanges
from tailrace.scheduler.jobs.supervisor import Supervisor
from tests.simulated.borders import NEVER_S, Borders, alert, sums
from tests.simulated.campaign import LENGTH, Asker, HelperProcess, SimulatedDirectory
from tests.simulated.jobs.test_borders import open_next_leg, put, watching
from tests.simulated.jobs.test_neighbours import data_room
from tests.simulated.redistribution import MovingRun
from tests.simulated.scenario import MACHINE_BYTES

DICT, ITS_REPLACEMENT = 100_000, 200_000


def started(recipe=sums, has_alert=False, **options):
    story = Borders(0)
    if has_alert:
        story.submit(alert, "alert", priority=1)
    story.serving = story.submit(recipe, **options)
    story.run = MovingRun(story.world, "run", 0, 0.3, edges=[0, LENGTH])
    put(story, 3)
    return story


def record_of(story, name="edge"):
    return story.cluster.scheduler.machine.registry.table.record(name)


def ask(story, request, payload=b""):
    asker = Asker(story.world, SCHEDULER, request)
    asker.asked = SCHEDULER, request, payload
    story.world.start(f"asker{next(story._ids)}", asker)
    return asker


def submit_dict(story, job, recipe, name):
    analyses = recipe(noting.noted_arrays(story.cluster.scheduler.machine.registry.run))
    return ask(
        story, m.Submit(job, replace=True), documents.pack(transcripts.compile_dict(name, analyses, None))
    )


def refusal_of(story, asker):
    assert story.world.run(20, lambda: asker.done)
    return asker.answer[0].refusal


def mistyped(arrays):
    return {"total": arrays["y"]}


def test_a_refused_proposal_leaves_the_serving_version_and_the_history_as_they_were():
    story = started()
    story.world.run(2)
    before = record_of(story)
    proposed = story.submit(mistyped, compile_s=1)
    assert (record_of(story).serving, record_of(story).proposed.id) == (before.serving, proposed)
    assert story.world.run(10, lambda: record_of(story).proposed is None)
    assert (record_of(story).living, record_of(story).histories) == (before.living, before.histories)


def test_an_earlier_proposal_gets_its_turn_if_the_latest_is_refused():
    story = started(has_alert=True)
    slow = story.submit(sums, compile_s=3)
    story.submit(mistyped)
    put(story, 30)
    assert [version.id for version in record_of(story).living] == [slow]
    assert story.finish(story.run) == ["ok"] * 33


def test_cancelling_a_dicts_replacement_before_it_starts_ends_the_old_dict_too():
    story = started(alert)
    assert not refusal_of(story, submit_dict(story, DICT, alert, "dict"))
    story.world.pipeline_load_s[ITS_REPLACEMENT] = NEVER_S
    submit_dict(story, ITS_REPLACEMENT, alert, "dict")
    assert story.world.run(5, lambda: story.placement.job(ITS_REPLACEMENT))
    assert not refusal_of(story, ask(story, m.Cancel(ITS_REPLACEMENT)))
    assert story.world.run(5, lambda: [job.name for job in story.placement.running()] == ["edge"])


@pytest.mark.parametrize("moment", ["within a leg", "as a leg opens"])
def test_a_halted_recipe_gets_no_further_step_and_keeps_its_last_states_for_a_save(tmp_path, moment):
    story = started(has_alert=True)
    story.world.run(2)
    if moment == "as a leg opens":
        open_next_leg(story)
    assert not refusal_of(story, ask(story, m.Cancel(story.serving, keeps_states=True)))
    for _ in range(2):
        put(story, 3)
        open_next_leg(story)
    save = saving.save(SimulatedDirectory(story.cluster), story.serving, "edge", tmp_path, None)
    assert max(state.state_version for state in asyncio.run(save).snapshots if state.analysis == "total") == 2
    assert {job.name for job in story.placement.running()} == {"alert"}
    assert not refusal_of(story, ask(story, m.Cancel(story.serving)))
    assert not story.placement.snapshots()


def refusal_between_programs(story, rival):
    """A dict comes while the recipe is compiled for a new leg."""
    story.world.compile_s[story.serving] = 8
    open_next_leg(story)
    story.world.run(1)
    return refusal_of(story, submit_dict(story, DICT, rival, "rival"))


def own_code(arrays):
    total = arrays["x"].sum(axis=1)
    return {name: tailrace.scan(lambda state, x: (x, x), 0, total + n) for n, name in enumerate("abc")}


def test_a_dict_takes_no_room_of_the_executors_of_a_job_that_is_compiled_for_a_leg():
    with mock.patch.object(memory, "TASK_SHARE", 4.5 * memory.EXECUTOR_BASE_BYTES / MACHINE_BYTES):
        story = started(own_code, priority=1)
        assert refusal_between_programs(story, own_code).endswith("Or cancel 'edge'.")
        put(story, 1)


def test_a_dict_takes_no_room_of_the_largest_task_of_a_job_that_is_compiled_for_a_leg():
    task_bytes = 100 * memory.EXECUTOR_BASE_BYTES
    with (
        mock.patch.object(memory, "TASK_SHARE", 1.5 * task_bytes / MACHINE_BYTES),
        mock.patch("tailrace.graph.compile.footprint._working_bytes", return_value=task_bytes),
    ):
        story = started(own_code, priority=1)
        assert refusal_between_programs(story, own_code).endswith("Or cancel 'edge'.")
        put(story, 1)


def test_a_dict_takes_no_room_of_the_captures_of_a_job_that_is_compiled_for_a_leg():
    def waiting(arrays):
        return {"event": tailrace.capture(arrays["x"], when=arrays["x"].time == 100, after=30)}

    with data_room(55 * 8 * LENGTH):
        story = started(waiting, priority=1)
        assert refusal_between_programs(story, watching).endswith("Or cancel 'edge'.")
        put(story, 1)


def test_a_job_that_only_takes_in_steps_is_not_reviewed():
    story = started(has_alert=True)
    put(story, 5)
    story.run.redistribute()
    with mock.patch("tests.simulated.campaign.CHECKPOINT_EVERY", 1000):
        put(story, 8)
        story.world.run(2)
        with mock.patch.object(Supervisor, "_review_record") as review:
            put(story, 10)
    assert not review.called


@pytest.mark.parametrize("ending", ["killed", "closed"])
def test_reviewing_every_job_on_every_turn_changes_no_placement(ending):
    def placements():
        story, seen = started(), {}
        story.world.trace = lambda *_: seen.setdefault(story.placement.version, story.world.now)
        story.submit(sums, compile_s=0.5)
        open_next_leg(story)
        put(story, 7)
        story.run.end(killed=ending == "killed")
        story.run = MovingRun(story.world, "restart", 8, 0.3, edges=[0, 5, LENGTH])
        put(story, 10)
        return seen

    expected = placements()
    with mock.patch.object(RecordChanges, "take", lambda changes: [*changes._registry.table.records]):
        assert placements() == expected


def averages(arrays):
    x = arrays["x"]
    return {f"mean{n}": tailrace.time_average(x[:, n:] + float(n)).sum(axis=1) for n in range(6)}


def test_a_worker_resumes_the_small_states_of_built_in_analyses_in_one_process():
    story, orders = started(averages), defaultdict(list)
    story.world.run(2)

    def note(helper, link, message, payload, receive=HelperProcess.receive):
        if isinstance(message, Resume):
            orders[helper].append(message.pipeline)
        receive(helper, link, message, payload)

    with mock.patch.object(HelperProcess, "receive", note):
        story.run.redistribute([0, LENGTH])
        put(story, 1)
    assert len({pipeline for own in orders.values() for pipeline in own}) == 6
    assert len(orders) <= len(story.cluster.workers)


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_neither_the_placement_nor_the_saved_history_grows_with_the_legs(
    monkeypatch, tmp_path, has_checkpoint
):
    monkeypatch.setattr("tailrace.scheduler.jobs.borders.spans.EXACT_SPANS", 2)
    monkeypatch.setattr("tailrace.scheduler.jobs.registry.RETAINED_JOBS", 4)
    monkeypatch.setattr("tailrace.protocol.state.lineage.RECENT_LEGS", 2)
    monkeypatch.setattr("tests.simulated.campaign.CHECKPOINT_EVERY", 3 if has_checkpoint else 1000)
    story, sizes = started(lambda arrays: {"total": sums(arrays)["total"]}), []
    monkeypatch.setattr("tests.simulated.campaign.CHECKPOINT_EVERY", 1000)
    for _ in range(2):
        for _ in range(8):
            open_next_leg(story)
            put(story, 1)
            save = saving.save(SimulatedDirectory(story.cluster), story.serving, "edge", tmp_path, None)
            saved = asyncio.run(save)
        (history,), pipelines = record_of(story).histories.values(), story.placement.pipelines().values()
        sizes.append([len(saved.segments), len(history.segments), sum(bool(n.past) for n in pipelines)])
    assert sizes[0] == sizes[1]
    assert sizes[1][2] < len(pipelines)
