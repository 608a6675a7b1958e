"""A rank's state machine: events in and actions out, in orders that real processes meet only now and then."""

import asyncio
import os
import select
import threading
import weakref
from math import inf
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from tailrace.bridge import _copy
from tailrace.bridge.arrays.arguments import PutArguments
from tailrace.bridge.arrays.buffers import NEAR_STEPS, Buffers, Promise
from tailrace.bridge.handoff import Handoff
from tailrace.bridge.run import run_session
from tailrace.bridge.shell import RankShell
from tailrace.bridge.state_machine import Rank
from tailrace.net import loops
from tailrace.net.connection import REJECTED
from tailrace.net.stream import bulk
from tailrace.net.system import pages
from tailrace.protocol.arrays import assembly
from tailrace.protocol.arrays.declaration import Block
from tailrace.protocol.arrays.summaries import LEVELS, SummarySpec
from tailrace.protocol.control.jobs import Read, Steps
from tailrace.protocol.control.run_state import Offer, Schedule
from tailrace.protocol.state.legs import NO_LEG, Leg
from tailrace.protocol.state_machine import TICK_S, DeferredTask, Dial, Ending, Hangup, Send, Use
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import messages as m
from tailrace.protocol.wire.documents import LEAST_SLOTS
from tailrace.protocol.wire.tiles import Clause

BLOCKS = {"x": Block((8,), (4,), (4,), "float32"), "mesh": Block((8,), (4,), (4,), "float32", static=True)}
WHOLE = Clause(1, -1, Steps(), [Read("x", ((4, 8, 1),))])
CORNER = Clause(2, -2, Steps(), [Read("x", ((4, 5, 1),))], priority=1)
MESH = Clause(1, -1, Steps(), [Read("mesh", ((4, 8, 1),))])
PEAK = Clause(3, -3, Steps(), [Read("x", ((4, 8, 1),), summary=SummarySpec(LEVELS.pack(-1, 1)))])
VALUES = np.arange(4, dtype="float32")
LONG = 1 << 23
EVERY_PIPELINE = frozenset([1, 2, 3])
STATIC = m.Key(m.Kind.PIECE, -1, 1)


def piece(step):
    return m.Key(m.Kind.PIECE, step, 1, readers=(1,))


def admitted(*steps, **changes):
    lists = {name: list(steps) for name in ("admitted", "leased", "uncommitted", "kept")}
    return Schedule(**lists | changes)


class Driven:
    """Rank 1 of 2, with the primary "old", the standby "standby", and yes votes on the offers."""

    def __init__(self, clauses=(WHOLE,), offers=(0,), buffer_bytes=None):
        self.rank = Rank(m.Join("one", NO_LEG, 1, 2, assembly.pack(BLOCKS), buffer_bytes, 0.2), BLOCKS)
        self.rank.lookup.learn(["lobby"])
        self.links, self.actions, self.epoch, self.serial = {}, [], 1, 0
        self.flush()
        self.hear("lobby", m.Directions(Leg("run"), 1, ["old", "standby"]))
        self.flush()
        self.hear("old", m.Assignment(1, 1, list(clauses)), Schedule(offers=list(offers)))
        self.flush()

    def hear(self, address, *messages):
        """A step among a schedule's offers stands for an offer to all that ask, with that step as its id."""
        for message in messages:
            if isinstance(message, Schedule):
                self.serial += 1
                offers = [self.to_all(offer) if isinstance(offer, int) else offer for offer in message.offers]
                message = replace(message, epoch=self.epoch, serial=self.serial, offers=offers)
            self.rank.deliver(self.links[address], message, b"")

    def to_all(self, step):
        clauses = self.rank.session.buffers.clauses
        return Offer(step, step, tuple(clause.pipeline for clause in clauses if step in clause.steps))

    def flush(self, kind=m.ItemCopy, deferred_tasks=True):
        actions = latest = self.rank.flush(self.rank.ticks * TICK_S)
        while deferred_tasks and (due := [action for action in latest if isinstance(action, DeferredTask)]):
            for deferred_task in due:
                deferred_task.work()
            actions = actions + (latest := self.rank.flush(self.rank.ticks * TICK_S))
        for dial in (action for action in actions if isinstance(action, Dial)):
            self.links[f"{dial.address} bulk" if dial.use is Use.BULK else dial.address] = dial.link
            self.rank.opened(dial.link)
        self.actions = actions
        return [action for action in actions if isinstance(action, Send) and isinstance(action.message, kind)]

    def sent(self, kind):
        return [action.message for action in self.flush(kind)]

    def put(self, meanwhile=lambda: None):
        receipt, reservation = self.rank.begin()
        meanwhile()
        self.rank.finish(
            receipt.step, 0.0, reservation.cut.copy({"x": VALUES}, reservation.piece, receipt.step, 1)
        )
        return receipt

    def fail_over(self, clauses=(WHOLE,)):
        self.epoch += 1
        self.hear("standby", m.Route(self.epoch, ["new", "standby"]))
        self.flush()
        self.hear("new", m.Route(self.epoch, ["new", "standby"]), m.Assignment(self.epoch, 1, list(clauses)))

    def tick(self, ticks):
        for _ in range(ticks):
            self.rank.tick(set())


@pytest.fixture
def driven():
    return Driven()


def test_a_step_admitted_during_its_copy_is_sent_at_once(driven):
    driven.put(meanwhile=lambda: (driven.hear("old", admitted(0)), driven.flush()))
    (sent,) = driven.flush()
    assert (sent.link, sent.message.key) == (driven.links["old bulk"], piece(0))
    assert bytes(sent.payload) == VALUES.tobytes()


def test_a_step_can_go_ahead_of_the_report_and_is_not_sent_again_with_it():
    driven = Driven(clauses=(WHOLE, PEAK))
    driven.hear("old", admitted(0))
    driven.put()
    assert driven.rank.session.send_ahead(0)
    sent = {action.link: action.message for action in driven.rank.take_actions()}
    assert sent.keys() == {driven.links["old"], driven.links["old bulk"]}
    assert sent[driven.links["old"]].key.readers == (3,)
    (report,) = driven.sent(m.ItemCopy | m.RankStatus)
    assert report.position == 1


def test_a_routine_step_that_the_shell_has_sent_leaves_the_rank_as_if_it_had_sent_that_itself():
    itself, resting = (Driven(clauses=(WHOLE, PEAK)) for _ in range(2))
    for driven in (itself, resting):
        assert not driven.rank.session.routine_steps(0, 1)
        driven.hear("old", admitted(0))
    itself.put()
    assert itself.rank.session.send_ahead(0)
    rank = resting.rank
    ((_, reservation),) = rank.session.routine_steps(0, 5)
    rank.begin()
    tiles = reservation.cut.copy({"x": VALUES}, reservation.piece, 0, 1)
    prepared = [Send(rank.session.links.link_for(tile[0]), *tile) for tile in rank.copies(0, 0.0, tiles, ())]
    rank.finish(0, 0.0, tiles, sent_with=())
    assert prepared == itself.rank.take_actions() and rank.outbox.sent_bytes == itself.rank.outbox.sent_bytes
    assert resting.sent(m.ItemCopy | m.RankStatus) == itself.sent(m.ItemCopy | m.RankStatus)
    for driven in (itself, resting):
        driven.fail_over((WHOLE, PEAK))
    assert resting.sent(m.ItemCopy | m.Have) == itself.sent(m.ItemCopy | m.Have) != []


@pytest.mark.parametrize("hindrance", ["no verdict", "awaited", "failover", "vote owed"])
def test_a_step_that_needs_more_than_sending_does_not_go_ahead_of_the_report(hindrance):
    driven = Driven(clauses=(WHOLE, PEAK))
    if hindrance != "no verdict":
        driven.hear("old", admitted(0))
    if hindrance == "vote owed":
        driven.hear("old", admitted(0, offers=[Offer(7, 0, (4,), revision=2)]))
        driven.flush()
    driven.put()
    if hindrance == "awaited":
        driven.rank.outbox.awaited = 0
    if hindrance == "failover":
        driven.fail_over((WHOLE, PEAK))
    assert not driven.rank.session.send_ahead(0)


@pytest.mark.parametrize(("priority", "has_summary"), [(0, False), (1, True)])
def test_the_first_lent_step_is_cut_like_the_later_ones(priority, has_summary):
    driven = Driven(clauses=(WHOLE, replace(PEAK, priority=priority)))
    driven.hear("old", admitted(0))
    np.frombuffer(driven.rank.lend("x"), "float32", 4)[:] = VALUES
    driven.put()
    tiles = [sent.message for sent in driven.flush()]
    assert any(part.summary for tile in tiles for part in tile.parts) == has_summary
    assert {reader for tile in tiles for reader in tile.key.readers} == {1, 3}


@pytest.mark.parametrize("slots", [1, 3, 6])
def test_buffers_that_share_huge_pages_are_apart_and_within_the_budget(slots):
    length = (1 << 18) + 3
    buffers = Buffers({"x": Block((length,), (0,), (length,), "float32")}, slots * 4 * length, Handoff(0))
    buffers.clauses = [Clause(1, -1, Steps(), [Read("x", ((0, length, 1),))])]
    for step in range(slots):
        while buffers.renew(0, Promise(0)) is None or not buffers.reserve(step, EVERY_PIPELINE):
            task, buffers.deferred_task = buffers.deferred_task, None
            task()
        np.asarray(buffers.reserved[step].piece).fill(step + 1)
    assert len(buffers.pool) == slots
    assert all((np.asarray(reserved.piece) == step + 1).all() for step, reserved in buffers.reserved.items())


def test_distant_promises_take_no_memory_and_a_burst_of_puts_still_finds_its_buffers():
    steps, stock = range(32), NEAR_STEPS + LEAST_SLOTS
    driven = Driven(offers=steps)
    buffers = driven.rank.session.buffers
    assert all(map(driven.rank.session.voter.has_promised, steps)) and len(buffers.pool) == stock
    for step in steps[:NEAR_STEPS]:
        assert buffers.reserved[step + NEAR_STEPS - 1].claims
        driven.put()
        driven.hear("old", admitted(*steps[step + 1 :], admitted=[*steps], reached=step + 1))
        driven.flush()
    assert len(buffers.pool) == stock
    burst = [driven.rank.begin()[1].piece for _ in steps[NEAR_STEPS:]]
    for number, piece in enumerate(burst):
        np.asarray(piece).fill(number)
    assert [set(piece) for piece in burst] == [{number} for number in range(len(burst))]
    assert len(buffers.pool) == len(burst)


def test_a_timestamp_names_the_last_two_checkpoints_up_to_its_step_whether_skipped_or_not():
    driven = Driven(offers=[2, 3])
    driven.rank.join.rank = 0
    driven.hear("old", admitted(2, 3))
    for checkpoint in (True, True, False, True):
        driven.rank.begin(checkpoint)
    for step in (2, 3):
        driven.rank.finish(step, 0.0, [])
    assert [copy.checkpoints for copy in driven.sent(m.ItemCopy)] == [(0, 1), (1, 3)]


def test_one_workers_copy_does_not_make_a_step_accepted_and_its_commit_does(driven):
    driven.hear("old", admitted(0))
    receipt = driven.put()
    assert driven.sent(m.Replicate) == []
    driven.hear("old", m.Got([piece(0)]))
    driven.flush()
    assert receipt.status == "pending"
    driven.hear("old", admitted(0, reached=1, uncommitted=[]))
    assert receipt.status == "accepted"
    assert driven.rank.outbox.held() == [0], "a lag still needs it"


def test_a_step_that_is_waited_for_is_accepted_only_with_the_earlier_pieces_on_two_workers():
    driven = Driven(offers=[0, 1])
    driven.hear("old", admitted(0, 1))
    receipts = [driven.put(), driven.put()]
    driven.rank.outbox.awaited = 1
    assert [message.keys for message in driven.sent(m.Replicate)] == [[piece(0)], [piece(1)]]
    for key, expected in ((piece(1), "pending"), (piece(0), "accepted")):
        driven.hear("old", m.Replicated([key]))
        driven.flush()
        assert [receipt.status for receipt in receipts] == [expected] * 2


def test_a_step_that_sends_only_its_time_label_is_not_accepted_before_the_earlier_labels_are_safe():
    driven = Driven(clauses=[replace(WHOLE, steps=Steps(stride=2))], offers=[0, 1])
    driven.rank.join.rank = 0
    driven.hear("old", admitted(0, 1))
    driven.put()
    receipt, _ = driven.rank.begin()
    driven.rank.finish(1, 0.0, [])
    labels = [m.Key(m.Kind.TIMESTAMP, step, 0) for step in (0, 1)]
    for keys, expected in (([labels[1]], "pending"), ([labels[0], piece(0)], "accepted")):
        driven.flush()
        driven.hear("old", m.Replicated(keys))
        driven.flush()
        assert receipt.status == expected


def test_a_step_is_not_accepted_before_an_earlier_one_has_its_verdict():
    driven = Driven(offers=[0, 1])
    driven.hear("old", admitted(1, offers=[0]))
    _, receipt = driven.put(), driven.put()
    driven.rank.outbox.awaited = 1
    driven.flush()
    driven.hear("old", m.Replicated([piece(1)]))
    driven.flush()
    assert receipt.status == "pending"
    driven.hear("old", admitted(1, reached=2))
    driven.flush()
    assert receipt.status == "accepted"


def test_a_backlog_is_not_forwarded_but_a_long_lease_is():
    driven = Driven(offers=[0, 1], buffer_bytes=2 * VALUES.nbytes)
    driven.hear("old", admitted(0, 1))
    driven.put(), driven.put(), driven.flush()
    driven.hear("old", admitted(0, 1, reached=2, offers=[2]))
    assert driven.sent(m.Replicate) == []
    driven.hear("old", admitted(0, 1, reached=2, offers=[2], kept=[1]))
    assert [message.keys for message in driven.sent(m.Replicate)] == [[piece(0)]]


def test_a_failover_needs_no_scheduler_and_offers_the_new_primary_what_the_rank_holds(driven):
    driven.hear("old", admitted(0))
    driven.put(), driven.flush()
    driven.fail_over()
    (have,) = driven.flush(m.Have)
    assert (have.link, have.message.keys) == (driven.links["new bulk"], [piece(0)])
    assert not any(isinstance(a, Dial) and a.address == "scheduler" for a in driven.actions)
    driven.hear("new bulk", m.Want([piece(0), piece(7)]))
    assert driven.sent(m.ItemCopy | m.Lack)[1:] == [m.Lack([piece(7)])]


def test_a_rank_never_closes_an_open_control_link(driven):
    control_link = driven.links["old"]
    driven.tick(10 * TIMEOUTS.stall)
    driven.flush()
    actions = driven.actions
    driven.fail_over()
    assert control_link in [sent.link for sent in driven.flush(m.Detach)]
    assert Hangup(control_link) not in actions + driven.actions


def test_a_holder_that_was_let_go_cannot_end_the_ranks_run(driven):
    """After a cut, it may answer for a leg that the rank has long left."""
    driven.hear("old", admitted(0))
    driven.put(), driven.flush()
    driven.fail_over()
    driven.hear("old", m.Route(9, None, replaced=True))
    assert driven.rank.session and list(driven.rank.outbox.pending()) == [0]


def test_a_rank_complains_to_its_standby_and_asks_the_scheduler_only_if_that_is_silent_too(driven):
    driven.tick(TIMEOUTS.suspect + TIMEOUTS.beat)
    assert {sent.link for sent in driven.flush(m.Complaint)} == {driven.links["standby"]}
    driven.hear("standby", m.Beat())
    driven.tick(TIMEOUTS.failover - 1)
    assert driven.sent(m.Join) == []
    driven.tick(1)
    assert len(driven.sent(m.Join)) == 1


@pytest.mark.parametrize(("answer_ticks", "is_blamed"), [(TIMEOUTS.retry, True), (TIMEOUTS.retry + 1, False)])
def test_a_rank_blames_its_primary_only_if_its_standby_answers_at_once(driven, answer_ticks, is_blamed):
    while not driven.sent(m.Complaint):
        driven.tick(1)
    driven.tick(answer_ticks)
    driven.hear("standby", m.Beat())
    assert any(complaint.is_witnessed for complaint in driven.sent(m.Complaint)) == is_blamed


@pytest.mark.parametrize("stale", [False, True])
def test_a_rank_rests_only_while_heartbeats_leave_it_nothing_else_to_do(driven, stale):
    driven.flush()
    for _ in range(TIMEOUTS.stall):
        if not driven.rank.may_rest():
            break
        assert driven.sent(m.Join | m.Complaint) == []
        driven.tick(TIMEOUTS.beat)
        driven.hear("old", m.Beat(stale))
    assert driven.rank.may_rest() != stale
    assert len(driven.sent(m.Join)) == stale


def test_a_rank_vouches_for_an_epoch_only_once_it_has_its_contract(driven):
    driven.hear("standby", m.Route(2, ["old", "standby"]))
    driven.put()
    assert [status.epoch for status in driven.sent(m.RankStatus)] == [1]
    driven.hear("old", m.Assignment(2, 1, [WHOLE]))
    assert [status.epoch for status in driven.sent(m.RankStatus)] == [2]


def test_a_rank_votes_for_a_large_step_only_with_a_buffer_in_hand(monkeypatch):
    monkeypatch.setattr("tailrace.bridge.arrays.buffers.LATE_BYTES", VALUES.nbytes)
    driven = Driven()
    driven.hear("old", Schedule(offers=list(range(6))))
    assert all(5 not in sent.message.yes for sent in driven.flush(m.RankStatus, deferred_tasks=False))
    assert driven.sent(m.RankStatus)[-1].yes == set(range(6))


def test_a_step_is_cut_for_a_new_job_only_once_the_rank_has_voted_for_that():
    driven = Driven([CORNER], offers=[0, 1])
    invitations = [Offer(2, 0, (1,), revision=2), Offer(3, 1, (1,), revision=2)]
    driven.hear("old", m.Assignment(1, 2, [CORNER, WHOLE]), admitted(0, 1, offers=invitations))
    assert [sent.message.adopted for sent in driven.flush(m.RankStatus, deferred_tasks=False)] == [1]
    assert driven.put().nbytes == VALUES.itemsize
    latest = driven.sent(m.RankStatus)[-1]
    assert (latest.adopted, latest.yes, latest.no) == (2, {3}, {2})
    assert driven.put().nbytes == VALUES.nbytes


@pytest.mark.parametrize("promise", ["not wanted", "lent"])
def test_a_wider_contract_starts_after_the_step_that_the_simulation_has_been_promised(promise):
    other = replace(WHOLE, pipeline=3, reads=[Read("y", ((0, 1, 1),))])
    driven = Driven([WHOLE], offers=[0, 1])
    driven.rank.blocks = driven.rank.session.buffers._blocks = BLOCKS | {"y": Block((1,), (0,), (1,), "f4")}
    assert not driven.rank.wants("y") if promise == "not wanted" else driven.rank.lend("x") is not None
    driven.hear("old", m.Assignment(1, 2, [WHOLE, other]))
    latest = driven.sent(m.RankStatus)[-1]
    assert (latest.adopted, latest.since) == (2, 1)
    driven.hear("old", admitted(0, 1, offers=[Offer(2, 0, (3,)), Offer(3, 1, (3,))]))
    assert driven.sent(m.RankStatus)[-1].yes == {3}
    assert driven.put().nbytes == VALUES.nbytes
    assert driven.rank.wants("y")


def test_only_the_pipelines_that_a_step_is_offered_to_are_cut_and_the_most_urgent_go_first():
    driven = Driven([WHOLE, CORNER], offers=[])
    driven.hear("old", Schedule(offers=[Offer(0, 0, (2,)), Offer(1, 1, (2,)), Offer(2, 1, (1,))]))
    driven.flush()
    driven.hear("old", admitted(0, 1))
    assert [driven.put().nbytes, driven.put().nbytes] == [VALUES.itemsize, VALUES.nbytes]
    tiles = [(sent.message.key.readers, bytes(sent.payload)) for sent in driven.flush()]
    corner, rest = VALUES[:1].tobytes(), VALUES[1:].tobytes()
    assert tiles == [((2,), corner), ((1, 2), corner), ((1,), rest)]


def test_a_vote_does_not_count_for_another_schedulers_offer_with_the_same_id():
    driven = Driven([WHOLE, CORNER], offers=[Offer(0, 0, (2,))])
    driven.put()
    driven.fail_over([WHOLE, CORNER])
    assert [status.yes for status in driven.sent(m.RankStatus)] == [set()]
    driven.hear("new", Schedule(offers=[Offer(0, 0, (1, 2))]))
    assert [(status.yes, status.no) for status in driven.sent(m.RankStatus)] == [(set(), {0})]


@pytest.mark.parametrize(("second_id", "yes"), [(3, {0, 1, 2}), (2, {0, 1})])
def test_an_offer_without_a_slot_holds_up_only_those_that_share_its_id(second_id, yes):
    driven = Driven([WHOLE, PEAK], offers=[], buffer_bytes=VALUES.nbytes)
    offers = [Offer(0, 0, (3,)), Offer(2, 0, (1,)), Offer(1, 1, (3,)), Offer(second_id, 1, (1,))]
    driven.hear("old", Schedule(offers=offers))
    assert driven.sent(m.RankStatus)[-1].yes == yes


def test_a_step_waits_for_its_static_array_though_the_rank_closes_at_once():
    driven = Driven([MESH])
    driven.hear("old", admitted(0))
    driven.rank.statics.keep({"mesh": VALUES})
    receipt = driven.put()
    driven.rank.close()
    empty, sent = driven.flush()
    assert (sent.message.key, bytes(sent.payload)) == (STATIC, VALUES.tobytes())
    driven.hear("old", m.Replicated([empty.message.key]))
    assert (driven.flush(), receipt.status) == ([], "pending")
    driven.hear("old", m.Replicated([STATIC]))
    assert [copy.key.kind for copy in driven.sent(m.ItemCopy)] == [m.Kind.END_MARKER]
    assert receipt.status == "accepted"


def test_a_static_array_is_offered_again_in_each_epoch_and_sent_again_to_a_job_that_returns():
    driven = Driven([MESH])
    driven.rank.statics.keep({"mesh": VALUES})
    assert len(driven.flush()) == 1
    driven.hear("old", m.Replicated([STATIC]))
    driven.flush()
    driven.fail_over([MESH])
    assert driven.sent(m.Have | m.ItemCopy) == [m.Have([STATIC])]
    driven.hear("new", m.Assignment(2, 2, []))
    assert driven.flush() == []
    driven.hear("new", m.Assignment(2, 3, [MESH]))
    assert [bytes(sent.payload) for sent in driven.flush()] == [VALUES.tobytes()]


def test_a_static_array_is_not_sent_until_the_workers_have_room_for_a_step_of_its_job():
    driven = Driven([MESH, CORNER], offers=[])
    driven.rank.statics.keep({"mesh": VALUES})
    driven.hear("old", Schedule(offers=[Offer(0, 0, (2,))]))
    assert driven.sent(m.ItemCopy) == []
    driven.hear("old", admitted(0, offers=[1]))
    assert [copy.key for copy in driven.sent(m.ItemCopy)] == [STATIC]


def test_a_rank_holds_one_jobs_static_piece_at_a_time_and_cuts_it_again_when_asked(monkeypatch):
    monkeypatch.setattr(run_session, "STATIC_BYTES", 1, raising=False)
    clauses = [Clause(n, -n, Steps(), [Read("mesh", ((4, 5 + n, 1),))]) for n in (1, 2, 3)]
    keys = [m.Key(m.Kind.PIECE, -n, 1) for n in (1, 2, 3)]
    driven = Driven(clauses)
    driven.rank.statics.keep({"mesh": VALUES})

    def deliver(primary):
        for key in keys:
            (sent,) = driven.flush()
            assert (sent.message.key, bytes(sent.payload)) == (key, VALUES[: 1 - key.step].tobytes())
            piece = weakref.ref(sent.payload.obj)
            del sent
            driven.actions = []
            driven.hear(primary, m.Got([key]))
            assert piece() is None

    deliver("old")
    driven.hear("old", m.Replicated(keys[:2]))
    driven.flush()
    driven.fail_over(clauses)
    (offer,) = driven.sent(m.Have | m.ItemCopy)
    assert set(offer.keys) == set(keys)
    driven.hear("new bulk", m.Want(keys))
    deliver("new")


def watch_buffers(monkeypatch):
    """Returns a function that sets what jobs read, the count at each allocation, and the buffers."""
    living, counts, allocate = [], [], pages.allocate

    def watched(size_bytes):
        living.append(weakref.ref(buffer := allocate(size_bytes)))
        counts.append(sum(reference() is not None for reference in living))
        return buffer

    def read(*stops):
        buffers.clauses = [
            Clause(n, -n, Steps(), [Read("x", ((0, stop, 1),))]) for n, stop in enumerate(stops, 1)
        ]
        for step in range(4):
            while buffers.renew(0, Promise(0)) is None or not buffers.reserve(step, EVERY_PIPELINE):
                buffers.stock()
                task, buffers.deferred_task = buffers.deferred_task, None
                task()

    monkeypatch.setattr(pages, "allocate", watched)
    buffers = Buffers({"x": Block((LONG,), (0,), (LONG,), "float32")}, None, Handoff(0))
    return read, counts, living


def test_the_most_urgent_static_piece_goes_first_and_serves_every_job_that_reads_the_same(monkeypatch):
    monkeypatch.setattr(run_session, "STATIC_BYTES", 1)
    half = [Read("mesh", ((4, 6, 1),))]
    clauses = [replace(MESH, pipeline=n, static_step=-n) for n in (1, 2, 3)]
    driven = Driven([*clauses, Clause(4, -4, Steps(), half), Clause(5, -5, Steps(), half, priority=1)])
    driven.rank.statics.keep({"mesh": VALUES})
    for steps, values in ({-4, -5}, VALUES[:2]), ({-1, -2, -3}, VALUES):
        sent = driven.flush()
        assert {action.message.key.step for action in sent} == steps
        assert {bytes(action.payload) for action in sent} == {values.tobytes()}
        assert len({id(action.payload.obj) for action in sent}) == 1
        driven.hear("old", m.Got([action.message.key for action in sent]))


def test_a_change_of_the_contract_replaces_one_buffer_at_a_time_and_a_peek_none(monkeypatch):
    read, counts, living = watch_buffers(monkeypatch)
    read(LONG // 2)
    read(LONG // 2, 10)
    assert counts == [1, 2, 3, 4]
    read(LONG)
    assert counts[4:] == [5] * 4
    assert sum(reference() is not None for reference in living) == 4


def test_a_large_jobs_buffers_are_allocated_while_the_steps_promised_without_it_last(monkeypatch):
    _, counts, _ = watch_buffers(monkeypatch)
    buffers = Buffers({"x": Block((LONG,), (0,), (LONG,), "float32")}, None, Handoff(0))

    def settle(steps):
        while True:
            if buffers.renew(steps.start, Promise(0)) is not None:
                all(
                    buffers.reserve(step, frozenset(clause.pipeline for clause in buffers.clauses))
                    for step in steps
                    if step not in buffers.reserved
                )
            buffers.stock()
            if (task := buffers.deferred_task) is None:
                return
            buffers.deferred_task = None
            task()

    probe = Clause(1, -1, Steps(), [Read("x", ((0, 2, 1),))], priority=1)
    buffers.clauses = [probe]
    settle(range(8))
    counts.clear()
    buffers.clauses = [probe, Clause(2, -2, Steps(8), [Read("x", ((0, LONG, 1),))])]
    settle(range(8))
    assert len(counts) == 4
    for step in range(8):
        buffers.release(step)
    settle(range(8, 12))
    assert (len(counts), list(buffers.reserved)) == (4, [8, 9, 10, 11])


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_forked_child_shares_only_the_buffers_that_were_lent():
    length = 1 << 21
    blocks = {"x": Block((length,), (0,), (length,), "float32")}
    buffers = Buffers(blocks, None, Handoff(0))
    buffers.clauses = [Clause(1, -1, Steps(), [Read("x", ((0, length, 1),))])]
    for step in range(2):
        while buffers.renew(0, Promise(0)) is None or not buffers.reserve(step, EVERY_PIPELINE):
            task, buffers.deferred_task = buffers.deferred_task, None
            task()
    lent = PutArguments(blocks, 0).lend("x", "C", buffers.reserved[0].piece)
    lent[0] = buffers.reserved[1].piece[0] = 7
    if not (child := os.fork()):
        os._exit(int(lent[0]) + 10 * buffers.reserved[1].piece[0])
    assert os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) == 7


@pytest.mark.parametrize("put_first", [True, False])
def test_a_step_whose_verdict_nobody_knows_is_not_called_skipped(driven, put_first):
    receipt = put_first and driven.put()
    driven.hear("old", Schedule(reached=5, unknown_before=5))
    assert (receipt or driven.put()).wait() == "pending"
    assert driven.rank.outbox.undelivered() == [0]
    assert driven.rank.begin()[0].status == "skipped", "it never voted for this one"


def test_a_closing_rank_hands_over_large_steps_one_at_a_time_and_no_expired_one(monkeypatch):
    monkeypatch.setattr("tailrace.bridge.outbox.HANDOVER_BYTES", VALUES.nbytes)
    driven = Driven(offers=[0, 1, 2])
    driven.hear("old", admitted(0, 1, 2))
    for _ in range(3):
        driven.put()
    driven.flush()
    driven.rank.close()
    assert [message.keys for message in driven.sent(m.Replicate)] == [[piece(2)]]
    driven.hear("old", admitted(1, 2, reached=3), m.Replicated([piece(2)]))
    assert [message.keys for message in driven.sent(m.Replicate)] == [[piece(1)]]
    driven.hear("old", m.Replicated([piece(1)]))
    assert [copy.key.kind for copy in driven.sent(m.ItemCopy)] == [m.Kind.END_MARKER]


def test_a_step_that_was_sent_before_its_verdict_does_not_hold_up_the_handover(monkeypatch):
    monkeypatch.setattr("tailrace.bridge.outbox.HANDOVER_BYTES", VALUES.nbytes)
    driven = Driven(offers=[0, 1])
    driven.hear("old", admitted(0, offers=[1]))
    for _ in range(2):
        driven.put()
    driven.rank.prepare_for_pause()
    assert [copy.key for copy in driven.sent(m.ItemCopy)] == [piece(0), piece(1)]
    driven.rank.close()
    assert [message.keys for message in driven.sent(m.Replicate)] == [[piece(0)]]


@pytest.mark.parametrize(
    ("cluster", "ticks"),
    [("takes its steps", TIMEOUTS.drain), ("is silent", TIMEOUTS.abandon), ("refuses", TIMEOUTS.failover)],
)
def test_how_long_close_waits_for_a_pending_step(driven, cluster, ticks):
    driven.hear("old", admitted(0))
    driven.put()
    driven.rank.close()
    waited = 0
    while not driven.rank.is_closed(firm=False):
        waited += 1
        driven.tick(1)
        driven.flush()
        if cluster == "takes its steps":
            driven.hear("old", m.Beat())
        for link in driven.links.values() if cluster == "refuses" else ():
            driven.rank.lose(link, Ending.REFUSED)
    assert waited == pytest.approx(ticks, abs=1)
    assert not driven.rank.is_closed(firm=True)


def test_the_wait_for_an_analysis_lasts_from_an_offer_of_the_step_until_its_vote():
    driven = Driven(offers=[])
    driven.hear("old", admitted(0, offers=[0]))
    assert not driven.rank.is_ready
    driven.flush()
    assert driven.rank.is_ready


def test_a_step_that_only_a_lost_cluster_has_admitted_does_not_end_the_wait_for_an_analysis(driven):
    rank = driven.rank
    driven.hear("old", admitted(0))
    assert rank.is_ready
    for holder in ("old", "standby"):
        rank.lose(driven.links[holder], Ending.REFUSED)
    assert not (rank.is_ready or rank.admitted)
    driven.flush()  # The next dials are answered.
    assert rank.is_ready


@pytest.mark.parametrize(
    ("is_halted", "has_piece", "ticks"),
    [(True, True, TIMEOUTS.abandon), (True, False, TIMEOUTS.drain), (False, True, TIMEOUTS.drain)],
)
def test_close_leaves_a_halted_cluster_once_the_primary_has_the_steps(driven, is_halted, has_piece, ticks):
    driven.hear("old", admitted(0))
    driven.put()
    driven.flush()
    driven.hear("old", m.Got([piece(0)] * has_piece))
    driven.rank.close()
    waited = 0
    while not driven.rank.is_closed(firm=False):
        waited += 1
        driven.tick(1)
        driven.flush()
        driven.hear("old", m.Beat(is_halted=is_halted))
    assert waited == pytest.approx(ticks, abs=1)


def test_a_step_whose_run_is_over_stays_pending_as_does_one_that_others_may_have_had_accepted():
    driven = Driven(offers=[0, 1])
    receipt = driven.put()
    driven.hear("old", m.Route(2, None))
    assert [receipt.wait(), driven.rank.begin()[0].wait(), driven.rank.begin()[0].wait()] == [
        "pending",
        "pending",
        "skipped",
    ]
    driven.rank.note_puts()
    assert driven.rank.outbox.undelivered() == [0, 1]


def test_skipped_steps_are_reported_together_and_the_last_is_not_forgotten():
    driven = Driven(offers=())
    for _ in range(5):
        driven.rank.begin()
        assert not driven.sent(m.RankStatus)
    assert not driven.rank.may_rest()
    later = [action.message for action in driven.rank.flush(0.2) if isinstance(action, Send)]
    assert [message.position for message in later if isinstance(message, m.RankStatus)] == [5]


def test_a_step_that_was_voted_for_is_reported_at_once():
    driven = Driven()
    driven.put()
    assert [rank_status.position for rank_status in driven.sent(m.RankStatus)] == [1]


@pytest.mark.parametrize(("ending", "waits"), [(Ending.UNKNOWN, False), (Ending.CLOSED, True)])
def test_a_turn_waits_for_a_handshake_that_was_given_up_but_not_again_for_a_silent_standby(ending, waits):
    driven = Driven()
    rank = driven.rank
    rank.lose(driven.links["standby"], Ending.CLOSED)
    assert rank.is_reaching_holders
    (dial,) = (action for action in rank.flush(0.0) if isinstance(action, Dial))
    rank.lose(dial.link, ending)
    rank.prepare_for_pause()
    assert rank.is_reaching_holders == waits


def dial_slowly(driven):
    """Returns a new primary's link, whose handshake has outlasted the rank's wait."""
    driven.hear("standby", m.Route(2, ["new", "standby"]))
    (dial,) = (action for action in driven.rank.flush(0.0) if isinstance(action, Dial))
    driven.tick(TIMEOUTS.retry)
    assert not driven.rank.is_reaching_holders
    return dial.link


def test_a_turn_waits_again_once_a_slow_handshake_has_passed(driven):
    driven.rank.opened(dial_slowly(driven))
    assert driven.rank.is_reaching_holders


def test_a_holder_that_has_given_a_slow_handshake_up_is_dialled_in_the_same_turn_but_only_once(driven):
    rank = driven.rank
    rank.lose(dial_slowly(driven), Ending.CLOSED)
    (dial,) = (action for action in rank.flush(0.0) if isinstance(action, Dial))
    assert rank.is_reaching_holders
    rank.lose(dial.link, Ending.CLOSED)
    assert not any(isinstance(action, Dial) for action in rank.flush(0.0))


@pytest.mark.parametrize(("greeted_at", "waits"), [(1.0, False), (3.0, True)])
def test_a_turn_waits_for_an_earlier_handshake_only_if_it_has_moved_on(driven, greeted_at, waits):
    shell = Mock(machine=driven.rank, _unproven=set(), _turn_ended_at=2.0)
    shell.connections = {dial_slowly(driven): Mock(proven=False, greeted_at=greeted_at)}
    RankShell.finish_failover(shell, 0.15)
    assert shell.wait.called == waits


@pytest.mark.parametrize("spans_a_step", [False, True])
def test_a_handshake_that_is_given_up_between_two_puts_is_no_sign_of_a_silent_holder(driven, spans_a_step):
    link = dial_slowly(driven)

    async def hang_up():
        shell = RankShell(driven.rank, "tcp://127.0.0.1:1", threading.RLock())
        shell.flush_soon = lambda: None
        shell.connections[link] = Mock(proven=False, greeted_at=-inf, damaged_frames=0)
        if spans_a_step:
            shell.finish_failover(0)
        shell.lost(link, REJECTED, Ending.UNKNOWN)
        os.close(shell._alarm)
        os.close(shell._rest_alarm)

    loops.call(hang_up())
    assert driven.rank.is_reaching_holders == spans_a_step


@pytest.mark.parametrize("has_come", [False, True])
def test_a_rest_goes_on_if_the_overdue_heartbeat_is_in_the_mail(monkeypatch, has_come):
    shell = Mock(_rest_alarm=_copy.timer())
    _copy.arm(shell._rest_alarm, 0)
    select.select([shell._rest_alarm], [], [])
    monkeypatch.setattr(bulk, "take_news", lambda: has_come and _copy.arm(shell._rest_alarm, 60))
    RankShell._miss_heartbeat(shell)
    os.close(shell._rest_alarm)
    assert shell._end_rest.called != has_come


def test_a_turn_waits_for_the_assignment_of_a_primary_that_needs_no_dial(driven):
    rank = driven.rank
    for _ in range(TIMEOUTS.retry):
        rank.tick(frozenset())
    assert not rank.is_reaching_holders
    driven.hear("standby", m.Route(2, ["standby", "old"]))
    assert rank.is_reaching_holders
    for _ in range(TIMEOUTS.retry):
        rank.tick(frozenset())
    assert not rank.is_reaching_holders


@pytest.mark.parametrize("is_alive", [False, True])
def test_a_turn_waits_after_a_ping_until_the_route_comes_or_the_worker_turns_out_dead(driven, is_alive):
    rank = driven.rank
    driven.hear("standby", m.Ping())
    assert driven.sent(m.Ping) == [m.Ping()]
    assert rank.is_reaching_holders
    if is_alive:
        driven.hear("standby", m.Route(2, ["old", "standby"]))
    else:
        rank.lose(driven.links["standby"], Ending.CLOSED)
        (dial,) = (action for action in rank.flush(0.0) if isinstance(action, Dial))
        rank.lose(dial.link, Ending.REFUSED)
    assert not rank.is_reaching_holders


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 507")
def test_a_rank_holds_no_fifth_buffer_while_its_piece_grows(monkeypatch):
    read, counts, _ = watch_buffers(monkeypatch)
    read(LONG // 2)
    read(LONG)
    assert max(counts) == 4


def test_a_rank_goes_on_voting_while_another_thread_works_out_thousands_of_probes(monkeypatch):
    driven, may_finish = Driven([PEAK]), threading.Event()
    rank, work_out = driven.rank, Buffers._work_out
    shell = RankShell(rank, "absent.json", threading.RLock())
    monkeypatch.setattr("tailrace.bridge.arrays.buffers.MANY_READS", 1)
    monkeypatch.setattr(Buffers, "_work_out", lambda buffers: (may_finish.wait(10), work_out(buffers)))

    async def story():
        shell.start()
        try:
            driven.hear("old", m.Assignment(1, 2, [PEAK, replace(WHOLE, steps=Steps(10))]))
            shell.flush()
            driven.hear("old", Schedule(offers=[0, 1, Offer(10, 10, (1, 3), revision=2)]))
            shell.flush()
            assert rank.session.voter.has_promised(1) and not rank.session.buffers.is_current
            may_finish.set()
            await asyncio.to_thread(shell.wait, lambda: rank.session.voter.has_promised(10), 30)
            assert rank.session.voter.has_promised(10)
        finally:
            shell.stop()

    loops.call(story())


def test_a_rank_votes_for_an_alerts_steps_before_it_works_out_the_cut_of_a_job_that_starts_later():
    driven = Driven([PEAK])
    later = replace(WHOLE, steps=Steps(10))
    driven.hear("old", m.Assignment(1, 2, [PEAK, later]), Schedule(offers=[0, 1]))
    assert any(1 in sent.message.yes for sent in driven.flush(m.RankStatus, deferred_tasks=False))


@pytest.mark.parametrize("is_new_primary", [False, True])
def test_a_rank_that_runs_only_inside_put_sends_a_new_primary_its_pieces_without_asking(
    driven, is_new_primary
):
    driven.hear("old", admitted(0))
    driven.put()
    driven.rank.prepare_for_pause()
    driven.flush()
    if is_new_primary:
        driven.fail_over()
    else:
        driven.hear("old", m.Route(2, ["old", "standby"]), m.Assignment(2, 1, [WHOLE]))
    (sent,) = driven.sent(m.ItemCopy | m.Have)
    assert sent.key == piece(0) if is_new_primary else sent == m.Have([piece(0)])


def redial(driven):
    """After a long silence the rank dials its holders again. Returns its old link to the primary."""
    old_link = driven.links["old"]
    driven.tick(TIMEOUTS.stall)
    driven.flush()
    assert driven.links["old"] != old_link
    return old_link


@pytest.mark.parametrize("has_new_link_closed", [False, True])
def test_a_contract_that_comes_late_on_an_old_link_does_not_replace_a_newer_one(driven, has_new_link_closed):
    old_link = redial(driven)
    driven.hear("old", m.Route(1, ["old", "standby"]), m.Assignment(1, 3, [WHOLE, CORNER]))
    assert driven.sent(m.Detach) == [m.Detach(1)]
    if has_new_link_closed:
        driven.rank.lose(driven.links["old"], Ending.CLOSED)
    driven.rank.deliver(old_link, m.Assignment(1, 2, [WHOLE]), b"")
    driven.flush()
    assert driven.rank.session.buffers.clauses == [WHOLE, CORNER]
    assert driven.rank.session.links.primary != old_link


def test_an_old_link_counts_until_a_newer_one_to_the_same_holder_is_heard(driven):
    old_link = redial(driven)
    driven.hear("standby", m.Route(1, ["old", "standby"]))
    driven.rank.deliver(old_link, m.Assignment(1, 2, [CORNER]), b"")
    assert driven.rank.session.buffers.clauses == [CORNER]
    assert driven.rank.session.links.primary == old_link


def standing_rank():
    """It has been offered the steps up to 11, and its vote stands for some from 12 on."""
    driven = Driven(clauses=(WHOLE, PEAK), offers=range(2))
    driven.hear("old", admitted(0, 1))
    driven.put(), driven.put(), driven.flush()
    driven.hear("old", admitted(0, 1, offers=range(2, 12), reached=2))
    *_, status = driven.sent(m.RankStatus)
    assert (status.standing.start, status.standing.stop) == (12, 14)
    return driven


@pytest.mark.parametrize(
    ("offers", "declined", "kept"),
    [
        ([], {}, None),
        ([Offer(12, 12, (3,))], {}, {3}),
        ([Offer(12, 12, (3,)), Offer(13, 12, (1, 7))], {}, {1, 3}),
        ([Offer(12, 12, (3,))], {12: [1]}, {1, 3}),
    ],
)
def test_the_next_schedule_frees_what_a_standing_vote_cannot_have_been_cast_for(offers, declined, kept):
    driven = standing_rank()
    driven.rank.ask_for_news()
    driven.hear("old", admitted(*range(12), offers=offers, declined=declined, reached=2))
    driven.flush()
    held = driven.rank.session.buffers.reserved.get(12)
    assert (held and held.readers) == kept and 13 not in driven.rank.session.buffers.reserved


def test_a_step_that_only_a_standing_vote_has_promised_is_not_sent_before_its_offer():
    driven = standing_rank()
    for _ in range(2, 13):
        driven.put()
    driven.rank.prepare_for_pause()
    assert max(sent.message.key.step for sent in driven.flush()) == 11


def test_a_rank_that_redistributes_declines_an_invitation_that_it_has_voted_for_in_part():
    driven = Driven(offers=[Offer(5, 0, (1,)), Offer(5, 1, (1,), revision=2)])
    driven.put()
    assert not driven.sent(m.RankStatus)[-1].no
    driven.rank.redistribute(BLOCKS, assembly.pack(BLOCKS), driven.rank.statics)
    assert driven.sent(m.RankStatus)[-1].no == {5}
