"""A seeded run whose ranks redistribute their blocks again and again, each time amid a fault.

The recipe and its weights are those of `campaign`, so one step that is lost or counted twice changes every
later result. `python -m tests.simulated.redistribution 0 200` runs more seeds than the tests do.
"""

import random
import sys
from functools import partial
from itertools import pairwise
from unittest import mock

import tailrace
from tailrace.bridge.arrays.statics import Statics
from tailrace.campaign.legs import noting, transcripts
from tailrace.protocol.arrays import assembly
from tailrace.protocol.state import legs
from tailrace.protocol.wire import fragments
from tests.simulated.campaign import (
    LENGTH,
    NAMES,
    Campaign,
    Edition,
    HeadReader,
    Run,
    WorldWithHelpers,
    expected,
    recipe,
)
from tests.simulated.scenario import Cluster, Faults
from tests.simulated.users import Submitter


class MovingRun(Run):
    """Its steps are put one at a time, by `step`."""

    def step(self, *, waits):
        if waits:
            is_ready = self.world.run(120, lambda: all(node.machine.is_ready for node in self.nodes))
            assert is_ready, [node.machine.waiting for node in self.nodes]
        self.stop = self.position + 1
        self.put()
        self.world.run(1.01 * self.period_s)

    def redistribute(self, edges=None, ranks=None, apart_s=0.0):
        """Some ranks may get no element. They call one after another, up to `apart_s` apart."""
        rng = self.world.rng
        self._edges = edges or [0, *sorted(rng.choices(range(LENGTH + 1), k=len(self.nodes) - 1)), LENGTH]
        spans = list(pairwise(self._edges))
        for rank in rng.sample(range(len(spans)), len(spans)) if ranks is None else ranks:
            (start, stop), node = spans[rank], self.nodes[rank]
            blocks = {"x": tailrace.Block((LENGTH,), (start,), (stop - start,), "int64")}
            node.machine.redistribute(blocks, assembly.pack(blocks), Statics(blocks))
            self.world.flush_soon(node)
            self.world.run(rng.uniform(0, apart_s))


class Redistributions(Campaign):
    def __init__(self, seed, trace=None):
        super().__init__(seed, trace)
        rng = self.rng = random.Random(seed)
        self.world = WorldWithHelpers(rng, rng.choice([0.0005, 0.01]), rng.choice([0.001, 0.02, 0.3]))
        self.cluster = Cluster(self.world, rng.randint(2, 4), has_stand_ins=rng.random() < 0.5)
        self.is_dict = seed % 4 == 1
        self.waited_for = set()
        """The steps before which every rank has waited for the analysis."""
        self._is_fault_over = True

    def play(self):
        transcript_bytes = min(self.inline_bytes, fragments.INLINE_TRANSCRIPT_BYTES)
        with mock.patch.multiple(
            fragments, INLINE_BYTES=self.inline_bytes, INLINE_TRANSCRIPT_BYTES=transcript_bytes
        ):
            self._play()

    def _play(self):
        world, rng = self.world, self.rng
        if not self.is_dict:
            self.propose(Edition())
        run = MovingRun(world, "run", 0, rng.choice([0.01, 0.1, 0.4]))
        if self.is_dict:
            self.submit_dict()
        self._put(run, rng.randint(1, 8), waits=True)
        for _ in range(4):
            self._plan_fault(run)
            for _ in range(rng.choice([1, 1, 2, 3])):  # The later ones may overtake the first.
                self.note(world.now, f"the ranks redistribute before step {run.position}")
                run.redistribute(apart_s=rng.choice([0, 0.05, 0.3]))
                self._put(run, rng.randint(0, 6), waits=rng.random() < 0.5)
            assert world.run(300, lambda: self._is_fault_over and self.cluster.is_repaired()), "no repair"
        self._put(run, 2, waits=True)
        last_step = run.position - 1
        if rng.random() < 0.5:
            run.redistribute()
            world.run(rng.uniform(0, 0.5))
        if killed := rng.random() < 0.3:
            assert world.run(60, lambda: not any(node.machine.outbox.pending() for node in run.nodes))
        run.end(killed)
        self.note(world.now, f"the ranks have ended, {killed=}")
        assert world.run(300, lambda: self._run_state.has_ended and not self._unfinished()), "no end"
        assert bool(self._run_state.schedule.aborted) == killed, self._run_state.schedule.aborted
        self.check(run, last_step)

    @property
    def _run_state(self):
        return self.cluster.scheduler.machine.registry.admission.run_state

    def submit_dict(self, job=1000, priority=0):
        assert self.world.run(60, lambda: self.placement.run)
        analyses = recipe(Edition(), noting.noted_arrays(self.cluster.scheduler.machine.registry.run))
        spec = transcripts.compile_dict("", analyses, None)
        self.world.start(f"submitter{job}", submitter := Submitter(self.world, job, spec, priority))
        assert self.world.run(60, lambda: submitter.done) and not submitter.refusal

    def _put(self, run, steps, waits):
        for _ in range(steps):
            self.waited_for |= {run.position} if waits else set()
            run.step(waits=waits)

    def _plan_fault(self, run):
        def begin():
            faults = Faults(self.cluster, run)
            is_machine = self.rng.random() < 0.15
            name, undo = (
                ("the scheduler's machine is lost", faults.lose_machine_with_scheduler())
                if is_machine
                else faults.draw()
            )
            self.note(self.world.now, name)
            self.world.after(self.rng.choice([0.05, 1.5, 4]) * self.rng.uniform(0.7, 1.5), end, undo)

        def end(undo):
            if undo:
                undo()
            self.world.after(0.5, setattr, self, "_is_fault_over", True)

        self._is_fault_over = False
        self.world.after(self.rng.uniform(0, 0.8), begin)

    def check(self, run, last_step):
        verdicts = {step: {receipt.status for receipt in own} for step, own in run.receipts.items()}
        assert all(verdict in ({"accepted"}, {"skipped"}) for verdict in verdicts.values()), verdicts
        accepted = [step for step, verdict in verdicts.items() if verdict == {"accepted"}]
        assert self.waited_for <= set(accepted)
        (campaign,) = self.placement.campaigns
        assert len({legs.whole_run(attempt.run) for attempt in campaign.attempts}) == 1
        assert not any(attempt.error for attempt in campaign.attempts), campaign.attempts
        listed = {job.id: job for job in self.placement.jobs}
        for name in NAMES:
            results = self.results(name, [listed[attempt.job] for attempt in campaign.attempts])
            steps = [got.step for got in results]
            stride = 3 if name == "rare" else 1
            assert steps == [*range(0, last_step + 1, stride)], (name, steps)
            weights = []
            for got in results:
                if got.step in accepted:
                    weights.append(run.weights[got.step])
                    assert got.status in ("ok", "warmup") and not got.reason, (name, got)
                    assert got.value == expected(name, weights, Edition()), (name, got)
                else:
                    assert got.status == "skipped", (name, got)

    def results(self, name, jobs):
        pipelines = [job.by_name()[name].id for job in jobs]
        readers = [HeadReader(self.world, pipeline, name) for pipeline in pipelines]
        for reader in readers:
            self.world.start(f"reader{reader.pipeline}", reader)
            assert self.world.run(60, partial(getattr, reader, "done"))
        return [got for reader in readers for got in reader.reading.results]


if __name__ == "__main__":
    seeds = range(*map(int, sys.argv[1:]))
    for seed in seeds:
        try:
            Redistributions(seed, print if len(seeds) == 1 else None).play()
        except AssertionError as error:
            print(f"seed {seed}: {error!r}", flush=True)
