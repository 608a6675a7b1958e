"""Runs compiled analyses through several Runners in one process, playing the ranks and the stores.

sim = Simulation({"phi": steps}, splits=(2, 3))       # steps: a NumPy array, time first
results = sim.run(sim["phi"].max(axis=(1, 2)), workers=3, skipped={2}, seed=0)
[(r.step, r.status, r.value) for r in results]        # the steps that the analysis used
"""

import pickle
import random
from itertools import pairwise, product
from math import prod
from typing import Any, NamedTuple

import numpy as np
from hypothesis import strategies as st
from msgspec.structs import replace

from tailrace import Particles, offline
from tailrace.executor.packing import PackedState
from tailrace.executor.runner import Runner
from tailrace.graph import compile_job, source
from tailrace.protocol.arrays import boxes, index_lists
from tailrace.protocol.arrays.assembly import assemble
from tailrace.protocol.arrays.declaration import Layout
from tailrace.protocol.arrays.decomposition import Decomposition
from tailrace.protocol.arrays.particles import passing
from tailrace.protocol.arrays.summaries import PACKED, elements_bytes, native_reduction
from tailrace.protocol.control.jobs import AnalysisSpec, Part, Timestamp
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.wire import pushdown, tasks
from tailrace.simd import _native

STATIC_STEP = -1


class Result(NamedTuple):
    step: int
    status: str
    value: Any
    reason: str


def grid(shape, splits):
    """One box a rank. Each axis has a number of nearly equal blocks, or a list of the inner edges."""
    axes = []
    for length, split in zip(shape, [*splits, *[1] * len(shape)], strict=False):
        inner = [length * n // split for n in range(1, split)] if isinstance(split, int) else split
        axes.append([(start, stop, 1) for start, stop in pairwise(sorted({0, *inner, length}))])
    return dict(enumerate(product(*axes)))


def blocks_on(grid, side, is_staggered, seed=0):
    """By rank, uneven blocks. If they are staggered, each slab and each pencil has cuts of its own."""
    rng = np.random.default_rng(seed)

    def spans(count):
        edges = np.arange(count + 1) * side
        edges[1:-1] += rng.integers(-(side // 3), side // 3 + 1, count - 1)
        return [(start, stop, 1) for start, stop in pairwise(edges.tolist())]

    common, boxes = [*map(spans, grid)], [()]
    for count, lined_up in zip(grid, common, strict=True):
        boxes = [(*box, span) for box in boxes for span in (spans(count) if is_staggered else lined_up)]
    return dict(enumerate(boxes))


@st.composite
def tilings(draw, shape):
    """Blocks that come from cutting one block in two, again and again, and so rarely form a grid."""
    blocks = [boxes.dense([0] * len(shape), shape)]
    for _ in range(draw(st.integers(0, 6))):
        box = blocks.pop(draw(st.integers(0, len(blocks) - 1)))
        axis = draw(st.integers(0, len(shape) - 1))
        start, stop, _ = box[axis]
        edges = sorted({start, draw(st.integers(start, stop)), stop})
        blocks += [(*box[:axis], (low, high, 1), *box[axis + 1 :]) for low, high in pairwise(edges)]
    return dict(enumerate(blocks))


def _share_of(table, column, rank, ranks, step):
    """What a rank sends of a column. A few ranks have most rows, and those ranks change with the step."""
    values = table[column.name or min(table)]
    cuts = np.random.default_rng(step).dirichlet([0.3] * ranks).cumsum()[:-1] * len(values)
    rows = np.split(np.arange(len(values)), cuts.round().astype(int))[rank]
    return values[rows][passing(column.where, lambda name: table[name][rows]) if column.where else ...]


class Simulation:
    """`splits` is as in `grid`, or a dict by array of such splits or of {rank: box}.

    Arrays named in `static` have no time axis. `every` maps names to their periods.
    Particles are a list with a dict of columns for each step. The ranks get uneven shares of each.
    """

    def __init__(self, arrays, splits=(2,), *, times=None, static=(), every=None, order="C"):
        self.arrays, self.times, self.order = arrays, times, order
        self.layouts = {}
        for name, values in arrays.items():
            if isinstance(values, list):
                species = Particles({column: rows.dtype for column, rows in values[0].items()})
                self.layouts |= assemble([{name: species.cell(n, prod(splits))} for n in range(prod(splits))])
                continue
            shape = values.shape if name in static else values.shape[1:]
            split = splits[name] if isinstance(splits, dict) else splits
            blocks = split if isinstance(split, dict) else grid(shape, split)
            period = (every or {}).get(name, 1)
            self.layouts[name] = Layout(
                name, shape, values.dtype.name, Decomposition.of(blocks.items()), period, name in static
            )
        self.ranks = 1 + max(int(layout.blocks.ranks.max()) for layout in self.layouts.values())
        self.length = min(len(values) for name, values in arrays.items() if name not in static)

    def __getitem__(self, name):
        return source(Leg("run"), self.layouts[name])

    def compile(self, analysis):
        """These ranks send plain elements, so the runners make every reduction themselves."""
        return pushdown.unreduced(compile_job("job", {"analysis": analysis}, 20.0).analyses[0])

    def mask(self, analysis, name):
        """How many times each element of an array is among the analysis' reads."""
        counts = np.zeros(self.layouts[name].shape, int)
        spec, whole = self.compile(analysis), boxes.dense([0] * counts.ndim, counts.shape)
        for reads in spec.reads.values():
            for read in reads:
                if read.array == name:
                    counts[index_lists.locate(read.box, read.lists, spec.index_lists, whole)] += 1
        return counts

    def piece(self, reads, step, fragment=False, lists=None):
        """With `fragment`, the parts are cut up as other jobs' reads would cut them."""
        parts, payload = [], bytearray()
        for read in reads:
            static = self.layouts[read.array].static
            if static != (step == STATIC_STEP):
                continue
            whole = self.arrays[read.array] if static else self.arrays[read.array][step]
            if column := read.column:
                values = _share_of(whole, column, read.box[0][0], self.ranks, step)
                payload += bytes(-len(payload) % 64)
                parts.append(Part(read.array, read.box, len(payload), "C", column=column, rows=len(values)))
                payload += values.tobytes()
                continue
            if read.lists:  # The elements are pushed together, to where the read's box lies.
                picked = whole[
                    index_lists.locate(
                        read.box, read.lists, lists, boxes.dense([0] * whole.ndim, whole.shape)
                    )
                ]
                whole = np.zeros_like(whole)
                whole[*(slice(*span) for span in read.box)] = picked
            if read.narrowed == PACKED:
                values = whole[*(slice(*span) for span in read.box), ...].copy()
                packed = bytearray(elements_bytes(values.size, values.dtype.name, PACKED))
                _native.gather(packed, [(values, 0, 0, native_reduction(values.dtype, PACKED, None))], False)
                parts.append(Part(read.array, read.box, len(payload), "C", PACKED, lists=read.lists))
                payload += packed
                continue
            comb = tuple(boxes.span(range(*span)[::2]) for span in read.box)
            for box in [comb, *boxes.subtract(read.box, comb)] if fragment else [read.box]:
                payload += bytes(-len(payload) % 64)
                parts.append(Part(read.array, box, len(payload), self.order, lists=read.lists))
                payload += whole[*(slice(*span) for span in box), ...].tobytes(self.order)
        return parts, bytes(payload)

    def values(self, analysis, **options):
        """The values of the steps that have one. No step may fail."""
        results = self.run(analysis, **options)
        for result in results:
            assert result.status != "failed", result.reason
        return [result.value for result in results if result.status == "ok"]

    def run(self, analysis, *, workers=2, skipped=(), seed=None, fragment=False, primaries=None):
        """With a seed, partitions go to random workers, and inputs come shuffled and sometimes twice."""
        spec = pushdown.unreduced(analysis) if isinstance(analysis, AnalysisSpec) else self.compile(analysis)
        rng = None if seed is None else random.Random(seed)
        if primaries is None:
            primaries = [rank * workers // self.ranks for rank in range(self.ranks)] + [workers - 1]
            if rng:
                primaries = [rng.randrange(workers) for _ in primaries]
        used = [step for step in spec.steps.between(0, self.length) if step not in skipped]
        self.last_run = _Run(spec, primaries, used, rng)
        for rank, reads in spec.reads.items():
            for step in [STATIC_STEP, *used]:
                parts, payload = self.piece(reads, step, fragment, spec.index_lists)
                tiles = [[part] for part in parts] if fragment else [parts] * bool(parts)
                for n, tile in enumerate(tiles):
                    own = payload[tile[0].offset :]
                    moved = [replace(part, offset=part.offset - tile[0].offset) for part in tile]
                    self.last_run.post(
                        primaries[rank], tasks.Arrived(step, rank, moved, 3 * n, len(tiles)), own
                    )
        for step in used:
            self.last_run.tell_all(Timestamp(step, float(step if self.times is None else self.times[step])))
        return self.last_run.finish()


class _Run:
    """`state` has each partition's last committed state, and `sent` every Value with its size."""

    def __init__(self, spec, primaries, used, rng):
        self.spec, self.primaries, self.used, self.rng = spec, primaries, used, rng
        self.runners = {
            worker: Runner() for worker in sorted({primaries[partition] for partition in spec.partitions})
        }
        self.queue, self.results, self.sent = [], [], []
        self.carried, self.outcomes = {}, {}
        self.state = dict.fromkeys(spec.state_bytes, PackedState(b"", {}))
        for worker, runner in self.runners.items():
            share = spec.program.share(
                partition for partition in spec.partitions if primaries[partition] == worker
            )
            runner.receive(tasks.Load(0, worker, primaries, STATIC_STEP), share.pack())
            assert runner.take() == [(tasks.Loaded(0), b"")]

    def post(self, worker, message, payload=b""):
        self.post_together(worker, [(message, payload)])

    def post_together(self, worker, messages):
        self.queue += [(worker, messages)] * (2 if self.rng and self.rng.random() < 0.2 else 1)

    def tell_all(self, message):
        for worker in self.runners:
            self.post(worker, message)

    def window(self, position):
        return self.used[:position][::-1][: self.spec.depth]

    def finish(self):
        for position, step in enumerate(self.used):
            self.tell_all(tasks.Begin(step, self.window(position)))
        for position, step in enumerate(self.used):
            for partition, state in self.state.items():
                self.post_together(self.primaries[partition], offline.carry(step, {partition: state}))
            while step not in self.outcomes:
                self.turn()
            outcome, payload = self.outcomes[step]
            if outcome.status != "failed":
                self.state = {partition: self.carried.pop((step, partition)) for partition in self.state}
            self.results.append(
                Result(step, outcome.status, pickle.loads(payload) if payload else None, outcome.reason)
            )
            for runner in self.runners.values():
                runner.receive(tasks.Retain(step + 1, self.window(position + 1)), b"")
        return self.results

    def turn(self):
        if self.rng:
            self.rng.shuffle(self.queue)
        count = self.rng.randint(1, 1 + len(self.queue) // 4) if self.rng else len(self.queue)
        delivered, self.queue = self.queue[:count], self.queue[count:]
        for worker, messages in delivered:
            for message, payload in messages:
                self.runners[worker].receive(message, payload)
        busy = [runner for runner in self.runners.values() if runner.next_step() is not None]
        assert delivered or busy, "the step is stuck"
        for runner in busy:
            states = offline.saved_states(emitted := runner.work(), self.state)
            for message, payload in emitted:
                match message:
                    case tasks.Value():
                        self.sent.append((message, len(payload)))
                        self.post(message.worker, message, bytes(payload))
                    case tasks.Carried():
                        for listed in message.states:
                            self.carried[message.step, listed.partition] = states[listed.partition]
                    case tasks.Outcome():
                        self.outcomes.setdefault(message.step, (message, payload))


def rank_boxes(layout):
    """Every block of the array, beside its rank."""
    ranks = sorted(set(layout.blocks.ranks.tolist()))
    return [(rank, box) for rank in ranks for box in layout.boxes_of(rank)]
