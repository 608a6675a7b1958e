"""The bridge as a simulation calls it."""

import atexit
import os
import secrets
import socket
import threading
from collections.abc import Mapping
from dataclasses import dataclass
from math import isfinite, prod
from operator import index
from time import perf_counter, sleep
from typing import Any, Literal, Protocol, Self

import numpy as np
from numpy.typing import ArrayLike

from tailrace.bridge.cutting import Arrays
from tailrace.bridge.machine import Rank
from tailrace.bridge.receipt import Receipt
from tailrace.bridge.shell import RankShell
from tailrace.net import contact, loops
from tailrace.protocol.arrays import Block
from tailrace.protocol.documents import COPY_BYTES_PER_S
from tailrace.protocol.messages import Join

WAIT_SHARE = 0.75
"""Of `put_timeout`. The rest is for the thread to get a core again, which has taken 30 ms on a busy node."""
CLOSE_TIMEOUT_S = 30
DRAIN_TIMEOUT_S = 600
"""By default, for steps that a live worker is still taking. Leaving sooner could lose accepted ones."""
MIN_QUIET_S = 0.002
MAX_QUIET_S = 0.05
TURN_S = 0.005
"""What the background thread is given on each step, if the solver holds the GIL between puts."""


class Communicator(Protocol):
    def Get_rank(self) -> int: ...

    def Get_size(self) -> int: ...


@dataclass(frozen=True)
class Statistics:
    accepted: int
    skipped: int
    pending: int
    sent_bytes: int
    buffer_bytes: int
    worst_stall_s: float
    waiting_for: str
    """What keeps the next step from being admitted. Empty if it is."""


@dataclass(frozen=True)
class Summary:
    accepted: int
    skipped: int
    undelivered: list[int]
    """Steps that are still pending, or that were accepted and now have only their worker's copy."""


class Bridge:
    """One rank's connection to an analysis cluster. Trouble in the cluster never raises in `put`."""

    def __init__(
        self,
        address: contact.Address,
        *,
        arrays: Mapping[str, Block],
        rank: int | None = None,
        size: int | None = None,
        comm: Communicator | None = None,
        put_timeout: float = 0.2,
        buffer_bytes: int | None = None,
    ) -> None:
        if comm is not None and rank is None and size is None:
            rank, size = comm.Get_rank(), comm.Get_size()
        elif comm is not None or rank is None or size is None:
            raise TypeError("pass either `comm`, or both `rank` and `size`")
        if not 0 <= index(rank) < index(size):
            raise ValueError(f"rank {rank} is not one of {size} ranks")
        if not (isfinite(put_timeout) and put_timeout > 0):
            raise ValueError(f"put_timeout must be a positive number of seconds, not {put_timeout}")
        if not isinstance(arrays, Mapping):
            raise TypeError("`arrays` maps names to blocks, as in {'phi': tailrace.Block(...)}")
        for name, block in arrays.items():
            if not isinstance(name, str) or not isinstance(block, Block):
                raise TypeError(f"`arrays` maps names to tailrace.Block, but it has {name!r}: {block!r}")
        self.rank, self.size, self.put_timeout = index(rank), index(size), float(put_timeout)
        self._blocks = {str(name): block for name, block in arrays.items()}
        self._dtypes = {name: np.dtype(block.dtype) for name, block in self._blocks.items()}
        static_bytes = sum(
            prod(b.shape) * self._dtypes[name].itemsize for name, b in arrays.items() if b.static
        )
        if (needed_s := 2 * static_bytes / COPY_BYTES_PER_S) > put_timeout:
            raise ValueError(
                f"copying {static_bytes:,} bytes of static arrays needs a put_timeout of {needed_s:.3g} s"
            )
        budget = None if buffer_bytes is None else int(buffer_bytes)
        join = Join(secrets.token_hex(8), "", self.rank, self.size, self._blocks, budget, self.put_timeout)
        self._machine = Rank(join, socket.gethostname())
        self._lock = threading.Lock()
        self._shell = RankShell(self._machine, contact.check(address), self._lock)
        self._summary: Summary | None = None
        self._worst_stall_s = 0.0
        self._loop = loops.background()
        self._loop.call_soon_threadsafe(self._shell.start)
        self._pid = os.getpid()
        atexit.register(self._leave, patient=False)

    def wait_for_analysis(self, timeout: float | None = 60) -> bool:
        """True once the next step is admitted. Raises ValueError if the ranks' declarations clash."""
        self._check_process()
        machine = self._machine
        self._shell.wait(lambda: machine.admitted or machine.waiting.fatal, timeout)
        if machine.waiting.fatal:
            raise ValueError(machine.waiting.reason)
        return machine.admitted

    def put(self, arrays: Mapping[str, ArrayLike], time: float | None = None, wait: bool = True) -> Receipt:
        """Hands over one step. The arrays are the caller's again as soon as this returns."""
        began = perf_counter()
        machine, shell = self._machine, self._shell
        self._check_process()
        checked = self._check(arrays, machine.position)
        label = float(machine.position if time is None else time)
        if machine.position == 0:
            machine.statics.keep(checked)
        deadline = began + WAIT_SHARE * self.put_timeout
        starved = shell.was_starved(began)
        with self._lock:
            if machine.closing:
                raise ValueError("the bridge is closed")
            receipt, cut, piece = machine.begin()
            try:
                if cut:
                    machine.finish(receipt.step, label, cut.copy(checked, piece), piece)
                    wait = shell.expect(receipt, deadline, starved) and wait
            except BaseException:
                machine.interrupt(receipt.step)
                raise
        del piece  # Its buffer may be wanted for another step while this thread waits.
        # Sending competes for cores and memory with the ranks that are still copying, so it holds back
        # for about as long as they need, unless this rank is waiting for it.
        copied = perf_counter()
        shell.hand_on(copied, 0 if wait or starved else min(MAX_QUIET_S, max(MIN_QUIET_S, copied - began)))
        if wait:
            receipt.wait(deadline - perf_counter())
        if starved:
            sleep(max(0, min(TURN_S, deadline - perf_counter())))
        stall_s = perf_counter() - began
        self._worst_stall_s = max(self._worst_stall_s, stall_s)
        if cut:  # Under overload, the skipped steps would hide what the others cost.
            machine.stall_s = stall_s
        return receipt

    def statistics(self) -> Statistics:
        self._check_process()
        outbox, pool = self._machine.outbox, self._machine.buffers.pool
        with self._lock:
            return Statistics(
                accepted=outbox.totals["accepted"],
                skipped=outbox.totals["skipped"],
                pending=len(outbox.pending()) + len(outbox.abandoned),
                sent_bytes=outbox.sent_bytes,
                buffer_bytes=len(pool) * pool.size_bytes,
                worst_stall_s=self._worst_stall_s,
                waiting_for=self._shell.waiting_for,
            )

    def close(self, timeout: float | Literal["auto"] | None = "auto") -> Summary:
        """Hands over what is in flight. Waits for the cluster, and never for another rank."""
        self._check_process()
        return self._summary or self._close(timeout, patient=True)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self._leave(patient=True)

    def _leave(self, *, patient: bool) -> None:
        """A forked child passes here too, on its way out."""
        if os.getpid() == self._pid and self._summary is None:
            self._close("auto", patient=patient)

    def _close(self, timeout: float | Literal["auto"] | None, *, patient: bool) -> Summary:
        """Only a `patient` close waits for a cluster that is gone, and only for the sake of steps."""
        machine, shell, outbox = self._machine, self._shell, self._machine.outbox

        def is_over() -> bool:
            gone = bool(shell.trouble) and machine.forsaken
            return machine.closed_cleanly or (gone and not (patient and outbox.steps()))

        with self._lock:
            machine.close()
        self._loop.call_soon_threadsafe(shell.flush)
        shell.wait(is_over, CLOSE_TIMEOUT_S if timeout == "auto" else timeout)
        if timeout == "auto":
            shell.wait(lambda: is_over() or not machine.draining, DRAIN_TIMEOUT_S - CLOSE_TIMEOUT_S)
        with self._lock:
            self._summary = Summary(outbox.totals["accepted"], outbox.totals["skipped"], outbox.undelivered())
            outbox.abandon()
        self._loop.call_soon_threadsafe(shell.stop)
        atexit.unregister(self._leave)
        return self._summary

    def _check_process(self) -> None:
        if os.getpid() != self._pid:
            raise RuntimeError("this bridge belongs to the process that made it, and not to a forked child")

    def _check(self, arrays: Mapping[str, ArrayLike], step: int) -> Arrays:
        if not isinstance(arrays, Mapping):
            raise TypeError(f"put takes a dict of arrays by name; this rank declared {list(self._blocks)}")
        checked: dict[str, Any] = {}
        for name, given in arrays.items():
            if name not in self._blocks:
                raise ValueError(f"{name!r} was not declared; this rank declared {list(self._blocks)}")
            if type(given) is not np.ndarray and isinstance(given, np.ma.MaskedArray):
                raise TypeError(
                    f"{name!r} is masked, and a mask does not travel: put `{name}.filled(np.nan)`"
                )
            block, array = self._blocks[name], np.asarray(given)
            if array.shape != block.shape:
                raise ValueError(f"{name!r} has shape {array.shape}, but its block has shape {block.shape}")
            if array.dtype != self._dtypes[name]:
                raise TypeError(f"{name!r} has dtype {array.dtype}, but its block has dtype {block.dtype}")
            checked[name] = array
        if len(checked) < len(self._blocks):
            for name, block in self._blocks.items():
                if name not in checked and (step == 0 if block.static else step % block.every == 0):
                    raise ValueError(f"{name!r} was declared, and is missing from step {step}")
        return checked
