"""A worker that probes a group of workers for a client."""

from tailrace.protocol.control.run_state import RunState, Schedule
from tailrace.protocol.state_machine import Dial, Ending, Send
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import messages as m
from tests.unit.machines import DrivenStore

CLIENT, OTHER_CLIENT = 1000, 1001


def stats(serial):
    return m.WorkerStats(True, RunState(Schedule(1, serial)), 0.0, 0, 0, 0.0)


def ask(store, addresses, client=CLIENT):
    """Returns the links that the store dials, by address."""
    store.deliver(client, m.ProbeGroup(addresses), b"")
    return {action.address: action.link for action in store.take_actions() if isinstance(action, Dial)}


def answers(store):
    sends = (action for action in store.take_actions() if isinstance(action, Send))
    return {send.link: send.message.answers for send in sends if isinstance(send.message, m.GroupStats)}


def test_one_set_of_links_serves_every_client():
    store = DrivenStore().machine
    links = ask(store, ["a", "b"])
    assert ask(store, ["a", "b"], OTHER_CLIENT) == {}
    store.deliver(links["a"], stats(8), b"")
    store.deliver(links["b"], stats(7), b"")
    assert answers(store) == {client: {"a": stats(8), "b": stats(7)} for client in (CLIENT, OTHER_CLIENT)}


def test_a_silent_or_closed_worker_is_left_out_and_dialled_again_next_time():
    store = DrivenStore().machine
    store.deliver(ask(store, ["a", "b"])["a"], stats(1), b"")
    for _ in range(TIMEOUTS.uneasy):
        assert answers(store) == {}
        store.tick(set())
    assert answers(store) == {CLIENT: {"a": stats(1)}}
    store.lose(ask(store, ["b"])["b"], Ending.REFUSED)
    assert answers(store) == {CLIENT: {}}


def test_only_the_cluster_s_own_workers_are_dialled():
    assert ask(DrivenStore().machine, ["b", "a stranger"]).keys() == {"b"}
