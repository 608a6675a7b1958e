"""A coordinator dies while its standby has some of the latest states and results, but not all.

Large items have a link of their own, so later small ones can overtake them.
"""

from unittest import mock

import pytest

from tailrace.protocol.wire.messages import ItemCopy, Kind, PeerChannel, StateCopies
from tailrace.worker.storage.replicas import Replicas
from tests.simulated.story import Story


def coordinators(story):
    placement = story.scheduler.placement
    return [story.world.nodes[placement.members[k].address] for k in placement.pipelines()[100].coordinators]


def losses(story):
    """Ends the run, and returns whatever was wrong or is missing."""
    story.world.run(10)
    return story.finish() + list(story.reader.reading.missed)


def die_amid_large_items(story):
    """Nothing more gets through on the link for large items, and the coordinator dies some steps later."""
    coordinator, standby = coordinators(story)
    link = coordinator.machine._peers.link_on(standby.machine.view.me, PeerChannel.RESULTS)
    story.world.flush(coordinator)
    receiving = coordinator.ends[link].other
    receiving.due = story.world.now + 3
    story.world.run(2)
    receiving.inbox.clear()
    story.world.kill(coordinator)
    return losses(story)


def test_no_large_result_is_lost_behind_the_record_of_a_skipped_step(monkeypatch):
    monkeypatch.setattr("tailrace.worker.cluster.peers.BULK_BYTES", 1)
    story = Story(workers=3, analysis="corner", buffer_bytes=24)
    assert die_amid_large_items(story) == []
    assert {got.status for got in story.results} == {"ok", "skipped"}


def test_the_checker_sees_a_result_that_overtakes_its_state():
    def states_apart(replicas, item, worker, usual=Replicas._link_for):
        if item.copy.key.kind is Kind.STATE:
            return replicas._peers.link_on(worker, PeerChannel.RESULTS)
        return usual(replicas, item, worker)

    assert die_amid_large_items(Story(workers=3)) == []
    with mock.patch.object(Replicas, "_link_for", states_apart):
        assert die_amid_large_items(Story(workers=3))


@pytest.mark.parametrize("last", [Kind.STATE, Kind.RESULT])
@pytest.mark.parametrize("fault", ["coordinator", "standby", "reset", "seal"])
def test_a_fault_may_come_between_a_state_its_result_and_their_confirmations(last, fault):
    story = Story(workers=3)
    world, (coordinator, standby), struck = story.world, coordinators(story), []

    def strike(now, end, item):
        match item:
            case (ItemCopy(key) | StateCopies(keys=[key, *_]), _) if (
                key.kind is last and end.node is standby and not struck
            ):
                struck.append(key)
                end.inbox.clear()
                if fault == "seal":
                    story.scheduler.seal()
                    end.due = now + 1
                elif fault == "reset":
                    world.reset(end)
                else:
                    world.after(0, world.kill, coordinator if fault == "coordinator" else standby)

    world.trace = strike
    assert world.run(5, lambda: struck)
    assert losses(story) == []
