"""A run whose ranks all close is not called aborted, though they do so amid a fault."""

import pytest

from tests.simulated.story import SIZE, Story


def close_and_exit(story):
    world = story.world
    for node in story.simulation.nodes:
        node.machine.close()
    leaving = list(story.simulation.nodes)
    while leaving:
        assert world.run(60, lambda: any(node.machine.is_closed(firm=False) for node in leaving))
        for node in [node for node in leaving if node.machine.is_closed(firm=False)]:
            leaving.remove(node)
            node.machine.leave_now()
            world.flush(node)
            world.after(0.05, world.kill, node)


@pytest.mark.parametrize("delay_s", [0, 8])
@pytest.mark.parametrize("workers", [2, 4])
def test_ranks_with_nothing_pending_close_while_a_new_scheduler_waits_for_a_lost_machine(workers, delay_s):
    story = Story(workers=workers, machines=2)
    world, cluster = story.world, story.cluster
    story.simulation.halted = set(range(SIZE))
    world.run(2)
    for node in (cluster.scheduler, *cluster.workers[::2]):
        world.lose_power(node)
    cluster.restart_scheduler()
    links = [node.machine.session.links for node in story.simulation.nodes]
    assert world.run(60, lambda: all(link.epoch > story.scheduler.placement.epoch for link in links))
    world.run(delay_s)
    close_and_exit(story)
    story.scheduler = cluster.scheduler.machine
    assert world.run(120, lambda: story.scheduler.registry.admission.run_state.has_ended)
    assert not story.aborted


@pytest.mark.parametrize(("cut_s", "ending"), [(5, "closed"), (20, "unconfirmed")])
def test_ranks_with_nothing_pending_close_while_they_reach_only_the_scheduler(cut_s, ending):
    story = Story()
    world = story.world
    story.simulation.halted = set(range(SIZE))
    world.run(2)
    for node in story.simulation.nodes:
        story.cut_off(node)
    world.after(cut_s, world.heal, set(world.cuts))
    close_and_exit(story)
    world.run(0.1)
    for end in [end for worker in story.cluster.workers for end in worker.ends.values()]:
        if (end.other.node, end.node) in world.cuts:  # What a rank has sent into the cut dies with it.
            world.reset(end)
    world.run(120, lambda: story.scheduler.registry.admission.run_state.has_ended)
    assert story.scheduler.registry.admission.run_state.has_ended
    assert story.scheduler.registry.admission.run_state.schedule.aborted.ending == ending
