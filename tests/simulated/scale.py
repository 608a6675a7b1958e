"""A large cluster that loses a worker: `python -m tests.simulated.scale 1024` has 16,384 ranks.

With `--ten-jobs` after the number, it has ten jobs and no fault.
"""

import random
import sys

from tests.checker.judge import Load, judge
from tests.checker.records import Record
from tests.simulated import users
from tests.simulated.scenario import Cluster
from tests.simulated.world import World

RANKS_PER_WORKER = 16
NAMES = ("change", "chunked", "total")
STEPS = 10


def measure(workers):
    """Checks every answer, and returns the scheduler's load over the steps before the loss."""
    size, world = RANKS_PER_WORKER * workers, World(random.Random(workers), delay_s=0.0005)
    cluster = Cluster(world, workers)
    simulation = users.Simulation(world, size, period_s=1.0)
    submitter = cluster.submit(100, size, NAMES)
    assert world.run(20, lambda: submitter.done and simulation.nodes[-1].machine.admitted)
    readers = cluster.read(100, NAMES)
    simulation.last_step = STEPS
    simulation.start()
    world.run(2)
    scheduler, timed = cluster.scheduler, STEPS - 5
    scheduler.messages = scheduler.bytes = 0
    world.run(timed)
    load = Load(size, workers, scheduler.messages / timed, scheduler.bytes / timed)
    world.run(0.25)
    world.kill(cluster.workers[workers // 2])
    assert world.run(20, lambda: all(reader.done for reader in readers) and all(simulation.closed))
    record = Record(simulation.logs(), [reader.reading for reader in readers])
    assert judge(record, users.models(size, list(range(STEPS)))) == []
    assert {log.closed.accepted for log in record.ranks} == {STEPS}
    return load


def measure_ten_jobs(workers):
    """The scheduler's load with ten jobs on three levels, at a step every 5 s."""
    size, world = RANKS_PER_WORKER * workers, World(random.Random(workers), delay_s=0.0005)
    cluster, period_s, timed = Cluster(world, workers), 5.0, 3
    simulation = users.Simulation(world, size, period_s, spread=0.02)
    submitters = [cluster.submit(100 * (1 + n), size, ("total",), priority=n % 3) for n in range(10)]
    assert world.run(30, lambda: all(s.done for s in submitters) and simulation.nodes[-1].machine.admitted)
    simulation.start()
    world.run(1.5 * period_s)
    scheduler = cluster.scheduler
    scheduler.messages = scheduler.bytes = 0
    world.run(timed * period_s)
    cursors = scheduler.machine.registry.admission.run_state.cursors
    assert [cursor.watermark.step for cursor in cursors.values()] == [simulation.position] * 10
    return Load(size, workers, scheduler.messages / timed, scheduler.bytes / timed)


if __name__ == "__main__":
    print((measure_ten_jobs if "--ten-jobs" in sys.argv else measure)(int(sys.argv[1])))
