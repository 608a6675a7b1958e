"""The links of a coordinator whose pipeline carries state on every worker, as a `time_average` does.

The whole cluster runs in the simulator of the tests: every worker, executor and rank is the production state
machine, and every answer is checked. So that it fits in one process, each worker has one rank, and the
workers share what they decode of a document or a placement.
"""

import random
from contextlib import ExitStack
from functools import lru_cache
from unittest import mock

from tailrace.protocol.wire import differences, documents
from tailrace.worker.state_machine import Store
from tests.checker.judge import judge
from tests.checker.records import Record
from tests.simulated import users
from tests.simulated.scenario import Cluster
from tests.simulated.world import World

JOB, NAMES, STEPS = 100, ("chunked",), 2


def measure(workers: int) -> dict[str, int]:
    """Counts links to other workers only. Sixteen ranks a worker would add 48."""
    with ExitStack() as patches:
        for module, name in ((documents, "unpack"), (differences, "apply"), (differences, "decode")):
            patches.enter_context(mock.patch.object(module, name, lru_cache(8)(getattr(module, name))))
        world = World(random.Random(workers), delay_s=0.0005)
        cluster, simulation = Cluster(world, workers), users.Simulation(world, workers, period_s=0.2)
        submitter = cluster.submit(JOB, workers, NAMES)
        assert world.run(20, lambda: submitter.done and simulation.nodes[-1].machine.admitted)
        (reader,) = cluster.read(JOB, NAMES)
        simulation.last_step = STEPS
        simulation.start()
        assert world.run(20, lambda: reader.done and all(simulation.closed))
    assert judge(Record(simulation.logs(), [reader.reading]), users.models(workers, [*range(STEPS)])) == []
    assert {log.closed.accepted for log in simulation.logs()} == {STEPS}
    links = {
        node.name: sum(isinstance(end.other.node.machine, Store) for end in node.ends.values())
        for node in cluster.workers
    }
    placement = cluster.scheduler.machine.placement
    coordinator = placement.members[placement.pipelines()[JOB].coordinators[0]]
    return {"coordinator": links[coordinator.address], "most": max(links.values())}
