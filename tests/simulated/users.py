"""A simulation and its analysts in the simulated world. They record what they see, for the checker."""

import pickle
import random
from functools import cache
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

import tailrace
from tailrace.bridge.machine import Rank
from tailrace.graph import compile_job, source
from tailrace.protocol import arrays, documents
from tailrace.protocol import messages as m
from tailrace.protocol.machine import SCHEDULER, SUSPECT_TICKS, Machine
from tests.checker.judge import RunningSum
from tests.checker.records import Closed, Got, Put, RankLog, Reading

CLOSE_TIMEOUT_S = 120.0
draws = random.Random()
"""Seeded by the scenario. It makes a result differ each time that it is computed."""


def length(rank):
    return 9 if rank % 5 == 1 else 1


def cell(rank, step):
    return (rank + 1) * 1_000_003 + (step + 1) ** 2 * (rank + 7)


def total(size, step):
    return sum(length(rank) * cell(rank, step) for rank in range(size))


@cache
def declarations(size):
    starts = np.cumsum([0, *map(length, range(size))])
    return [
        {
            "x": tailrace.Block((starts[-1],), (starts[rank],), (length(rank),), "int64"),
            "mesh": tailrace.Block((starts[-1],), (starts[rank],), (length(rank),), "int64", static=True),
        }
        for rank in range(size)
    ]


def _salted(block):
    return block + draws.randrange(1 << 30)


def _accumulate(state, x):
    return state + x, (state + x).sum()


@cache
def job_spec(size, names):
    layouts = arrays.assemble(declarations(size))
    x, mesh = source("", layouts["x"]), source("", layouts["mesh"])
    analyses = {
        "total": tailrace.scan(_accumulate, np.int64(0), x.sum(axis=1)),
        "chunked": tailrace.scan(_accumulate, lambda step: 0 * step, x),
        "change": (x - x.lag(2)).sum(axis=1),
        "rare": (x[1::3] * mesh).sum(axis=1),
        "corner": x[:, :1].sum(axis=1),
        "salted": x.map_blocks(_salted, dtype="int64").sum(axis=1),
    }
    return compile_job("", {name: analyses[name] for name in names}, 20.0)


class OfStep(NamedTuple):
    expected: object
    initial: None = None

    def advance(self, state, step):
        return self.expected(step)

    def objection(self, state, got):
        return None if got.value == state else f"got {got.value}, and expected {state}"


def models(size, accepted):
    """`accepted` has the job's steps that were not skipped, which are the ones that a lag counts."""
    whole = cache(lambda step: total(size, step))
    two_before = dict(zip(accepted[2:], accepted, strict=False))
    return {
        "total": RunningSum(whole),
        "chunked": RunningSum(whole),
        "change": OfStep(lambda step: whole(step) - whole(two_before[step]) if step in two_before else None),
        "rare": OfStep(lambda step: 3 * whole(step)),
        "corner": OfStep(lambda step: cell(0, step)),
    }


class Simulation:
    """Ranks that step at the same pace, but never quite together."""

    def __init__(self, world, size, period_s, buffer_bytes=None, beside=None):
        self.world, self.size, self.period_s = world, size, period_s
        self.last_step = None
        self.nodes, self.receipts, self.closed = [], [[] for _ in range(size)], [None] * size
        for rank in range(size):
            join = m.Join(f"rank{rank}", "", rank, size, declarations(size)[rank], buffer_bytes, 0.2)
            self.nodes.append(
                world.start(f"rank{rank}", Rank(join, beside if rank == 0 and beside else "sim"))
            )

    @property
    def position(self):
        return max(map(len, self.receipts))

    def start(self):
        for rank in range(self.size):
            self._schedule(rank, self.world.now)

    def logs(self):
        return [
            RankLog(rank, [Put(r.step, r.step / 2, returned, r.status) for r, returned in receipts], closed)
            for rank, (receipts, closed) in enumerate(zip(self.receipts, self.closed, strict=True))
        ]

    def _schedule(self, rank, due):
        jitter_s = self.world.rng.uniform(0, self.period_s / 2)
        self.world.after(max(0, due - self.world.now) + jitter_s, self._begin, rank, due)

    def _begin(self, rank, due):
        node = self.nodes[rank]
        if not node.alive:
            return
        if self.last_step is not None and node.machine.position >= self.last_step:
            node.machine.close()
            self._await_close(rank, self.world.now)
            return
        node.machine.statics.keep({"mesh": np.full(length(rank), 3)})
        receipt, cut, piece = node.machine.begin()
        self.receipts[rank].append((receipt, receipt.status))
        self.world.after(self.world.rng.uniform(0, 0.002), self._finish, rank, due, receipt.step, cut, piece)

    def _finish(self, rank, due, step, cut, piece):
        node = self.nodes[rank]
        if cut and node.alive:
            node.machine.finish(
                step, step / 2, cut.copy({"x": np.full(length(rank), cell(rank, step))}, piece), piece
            )
        self.world.flush_soon(node)
        self._schedule(rank, due + self.period_s)

    def _await_close(self, rank, began):
        node = self.nodes[rank]
        self.world.flush(node)
        if node.machine.closed_cleanly or self.world.now - began > CLOSE_TIMEOUT_S:
            outbox = node.machine.outbox
            self.closed[rank] = Closed(
                outbox.totals["accepted"],
                outbox.totals["skipped"],
                outbox.undelivered(),
                self.world.now - began,
                CLOSE_TIMEOUT_S / 2,
            )
            self.world.kill(node)
        elif node.alive:
            self.world.after(0.02, self._await_close, rank, began)


class Analyst(Machine):
    """Asks one question at a time, and starts again from the scheduler whenever it gets no answer."""

    def __init__(self, world):
        super().__init__()
        self.world, self.done = world, False
        self._link, self._address, self._asked_at, self._rest_until = None, SCHEDULER, None, 0
        self.overview = None

    def question(self):
        """An address, a message and a payload."""
        raise NotImplementedError

    def answered(self, message, payload):
        raise NotImplementedError

    def receive(self, link, message, payload):
        self._asked_at = None
        if isinstance(message, m.Overview):
            self.overview = message
        else:
            self.answered(message, payload)

    def closed(self, link, ending=None):
        self._link = self._asked_at = None
        self.start_over()

    def start_over(self):
        self.overview, self._rest_until = None, self.ticks + 1

    def watch(self, heard):
        if self._asked_at is not None and self.ticks - self._asked_at > self.patience_ticks:
            self.hangup(self._link)
            self.closed(self._link)

    def advance(self, now):
        if self.done or self._asked_at is not None or self.ticks < self._rest_until:
            return
        asked = self.question() if self.overview else (SCHEDULER, m.Describe(), b"")
        if asked is None:
            self.start_over()
            return
        if asked[0] != self._address or self._link is None:
            if self._link is not None:
                self.hangup(self._link)
            self._link, self._address = self.dial(asked[0]), asked[0]
        self._asked_at = self.ticks
        self.send(self._link, *asked[1:])


class Submitter(Analyst):
    patience_ticks = 100

    def __init__(self, world, job, spec):
        super().__init__(world)
        self.job, self.spec, self.refusal, self._packed = job, spec, None, None

    def question(self):
        if self.overview.open_run and not self._packed:
            self._packed = documents.pack(replace(self.spec, run=self.overview.open_run, name=str(self.job)))
        return (SCHEDULER, m.Submit(self.job), self._packed) if self._packed else None

    def answered(self, message, payload):
        self.done, self.refusal = True, message.refusal


class Canceller(Submitter):
    def question(self):
        return SCHEDULER, m.Cancel(self.job), b""


class Reader(Analyst):
    patience_ticks = SUSPECT_TICKS

    def __init__(self, world, lane, name):
        super().__init__(world)
        self.lane, self.step = lane, 0
        self.reading = Reading(name, ended=False)

    def question(self):
        placement = self.overview.placement
        if lane := placement.lanes().get(self.lane):
            self.steps, self.reading.stride = lane.steps, lane.steps.stride
            return placement.members[lane.keepers[0]].address, m.Poll(self.lane, self.step), b""
        return None

    def answered(self, answer, values):
        if not (self.reading.results or self.reading.missed):
            self.reading.start = self.steps.between(answer.step).start
        self.step, used = answer.step, 0
        for record, size in zip(answer.records, answer.sizes, strict=True):
            value = int(pickle.loads(values[used : used + size])) if record.status == "ok" else None
            for step in self.steps.between(max(self.step, record.start), record.head.step):
                if record.status is None:
                    self.reading.missed.append(step)
                    continue
                got = Got(step, record.time, record.status, value, record.reason, self.world.now)
                self.reading.results.append(got)
            self.step, used = record.head.step, used + size
        self.done = self.reading.ended = answer.ended
        if answer.doubt:
            self.start_over()
