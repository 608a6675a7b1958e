"""The simulation: a chain of runs that redistribute, are killed, and restart from checkpoints."""

from itertools import pairwise
from typing import NamedTuple

import tailrace
from tailrace.bridge.arrays.statics import Statics
from tailrace.bridge.particles.limits import PutLimits
from tailrace.bridge.state_machine import Rank
from tailrace.protocol.arrays import assembly
from tailrace.protocol.state.legs import NO_LEG
from tailrace.protocol.wire import messages as m
from tests.simulated import particles
from tests.simulated.generator.analyses import LENGTH, MOST_STEPS, PLACES, TOKENS
from tests.simulated.generator.features import numbers
from tests.simulated.generator.record import Put, Run
from tests.simulated.users import finished_tiles

PATIENCE_S = 120
CALM_STEPS = 4
STEP_BYTES = 2 * 8 * LENGTH
FAR_BACK = -1000.0
"""How far the clock of a run that no cluster has seen lies from that of the others."""


class Stuck(Exception):
    """What the cluster has failed to do in time."""


class Checkpoint(NamedTuple):
    """A file on the simulation's disk."""

    run: Run | None
    step: int
    """The step that a restart from it begins with."""
    time: float
    time_step: float
    is_marked: bool = True


class Ranks:
    """The ranks of one run, with the calls of a `Bridge`."""

    def __init__(self, world, run, follows, edges, has_particles, buffer_bytes):
        self.world, self.edges, self.has_particles, self.nodes = world, edges, has_particles, []
        size, launch = len(edges) - 1, f"launch{run.number}"
        for rank in range(size):
            blocks, instance = self._blocks(rank), f"{rank}{run.number}".rjust(m.ID_CHARACTERS, "0")
            join = m.Join(
                *(instance, NO_LEG, rank, size, assembly.pack(blocks), buffer_bytes, 0.2, f"sim{rank // 2}"),
                first_step=run.first_step,
                simulation=run.name,
                launch_id=launch,
                follows="" if rank else follows,
            )
            self.nodes.append(world.start(f"run{run.number}-rank{rank}", Rank(join, blocks)))

    @property
    def machines(self):
        return [node.machine for node in self.nodes]

    def _blocks(self, rank):
        start, stop = self.edges[rank : rank + 2]
        blocks = dict.fromkeys("xy", tailrace.Block((LENGTH,), (start,), (stop - start,), "float64"))
        size = len(self.edges) - 1
        return blocks | ({"e": particles.DECLARED.cell(rank, size)} if self.has_particles else {})

    def put(self, rank, step, put, waits):
        machine = self.nodes[rank].machine
        receipt, reservation = machine.begin(put.is_checkpoint)
        if reservation:
            own = float(put.token) * PLACES[self.edges[rank] : self.edges[rank + 1]]
            orders = reservation.fill({"x": own, "y": own}, True)
            if reservation.cut.particles:
                limits = PutLimits(
                    rank, 0.2, None, machine.outbox, machine.held_bytes, lambda make, _: make()
                )
                rows = particles.by_rank(len(self.nodes), step, put.token)[rank]
                reservation.copy_particles({"e": rows}, limits)
            machine.finish(step, put.time, finished_tiles(reservation, orders, step, rank))
            if waits:
                machine.outbox.awaited = step
        self.world.flush_soon(self.nodes[rank])
        return receipt

    def redistribute(self, rank):
        blocks = self._blocks(rank)
        self.nodes[rank].machine.redistribute(blocks, assembly.pack(blocks), Statics(blocks))
        self.world.flush_soon(self.nodes[rank])


class Solver:
    def __init__(self, seed, features, record):
        self.seed, self.features, self.record = seed, features, record
        rng = numbers(seed, "solver")
        self.checkpoint_every, self.period_s = rng.choice([3, 4, 5]), rng.choice([0.02, 0.1, 0.1, 0.3])
        record.has_even_clock = rng.random() < 0.7
        self.disk, self._tokens = [], iter(rng.sample(range(1, TOKENS), 20 * MOST_STEPS))
        self.nodes = []
        """The ranks of the present run."""

    def work(self, day, runs):
        """The program of one day. Its last run goes on into the calm, and must then reach every job."""
        self.day, self.programs = day, day.programs
        for left in reversed(range(runs)):
            self.rng = numbers(self.seed, f"run {len(self.record.runs)}")
            self._begin(*self._draw_start())
            self._go_through_legs()
            if (
                left and self.rng.random() < 0.75
            ):  # It comes far enough to leave checkpoints, and to pass others'.
                self._put(self.rng.randint(1, 3 * self.checkpoint_every), awaits=True)
            if not left:
                while day.troubles.owed > 0 and self.run.end < MOST_STEPS // 2:
                    self._go_through_legs()
                self._go_on_into_calm()
            self._end()
            self.programs.sleep(self.rng.choice([0, 0, 0.3, 2]))

    def _draws(self, feature, chance):
        """It draws even if the feature is off, so that the later draws stay the same."""
        return self.rng.random() < chance and feature in self.features

    def _draw_start(self):
        """Returns the next run's checkpoint, its simulation's name, and what kind of start that is."""
        rng, runs = self.rng, self.record.runs
        name = runs[-1].name if runs else "tokamor" * self._draws("names", 0.7)
        if not self.disk:
            return Checkpoint(None, 0, 0.0, 1.0), name, "begins"
        line = [file for file in self.disk if self.disk[-1].run.path().get(file.step - 1) is file.run]
        marked = [file for file in line if file.is_marked] or line
        others = [file for file in self.disk if file.is_marked and file.run is not runs[-1]]
        contested = [file for file in others if runs[-1].first_step < file.step <= runs[-1].end]
        origin, kind = rng.choice([*marked[-2:], marked[-1], line[-1]]), "restarts"
        if self._draws("trials", 0.7 if contested else 0.2) and others:
            origin, kind = rng.choice(contested or others[-4:]), "returns"
        elif self._draws("rollbacks", 0.4):
            origin, kind = rng.choice(marked if rng.random() < 0.6 else line), "rolls back"
        name = origin.run.name
        if self._draws("mistakes", 0.15):
            origin, kind = origin._replace(run=None, step=0), "forgets its first step"
        elif self._draws("mistakes", 0.2):
            time = min(file.time for file in self.disk) + FAR_BACK
            origin, kind = origin._replace(run=None, time=time), "comes from elsewhere"
        if self._draws("names", 0.25):
            name = f"member{len(runs)}"
            if rng.random() < 0.5:
                origin, kind = Checkpoint(None, 0, 0.0, 1.0), "begins"
        return origin, name, kind

    def _begin(self, origin, name, kind):
        rng, day, runs = self.rng, self.day, self.record.runs
        names_parent = self._draws("follows", 0.8) and origin.step > 0
        follows = (origin.run.bridge_id if origin.run else "f" * m.ID_CHARACTERS) if names_parent else ""
        if self._draws("forgets", 0.6):
            day.analysts.forget([run for run in runs if origin.run and run not in origin.run.path().values()])
            self.disk = [file for file in self.disk if file.run not in day.analysts.forgotten]
        known = frozenset(day.analysts.forgotten), frozenset(day.analysts.saved)
        self.run = Run(len(runs), day.number, name, origin.step, origin.run, names_parent, *known)
        runs.append(self.run)
        self.time, self.time_step, self.leg, self.receipts = origin.time, origin.time_step, 0, {}
        edges = [0, *sorted(rng.sample(range(1, LENGTH), rng.choice([0, 1, 1, 2, 3]))), LENGTH]
        is_tight = self._draws("overload", 0.5) and "particles" not in self.features
        buffer_bytes = 8 * STEP_BYTES if is_tight else None
        self.ranks = Ranks(day.world, self.run, follows, edges, "particles" in self.features, buffer_bytes)
        self.nodes[:] = self.ranks.nodes
        day.note(f"{self.run} {kind} at step {origin.step} of {origin.run}, {name=}, {follows=}, {edges=}")
        day.analysts.meet(self.run)
        self.programs.sleep(rng.choice([0, 0.3]))

    def _go_through_legs(self):
        rng, troubles = self.rng, self.day.troubles
        for leg in range(1 + rng.choice([1, 2, 2, 3, 5]) * self._draws("legs", 0.8)):
            if leg:
                self._redistribute()
            if rng.random() < 0.4:  # The leg may end before its jobs have started, or just as they do.
                self._put(rng.choice([0, 1, 1, 2]), awaits=False)
                self.programs.sleep(rng.choice([0.1, 0.5, 1.5]) * rng.random())
            else:
                self._put(rng.randint(1, 3), awaits=rng.random() < 0.7)
                self._put(rng.choice([0, 2, 5, 9]), awaits=rng.random() < 0.5)
                if rng.random() < 0.4 and troubles.is_under_way:
                    self._outlast(lambda before=troubles.owed: troubles.owed < before)
                self.programs.sleep(rng.choice([0, 0, 1.5]))

    def _outlast(self, is_over):
        """Goes on at a slow pace, so that the states' lists have room for its steps."""
        while not is_over():
            self._put(1, awaits=False)
            self.programs.wait_until(is_over, 0.5 if self.run.end < MOST_STEPS // 2 else 10)

    def _go_on_into_calm(self):
        day = self.day
        day.is_ending = True
        self._outlast(lambda: day.is_calm)
        self._put(1, awaits=True)
        deadline = day.world.now + PATIENCE_S
        while not day.analysts.have_all_had(self.run):
            self._require(day.world.now < deadline, "a result for every job in the calm")
            self._put(1, awaits=True)
            self.programs.sleep(1)
        for _ in range(CALM_STEPS):
            self._put(1, awaits=True, must_reach_all=True)
            self.programs.sleep(0.3)
        if self._draws("legs", 0.3):  # The run ends just as its next leg forms.
            self._redistribute()
            self.programs.sleep(self.rng.uniform(0, 0.5))

    def _put(self, steps, awaits, must_reach_all=False):
        rng, run, machines = self.rng, self.run, self.ranks.machines
        for step in range(run.end, run.end + steps):
            if awaits:
                self._await(
                    lambda: all(rank.is_ready or rank.is_passed_over for rank in machines), "an offer"
                )
            is_checkpoint = (step + 1) % self.checkpoint_every == 0
            was_awaited = awaits and all(rank.is_ready for rank in machines)
            put = Put(next(self._tokens), self.time, self.leg, is_checkpoint, was_awaited, must_reach_all)
            put.started = self.day.analysts.started_in(run)
            run.puts[step], waits = put, rng.random() < 0.2
            self.receipts[step] = [self.ranks.put(rank, step, put, waits) for rank in range(len(machines))]
            if rng.random() < 0.2 and not self.record.has_even_clock:
                self.time_step = rng.choice([0.5, 1, 2])
            self.time += self.time_step
            if is_checkpoint or (step + 1) % 7 == 0:
                self.disk.append(Checkpoint(run, step + 1, self.time, self.time_step, is_checkpoint))
            self._note_ids()
            self.programs.sleep(self.period_s)

    def _redistribute(self):
        """Some ranks may get no element. They call one after another."""
        rng, ranks, size = self.rng, self.ranks, len(self.nodes)
        ranks.edges, self.leg = [0, *sorted(rng.choices(range(LENGTH + 1), k=size - 1)), LENGTH], self.leg + 1
        self.day.note(f"the ranks redistribute before step {self.run.end}: {list(pairwise(ranks.edges))}")
        apart_s = rng.choice([0, 0.05, 0.3])
        for rank in rng.sample(range(size), size):
            ranks.redistribute(rank)
            self.programs.sleep(rng.uniform(0, apart_s))

    def _end(self):
        run, machines = self.run, self.ranks.machines
        self._await(lambda: all(rank.session for rank in machines), "the run form")
        self._note_ids()
        run.bridge_id, run.is_killed = machines[0].id, self._draws("kills", 0.5)
        self.day.note(f"{run} {'is killed' if run.is_killed else 'closes'} before step {run.end}")
        if not run.is_killed:
            for node in self.nodes:
                node.machine.close()
                self.day.world.flush_soon(node)
            self._await(lambda: all(rank.is_closed(firm=False) for rank in machines), "the ranks close")
            for node in self.nodes:
                node.machine.leave_now()
                self.day.world.flush(node)
            self.programs.sleep(0.01)
            if run.puts and (not self.disk or self.disk[-1][:2] != (run, run.end)):
                self.disk.append(Checkpoint(run, run.end, self.time, self.time_step, is_marked=False))
        self._note_ids()
        for node in self.nodes:
            self.day.world.kill(node)
        for step, put in run.puts.items():
            put.verdicts = [receipt.status for receipt in self.receipts[step]]

    def _note_ids(self):
        self.run.ids |= {rank.session.run.whole_run for rank in self.ranks.machines if rank.session}

    def _await(self, holds, what):
        self._require(self.programs.wait_until(holds, PATIENCE_S), what)

    def _require(self, holds, what):
        if not holds:
            reasons = {rank.waiting.reason for rank in self.ranks.machines}
            raise Stuck(f"{self.run} never saw {what} at step {self.run.end}: it waits for {reasons}")
