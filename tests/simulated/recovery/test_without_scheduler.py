"""The workers analyse the admitted steps by themselves, even where there is room for only one at a time."""

from collections import Counter
from unittest import mock

import pytest

from tailrace.protocol.wire.messages import Kind
from tailrace.scheduler.placement import memory_plan
from tests.simulated.scenario import LONG_S
from tests.simulated.story import Story


def most_versions(story):
    """The most versions of one partition's state that a worker holds."""
    counts = Counter(
        (node, key.partition)
        for node in story.cluster.workers
        for key in node.machine._replicas.items
        if key.kind is Kind.STATE
    )
    return max(counts.values())


@pytest.mark.parametrize(("loss", "hears_coordinator"), [("crash", True), ("crash", False), ("pause", True)])
def test_a_backlog_is_analysed_without_a_growing_state(loss, hears_coordinator):
    with mock.patch.object(memory_plan, "RUN_AHEAD_SHARE", 0):
        story = Story(workers=3, analysis="chunked", waits=True)
        world, scheduler = story.world, story.cluster.scheduler
        assert story.scheduler.placement.pipelines()[100].at_once == 1
        world.hung.add(100)
        world.run(2)
        backlog, versions = story.cursors[100].uncommitted()[:8], []
        assert len(backlog) == 8
        if loss == "crash":
            world.kill(scheduler)
        scheduler.paused = True
        for node in () if hears_coordinator else story.cluster.workers:
            node.machine.pipelines.drivers[100].start_from = lambda watermark: None
        world.hung.clear()
        world.check = lambda _: versions.append(most_versions(story))
        assert world.run(LONG_S, lambda: story.results[-1].step >= backlog[-1])
        assert max(versions) <= 3
        world.check = lambda _: None
        story.cluster.restart_scheduler() if loss == "crash" else world.resume(scheduler)
        world.run(5)
        assert story.finish() == []
