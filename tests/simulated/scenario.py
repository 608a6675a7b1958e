"""One seed's run: a fault phase, then a calm phase that must make progress, then the checker.

Most seeds bring one fault at a time, each after the repair of the last, and nothing may be lost. In a
storm faults overlap and may destroy every copy, so losses are allowed, but wrong answers are not.
"""

import random
from itertools import count
from unittest import mock

from msgspec.structs import replace

from tailrace.protocol.jobs import FOREVER
from tailrace.protocol.placement import Member
from tailrace.scheduler.machine import Scheduler
from tailrace.worker import relay
from tailrace.worker.machine import Store
from tests.checker.judge import USED, Violation, judge
from tests.checker.records import Excuses, Record
from tests.simulated import users
from tests.simulated.users import Canceller, Reader, Simulation, Submitter
from tests.simulated.world import World

LOST_TIMEOUT_TICKS = 150
RANK_TIMEOUT_TICKS = 50
ANALYSES = ("total", "chunked", "change", "rare", "corner", "salted")


class Cluster:
    def __init__(self, world, workers, machines=None):
        self.world, self.machines = world, machines
        self._numbers = count()
        self.workers = []
        self.restart_scheduler()
        for _ in range(workers):
            self.add_worker()

    def restart_scheduler(self):
        incarnation = 1000 + int(self.world.now * 1000)
        self.scheduler = self.world.start(
            "scheduler", Scheduler(incarnation, LOST_TIMEOUT_TICKS, RANK_TIMEOUT_TICKS)
        )

    def add_worker(self):
        number = next(self._numbers)
        machine = f"machine{number % self.machines if self.machines else number}"
        member = Member(f"worker{number}", f"worker{number}", machine, 1 << 40)
        self.workers.append(self.world.start(member.address, Store(member)))

    def live_workers(self):
        return [node for node in self.workers if node.alive and not node.machine.refusal]

    def is_repaired(self):
        scheduler = self.scheduler.machine
        placement, tally = scheduler.placement, scheduler.catalogue.admission.tally
        stores = [node.machine for node in self.live_workers()]
        return (
            {member.id for member in placement.members} == {store.member.id for store in stores}
            and all(store.running and store.view.epoch == placement.epoch for store in stores)
            and not any(store.suspects for store in stores)
            and tally is not None
            and tally.settled
            and tally.present
        )

    def submit(self, job, size, names):
        return self.world.start(
            f"submitter{job}", Submitter(self.world, job, users.job_spec(size, names))
        ).machine

    def read(self, job, names, label=""):
        return [
            self.world.start(f"reader{job + i}{label}", Reader(self.world, job + i, name)).machine
            for i, name in enumerate(names)
        ]


class Faults:
    """Each method begins a fault, and returns what ends it."""

    def __init__(self, cluster, simulation):
        self.cluster, self.world, self.rng, self.ranks = (
            cluster,
            cluster.world,
            cluster.world.rng,
            simulation.nodes,
        )

    def draw(self):
        name = self.rng.choice([name for name in vars(Faults) if name.startswith("fault_")])
        if not self.cluster.live_workers():
            return "join", self.fault_join(None)
        victim = self.rng.choice(self.cluster.live_workers())
        return f"{name} {victim}", getattr(self, name)(victim)

    def fault_crash(self, victim):
        self.world.kill(victim)
        return self.cluster.add_worker

    def fault_lose_machine(self, victim):
        machine = victim.machine.member.machine
        victims = [node for node in self.cluster.live_workers() if node.machine.member.machine == machine]
        if len(victims) == len(self.cluster.live_workers()):
            victims = [victim]
        for node in victims:
            self.world.kill(node, silently=True)
        return lambda: [self.cluster.add_worker() for _ in victims]

    def fault_pause(self, victim):
        victim.paused = True
        return lambda: self.world.resume(victim)

    def fault_cut(self, victim):
        peers = [node for node in self.cluster.live_workers() if node is not victim]
        groups = [[self.cluster.scheduler], self.ranks, peers, self.rng.sample(peers, min(1, len(peers)))]
        return self._cut(victim, self.rng.choice(groups))

    def fault_isolate(self, victim):
        return self._cut(victim, list(self.world.nodes.values()))

    def fault_reset(self, victim):
        if ends := [end for end in victim.ends.values() if not end.other.node.host]:
            self.world.reset(self.rng.choice(ends))

    def fault_kill_executor(self, victim):
        if executors := [each for each in victim.executors if each.alive]:
            self.world.kill_executor(self.rng.choice(executors))

    def fault_join(self, victim):
        self.cluster.add_worker()

    def fault_leave(self, victim):
        def leave_when_free():
            if victim.machine.may_leave and not victim.paused:
                self.world.kill(victim)
            elif victim.alive:
                self.world.after(0.05, leave_when_free)

        victim.machine.leave()
        self.world.after(0.05, leave_when_free)
        return self.cluster.add_worker

    def fault_pause_scheduler(self, victim):
        return self.fault_pause(self.cluster.scheduler)

    def fault_crash_scheduler(self, victim):
        if not self.cluster.scheduler.alive:
            return None
        self.world.kill(self.cluster.scheduler)
        return self.cluster.restart_scheduler

    def _cut(self, victim, others):
        ways = self.rng.choice([(1,), (-1,), (1, -1)])
        cuts = {(victim, other)[::way] for other in others for way in ways}
        self.world.cuts |= cuts
        return lambda: self.world.heal(cuts)


def run(seed, trace=None):
    """Returns the violations. The same seed always gives the same run."""
    rng = random.Random(seed)
    with mock.patch.object(relay, "FAN_IN", rng.choice([2, 16])):
        return _Scenario(rng, trace).run()


class _Scenario:
    def __init__(self, rng, trace):
        self.rng, self.note = rng, trace or (lambda *_: None)
        self.storm = rng.random() < 0.3
        self.world = world = World(rng, rng.choice([0.0005, 0.005, 0.02]), rng.choice([0.001, 0.01, 0.1]))
        world.trace = trace
        self.cluster = Cluster(world, rng.randint(2, 5), rng.choice([None, None, 2]))
        self.size = rng.choice([1, 3, 6])
        buffer_bytes, beside = rng.choice([None, 300, 600]), rng.choice([None, None, "machine0"])
        self.simulation = Simulation(world, self.size, rng.choice([0.1, 0.3, 1.0]), buffer_bytes, beside)
        self.faults = Faults(self.cluster, self.simulation)
        self.names = tuple(sorted(rng.sample(ANALYSES, 3)))
        users.job_spec(self.size, self.names)  # Tracing draws too, but only the first time.
        users.job_spec(self.size, ("total",))
        users.draws.seed(rng.random())

    def run(self):
        world, cluster, simulation, rng = self.world, self.cluster, self.simulation, self.rng
        submitter = cluster.submit(100, self.size, self.names)
        if not world.run(20, lambda: submitter.done) or submitter.refusal:
            return [Violation("progress", None, f"the job did not start: {submitter.refusal}")]
        readers = cluster.read(100, self.names)
        simulation.start()
        (self._storm if self.storm else self._faults_in_turn)()
        if not world.run(300, cluster.is_repaired):
            return [Violation("progress", None, "the cluster was never repaired")]

        if self.storm and not cluster.scheduler.machine.catalogue.running():  # No process outlived it.
            return self._recover_from_nothing()
        calm_from = simulation.position

        def flowing():
            return all(
                any(got.status == "ok" and got.step > calm_from for got in reader.reading.results[-8:])
                for reader in readers
            )

        if not world.run(120, flowing):
            return [Violation("progress", None, f"no result after step {calm_from}")]
        rank_dies = rng.random() < 0.2
        simulation.last_step = simulation.position + 3
        world.run(rng.uniform(0, 4 * simulation.period_s))
        if rank_dies and (victim := rng.choice(simulation.nodes)).alive:
            self.note(world.now, None, f"kill {victim}")
            world.kill(victim)
        elif rng.random() < 0.5:
            self._one_fault()
        world.run(
            200, lambda: all(reader.done for reader in readers) and not any(n.alive for n in simulation.nodes)
        )
        lanes = cluster.scheduler.machine.placement.lanes().values()
        # With both keepers gone, nobody knows what the last of their results said.
        late = (
            []
            if self.storm and any(lane.doubted for lane in lanes)
            else cluster.read(100, self.names, "late")
        )
        world.run(60, lambda: all(reader.done for reader in late))
        record = Record(simulation.logs(), [reader.reading for reader in readers + late])
        if not self.storm and any(reading.missed for reading in record.readings):
            return [Violation("whole", None, "a published result was forgotten")]
        accepted = {put.step for log in record.ranks for put in log.puts if put.final == "accepted"}
        accepted |= {got.step for reader in readers for got in reader.reading.results if got.status in USED}
        excuses = Excuses(lost=self.storm, failed=frozenset(self.names if self.storm else ()))
        if self.storm and all(
            step < node.machine.notice.unknown_before < FOREVER
            for node, closed in zip(simulation.nodes, simulation.closed, strict=True)
            for step in (closed.undelivered if closed else ())
        ):
            excuses = replace(excuses, undelivered=True)  # Nobody is left who knows those steps' verdicts.
        return judge(record, users.models(self.size, sorted(accepted)), excuses)

    def _recover_from_nothing(self):
        self.cluster.submit(200, self.size, ("corner",))
        (reader,) = self.cluster.read(200, ("corner",))
        if self.world.run(120, lambda: any(got.status == "ok" for got in reader.reading.results)):
            return []
        return [Violation("progress", None, "a new job had no result")]

    def _faults_in_turn(self):
        for _ in range(self.rng.randint(1, 4)):
            self.world.run(300, self.cluster.is_repaired)
            self.world.run(self.rng.uniform(0, 1))
            self._one_fault()
            self.world.run(0.5)

    def _one_fault(self):
        if self.rng.random() < 0.3:  # Another job comes or goes, so that the fault may hit a recovery.
            self._come_and_go()
            self.world.run(self.rng.uniform(0, 10 * self.world.delay_s))
        name, undo = self.faults.draw()
        self.note(self.world.now, None, name)
        self.world.run(self.rng.choice([0.05, 1.5, 4]) * self.rng.uniform(0.5, 1.5))
        self.note(self.world.now, None, f"end of {name}")
        if undo:
            undo()

    def _storm(self):
        for _ in range(self.rng.randint(2, 8)):
            self.world.run(self.rng.choice([0.01, 0.3, 2]) * self.rng.random())
            name, undo = self.faults.draw()
            self.note(self.world.now, None, name)
            if undo:
                self.world.after(self.rng.choice([0.1, 2, 4]) * self.rng.uniform(0.5, 1.5), undo)
        self.world.run(6)

    def _come_and_go(self):
        job = 1000 + int(self.world.now * 1000) * 10
        self.cluster.submit(job, self.size, ("total",))
        self.world.after(
            self.rng.uniform(0, 3), self.world.start, f"canceller{job}", Canceller(self.world, job, None)
        )
