"""A step that overruns its deadline on one machine alone is tried on another before it fails."""

from tailrace.protocol.wire.messages import Died
from tests.checker.records import Excuses
from tests.simulated.story import Story


def hold_a_step(story):
    story.world.hung.add(100)
    story.world.run(1)
    return story.cursors[100].watermark.step


def overrun(story, step, *workers):
    for node in workers:
        link = node.machine.pipelines.drivers[100].link
        node.machine.deliver(link, Died(step, "overran its deadline of 1 s", True), b"")
        story.world.reset(node.ends[link])
    story.world.run(2)


def status_after_the_hang(story, step):
    story.world.hung.clear()
    assert story.world.run(10, lambda: story.results[-1].step >= story.simulation.position - 2)
    return next(got.status for got in story.results if got.step == step)


def test_a_step_that_overruns_on_one_machine_succeeds_on_another():
    story = Story(workers=4, machines=2)
    step, sick, epochs = hold_a_step(story), story.primary(0), story.scheduler.epochs
    overrun(story, step, sick)
    assert story.primary(0).machine.member.machine != sick.machine.member.machine
    assert (status_after_the_hang(story, step), story.scheduler.epochs) == ("ok", epochs + 1)
    assert story.finish() == []


def test_a_step_that_overruns_on_two_machines_fails_and_moves_nothing():
    story = Story(workers=3)
    step, epochs = hold_a_step(story), story.scheduler.epochs
    overrun(story, step, *story.cluster.workers[:2])
    assert (status_after_the_hang(story, step), story.scheduler.epochs) == ("failed", epochs)
    assert story.finish(excuses=Excuses(failed=frozenset(["total"]))) == []


def test_an_analysis_that_overruns_wherever_it_runs_is_moved_only_once():
    story = Story(workers=3)
    epochs = story.scheduler.epochs
    for tries in (2, 1):
        step = hold_a_step(story)
        for _ in range(tries):
            overrun(story, step, story.primary(0))
        assert (status_after_the_hang(story, step), story.scheduler.epochs) == ("failed", epochs + 1)
    assert story.finish(excuses=Excuses(failed=frozenset(["total"]))) == []
