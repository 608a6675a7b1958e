"""A new epoch keeps the links and the second copies that its change does not concern."""

from collections import Counter

import pytest

from tailrace.protocol.wire import fragments
from tailrace.protocol.wire import messages as m
from tailrace.worker.state_machine import Store
from tests.simulated.story import SIZE, Story


def traffic_of_a_seal(story):
    """What arrives anywhere, from a seal that changes nothing until the cluster is whole again."""
    arrivals = []
    story.world.trace = lambda now, end, item: arrivals.append(item if isinstance(item, tuple) else (item,))
    epoch = story.scheduler.placement.epoch
    story.scheduler.seal()
    assert story.world.run(5, lambda: story.scheduler.placement.epoch > epoch and story.cluster.is_repaired())
    return [arrival[0] for arrival in arrivals]


def test_a_seal_that_changes_nothing_keeps_the_links_of_the_relay_tree():
    story = Story(workers=4)
    story.world.run(2)
    links = story.primary(0).machine._relay._children
    traffic_of_a_seal(story)
    assert story.primary(0).machine._relay._children == links
    assert story.finish() == []


def test_such_a_seal_wakes_each_rank_from_its_primary_alone():
    story = Story(workers=4)
    assert Counter(map(type, traffic_of_a_seal(story)))[m.Route] == SIZE


def test_such_a_seal_sends_no_rank_its_clauses_again():
    story = Story(workers=4)
    story.world.run(2)
    assignments = [message for message in traffic_of_a_seal(story) if isinstance(message, m.Assignment)]
    assert [assignment.clauses for assignment in assignments] == [[]] * SIZE
    assert story.finish() == []


def test_a_rank_that_has_yet_to_confirm_its_clauses_gets_them_again(monkeypatch):
    story = Story(workers=4)
    story.world.run(2)
    story.simulation.pause()
    story.cluster.submit(200, SIZE, ("total",))
    assert story.world.run(
        5, lambda: all(200 in node.machine.view.analyses for node in story.cluster.workers)
    )
    sent, send = [], Store.send
    monkeypatch.setattr(Store, "send", lambda *arguments: sent.append(arguments[2]) or send(*arguments))
    epoch = story.scheduler.placement.epoch
    story.scheduler.seal()
    assert story.world.run(5, lambda: all(node.machine.view.epoch > epoch for node in story.cluster.workers))
    assert [len(message.clauses) for message in sent if isinstance(message, m.Assignment)] == [2] * SIZE


def test_a_worker_loads_the_programs_of_its_new_ranks_as_soon_as_they_come(monkeypatch):
    monkeypatch.setattr(fragments, "INLINE_BYTES", 0)
    monkeypatch.setattr(fragments, "FRAGMENT_BYTES", 300)
    story, from_peer, still_fetching = Story(workers=1), Store._from_peer, []

    def note_fragment(store, link, message, payload):
        from_peer(store, link, message, payload)
        if type(message) is m.ItemCopy and message.key.kind is m.Kind.PROGRAM and not store._programs._asked:
            still_fetching.extend(driver.fetching for driver in store.pipelines.drivers.values())

    monkeypatch.setattr(Store, "_from_peer", note_fragment)
    for _ in range(3):
        story.cluster.add_worker()
    assert story.world.run(10, story.cluster.is_repaired)
    assert story.finish() == []
    assert still_fetching and not any(still_fetching)


def test_results_and_states_that_stay_with_their_holders_are_not_offered_again():
    story = Story(workers=4, analysis="chunked")
    story.world.run(3)
    story.simulation.halted = set(range(SIZE))
    story.world.run(0.5)
    offers = [message for message in traffic_of_a_seal(story) if isinstance(message, m.Have)]
    assert not [key for offer in offers for key in offer.keys if key.pipeline]
    story.simulation.go_on()
    story.world.kill(story.primary(0))
    assert story.finish() == []


@pytest.mark.parametrize("seals", [1, 2, 3])
@pytest.mark.parametrize("held_by", ["dialler", "acceptor"])
def test_what_a_kept_link_delivers_late_counts_in_no_later_epoch(monkeypatch, held_by, seals):
    story = Story(workers=3, analysis="chunked", period_s=0.1)
    world, from_peer, late = story.world, Store._from_peer, []
    world.run(2)

    def check_epoch(store, link, message, payload):
        late.extend([message] * (getattr(message, "epoch", store.view.epoch) != store.view.epoch))
        from_peer(store, link, message, payload)

    monkeypatch.setattr(Store, "_from_peer", check_epoch)
    links = ((node, link) for node in story.cluster.workers for link in node.machine._peers.workers)
    ends = [node.ends[link] for node, link in links if (link < 0) == (held_by == "dialler")]
    for end in ends:
        world.hold(end)
    for _ in range(seals):
        world.run(0.15)
        story.scheduler.seal()
    world.run(0.1)
    assert any(end.inbox for end in ends)
    for end in ends:
        world.release(end)
    assert story.finish() == []
    assert late == []
    assert story.scheduler.membership.evictions == 0
