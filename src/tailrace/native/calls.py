"""The functions of tailrace.h, written on the Python bridge."""

import os
from collections import deque
from collections.abc import Callable
from ctypes import POINTER, c_char_p, c_double, c_int, c_void_p
from dataclasses import dataclass, field
from itertools import count
from threading import TIMEOUT_MAX
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from tailrace.bridge import Bridge, Receipt
from tailrace.native import structs
from tailrace.native.structs import CArray, CBlock, COptions, CReceipt, CTotals, Memory

KEPT_RECEIPTS = 1024
STATUSES = {"accepted": 0, "skipped": 1, "pending": 2}
WAITS = {0: False, 1: True, 2: None}
CHECKPOINT = 4
AUTO_TIMEOUT = -1.0
SIGNATURES: dict[str, tuple[Any, ...]] = {
    "open": (c_char_p, c_int, c_int, POINTER(CBlock), c_int, POINTER(COptions)),
    "wait_for_analysis": (c_void_p, c_double),
    "wants": (c_void_p, c_char_p),
    "buffer": (c_void_p, c_char_p, POINTER(c_void_p)),
    "put": (c_void_p, c_double, POINTER(CArray), c_int, c_int, POINTER(CReceipt)),
    "stage": (c_void_p, POINTER(CArray)),
    "wait_for_receipt": (c_void_p, POINTER(CReceipt), c_double),
    "steering": (c_void_p, c_char_p, POINTER(c_double), c_int),
    "statistics": (c_void_p, POINTER(CTotals)),
    "fail": (c_void_p, c_char_p),
    "close": (c_void_p, c_double, POINTER(CTotals)),
    "close_all": (c_int,),
}
"""The members of `struct tailrace_calls`, in order. Each returns an int."""

Pointer: TypeAlias = Any


@dataclass
class OpenBridge:
    bridge: Bridge
    memories: dict[str, Memory]
    staged: dict[str, NDArray[Any]] = field(default_factory=dict)
    receipts: deque[Receipt] = field(default_factory=lambda: deque(maxlen=KEPT_RECEIPTS))
    lent: dict[str, NDArray[Any]] = field(default_factory=dict)
    failure: str = ""

    def is_lent(self, name: str, array: CArray) -> bool:
        return name in self.lent and array.data == self.lent[name].ctypes.data

    def view(self, array: CArray) -> tuple[str, NDArray[Any]]:
        name = structs.text(array.name)
        if name not in self.memories:
            raise ValueError(f"{name!r} is not among the declared arrays, {list(self.memories)}")
        if not array.layout and self.is_lent(name, array):  # It has no ghost cells.
            return name, self.lent[name]
        return name, structs.view(name, array, self.memories[name])


class Calls:
    def __init__(self, report: Callable[[str], None]) -> None:
        self._report = report
        self._open: dict[int, OpenBridge] = {}
        self._handles = count(1)

    def open(
        self, address: bytes | None, rank: int, size: int, blocks: Pointer, length: int, options: Pointer
    ) -> int:
        if not address:
            raise ValueError("the address is empty: pass tcp://host:port or the path of the contact file")
        arrays, memories = {}, {}
        for index in range(length):
            name = structs.text(blocks[index].name)
            if name in arrays:
                raise ValueError(
                    f"{name!r} is declared twice, but in C and Fortran a rank holds one block of an array: "
                    "declare one block that joins them, or open a bridge for each, with a rank of its own"
                )
            arrays[name], memories[name] = structs.declared(blocks[index])
        given = options[0] if options else COptions()
        chosen = {"put_timeout": given.put_timeout_s, "buffer_bytes": given.buffer_bytes}
        settings = {name: value for name, value in chosen.items() if value}
        bridge = Bridge(
            os.fsdecode(address), arrays=arrays, rank=rank, size=size, first_step=given.first_step, **settings
        )
        handle = next(self._handles)
        self._open[handle] = OpenBridge(bridge, memories)
        return handle

    def wait_for_analysis(self, handle: int, timeout_s: float) -> int:
        bridge = self._find(handle).bridge
        if bridge.wait_for_analysis(_limit(timeout_s)):
            return 1
        self._report(f"tailrace_wait_for_analysis: still waiting for {bridge.statistics().waiting_for}")
        return 0

    def wants(self, handle: int, name: bytes | None) -> int:
        return self._find(handle).bridge.wants(structs.text(name))

    def buffer(self, handle: int, name: bytes | None, out: Pointer) -> int:
        opened = self._find(handle)
        lent = opened.lent[structs.text(name)] = opened.bridge.buffer(structs.text(name))
        out[0] = lent.ctypes.data
        return 0

    def put(self, handle: int, time: float, arrays: Pointer, length: int, wait: int, out: Pointer) -> int:
        opened = self._find(handle)
        if wait & ~CHECKPOINT not in WAITS:
            raise ValueError(f"`wait` must be one of enum tailrace_wait, not {wait}")
        views, opened.staged = opened.staged, {}
        for index in range(length):
            name, view = opened.view(arrays[index])
            if name in views:
                raise ValueError(f"{name!r} is given twice for one step")
            views[name] = view
        receipt = opened.bridge.put(
            views, time=time, wait=WAITS[wait & ~CHECKPOINT], checkpoint=bool(wait & CHECKPOINT)
        )
        opened.lent.clear()
        opened.receipts.append(receipt)
        return _fill_receipt(out, receipt)

    def stage(self, handle: int, array: Pointer) -> int:
        opened = self._find(handle)
        name, view = opened.view(array[0])
        opened.staged[name] = view if opened.is_lent(name, array[0]) else np.copy(view)
        return 0

    def wait_for_receipt(self, handle: int, out: Pointer, timeout_s: float) -> int:
        receipts, step = self._find(handle).receipts, out[0].step
        if not receipts or not receipts[0].step <= step <= receipts[-1].step:
            raise ValueError(f"step {step} is not among the latest {KEPT_RECEIPTS} that this bridge put")
        receipt = receipts[step - receipts[0].step]
        receipt.wait(_limit(timeout_s))
        return _fill_receipt(out, receipt)

    def steering(self, handle: int, name: bytes | None, out: Pointer, length: int) -> int:
        if (value := self._find(handle).bridge.steering().get(structs.text(name))) is None:
            return 0
        values = np.ravel(value)
        if len(values) != length or values.dtype.kind == "c":
            raise ValueError(
                f"{structs.text(name)!r} has {len(values)} of {values.dtype}, not {length} real numbers"
            )
        np.ctypeslib.as_array(out, (length,))[:] = values
        return 1

    def fail(self, handle: int, reason: bytes | None) -> int:
        self._find(handle).failure = (reason or b"no reason was given").decode(errors="replace")
        return 0

    def statistics(self, handle: int, out: Pointer) -> int:
        totals = self._find(handle).bridge.statistics()
        out[0] = CTotals(*(getattr(totals, name) for name, *_ in CTotals._fields_))
        return 0

    def close(self, handle: int, timeout_s: float, out: Pointer) -> int:
        opened = self._find(handle)
        timeout: Any = "auto" if timeout_s == AUTO_TIMEOUT else _limit(timeout_s)
        undelivered = opened.bridge.close(timeout, failure=opened.failure).undelivered
        if out:
            self.statistics(handle, out)
        del self._open[handle]
        if undelivered:
            self._report(f"tailrace_close: steps {list(undelivered)} were not delivered in time")
        return len(undelivered)

    def close_all(self, exit_status: int) -> int:
        failure = f"it exited with status {exit_status}" if exit_status else ""
        summaries = [each.bridge.close(failure=each.failure or failure) for each in self._open.values()]
        if undelivered := [step for summary in summaries for step in summary.undelivered]:
            self._report(f"at exit: steps {undelivered} were not delivered")
        self._open.clear()
        return len(undelivered)

    def _find(self, handle: int) -> OpenBridge:
        if handle not in self._open:
            raise ValueError("the bridge is closed")
        return self._open[handle]


def _limit(timeout_s: float) -> float | None:
    """C and Fortran say "no limit" with INFINITY, DBL_MAX or huge()."""
    return None if timeout_s >= TIMEOUT_MAX else timeout_s


def _fill_receipt(out: Pointer, receipt: Receipt) -> int:
    status = STATUSES[receipt.status]
    if out:
        out[0] = CReceipt(receipt.step, receipt.nbytes, status)
    return status
