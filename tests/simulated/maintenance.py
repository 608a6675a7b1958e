"""One seed's run on a cluster that is being worked on: workers join, and get SIGTERM, amid single faults.

Machines have several workers, and unequal memory. A fault may last, and the next comes as soon as the status
has stopped saying `recovering`. An analysis often hangs meanwhile, so that accepted steps stay on the
workers, and the next simulation may be waiting when the run ends. Nothing may be lost.
"""

import random
from contextlib import nullcontext
from unittest import mock

from tailrace.client.status.survey import state_of
from tailrace.protocol.control import memory
from tailrace.protocol.state_machine import TICK_S
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire.messages import Probe
from tests.checker.judge import USED, Violation, judge
from tests.checker.records import Excuses, Record
from tests.simulated import users
from tests.simulated.invariants import Invariants
from tests.simulated.outages import Outages
from tests.simulated.scenario import LONG_S, MACHINE_BYTES, Cluster, Faults
from tests.simulated.users import Simulation
from tests.simulated.world import World

ANALYSES = ("total", "chunked", "change", "rare", "corner")
PATIENCE_S = 200
LEAST_DATA_BYTES = 2000
DATA_BYTES = (None, LEAST_DATA_BYTES, 3000, 6000)
"""A seed draws one of these as the largest worker's room for data. None leaves it ample."""


class Stuck(Exception):
    """What the cluster failed to do in time."""


def has_least_memory(seed):
    return random.Random(seed).choice(DATA_BYTES) == LEAST_DATA_BYTES


def run(seed, trace=None):
    """Returns the violations. The same seed always gives the same run."""
    rng = random.Random(seed)
    data_bytes = rng.choice(DATA_BYTES)
    with mock.patch.object(memory, "DATA_SHARE", data_bytes / MACHINE_BYTES) if data_bytes else nullcontext():
        return _Maintenance(rng, trace).run()


class _UnequalCluster(Cluster):
    def __init__(self, world):
        rng = world.rng
        self._shares = {f"machine{n}": rng.choice([1, 1, 0.9, 0.7]) for n in range(rng.choice([2, 2, 3]))}
        super().__init__(world, 0)

    def add_worker(self, machine=None):
        machine = machine or self.world.rng.choice(sorted(self._shares))
        super().add_worker(int(self._shares[machine] * MACHINE_BYTES), machine)

    def top_up(self, count, without=()):
        """Adds workers until this many stay, on two machines at least. Returns whether it added any."""
        staying = [node for node in self.live_workers() if not (node in without or node.machine.leaving)]
        machines = {node.machine.member.machine for node in staying}
        added = sorted(self._shares.keys() - machines)[: max(0, 2 - len(machines))]
        added += [None] * (count - len(staying) - len(added))
        for machine in added:
            self.add_worker(machine)
        return bool(added)

    def has_recovered(self):
        """Whether every worker that stays is serving, and a client would not be told `recovering`."""
        placement = self.scheduler.machine.placement
        nodes = [self.world.nodes[member.address] for member in placement.members]
        if set(nodes) != {node for node in self.live_workers() if not node.machine.leaving}:
            return False
        run_state = nodes[placement.root].machine.view.run_state
        return (
            state_of(placement, [node.machine._stats(Probe()) for node in nodes], run_state) != "recovering"
        )


class _Maintenance:
    def __init__(self, rng, trace):
        self.rng, self.note = rng, lambda what: trace and trace(self.world.now, None, what)
        self.world = World(rng, rng.choice([0.0005, 0.005, 0.02]), rng.choice([0.001, 0.01]))
        self.world.trace, self.world.copy_s = trace, rng.choice([0, 0, 0.02])
        self.cluster, self.workers = _UnequalCluster(self.world), rng.randint(2, 5)
        self.cluster.top_up(self.workers)
        self.size = rng.choice([1, 3, 6])
        self.names = tuple(sorted(rng.sample(ANALYSES, 2)))
        self.simulation = self._simulate("rank")
        self.invariants = Invariants(self.cluster, self.simulation, storm=False, may_outgrow_cover=True)
        self.sleepers, self.returned = [], set()
        """The workers that have been silent since an earlier fault, and those that have woken since."""

    def run(self):
        try:
            return self._run() + self.invariants.violations
        except Stuck as stuck:
            return [*self.invariants.violations, Violation("progress", None, f"never saw {stuck}")]

    def _run(self):
        world, rng, first = self.world, self.rng, self.simulation
        readers = self._start(100, self.names)
        if rng.random() < 0.7:
            self.note("pipeline 100 hangs")
            world.hung.add(100)
        self._rounds(rng.randint(2, 4))
        if not world.hung or rng.random() < 0.4:
            world.hung.clear()
            self._await("a new result", lambda since=first.position: _flows(readers, since))
            self._close(first)
            self._rounds(rng.randint(0, 1))
            return self._judge(first, 100, readers)
        world.run(TIMEOUTS.stuck * TICK_S)
        self.note("the next simulation waits")
        self.simulation = self._simulate("next")
        self._close(first)
        # Its numbers differ from the first run's, so that a piece of the wrong run would show.
        with mock.patch.object(users, "cell", lambda rank, step: 200 * rank + step):
            violations = self._next_run()
        return self._judge(first, 100, readers) + violations

    def _next_run(self):
        simulation = self.simulation
        self._await("the next run", lambda: all(node.machine.session for node in simulation.nodes))
        readers = self._start(200, ("total",), may_be_refused=True)
        self._rounds(self.rng.randint(0, 2))
        self.world.hung.clear()
        self._await("a new result", lambda since=simulation.position: _flows(readers, since))
        self._close(simulation)
        return self._judge(simulation, 200, readers)

    def _simulate(self, name):
        rng = self.rng
        return Simulation(
            self.world,
            self.size,
            rng.choice([0.3, 1.0]),
            rng.choice([None, None, None, 300, 600]),
            holds_gil=rng.random() < 0.2,
            waits=rng.random() < 0.3,
            name=name,
        )

    def _start(self, job, names, may_be_refused=False):
        """Returns the job's readers. A draining job's steps may leave it no room, and then it has none."""
        self._await("the cluster start", self.cluster.has_recovered)
        submitter = self.cluster.submit(job, self.size, names)
        self._await(f"an answer for job {job}", lambda: submitter.done)
        assert may_be_refused or not submitter.refusal, submitter.refusal
        self.simulation.start()
        return [] if submitter.refusal else self.cluster.read(job, names)

    def _close(self, simulation):
        simulation.last_step = simulation.position + 2
        self._await("the ranks close", lambda: all(simulation.closed))

    def _judge(self, simulation, job, readers):
        late = self.cluster.read(job, [reader.reading.analysis for reader in readers], "late")
        self._await(f"the end of job {job}", lambda: all(reader.done for reader in readers + late))
        if any(reader.reading.missed for reader in readers + late):
            return [Violation("whole", None, "a published result was forgotten")]
        violations = []
        awake = {self.names[0]: self.invariants.awake.get(job, set())}
        # Only the first analysis hangs, and then its lags count other steps than its neighbour's.
        for reader, again in zip(readers, late, strict=True):
            used = [got.step for got in reader.reading.results if got.status in USED]
            models = {(name := reader.reading.analysis): users.models(self.size, used)[name]}
            record = Record(simulation.logs(), [reader.reading for reader in (*readers, again)])
            violations += judge(record, models, Excuses(suspended=frozenset(self.names[:1]), awake=awake))
        return violations

    def _await(self, what, condition):
        if not self.world.run(PATIENCE_S, condition):
            raise Stuck(what)

    def _rounds(self, count):
        """In each, some workers may be replaced, and one fault may come before or after they are told."""
        world, cluster, rng = self.world, self.cluster, self.rng
        for _ in range(count):
            world.run(rng.uniform(0, 4))
            workers = [node for node in cluster.live_workers() if not node.machine.leaving]
            leaving = rng.sample(workers, min(len(workers), rng.choice([0, 0, 1, 2, 2, 5])))
            has_fault = rng.random() < (0.4 if self.returned.intersection(workers) else 0.8)
            if not has_fault and rng.random() < 0.7:
                # One worker is left with everything. One that has been away has the most to get wrong.
                stayer = rng.choice([node for node in workers if node in self.returned] or workers)
                leaving = [node for node in workers if node is not stayer]
            elif cluster.top_up(self.workers, without=leaving):  # A fault needs two machines that stay.
                self._await("the new workers serve", cluster.has_recovered)
            for node in leaving:
                world.after(rng.choice([0, 0, rng.uniform(0, 3)]), self._retire, node)
            if has_fault:
                world.run(rng.choice([0, rng.uniform(0, 0.3)]))
                self._fault()
            world.run(3)
            self._await("the workers leave", lambda: all(not n.alive or n in self.sleepers for n in leaving))  # noqa: B023
            if self.sleepers and rng.random() < 0.4:
                self._wake()
            cluster.top_up(self.workers)
            self._await("the cluster recover", cluster.has_recovered)
            self.invariants.last_copies.check_machines()

    def _retire(self, node):
        if node.alive:
            self.note(f"SIGTERM for {node}")
            self.cluster.retire(node)

    def _fault(self):
        cluster, rng = self.cluster, self.rng
        if rng.random() < 0.7:  # The ranks then let go of steps that the victim may still take for theirs.
            self.world.after(rng.uniform(2, 5), setattr, self.simulation, "waits", True)
        if (draw := rng.random()) < 0.4:
            self._silence()
            if rng.random() < 0.5:
                self.world.run(rng.uniform(4, 16))
                self._wake()
        elif draw < 0.55:
            outage = Outages(cluster, self.simulation).draw()
            self.note(outage.__name__)
            outage()
        else:
            name, undo = Faults(cluster, self.simulation).draw()
            self.note(name)
            self.world.run(rng.choice([0.05, 1.5, 4, 8, LONG_S]) * rng.uniform(0.7, 1.5))
            self.note(f"end of {name}")
            if undo:
                undo()

    def _silence(self):
        """Pauses a worker, or all of a machine's, until a later round or for good."""
        victim = self.rng.choice(self.cluster.live_workers())
        machine = victim.machine.member.machine
        beside = [node for node in self.cluster.live_workers() if node.machine.member.machine == machine]
        for node in self.rng.choice([[victim], beside]):
            self.note(f"silence {node}")
            node.paused = True
            self.cluster.workers.remove(node)
            self.sleepers.append(node)

    def _wake(self):
        for node in self.sleepers:
            self.note(f"wake {node}")
            self.cluster.workers.append(node)
            self.world.resume(node)
            self.returned.add(node)
        self.sleepers = []


def _flows(readers, since):
    return all(
        any(got.status == "ok" and got.step > since for got in reader.reading.results[-8:])
        for reader in readers
    )
