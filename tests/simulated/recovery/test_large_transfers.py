"""Links on which small messages pass at once, while large ones take long or never come whole."""

import pytest

from tailrace.protocol.state_machine import TICK_S
from tailrace.protocol.wire.messages import Fetched
from tailrace.scheduler.membership import applicants
from tailrace.worker.state_machine import Store
from tests.simulated.story import Story
from tests.simulated.world import World


def slow_down_documents(monkeypatch):
    """Each document takes a worker 9 s or more, and longer than the last. Its bytes are heard meanwhile."""
    post, durations_s = World._post, iter(range(9, 1000, 2))

    def post_slowly(world, end, item):
        if type(item) is tuple and type(item[0]) is Fetched and isinstance(end.node.machine, Store):
            end.due = max(end.due, world.now + next(durations_s))
            for half_ticks in range(round(2 * (end.due - world.now) / TICK_S)):
                world.after(half_ticks * TICK_S / 2, lambda: end.node.heard.add(end.link))
        post(world, end, item)

    monkeypatch.setattr(World, "_post", post_slowly)
    monkeypatch.setattr(applicants, "LARGE_BYTES", 1, raising=False)


@pytest.mark.parametrize("loses_source", [False, True])
def test_workers_that_join_download_the_documents_while_the_results_go_on(monkeypatch, loses_source):
    story = Story(workers=3)
    slow_down_documents(monkeypatch)
    for _ in range(3):
        story.cluster.add_worker()
        story.world.run(0.5)
    if loses_source:
        story.world.kill(story.cluster.workers[1])
    count = len(story.results)
    assert story.world.run(5, lambda: sum(got.status == "ok" for got in story.results[count:]) >= 15)
    assert story.world.run(40, lambda: len(story.scheduler.placement.members) == 6 - loses_source)
    assert story.scheduler.membership.evictions == 0
    assert story.finish() == []


@pytest.mark.parametrize("is_sealed", [False, True])
def test_a_large_job_on_its_way_evicts_no_worker(monkeypatch, is_sealed):
    story = Story(workers=4)
    slow_down_documents(monkeypatch)
    if is_sealed:
        story.world.after(1, story.scheduler.seal)
    reader = story.submit(200, "total")
    assert story.world.run(20, lambda: reader.reading.results)
    assert story.scheduler.membership.evictions == 0
    assert story.finish() == []


def damage_large_messages(story, is_damaged):
    """Between two workers for which `is_damaged(sender, receiver)`, only the control links still work."""
    world = story.world
    for node in story.cluster.workers:
        peers = node.machine._peers
        ends = [node.ends[link] for link in peers.workers.keys() - peers._clocks.keys() if link in node.ends]
        hopeless = {end for end in ends if is_damaged(end.other.node, node)}
        world._silenced |= hopeless
        node.machine.hopeless_links = {end.link for end in hopeless}
    world.after(TICK_S / 10, damage_large_messages, story, is_damaged)


@pytest.mark.parametrize("faulty_end", [0, 1], ids=["sender", "receiver"])
def test_a_machine_that_damages_large_messages_is_benched_whole_until_that_ends(monkeypatch, faulty_end):
    monkeypatch.setattr("tailrace.worker.cluster.peers.BULK_BYTES", 1)
    story = Story(workers=9, machines=3, period_s=1)
    machine = story.cluster.workers[-1].machine.member.machine
    faulty = {node for node in story.cluster.workers if node.machine.member.machine == machine}
    damage_large_messages(
        story, lambda *ends: ends[faulty_end] in faulty and ends[1 - faulty_end] not in faulty
    )
    count = len(story.results)
    healthy = {node.name for node in story.cluster.workers if node not in faulty}
    assert story.world.run(25, lambda: {member.id for member in story.scheduler.placement.members} == healthy)
    epochs = story.scheduler.epochs
    story.world.run(20)
    assert story.scheduler.epochs == epochs
    story.world.run(55)
    assert sum(got.status == "ok" for got in story.results[count:]) >= 60
    faulty.clear()
    assert story.world.run(150, lambda: len(story.scheduler.placement.members) == 9)
    assert story.finish() == []
