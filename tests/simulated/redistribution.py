"""The parts of short stories in which ranks redistribute their blocks.

The recipe and its weights are those of `campaign`, so one step that is lost or counted twice changes every
later result.
"""

import random
from functools import partial
from itertools import pairwise

import tailrace
from tailrace.bridge.arrays.statics import Statics
from tailrace.campaign.legs import noting, transcripts
from tailrace.protocol.arrays import assembly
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
from tests.simulated.scenario import Cluster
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
        self.waited_for = set()
        """The steps before which every rank has waited for the analysis."""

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

    def check(self, run, last_step):
        verdicts = {step: {receipt.status for receipt in own} for step, own in run.receipts.items()}
        assert all(verdict in ({"accepted"}, {"skipped"}) for verdict in verdicts.values()), verdicts
        accepted = [step for step, verdict in verdicts.items() if verdict == {"accepted"}]
        assert self.waited_for <= set(accepted)
        (campaign,) = self.placement.job_versions()
        assert len({span.run.whole_run for span in campaign.spans}) == 1
        assert not any(span.refusal for span in campaign.spans), campaign.spans
        listed = {job.id: job for job in self.placement.jobs}
        for name in NAMES:
            results = self.results(name, [listed[span.job] for span in campaign.spans])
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
