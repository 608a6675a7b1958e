"""A lost scheduler is replaced with nobody there, and a healthy one is left alone."""

from itertools import permutations
from unittest import mock

import pytest

from tailrace.scheduler.flow.admission import Admission
from tailrace.scheduler.leadership.heartbeats import Heartbeats
from tailrace.scheduler.leadership.stand_in import StandIn
from tailrace.scheduler.recovery.suspect_jobs import CRASHES_BEFORE_SETTING_ASIDE, SET_ASIDE
from tailrace.scheduler.state_machine import Running
from tests.simulated.recovery.test_links import has_longer_timeouts
from tests.simulated.recovery.test_takeover import flows, on_machine, serving
from tests.simulated.scenario import LONG_S
from tests.simulated.story import SIZE, Story
from tests.simulated.unattended import WAYS, befall
from tests.simulated.users import Simulation
from tests.simulated.world import both_ways


def leader(story):
    return story.cluster.scheduler.machine.leader


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize(("machines", "with_workers"), [(1, False), (2, True), (3, True)])
def test_no_step_is_skipped_and_no_result_is_over_four_seconds_late(way, machines, with_workers):
    story = Story(workers=2 * machines, machines=machines, period_s=1.0, has_stand_ins=True)
    world, cluster = story.world, story.cluster
    undo = befall(world, [cluster.scheduler, *on_machine(cluster, 0) * with_workers], way)
    world.run(0.1)
    assert flows(story, 4)
    world.run(20)
    assert leader(story).is_stand_in
    assert {got.status for got in story.results[3:]} == {"ok"}
    undo()
    world.run(15)
    assert cluster.is_repaired()
    assert leader(story).is_stand_in == (way in ("crash", "power"))
    assert story.finish() == []
    assert not cluster.scheduler.machine.registry.admission.run_state.schedule.aborted


@pytest.mark.parametrize("way", WAYS)
def test_a_scheduler_that_is_lost_before_its_first_heartbeat_is_replaced(way):
    with mock.patch.object(Heartbeats, "watch"):
        story = Story(has_stand_ins=True)
        befall(story.world, [story.cluster.scheduler], way)
    assert story.world.run(10, lambda: leader(story).is_stand_in)
    assert flows(story, 4)
    assert story.finish() == []


@pytest.mark.parametrize("way", WAYS)
def test_the_other_of_two_machines_does_not_take_the_cluster_with_it(way):
    story = Story(has_stand_ins=True)
    befall(story.world, story.cluster.workers[1:], way)
    story.world.run(LONG_S)
    assert serving(story.cluster) == {"worker0"}
    assert not leader(story).is_stand_in
    assert story.finish() == []


def test_a_stand_in_claims_nothing_once_its_worker_hears_the_scheduler_again():
    """The scheduler hangs up on a host and dials it again, as it does if that is evicted and returns.

    The other worker, which would say that the scheduler lives, is out of the stand-in's reach.
    """
    story = Story(has_stand_ins=True)
    world, (host, other) = story.world, story.cluster.workers
    world.run(2)
    (heartbeats,) = story.cluster.scheduler.kept
    world.cuts |= both_ways([node for node in host.kept if isinstance(node.machine, StandIn)], [other])
    heartbeats.machine.hangup(heartbeats.machine._links.pop(host.machine.member.address))
    world.flush_soon(heartbeats)
    assert not world.run(5, lambda: leader(story).is_stand_in)


@pytest.mark.parametrize("machine", [0, 1])
@pytest.mark.parametrize("has_scheduler", [False, True])
def test_one_of_two_machines_that_sends_but_hears_nothing_costs_no_step(machine, has_scheduler):
    """Its accusation has the other machine's workers sealed before they have missed a heartbeat."""
    story = Story(workers=4, machines=2, period_s=1.0, has_stand_ins=True)
    world, cluster = story.world, story.cluster
    deaf = [*on_machine(cluster, machine), *[cluster.scheduler] * has_scheduler]
    cuts = both_ways(deaf, set(world.nodes.values()) - {*deaf, world.files})
    world.cuts |= {(sender, receiver) for sender, receiver in cuts if receiver in deaf}
    world.run(1.5)
    world.cuts |= cuts  # TCP stops sending when nothing is acknowledged.
    assert flows(story, 5)
    world.run(20)
    assert {got.status for got in story.results[3:]} == {"ok"}
    world.heal(cuts)
    assert world.run(15, cluster.is_repaired)
    assert story.finish() == []


def commits_within(story, limit_s):
    """Unlike `flows`, this leaves out the simulated reader, which has a timeout of its own."""
    position = story.simulation.position

    def has_committed():
        cursor = story.cluster.scheduler.machine.registry.admission.run_state.cursors.get(100)
        return cursor and cursor.watermark.step > position + 1

    return story.world.run(limit_s, has_committed)


def led_by_a_stand_in():
    """Returns a story, the worker that keeps its leader, and another that keeps a stand-in."""
    story = Story(workers=4, has_stand_ins=True)
    story.world.run(1)
    story.world.kill(story.cluster.scheduler)
    story.world.run(3)
    hosts = story.cluster.scheduler.machine.log.latest.roster.stand_in_hosts
    own, other, _ = sorted(hosts, key=lambda host: host.stand_in != leader(story).address)
    return story, story.world.nodes[own.address], story.world.nodes[other.address]


@pytest.mark.parametrize("calm_s", [0, 0.1, 0.2, 0.3])
@pytest.mark.parametrize(("way", "limit_s"), [("crash", 0.7), ("power", 2.2)])
def test_the_loss_of_the_leaders_machine_costs_no_longer_than_anothers(way, limit_s, calm_s):
    story, own, _ = led_by_a_stand_in()
    story.world.run(calm_s)
    befall(story.world, [own], way)
    assert commits_within(story, limit_s)


def test_a_cut_that_has_healed_does_not_delay_the_next_takeover():
    story, own, other = led_by_a_stand_in()
    undo = befall(story.world, [other], "cut")
    story.world.run(7)
    undo()
    story.world.run(5)
    assert not has_longer_timeouts(story)
    befall(story.world, [own], "power")
    assert commits_within(story, 2.2)


def test_a_stand_in_that_alone_misses_the_scheduler_leaves_it_alone():
    story = Story(workers=3, has_stand_ins=True)
    other = next(node for node in story.cluster.workers if node is not story.primary(0))
    story.world.cuts |= both_ways([story.cluster.scheduler], [other])
    story.world.run(20)
    assert story.cluster.scheduler.machine is story.scheduler


def test_stand_ins_replace_each_other_and_give_way_to_a_scheduler_that_somebody_starts():
    story = Story(has_stand_ins=True)
    for _ in range(8):
        story.world.kill(story.cluster.scheduler)
        story.world.run(0.5)
        assert story.world.run(10, lambda: story.cluster.scheduler.alive and story.cluster.is_repaired())
        story.world.run(0.5)
    story.cluster.restart_scheduler()
    story.world.run(20)
    assert not leader(story).is_stand_in
    assert story.finish() == []


@pytest.mark.parametrize("calm_s", [2, 2.05, 2.1, 2.2])
def test_accepted_steps_are_published_although_every_rank_was_on_the_schedulers_machine(calm_s):
    story = Story(waits=True, has_stand_ins=True)
    world, simulation = story.world, story.simulation
    world.task_s = 0.5
    world.run(calm_s)
    by_rank = [{put.step for put in log.puts if put.final == "accepted"} for log in simulation.logs()]
    accepted = set.intersection(*by_rank)
    assert max(accepted) > story.results[-1].step
    reboot = befall(world, [story.cluster.scheduler, story.cluster.workers[0], *simulation.nodes], "power")
    assert world.run(LONG_S, lambda: accepted <= {got.step for got in story.results if got.status == "ok"})
    reboot()  # Only this shows that the ranks are dead, and that a partly accepted step is lost.
    assert world.run(LONG_S, lambda: set.union(*by_rank) <= {got.step for got in story.results})


@pytest.mark.parametrize("last", [0, 3], ids=["with a stand-in", "without"])
@pytest.mark.parametrize("way", ["pause", "cut"])
def test_the_last_machine_takes_over_if_the_scheduler_falls_silent_with_all_others(way, last):
    story = Story(workers=4, period_s=1.0, has_stand_ins=True)
    world, cluster = story.world, story.cluster
    lost = [cluster.scheduler, *(node for node in cluster.workers if node is not cluster.workers[last])]
    undo = befall(world, lost, way)
    world.cuts |= (without_files := both_ways(lost, [world.files]))
    assert world.run(45, lambda: serving(cluster) == {f"worker{last}"})
    assert world.run(15, lambda: cluster.scheduler.machine.registry.admission.run_state.awaits_workers)
    reader = story.submit(200, "peak")
    assert world.run(30, lambda: any(got.status == "ok" for got in reader.reading.results))
    undo()
    world.heal(without_files)
    assert world.run(60, cluster.is_repaired)
    assert flows(story, 30) and {got.status for got in story.results} <= {"ok", "skipped"}


def test_machines_that_reach_only_the_ranks_and_the_log_do_not_depose_each_other_for_ever():
    story = Story(workers=4, period_s=1.0, has_stand_ins=True)
    world, cluster = story.world, story.cluster
    befall(world, [cluster.scheduler], "power")
    world.cuts |= set(permutations(cluster.workers, 2))
    assert world.run(45, lambda: len(serving(cluster)) == 1)
    first = leader(story)
    assert not world.run(60, lambda: leader(story) != first)


def test_a_machine_that_is_cut_off_with_ranks_leaves_the_cluster_to_the_others():
    story = Story(workers=4, period_s=1.0, has_stand_ins=True)
    world, side = story.world, [story.cluster.workers[3], *story.simulation.nodes[2:]]
    world.cuts |= both_ways(side, set(world.nodes.values()) - {*side, world.files})
    assert not world.run(60, lambda: leader(story).is_stand_in)


def test_a_takeover_waits_for_a_stalled_file_system():
    story = Story(has_stand_ins=True)
    story.world.files.paused = True
    story.world.kill(story.cluster.scheduler)
    assert not story.world.run(20, lambda: story.cluster.scheduler.alive)
    story.world.files.paused = False
    assert flows(story, 4)
    assert story.finish() == []


def test_a_busy_scheduler_is_replaced_only_after_a_minute():
    story = Story(has_stand_ins=True)
    (heartbeats,) = (node for node in story.cluster.scheduler.kept if isinstance(node.machine, Heartbeats))
    heartbeats.process, story.cluster.scheduler.paused = story.cluster.workers[0], True
    assert not story.world.run(55, lambda: leader(story).is_stand_in)
    assert story.world.run(10, lambda: leader(story).is_stand_in)


@pytest.mark.parametrize("deadly", [200, 300])
def test_a_job_that_kills_each_scheduler_is_set_aside_and_the_others_go_on(deadly):
    story = Story(workers=3, has_stand_ins=True)
    world, cluster, install = story.world, story.cluster, Admission.install
    for job in (200, 300):
        story.submit(job, "corner")

    def crash_over_the_job(admission, placement, budget):
        if deadly in budget.reservations.demand.pipelines:
            world.kill(cluster.scheduler)
        return install(admission, placement, budget)

    with mock.patch.object(Admission, "install", crash_over_the_job):
        story.scheduler.seal()
        world.run(LONG_S)
    assert cluster.scheduler.machine.registry.specs.keys() == {100, 200, 300} - {deadly}
    assert flows(story, 5) and story.finish() == []


@pytest.mark.parametrize("then", ["a scheduler is started", "the next run comes"])
def test_a_job_that_is_set_aside_loses_no_accepted_step(then):
    story = Story(workers=4, has_stand_ins=True, waits=True)
    world, cluster = story.world, story.cluster
    world.hung.add(100)
    world.run(2)
    with mock.patch.object(Admission, "absorb"):  # So no scheduler gets the cluster running.
        for _ in range(CRASHES_BEFORE_SETTING_ASIDE):
            world.kill(victim := cluster.scheduler)
            assert world.run(LONG_S, lambda victim=victim: cluster.scheduler is not victim)
            world.run(0.5)
    assert world.run(LONG_S, cluster.is_repaired)
    assert not cluster.scheduler.machine.registry.specs
    if then == "a scheduler is started":
        world.hung.clear()
        assert world.run(LONG_S, lambda: story.results[-1].reason == SET_ASIDE)
        cluster.restart_scheduler()
        assert flows(story, LONG_S)
    else:
        story.simulation.last_step = story.simulation.position + 3
        following = Simulation(world, SIZE, 0.2, name="next")
        assert world.run(LONG_S, lambda: following.nodes[0].machine.connected)
        world.hung.clear()
    assert story.finish() == []


@pytest.mark.parametrize(
    "recovers_first",
    [
        False,
        pytest.param(True, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 4527")),
    ],
)
def test_a_job_does_not_go_on_killing_schedulers_for_ever(recovers_first):
    story = Story(workers=3, has_stand_ins=True)
    world, cluster = story.world, story.cluster
    story.submit(200, "corner")

    def crash_over_the_job(node):
        if node is not cluster.scheduler or not node.alive or not isinstance(node.machine.phase, Running):
            return
        has_job = 200 in node.machine.registry.specs
        has_recovered = cluster.is_repaired() and not node.machine.log.latest.crashes
        if has_job and (has_recovered or not recovers_first):
            world.kill(node)

    world.check = crash_over_the_job
    world.run(LONG_S)
    survivor = cluster.scheduler
    world.run(10)
    assert survivor.alive


@pytest.mark.parametrize(
    "is_between_runs",
    [
        False,
        pytest.param(True, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 9002")),
    ],
)
def test_a_cluster_that_reaches_only_the_log_leaves_the_lead_to_its_replacement(is_between_runs):
    story = Story(workers=3, has_stand_ins=True)
    world, cluster = story.world, story.cluster
    if is_between_runs:
        story.finish()
        story.simulation = Simulation(world, SIZE, 0.2, name="next")
        story.simulation.start()
    old = [cluster.scheduler, *cluster.workers]
    world.cuts |= both_ways(old, story.simulation.nodes)
    world.run(20)
    cluster.restart_scheduler(lost_timeout_ticks=160)
    cluster.add_worker()
    world.cuts |= both_ways(old, [started := cluster.scheduler, cluster.workers[-1]])
    assert world.run(LONG_S, lambda: started.machine.placement.run)


def test_that_cluster_takes_the_lead_back_if_it_is_the_one_that_the_ranks_reach_again():
    story = Story(workers=3, has_stand_ins=True)
    world, cluster = story.world, story.cluster
    old = [cluster.scheduler, *cluster.workers]
    world.cuts |= (from_ranks := both_ways(old, story.simulation.nodes))
    world.run(20)
    cluster.restart_scheduler()
    world.cuts |= both_ways([started := cluster.scheduler], [*old, *story.simulation.nodes])
    assert not world.run(30, lambda: cluster.scheduler is not started)
    world.heal(from_ranks)
    assert world.run(30, lambda: cluster.scheduler is not started)
    assert story.finish() == []
