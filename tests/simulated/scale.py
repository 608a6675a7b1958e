"""A large cluster that loses a worker: `python -m tests.simulated.scale 1024` has 16,384 ranks."""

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


if __name__ == "__main__":
    print(measure(int(sys.argv[1])))
