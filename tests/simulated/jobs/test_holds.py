"""When the scheduler takes a stream's reader for gone."""

import random
from itertools import count

import pytest

from tailrace.errors import ClusterError
from tailrace.protocol.state_machine import TICK_S
from tailrace.scheduler.jobs.holds import STREAM_HOLD_TICKS
from tests.simulated.campaign import LENGTH, WorldWithHelpers
from tests.simulated.programs import Programs
from tests.simulated.redistribution import MovingRun
from tests.simulated.scenario import Cluster
from tests.simulated.world import both_ways


def read(programs, seen):
    client = programs.connect(200)
    try:
        with client.stream({"x": client.arrays()["x"]}) as steps:
            for result in steps:
                seen.append(result.step)
    except ClusterError as error:
        seen.append("ended early" if "ended early" in str(error) else error)


@pytest.mark.parametrize(("victim", "expected"), [("scheduler", [0, 1]), ("client0", [0, "ended early"])])
def test_a_long_cut_ends_a_stream_only_if_it_was_the_reader_that_was_cut_off(victim, expected):
    world = WorldWithHelpers(random.Random(0), 0.0005, 0.002)
    Cluster(world, 2, has_stand_ins=False)
    programs, seen = Programs(world), []
    run = MovingRun(world, "run", 0, 0.1, edges=[0, LENGTH])

    with programs.running(count(5000, 1000)):
        programs.start(read, programs, seen)
        run.step(waits=True)
        assert world.run(30, lambda: seen)
        cuts = world.wall_off([world.nodes[victim]])
        world.run(1.2 * STREAM_HOLD_TICKS * TICK_S)
        # The reader is away as the cut ends, so the first workers that serve again have not heard from it.
        brief_cuts = world.wall_off([world.nodes["client0"]])
        world.run(4)
        world.heal(cuts - brief_cuts)
        world.run(4)
        world.heal(brief_cuts)
        world.run(5)
        run.step(waits=victim == "scheduler")
        world.run(30, lambda: len(seen) > 1)
    assert seen == expected


@pytest.mark.parametrize(("outside", "expected"), [("the ranks", [0, 1]), ("no rank", [0, "ended early"])])
def test_a_side_that_hears_no_rank_takes_no_reader_among_its_silent_workers_for_gone(outside, expected):
    """The reader and one of three workers are cut off from the scheduler, which goes on with the others."""
    world = WorldWithHelpers(random.Random(0), 0.0005, 0.002)
    cluster, programs, seen = Cluster(world, 3, has_stand_ins=False), Programs(world), []
    run = MovingRun(world, "run", 0, 0.1, edges=[0, LENGTH])
    with programs.running(count(5000, 1000)):
        programs.start(read, programs, seen)
        run.step(waits=True)
        assert world.run(30, lambda: seen)
        far = [world.nodes["client0"], cluster.workers[-1], *run.nodes * (outside == "the ranks")]
        near = [node for node in world.nodes.values() if node not in far and node is not world.files]
        world.cuts |= (cuts := both_ways(far, [node for node in near if node.host not in far]))
        world.run(2 * STREAM_HOLD_TICKS * TICK_S)
        assert len(cluster.scheduler.machine.placement.members) == 2
        world.heal(cuts)
        world.run(15)
        run.step(waits=outside == "the ranks")
        world.run(30, lambda: len(seen) > 1)
    assert seen == expected
