"""A scheduler that is new, or has been out of touch, does not act on the first few reports."""

import random
from collections import Counter
from unittest import mock

import pytest

from tailrace.protocol.wire import messages as m
from tailrace.protocol.wire.messages import Kind
from tailrace.scheduler.flow.admission import Admission
from tailrace.scheduler.flow.rate import AHEAD_S
from tailrace.scheduler.placement import memory_plan
from tailrace.worker.state_machine import Store
from tests.checker.judge import judge
from tests.checker.records import Record
from tests.simulated import users
from tests.simulated.outages import kill_behind_a_cut
from tests.simulated.scenario import LONG_S, Cluster
from tests.simulated.story import SIZE, Story
from tests.simulated.users import Operator, Simulation
from tests.simulated.world import World, both_ways


def serving(cluster):
    return {member.id for member in cluster.scheduler.machine.placement.members}


def on_machine(cluster, number):
    return [node for node in cluster.workers if node.machine.member.machine == f"machine{number}"]


def give_up(story, workers):
    for node in workers:
        story.world.start(f"operator of {node}", Operator(story.world, m.GiveUp(node.machine.member.name)))


def flows(story, limit_s):
    position = story.simulation.position
    return story.world.run(limit_s, lambda: story.results[-1].step > position and story.results[-1].value)


def test_a_worker_that_slept_through_a_jobs_start_does_not_erase_it_however_late_the_others_return():
    world = World(random.Random(0))
    cluster, simulation = Cluster(world, 4), Simulation(world, SIZE, 0.2)
    world.run(3)
    sleeper, *others = cluster.workers
    sleeper.paused = True
    world.run(5)
    submitter = cluster.submit(100, SIZE, ("total",))
    assert world.run(20, lambda: submitter.done)
    simulation.start()
    world.run(2)
    world.kill(cluster.scheduler)
    cluster.restart_scheduler()
    for node in others:
        node.paused = True
    world.resume(sleeper)
    world.run(2 * LONG_S)
    assert not cluster.scheduler.machine.epochs
    for node in others:
        world.resume(node)
    assert world.run(20, cluster.is_repaired)
    assert [job.id for job in cluster.scheduler.machine.placement.running()] == [100]


@pytest.mark.parametrize("cut_s", [2.7, 20, 2 * LONG_S])
@pytest.mark.parametrize("first", [0, 1])
def test_a_scheduler_that_was_cut_off_does_not_go_on_with_the_first_worker_alone(cut_s, first):
    story = Story()
    world, cluster = story.world, story.cluster
    world.cuts |= both_ways([cluster.scheduler], cluster.workers)
    world.run(cut_s)
    world.heal(both_ways([cluster.scheduler], [cluster.workers[first]]))
    assert not world.run(6, lambda: len(serving(cluster)) < 2)
    world.heal(set(world.cuts))
    assert flows(story, 20)
    assert story.scheduler.membership.evictions == 0
    assert story.finish() == []


@pytest.mark.parametrize("holds_gil", [False, True])
@pytest.mark.parametrize("machines", [2, 3])
@pytest.mark.parametrize("loss", ["crash", "power"])
def test_the_state_outlives_the_schedulers_machine(loss, machines, holds_gil):
    story = Story(workers=2 * machines, machines=machines, analysis="chunked", holds_gil=holds_gil)
    world, cluster = story.world, story.cluster
    root = story.primary(0).machine.member.machine
    for node in [cluster.scheduler, *on_machine(cluster, root[-1])]:
        world.kill(node) if loss == "crash" else world.lose_power(node)
    cluster.restart_scheduler()
    assert flows(story, 2 * LONG_S)
    assert story.finish() == []
    assert story.reader.reading.missed == []


@pytest.mark.parametrize("holds_gil", [False, True])
@pytest.mark.parametrize("machine", [0, 1])
@pytest.mark.parametrize("workers", [2, 4])
def test_a_machine_that_is_cut_off_and_then_dies_costs_nothing(workers, machine, holds_gil):
    story = Story(workers=workers, machines=2, holds_gil=holds_gil)
    cluster = story.cluster
    kill_behind_a_cut(story.world, [cluster.scheduler, *on_machine(cluster, machine)], cut_s=5)
    cluster.restart_scheduler()
    assert flows(story, LONG_S)
    assert story.finish() == []
    assert story.reader.reading.missed == []


def test_ranks_that_die_before_they_answer_the_last_machines_ping_end_their_run():
    story = Story()
    world, cluster = story.world, story.cluster
    story.simulation.pause()
    world.lose_power(cluster.workers[0])
    assert world.run(10, lambda: "a rank" in story.scheduler.waiting_for)
    world.run(1)
    for node in story.simulation.nodes:
        world.kill(node)
    assert world.run(LONG_S, lambda: "vanished" in story.aborted)


@pytest.fixture
def gone_on_alone():
    """The old scheduler has gone on with worker 0 and the ranks, and a new one has only worker 1."""
    story = Story()
    world, cluster = story.world, story.cluster
    alone, other = cluster.workers
    world.cuts |= both_ways([cluster.scheduler, alone], [other])
    world.run(5)
    assert serving(cluster) == {alone.name}
    assert flows(story, 5)
    world.lose_power(cluster.scheduler)
    cluster.restart_scheduler()
    world.cuts |= both_ways([cluster.scheduler], [alone])
    world.run(2 * LONG_S)
    assert not cluster.scheduler.machine.epochs
    assert alone.machine.member.name in cluster.scheduler.machine.waiting_for
    return story


def test_a_machine_that_went_on_alone_is_waited_for(gone_on_alone):
    story = gone_on_alone
    story.world.heal(set(story.world.cuts))
    assert flows(story, 20)
    assert story.finish() == []


def test_the_state_starts_again_if_a_machine_that_went_on_alone_is_given_up(gone_on_alone):
    story = gone_on_alone
    world, alone = story.world, story.cluster.workers[0]
    world.kill(alone)
    world.start("operator", Operator(world, m.GiveUp(alone.machine.member.name)))
    assert flows(story, LONG_S)
    assert story.cluster.scheduler.machine.placement.pipelines()[100].forfeited
    assert any("starts again" in got.reason for got in story.results)


def test_a_lost_machine_and_a_dead_simulation_leave_the_accepted_steps_their_state():
    story = Story(waits=True)
    world, cluster = story.world, story.cluster
    world.task_s = 0.5
    world.run(2)
    for node in [cluster.scheduler, cluster.workers[0], *story.simulation.nodes]:
        world.kill(node)
    cluster.restart_scheduler()
    assert world.run(LONG_S, lambda: story.reader.done)
    accepted = [
        puts[0].step
        for puts in zip(*(log.puts for log in story.simulation.logs()), strict=False)
        if all(put.final == "accepted" for put in puts)
    ]
    assert set(accepted) <= {got.step for got in story.results if got.status == "ok"}
    assert not cluster.scheduler.machine.placement.pipelines()[100].forfeited


def test_a_new_worker_and_the_ranks_form_no_new_run_while_an_old_worker_has_yet_to_find_the_scheduler():
    story = Story()
    world, cluster = story.world, story.cluster
    survivor = cluster.workers[1]
    for node in (cluster.scheduler, cluster.workers[0]):
        world.lose_power(node)
    cluster.restart_scheduler()
    cluster.add_worker()
    world.cuts |= both_ways([cluster.scheduler], [survivor])
    world.run(LONG_S)
    assert survivor.machine.member.name in cluster.scheduler.machine.waiting_for
    world.heal(set(world.cuts))
    assert flows(story, LONG_S)
    assert story.finish() == []


def test_ranks_whose_workers_all_lose_power_form_a_run_on_the_next_cluster():
    story = Story()
    world, cluster = story.world, story.cluster
    world.kill(cluster.scheduler)
    cluster.restart_scheduler()
    world.cuts |= both_ways(cluster.workers, [cluster.scheduler])
    cluster.add_worker()
    world.run(15)
    for node in cluster.workers[:2]:
        world.lose_power(node)
    give_up(story, cluster.workers[:2])
    assert world.run(10, lambda: cluster.scheduler.machine.placement.run)


@pytest.mark.parametrize("consent", ["give-up", "--lost-timeout"])
def test_a_new_cluster_serves_new_jobs_after_the_whole_of_the_old_one_has_lost_power(consent):
    story = Story()
    world, cluster = story.world, story.cluster
    old = list(cluster.workers)
    for node in cluster.scheduler, *old:
        world.lose_power(node)
    world.run(5)
    cluster.restart_scheduler(lost_timeout_ticks=160 if consent == "--lost-timeout" else None)
    for _ in old:
        cluster.add_worker()
    world.run(15)
    give_up(story, old if consent == "give-up" else [])
    world.run(LONG_S)
    results = story.submit(200, "total").reading.results
    assert world.run(LONG_S, lambda: any(got.status == "ok" for got in results))


def beside_a_paused_cluster(story):
    """Starts a scheduler and two workers. Returns the old workers."""
    old = list(story.cluster.workers)
    for node in story.cluster.scheduler, *old:
        node.paused = True
    story.cluster.restart_scheduler()
    for _ in old:
        story.cluster.add_worker()
    return old


def wake(story, nodes):
    for node in nodes:
        story.world.resume(node)
        story.world.leave_old_schedulers(node)


@pytest.mark.parametrize("has_ranks", [False, True])
def test_a_new_cluster_gives_up_no_paused_worker(has_ranks):
    story = Story()
    if not has_ranks:
        story.simulation.pause()
    old = beside_a_paused_cluster(story)
    story.world.run(2 * LONG_S)
    assert not story.cluster.scheduler.machine.epochs
    wake(story, old)
    if not has_ranks:
        story.simulation.go_on()
    assert flows(story, LONG_S)
    assert story.finish() == []


@pytest.mark.parametrize("role", ["benched", "absent"])
def test_a_new_cluster_waits_for_holders_that_no_longer_served(role):
    """Two workers retire, and are paused before their successor has anything. It and the scheduler die."""
    story = Story()
    world, cluster, old = story.world, story.cluster, list(story.cluster.workers)
    assert story.finish() == []
    with mock.patch.object(Store, "may_leave", False):
        for node in old:
            cluster.retire(node)
        world.run(1)
        cluster.add_worker()

        def pause_once_benched(_):
            for node in old if story.scheduler.log.latest.roster.benched else ():
                node.paused = True

        world.check = pause_once_benched
        assert world.run(LONG_S, lambda: old[0].paused)
        world.check = lambda _: None
        if role == "absent":
            story.scheduler.seal()
            assert world.run(LONG_S, lambda: not story.scheduler.log.latest.roster.benched)
        for node in cluster.scheduler, cluster.workers[-1]:
            world.kill(node)
        cluster.restart_scheduler()
        cluster.add_worker()
        world.run(LONG_S)
        assert not cluster.scheduler.machine.epochs
        wake(story, old)
        (late,) = cluster.read(100, ("total",), "late")
        assert world.run(LONG_S, lambda: late.done)
    assert [got.value for got in late.reading.results] == [got.value for got in story.results]


def test_the_workers_of_a_fenced_cluster_are_dismissed_and_bring_no_job_back():
    story = Story()
    world, cluster, old = story.world, story.cluster, beside_a_paused_cluster(story)
    give_up(story, old)
    assert world.run(LONG_S, lambda: cluster.scheduler.machine.placement.run)
    wake(story, old)
    assert world.run(LONG_S, lambda: not any(node.alive for node in old))
    assert not cluster.scheduler.machine.placement.jobs
    results = story.submit(200, "total").reading.results
    assert world.run(LONG_S, lambda: any(got.status == "ok" for got in results))


def test_ranks_that_close_while_the_schedulers_machine_is_away_get_every_verdict():
    story = Story()
    world, cluster = story.world, story.cluster
    for node in (cluster.scheduler, story.primary(0)):
        world.kill(node)
    world.run(3)
    story.simulation.last_step = story.simulation.position + 1
    world.run(5)
    cluster.restart_scheduler()
    assert story.finish() == []
    assert story.reader.reading.missed == []


@pytest.mark.parametrize("then", ["nothing", "the survivor leaves", "the next scheduler dies"])
@pytest.mark.parametrize("is_analysed", [False, True])
@pytest.mark.parametrize(("size", "dying"), [(1, [0]), (4, [0]), (4, [3]), (4, [0, 1, 2, 3])])
def test_a_verdict_that_no_surviving_worker_has_heard_outlives_a_rank_that_voted(
    size, dying, is_analysed, then
):
    world = World(random.Random(0))
    cluster, simulation = Cluster(world, 2), Simulation(world, size, 0.1, waits=True)
    submitter = cluster.submit(100, size, ("change", "total"))
    assert world.run(20, lambda: submitter.done)
    readers = cluster.read(100, ("change", "total"))
    simulation.start()
    world.run(2)
    placement = cluster.scheduler.machine.placement
    root = world.nodes[placement.members[placement.root].address]
    (survivor,) = (node.machine for node in cluster.workers if node is not root)
    follow, offers = survivor._follow, []

    def miss_run_states_after_an_offer(run_state):
        if not offers:
            offers.extend(offer.step for offer in run_state.schedule.offers)
            follow(run_state)

    with mock.patch.object(survivor, "_follow", miss_run_states_after_an_offer):
        assert world.run(5, lambda: offers)
        step = offers[-1]
        assert world.run(AHEAD_S + 1, lambda: simulation.position == step)
        world.hung = set() if is_analysed else {100, 101}
        world.run(0.25)
        assert any(receipts[step][0].status == "accepted" for receipts in simulation.receipts)
        for node in [cluster.scheduler, root, *(simulation.nodes[rank] for rank in dying)]:
            world.kill(node)
        world.run(0.1)
    world.hung = set()
    if then == "the survivor leaves":  # It is benched, and hands the step's only copy over to a new worker.
        survivor.leave()
        cluster.add_worker()
    cluster.restart_scheduler()
    if then == "the next scheduler dies":  # It has installed a placement, and settled no offer.
        with mock.patch.object(Admission, "absorb"):
            assert world.run(LONG_S, lambda: survivor.view.epoch > placement.epoch)
            world.kill(cluster.scheduler)
        cluster.restart_scheduler()
    assert world.run(LONG_S, lambda: all(reader.done for reader in readers))
    record = Record(simulation.logs(), [reader.reading for reader in readers])
    assert [reading.missed for reading in record.readings] == [[], []]
    results = record.readings[0].results
    lost = {got.step for got in results if got.status == "lost"}
    admitted = [got.step for got in results if got.status != "skipped"]
    assert step in admitted
    assert judge(record, users.models(size, admitted, lost=lost)) == []


@pytest.mark.parametrize("dies", [False, True])
def test_a_piece_that_was_sent_before_its_verdict_does_not_get_its_step_admitted(dies):
    story = Story()
    world, cluster, simulation = story.world, story.cluster, story.simulation
    root = story.primary(0)
    sender = next(node for rank, node in enumerate(simulation.nodes) if story.primary(rank) is not root)
    story.cut_off(simulation.nodes[0])
    for _ in range(round(10 * AHEAD_S) + 25):
        world.run(0.1)
        sender.machine.prepare_for_pause()
    assert any(entry.sent and not entry.admitted for entry in sender.machine.outbox.entries.values())
    for node in [cluster.scheduler, root, *[sender] * dies]:
        world.kill(node)
    world.heal(set(world.cuts))
    cluster.restart_scheduler()
    simulation.last_step = simulation.position + 20
    assert world.run(LONG_S, lambda: story.reader.done)
    assert judge(Record(simulation.logs(), [story.reader.reading]), {}) == []


@pytest.mark.parametrize("lost_workers", [0, 1])
def test_results_outlive_the_schedulers_machine_between_two_runs(lost_workers):
    """A new worker and the next simulation reach the new scheduler long before the idle old workers."""
    story = Story(workers=3)
    world, cluster = story.world, story.cluster
    assert story.finish() == []
    for node in [cluster.scheduler, *cluster.workers[:lost_workers]]:
        world.lose_power(node)
    cluster.restart_scheduler()
    cluster.add_worker()
    following = Simulation(world, SIZE, 0.2, name="next")
    assert world.run(2 * LONG_S, lambda: following.nodes[0].machine.connected and cluster.is_repaired())
    (late,) = cluster.read(100, ("total",), "late")
    assert world.run(10, lambda: late.done)
    assert [got.value for got in late.reading.results] == [got.value for got in story.results]


@pytest.mark.parametrize("apart_s", [0, 15])
def test_old_workers_bring_their_results_back_after_new_ones_have_formed_a_run(apart_s):
    story = Story(workers=3)
    world, cluster = story.world, story.cluster
    assert story.finish() == []
    old = list(cluster.workers)
    for node in old:
        node.paused = True
    world.kill(cluster.scheduler)
    world.folder.files.clear()  # With its log, the next scheduler would wait for them.
    cluster.restart_scheduler()
    cluster.add_worker()
    following = Simulation(world, SIZE, 0.2, name="next")
    following.start()
    world.run(2 * LONG_S)
    assert following.nodes[0].machine.connected
    for node in old:
        world.resume(node)
        world.run(apart_s)
    assert world.run(LONG_S, cluster.is_repaired)
    (late,) = cluster.read(100, ("total",), "late")
    assert world.run(10, lambda: late.done)
    assert [got.value for got in late.reading.results] == [got.value for got in story.results]
    story.simulation, story.reader = following, story.submit(200, "corner")
    world.run(2)
    assert flows(story, 5)


@pytest.mark.parametrize("waits", [False, True])
def test_ranks_return_to_their_run_and_its_state_when_its_workers_come_back(waits):
    """Meanwhile they have formed a run on a new cluster. Their pending steps are delivered all the same."""
    story = Story(workers=3, waits=waits)
    world, cluster, simulation = story.world, story.cluster, story.simulation
    old, first_run = list(cluster.workers), story.scheduler.placement.run
    for node in old:
        node.paused = True
    world.kill(cluster.scheduler)
    world.folder.files.clear()  # With its log, the next scheduler would wait for them.
    cluster.restart_scheduler()
    cluster.add_worker()
    assert world.run(LONG_S, lambda: all(node.machine.session.run != first_run for node in simulation.nodes))
    for node in old:
        world.resume(node)
    assert flows(story, LONG_S)
    simulation.last_step = simulation.position + 3
    assert world.run(LONG_S, lambda: story.reader.done and all(simulation.closed))
    used = [got.step for got in story.results if got.status == "ok"]
    assert story.results[-1].value == sum(users.total(SIZE, step) for step in used)
    assert {got.status for got in story.results} <= {"ok", "skipped"}
    assert judge(Record(simulation.logs(), [story.reader.reading]), {}) == []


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


def test_without_ranks_new_workers_start_empty_only_once_the_silent_ones_are_given_up():
    story = Story()
    story.simulation.pause()
    world, cluster = story.world, story.cluster
    for node in [cluster.scheduler, *cluster.workers]:
        world.lose_power(node)
    cluster.restart_scheduler()
    cluster.add_worker()
    world.run(2 * LONG_S)
    assert "may hold the only copies" in cluster.scheduler.machine.waiting_for
    give_up(story, cluster.workers[:2])
    assert world.run(10, lambda: cluster.scheduler.machine.epochs)
    story.simulation.go_on()
    assert world.run(LONG_S, lambda: cluster.scheduler.machine.placement.run)
