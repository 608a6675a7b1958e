"""Plays ranks of the simulation, each with a bridge of its own, and logs what they are told."""

import ctypes
import operator
import os
import resource
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import tailrace
from tests.checker.field import COLUMNS, PSI, PSI_EVERY, Field, time_of
from tests.checker.logs import Began, Ended, Log, Puts
from tests.checker.records import Closed, Put

PUT_TIMEOUT_S = 0.2
SCRIBBLE = -7e6
"""Overwrites a chunk as soon as `put` returns. One such element ruins every answer."""
PR_SET_THP_DISABLE = 41
WATCH_S = 0.02
_LIBC = ctypes.PyDLL(None)
"""Its calls keep the GIL."""


def use_small_pages() -> None:
    """One fault on a huge page would stand for 512 fresh ones."""
    assert ctypes.CDLL(None).prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0) == 0


def hold_the_gil(seconds: float) -> None:
    """Stands in for a solver that is wrapped by f2py or pybind11, which keep the GIL by default."""
    _LIBC.usleep(round(seconds * 1e6))


class Stopwatch:
    """Times a call of the bridge, and finds the part of it in which other programs had the caller's core.

    That part is never overstated, so that it cannot hide a call that sleeps or computes for too long.
    """

    def __enter__(self):
        self._before = time.perf_counter(), self._other_threads_cpu_s(), self._queued_s(), self._faults()
        self.started_at, self._began = time.time(), time.perf_counter()
        return self

    def __exit__(self, *_) -> None:
        self.took_s = time.perf_counter() - self._began
        after = self._faults(), self._queued_s(), self._other_threads_cpu_s(), time.perf_counter()
        self.fresh_pages, queued_s, rivals_s, outer_s = map(operator.sub, after, reversed(self._before))
        # The bridge's own threads may have had the core, and a wait may lie just outside the call.
        self.queued_s = max(0.0, queued_s - max(0.0, rivals_s) - (outer_s - self.took_s))

    @staticmethod
    def _queued_s() -> float:
        """It keeps the GIL, since the time to get that back would be taken off the call's wait for a core."""
        text = ctypes.create_string_buffer(100)
        file = _LIBC.open(b"/proc/thread-self/schedstat", os.O_RDONLY)
        _LIBC.read(file, text, len(text) - 1)
        _LIBC.close(file)
        return int(text.value.split()[1]) / 1e9

    @staticmethod
    def _other_threads_cpu_s() -> float:
        return time.process_time() - time.thread_time()

    @staticmethod
    def _faults() -> int:
        return resource.getrusage(resource.RUSAGE_THREAD).ru_minflt


class Ranks:
    def __init__(self, address: str, field: Field, ranks: range, out: Path, lend: bool = False) -> None:
        """With `lend`, a rank computes `phi` into the bridge's buffer, and puts only the arrays it wants."""
        self.field, self._lend = field, lend
        self._log = Log(out / f"ranks-{ranks.start}.jsonl")
        self._log.write(Began(field, list(ranks), PUT_TIMEOUT_S))
        # The ranks take turns with one array, which keeps a process that plays many of them small.
        self._array = np.empty((field.rows[ranks].max(), COLUMNS), np.float32)
        field.fill(self._array, 0, 0)
        self.bridges = {rank: self._bridge(address, rank) for rank in ranks}
        self._receipts = []
        self._pending = []

    def _bridge(self, address: str, rank: int):
        field = self.field

        def block(columns: int, **options):
            whole, own = (field.shape[0], columns), (field.rows[rank], columns)
            return tailrace.Block(whole, (field.starts[rank], 0), own, "float32", **options)

        arrays = {"phi": block(COLUMNS)}
        if field.extras:
            arrays |= {"psi": block(COLUMNS // 2, every=PSI_EVERY), "mesh": block(COLUMNS, static=True)}
        return tailrace.Bridge(
            address, rank=rank, size=field.size, put_timeout=PUT_TIMEOUT_S, arrays=arrays, launch="checker"
        )

    def _arrays(self, step: int, rank: int, gain: int, offset: int) -> dict[str, np.ndarray]:
        bridge = self.bridges[rank]
        arrays = {"phi": bridge.buffer("phi") if self._lend else self._array[: self.field.rows[rank]]}
        self.field.fill(arrays["phi"], gain, offset)
        if self.field.extras and step % PSI_EVERY == 0:
            arrays["psi"] = arrays["phi"][PSI].copy() if self._lend else arrays["phi"][PSI]
        if self._lend:
            arrays = {name: array for name, array in arrays.items() if bridge.wants(name)}
        if self.field.extras and step == 0:
            arrays["mesh"] = np.empty_like(self._array[: self.field.rows[rank]])
            self.field.fill(arrays["mesh"], 1, 1)
        return arrays

    def wait_for_analysis(self, until: float) -> bool:
        return all(
            bridge.wait_for_analysis(timeout=max(0.0, until - time.time()))
            for bridge in self.bridges.values()
        )

    def put(self, step: int, ranks: Iterable[int], wait: bool | None = None) -> list:
        gains, offsets = self.field.draw(step)
        made = []
        for rank in ranks:
            arrays = self._arrays(step, rank, gains[rank], offsets[rank])
            # Only rank 0's time may label the step.
            label = time_of(step) + rank
            with Stopwatch() as watch:
                receipt = self.bridges[rank].put(arrays, time=label, wait=wait)
                status = receipt.status
            timing = watch.took_s, watch.started_at, watch.queued_s, watch.fresh_pages
            for name in arrays.keys() - ({"phi"} if self._lend else set()):
                arrays[name].fill(SCRIBBLE)
            put = Put(receipt.step, label, status, status, receipt.distinct_bytes, *timing)
            made.append((rank, put, receipt))
        self._log.write(Puts([(rank, put) for rank, put, _ in made]))
        self._receipts += made
        self._pending += made
        self.log_changes()
        return [receipt for _, _, receipt in made]

    def idle(self, until: float) -> None:
        """Logs verdicts as they come, so that the record of a rank that is killed has its latest ones."""
        while self._pending and time.time() + WATCH_S < until:
            time.sleep(WATCH_S)
            self.log_changes()
        time.sleep(max(0.0, until - time.time()))

    def log_changes(self) -> None:
        changed = []
        for rank, put, receipt in self._pending:
            if (status := receipt.status) != put.final:
                # A verdict that follows another verdict is shown to the judge as a broken receipt.
                put.returned = put.returned if put.final == "pending" else put.final
                put.final, put.nbytes = status, receipt.distinct_bytes
                changed.append((rank, put))
        if changed:
            self._log.write(Puts(changed))
        self._pending = [entry for entry in self._pending if entry[1].final == "pending"]

    def close(self, timeout_s: float | None) -> None:
        """Closes all at once, as separate ranks would, and takes a last look at every receipt.

        None is for the bridge's default.
        """

        limit_s = 600 if timeout_s is None else timeout_s

        def close_one(rank: int) -> Ended:
            with Stopwatch() as watch:
                summary = self.bridges[rank].close(*[] if timeout_s is None else [timeout_s])
            timing = watch.took_s, limit_s, watch.queued_s
            return Ended(rank, Closed(summary.accepted, summary.skipped, summary.undelivered, *timing))

        with ThreadPoolExecutor(len(self.bridges)) as pool:
            endings = list(pool.map(close_one, self.bridges))
        self._pending = self._receipts
        self.log_changes()
        for ending in endings:
            self._log.write(ending)
