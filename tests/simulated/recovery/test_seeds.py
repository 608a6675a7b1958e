"""The production state machines under seeded faults. Replay a seed with `python -m tests.simulated SEED`."""

from unittest import mock

import pytest

from tailrace.bridge.outbox import Outbox
from tailrace.protocol.control.placement import Placement
from tailrace.scheduler.jobs import resumption
from tailrace.scheduler.membership.absent_workers import AbsentWorkers
from tailrace.worker.results import log
from tests.simulated import scenario, users
from tests.simulated.invariants import Invariants
from tests.simulated.seeds import mostly_slow
from tests.simulated.story import Story
from tests.simulated.world import both_ways


@pytest.mark.parametrize("seed", mostly_slow(range(250), quick=10))
def test_the_promises_hold(seed):
    assert scenario.run(seed) == []


@pytest.mark.parametrize("seed", mostly_slow(range(scenario.EXTENDED, scenario.EXTENDED + 30)))
def test_the_promises_hold_under_the_extended_draws(seed):
    assert scenario.run(seed) == []


@pytest.mark.parametrize("seed", mostly_slow(range(scenario.SUMMARISED, scenario.SUMMARISED + 30)))
def test_the_promises_hold_for_summaries(seed):
    assert scenario.run(seed) == []


@pytest.mark.parametrize("seed", mostly_slow(scenario.PARTICLES[:20]))
def test_the_promises_hold_for_particles(seed):
    assert scenario.run(seed) == []


@pytest.mark.parametrize("seed", mostly_slow(range(scenario.SUCCESSIONS, scenario.SUCCESSIONS + 30)))
def test_the_promises_hold_through_successions(seed):
    assert scenario.run(seed) == []


@pytest.mark.parametrize("seed", mostly_slow(range(scenario.UNATTENDED, scenario.UNATTENDED + 20)))
def test_the_promises_hold_with_stand_ins(seed):
    assert scenario.run(seed) == []


@pytest.mark.parametrize("seed", mostly_slow(range(scenario.RACKS, scenario.RACKS + 10)))
def test_the_promises_hold_through_the_loss_of_racks(seed):
    assert scenario.run(seed) == []


def test_a_rank_that_is_dismissed_from_a_replaced_run_finds_the_one_that_it_has_joined():
    assert scenario.run(8526) == []


@pytest.mark.parametrize("seed", [71074, 1015353])
def test_the_promises_hold_if_both_coordinators_die_before_their_commit_is_reported(seed):
    assert scenario.run(seed) == []


def test_a_seed_replays_exactly():
    def record():
        events = []
        scenario.run(3, lambda now, end, item: events.append((now, repr(end and end.node), repr(item))))
        return events

    assert record() == record()


def _forget_once_confirmed(outbox, keys, confirm=Outbox.confirm):
    confirm(outbox, keys)
    outbox.replicated(keys)


PLANTED = {
    "a piece on one worker counts as safe": mock.patch.object(Outbox, "confirm", _forget_once_confirmed),
    "state and results have no second copy": mock.patch.object(Placement, "pair", lambda _, worker: [worker]),
    "an analysis resumes behind its results": mock.patch.object(
        resumption, "resumed", lambda pipeline, *_: pipeline
    ),
}


def test_dropping_a_committed_state_is_caught_while_one_coordinator_lives():
    def without_reports(pipeline, before, reports, *rest, resumed=resumption.resumed):
        return resumed(pipeline, before, {}, *rest)

    story = Story(workers=3, analysis="chunked")
    invariants = Invariants(story.cluster, story.simulation, storm=True)
    world, placement = story.world, story.scheduler.placement
    coordinator = world.nodes[placement.members[placement.pipelines()[100].coordinators[0]].address]
    story.cluster.scheduler.paused = True
    world.run(1)
    world.kill(coordinator)
    with mock.patch.object(resumption, "resumed", without_reports):
        story.scheduler.seal()
        world.resume(story.cluster.scheduler)
        world.run(5)
    assert any("dropped the last copy of Key(kind=<Kind.STATE" in each.what for each in invariants.violations)


@pytest.mark.parametrize("bug", PLANTED)
def test_a_planted_bug_is_caught(bug):
    with PLANTED[bug]:
        assert any(scenario.run(seed) for seed in range(400))


@pytest.mark.slow
def test_the_seeds_catch_a_scheduler_that_does_not_wait_for_silent_workers():
    """Few seeds draw the fault that shows it, so the search begins at one that does."""
    with mock.patch.object(AbsentWorkers, "miss", lambda *_: None):
        assert any(scenario.run(seed) for seed in [*range(247, 400), *range(247)])


def _cut_both_coordinators_off():
    story = Story(workers=5, waits=True)
    world, placement = story.world, story.scheduler.placement
    pair = [world.nodes[placement.members[each].address] for each in placement.pipelines()[100].coordinators]
    cuts = both_ways(pair, set(world.nodes.values()).difference(pair))
    world.cuts |= cuts
    world.run(20)
    world.heal(cuts)
    world.run(10)
    return story.finish()


def test_not_waiting_for_silent_workers_is_caught():
    assert _cut_both_coordinators_off() == []
    with mock.patch.object(AbsentWorkers, "miss", lambda *_: None):
        assert _cut_both_coordinators_off()


def _ask_either_coordinator(reader, ask_the_coordinator=users.Reader.question):
    if (question := ask_the_coordinator(reader)) is None:
        return None
    placement = reader.overview.placement
    coordinator = reader.world.rng.choice(placement.pipelines()[reader.pipeline].coordinators)
    return placement.members[coordinator].address, *question[1:]


@pytest.mark.parametrize("seed", mostly_slow(range(40)))
def test_the_promises_hold_for_readers_of_either_coordinator(seed):
    """The seeded faults again, with readers who ask either coordinator, and with pages of a few records."""
    with (
        mock.patch.object(users.Reader, "question", _ask_either_coordinator),
        mock.patch.object(log, "PAGE_RECORDS", 3),
    ):
        assert scenario.run(seed) == []


@pytest.mark.parametrize("seed", range(6))
def test_the_promises_hold_with_concurrent_calls(seed):
    """The seeded faults again, with an analysis whose calls several workers make."""
    with users.with_concurrent_calls():
        assert not scenario.run(seed)
