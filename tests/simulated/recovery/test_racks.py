"""The loss of a named rack is a single fault: nothing is lost, no step is skipped, and nobody has to act.

The analysis `chunked` keeps a state with each rank's two holders, so it notices the loss of any pair.
"""

from itertools import compress

import pytest

from tests.simulated.recovery.test_takeover import flows
from tests.simulated.story import Story
from tests.simulated.unattended import WAYS, befall


def in_racks(layout):
    """A run with one machine for each letter, which names its rack. A dash stands for no rack."""
    racks = [letter.strip("-") for letter in layout]
    return Story(len(racks), "chunked", period_s=1.0, has_stand_ins=True, racks=racks)


def in_rack(story, rack):
    return [node for node in story.cluster.workers if node.machine.member.rack == rack]


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize(
    ("layout", "with_scheduler"), [("aaabbbccc", True), ("aaabc", False), ("aaab", True), ("aaa--", True)]
)
def test_no_step_is_skipped_however_many_of_the_machines_the_rack_has(layout, with_scheduler, way):
    story = in_racks(layout)
    world, cluster = story.world, story.cluster
    undo = befall(world, in_rack(story, "a") + [cluster.scheduler] * with_scheduler, way)
    world.run(0.1)
    assert flows(story, 4)
    world.run(12)
    assert {result.status for result in story.results[3:]} == {"ok"}
    undo()
    assert world.run(30, cluster.is_repaired)
    assert story.finish() == []


def test_a_rack_that_would_hold_both_copies_is_survived_only_if_it_is_named():
    unnamed = in_racks("-" * 9)
    placement = unnamed.scheduler.placement
    holders = {placement.members[worker].id for worker in placement.pair(placement.primaries[0])}
    is_lost = [node.machine.member.id in holders for node in unnamed.cluster.workers]
    named = in_racks(["a" if lost else "bc"[number % 2] for number, lost in enumerate(is_lost)])
    for story in (unnamed, named):
        befall(story.world, list(compress(story.cluster.workers, is_lost)), "power")
        story.world.run(0.1)
        assert flows(story, 10) == (story is named)
    assert named.finish() == []


@pytest.mark.parametrize("machine", range(3))
def test_the_last_rack_still_survives_the_loss_of_one_of_its_machines(machine):
    story = Story(12, "chunked", machines=6, period_s=1.0, has_stand_ins=True, racks="aaabbb")
    befall(story.world, in_rack(story, "b"), "crash")
    story.world.run(5)
    befall(story.world, [story.cluster.scheduler, *story.cluster.workers[machine::6]], "power")
    story.world.run(0.1)
    assert flows(story, 4)
    assert story.finish() == []
