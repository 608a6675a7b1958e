"""A stopped pulse moves work within half a second, and nothing else that is merely late does."""

from itertools import count, pairwise, product

import numpy as np
import pytest
from msgspec.structs import replace

from tailrace.client.poller import Poller
from tailrace.protocol.timeouts import PULSES_PER_TICK, STOPPED_PULSES
from tailrace.protocol.wire.messages import Difference, Fetch
from tailrace.scheduler.state_machine import Running
from tailrace.worker.cluster.pulses import WATCHERS, Pulses, ring_from
from tests.simulated.programs import Programs
from tests.simulated.story import Story
from tests.simulated.world import both_ways


def settled_story(**options):
    story = Story(**{"workers": 8, "machines": 4, "has_stand_ins": True} | options)
    story.world.run(2)
    return story


def on_machine(story, name):
    return [node for node in story.cluster.workers if node.machine.member.machine == name]


def cut_off(story, nodes):
    story.world.cuts |= both_ways(nodes, set(story.world.nodes.values()).difference(nodes))


def goes_on_without(story, lost, within_s):
    def has_gone_on():
        views = [node.machine.view for node in story.cluster.workers if node not in lost]
        return all(len(view.placement.members) == len(views) for view in views)

    return story.world.run(within_s, has_gone_on)


@pytest.mark.parametrize(("workers", "machines"), [(2, 1), (4, 2), (3, 3), (8, 4)])
def test_a_paused_worker_loses_its_work_within_half_a_second(workers, machines):
    story = settled_story(workers=workers, machines=machines)
    (paused := story.primary(0)).paused = True
    assert goes_on_without(story, [paused], 0.5)
    story.world.resume(paused)
    assert story.finish() == []
    assert story.scheduler.membership.evictions == 1


@pytest.mark.parametrize("machine", range(4))
def test_so_does_a_machine_that_is_cut_off(machine):
    story = settled_story()
    cut_off(story, lost := on_machine(story, f"machine{machine}"))
    assert goes_on_without(story, lost, 0.6)
    assert story.finish() == []


@pytest.mark.parametrize("machine", range(4))
def test_a_stand_in_takes_over_almost_as_soon_if_the_scheduler_is_on_that_machine(machine):
    story = settled_story()
    lost = on_machine(story, f"machine{machine}")
    cut_off(story, [*lost, story.cluster.scheduler])
    assert goes_on_without(story, lost, 0.8)
    assert story.finish() == []


@pytest.mark.parametrize("with_scheduler", [False, True])
@pytest.mark.parametrize("is_cut", [False, True])
@pytest.mark.parametrize("machine", range(2))
@pytest.mark.parametrize("workers", [2, 4])
def test_one_of_two_machines_is_missed_within_a_second(workers, machine, is_cut, with_scheduler):
    story = settled_story(workers=workers, machines=2)
    lost = on_machine(story, f"machine{machine}")
    nodes = lost + [story.cluster.scheduler] * with_scheduler
    if is_cut:
        cut_off(story, nodes)
    for node in nodes:
        node.paused = not is_cut
    assert goes_on_without(story, lost, 1 if with_scheduler else 0.8)
    assert story.finish() == []


@pytest.mark.parametrize("machine", range(2))
def test_one_of_two_machines_that_hears_no_rank_either_does_not_take_over(machine):
    story = settled_story(workers=4, machines=2)
    lost = on_machine(story, f"machine{machine}")
    story.world.cuts |= both_ways(lost, set(story.world.nodes.values()) - {*lost, story.world.files})
    assert goes_on_without(story, lost, 0.8) and not story.scheduler.is_deposed
    assert story.finish() == []


def test_a_scheduler_that_pauses_for_a_second_is_not_replaced_while_every_worker_works():
    story = settled_story()
    story.cluster.scheduler.paused = True
    story.world.run(1)
    story.world.resume(story.cluster.scheduler)
    story.world.run(3)
    assert story.cluster.scheduler.machine is story.scheduler and not story.scheduler.is_deposed


def stays_in_its_epoch(story, for_s):
    epoch = story.scheduler.placement.epoch
    return not story.world.run(for_s, lambda: story.cluster.scheduler.machine.placement.epoch != epoch)


def test_a_worker_that_is_too_busy_to_speak_keeps_its_work():
    story = settled_story()
    (busy := story.primary(0)).paused = busy.is_busy = True
    story.world.after(1, story.world.resume, busy)
    assert stays_in_its_epoch(story, 5)


def test_a_worker_that_answers_the_scheduler_keeps_its_work_although_its_pulses_are_lost():
    story = settled_story()
    story.world.lost_datagrams = set(product([story.primary(0)], story.cluster.workers))
    assert stays_in_its_epoch(story, 5)


def test_after_a_wrong_doubt_a_longer_stall_is_borne_for_a_while():
    story = settled_story()
    world, starved = story.world, story.primary(0)
    world.lost_datagrams = set(product([starved], story.cluster.workers))
    world.run(0.4)
    world.lost_datagrams = set()
    world.run(1)
    starved.paused = True
    world.after(0.8, world.resume, starved)
    assert stays_in_its_epoch(story, 32)
    starved.paused = True
    assert goes_on_without(story, [starved], 0.5)


@pytest.mark.parametrize("count", [2, 4])
def test_a_queue_in_front_of_every_machine_counts_against_nobody(count):
    story = settled_story(machines=count)
    machines = [on_machine(story, f"machine{number}") for number in range(count)]
    for nodes in machines:
        cut_off(story, nodes)
    story.world.after(0.9, story.world.heal, set(story.world.cuts))
    assert stays_in_its_epoch(story, 5)


def test_workers_that_stall_on_two_machines_at_once_are_given_the_heartbeats_time():
    story = settled_story()
    for node in story.cluster.workers[:2]:
        node.paused = True
        story.world.after(1, story.world.resume, node)
    assert stays_in_its_epoch(story, 5)


def test_no_second_worker_is_hurried_out_before_the_copies_are_in_their_places():
    story = settled_story()
    world, (first, second, slow) = story.world, story.cluster.workers[:3]

    def stall_at_install(now, end, item):
        if end.node is slow and isinstance(item, tuple) and isinstance(item[0], Difference):
            slow.paused = slow.is_busy = True

    world.trace = stall_at_install
    world.kill(first)
    world.run(0.3)
    second.paused = True
    world.after(0.7, world.resume, second)
    world.after(0.8, world.resume, slow)
    assert stays_in_its_epoch(story, 5)


def test_a_pulse_that_was_missed_during_the_repair_is_doubted_before_it_counts_as_stopped():
    worker = settled_story().cluster.workers[0].machine
    view, pulses = worker.view, Pulses(worker.member, worker.view)
    pulses.install(view)
    counts = {member.id: PULSES_PER_TICK for member in view.placement.members}
    pulses.watch(counts, "")
    del counts[paused := ring_from(view.placement.members, view.me)[-1].id]
    doubts = []
    for complete in [False] * 20 + [True] * 3:
        view.run_state = replace(view.run_state, complete=complete)
        pulses.watch(counts, "")
        doubts.append(pulses.doubted().get(paused, 0))
    assert not any(doubts[:20])
    assert 0 < next(filter(None, doubts)) < STOPPED_PULSES <= doubts[-1]


def test_where_no_datagram_passes_the_heartbeats_find_the_fault():
    story = settled_story()
    story.world.lost_datagrams = set(product(story.world.nodes.values(), repeat=2))
    assert stays_in_its_epoch(story, 5)
    (paused := story.primary(0)).paused = True
    assert goes_on_without(story, [paused], 3)


def test_each_worker_watches_exactly_those_that_send_to_it():
    members = [node.machine.member for node in Story(workers=11, machines=3).cluster.workers]
    rings = {member.id: ring_from(members, place) for place, member in enumerate(members)}
    sent = {(sender, watcher.id) for sender, ring in rings.items() for watcher in ring[:WATCHERS]}
    assert sent == {(sender.id, watcher) for watcher, ring in rings.items() for sender in ring[-WATCHERS:]}
    assert all(rings[member.id][0].machine != member.machine for member in members)


@pytest.mark.parametrize("with_scheduler", [False, True])
def test_a_reader_follows_its_coordinators_loss_within_a_second(with_scheduler):
    story = settled_story()
    world, placement, programs = story.world, story.scheduler.placement, Programs(story.world)
    pipeline, heard_at = placement.pipelines()[100], []

    def read():
        poller, step = Poller(programs.connect(20).directory, pipeline, None), story.simulation.position
        while True:
            step = programs.call(poller.records(step))[0].records[-1].watermark.step
            heard_at.append(world.now)

    with programs.running(count()):
        programs.start(read)
        world.run(2)
        lost = on_machine(story, placement.members[pipeline.coordinators[0]].machine)
        cut_off(story, lost + [story.cluster.scheduler] * with_scheduler)
        world.run(4)
    assert max(later - earlier for earlier, later in pairwise([*heard_at, world.now])) < 1


def others_than(story, nodes):
    return [node for node in story.cluster.workers if node not in nodes]


def keep_busy(story, nodes, turn_s, for_s, half_busy=()):
    """These workers get one tick after each turn of this length. The half busy ones lose every other tick."""
    world, turns = story.world, round(for_s / (turn_s + 0.1))
    for node, begin_s in product(half_busy, np.arange(0, turns * (turn_s + 0.1), 0.4)):
        world.after(begin_s, vars(node).update, {"paused": True, "is_busy": True})
        world.after(begin_s + 0.2, vars(node).update, {"is_busy": False})
        world.after(begin_s + 0.2, world.resume, node)
    for _ in range(turns):
        for node in nodes:
            node.paused = node.is_busy = True
        story.world.run(turn_s)
        for node in nodes:
            node.is_busy = False
            story.world.resume(node)
        story.world.run(0.1)


@pytest.mark.parametrize("turn_s", [0.3, 1.9, 9])
@pytest.mark.parametrize("busy", [[0], [1], [0, 1, 2]])
def test_busy_workers_keep_their_work_and_their_ranks_however_late_their_heartbeats_are(busy, turn_s):
    story = settled_story(workers=3, machines=3)
    epoch, workers = story.scheduler.placement.epoch, story.cluster.workers
    busiest = [workers[number] for number in busy]
    keep_busy(story, busiest, turn_s, 20, half_busy=others_than(story, busiest))
    assert stays_in_its_epoch(story, 5) and story.scheduler.placement.epoch == epoch
    workers[0].paused = True
    assert goes_on_without(story, workers[:1], 0.5)
    story.world.resume(workers[0])
    assert story.finish() == []


NEEDLESS_MOVE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 7531")


@pytest.mark.parametrize(("busy", "turn_s"), [(1, 0.3), pytest.param(0, 0.3, marks=NEEDLESS_MOVE)])
def test_a_worker_that_alone_is_busy_keeps_its_work_while_it_keeps_up(busy, turn_s):
    story = settled_story(workers=3, machines=3)
    epoch, workers = story.scheduler.placement.epoch, story.cluster.workers
    keep_busy(story, [workers[busy]], turn_s, 20)
    assert stays_in_its_epoch(story, 5) and story.scheduler.placement.epoch == epoch
    workers[0].paused = True
    assert goes_on_without(story, workers[:1], 0.5)
    story.world.resume(workers[0])
    assert story.finish() == []


def test_one_long_turn_among_calm_workers_moves_no_work():
    story = settled_story(workers=3, machines=3)
    epoch = story.scheduler.placement.epoch
    keep_busy(story, story.cluster.workers[:1], 2.4, 2.5)
    assert stays_in_its_epoch(story, 5) and story.scheduler.placement.epoch == epoch


@pytest.mark.parametrize("turn_s", [1.2, pytest.param(2.4, marks=NEEDLESS_MOVE)])
def test_nor_does_one_that_begins_as_another_worker_crashes(turn_s):
    story = settled_story()
    lost, busy, *_ = story.cluster.workers
    story.world.kill(lost)
    keep_busy(story, [busy], turn_s, turn_s)
    assert goes_on_without(story, [lost], 1)
    assert story.scheduler.membership.evictions == 0
    assert story.finish() == []


@pytest.mark.parametrize("turn_s", [3, 9])
@pytest.mark.parametrize("way", [1, -1])
def test_a_repair_waits_for_the_busy_worker_that_has_the_only_copies(turn_s, way):
    story = settled_story()
    lost, busy = (story.world.nodes[name] for name in min(story.scheduler.placement.pairs())[::way])
    story.world.kill(lost)
    keep_busy(story, [busy], turn_s, turn_s)
    while not story.scheduler.registry.admission.run_state.complete:
        keep_busy(story, [busy], turn_s, turn_s)
    assert goes_on_without(story, [lost], 1)
    assert story.scheduler.membership.evictions == 0
    assert story.finish() == []


def test_a_new_scheduler_waits_for_the_busy_worker_that_has_its_documents():
    story = settled_story()
    world, stalled = story.world, []

    def stall_at_fetch(now, end, item):
        if isinstance(item, tuple) and isinstance(item[0], Fetch) and not stalled:
            stalled.append(end.node)
            end.node.paused = end.node.is_busy = True

    world.trace = stall_at_fetch
    world.kill(story.cluster.scheduler)
    assert world.run(5, lambda: stalled)
    world.run(4)
    world.resume(stalled[0])
    assert goes_on_without(story, [], 1) and story.finish() == []
    assert story.cluster.scheduler.machine.membership.evictions == 0


@pytest.mark.parametrize("is_alone", [False, True])
def test_a_worker_that_pauses_while_it_is_busy_loses_its_work_as_soon(is_alone):
    story = settled_story()
    busy = story.primary(0)
    keep_busy(story, [busy], 1, 5, half_busy=() if is_alone else others_than(story, [busy]))
    assert story.scheduler.membership.evictions == 0
    busy.paused = True
    assert goes_on_without(story, [busy], 0.6)


def test_a_cut_between_busy_workers_is_found():
    story = settled_story(workers=3, machines=3)
    workers = story.cluster.workers
    story.world.cuts |= both_ways(workers[:1], workers[1:2])
    keep_busy(story, workers, 0.3, 12)
    assert len(story.scheduler.placement.benched) == 1


@pytest.mark.parametrize("is_alone", [False, True])
def test_ranks_that_are_cut_off_from_a_busy_primary_get_another(is_alone):
    story = settled_story(workers=3, machines=3)
    busy = story.primary(0)
    story.world.cuts |= both_ways([busy], story.simulation.nodes)
    epoch = story.scheduler.placement.epoch
    for _ in range(20):
        keep_busy(story, [busy], 1.9, 2, half_busy=() if is_alone else others_than(story, [busy]))
        if story.scheduler.placement.epoch > epoch:
            break
    assert story.primary(0) is not busy


def test_calm_workers_go_on_without_one_that_stays_late_for_a_minute():
    story = settled_story(workers=3, machines=3)
    keep_busy(story, [late := story.cluster.workers[0]], 8, 40)
    first = story.simulation.position
    keep_busy(story, [late], 8, 16)
    computed = [result for result in story.results if result.step >= first and result.status == "ok"]
    assert len(computed) > (story.simulation.position - first) / 2


@pytest.mark.parametrize("turn_s", [1.9, 8, 16])
@pytest.mark.parametrize(
    ("workers", "machines", "late"), [(2, 2, "machine0"), (3, 3, "machine1"), (4, 2, "machine0")]
)
def test_calm_workers_go_on_without_a_machine_that_stays_seconds_late(workers, machines, late, turn_s):
    story = settled_story(workers=workers, machines=machines)
    first = story.simulation.position
    keep_busy(story, on_machine(story, late), turn_s, 16)
    computed = [result for result in story.results if result.step >= first and result.status == "ok"]
    assert len(computed) > 0.9 * (story.simulation.position - first)
    assert story.scheduler.membership.evictions == len(on_machine(story, late))
    assert story.finish() == []


@pytest.mark.parametrize("calm_s", [0, 2])
def test_calm_workers_go_on_without_a_machine_that_is_late_once_it_has_returned(calm_s):
    story = settled_story(workers=4, machines=2)
    late, scheduler = on_machine(story, "machine1"), story.scheduler
    for node in late:
        node.paused = True
    story.world.run(10)
    for node in late:
        story.world.resume(node)
    story.world.run(20, lambda: len(scheduler.placement.members) == 4 and type(scheduler.phase) is Running)
    story.world.run(calm_s)
    first = story.simulation.position
    keep_busy(story, late, 16, 16)
    computed = [result for result in story.results if result.step >= first and result.status == "ok"]
    assert len(computed) > 0.9 * (story.simulation.position - first)
    assert story.finish() == []


@pytest.mark.parametrize("late", range(2))
def test_of_two_workers_that_miss_each_other_the_one_that_is_late_is_benched(late):
    story = settled_story(workers=3, machines=3)
    pair = story.cluster.workers[:2]
    story.world.after(2, story.world.cuts.update, both_ways(pair[:1], pair[1:]))
    keep_busy(story, [], 0.3, 6, half_busy=[pair[late]])
    assert [member.id for member in story.scheduler.placement.benched] == [pair[late].name]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 7461")
def test_the_late_workers_of_a_machine_lose_their_work_with_the_first_that_is_silent():
    story = settled_story(workers=6, machines=3)
    first, second = on_machine(story, story.primary(0).machine.member.machine)
    story.world.after(4, vars(first).update, {"paused": True})
    epochs = story.scheduler.epochs
    keep_busy(story, [], 0.3, 5, half_busy=[second])
    assert {first.name, second.name}.isdisjoint(member.id for member in story.scheduler.placement.members)
    assert story.scheduler.epochs == epochs + 1


def share_computed_beside(story, late):
    """Of the steps that are put while these workers take one turn of 16 s."""
    first = story.simulation.position
    keep_busy(story, late, 16, 16)
    computed = [result for result in story.results if result.step >= first and result.status == "ok"]
    return len(computed) / (story.simulation.position - first)


def test_calm_workers_go_on_without_a_new_worker_that_is_late_from_its_first_epoch():
    story = settled_story(workers=3, machines=3)
    story.cluster.add_worker()
    assert story.world.run(20, lambda: len(story.scheduler.placement.members) == 4)
    assert share_computed_beside(story, story.cluster.workers[-1:]) > 0.9
    assert story.finish() == []


def test_calm_workers_go_on_without_one_that_falls_behind_in_a_repair_which_does_not_need_it():
    story = settled_story()
    lost = story.cluster.workers[0]
    partners = {name for pair in story.scheduler.placement.pairs() if lost.name in pair for name in pair}
    story.world.kill(lost)
    late = next(node for node in story.cluster.workers if node.name not in partners)
    assert share_computed_beside(story, [late]) > 0.9
    assert story.finish() == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 8030")
def test_calm_workers_go_on_without_the_others_if_most_stay_seconds_late():
    story = settled_story(workers=5, machines=5)
    first = story.simulation.position
    keep_busy(story, story.cluster.workers[2:], 16, 16)
    computed = [result for result in story.results if result.step >= first and result.status == "ok"]
    assert len(computed) > (story.simulation.position - first) / 2
