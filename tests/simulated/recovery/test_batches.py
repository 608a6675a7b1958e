"""Workers that come or go together share an epoch, also on a cluster as wide as the target's."""

import pytest
from msgspec.structs import replace

from tailrace.protocol.control.placement import NO_SPEED
from tailrace.protocol.state_machine import TICK_S, Machine
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire.messages import Reach
from tailrace.scheduler.membership.outages import speeds_on_return
from tests.simulated import wide
from tests.simulated.recovery.test_benching import cut_from_peers
from tests.simulated.recovery.test_pulses import keep_busy, on_machine, settled_story
from tests.simulated.story import Story
from tests.simulated.world import both_ways

DETECTION_S = 0.7
"""The time until a lost machine's pulses are missed."""


@pytest.mark.slow
@pytest.mark.parametrize(
    ("name", "epochs", "install_s"),
    [
        ("rack-loses-power", 1, wide.INSTALL_S),
        ("rack-retires", 2, wide.INSTALL_S),
        ("rack-joins", 1, wide.FIRST_INSTALL_S),
    ],
)
def test_a_rack_among_256_workers_costs_few_epochs_and_no_other_worker(name, epochs, install_s):
    cost = wide.cost_of(name, machines=32)
    assert (cost.epochs, cost.evicted, cost.skips) == (epochs, set(), 0)
    assert cost.delay_s <= DETECTION_S + max(install_s)


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 10203")
def test_a_rack_that_joins_delays_the_alert_no_more_than_its_loss_would(monkeypatch):
    monkeypatch.setattr(wide, "PERIOD_S", 0.4)
    monkeypatch.setattr(wide, "FIRST_INSTALL_S", (2.0, 2.2))
    assert wide.cost_of("rack-joins", machines=4).delay_s <= DETECTION_S + max(wide.INSTALL_S)


@pytest.mark.slow
@pytest.mark.parametrize(("machines", "seed"), [(32, 0), (4, 1), (4, 2)])
def test_a_machine_with_a_slow_link_goes_in_one_epoch_and_returns_in_another(machines, seed):
    """The simulator has no grants, so it cannot show how soon the alerts come on such a link."""
    cost = wide.cost_of("link-is-slow", machines, seed)
    assert (cost.epochs, cost.evicted) == (2, set())


@pytest.mark.slow
def test_a_slow_machine_of_ranks_sets_off_no_run_of_detours():
    cost = wide.cost_of("ranks-are-slow", machines=8)
    assert (cost.epochs, cost.evicted) == (0, set())


@pytest.mark.slow
def test_a_machine_that_misses_a_takeover_costs_one_epoch_more():
    cost = wide.cost_of("scheduler-dies", machines=4)
    assert (cost.epochs, cost.evicted, cost.skips) == (2, set(), 0)


@pytest.mark.parametrize(("gap_s", "most_epochs"), [(0.3, 1), (1, 1), (2, 2), (4, 2)])
def test_workers_that_come_over_four_seconds_cost_two_epochs_at_most(gap_s, most_epochs):
    story = Story()
    epochs = story.scheduler.epochs
    story.world.run(3)
    for _ in range(1 + int(4 / gap_s)):
        story.cluster.add_worker()
        story.world.run(gap_s)
    assert story.world.run(5, story.cluster.is_repaired)
    assert story.scheduler.epochs - epochs <= most_epochs
    assert story.finish() == []


def test_workers_that_are_told_to_leave_over_two_seconds_cost_two_epochs():
    story = Story(workers=8)
    epochs, leaving = story.scheduler.epochs, story.cluster.workers[:5]
    for node in leaving:
        story.cluster.retire(node)
        story.world.run(0.5)
    assert story.world.run(10, lambda: len(story.scheduler.placement.members) == 3)
    assert story.world.run(10, lambda: not story.scheduler.placement.benched)
    assert story.scheduler.epochs - epochs == 2
    assert story.finish() == []


def test_newcomers_that_never_stop_coming_do_not_keep_a_worker_from_leaving():
    story = Story(workers=3, period_s=1.0)
    story.cluster.retire(leaving := story.cluster.workers[0])
    for _ in range(round(TIMEOUTS.stall * TICK_S) + 1):
        story.cluster.add_worker()
        story.world.run(1)
    assert not leaving.alive


def test_a_newcomer_that_goes_again_before_it_has_served_ends_no_epoch():
    story = Story()
    epochs = story.scheduler.epochs
    story.cluster.add_worker()
    assert story.world.run(1, lambda: len(story.scheduler.membership.workers) == 3)
    story.world.kill(story.cluster.workers[-1])
    story.world.run(5)
    assert story.scheduler.epochs == epochs


@pytest.mark.parametrize("late_s", [1.8, 2.2])
def test_ranks_do_not_avoid_a_new_primary_for_being_slow_to_take_them_up(monkeypatch, late_s):
    story = Story(period_s=5.0)
    world, epochs = story.world, story.scheduler.epochs
    for _ in range(2):
        story.cluster.add_worker()
    late = story.cluster.workers[-1]
    install = late.machine._install

    def wake():
        late.is_busy = False
        world.resume(late)

    def install_slowly(message):
        install(message)
        late.paused = late.is_busy = True
        world.after(late_s, wake)
        monkeypatch.undo()

    monkeypatch.setattr(late.machine, "_install", install_slowly)
    world.run(10)
    assert late.machine.view.ranks and story.scheduler.membership.news == []
    assert story.scheduler.epochs == epochs + 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 10200")
def test_flows_that_back_off_in_turn_towards_one_rack_cost_two_epochs_at_most():
    story = Story(workers=4, racks="aaab")
    world, epochs = story.world, story.scheduler.epochs
    for _ in range(3):
        worker = next(node for node in map(story.primary, range(3)) if node.machine.member.rack == "a")
        world.cuts |= (cuts := both_ways(story.simulation.nodes[:3], [worker]))
        world.run(2.5)
        world.heal(cuts)
    world.run(10)
    assert story.scheduler.epochs - epochs <= 2


def test_ranks_that_are_cut_off_from_two_machines_leave_both():
    story = Story(workers=4)
    cut_off = [story.primary(0), story.primary(2)]
    story.world.cuts |= both_ways(story.simulation.nodes[:3], cut_off)
    assert story.world.run(15, lambda: {story.primary(rank) for rank in range(3)}.isdisjoint(cut_off))
    seen = story.simulation.position
    assert story.world.run(5, lambda: any(got.status == "ok" and got.step > seen for got in story.results))


def test_a_worker_that_stays_late_ends_one_epoch_and_returns_once_it_keeps_time():
    story = settled_story(workers=3, machines=3)
    epochs = story.scheduler.epochs
    keep_busy(story, on_machine(story, "machine1"), 1.9, 20)
    assert story.scheduler.epochs == epochs + 1
    assert story.world.run(4, story.cluster.is_repaired)
    assert story.finish() == []


def test_a_worker_that_is_held_down_ends_no_epoch_until_it_may_serve():
    story = Story(workers=3, period_s=1.0)
    world, scheduler, sleeper = story.world, story.scheduler, story.cluster.workers[-1]
    epochs = scheduler.epochs
    for _ in range(3):
        sleeper.paused = True
        assert world.run(10, lambda: len(scheduler.placement.members) == 2)
        world.resume(sleeper)
        assert world.run(2.5, lambda: not scheduler._overview(None).absent)
        assert world.run(15, story.cluster.is_repaired)
    assert scheduler.epochs == epochs + 6
    assert story.finish() == []


def test_a_silence_that_a_worker_reported_before_its_return_does_not_keep_it_out():
    story = Story(workers=3, period_s=1.0)
    world, scheduler, sleeper = story.world, story.scheduler, story.cluster.workers[-1]
    sleeper.paused = True
    assert world.run(10, lambda: len(scheduler.placement.members) == 2)
    world.resume(sleeper)
    assert world.run(2.5, lambda: scheduler.membership.find(sleeper.name))
    scheduler.deliver(10**6, Reach(sleeper.name, silent={"worker0": TIMEOUTS.suspect}), b"")
    assert world.run(10, story.cluster.is_repaired)


class Visitor(Machine):
    """Asks one lobby where a rank is to go."""

    def __init__(self, address, join):
        super().__init__()
        self.answers = []
        self.send(self.dial(address), join)

    def receive(self, link, message, payload):
        self.answers.append(message)

    closed = watch = advance = lambda *_: None


def test_the_lobby_of_a_worker_that_is_held_down_works_though_the_worker_knows_itself_stale():
    story = Story(workers=3, period_s=1.0)
    world, scheduler, sleeper = story.world, story.scheduler, story.cluster.workers[-1]
    sleeper.paused = True
    assert world.run(10, lambda: len(scheduler.placement.members) == 2)
    world.resume(sleeper)
    assert world.run(2, lambda: scheduler.membership.find(sleeper.name))
    visitor = world.start("visitor", Visitor(sleeper.name, story.simulation.nodes[0].machine.join))
    assert world.run(0.5, lambda: visitor.machine.answers)
    assert len(scheduler.placement.members) == 2
    assert sleeper.machine._scheduler_link.stale_ticks


def test_workers_that_die_on_the_bench_share_one_epoch():
    story = Story(workers=6, period_s=1.0)
    world, scheduler, benched = story.world, story.scheduler, story.cluster.workers[4:]
    cut_from_peers(story, benched)
    assert world.run(10, lambda: len(scheduler.placement.benched) == 2)
    world.run(3)
    epochs = scheduler.epochs
    for node in benched:
        world.kill(node)
        world.run(0.5)
    assert world.run(5, lambda: not scheduler.placement.benched)
    assert scheduler.epochs == epochs + 1
    assert story.finish() == []


def test_a_relieved_worker_that_is_lost_returns_relieved():
    story = Story(workers=3, period_s=1.0)
    world, scheduler, slow = story.world, story.scheduler, story.cluster.workers[-1]
    scheduler.placement.speeds[slow.machine.view.me] = NO_SPEED
    slow.paused = True
    assert world.run(10, lambda: len(scheduler.placement.members) == 2)
    world.resume(slow)
    assert world.run(10, story.cluster.is_repaired)
    assert (slow.machine.view.speed, slow.machine.view.ranks) == (NO_SPEED, [])
    assert story.finish() == []


@pytest.mark.parametrize(
    ("slow", "idle", "without_ranks"),
    [([0], [], [0]), ([0, 1], [], []), ([0], [2], [2]), ([0], [0], [0])],
    ids=["alone", "two-at-once", "beside-an-idle-one", "again"],
)
def test_only_a_machine_that_alone_is_slow_returns_without_ranks(slow, idle, without_ranks):
    """On full cores many have long round trips, and their ranks would crowd onto ever fewer workers."""
    placement = settled_story(workers=8, machines=4).scheduler.placement
    machines = sorted({member.machine for member in placement.members})
    numbers = {member.id: machines.index(member.machine) for member in placement.members}
    before = replace(placement, speeds=[NO_SPEED if own in idle else 1.0 for own in numbers.values()])
    benched = {name: Reach(name, round_trip_ticks=10) for name, own in numbers.items() if own in slow}
    speeds = speeds_on_return(before, benched)
    assert speeds == {name: NO_SPEED if own in without_ranks else 1.0 for name, own in numbers.items()}
