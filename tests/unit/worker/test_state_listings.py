"""A worker's states travel together, and a blob passes each link once."""

from functools import partial

import numpy as np

from tailrace import offline, time_average
from tailrace.executor import packing, runner
from tailrace.protocol.control.jobs import COORDINATOR, Timestamp
from tailrace.protocol.control.placement import Watermark
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import messages as m
from tailrace.protocol.wire import states, tasks
from tailrace.protocol.wire.states import Blob, Listed, PackedState
from tests.unit.harness import STATIC_STEP, Simulation
from tests.unit.machines import EXECUTOR, DrivenStore

RANKS = 8


def listings_of_one_step():
    """The ranks that each of an executor's `Carried` lists, if the pieces come one by one."""
    sim, executor = Simulation({"x": np.ones((1, RANKS, 100))}, (RANKS,)), runner.Runner()
    spec, emitted = sim.compile(time_average(sim["x"]).sum((1, 2))), []
    executor.receive(tasks.Load(0, 0, [0] * (RANKS + 1), STATIC_STEP), spec.program.pack())
    executor.receive(tasks.Begin(0, []))
    executor.receive(Timestamp(0, 0.0))
    for message, payload in offline.carry(0, dict.fromkeys(spec.state_bytes, PackedState(b"", {}))):
        executor.receive(message, payload)
    for rank in range(RANKS):
        parts, piece = sim.piece(spec.reads[rank], 0)
        executor.receive(tasks.Arrived(0, rank, parts), piece)
        while executor.next_step() is not None:
            emitted += [message for message, _ in executor.work()]
    listings = [message.states for message in emitted if isinstance(message, tasks.Carried)]
    found = [
        [listed.partition for listed in listing if listed.partition != COORDINATOR] for listing in listings
    ]
    return [*filter(None, found)]


def test_an_executor_lists_all_its_ranks_in_one_message_unless_their_states_are_large(monkeypatch):
    assert listings_of_one_step() == [[*range(RANKS)]]
    monkeypatch.setattr(runner, "UNSENT_STATE_BYTES", 3 * 2 * 800)
    assert listings_of_one_step() == [[0, 1, 2], [3, 4, 5], [6, 7]]


def test_states_of_any_sizes_come_through_and_a_large_one_is_not_copied():
    sizes = [0, 5, states.JOINED_BYTES, *[states.JOINED_BYTES - 1] * 5, 1]
    sent = {n: PackedState(bytes([n]) * size, {(3, 0): bytes([n])}) for n, size in enumerate(sizes)}
    incoming, come, listings = states.Incoming(), {}, 0
    for message, payload in states.messages(partial(m.StateCopies, 1, 3), sent):
        if isinstance(message, Blob):
            incoming.add(message, payload)
        else:
            come |= incoming.claim(message.states, payload, lambda partition: ())
            listings += 1
    assert (come, listings) == (sent, 3)
    assert come[2].packed is sent[2].packed


def test_a_standby_confirms_a_listing_at_once_and_asks_for_the_state_whose_blob_it_lacks():
    store = DrivenStore(stateful=True)
    store.follow([0, 1], reached=2)
    copies = m.StateCopies(1, 1, [Listed(0, 1), Listed(1, 1, [(0, 0)]), Listed(2, 1)])
    store.hear("b", copies, payload=b"abc")
    first, lacking, last = copies.keys
    assert [answer for answer in store.take("b", m.Got | m.Want) if answer.keys] == [
        m.Got([first, last]),
        m.Want([lacking]),
    ]


def rebuilding():
    """A standby that has been sent a state with a recipe, that state's key, and the executor's answer."""
    store = DrivenStore(stateful=True)
    store.follow([0, 1], reached=2)
    store.hear("b", Blob(2, (0, 0)), payload=b"older")
    store.hear("b", m.StateCopies(1, 0, [Listed(2, 0, [(0, 0)])]))
    store.take("b", m.Got)
    store.hear("b", Blob(2, (1, 0), states.Recipe(5, b"", [(0, 0)])))
    store.hear("b", copies := m.StateCopies(1, 1, [Listed(2, 0, [(1, 0)])]))
    _, order = store.fed(tasks.Ingredient | tasks.Rebuild)
    return store, copies.keys[0], order.answer


def test_a_standby_confirms_a_state_only_once_its_executor_has_rebuilt_the_blob():
    store, key, answer = rebuilding()
    assert not store.take("b", m.Got | m.Want) and not store.holds(key)
    store.hear(EXECUTOR, answer, payload=b"newer")
    assert store.take("b", m.Got | m.Want) == [m.Got([key])]
    assert store.holds(key)


def test_it_asks_for_all_of_the_state_if_the_executor_is_late_and_then_ignores_its_answer():
    store, key, answer = rebuilding()
    store.tick(TIMEOUTS.uneasy)
    assert store.take("b", m.Got | m.Want) == [m.Want([key])]
    store.hear(EXECUTOR, answer, payload=b"wrong")
    assert not store.take("b", m.Got) and not store.holds(key)


def test_an_answer_from_before_a_new_epoch_makes_no_state():
    store, key, answer = rebuilding()
    store.next_epoch(resume=Watermark(1, 0))
    store.hear(EXECUTOR, answer, payload=b"wrong")
    assert not store.holds(key)


def test_an_executor_that_goes_on_from_its_own_state_is_given_only_the_new_blobs():
    store, names = DrivenStore(stateful=True), []
    store.follow([0, 1, 2], reached=3)
    for step in range(2):
        store.put(step)
        store.fed(Blob | tasks.Carry)
        names.append((step, 0))
        store.hear(EXECUTOR, Blob(0, names[-1]), payload=b"blob")
        store.hear(EXECUTOR, tasks.Carried(1, step, [Listed(0, 5, [*names])]), payload=b"state")
        store.hear(EXECUTOR, tasks.Outcome(1, step, "ok"))
        store.confirm()
    assert store.fed(Blob | tasks.Carry) == [
        Blob(0, (1, 0)),
        tasks.Carry(2, [Listed(0, 0, names)], again=True),
    ]


def test_a_state_with_an_object_of_the_analysts_is_pickled_by_value_and_names_each_blob_once():
    class Own:
        pass

    values = packing.read_only(np.ones(packing.APART_BYTES))
    packed, blobs = packing.pack_state([values, Own()], PackedState(b"", {}), 0)
    kept, own = packing.unpack(packed, blobs.values())
    assert (packing.count_blobs(packed), kept.sum(), type(own).__name__) == (1, values.size, "Own")
