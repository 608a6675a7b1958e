"""Built-in pipelines share a process, and lose nothing when that dies or sticks."""

from unittest import mock

import pytest

from tailrace.protocol.wire import tasks
from tailrace.protocol.wire.messages import Died, Stuck
from tests.simulated.story import Story
from tests.simulated.world import CLOSE, Engine, Executor

BUILT_IN = {100: "corner", 200: "gathered", 300: "rare"}


def story_with_an_engine():
    story = Story(analysis=BUILT_IN[100])
    readers = [story.submit(job, BUILT_IN[job]) for job in (200, 300)]
    story.world.run(2)
    return story, readers


def processes(worker):
    """The pipelines of each of the worker's executors."""
    seated = worker.machine.pipelines.seated.values()
    return sorted(sorted(driver.analysis.pipeline.id for driver in seats.values()) for seats in seated)


def engine_of(worker):
    (engine,) = (node for node in worker.executors if node.alive and isinstance(node.machine, Engine))
    return engine


def test_only_built_in_pipelines_of_one_priority_share_a_process():
    story, readers = story_with_an_engine()
    readers.append(story.submit(400, "total"))
    urgent = story.submit(500, "corner", priority=1)
    story.world.run(2)
    assert processes(story.primary(0)) == [[100, 200, 300], [400], [500]]
    story.cancel(500)
    assert {got.status for got in urgent.reading.results} == {"ok"}
    assert story.finish(*readers) == []


def test_an_engine_gets_one_message_for_each_tile():
    story, _ = story_with_an_engine()
    engine, tiles, receive = engine_of(story.primary(0)).machine, [], Engine.receive

    def note(self, link, message, payload):
        tiles.extend([message] * (self is engine and isinstance(message, tasks.Arrived)))
        receive(self, link, message, payload)

    with mock.patch.object(Engine, "receive", note):
        story.world.run(2)
    assert max(len(tile.seats) for tile in tiles) > 1
    assert len(tiles) == len({(tile.step, tile.rank, tile.tile) for tile in tiles})


def test_a_pipeline_comes_and_goes_without_disturbing_its_engine():
    story, readers = story_with_an_engine()
    engine, loads, receive = engine_of(story.primary(0)), [], Executor.receive

    def note(self, link, message, payload):
        receive(self, link, message, payload)
        loads.extend([self.pipeline] * isinstance(message, tasks.Load))

    with mock.patch.object(Executor, "receive", note):
        story.submit(400, "gathered")
        story.world.run(1)
        story.cancel(400)
        story.world.run(1)
    assert (set(loads), engine_of(story.primary(0)), len(engine.machine.seats.occupants)) == (
        {400},
        engine,
        3,
    )
    assert story.finish(*readers) == []


@pytest.mark.parametrize("is_sealed", [False, True])
@pytest.mark.parametrize("fault", ["overruns", "sticks"])
def test_the_pipelines_of_a_failed_engine_go_on_and_lose_no_step(fault, is_sealed):
    story, readers = story_with_an_engine()
    worker = story.primary(0)
    (engine := engine_of(worker)).alive = False
    step = story.simulation.position
    story.world.run(0.5)
    if is_sealed:
        story.world.kill(story.primary(1))
        while not worker.machine.view.is_sealed:
            story.world.run(story.world.delay_s / 10)
    # Alone, a pipeline would get no second try after that death.
    for item in [(Stuck(True), b"")] if fault == "sticks" else [(Died(step, "overran", True), b""), CLOSE]:
        story.world._post(engine.ends[1].other, item)
    story.world.run(5)
    assert is_sealed or processes(worker) == [[100], [200], [300]]
    assert {got.status for reader in (story.reader, *readers) for got in reader.reading.results} <= {
        "ok",
        "skipped",
    }
    assert story.finish(*readers) == []
