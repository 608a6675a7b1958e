"""A seeded campaign: runs that are killed and roll back, under other decompositions, amid faults.

Each step of each run has a random weight, and the analyses add those up. So a step that counts twice, is left
out or comes from a superseded run changes every later result. The recipe is edited on the way. Its states are
saved in real files, from which a run may roll back further than the workers remember.
`python -m tests.simulated.campaign 0 200` runs more seeds than the tests do.
"""

import asyncio
import random
import re
import sys
import tempfile
from functools import partial
from itertools import count, pairwise
from pathlib import Path
from typing import NamedTuple
from unittest import mock

import numpy as np
from msgspec.structs import astuple

import tailrace
from tailrace.bridge.state_machine import Rank
from tailrace.campaign import files, recipes
from tailrace.campaign.helper_tasks import HelperTask
from tailrace.client import saving
from tailrace.protocol.arrays import assembly
from tailrace.protocol.state.legs import NO_LEG
from tailrace.protocol.state_machine import EXECUTOR, SCHEDULER, Machine
from tailrace.protocol.wire import campaign_messages, documents, fragments
from tailrace.protocol.wire import messages as m
from tailrace.protocol.wire.messages.joining import ID_CHARACTERS
from tests.reasons import without_parent
from tests.simulated.scenario import Cluster, Faults
from tests.simulated.users import Analyst, Reader, Submitter
from tests.simulated.world import World

LENGTH, CHECKPOINT_EVERY = 12, 4
PLACES = np.arange(1, LENGTH + 1)
NAMES = ("chunked", "total", "rare", "lagged", "sliced", "changed")
LAG = CHECKPOINT_EVERY + 1
"""So the first checkpoint falls in the warm-up."""


def _add_chunks(state, x):
    return state + x, ((state + x) * PLACES).sum()


def _add(state, x):
    return state + x, state + x


class Edition(NamedTuple):
    """What differs between the versions of the recipe."""

    width: int = 2
    gain: int = 1


def recipe(edition, arrays):
    x = arrays["x"]
    total = (x * PLACES).sum(axis=1)
    return {
        "chunked": tailrace.scan(_add_chunks, lambda step: 0 * step, x),
        "total": tailrace.scan(_add, np.int64(0), total),
        "rare": tailrace.scan(_add, np.int64(0), total[::3]),
        "lagged": tailrace.scan(_add_chunks, lambda step: 0 * step, x - x.lag(LAG)),
        "sliced": tailrace.scan(_add, lambda step: 0 * step, x)[:, : edition.width].sum(axis=1),
        "changed": tailrace.scan(_add, np.int64(0), edition.gain * total),
    }


def expected(name, weights, edition):
    """An analysis' value once it has taken in steps of these weights. None is its warm-up."""
    if name == "sliced":
        return sum(weights) * int(PLACES[: edition.width].sum())
    if name == "lagged" and len(weights) <= LAG:
        return None
    total = sum(weights[LAG:]) - sum(weights[:-LAG]) if name == "lagged" else sum(weights)
    return total * int((PLACES**2).sum()) * (edition.gain if name == "changed" else 1)


def expected_across(gaps, lost, name, weights, edition):
    """As `expected`, for weights by step. No lag reaches back over one of the `gaps`.

    A `lost` step counts for a lag, and the step that would need its value is a warm-up.
    """
    if name != "lagged":
        return expected(name, [*weights.values()], edition)
    rises = {}
    for start, stop in pairwise([min(weights), *gaps, max(weights) + 1]):
        steps = sorted(step for step in {*weights, *lost} if start <= step < stop)
        for before, step in zip(steps, steps[LAG:], strict=False):
            if {before, step} <= weights.keys():
                rises[step] = weights[step] - weights[before]
    return expected("total", [*rises.values()], edition) if max(weights) in rises else None


def named_gaps(reason):
    """The steps that a value says that it lacks."""
    listed = reason.partition("the value lacks ")[2].partition(";")[0]
    ends = re.findall(r"(\d+)(?: to (\d+))?", listed)
    return {step for first, last in ends for step in range(int(first), int(last or first) + 1)}


class HelperProcess(Machine):
    """The production helper process, taking a while over each answer."""

    def __init__(self, world, node):
        super().__init__()
        self.world, self.node, self.helper = world, node, HelperTask()
        self.runner = self

    def next_step(self):
        return None

    def receive(self, link, message, payload):
        is_order = isinstance(message, campaign_messages.Compile)
        compile_s = self.world.compile_s.get(message.campaign, 0) if is_order else 0
        if isinstance(message, campaign_messages.Compile | campaign_messages.Dump) and (
            self.node.host.name in self.world.hung_hosts
        ):
            return
        self.world.after(compile_s + self.world.rng.expovariate(20), self._answer, message, payload)

    def _answer(self, message, payload):
        for output in self.helper.receive(message, payload) if self.node.alive else ():
            self.send(1, *output)
        self.world.flush(self.node)

    def closed(self, link, ending):
        self.node.alive = False

    def watch(self, heard):
        pass

    def advance(self, now):
        pass


class WorldWithHelpers(World):
    def __init__(self, *args, **options):
        super().__init__(*args, **options)
        self.compile_s = {}
        """By recipe: how much longer it takes to compile."""
        self.hung_hosts = set()
        """The workers on which compiling never ends."""

    def _dial(self, node, link, address, use):
        super()._dial(node, link, EXECUTOR if address == campaign_messages.HELPER else address, use)
        if address == campaign_messages.HELPER:
            node.executors[-1].machine = HelperProcess(self, node.executors[-1])


class Proposer(Submitter):
    def __init__(self, world, job, edition, **options):
        super().__init__(world, job, edition)
        self.options = options

    def question(self):
        return (
            SCHEDULER,
            campaign_messages.Propose(self.job, "edge", replace=True, **self.options),
            recipes.pack(partial(recipe, self.spec)),
        )


class HeadReader(Reader):
    """It also notes the first step that each value says that it covers."""

    def __init__(self, *args):
        super().__init__(*args)
        self.since = {}

    def answered(self, answer, values):
        super().answered(answer, values)
        self.since |= {record.watermark.step - 1: record.watermark.since for record in answer.records}


class Asker(Analyst):
    patience_ticks = 100

    def __init__(self, world, address, request):
        super().__init__(world)
        self.asked, self.answer = (address, request, b""), None

    def question(self):
        return self.asked

    def answered(self, message, payload):
        self.done, self.answer = True, (message, payload)


class SimulatedDirectory:
    """What the production `save` needs of a client. The world runs while it waits for an answer."""

    timeout_s = 10

    def __init__(self, cluster):
        self.cluster, self.caller, self._names = cluster, mock.Mock(ask=self._ask), count()

    @property
    def placement(self):
        return self.cluster.scheduler.machine.placement

    async def describe(self):
        pass

    async def ask(self, request, kind, patience_s):
        return await self._ask(SCHEDULER, request, kind)

    async def fetch(self, name, kind):
        return documents.unpack((await self._ask(SCHEDULER, m.Fetch(name), m.Fetched))[1], kind)

    async def _ask(self, address, request, kind):
        world = self.cluster.world
        world.start(f"saver{next(self._names)}", asker := Asker(world, address, request))
        await asyncio.sleep(0)  # A save asks all workers at once, so the other questions set out first.
        assert world.run(60, lambda: asker.done), f"{request} was never answered"
        return asker.answer


class Run:
    """Ranks that put each step together, and mark every fourth as a checkpoint."""

    def __init__(
        self, world, name, first_step, period_s, clock=0, edges=None, slots=8, dtype="int64", **join
    ):
        """The simulation's time is `clock` more than the step's number. Blocks are drawn if not given.

        `join` may have its `simulation` and what it `follows`, which is another run's `id`.
        """
        self.id, self.first_step = f"0-{name}"[:ID_CHARACTERS], first_step
        self.clock, self._places = clock, PLACES.astype(dtype)
        self.world, self.period_s, self.position, self.stop = world, period_s, first_step, None
        self.weights, self.checkpoints, self.nodes, self.receipts = {}, [], [], {}
        cuts = world.rng.sample(range(1, LENGTH), world.rng.choice([0, 1, 2, 4]))
        self._edges = edges or [0, *sorted(cuts), LENGTH]
        for rank, (start, stop) in enumerate(pairwise(self._edges)):
            blocks = {"x": tailrace.Block((LENGTH,), (start,), (stop - start,), dtype)}
            size, buffer_bytes = len(self._edges) - 1, slots * 8 * LENGTH
            # A bridge keeps only the beginning of its instance from run to run, so that has to differ.
            request = m.Join(
                f"{rank}-{name}",
                NO_LEG,
                rank,
                size,
                assembly.pack(blocks),
                buffer_bytes,
                0.2,
                "sim",
                first_step,
                **join,
            )
            self.nodes.append(world.start(f"{name}-{rank}", Rank(request, blocks)))

    def is_admitted(self):
        return all(node.machine.admitted for node in self.nodes)

    def put(self):
        step = self.position
        if step == self.stop:
            return
        weight = self.weights[step] = self.world.rng.randrange(1 << 40)
        if checkpoint := (step + 1) % CHECKPOINT_EVERY == 0:
            self.checkpoints.append(step + 1)
        for rank, node in enumerate(self.nodes):
            receipt, reservation = node.machine.begin(checkpoint)
            self.receipts.setdefault(step, []).append(receipt)
            if reservation:
                arrays = {"x": weight * self._places[self._edges[rank] : self._edges[rank + 1]]}
                piece = reservation.cut.copy(arrays, reservation.piece, step, rank)
                node.machine.finish(step, self.clock + step, piece)
            self.world.flush_soon(node)
        self.position += 1
        self.world.after(self.period_s, self.put)

    def end(self, killed):
        self.stop = self.position
        if not killed:
            for node in self.nodes:
                node.machine.close()
            self.world.run(200, lambda: all(node.machine.is_closed(firm=False) for node in self.nodes))
        for node in self.nodes:
            self.world.kill(node)


class Campaign:
    def __init__(self, seed, trace=None, day=0):
        """A cluster of another `day` has other ids for its runs and jobs."""
        self.rng = rng = random.Random(seed)
        self.note = trace or (lambda *_: None)
        self.world = WorldWithHelpers(rng, rng.choice([0.0005, 0.01]), rng.choice([0.001, 0.02, 0.3]))
        self.world.now += 86_400 * day
        self.cluster = Cluster(self.world, rng.randint(2, 4))
        self.counted = {name: {} for name in NAMES}
        """By analysis and step of the history that has survived: the weights that the state then holds."""
        self.unheard = set()
        """The steps of that history that were put just before a kill, and never reached the cluster."""
        self.gaps = set()
        """The steps at which a run went on after such a step. It says so, and its lags warm up again."""
        self.unused = {}
        """By analysis: the steps of that history whose own results say that they were not used."""
        self.lost = set()
        """Those of them that were lost to the analysis with a lag."""
        self.editions = {}
        """By recipe, oldest first."""
        self.directory, self.path = SimulatedDirectory(self.cluster), None
        self.saved = set()
        """The checkpoints of that history whose states are in files."""
        self.inline_bytes = 0 if seed % 3 == 1 else fragments.INLINE_BYTES
        """With 0, every program counts as large."""
        self.has_long_mistakes = seed % 4 == 3
        """Whether a run that forgets its first step goes on until it has passed that step."""
        self._ids = count(1000 + 1_000_000 * day, 1000)

    @property
    def placement(self):
        return self.cluster.scheduler.machine.placement

    def play(self):
        with (
            mock.patch.object(fragments, "INLINE_BYTES", self.inline_bytes),
            tempfile.TemporaryDirectory() as folder,
        ):
            self.path = Path(folder)
            self._play()

    def _play(self):
        self.propose()
        first_step, checkpoints, ancestry, runs = 0, [], [], []
        for number in range(4):
            if first_step > 30 and self.rng.random() < 0.3:  # A run that has forgotten its first step.
                forgotten = first_step * self.has_long_mistakes
                runs.append(
                    self._run(f"mistake{number}", 0, {name: {} for name in NAMES}, False, forgotten)[0]
                )
            # A restart names its parent only if another run has come that far, or the end may be unheard of.
            ancestry = [run for run in ancestry if run.first_step < first_step]
            possible = [run for run in runs if run.first_step < first_step <= run.position]
            follows = ancestry[-1].id if len(possible) > 1 or first_step - 1 in self.unheard else ""
            run, killed = self._run(f"run{number}", first_step, self.counted, disturbed=True, follows=follows)
            ancestry, runs = [*ancestry, run], [*runs, run]
            checkpoints = sorted({*checkpoints, *run.checkpoints})[-2:]
            first_step = self.rng.choice(checkpoints + [run.position] * (not killed))
            if self.saved and self.rng.random() < 0.4:
                first_step = self.rng.choice(sorted(self.saved))
            self.saved = {step for step in self.saved if step <= first_step}
            checkpoints = sorted({first_step, *(step for step in checkpoints if step < first_step)})[-2:]
            self._maybe_fault(run)
        self.world.run(5)
        states = [key for node in self.cluster.live_workers() for key in node.machine._replicas.items]
        versions = {(key.pipeline, key.step) for key in states if key.kind is m.Kind.STATE}
        assert len(versions) <= 6 * len(NAMES), f"{len(versions)} states stay in memory"

    def _run(self, name, first_step, counted, disturbed, forgotten=0, follows=""):
        world, rng = self.world, self.rng
        run = Run(world, name, first_step, rng.choice([0.1, 0.4]), clock=forgotten, follows=follows)
        self.note(world.now, f"{name} begins at {first_step} with {len(run.nodes)} ranks")
        world.run(rng.uniform(0, 1))
        self._maybe_fault(run)
        if waits := rng.random() < 0.7:
            assert world.run(120, run.is_admitted), f"{name} was never admitted"
        run.put()
        assert waits or world.run(120, run.is_admitted), f"{name} was never admitted"
        world.run(rng.uniform(0, 0.5))
        for _ in range(rng.randint(1, 3) * disturbed):
            if rng.random() < 0.3:
                self.propose()
            self._maybe_fault(run)
            world.run(rng.uniform(0, 2))
            self.save()
        world.run(60, lambda: run.checkpoints)
        if forgotten:
            stop = forgotten + rng.choice([1, 3 * CHECKPOINT_EVERY])
            assert world.run(600, lambda: run.position >= stop)
        run.end(killed := rng.random() < 0.6)
        assert world.run(300, lambda: self.cluster.is_repaired() and not self._unfinished()), (
            f"{name} never ended"
        )
        self._check(run, first_step, counted, killed)
        if disturbed:
            self.save()
        return run, killed

    def _unfinished(self):
        return [job for job in self.placement.jobs if not job.is_over]

    def propose(self, edition=None, **options):
        self.note(self.world.now, "a recipe is submitted")
        width, gain = next(reversed(self.editions.values()), Edition())
        edits = [Edition(width, gain), Edition(min(LENGTH, width + 5), gain), Edition(width, gain + 1)]
        self.editions[job := next(self._ids)] = edition or self.rng.choice(edits)
        proposer = Proposer(self.world, job, self.editions[job], **options)
        self.world.start(f"proposer{job}", proposer)
        assert self.world.run(60, lambda: proposer.done)
        assert not proposer.refusal

    def save(self):
        asyncio.run(saving.save(self.directory, max(self.editions), "edge", self.path, None))
        states = [
            state for state in files.read_history(self.path).snapshots if state.run == self.placement.run
        ]
        marked = [{s.step for s in states if s.is_checkpoint and s.analysis == name} for name in NAMES]
        self.saved |= set.intersection(*marked)
        self.note(self.world.now, f"the checkpoints {sorted(self.saved)} are saved")

    def _maybe_fault(self, run):
        if self.rng.random() < 0.6:
            name, undo = Faults(self.cluster, run).draw()
            self.note(self.world.now, name)
            self.world.run(self.rng.choice([0.05, 1.5, 4]) * self.rng.uniform(0.7, 1.5))
            if undo:
                undo()
            self.world.run(0.5)
            assert self.world.run(300, self.cluster.is_repaired), "the cluster was never repaired"

    def _check(self, run, first_step, counted, killed):
        errors = [span.refusal for campaign in self.placement.job_versions() for span in campaign.spans]
        assert not any(errors), errors
        jobs = [job for job in self.placement.jobs if job.run == self.placement.run]
        if counted is self.counted:
            self.unheard = {step for step in self.unheard if step < first_step}
            self.lost = {step for step in self.lost if step < first_step}
            self.gaps = {step for step in self.gaps if step < first_step}
            self.gaps |= {first_step} if first_step - 1 in self.unheard else set()
        gaps, lost = (sorted(self.gaps), self.lost) if counted is self.counted else ([], set())
        for name, states in counted.items():
            for step in [step for step in states if step >= first_step]:
                del states[step]
            unused = {step for step in self.unused.get(name, ()) if step < first_step}
            if counted is self.counted:
                self.unused[name] = unused
            ordered = sorted(jobs, key=lambda job: astuple(job.by_name()[name].ended))
            readers = [HeadReader(self.world, job.by_name()[name].id, name) for job in ordered]
            for reader in readers:
                self.world.start(f"reader{reader.pipeline}", reader)
            assert self.world.run(60, partial(lambda all_of: all(reader.done for reader in all_of), readers))
            steps = [got.step for reader in readers for got in reader.reading.results]
            assert name == "rare" or steps == [*range(first_step, steps[-1] + 1)]
            for job, reader in zip(ordered, readers, strict=True):
                for got in reader.reading.results:
                    assert got.status in ("ok", "warmup", "skipped") or "rank" in got.reason, (name, got)
                    if got.status in ("ok", "warmup"):
                        note = job.by_name()[name].past.note
                        weights = self._held_before(name, got, states, note, gaps) | {
                            got.step: run.weights[got.step]
                        }
                        states[got.step] = weights
                        value = expected_across(gaps, lost, name, weights, self.editions[job.version])
                        assert got.value == value, (name, got, note)
                        assert reader.since[got.step] == min(weights), (name, got, note)
                        self._check_gaps(name, got, weights, unused, gaps)
                    else:
                        unused.add(got.step)
                        if (name, got.status) == ("lagged", "lost"):
                            lost.add(got.step)
        if counted is self.counted and killed:  # The last analysis asks for every step.
            for step in range(steps[-1] + 1, run.position):
                assert all(receipt.status != "accepted" for receipt in run.receipts[step]), (
                    f"{step} has no result"
                )
                self.unheard.add(step)

    def _check_gaps(self, name, got, weights, unused, gaps):
        """A value names just the steps that it lacks, but for those whose own results say so."""
        if got.status == "ok":
            asked = {*range(min(weights), got.step, 3 if name == "rare" else 1)}
            lacking = asked - weights.keys()
            for gap in gaps if name == "lagged" else ():
                lacking.update([step for step in weights if step >= gap][:LAG])
            named = named_gaps(got.reason) & asked
            assert lacking - unused <= named <= lacking, (name, got)
            assert lacking - unused or not named or name in ("sliced", "changed"), (name, got)

    def _held_before(self, name, got, states, note, gaps):
        """The weights in the state that a step starts from. Only an edit may drop some, and must say so."""
        is_first_value = name == "lagged" and len(states) == LAG  # It remarks on how its warm-up began.
        is_after_gap = any(f"none after step {gap - 1}:" in got.reason for gap in gaps)
        was_edited = name in ("sliced", "changed") and len(set(self.editions.values())) > 1
        has_remark = (reason := without_parent(got.reason)) and not reason.startswith("the value lacks")
        if not has_remark or is_first_value or (is_after_gap and not was_edited):
            return states[max(states)] if states else {}
        assert was_edited or not states, (name, got, note)
        state_version = re.search(r"state after step (\d+), since", got.reason)
        return states[int(state_version[1])] if state_version else {}


if __name__ == "__main__":
    seeds = range(*map(int, sys.argv[1:]))
    for each_seed in seeds:
        try:
            Campaign(each_seed, print if len(seeds) == 1 else None).play()
        except (AssertionError, tailrace.ClusterError) as error:
            print(f"seed {each_seed}: {error!r}")
