"""Another program than the one that submits a job finds it by its name."""

import random
from itertools import count

import pytest

from tailrace.errors import ClusterError
from tests.simulated.campaign import LENGTH, WorldWithHelpers
from tests.simulated.programs import Programs
from tests.simulated.redistribution import MovingRun
from tests.simulated.scenario import Cluster
from tests.simulated.world import both_ways

TAKEN_FOR_GONE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 8026")


def total(arrays):
    return {"total": arrays["x"].sum(axis=1)}


@pytest.mark.parametrize("is_scheduler_lost", [False, pytest.param(True, marks=TAKEN_FOR_GONE)])
def test_a_job_that_is_found_before_its_submit_is_confirmed_can_be_read(is_scheduler_lost):
    world = WorldWithHelpers(random.Random(0), 0.0005, 0.002)
    cluster, programs, seen = Cluster(world, 2), Programs(world), []
    cuts = both_ways([cluster.scheduler], cluster.workers)

    def read():
        client = programs.connect(200)
        programs.wait_until(lambda: cluster.scheduler.machine.placement.job_versions())
        job = client.job("edge")
        seen.append("found")
        try:
            seen.append(next(job.results("total")).status)
        except ClusterError as error:
            seen.append(str(error))

    def submit():
        client = programs.connect(200)
        world.cuts |= cuts
        client.submit(total, "edge")

    with programs.running(count(5000, 1000)):
        world.run(3)
        programs.start(read)
        programs.start(submit)
        world.run(1, lambda: seen)
        (submitter := world.nodes["client1"]).paused = True
        if is_scheduler_lost:
            world.kill(cluster.scheduler)
            cluster.restart_scheduler()
        else:
            world.heal(cuts)
        world.run(5)
        world.resume(submitter)
        MovingRun(world, "run", 0, 0.1, edges=[0, LENGTH]).step(waits=True)
        world.run(30, lambda: len(seen) > 1)
    assert seen == ["found", "ok"]
