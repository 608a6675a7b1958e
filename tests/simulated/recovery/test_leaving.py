"""A worker that retires stays while it may hold the last copy of a job's data or of an unsaved state."""

from unittest import mock

import pytest

from tailrace.protocol.state_machine import TICK_S
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import messages as m
from tailrace.protocol.wire.campaign_messages import Follow, Pin
from tailrace.scheduler.flow import skips
from tests.simulated.campaign import Campaign, Edition, HeadReader, Run, expected
from tests.simulated.scenario import LONG_S
from tests.simulated.story import Story
from tests.simulated.users import Operator
from tests.simulated.world import both_ways

QUICK_S = TIMEOUTS.failover * TICK_S + 1.5


def retire(story, workers):
    """Returns a test of whether they have all left."""
    for node in workers:
        story.cluster.retire(node)
    return lambda: not any(node.alive for node in workers)


def coordinators(story):
    placement = story.scheduler.placement
    return [story.world.nodes[placement.members[w].address] for w in placement.pipelines()[100].coordinators]


def end_the_run(story):
    assert story.finish() == []
    assert story.world.run(5, lambda: not story.scheduler.registry.unfinished())


def assert_results_kept(story):
    (late,) = story.cluster.read(100, ("total",), "late")
    assert story.world.run(20, lambda: late.done)
    assert [got.value for got in late.reading.results] == [got.value for got in story.results]


def test_it_waits_for_the_next_scheduler_beside_peers_that_stay():
    story = Story(workers=4)
    leaving = coordinators(story)
    story.world.kill(story.cluster.scheduler)
    have_left = retire(story, leaving)
    story.world.run(LONG_S)
    assert all(node.alive for node in leaving)
    story.cluster.restart_scheduler()
    assert story.world.run(10, have_left)
    assert story.finish() == []


class BetweenRuns(Campaign):
    """A recipe whose first run has ended, and has left states that are not saved."""

    def __init__(self):
        super().__init__(0)
        self.world.task_s, self.summed = 0.001, []
        self.propose(Edition())
        self.play("first", 0)
        self.old = list(self.cluster.workers)

    def play(self, name, first_step):
        run = Run(self.world, name, first_step, 0.2)
        assert self.world.run(30, run.is_admitted)
        pipeline = self.placement.jobs[-1].by_name()["chunked"].id
        reader = self.world.start(f"reader of {name}", HeadReader(self.world, pipeline, "chunked")).machine
        run.stop = first_step + 4
        run.put()
        self.world.run(3)
        run.end(killed=False)
        assert self.world.run(20, lambda: reader.done)
        self.world.run(1)
        used = [got for got in reader.reading.results if got.status == "ok"]
        self.summed += [run.weights[got.step] for got in used]
        assert used[-1].value == expected("chunked", self.summed, Edition())

    def ask(self, request):
        asker = self.world.start(f"asker{len(self.world.nodes)}", Operator(self.world, request)).machine
        assert self.world.run(10, lambda: asker.done)

    def add_taker(self):
        self.cluster.add_worker()
        return self.cluster.workers[-1]


@pytest.mark.parametrize("scheduler", ["stays", "crashes"])
@pytest.mark.parametrize("taker", ["is paused", "is not yet known", "starts later"])
def test_it_waits_with_an_unsaved_state_however_late_the_taker_is(scheduler, taker):
    story = BetweenRuns()
    world = story.world
    if taker == "is paused":
        node = story.add_taker()
        world.run(5)
        node.paused = True
    if scheduler == "crashes":
        world.kill(story.cluster.scheduler)
    if taker == "is not yet known":
        (node := story.add_taker()).paused = True
    have_left = retire(story, story.old)
    assert not world.run(LONG_S, have_left)
    world.resume(story.add_taker() if taker == "starts later" else node)
    if scheduler == "crashes":
        story.cluster.restart_scheduler()
    assert world.run(10, have_left)
    story.play("second", 4)


def test_it_waits_for_a_taker_that_is_cut_off_with_the_scheduler():
    story = BetweenRuns()
    cuts = both_ways(story.old, [story.cluster.scheduler, story.add_taker()])
    story.world.run(5)
    story.world.cuts |= cuts
    have_left = retire(story, story.old)
    story.world.run(2 * LONG_S)
    story.world.heal(cuts)
    assert story.world.run(30, have_left)
    story.play("second", 4)


def test_it_leaves_once_the_states_are_saved_and_the_results_recorded():
    story = BetweenRuns()
    (recipe,), (job,) = story.placement.job_versions(), story.placement.jobs
    story.ask(Follow(recipe.id, [recipe.id]))
    have_left = retire(story, story.old)
    story.ask(Pin(recipe.id, "/states", states=[state.id for state in story.placement.snapshots()]))
    assert not story.world.run(10, have_left)
    story.ask(Follow(recipe.id, [recipe.id], written=[job.id]))
    assert story.world.run(1, have_left)


def test_it_hands_a_finished_jobs_results_to_a_peer_that_is_there():
    story = Story(workers=3)
    end_the_run(story)
    assert story.world.run(QUICK_S, retire(story, coordinators(story)))
    assert_results_kept(story)


@pytest.mark.parametrize("lost", ["scheduler", "taker"])
def test_a_fault_in_that_moment_costs_none_of_those_results(lost):
    story = Story(workers=5, has_stand_ins=True)
    end_the_run(story)
    leaving = coordinators(story)
    have_left = retire(story, leaving)
    if lost == "taker":
        assert story.world.run(5, lambda: not {*coordinators(story)} & {*leaving})
    story.world.lose_power(story.cluster.scheduler if lost == "scheduler" else coordinators(story)[0])
    assert story.world.run(20, have_left)
    assert_results_kept(story)


@pytest.mark.parametrize("stall_s", [5, 15, 60])
def test_nor_does_a_scheduler_whose_successor_comes_late(stall_s):
    story = Story(workers=5, has_stand_ins=True)
    end_the_run(story)
    have_left = retire(story, coordinators(story))
    story.world.files.paused = True
    story.world.kill(story.cluster.scheduler)
    story.world.run(stall_s)
    story.world.files.paused = False
    assert story.world.run(20, have_left)
    assert_results_kept(story)


@pytest.mark.parametrize("paused_s", [0, 5])
def test_nor_does_a_scheduler_without_a_stand_in_that_is_restarted_late(paused_s):
    story = Story(workers=4)
    end_the_run(story)
    world, leaving = story.world, coordinators(story)
    staying = [node for node in story.cluster.workers if node not in leaving]
    world.kill(story.cluster.scheduler)
    for node in staying:
        node.paused = True
    have_left = retire(story, leaving)
    world.run(paused_s)
    for node in staying:
        world.resume(node)
    world.run(LONG_S)
    story.cluster.restart_scheduler()
    assert world.run(20, have_left)
    assert_results_kept(story)


@pytest.mark.parametrize("others", ["retire", "lose power"])
def test_it_waits_with_those_results_only_while_it_hears_a_peer_that_stays(others):
    story = Story(workers=5, has_stand_ins=True)
    end_the_run(story)
    world, leaving = story.world, coordinators(story)
    *early, last = (node for node in story.cluster.workers if node not in leaving)
    remove = story.cluster.retire if others == "retire" else world.lose_power
    have_left = retire(story, leaving)
    world.files.paused = True
    world.kill(story.cluster.scheduler)
    for node in early:
        remove(node)
    world.run(LONG_S)
    assert all(node.alive for node in leaving)
    remove(last)
    assert world.run(TIMEOUTS.rejoin * TICK_S + 1, have_left)


def test_all_workers_finish_the_open_steps_and_take_no_more_until_a_new_one_comes():
    story = Story(workers=3)
    have_left, published = retire(story, list(story.cluster.workers)), len(story.results)
    story.world.run(10)
    assert len(story.results) > published + 40 and "tailrace stop" in story.scheduler.waiting_for
    assert story.results[published].status == "ok" and not story.cursors[100].uncommitted()
    assert (story.results[-1].status, story.results[-1].reason) == ("skipped", skips.RETIRING)
    story.cluster.add_worker()
    assert story.world.run(10, have_left)
    assert story.world.run(10, lambda: story.results[-1].status == "ok")
    assert story.finish() == []


def test_one_that_reaches_no_peer_leaves_once_they_have_everything_and_does_not_disturb_them():
    story = Story(workers=3)
    leaving, *others = story.cluster.workers
    story.world.cuts |= both_ways([leaving], others)
    epochs = story.scheduler.epochs
    assert story.world.run(10, retire(story, [leaving]))
    assert story.scheduler.epochs <= epochs + 2
    assert story.finish() == []


@pytest.mark.parametrize("scheduler", ["stays", "stops"])
@pytest.mark.parametrize("has_stand_ins", [False, True])
def test_a_whole_cluster_with_nothing_to_lose_retires_quickly(scheduler, has_stand_ins):
    story = Story(workers=5, has_stand_ins=has_stand_ins)
    end_the_run(story)
    if scheduler == "stops":
        story.world.kill(story.cluster.scheduler)
    assert story.world.run(QUICK_S, retire(story, story.cluster.workers))


def test_it_stops_without_a_machine_that_was_lost():
    story = Story(workers=3)
    end_the_run(story)
    lost, *others = story.cluster.workers
    story.world.lose_power(lost)
    story.world.run(5)
    story.world.kill(story.cluster.scheduler)
    assert story.world.run(1, retire(story, others))


def test_its_silent_standby_is_not_waited_for_though_its_handover_ends_during_a_seal():
    story = Story(workers=5)
    world, placement = story.world, story.scheduler.placement
    leaving, standby = (world.nodes[placement.members[w].address] for w in placement.pair(0))
    tell = leaving.machine._scheduler_link.tell

    def seal_first(message, payload=b""):
        if isinstance(message, m.Drained):
            story.scheduler.seal()
            world.flush_soon(story.cluster.scheduler)
        tell(message, payload)

    assert not {leaving, standby} >= {*coordinators(story)}
    standby.paused = True
    with mock.patch.object(leaving.machine._scheduler_link, "tell", seal_first):
        assert world.run(20, retire(story, [leaving]))
    world.run(5)
    assert story.scheduler.waiting_for == ""
    assert story.finish() == []


@pytest.mark.parametrize("machines", [1, 3])
def test_it_leaves_two_copies_though_the_second_holder_was_lost_a_moment_ago(machines):
    story = Story(workers=3, machines=machines)
    world, (sleeper, leaving, doomed) = story.world, story.cluster.workers
    for _ in range(3):  # It is then held down for longer than the retirement waits.
        assert world.run(15, story.cluster.is_repaired)
        sleeper.paused = True
        assert world.run(10, lambda: len(story.scheduler.placement.members) == 2)
        world.resume(sleeper)
    assert world.run(5, lambda: story.scheduler.membership.find(sleeper.name))
    assert world.run(7, retire(story, [leaving]))
    world.kill(doomed)
    assert story.finish() == []
    assert_results_kept(story)


def test_workers_that_retire_together_cost_two_epochs_however_far_apart_they_leave():
    story = Story(workers=8)
    world, leaving, epochs = story.world, story.cluster.workers[:5], story.scheduler.epochs
    for node in leaving:
        node.machine.leave()
        world.flush(node)
    assert world.run(10, lambda: all(node.machine.may_leave for node in leaving))
    benched_in = story.scheduler.epochs
    for node in leaving:
        assert story.scheduler.epochs == benched_in
        world.kill(node)
        world.run(2)
    assert (story.scheduler.epochs - epochs, story.scheduler.placement.benched) == (2, [])
    assert story.finish() == []
