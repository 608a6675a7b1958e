"""A small simulated run that a test steers by hand."""

import random

from tailrace.protocol.state_machine import TICK_S
from tests.checker.judge import USED, judge
from tests.checker.records import Record
from tests.simulated import users
from tests.simulated.scenario import RANK_TIMEOUT_TICKS, Cluster
from tests.simulated.users import Simulation
from tests.simulated.world import CLOSE, World

SIZE = 4
RANK_TIMEOUT_S = RANK_TIMEOUT_TICKS * TICK_S


class Haltable(Simulation):
    """A halted rank puts nothing. When it goes on, it puts before it has read what came meanwhile."""

    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.halted, self._overdue = set(), []

    def pause(self):
        self.halted = set(range(self.size))
        for node in self.nodes:
            node.paused = True

    def go_on(self):
        self.halted, overdue, self._overdue = set(), self._overdue, []
        for rank in overdue:
            self.nodes[rank].paused = False
            self._begin(rank, self.world.now)
            self.world.after(0.01, self.world.heal, ())

    def _begin(self, rank, due):
        if rank in self.halted:
            self._overdue.append(rank)
        else:
            super()._begin(rank, due)


class Story:
    """A run whose first results have come."""

    def __init__(
        self,
        workers=2,
        analysis="total",
        machines=None,
        period_s=0.2,
        has_stand_ins=False,
        racks=(),
        **options,
    ):
        self.world = World(random.Random(0))
        self.cluster = Cluster(self.world, workers, machines, has_stand_ins, racks)
        self.simulation = Haltable(self.world, SIZE, period_s, **options)
        self.scheduler = self.cluster.scheduler.machine
        self.reader = self.submit(100, analysis)
        self.simulation.start()
        assert self.world.run(10 + 4 * period_s, lambda: len(self.results) >= 3)

    @property
    def results(self):
        return self.reader.reading.results

    @property
    def aborted(self):
        return str(self.scheduler.registry.admission.run_state.schedule.aborted)

    @property
    def cursors(self):
        return self.scheduler.registry.admission.run_state.cursors

    def cancel(self, job):
        canceller = self.cluster.cancel(job)
        assert self.world.run(20, lambda: canceller.done)
        return canceller.answer

    def submit(self, job, analysis, **options):
        submitter = self.cluster.submit(job, SIZE, (analysis,), **options)
        assert self.world.run(20, lambda: submitter.done)
        assert not submitter.refusal, submitter.refusal
        return self.cluster.read(job, (analysis,))[0]

    def primary(self, rank):
        placement = self.scheduler.placement
        return self.world.nodes[placement.members[placement.primaries[rank]].address]

    def sever(self, end):
        """Only this end of the link sees it close."""
        del end.node.ends[end.link]
        end.node.machine.lose(end.link, CLOSE)

    def cut_off(self, rank):
        """It still reaches the scheduler."""
        self.world.cuts |= {(rank, worker)[::way] for worker in self.cluster.workers for way in (1, -1)}

    def finish(self, *others, excuses=None):
        """Closes the ranks after a few more steps. Returns what the checker objects to.

        `others` are further readers to judge. Only the first reader's analysis may have a lag.
        """
        simulation, readers = self.simulation, [self.reader, *others]
        simulation.last_step = simulation.position + 3
        assert self.world.run(
            60 + 5 * simulation.period_s * simulation.holds_gil,
            lambda: all(reader.done for reader in readers) and all(simulation.closed),
        )
        used = [got.step for got in self.results if got.status in USED]
        record = Record(simulation.logs(), [reader.reading for reader in readers])
        return judge(record, users.models(SIZE, used), excuses)
