"""A rank's state machine, on orders of events that real processes meet only now and then."""

import numpy as np
import pytest

from tailrace.bridge.machine import Rank
from tailrace.protocol import messages as m
from tailrace.protocol.arrays import Block
from tailrace.protocol.jobs import Read, Steps
from tailrace.protocol.ledger import Notice
from tailrace.protocol.machine import Chore, Dial, Send

BLOCKS = {"x": Block((8,), (4,), (4,), "float32"), "mesh": Block((8,), (4,), (4,), "float32", static=True)}
TERMS = [m.Term(-1, Steps(), [Read("x", ((4, 8, 1),))])]
VALUES = np.arange(4, dtype="float32")
PIECE = m.Key(m.Kind.PIECE, 0, 1)
OFFERED = Notice(epoch=1, serial=1, offers=[0])
ADMITTED = Notice(epoch=1, serial=2, admitted=[0], live=[0])


class Driven:
    """Rank 1 of 2, attached to the worker "old", with a yes vote on step 0."""

    def __init__(self, terms=TERMS):
        self.rank = Rank(m.Join("one", "", 1, 2, BLOCKS, None, 0.2), "sim")
        self.links = {}
        self.flush()
        self.hear("scheduler", m.Directions("run", 1, "old"))
        self.flush()
        self.hear("old", m.Route(1, "old", terms), OFFERED)
        self.flush()

    def hear(self, address, *messages):
        for message in messages:
            self.rank.deliver(self.links[address], message, b"")

    def flush(self, kind=m.Copy, chores=True):
        actions = latest = self.rank.flush(0.0)
        while chores and (due := [action for action in latest if isinstance(action, Chore)]):
            for chore in due:
                chore.work()
            actions = actions + (latest := self.rank.flush(0.0))
        self.links |= {action.address: action.link for action in actions if isinstance(action, Dial)}
        return [action for action in actions if isinstance(action, Send) and isinstance(action.message, kind)]

    def put(self, meanwhile=lambda: None):
        receipt, cut, piece = self.rank.begin()
        meanwhile()
        self.rank.finish(receipt.step, 0.0, cut.copy({"x": VALUES}, piece), piece)
        return receipt

    def ask_the_scheduler(self):
        self.hear("old", m.Beat(doubt=True))
        for _ in range(2):
            self.rank.tick(set())
        assert self.flush(m.Join)


@pytest.fixture
def driven():
    return Driven()


def test_a_step_admitted_during_its_copy_is_sent_at_once(driven):
    driven.put(meanwhile=lambda: (driven.hear("old", ADMITTED), driven.flush()))
    assert [(sent.message.key, bytes(sent.payload)) for sent in driven.flush()] == [(PIECE, VALUES.tobytes())]


def test_a_step_put_during_a_move_is_accepted_only_once_the_new_primary_has_it(driven):
    driven.hear("old", ADMITTED)
    driven.ask_the_scheduler()
    driven.hear("scheduler", m.Directions("run", 2, "new"))
    driven.hear("old", m.Route(2, "new"))
    receipt = driven.put()
    assert (receipt.status, receipt.nbytes) == ("pending", VALUES.nbytes)
    driven.flush()
    driven.hear("new", m.Route(2, "new", TERMS))
    (sent,) = driven.flush()
    assert (sent.link, bytes(sent.payload)) == (driven.links["new"], VALUES.tobytes())
    assert receipt.status == "pending"
    driven.hear("new", m.Got([PIECE]))
    assert receipt.status == "accepted"


def test_a_rank_vouches_for_an_epoch_only_once_it_has_its_contract(driven):
    driven.ask_the_scheduler()
    driven.hear("scheduler", m.Directions("run", 2, "old"))
    driven.put()
    assert [sent.message.epoch for sent in driven.flush(m.Standing)] == [1]
    driven.hear("old", m.Route(2, "old", TERMS))
    assert [sent.message.epoch for sent in driven.flush(m.Standing)] == [2]


def test_a_rank_votes_only_with_a_buffer_in_hand(driven):
    driven.hear("old", Notice(epoch=1, serial=2, offers=[0, 1]))
    assert all(1 not in sent.message.yes for sent in driven.flush(m.Standing, chores=False))
    assert driven.flush(m.Standing)[-1].message.yes == {0, 1}


def test_a_larger_contract_counts_once_the_promised_steps_have_room_for_it():
    driven = Driven([m.Term(-2, Steps(), [Read("x", ((4, 5, 1),))])])
    driven.hear("old", m.Route(2, "old", [*driven.rank.buffers.terms, *TERMS]))
    driven.hear("old", Notice(epoch=2, offers=[0, 1]))
    assert [sent.message.ready for sent in driven.flush(m.Standing, chores=False)] == [False]
    assert driven.put().nbytes == VALUES.itemsize
    assert driven.flush(m.Standing)[-1].message.ready
    assert driven.put().nbytes == VALUES.nbytes


def test_a_rank_that_closes_at_once_still_sends_its_static_array():
    driven = Driven([m.Term(-1, Steps(), [Read("mesh", ((4, 8, 1),))])])
    driven.hear("old", ADMITTED)
    driven.rank.statics.keep({"mesh": VALUES})
    assert driven.put().status == "accepted"
    driven.rank.close()
    (sent,) = driven.flush()
    assert (sent.message.key, bytes(sent.payload)) == (m.Key(m.Kind.PIECE, -1, 1), VALUES.tobytes())


def test_a_job_that_a_lost_placement_had_too_gets_its_static_array_again():
    terms = [m.Term(-1, Steps(), [Read("mesh", ((4, 8, 1),))])]
    driven = Driven(terms)
    driven.rank.statics.keep({"mesh": VALUES})
    assert len(driven.flush()) == 1
    driven.hear("old", m.Route(2, "old", []))
    assert driven.flush() == []
    driven.hear("old", m.Route(3, "old", terms))
    assert [bytes(sent.payload) for sent in driven.flush()] == [VALUES.tobytes()]


@pytest.mark.parametrize("put_first", [True, False])
def test_a_step_whose_verdict_nobody_knows_is_not_called_skipped(driven, put_first):
    receipt = put_first and driven.put()
    driven.hear("old", Notice(epoch=2, reached=5, unknown_before=5))
    assert (receipt or driven.put()).wait() == "pending"
    assert driven.rank.outbox.undelivered() == [0]
    assert driven.rank.begin()[0].status == "skipped", "it never voted for this one"


def test_a_closing_rank_hands_over_large_steps_one_at_a_time_and_no_spent_one(driven, monkeypatch):
    monkeypatch.setattr("tailrace.bridge.outbox.HANDOVER_BYTES", VALUES.nbytes)
    keys = [m.Key(m.Kind.PIECE, step, 1) for step in range(3)]
    driven.hear("old", Notice(epoch=1, serial=2, offers=[0, 1, 2]))
    driven.flush()
    driven.hear("old", Notice(epoch=1, serial=3, admitted=[0, 1, 2], live=[0, 1, 2]))
    for _ in keys:
        driven.put()
    driven.flush()
    driven.hear("old", m.Got(keys))
    driven.rank.close()
    assert [sent.message.keys for sent in driven.flush(m.Release)] == [[keys[2]]]
    driven.hear("old", Notice(epoch=1, serial=4, reached=3, admitted=[2], live=[1, 2]), m.Released([keys[2]]))
    assert [sent.message.keys for sent in driven.flush(m.Release)] == [[keys[1]]]
    driven.hear("old", m.Released([keys[1]]))
    assert [sent.message.key.kind for sent in driven.flush()] == [m.Kind.FAREWELL]


@pytest.mark.parametrize(("admitted", "sent"), [([0, 1], [0, 1]), ([1], [1])])
def test_a_step_is_not_sent_before_an_earlier_one_has_its_verdict(driven, admitted, sent):
    """Or it could be accepted everywhere, and lose its lagged step when this rank dies."""
    driven.hear("old", Notice(epoch=1, serial=2, offers=[0, 1]))
    driven.flush()
    driven.hear("old", Notice(epoch=1, serial=3, offers=[0], admitted=[1], live=[1]))
    driven.put(), driven.put()
    assert driven.flush() == []
    driven.hear("old", Notice(epoch=1, serial=4, reached=2, admitted=admitted, live=admitted))
    assert [each.message.key.step for each in driven.flush()] == sent


def test_a_step_that_a_former_primary_never_confirmed_goes_again_before_later_ones(driven):
    driven.hear("old", Notice(epoch=1, serial=2, offers=[0, 1]))
    driven.flush()
    driven.hear("old", Notice(epoch=1, serial=3, admitted=[0, 1], live=[0, 1]))
    driven.put()
    assert driven.flush()
    driven.hear("old", m.Route(2, "new"))
    driven.put()
    driven.flush()
    driven.hear("new", m.Route(2, "new", TERMS))
    assert [each.message.key.step for each in driven.flush()] == [0, 1]


def test_nobody_waits_for_a_step_whose_run_is_over(driven):
    receipt = driven.put()
    driven.hear("old", m.Route(2, ""))
    assert receipt.wait() == "pending"
    assert driven.rank.outbox.undelivered() == [0]
