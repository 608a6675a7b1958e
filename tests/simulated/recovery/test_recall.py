"""Every worker is lost while the scheduler lives on. The states are recalled, and that costs no step."""

import pytest

from tailrace.campaign import files
from tailrace.protocol.wire import messages as m
from tailrace.protocol.wire.campaign_messages import Recalled
from tests.simulated.campaign import HeadReader
from tests.simulated.recovery.kept import Kept
from tests.simulated.scenario import LONG_S
from tests.simulated.users import Operator
from tests.simulated.world import both_ways


@pytest.mark.parametrize("unsaved", [0, 3])
def test_the_first_step_of_the_next_workers_goes_into_the_saved_state(tmp_path, unsaved):
    story = Kept(tmp_path)
    story.put_until(8 + unsaved)
    for node in story.old:
        story.world.kill(node)
    story.replace_workers()
    assert story.world.run(LONG_S, story.cluster.is_repaired)
    story.put_until(20)
    story.check(8 + unsaved, lacking=range(8, 8 + unsaved))


def after_a_loss_with_held_steps(tmp_path, loss, unsaved):
    story = Kept(tmp_path)
    story.put_until(8 + unsaved)
    for node in story.old:
        story.world.kill(node, silently=loss == "given up")
    story.put_until(11 + unsaved)
    story.replace_workers()
    story.world.run(20)
    for node in story.old if loss == "given up" else ():
        story.world.start(f"operator of {node}", Operator(story.world, m.GiveUp(node.machine.member.name)))
    assert story.world.run(LONG_S, story.cluster.is_repaired)
    story.world.run(5)
    story.put_until(20)
    return story


@pytest.mark.parametrize("unsaved", [0, 3])
@pytest.mark.parametrize("loss", ["killed", "given up"])
def test_the_steps_that_only_the_ranks_held_are_analysed(tmp_path, loss, unsaved):
    story = after_a_loss_with_held_steps(tmp_path, loss, unsaved)
    # The ranks sent step 11 before their links closed, and every step if those only fell silent.
    maybe_published = range(11, 14 if loss == "given up" else 12)
    story.check(8 + unsaved, lacking=range(8, 8 + unsaved), missed=maybe_published if unsaved else ())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 8954")
def test_the_held_steps_have_results_too_after_silent_workers_are_given_up(tmp_path):
    after_a_loss_with_held_steps(tmp_path, "given up", 3).check(11, lacking=range(8, 11), missed=())


def test_the_steps_that_are_put_once_the_ranks_have_left_the_silent_workers_have_results(tmp_path):
    story = Kept(tmp_path)
    world = story.world
    story.put_until(11)
    for node in story.old:
        world.kill(node, silently=True)
    story.put_until(12)
    story.replace_workers()
    admission = story.cluster.scheduler.machine.registry.admission
    assert world.run(LONG_S, lambda: admission.run_state.awaits_workers)
    story.put_until(15)
    for node in story.old:
        world.start(f"operator of {node}", Operator(world, m.GiveUp(node.machine.member.name)))
    assert world.run(LONG_S, story.cluster.is_repaired)
    world.run(5)
    story.put_until(20)
    story.check(11, lacking=range(8, 11), missed=[11])


@pytest.mark.parametrize("unsaved", [0, 3])
def test_a_result_that_the_scheduler_has_not_heard_of_gets_no_other_value(tmp_path, unsaved):
    story = Kept(tmp_path)
    world, last = story.world, 8 + unsaved
    story.put_until(last)
    pipeline = story.placement.jobs[-1].by_name()["total"].id
    before = world.start("earlier reader", HeadReader(world, pipeline, "total"))
    world.run(1)
    world.cuts |= both_ways(story.old, [story.cluster.scheduler])
    story.run.stop = last + 1
    story.run.put()
    assert world.run(1, lambda: before.machine.reading.results[-1].step == last)
    for node in [*story.old, before]:
        world.kill(node)
    story.replace_workers()
    world.run(20)
    for node in story.old:
        world.start(f"operator of {node}", Operator(world, m.GiveUp(node.machine.member.name)))
    assert world.run(LONG_S, story.cluster.is_repaired)
    world.run(5)
    story.put_until(20)
    story.check(last, lacking=range(8, last), missed=[last] if unsaved else ())


def test_a_restart_whose_state_died_with_the_workers_goes_on_from_the_last_save(tmp_path):
    story = Kept(tmp_path)
    story.put_until(13)
    for node in [*story.old, *story.run.nodes]:
        story.world.kill(node)
    story.replace_workers()
    story.begin("second", 12)
    story.put_until(20)
    story.check(12, lacking=range(8, 12))


def test_a_step_that_died_with_the_workers_is_named_by_the_values_after_it(tmp_path):
    """The lost workers may have published it, so no result of its own says that the state lacks it."""
    story = Kept(tmp_path)
    story.world.hung = set(story.placement.pipelines())
    story.put_until(10)
    for node in story.run.nodes:
        node.machine.outbox.awaited = 9
        node.machine.prepare_for_pause()
    assert story.world.run(LONG_S, lambda: not any(node.machine.outbox.held() for node in story.run.nodes))
    for node in story.old:
        story.world.kill(node)
    story.world.hung = set()
    story.replace_workers()
    assert story.world.run(LONG_S, story.cluster.is_repaired)
    story.world.run(5)
    story.put_until(20)
    story.check(10, lacking=range(8, 10))


def test_a_worker_that_returns_from_an_earlier_epoch_recalls_nothing(tmp_path):
    story = Kept(tmp_path)
    story.put_until(11)
    scheduler = story.cluster.scheduler.machine
    story.cluster.add_worker()
    outsider = story.cluster.workers[-1].name
    assert story.world.run(LONG_S, lambda: scheduler.membership.find(outsider))
    assert outsider not in [member.id for member in story.placement.members]
    recalled = Recalled(story.placement.jobs[-1].by_name()["total"].id, files.read_history(tmp_path))
    scheduler.deliver(scheduler.membership.find(outsider).link, recalled, b"")
    assert story.world.run(LONG_S, story.cluster.is_repaired)
    story.put_until(16)
    story.check(0, lacking=())
