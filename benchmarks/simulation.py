"""A stand-in simulation: processes that each play some ranks, with a barrier after every step."""

import multiprocessing
import os
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from copy import deepcopy
from dataclasses import dataclass
from functools import partial
from multiprocessing.connection import Connection, wait
from typing import Any, Self

import numpy as np
from threadpoolctl import threadpool_limits

import tailrace
from benchmarks.workload import VARIANTS, Field, Reference, time_of

POLL_S = 0.0003
LEAD_S = 0.2
PATIENCE_S = 120.0
BARE_COPY_AT = 0.75
"""The share of a step after which the bare copies are made, when its analysis is normally over."""
FILL_LEAD = 0.125
"""The share of a step by which the filling of a buffer comes before its put."""

TIMINGS = np.dtype(
    [(name, float) for name in ("began", "put", "stall", "fill", "bare", "work", "busy", "aside", "left")]
)
"""Of one step in one process. `began`, `put` (the last put's return) and `left` (the barrier) are read
from the machine's monotonic clock. `work` is the work's wall time, `busy` its CPU time, and `aside`
the CPU time of the process's other threads in the whole step. `fill` is the time to ask for the bridge's
buffer and to copy the chunk into it, which stands for a solver's last write of its field."""


@dataclass(frozen=True)
class Pace:
    periods_s: Sequence[float]
    """From each step's start to the next one's. Lost time is never made up."""
    wait: bool | None = None
    bare_copies: bool = False
    work: int = 0
    """Matrix products after each put."""
    buffer: bool = False
    """The ranks fill `bridge.buffer` before the step is due, and put that."""
    awaits_verdicts: bool = True
    """Without it, the last steps may still be pending at the end, and are not counted."""


@dataclass(frozen=True)
class Played:
    steps: range
    timings: np.ndarray
    """By process and step."""
    accepted: np.ndarray
    """By step: how many ranks were told so in the end."""
    skipped: np.ndarray
    pending: int
    """Puts that returned before their verdict."""
    elapsed_s: float

    def slowest(self, timing: str) -> np.ndarray:
        return self.timings[timing].max(axis=0)


def compute(products: int) -> None:
    """Stays in cache and, like a solver in C or Fortran, does not hold the GIL."""
    matrix, out = np.full((384, 384), 0.5), np.empty((384, 384))
    for _ in range(products):
        np.matmul(matrix, matrix, out=out)


class Ranks:
    """Lives in one process of the simulation, which calls the public methods by name."""

    def __init__(self, field: Field, ranks: list[int], arrivals: Any, index: int) -> None:
        self.field, self.ranks, self.index = field, ranks, index
        self.arrivals = np.frombuffer(arrivals, np.int64)
        self.chunks = [[field.variant(rank, number) for number in range(VARIANTS)] for rank in ranks]
        self.copies = [deepcopy(variants[0]) for variants in self.chunks]
        self.connect = tailrace.Bridge  # Imports now, outside the measured join time and memory.
        self.bridges: list[Any] = []

    def reference(self) -> Reference | None:
        pairs = zip(self.ranks, self.chunks, strict=True)
        return Reference.merge(Reference.of(self.field, rank, variants) for rank, variants in pairs)

    def join(self, address: str, first_step: int, arrays: int) -> None:
        os.environ["TAILRACE_LAUNCH"] = "benchmark"  # Unlike `launch=`, this lets older releases run too.
        connect = partial(self.connect, address, size=self.field.ranks, first_step=first_step)
        self.bridges = [connect(rank=rank, arrays=self.declaration(rank, arrays)) for rank in self.ranks]

    def declaration(self, rank: int, arrays: int) -> dict[str, tailrace.Block]:
        names = ["x", *(f"unread{number}" for number in range(1, arrays))]
        return dict.fromkeys(names, self.field.block(rank))

    def arrays(self, rank: int, step: int, chunk: Any) -> dict[str, np.ndarray]:
        return {"x": chunk}

    def wait_for_primaries(self) -> None:
        deadline = time.monotonic() + PATIENCE_S
        for bridge in self.bridges:
            while not (awaited := bridge.statistics().waiting_for).startswith("a job"):
                if time.monotonic() > deadline:
                    raise TimeoutError(f"rank {bridge.rank} is waiting for {awaited}")
                time.sleep(0.05)

    def wait_for_analysis(self) -> None:
        for bridge in self.bridges:
            if not bridge.wait_for_analysis(PATIENCE_S):
                raise TimeoutError(f"no step was admitted: waiting for {bridge.statistics().waiting_for}")

    def leave(self) -> None:
        with ThreadPoolExecutor(max(1, len(self.bridges))) as pool:
            list(pool.map(lambda bridge: bridge.close(), self.bridges))
        self.bridges = []

    def play(self, first: int, due: float, pace: Pace) -> tuple[np.ndarray, np.ndarray, int, float]:
        start, pending, receipts = due, 0, []
        timings = np.zeros(len(pace.periods_s), TIMINGS)
        for step, period_s in enumerate(pace.periods_s, first):
            row = timings[step - first]
            chunks = given = self._stamped(step)
            aside_s = time.process_time() - time.thread_time()
            if pace.buffer and self.bridges:
                _sleep_until(due - FILL_LEAD * period_s)
                given, row["fill"] = self._filled(chunks)
            _sleep_until(due)
            row["began"] = time.monotonic()
            for bridge, chunk in zip(self.bridges, given, strict=False):
                arrays, now = self.arrays(bridge.rank, step, chunk), time_of(step)
                began = time.monotonic()
                receipt = bridge.put(arrays, time=now, wait=pace.wait)
                ended = time.monotonic()
                row["put"], row["stall"] = ended, max(row["stall"], ended - began)
                pending += receipt.status == "pending"
                receipts.append(receipt)
            if pace.work:
                began, used = time.monotonic(), time.thread_time()
                compute(pace.work)
                row["busy"], row["work"] = time.thread_time() - used, time.monotonic() - began
            self._barrier()
            row["left"] = time.monotonic()
            if pace.bare_copies:
                _sleep_until(due + BARE_COPY_AT * period_s)
                row["bare"] = max(map(_time_copy, self.copies, chunks))
            row["aside"] = time.process_time() - time.thread_time() - aside_s
            due = max(due + period_s, float(row["left"]))
        verdicts = self._verdicts(receipts, len(timings), PATIENCE_S * pace.awaits_verdicts)
        return timings, verdicts, pending, due - start

    def _filled(self, chunks: list[np.ndarray]) -> tuple[list[np.ndarray], float]:
        lent, longest_s = [], 0.0
        for bridge, chunk in zip(self.bridges, chunks, strict=True):
            began = time.monotonic()
            lent.append(bridge.buffer("x", "F" if self.field.fortran else "C"))
            np.copyto(lent[-1], chunk)
            longest_s = max(longest_s, time.monotonic() - began)
        return lent, longest_s

    def _stamped(self, step: int) -> list[np.ndarray]:
        chunks = [variants[step % VARIANTS] for variants in self.chunks]
        for rank, chunk in zip(self.ranks, chunks, strict=True):
            chunk[0, 0] = self.field.stamp(rank, step)
        return chunks

    def _barrier(self) -> None:
        """Sleeps while it waits, because ranks outnumber their cores."""
        self.arrivals[self.index] += 1
        while self.arrivals.min() < self.arrivals[self.index]:
            time.sleep(POLL_S)

    def _verdicts(self, receipts: list[Any], steps: int, patience_s: float) -> np.ndarray:
        deadline = time.monotonic() + patience_s
        for receipt in receipts:
            receipt.wait(max(0.0, deadline - time.monotonic()))
        statuses = np.array([receipt.status for receipt in receipts], str).reshape(steps, len(self.bridges))
        return np.array([(statuses == verdict).sum(axis=1) for verdict in ("accepted", "skipped")])


def _sleep_until(moment: float) -> None:
    time.sleep(max(0.0, moment - time.monotonic()))


def _time_copy(copy: np.ndarray, chunk: np.ndarray) -> float:
    began = time.monotonic()
    np.copyto(copy, chunk)
    return time.monotonic() - began


def _serve(pipe: Connection, cores: Sequence[int], player: type[Ranks], *arguments: Any) -> None:
    os.sched_setaffinity(0, cores)
    threadpool_limits(1)
    ranks = player(*arguments)
    while True:
        method, *arguments = pipe.recv()
        pipe.send(getattr(ranks, method)(*arguments))


class Simulation:
    """Has a process for each entry of `cores`, which lists the cores that the process may use."""

    def __init__(self, field: Any, cores: Sequence[Sequence[int]], player: type[Ranks] = Ranks) -> None:
        context = multiprocessing.get_context("forkserver")
        self.field = field
        self._arrivals = context.RawArray("q", len(cores))
        self._step = 0
        self._pipes, self._processes = [], []
        for index, ranks in enumerate(np.array_split(range(field.ranks), len(cores))):
            near, far = context.Pipe()
            arguments = far, cores[index], player, field, ranks.tolist(), self._arrivals, index
            self._processes.append(context.Process(target=_serve, args=arguments, daemon=True))
            self._processes[-1].start()
            self._pipes.append(near)
            far.close()
        self.pids = [process.pid for process in self._processes]
        parts = self.call("reference")
        self.reference = Reference.merge(parts) if all(parts) else None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for process in self._processes:
            process.kill()
        for process, pipe in zip(self._processes, self._pipes, strict=True):
            process.join()
            pipe.close()

    def join(self, address: str, first_step: int = 0, arrays: int = 1) -> None:
        self._step = first_step
        self.call("join", address, first_step, arrays)

    def wait_for_primaries(self) -> None:
        self.call("wait_for_primaries")

    def wait_for_analysis(self) -> None:
        self.call("wait_for_analysis")

    def leave(self) -> None:
        self.call("leave")

    @property
    def barriers_reached(self) -> int:
        """By the fastest process, so this rises while the others are still in their puts."""
        return max(self._arrivals)

    def play(self, pace: Pace) -> Played:
        """Returns once every put has its verdict. Without `join`, the steps have no put."""
        steps = range(self._step, self._step + len(pace.periods_s))
        self._step = steps.stop
        lead_s = LEAD_S + pace.buffer * FILL_LEAD * pace.periods_s[0]
        replies = self.call("play", steps.start, time.monotonic() + lead_s, pace)
        timings, verdicts, pending, elapsed_s = zip(*replies, strict=True)
        return Played(steps, np.array(timings), *sum(verdicts), sum(pending), max(elapsed_s))

    def call(self, *request: Any) -> list[Any]:
        """Reads whichever answers first: a process that dies leaves the others in the barrier."""
        for pipe in self._pipes:
            pipe.send(request)
        replies: dict[Any, Any] = {}
        while waiting := [pipe for pipe in self._pipes if pipe not in replies]:
            replies |= {pipe: pipe.recv() for pipe in wait(waiting)}
        return [replies[pipe] for pipe in self._pipes]
