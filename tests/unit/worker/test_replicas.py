"""A store lets a copy go only once its lease has ended, or its new holders have it."""

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from tailrace.protocol.control.jobs import Part, Timestamp
from tailrace.protocol.control.placement import Draining, Watermark
from tailrace.protocol.control.run_state import Cursor, Offer, RunState, Schedule
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state_machine import SCHEDULER
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import documents
from tailrace.protocol.wire import messages as m
from tests.unit.machines import RUN, DrivenStore, piece

PIECE = piece(0, 1)
TILE = m.TileCopy(PIECE, [], 0, [1])


@pytest.fixture
def store():
    """Step 0 is leased, and none of it has come."""
    store = DrivenStore()
    store.follow([0], reached=1)
    return store


def offers(store):
    """For each time that the store has offered the piece to its peer: whether it did so as a leftover."""
    return [have.is_leftover for have in store.take("b", m.Have) if PIECE in have.keys]


def test_a_piece_from_its_rank_is_kept_twice_once_a_peer_has_relied_on_it(store):
    store.put(0)
    store.hear("b", m.Have([PIECE]))
    assert m.Got([PIECE]) in store.take("b", m.Got)
    offers(store)
    store.next_epoch()
    assert offers(store) == [False]


def test_so_is_one_that_a_peer_offered_and_its_rank_sent(store):
    store.hear("bulk1", m.Have([PIECE]))
    store.hear("b", m.Have([PIECE]))
    store.put(0)
    assert m.Got([PIECE]) in store.take("b", m.Got)
    offers(store)
    store.next_epoch()
    assert offers(store) == [False]


def test_a_former_primary_keeps_a_piece_until_the_new_one_has_it(store):
    store.put(0)
    store.next_epoch(primaries=[0, 1])
    assert offers(store) == [True]
    assert (store.holds(PIECE), store.machine._replicas.settled) == (True, False)
    store.hear("b", m.Got([PIECE]))
    assert not store.holds(PIECE)


def test_a_new_primary_prefers_the_ranks_copy_to_a_leftover(store):
    store.hear("b", m.Have([PIECE], is_leftover=True))
    store.hear("bulk1", m.Have([PIECE]))
    store.tick(TIMEOUTS.uneasy)
    assert (store.take("bulk1", m.Want), store.take("b", m.Want)) == ([m.Want([PIECE])], [])


def test_it_takes_the_leftover_if_the_rank_offers_none_and_makes_no_second_copy(store):
    store.hear("b", m.Have([PIECE], is_leftover=True))
    store.tick(TIMEOUTS.uneasy)
    assert store.take("b", m.Want) == [m.Want([PIECE])]
    store.hear("b", TILE, payload=bytes(16))
    assert m.Got([PIECE]) in store.take("b", m.Got)
    assert (store.holds(PIECE), offers(store)) == (True, [])


def test_a_draining_jobs_piece_is_not_taken_for_the_next_runs_step_of_that_number(store):
    (job,) = store.placement.jobs
    pipeline = replace(job.pipelines[0], phase=Draining(1, 0), fences=[(1, 0), (2, 0)])
    store.hear(SCHEDULER, m.Fetched("next"), payload=documents.pack(replace(RUN, id=Leg("next"))))
    store.install(
        replace(store.placement, epoch=2, run=Leg("next"), jobs=[replace(job, pipelines=[pipeline])]),
        RunState(Schedule(offers=[Offer(0, 0)]), cursors={1: Cursor(0, Watermark(), [0], is_draining=True)}),
    )
    assert store.machine.view.may_share(PIECE)
    store.hear("b", m.Have([PIECE]))
    store.hear("b", TILE, payload=bytes(16))
    assert offers(store) == [False]


def test_a_report_has_the_timestamps_though_the_store_has_not_heard_that_the_run_is_over(store):
    store.put(0)
    store.hear(SCHEDULER, m.Seal(2))
    assert store.take(SCHEDULER, m.Report)[-1].timestamps == [Timestamp(0, 0.0, ())]


def test_the_steps_of_a_rank_with_many_blocks_share_one_list_of_parts(store):
    store.follow([0, 1], reached=2)
    replicas, keys = store.machine._replicas, [piece(step, 1) for step in range(2)]
    for key in keys:
        parts = [Part("x", ((n, n + 1, 1),), 8 * n, "C") for n in range(100)]
        replicas.add(m.TileCopy(key, parts, 0, [1]), bytes(800), shared=False)
    first, second = (replicas.get(key).copy for key in keys)
    assert first.parts is second.parts
    assert msgpack.decode(msgpack.encode(second), type=m.TileCopy).parts == parts
