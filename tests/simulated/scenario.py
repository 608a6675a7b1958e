"""One seed's run: a fault phase, then a calm phase that must make progress, then the checker.

Most seeds bring one fault at a time, each after the repair of the last, and nothing may be lost. In a
storm faults overlap and may destroy every copy, so losses are allowed, but wrong answers are not.

A `Scenario` says which kinds of trouble a seed may draw. A new kind gets a new scenario, and the others make
none of its draws, so that a seed which once found a fault keeps its story.
"""

import random
from contextlib import ExitStack
from dataclasses import dataclass
from itertools import chain, count, product
from unittest import mock

from msgspec.structs import replace

from tailrace.protocol.control import memory
from tailrace.protocol.control.jobs import FOREVER
from tailrace.protocol.control.placement import Member
from tailrace.protocol.wire import fragments
from tailrace.scheduler.leadership.entries import Entry, Leader
from tailrace.scheduler.leadership.heartbeats import Heartbeats
from tailrace.scheduler.leadership.stand_in import ReplacedScheduler
from tailrace.scheduler.state_machine import Running, Scheduler
from tailrace.worker.cluster import relay
from tailrace.worker.state_machine import Store
from tailrace.worker.storage import programs
from tests.checker.judge import USED, Violation, judge
from tests.checker.records import Excuses, Record
from tests.simulated import particles, users
from tests.simulated.folder import LOG_EPOCHS
from tests.simulated.invariants import Invariants
from tests.simulated.outages import Outages, machine_with_scheduler
from tests.simulated.successions import Successions
from tests.simulated.unattended import Unattended
from tests.simulated.users import Canceller, Reader, Simulation, Submitter
from tests.simulated.world import World

RACK_LAYOUTS = ("aabb", "abcabc", "aaab", "aaabc", ["a", "a", "", ""], ["a", "b", "a", "b", ""])
UNIX_TIME = 1.8e9
RANK_TIMEOUT_TICKS = 50
MACHINE_BYTES = 1 << 40
LONG_S = 45
"""Longer than every timeout but that of a draining `close`."""
WAITED = "suspended: it was waiting for worker"
ANALYSES = ("total", "chunked", "change", "rare", "corner", "salted")
OF_SUMMARIES = ("peak", "climb", "peaks")
OF_PARTICLES = ("total", "change", "fast")


class Cluster:
    def __init__(self, world, workers, machines=None, has_stand_ins=False, racks=()):
        """Without stand-ins it is like a cluster whose workers cannot write beside the contact file.

        `racks` names the rack of each machine in turn.
        """
        self._racks = {f"machine{number}": rack for number, rack in enumerate(racks)}
        self.world, self.machines, self.has_stand_ins = world, machines, has_stand_ins
        world.follow_log = self._follow_log
        self._first_claims, self._led = {}, set()
        self._numbers = count()
        self.workers = []
        self.check_exit = lambda store: None
        """Runs when a worker leaves of its own accord."""
        self._claims = count()
        self.draw_skew_s = lambda: 0
        """How far the next scheduler's clock is off."""
        self.restart_scheduler()
        for _ in range(workers):
            self.add_worker()

    def restart_scheduler(self, lost_timeout_ticks=None):
        folder, number = self.world.folder, next(self._claims)
        leader = Leader(f"claim{number}", "scheduler", lost_timeout_ticks, RANK_TIMEOUT_TICKS)
        claim = folder.read()
        first = Entry(1, "cluster", leader, 1 + number * LOG_EPOCHS)
        while claim is None or claim.leader != leader:
            claim = folder.append(claim, claim.claimed_by(leader) if claim else first)
        self._first_claims[self._lead(claim)] = claim

    def _lead(self, claim):
        self._led.add(claim.leader.id)
        # The name "scheduler" stands for the contact file, which one that is already replaced does not write.
        is_latest = claim.number == max(self.world.folder.files)
        node = self.world.start("scheduler" if is_latest else claim.leader.id, machine := Scheduler(claim))
        self.scheduler = self.world.nodes["scheduler"]
        machine.unix_time = UNIX_TIME + self.world.now + self.draw_skew_s()
        if self.has_stand_ins:
            self.world.start_thread(node, "heartbeats", Heartbeats(machine, machine.log))
        return node

    def _follow_log(self, node):
        world, machine = self.world, node.machine
        if machine.is_deposed if isinstance(machine, Scheduler) else machine.is_over:
            world.kill(node)
            if node in self._first_claims and self.has_stand_ins:
                world.start_beside(
                    node, "replaced", ReplacedScheduler(self._first_claims[node], machine.log.latest)
                )
        elif not isinstance(machine, Scheduler) and machine.won and machine.won.leader.id not in self._led:
            world.keep(node, self._lead(machine.won))

    def add_worker(self, limit_bytes=MACHINE_BYTES, machine=None):
        number = next(self._numbers)
        machine = machine or f"machine{number % self.machines if self.machines else number}"
        member = Member(f"worker{number}", f"worker{number}", machine, 64 * MACHINE_BYTES, limit_bytes)
        member = replace(member, stand_in=f"stand-in{number}" if self.has_stand_ins else "")
        member = replace(member, rack=self._racks.get(machine, ""))
        self.workers.append(self.world.start(member.address, Store(member)))

    def retire(self, node):
        """Sends the worker SIGTERM."""

        def leave_when_free():
            if node.machine.may_leave and node.alive and not node.paused:
                self.check_exit(node.machine)
                self.world.kill(node)
            elif node.alive:
                self.world.after(0.05, leave_when_free)

        node.machine.leave()
        self.world.after(0.05, leave_when_free)

    def live_workers(self):
        return [node for node in self.workers if node.alive and not node.machine.refusal]

    def failing_with(self, victim):
        """The workers of its rack, or else of its machine, or else itself: the most that leaves any over."""
        own, workers = victim.machine.member, self.live_workers()
        in_rack = [node for node in workers if own.rack and node.machine.member.rack == own.rack]
        on_machine = [node for node in workers if node.machine.member.machine == own.machine]
        return next((nodes for nodes in (in_rack, on_machine) if 0 < len(nodes) < len(workers)), [victim])

    def is_repaired(self):
        scheduler = self.scheduler.machine
        placement, progress = scheduler.placement, scheduler.registry.admission.progress
        stores = [node.machine for node in self.live_workers()]
        return (
            isinstance(scheduler.phase, Running)
            and {member.id for member in placement.members} == {store.member.id for store in stores}
            and all(store.running and store.view.epoch == placement.epoch for store in stores)
            and not any(store.suspects for store in stores)
            and progress is not None
            and progress.settled
            and progress.present
            and not self.world.held
        )

    def submit(self, job, size, names, **options):
        submitter = Submitter(self.world, job, users.job_spec(size, names), **options)
        return self.world.start(f"submitter{job}", submitter).machine

    def cancel(self, job):
        return self.world.start(f"canceller{job}", Canceller(self.world, job, None)).machine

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
        victims = self.cluster.failing_with(victim)
        for node in victims:
            self.world.kill(node, silently=True)
        return lambda: [(self.world.reboot(node), self.cluster.add_worker()) for node in victims]

    def fault_pause(self, victim):
        victim.paused = True
        return lambda: self.world.resume(victim)

    def fault_cut(self, victim):
        peers = [node for node in self.cluster.live_workers() if node is not victim]
        groups = [[self.cluster.scheduler], self.ranks, peers, self.rng.sample(peers, min(1, len(peers)))]
        return self._cut(victim, self.rng.choice(groups))

    def fault_partition(self, victim):
        """Any two sides, so the scheduler may be on the small one, and some ranks with it."""
        nodes = [node for node in self.world.nodes.values() if node.alive]
        share = self.rng.choice([0.2, 0.5])
        side = [node for node in nodes if node is victim or self.rng.random() < share]
        cuts = {pair[::way] for pair in product(side, set(nodes).difference(side)) for way in (1, -1)}
        self.world.cuts |= cuts
        return lambda: self.world.heal(cuts)

    def fault_isolate(self, victim):
        return self._cut(victim, list(self.world.nodes.values()))

    def fault_reset(self, victim):
        if ends := [end for end in victim.ends.values() if not end.other.node.host]:
            self.world.reset(self.rng.choice(ends))

    def fault_kill_executor(self, victim):
        if executors := [executor for executor in victim.executors if executor.alive]:
            self.world.kill_executor(self.rng.choice(executors))

    def fault_join(self, victim):
        self.cluster.add_worker()

    def fault_leave(self, victim):
        self.cluster.retire(victim)
        return self.cluster.add_worker

    def fault_pause_scheduler(self, victim):
        return self.fault_pause(self.cluster.scheduler)

    def fault_crash_scheduler(self, victim):
        if not self.cluster.scheduler.alive:
            return None
        self.world.kill(self.cluster.scheduler)
        return self.cluster.restart_scheduler

    def lose_machine_with_scheduler(self):
        """Only extended storms draw it."""
        if not (self.cluster.scheduler.alive and self.cluster.live_workers()):
            return None
        workers, lost = machine_with_scheduler(self.cluster, self.rng)
        for node in lost:
            self.world.kill(node)
        return lambda: (self.cluster.restart_scheduler(), [self.cluster.add_worker() for _ in workers])

    def _cut(self, victim, others):
        ways = self.rng.choice([(1,), (-1,), (1, -1)])
        cuts = {(victim, other)[::way] for other in others for way in ways}
        self.world.cuts |= cuts
        return lambda: self.world.heal(cuts)


@dataclass(frozen=True)
class Scenario:
    is_extended: bool = True
    """Whether seeds also draw outages, faults while no job runs, and arrays of different `every`."""
    has_summaries: bool = True
    """Whether ranks also send summaries, which pass their other tiles."""
    has_particles: bool = False
    """Whether ranks put particles, whose steps may fail only beyond a limit."""
    outages: type[Outages] = Outages
    has_racks: bool = False
    delivers_late: bool = False

    def run(self, seed, trace=None):
        """Returns the violations. The same seed always gives the same run."""
        rng = random.Random(seed)
        with ExitStack() as patches:
            patches.enter_context(mock.patch.object(relay, "FAN_IN", rng.choice([2, 16])))
            if self.has_particles:
                patches.enter_context(users.with_particles())
            if rng.random() < (0.8 if self.has_particles else 0.3):  # Workers have room for only a few steps.
                data_bytes = rng.choice([1500, 2500]) + particles.LEAST_DATA_BYTES * self.has_particles
                patches.enter_context(mock.patch.object(memory, "DATA_SHARE", data_bytes / MACHINE_BYTES))
            if rng.random() < 0.2:  # Every program is large enough to go to its coordinators in fragments.
                patches.enter_context(mock.patch.multiple(fragments, INLINE_BYTES=0, FRAGMENT_BYTES=300))
            if self.has_summaries:
                patches.enter_context(users.in_floats())
            play = _Play(self, rng, trace)
            if self.is_extended and seed % 2:  # Closing ranks wait for the commit, as on slow links.
                play.world.intake_s = play.simulation.period_s
            play.world.delivers_late = self.delivers_late
            if self.outages is not Outages:
                play.outages = self.outages(play.cluster, play.simulation)
            return play.run()


BASIC = Scenario(is_extended=False, has_summaries=False)
EXTENDED = Scenario(has_summaries=False)
SUMMARIES = Scenario()
PARTICLES = Scenario(has_particles=True)
SUCCESSIONS = Scenario(outages=Successions)
"""The schedulers' clocks disagree, and the living are replaced or refused."""
STAND_INS = Scenario(outages=Unattended)
"""Workers keep stand-ins, and steps must flow while the scheduler's fault lasts."""
RACKS = Scenario(outages=Unattended, has_racks=True)
"""Machines lie in racks, and what would befall a machine befalls its whole rack."""
LATE = Scenario(delivers_late=True)
"""Links that a cut has stalled sleep on after it, so newer links overtake them."""


def _was_suspended_only_to_wait(reading):
    """No analysis of the lasting job hangs, so nothing else may suspend one."""
    reasons = {got.reason for got in reading.results if "suspended" in (got.reason or "")}
    return bool(reasons) and all(WAITED in reason for reason in reasons)


class _Play:
    """One seed's run of a scenario."""

    def __init__(self, scenario, rng, trace):
        self.rng, self.note, self.extended = rng, trace or (lambda *_: None), scenario.is_extended
        racks = rng.choice(RACK_LAYOUTS) if scenario.has_racks else ()
        with_sparse = self._draws_extra(0.2)
        self.storm = rng.random() < 0.3
        self.world = world = World(rng, rng.choice([0.0005, 0.005, 0.02]), rng.choice([0.001, 0.01, 0.1]))
        world.trace = trace
        workers, machines = len(racks) or rng.randint(2, 5), len(racks) or rng.choice([None, None, 2])
        self.cluster = Cluster(world, workers, machines, scenario.outages is Unattended, racks)
        self.size = rng.choice([1, 3, 6])
        self.simulation = Simulation(
            world,
            self.size,
            rng.choice([0.1, 0.3, 1.0]),
            rng.choice([None, 3000, 6000] if users.HAS_PARTICLES else [None, 300, 600]),
            holds_gil=rng.random() < 0.25,
            waits=rng.random() < 0.4,
            with_sparse=with_sparse,
        )
        self.invariants = Invariants(self.cluster, self.simulation, self.storm)
        self.cut_short = False
        """Whether the run ended amid a fault that may outlast `close`, or with a rank dead."""
        self.had_long_partition = False
        """Whether a lasting cut had arbitrary sides, and so may have silenced both holders of something."""
        self.faults = Faults(self.cluster, self.simulation)
        self.outages = Outages(self.cluster, self.simulation)
        self.names = ("even", "slope") if with_sparse else tuple(sorted(rng.sample(ANALYSES, 3)))
        if scenario.has_summaries and not with_sparse:
            self.names = (*rng.sample(OF_SUMMARIES, 2), *self.names[: rng.choice([0, 1, 2])])
            world.bulk_s = rng.choice([0, 0.3]) * self.simulation.period_s
        if users.HAS_PARTICLES and not with_sparse:
            self.names = tuple(dict.fromkeys([*rng.sample(OF_PARTICLES, 2), *self.names[1:]]))
        users.job_spec(self.size, self.names)  # Tracing draws too, but only the first time.
        users.job_spec(self.size, ("total",))
        random.seed(rng.random())

    def run(self):
        return self._run() + self.invariants.violations

    def _draws_extra(self, chance):
        """Whether to do something that only extended seeds do."""
        return self.extended and self.rng.random() < chance

    def _run(self):
        world, cluster, simulation, rng = self.world, self.cluster, self.simulation, self.rng
        sleeper = self._faults_while_idle() if self._draws_extra(0.4) else None
        submitter = cluster.submit(100, self.size, self.names)
        if not world.run(20, lambda: submitter.done) or submitter.refusal:
            return [Violation("progress", None, f"the job did not start: {submitter.refusal}")]
        readers = cluster.read(100, self.names)
        simulation.start()
        if sleeper:
            world.run(rng.uniform(1, 5))
            self._act_out(self.outages.restart_scheduler)
        (self._storm if self.storm else self._faults_in_turn)()
        if not world.run(300, cluster.is_repaired):
            return [Violation("progress", None, "the cluster was never repaired")]

        if self.storm and not cluster.scheduler.machine.registry.unfinished():  # No process outlived it.
            return self._recover_from_nothing()
        calm_from = simulation.position

        def flowing():
            return all(
                any(got.status == "ok" and got.step > calm_from for got in reader.reading.results[-8:])
                for reader in readers
            )

        def program_lost():
            """Both of its coordinators have died, and the analyst is told to submit it again."""
            return self.storm and any(
                got.reason == programs.LOST for r in readers for got in r.reading.results[-8:]
            )

        if not world.run(120, lambda: flowing() or program_lost()):
            return [Violation("progress", None, f"no result after step {calm_from}")]
        if rng.random() < 0.1:
            return self._cancel_the_last_job(readers)
        (self._die_with_a_backlog if self._draws_extra(0.25) else self._end_the_run)()
        world.run(200, lambda: all(r.done for r in readers) and not any(n.alive for n in simulation.nodes))
        if hanging := [node for node in simulation.nodes if node.alive]:
            return [Violation("progress", None, f"{hanging} never finished closing")]
        pipelines = cluster.scheduler.machine.placement.pipelines().values()
        # With both coordinators gone, nobody knows what the last of their results said.
        late = (
            []
            if self.storm and any(pipeline.forfeited for pipeline in pipelines)
            else cluster.read(100, self.names, "late")
        )
        world.run(60, lambda: all(reader.done for reader in late))
        return self._judge(readers, late)

    def _judge(self, readers, late):
        simulation = self.simulation
        record = Record(simulation.logs(), [reader.reading for reader in readers + late])
        if not self.storm and any(reading.missed for reading in record.readings):
            return [Violation("whole", None, "a published result was forgotten")]
        accepted = {put.step for log in record.ranks for put in log.puts if put.final == "accepted"}
        accepted |= {got.step for reader in readers for got in reader.reading.results if got.status in USED}
        # A lost step was admitted, so a lag counts it, even if no rank lived to hear that.
        lost = {got.step for reader in readers for got in reader.reading.results if got.status == "lost"}
        excuses = Excuses(lost=self.storm, failed=frozenset(self.names if self.storm else ()))
        if self.storm or self.had_long_partition or self.outages.had_late_returns:
            waiting = filter(_was_suspended_only_to_wait, record.readings)
            excuses = replace(excuses, suspended=frozenset(reading.analysis for reading in waiting))
        # Nobody is left who knows such a step's verdict, or its rank left it for a run on new workers.
        unknown = self.storm and all(
            step < simulation.unknown_before[rank] < FOREVER or step in self.invariants.left_behind[rank]
            for rank, closed in enumerate(simulation.closed)
            for step in (closed.undelivered if closed else ())
        )
        if self.cut_short or unknown:  # If the run was cut short, `close` gave up.
            excuses = replace(excuses, undelivered=True)
        admitted, violations = sorted(accepted | lost), []
        if users.HAS_PARTICLES:
            results = [got for reader in readers for got in reader.reading.results]
            lost |= {got.step for got in results if got.status == "failed"}
            violations = [] if self.storm else self._refused_within_limits(readers)
        models = users.models(self.size, admitted, self.storm, lost)
        for reading in (reader.reading for reader in readers):
            if (name := reading.analysis) in excuses.suspended and name in models:
                # Its lags leave out the steps that it missed. The judge checks that it may have missed them.
                missed = {got.step for got in reading.results if got.status == "skipped"}
                models[name] = users.models(self.size, sorted({*admitted} - missed), self.storm, lost)[name]
        return violations + judge(record, models, excuses)

    def _refused_within_limits(self, readers):
        """The first job may skip a step for lack of room only if that had too many particles."""
        by_step = chain(*(node.machine.outbox.refusals.values() for node in self.simulation.nodes))
        return [
            Violation("bounded", refusal.step, f"it was refused within the limits: {refusal.reason}")
            for by_pipeline in by_step
            for refusal in by_pipeline.values()
            if refusal.pipeline in range(100, 100 + len(readers))
            if not (particles.is_flood(refusal.step) or refusal.step in self.simulation.overfull)
        ]

    def _end_the_run(self):
        world, simulation, rng = self.world, self.simulation, self.rng
        simulation.last_step = simulation.position + 3
        world.run(rng.uniform(0, 4 * simulation.period_s))
        dying = rng.choice([[], [], [], [rng.choice(simulation.nodes)], simulation.nodes])
        gap_s = rng.choice([0, rng.uniform(-1, 1)])
        for node in dying:
            world.after(max(0, gap_s), self._kill, node)
        world.run(max(0, -gap_s))
        if rng.random() < 0.6:
            simulation.close_limit_s += 1.5 * LONG_S
            self.cut_short = self._one_fault() > LONG_S / 2

    def _die_with_a_backlog(self):
        """Some ranks wait for their verdicts while the analyses lag. Then all die, and a worker with them."""
        world, simulation, rng = self.world, self.simulation, self.rng
        task_s, world.task_s = world.task_s, 3 * simulation.period_s
        simulation.waits, simulation.hasty = True, {rank for rank in range(self.size) if rng.random() < 0.4}
        world.run(rng.uniform(1, 6) * simulation.period_s)
        for node in simulation.nodes:
            self._kill(node)
        self._kill(rng.choice(self.cluster.live_workers()))
        world.task_s = task_s

    def _faults_while_idle(self):
        """The run has formed, and has no job. Returns a worker that stays paused, if there is one."""
        world, cluster = self.world, self.cluster
        world.run(300, lambda: cluster.scheduler.machine.placement.run and cluster.is_repaired())
        self._one_fault(with_other_job=False)
        world.run(0.5)
        world.run(300, cluster.is_repaired)
        if len(cluster.live_workers()) < 3 or self.rng.random() < 0.5:
            return None
        sleeper = self.rng.choice(cluster.live_workers())
        self.note(world.now, None, f"pause {sleeper}")
        sleeper.paused = True
        world.run(5)
        return sleeper

    def _act_out(self, outage):
        """Returns how long it took."""
        self.note(began := self.world.now, None, outage.__name__)
        outage()
        self.note(self.world.now, None, f"end of {outage.__name__}")
        return self.world.now - began

    def _kill(self, node):
        if node.alive:
            self.note(self.world.now, None, f"kill {node}")
            self.world.kill(node)

    def _cancel_the_last_job(self, readers):
        """It does so under overload. What was published must be right, and the next job must run."""
        world, task_s = self.world, self.world.task_s
        world.task_s = 3 * self.simulation.period_s
        world.run(self.rng.uniform(0, 10))
        canceller = self.cluster.cancel(100)
        if self.rng.random() < 0.5:
            self._one_fault()
        if not world.run(120, lambda: canceller.done and all(reader.done for reader in readers)):
            return [Violation("progress", None, "the job was never cancelled")]
        world.run(3)
        world.task_s = task_s
        late = self.cluster.read(100, self.names, "late")
        world.run(60, lambda: all(reader.done for reader in late))
        for first, second in zip(readers, late, strict=True):
            first.reading.stop = second.reading.stop = first.step
        forfeited = any(
            pipeline.forfeited for pipeline in self.cluster.scheduler.machine.placement.pipelines().values()
        )
        return self._judge(readers, [] if self.storm and forfeited else late) + self._recover_from_nothing()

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

    def _one_fault(self, with_other_job=True):
        if with_other_job and self.rng.random() < 0.3:  # The fault may then hit a change of the jobs.
            self._come_and_go()
            self.world.run(self.rng.uniform(0, 10 * self.world.delay_s))
        if self._draws_extra(0.4):
            return self._act_out(self.outages.draw())
        name, undo = self.faults.draw()
        self.note(self.world.now, None, name)
        lasting_s = self.rng.choice([0.05, 1.5, 4] * 3 + [LONG_S]) * self.rng.uniform(0.7, 1.5)
        self.had_long_partition |= name.startswith("fault_partition") and lasting_s > LONG_S / 2
        self.world.run(lasting_s)
        self.note(self.world.now, None, f"end of {name}")
        if undo:
            undo()
        return lasting_s

    def _storm(self):
        for _ in range(self.rng.randint(2, 8)):
            self.world.run(self.rng.choice([0.01, 0.3, 2]) * self.rng.random())
            if self._draws_extra(0.15):
                name, undo = "lose the scheduler's machine", self.faults.lose_machine_with_scheduler()
            else:
                name, undo = self.faults.draw()
            self.note(self.world.now, None, name)
            if undo:
                self.world.after(self.rng.choice([0.1, 2, 4]) * self.rng.uniform(0.5, 1.5), undo)
        self.world.run(6)

    def _come_and_go(self):
        job = 1000 + int(self.world.now * 1000) * 10
        priority, lasting_s = self.rng.choice([0, -1]), self.rng.uniform(0, 3)
        self.cluster.submit(job, self.size, ("total",), priority=priority)
        if self.rng.random() < 0.2:
            self.world.hung.add(job)
            lasting_s += 25
        self.world.after(lasting_s, self.cluster.cancel, job)
