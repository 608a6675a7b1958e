"""Second copies lie on another machine, and the status is `healthy` only while they do."""

from functools import partial

import pytest

from tailrace.client.status.survey import degradation_of, state_of
from tailrace.protocol.wire.messages import Kind, Probe
from tailrace.scheduler.flow.ledger import Ledger
from tests.simulated.campaign import Campaign, Run
from tests.simulated.invariants import Invariants
from tests.simulated.jobs.test_neighbours import data_room
from tests.simulated.scenario import MACHINE_BYTES, Cluster
from tests.simulated.story import SIZE, Story
from tests.simulated.world import both_ways

LARGE_ROOM_BYTES = 10_000


def status(story):
    """The state and the degradation, as a client would put them together from the workers' answers."""
    placement = story.scheduler.placement
    stores = [story.world.nodes[member.address].machine for member in placement.members]
    run_state = stores[placement.root].view.run_state
    stats = [store._stats(Probe()) for store in stores]
    return state_of(placement, stats, run_state), degradation_of(placement, run_state)


def test_a_benched_machine_degrades_the_cluster_and_returns_as_soon_as_its_cut_heals():
    story = Story(workers=4, machines=2)
    workers = story.cluster.workers
    cuts = both_ways(workers[::2], workers[1::2])
    story.world.cuts |= cuts
    story.world.run(25)
    assert status(story) == (
        "degraded",
        "both copies of some data lie on one machine, because the other machines' workers are benched",
    )
    story.world.heal(cuts)
    assert story.world.run(3, story.cluster.is_repaired)
    assert story.world.run(1, lambda: status(story)[0] != "recovering")
    assert status(story)[1] == ""
    for node in workers[::2]:
        story.world.kill(node)
    assert story.finish() == []


@pytest.mark.parametrize(("workers", "machines"), [(2, 2), (4, 2), (2, 1)])
@pytest.mark.parametrize("pause_s", [1.7, 2.5])
@pytest.mark.parametrize("is_cut", [False, True])
def test_workers_that_the_second_copies_need_return_soon_after_each_of_many_pauses(
    workers, machines, pause_s, is_cut
):
    story = Story(workers=workers, machines=machines)
    world, paused = story.world, story.cluster.workers[1::2]
    cuts = both_ways(paused, set(world.nodes.values()).difference(paused)) if is_cut else set()
    for _ in range(3):
        world.cuts |= cuts
        for node in paused:
            node.paused = not is_cut
        world.run(pause_s)
        world.heal(cuts)
        for node in paused:
            world.resume(node)
        world.run(1)
        assert world.run(4, story.cluster.is_repaired)
        world.run(2)
    assert story.finish() == []


def test_a_long_time_on_the_bench_ends_once_the_second_copies_need_that_worker():
    story = Story(workers=3, machines=3)
    world, (_, lost, paused) = story.world, story.cluster.workers
    for _ in range(3):
        assert world.run(15, lambda: len(story.scheduler.placement.members) == 3)
        world.run(2)
        paused.paused = True
        world.run(3)
        world.resume(paused)
    world.run(5)
    assert (len(story.scheduler.placement.members), len(story.scheduler.membership.workers)) == (2, 3)
    world.kill(lost)
    world.run(3)
    assert status(story) == ("healthy", "")
    assert story.finish() == []


def test_a_time_on_the_bench_is_short_if_the_other_machine_is_too_small_for_the_copies():
    story = Story(workers=2, machines=1)
    story.cluster.add_worker(130 << 20, "small")
    story.cluster.add_worker(machine="paused")
    world, paused = story.world, story.cluster.workers[-1]
    assert world.run(5, lambda: len(story.scheduler.placement.members) == 4)
    story.cluster.submit(200, SIZE, ("chunked", "change", "rare", "corner", "recent", "peaks"))
    for _ in range(3):
        assert world.run(15, lambda: len(story.scheduler.placement.members) == 4)
        world.run(2)
        assert status(story)[1] == ""
        paused.paused = True
        world.run(3)
        world.resume(paused)
    assert world.run(8, lambda: len(story.scheduler.placement.members) == 4)


def test_a_hung_analysis_does_not_keep_a_paused_machine_on_the_bench():
    story = Story(workers=2, machines=2)
    world, paused = story.world, story.cluster.workers[1]
    world.hung.add(100)
    world.run(30)
    for _ in range(3):
        paused.paused = True
        world.run(2.5)
        world.resume(paused)
        assert world.run(5, lambda: len(story.scheduler.placement.members) == 2)
        world.run(2)


def test_the_cluster_is_recovering_until_the_second_copies_are_made_again():
    story = Story(workers=3, waits=True)
    story.world.hung.add(100)
    story.world.run(1)
    story.world.copy_s = 1.0
    epochs = story.scheduler.epochs
    story.world.kill(story.primary(0))
    assert story.world.run(1, lambda: story.scheduler.epochs > epochs)
    story.world.run(0.5)
    assert not all(node.machine._replicas.settled for node in story.cluster.live_workers())
    assert status(story)[0] == "recovering"
    assert story.world.run(60, lambda: status(story)[0] != "recovering")
    assert all(node.machine._replicas.settled for node in story.cluster.live_workers())


def test_a_worker_whose_data_was_copied_again_is_not_waited_for_by_the_next_scheduler():
    story = Story(workers=4)
    world, placement = story.world, story.scheduler.placement
    crashing, silent = (world.nodes[placement.members[w].address] for w in placement.pair(0))
    silent.paused = True
    world.run(10)
    assert status(story) == ("healthy", "")
    for node in (story.cluster.scheduler, crashing):
        world.kill(node)
    story.cluster.restart_scheduler()
    assert world.run(
        20,
        lambda: (
            story.cluster.scheduler.machine.registry.admission.run_state.complete
            and story.cluster.scheduler.machine.epochs
        ),
    )
    assert story.cluster.scheduler.machine.waiting_for == ""
    assert story.finish() == []


def test_copies_that_a_large_job_brought_together_move_apart_once_it_is_cancelled():
    story = Story(workers=2, machines=1)
    large_machine = list(story.cluster.workers)
    story.cluster.add_worker(130 << 20, "small")
    assert story.world.run(5, lambda: len(story.scheduler.placement.members) == 3)
    assert status(story)[1] == ""
    story.cluster.submit(200, SIZE, ("chunked", "change", "rare", "corner", "recent", "peaks"))
    story.world.run(5)
    assert status(story)[1].endswith("have too little memory")
    story.cancel(200)
    assert story.world.run(5, lambda: status(story) == ("healthy", ""))
    for node in large_machine:
        story.world.kill(node)
    assert story.finish() == []


def test_copies_that_a_large_job_brought_together_move_apart_once_it_has_ended_with_its_run():
    story = Story(workers=2, machines=1)
    large_machine = list(story.cluster.workers)
    story.cluster.add_worker(130 << 20, "small")
    assert story.world.run(5, lambda: len(story.scheduler.placement.members) == 3)
    story.cluster.submit(200, SIZE, ("chunked", "change", "rare", "corner", "recent", "peaks"))
    story.world.run(5)
    assert status(story)[1].endswith("have too little memory")
    assert story.finish() == []
    story.world.run(5)
    for node in large_machine:
        story.world.kill(node)
    (late,) = story.cluster.read(100, ("total",), "late")
    assert story.world.run(20, lambda: late.done)
    assert [got.value for got in late.reading.results] == [got.value for got in story.results]


@pytest.mark.parametrize(("divisor", "state"), [(100, "degraded"), (2, "healthy")])
def test_a_waiting_recipes_states_go_only_to_a_machine_that_has_room_for_them(monkeypatch, divisor, state):
    monkeypatch.setattr("tests.simulated.campaign.Cluster", partial(Cluster, machines=1))
    campaign = Campaign(0)
    world, campaign.scheduler = campaign.world, campaign.cluster.scheduler.machine
    campaign.propose()
    run = Run(world, "first", 0, 1.0)
    assert world.run(20, run.is_admitted)
    run.put()
    world.run(8)
    run.end(killed=False)
    assert world.run(20, lambda: campaign.placement.snapshots() and not campaign.placement.running())
    with data_room(50_000):
        campaign.cluster.add_worker(MACHINE_BYTES // divisor, "small")
        world.run(5)
    assert "small" in {member.machine for member in campaign.placement.members}
    assert status(campaign)[0] == state


def held_bytes(story):
    items = (item for node in story.cluster.workers for item in node.machine._replicas.items.items())
    return sum({key: len(item.payload) for key, item in items if key.kind is Kind.PIECE}.values())


def add_a_machine_beside_a_backlog(room_bytes, workers=2, hang_s=1.5):
    """An analysis hangs, and the ranks have yet to put most admitted steps. Returns the violations too."""
    story = Story(workers=workers, machines=1, waits=True)
    invariants = Invariants(story.cluster, story.simulation, storm=False, may_outgrow_cover=True)
    story.world.run(1.5 - hang_s)
    story.world.hung |= {100} if hang_s else set()
    story.world.run(hang_s)
    story.simulation.halted = set(range(SIZE))
    story.world.run(2)
    story.world.hung.add(100)
    story.cluster.add_worker(MACHINE_BYTES * room_bytes // LARGE_ROOM_BYTES, "small")
    assert story.world.run(10, lambda: len(story.scheduler.placement.members) == workers + 1)
    story.world.run(2)
    invariants.last_copies.check_machines()
    return story, invariants.violations


@pytest.mark.parametrize(("workers", "hang_s"), [(2, 1.5), (2, 0), (1, 1.5)])
def test_copies_stay_together_if_another_machine_lacks_room_only_for_the_coming_steps(workers, hang_s):
    with data_room(LARGE_ROOM_BYTES):
        story, violations = add_a_machine_beside_a_backlog(room_bytes := 2500, workers, hang_s)
        assert held_bytes(story) < room_bytes and violations == []
        assert status(story)[1].endswith("have too little memory")
        story.simulation.go_on()
        assert story.world.run(20, lambda: held_bytes(story) > room_bytes)


def _twice_the_backlog(ledger, run_state, backlog=Ledger.backlog):
    return 2 * backlog(ledger, run_state)


@pytest.mark.parametrize("is_planted", [False, True])
def test_the_check_of_machines_finds_a_plan_that_gives_up_too_soon(monkeypatch, is_planted):
    if is_planted:
        monkeypatch.setattr(Ledger, "backlog", _twice_the_backlog)
    with data_room(LARGE_ROOM_BYTES):
        story, violations = add_a_machine_beside_a_backlog(4500)
    assert status(story)[1].endswith("have too little memory") == is_planted
    assert {violation.promise for violation in violations} == ({"saved"} if is_planted else set())
