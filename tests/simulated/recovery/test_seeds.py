"""The production state machines under seeded faults.

Replay a seed with `python -m tests.simulated SCENARIO SEED`.
"""

from collections import Counter
from functools import cache
from unittest import mock

import numpy as np
import pytest

import tailrace
from tailrace.bridge.outbox import Outbox
from tailrace.executor import packing
from tailrace.graph import compile_job, source
from tailrace.protocol.arrays.assembly import assemble
from tailrace.protocol.control.placement import Placement
from tailrace.protocol.state.legs import NO_LEG
from tailrace.protocol.wire.messages import StateCopies
from tailrace.protocol.wire.states import Blob
from tailrace.scheduler.jobs import resumption
from tailrace.scheduler.membership.absent_workers import AbsentWorkers
from tailrace.worker.results import log
from tailrace.worker.state_machine import Store
from tests.simulated import scenario, users
from tests.simulated.invariants import Invariants
from tests.simulated.seeds import mostly_slow
from tests.simulated.story import Story
from tests.simulated.world import both_ways


@pytest.mark.parametrize("seed", mostly_slow(range(250), quick=10))
def test_the_promises_hold(seed):
    assert scenario.BASIC.run(seed) == []


@pytest.mark.parametrize("seed", mostly_slow(range(1_000_000, 1_000_030)))
def test_the_promises_hold_under_the_extended_draws(seed):
    assert scenario.EXTENDED.run(seed) == []


@pytest.mark.parametrize("seed", mostly_slow(range(1_500_000, 1_500_030)))
def test_the_promises_hold_for_summaries(seed):
    assert scenario.SUMMARIES.run(seed) == []


@pytest.mark.parametrize("seed", mostly_slow(range(1_700_000, 1_700_020)))
def test_the_promises_hold_for_particles(seed):
    assert scenario.PARTICLES.run(seed) == []


@pytest.mark.parametrize("seed", mostly_slow(range(1_900_000, 1_900_030)))
def test_the_promises_hold_through_successions(seed):
    assert scenario.SUCCESSIONS.run(seed) == []


@pytest.mark.parametrize("seed", mostly_slow(range(1_950_000, 1_950_020)))
def test_the_promises_hold_with_stand_ins(seed):
    assert scenario.STAND_INS.run(seed) == []


@pytest.mark.parametrize("seed", mostly_slow(range(1_990_000, 1_990_010)))
def test_the_promises_hold_through_the_loss_of_racks(seed):
    assert scenario.RACKS.run(seed) == []


def test_a_rank_that_is_dismissed_from_a_replaced_run_finds_the_one_that_it_has_joined():
    assert scenario.BASIC.run(8526) == []


def test_the_promises_hold_if_both_coordinators_die_before_their_commit_is_reported():
    assert scenario.BASIC.run(71_074) == []
    assert scenario.EXTENDED.run(1_015_353) == []


def test_a_seed_replays_exactly():
    def record():
        events = []
        scenario.BASIC.run(3, lambda now, end, item: events.append((now, repr(end and end.node), repr(item))))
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
    assert any(
        "dropped the last copy of Key(kind=<Kind.STATE" in violation.what
        for violation in invariants.violations
    )


@pytest.mark.parametrize("bug", PLANTED)
def test_a_planted_bug_is_caught(bug):
    with PLANTED[bug]:
        assert any(scenario.BASIC.run(seed) for seed in range(400))


@pytest.mark.slow
@pytest.mark.timeout(900)  # A change of the protocol can move that seed, and all 400 take ten minutes.
def test_the_seeds_catch_a_scheduler_that_does_not_wait_for_silent_workers():
    """Few seeds draw the fault that shows it, so the search begins at one that does."""
    with mock.patch.object(AbsentWorkers, "miss", lambda *_: None):
        assert any(scenario.BASIC.run(seed) for seed in [*range(184, 400), *range(184)])


def _cut_both_coordinators_off():
    story = Story(workers=5, waits=True)
    world, placement = story.world, story.scheduler.placement
    pair = [
        world.nodes[placement.members[worker].address] for worker in placement.pipelines()[100].coordinators
    ]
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
        assert scenario.BASIC.run(seed) == []


BATCH = 4
NAMES = ("total", "second", "third")


def _frozen(array):
    array = np.array(array)
    array.flags.writeable = False
    return array


@tailrace.without_copies
def _keep(held, piece):
    """A running sum as a frozen total and the steps since, each salted anew whenever it is computed.

    The salts are in the entry, so an entry that met the blobs of another attempt would give a wrong sum.
    """
    salt = users.salt()
    entries = list(held or [])
    if len(entries) == BATCH:
        entries = [(_frozen(sum(values - own for values, own in entries) + salt), salt)]
    return [*entries, (_frozen(piece + salt), salt)]


@tailrace.without_copies
def _total(entries):
    return sum(values - salt for values, salt in entries).sum()


def _accumulate(state, step):
    state = tailrace.map_chunks(_keep, state, step, chunks=state.chunks, dtype=object)
    return state, tailrace.reduce_chunks(_total, lambda *totals: sum(totals), state, nbytes=8)


def _nothing(step):
    return tailrace.map_chunks(list, chunks=((1,) * step.numblocks[0],), dtype=object)


@cache
def _job_spec(size, names):
    """Every analysis is the running sum."""
    x = source(NO_LEG, assemble(users.declarations(size))["x"])
    return compile_job("", {name: tailrace.scan(_accumulate, _nothing, x) for name in names}, None)


def _models(*arguments, models=users.models):
    return dict.fromkeys(NAMES, models(*arguments)["total"])


def violations(seeds, received=None):
    def count(store, link, message, payload, receive=Store._from_peer):
        if received is not None and isinstance(message, Blob):
            received["blobs"] += 1
        elif received is not None and isinstance(message, StateCopies):
            received["named"] += sum(len(listed.blobs) for listed in message.states)
        receive(store, link, message, payload)

    with (
        mock.patch.object(packing, "APART_BYTES", 8),
        mock.patch.object(users, "job_spec", _job_spec),
        mock.patch.object(scenario, "ANALYSES", NAMES),
        mock.patch.object(users, "models", _models),
        mock.patch.object(Store, "_from_peer", count),
    ):
        return {seed: found for seed in seeds if (found := scenario.BASIC.run(seed))}


@pytest.mark.parametrize("first", [0, pytest.param(10, marks=pytest.mark.slow)])
def test_the_promises_hold_and_kept_blobs_are_not_sent_again(first):
    received = Counter()
    assert violations(range(first, first + 10), received) == {}
    assert 0 < received["blobs"] < 0.7 * received["named"]


@pytest.mark.parametrize("seed", range(6))
def test_the_promises_hold_with_concurrent_calls(seed):
    """The seeded faults again, with an analysis whose calls several workers make."""
    with users.with_concurrent_calls():
        assert not scenario.BASIC.run(seed)
