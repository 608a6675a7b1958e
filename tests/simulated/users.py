"""A simulation and its analysts in the simulated world. They record what they see, for the checker."""

import pickle
import random
from contextlib import contextmanager
from functools import cache
from typing import NamedTuple
from unittest import mock

import numpy as np
from msgspec.structs import replace

import tailrace
from tailrace.bridge.particles.limits import PutLimits
from tailrace.bridge.state_machine import Rank
from tailrace.graph import compile_job, source
from tailrace.protocol.arrays import assembly
from tailrace.protocol.arrays.assembly import assemble
from tailrace.protocol.state.legs import NO_LEG
from tailrace.protocol.state_machine import SCHEDULER, Machine
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import documents, fragments
from tailrace.protocol.wire import messages as m
from tailrace.simd import _native
from tests.checker.judge import RunningSum
from tests.checker.records import Closed, Got, Put, RankLog, Reading
from tests.simulated import particles
from tests.system import sums_on_workers

TURN_ROUNDS = 8
"""How many of the network's delays a put waits at most for its thread to connect."""
DTYPE = "int64"
"""That of the array "x". Its values and their sums are exact in float64 too."""
HAS_PARTICLES = False


def finished_tiles(reservation, orders, step, rank):
    """A simulated rank has no thread for its sums and no gates, so it makes them at once."""
    tiles = reservation.tiles(orders, step, rank)
    for task in reservation.tasks:
        _native.run_task(task)
    return tiles


def length(rank):
    return 9 if rank % 5 == 1 else 1


def cell(rank, step):
    return (rank + 1) * 1_000_003 + (step + 1) ** 2 * (rank + 7)


def total(size, step):
    return sum(length(rank) * cell(rank, step) for rank in range(size))


@cache
def declarations(size, with_sparse=False):
    """The array "sparse" is put only on even steps."""
    starts = np.cumsum([0, *map(length, range(size))])
    declared = [
        {
            "x": tailrace.Block((starts[-1],), (starts[rank],), (length(rank),), DTYPE),
            "mesh": tailrace.Block((starts[-1],), (starts[rank],), (length(rank),), "int64", static=True),
        }
        for rank in range(size)
    ]
    for blocks in declared if with_sparse else ():
        x = blocks["x"]
        blocks["sparse"] = tailrace.Block(x.global_shape, x.start, x.shape, DTYPE, every=2)
    for rank, blocks in enumerate(declared if HAS_PARTICLES else ()):
        blocks["e"] = particles.DECLARED.cell(rank, size)
    return declared


@contextmanager
def _declaring(name, value):
    def forget():
        for remembered in (declarations, job_spec):
            remembered.cache_clear()

    forget()
    try:
        with mock.patch(f"{__name__}.{name}", value):
            yield
    finally:
        forget()


@contextmanager
def rows_by_rank(rows):
    """Gives all ranks blocks of one length. These stories are about large pieces, so no rank sums them."""
    with _declaring("length", lambda rank: rows), sums_on_workers():
        yield


def in_floats():
    """Makes the array one that ranks can summarise."""
    return _declaring("DTYPE", "float64")


def with_concurrent_calls():
    """Makes the analysis "total" add each step up in two calls of `apply`, which several workers make."""

    def sum_of_step(x):
        copied = x.apply(np.copy, shape=x.shape[1:], dtype=x.dtype, concurrent=2)
        return copied.apply(np.sum, shape=(), dtype=x.dtype, concurrent=3)

    return _declaring("_sum_of_step", sum_of_step)


def _sum_of_step(x):
    return x.sum(axis=1)


@contextmanager
def with_particles():
    """Adds the particles "e", which the analyses "total", "change" and "fast" then read."""
    with (
        mock.patch("tailrace.protocol.arrays.particles.GRANTED_ROWS", particles.GRANTED_ROWS),
        _declaring("HAS_PARTICLES", True),
    ):
        yield


def salt():
    """Makes a result differ each time that it is computed.

    The scenario seeds the global generator, which is never copied. Copies would repeat their draws.
    """
    return random.randrange(1 << 30)


def _salted(block):
    return block + salt()


def _accumulate(state, x):
    return state + x, (state + x).sum()


@cache
def job_spec(size, names):
    layouts = assemble(declarations(size, "even" in names))
    x, mesh = source(NO_LEG, layouts["x"]), source(NO_LEG, layouts["mesh"])
    analyses = {
        "total": tailrace.scan(_accumulate, np.int64(0), _sum_of_step(x)),
        "chunked": tailrace.scan(_accumulate, lambda step: 0 * step, x),
        "change": (x - x.lag(2)).sum(axis=1),
        "rare": (x[1::3] * mesh).sum(axis=1),
        "gathered": x,
        "corner": x[:, :1].sum(axis=1),
        "pair": x[:, :2].sum(axis=1),
        "recent": abs(x.window(8)).sum(axis=(1, 2)),
        "salted": x.map_blocks(_salted, dtype="int64").sum(axis=1),
    }
    peak = x.max(axis=1)
    analyses |= {
        "peak": peak,
        "rare-peak": x[1::3].max(axis=1),
        "climb": peak - peak.lag(1),
        "peaks": tailrace.scan(_accumulate, np.int64(0), peak),
    }
    if HAS_PARTICLES:
        e = source(NO_LEG, layouts["e"])
        charge = e["w"].sum()
        analyses |= {
            "total": tailrace.scan(_accumulate, np.int64(0), charge),
            "change": charge - charge.lag(2),
            "fast": e[e["u"] > 0]["v"].sum() + x.sum(axis=1),
        }
    if "eighth" in names:
        analyses["eighth"] = x[:, ::8].sum(axis=1)
    if "alternate" in names:
        analyses["alternate"] = x[:, ::2].sum(axis=1)
    if "most" in names:
        analyses["most"] = x[:, ::2].sum(axis=1) + x[:, 1::4].sum(axis=1)
    if "long-lag" in names:
        analyses["long-lag"] = (x[:, ::40] * x[:, ::40].lag(20)).sum(axis=1)
    if "masked" in names:
        analyses["masked"] = (x[:, ::40].max(axis=1, keepdims=True) * abs(x[:, :1] - mesh)).max(axis=1)
    if "tail" in names:  # It needs a second rank.
        analyses["tail"] = x[:, length(0) :].sum(axis=1)
    if "even" in names:  # Only "even" reads rank 0, so on odd steps that rank sends just the time.
        analyses["even"] = source(NO_LEG, layouts["sparse"]).sum(axis=1)
        analyses["slope"] = tailrace.derivative(x[:, -1:]).sum(axis=1)
    return compile_job("", {name: analyses[name] for name in names}, None)


class OfStep(NamedTuple):
    expected: object
    may_warm_up: object = lambda step: False
    initial: None = None
    ranks: frozenset[int] | None = None
    """The ranks that it reads, or None for all."""

    def advance(self, state, step):
        return self.expected(step)

    def objection(self, state, got):
        if self.may_warm_up(got.step) and got.status == "warmup":
            return None
        return None if got.value == state else f"got {got.value}, and expected {state}"


def models(size, accepted, lossy=False, lost=()):
    """`accepted` has the job's steps that were not skipped, which are the ones that a lag counts.

    A lag that is carried as state warms up again if a step that it looks back to is `lost`, and at any step
    of a `lossy` run.
    """
    whole = cache(lambda step: total(size, step))
    before = dict(zip(accepted[1:], accepted, strict=False))

    def peak(step):
        return cell(size - 1, step)

    two_before = dict(zip(accepted[2:], accepted, strict=False))
    return {
        "total": RunningSum(whole),
        "chunked": RunningSum(whole),
        "change": OfStep(
            lambda step: whole(step) - whole(two_before[step]) if step in two_before else None,
            lambda step: lossy or any(two_before.get(step, step) <= lost_step < step for lost_step in lost),
        ),
        "even": OfStep(whole),
        "gathered": OfStep(whole),
        "fast": OfStep(lambda step: 2 * whole(step)),
        "peak": OfStep(peak),
        "climb": OfStep(lambda step: peak(step) - peak(before[step]) if step in before else None),
        "peaks": RunningSum(peak),
        "rare": OfStep(lambda step: 3 * whole(step)),
        "corner": OfStep(lambda step: cell(0, step), ranks=frozenset([0])),
        "tail": OfStep(lambda step: whole(step) - length(0) * cell(0, step)),
    }


class Simulation:
    """Ranks that step at the same pace, but apart by up to a `spread` of a step.

    With `holds_gil`, a rank's thread runs only inside `put` and `close`.
    With `waits`, each put asks for its verdict, except on the ranks in `hasty`.
    """

    def __init__(
        self,
        world,
        size,
        period_s,
        buffer_bytes=None,
        *,
        holds_gil=False,
        waits=False,
        spread=0.5,
        name="rank",
        with_sparse=False,
        ranks_each=3,
    ):
        self.world, self.size, self.period_s = world, size, period_s
        self.holds_gil, self.waits, self.spread = holds_gil, waits, spread
        self.hasty = set()
        self.with_particles = set()
        """Each rank and step that has sent tiles of particles, which may have no bytes."""
        self.overfull = set()
        """The steps whose particles did not fit in some rank's `buffer_bytes`."""
        self.last_step, self.close_limit_s, self.unknown_before = None, 60.0, [0] * size
        self.nodes, self.receipts, self.closed = [], [[] for _ in range(size)], [None] * size
        for rank in range(size):
            blocks, machine = declarations(size, with_sparse)[rank], f"sim{rank // ranks_each}"
            join = m.Join(
                f"{name}{rank}", NO_LEG, rank, size, assembly.pack(blocks), buffer_bytes, 0.2, machine
            )
            self.nodes.append(world.start(f"{name}{rank}", Rank(join, blocks)))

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
        jitter_s = self.world.rng.uniform(0, self.period_s * self.spread)
        self.world.after(max(0, due - self.world.now) + jitter_s, self._begin, rank, due)

    def _begin(self, rank, due):
        node = self.nodes[rank]
        if not node.alive:
            return
        if self.last_step is not None and node.machine.position >= self.last_step:
            node.machine.close()
            if self.holds_gil:
                self.world.give_turn(node)
            self._await_close(rank, self.world.now)
            return
        node.machine.statics.keep({"mesh": np.full(length(rank), 3)})
        if self.holds_gil and node.machine.needs_news:
            self.world.give_turn(node)
        receipt, reservation = node.machine.begin()
        self.receipts[rank].append((receipt, receipt.status))
        self.world.after(self.world.rng.uniform(0, 0.002), self._finish, rank, due, receipt.step, reservation)

    def _finish(self, rank, due, step, reservation):
        node = self.nodes[rank]
        if reservation and node.alive:
            declaration = dict.fromkeys(("x", "sparse"), np.full(length(rank), cell(rank, step), DTYPE))
            orders = reservation.fill(declaration, True)
            if reservation.cut.particles:
                own = particles.by_rank(self.size, step, total(self.size, step))[rank]
                limits = PutLimits(
                    rank,
                    0.2,
                    node.machine.join.buffer_bytes,
                    node.machine.outbox,
                    node.machine.held_bytes,
                    lambda make_room, _: (make_room(), self.overfull.add(step)),
                )
                self.with_particles.add((rank, step))
                reservation.copy_particles({"e": own}, limits)
            node.machine.finish(step, step / 2, finished_tiles(reservation, orders, step, rank))
            if self.waits and rank not in self.hasty:
                node.machine.outbox.awaited = step
        if self.holds_gil and node.alive:
            self.world.give_turn(node)
            node.machine.prepare_for_pause()
            self.world.flush(node)
            self.world.after(2 * self.world.delay_s, self._end_turn, rank, due, TURN_ROUNDS)
        else:
            self.world.flush_soon(node)
            self._schedule(rank, due + self.period_s)

    def _end_turn(self, rank, due, rounds):
        self.world.flush(self.nodes[rank])  # A put is woken only by the end of a flush.
        if rounds and self.nodes[rank].machine.is_connecting:
            self.world.after(self.world.delay_s, self._end_turn, rank, due, rounds - 1)
        else:
            self.nodes[rank].paused = True
            self._schedule(rank, due + self.period_s)

    def _await_close(self, rank, began):
        node = self.nodes[rank]
        self.world.flush(node)
        if node.alive and node.machine.is_closed(firm=False):
            outbox = node.machine.outbox
            totals, took_s = (outbox.totals["accepted"], outbox.totals["skipped"]), self.world.now - began
            self.closed[rank] = Closed(*totals, outbox.undelivered(), took_s, self.close_limit_s)
            self.unknown_before[rank] = (
                node.machine.session.schedule.unknown_before if node.machine.session else 0
            )
            node.machine.leave_now()
            self.world.flush(node)
            self.world.after(0.01, self.world.kill, node)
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

    def __init__(self, world, job, spec, priority=0, replaces=None):
        super().__init__(world)
        self.priority, self.replaces, self.answer = priority, replaces, None
        self.job, self.spec, self.refusal, self._packed = job, spec, None, None

    def question(self):
        if self.overview.open_run and not self._packed:
            spec = replace(self.spec, run=self.overview.open_run, name=str(self.replaces or self.job))
            spec, apart = fragments.split(spec)
            self._packed = documents.pack(spec)
            for pipeline, own in enumerate(apart, self.job):
                if own:
                    self.world.start(f"uploader{pipeline}", Uploader(self, pipeline, own))
        request = m.Submit(self.job, self.priority, bool(self.replaces))
        return (SCHEDULER, request, self._packed) if self._packed else None

    def answered(self, message, payload):
        self.done, self.refusal, self.answer = True, message.refusal, message


class Uploader(Analyst):
    patience_ticks = TIMEOUTS.suspect

    def __init__(self, submitter, pipeline, fragments):
        super().__init__(submitter.world)
        self.submitter, self.pipeline, self.fragments, self.missing = submitter, pipeline, fragments, []

    def question(self):
        placement, self.done = self.overview.placement, self.submitter.done
        if pipeline := placement.pipelines().get(self.pipeline):
            number = self.missing.pop() if self.missing else None
            payload = b"" if number is None else self.fragments[number]
            return (
                placement.members[pipeline.coordinators[0]].address,
                m.Upload(self.pipeline, number),
                payload,
            )
        return None

    def answered(self, message, payload):
        self.missing += message.missing or []
        if not self.missing:
            self.start_over()


class Canceller(Submitter):
    def question(self):
        return SCHEDULER, m.Cancel(self.job), b""


class Operator(Submitter):
    def __init__(self, world, request):
        super().__init__(world, None, None)
        self.request = request

    def question(self):
        return SCHEDULER, self.request, b""


class Reader(Analyst):
    patience_ticks = TIMEOUTS.suspect

    def __init__(self, world, pipeline, name):
        super().__init__(world)
        self.pipeline, self.step = pipeline, 0
        self.reading = Reading(name, ended=False)

    def question(self):
        placement = self.overview.placement
        if pipeline := placement.pipelines().get(self.pipeline):
            self.steps, self.reading.stride = pipeline.steps, pipeline.steps.stride
            return placement.members[pipeline.coordinators[0]].address, m.Poll(self.pipeline, self.step), b""
        return None

    def summary(self, value):
        return int(np.sum(value))

    def answered(self, answer, values):
        if not (self.reading.results or self.reading.missed):
            self.reading.start = self.steps.between(answer.step).start
        self.step, used = answer.step, 0
        for record, size in zip(answer.records, answer.sizes, strict=True):
            value = self.summary(pickle.loads(values[used : used + size])) if record.status == "ok" else None
            for step in self.steps.between(max(self.step, record.start), record.watermark.step):
                if record.status is None:
                    self.reading.missed.append(step)
                    continue
                got = Got(step, record.time, record.status, value, record.reason, self.world.now)
                self.reading.results.append(got)
            self.step, used = record.watermark.step, used + size
        self.done = self.reading.ended = answer.ended
        if answer.ask_elsewhere:
            self.start_over()
