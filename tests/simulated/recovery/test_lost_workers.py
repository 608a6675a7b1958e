"""What a worker that is gone for good may cost the others."""

import pytest

from tailrace.scheduler.jobs.resumption import RETAINED_FENCES
from tests.checker.records import Excuses
from tests.simulated.recovery.test_leaving import assert_results_kept, end_the_run, retire
from tests.simulated.scenario import LONG_S
from tests.simulated.story import SIZE, Story
from tests.simulated.users import Simulation
from tests.simulated.world import both_ways


def test_workers_stop_after_the_run_although_another_is_silent_for_good():
    story = Story(workers=3)
    *leaving, lost = story.cluster.workers
    story.world.kill(lost, silently=True)
    end_the_run(story)
    assert story.world.run(LONG_S, retire(story, leaving))


def cut_off_amid_a_leave(story, leaving):
    """Cuts off the scheduler and the second machine. Only the leaving worker still hears that scheduler."""
    world, cluster = story.world, story.cluster
    inside = [cluster.scheduler, *cluster.workers[1::2]]
    outside = set(world.nodes.values()).difference(inside)
    world.cuts |= both_ways(inside, outside) - both_ways([leaving], [cluster.scheduler])
    cluster.retire(leaving)
    world.run(0.3)
    return inside


def take_over_from(story, dying):
    for node in dying:
        story.world.kill(node)
    story.world.heal(set(story.world.cuts))
    story.cluster.restart_scheduler()
    story.world.run(30)


@pytest.mark.parametrize("goes_on_s", [0, 5, LONG_S])
def test_a_machine_that_is_cut_off_amid_a_leave_and_dies_forfeits_nothing(goes_on_s):
    """If that machine went on, it would take both copies of everything, and let the leaving worker go."""
    story = Story(workers=4, machines=2)
    dying = cut_off_amid_a_leave(story, story.cluster.workers[0])
    story.world.run(goes_on_s)
    take_over_from(story, dying)
    assert story.finish() == []
    assert_results_kept(story)


def test_nor_does_it_while_a_rank_is_paused():
    story = Story(workers=4, machines=2)
    dying = cut_off_amid_a_leave(story, story.cluster.workers[0])
    story.world.run(3)
    rank = story.simulation.nodes[1]
    rank.paused = True
    story.world.after(25, story.world.resume, rank)
    take_over_from(story, dying)
    assert story.finish() == []
    assert_results_kept(story)


def test_the_state_is_forfeited_if_that_machine_reached_a_rank_and_went_on():
    story = Story(workers=4, machines=2)
    dying = cut_off_amid_a_leave(story, story.cluster.workers[0])
    story.world.run(3)
    story.world.heal(both_ways(dying, [story.simulation.nodes[0], story.world.files]))
    assert story.world.run(20, lambda: story.scheduler.placement.benched)
    story.world.run(1)
    take_over_from(story, dying)
    assert story.cluster.scheduler.machine.placement.pipelines()[100].forfeited


def test_such_a_machine_forfeits_nothing_although_a_rank_has_died():
    story = Story(workers=4, machines=2)
    dying = cut_off_amid_a_leave(story, story.cluster.workers[0])
    story.world.run(3)
    take_over_from(story, [*dying, story.simulation.nodes[1]])
    assert not story.cluster.scheduler.machine.placement.pipelines()[100].forfeited


def goes_on(story, reader, within_s=40):
    """Whether the analysis gets to use ten steps in a row."""
    position, results = story.simulation.position, reader.reading.results
    return story.world.run(
        within_s, lambda: sum(got.status == "ok" and got.step > position for got in results[-10:]) == 10
    )


def pause(story, places):
    nodes = [story.world.nodes[story.scheduler.placement.members[place].address] for place in places]
    for node in nodes:
        node.paused = True
    return nodes


def with_a_silent_pair(pair):
    """Job 100 has state on every worker. Returns the paused workers, and the reader of a job without any."""
    story = Story(workers=6, analysis="chunked", period_s=0.5)
    other, placement = story.submit(200, "corner"), story.scheduler.placement
    story.world.run(2)
    own, others = (placement.pipelines()[job].coordinators for job in (100, 200))
    holders = (placement.holders(rank) for rank in range(1, SIZE))
    of_state = next(places for places in holders if {*places} not in ({*own}, {*others}))
    return story, pause(story, own if pair == "coordinators" else of_state), other


@pytest.mark.parametrize("returning", [1, 2])
@pytest.mark.parametrize("pair", ["holders of a state", "coordinators"])
def test_only_the_analysis_that_needs_two_silent_workers_waits_and_it_loses_nothing(pair, returning):
    story, silent, other = with_a_silent_pair(pair)
    story.world.run(LONG_S)
    seen = len(story.results)
    for _ in range(RETAINED_FENCES + 1):
        story.scheduler.seal()
        story.world.run(1.5)
    assert goes_on(story, other, 10)
    assert len(story.results) == seen
    for node in silent[:returning]:
        story.world.resume(node)
    story.world.after(10, story.world.resume, silent[-1])
    assert goes_on(story, story.reader)
    assert any("waiting for workers" in got.reason for got in story.results)
    assert {got.status for got in story.results} == {"ok", "skipped"}
    (late,) = story.cluster.read(100, ("chunked",), "late")
    story.world.run(2)
    assert [got.value for got in late.reading.results[:seen]] == [got.value for got in story.results[:seen]]
    assert story.finish(other, excuses=Excuses(suspended=frozenset(["chunked"]))) == []


def beside_a_job_without_state(has_stand_ins):
    """Returns the story, that job's reader, and its coordinator. Job 100 has state on every worker."""
    story = Story(workers=6, analysis="chunked", period_s=0.5, has_stand_ins=has_stand_ins)
    world, other = story.world, story.submit(200, "corner")
    world.run(2)
    placement = story.scheduler.placement
    beside = world.nodes[placement.members[placement.pipelines()[200].coordinators[0]].address]
    return story, other, beside


@pytest.mark.parametrize("has_stand_ins", [True, False])
def test_a_last_machine_goes_on_once_stand_ins_or_refusals_show_that_it_is_not_cut_off(has_stand_ins):
    story, other, last = beside_a_job_without_state(has_stand_ins)
    lost = [node for node in story.cluster.workers if node is not last]
    for node in lost:
        story.world.lose_power(node)
    story.world.run(2 * LONG_S)  # By then the waiting analysis has filled its priority's window.
    assert goes_on(story, other, 20) == has_stand_ins
    for node in lost:
        node.powered = True
    assert goes_on(story, other)


@pytest.mark.parametrize("has_stand_ins", [True, False])
def test_equals_get_the_same_steps_while_the_schedulers_machine_reaches_only_the_ranks(has_stand_ins):
    story, other, beside = beside_a_job_without_state(has_stand_ins)
    world = story.world
    cuts = both_ways([story.cluster.scheduler, beside], set(story.cluster.workers) - {beside})
    world.cuts |= cuts
    world.run(LONG_S)
    world.heal(cuts)
    world.run(15)
    assert story.finish(other) == []


@pytest.mark.parametrize("pair", ["holders of a state", "coordinators"])
def test_that_analysis_starts_afresh_once_the_two_are_known_to_be_dead(pair):
    story, silent, _ = with_a_silent_pair(pair)
    story.world.run(10)
    for node in silent:
        story.world.kill(node)
    assert goes_on(story, story.reader)


@pytest.mark.parametrize("survivors", [0, 1])
def test_new_workers_serve_new_jobs_and_the_next_run_after_the_others_have_lost_power(survivors):
    story = Story(workers=4, analysis="chunked")
    world = story.world
    for node in story.cluster.workers[survivors:]:
        world.lose_power(node)
    world.run(5)
    for _ in range(2):
        story.cluster.add_worker()
    world.run(20)
    assert goes_on(story, story.submit(200, "total"))
    story.simulation.last_step = story.simulation.position + 1
    story.simulation = following = Simulation(world, SIZE, 0.2, name="second")
    assert world.run(LONG_S, lambda: all(node.machine.session for node in following.nodes))
    following.start()
    assert goes_on(story, story.submit(300, "total"))
    assert "lost" not in {got.status for got in story.results}
