"""The functions of tailrace.h, written on the Python bridge."""

import os
from collections import deque
from collections.abc import Callable
from ctypes import POINTER, c_char_p, c_double, c_int, c_int64, c_void_p, memmove
from dataclasses import dataclass, field
from itertools import count
from typing import TYPE_CHECKING, Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from tailrace.bridge import Bridge, Receipt
from tailrace.bridge._shortcut import Shortcut, hosts
from tailrace.native import structs
from tailrace.native.structs import CArray, CBlock, CNames, COptions, CReceipt, CTotals, Memory
from tailrace.protocol.arrays.declaration import Block

if TYPE_CHECKING:
    from tailrace.native.engine.engines import OpenEngines

KEPT_RECEIPTS = 1024
STATUSES = {"accepted": 0, "skipped": 1, "pending": 2}
WAITS = {0: False, 1: True, 2: None}
CHECKPOINT = 4
AUTO_TIMEOUT = -1.0
SIGNATURES: dict[str, tuple[Any, ...]] = {
    "open": (c_char_p, c_int, c_int, POINTER(CBlock), c_int, POINTER(COptions), POINTER(CNames)),
    "id": (c_void_p, c_void_p),
    "wait_for_analysis": (c_void_p, c_double),
    "wants": (c_void_p, c_char_p),
    "shift": (c_void_p, c_char_p, c_double),
    "buffer": (c_void_p, c_char_p, POINTER(c_int), POINTER(c_void_p)),
    "step": (c_void_p, c_int64),
    "put": (c_void_p, c_double, POINTER(CArray), c_int, c_int, POINTER(CReceipt)),
    "stage": (c_void_p, POINTER(CArray)),
    "redistribute": (c_void_p, POINTER(CBlock), c_int),
    "wait_for_receipt": (c_void_p, POINTER(CReceipt), c_double),
    "steering": (c_void_p, c_char_p, POINTER(c_double), c_int),
    "statistics": (c_void_p, POINTER(CTotals)),
    "fail": (c_void_p, c_char_p),
    "close": (c_void_p, c_double, POINTER(CTotals)),
    "engine": (c_char_p,),
    "close_all": (c_int,),
}
"""The members of `struct tailrace_calls`, in order. Each returns an int."""

Pointer: TypeAlias = Any
Values: TypeAlias = list[NDArray[Any]]
"""An array for each of a rank's blocks of one name, in the order of their declaration."""


class HostPut(NamedTuple):
    """By this the shortcut knows a put that repeats an earlier one. The views may have lost their memory."""

    shortcut: Shortcut
    views: dict[str, Any]
    given: list[tuple[bytes, bytes | None, int]]
    """The name, the layout and the address of each `tailrace_array`."""
    sources: list[int]
    """For each view: the number of the array that it lies in."""
    receipts: deque[Receipt]


@dataclass
class OpenBridge:
    bridge: Bridge
    memories: dict[str, list[Memory]]
    staged: dict[str, Values] = field(default_factory=dict)
    left_over: dict[str, Values] = field(default_factory=dict)
    """What was staged for a put that failed. The next put takes it, unless it is given anew."""
    receipts: deque[Receipt] = field(default_factory=lambda: deque(maxlen=KEPT_RECEIPTS))
    lent: dict[str, Values] = field(default_factory=dict)
    lent_at: dict[tuple[str, int], NDArray[Any]] = field(default_factory=dict)
    """The same arrays by name and address, but for the empty ones."""
    shift: dict[str, float] = field(default_factory=dict)
    step: int | None = None
    """The number that has been stated for the next put."""
    failure: str = ""

    def add(self, step: dict[str, Values], array: CArray, copy: bool = False) -> str:
        """Adds the array to a step's values, as its name's next block or as a stack. Returns the name."""
        name, layout = structs.text(array.name), array.layout[0] if array.layout else None
        if (memories := self.memories.get(name)) is None:
            if layout and 0 in layout.shape[: layout.ndim]:  # The rank has no block, so its stack is empty.
                return name
            raise ValueError(f"{name!r} is not among the declared arrays, {list(self.memories)}")
        given = step.get(name, [])
        if len(given) >= len(memories):
            raise _miscounted(name, len(given) + 1, len(memories))
        memory = memories[len(given)]
        lent = None if layout else self.lent_at.get((name, array.data))
        view = structs.view(name, array, memory) if lent is None else lent  # A loan has no ghosts.
        if copy:
            view = np.copy(view)
        is_stack = view.ndim == len(memory.shape) + 1
        given += [view[..., number] for number in range(view.shape[-1])] if is_stack else [view]
        step[name] = given
        return name

    def is_given_whole(self, name: str, arrays: list[CArray]) -> bool:
        """Whether these arrays have all blocks of the name, one by one or as a stack."""
        count, ndim = 0, len(self.memories[name][0].shape)
        for array in (array for array in arrays if structs.text(array.name) == name):
            is_stack = array.layout and array.layout[0].ndim == ndim + 1
            count += array.layout[0].shape[ndim] if is_stack else 1
        return count >= len(self.memories[name])

    def arguments(self, step: dict[str, Values]) -> dict[str, Any]:
        """A step's values as `Bridge.put` takes them."""
        arguments = _unlisted(step)
        for name, values in step.items():
            if len(values) != len(self.memories[name]):
                raise _miscounted(name, len(values), len(self.memories[name]))
            if self.memories[name][0].is_column:
                kind, column = structs.split_column(name)
                arguments.setdefault(kind, {})[column] = arguments.pop(name)
        return arguments


class Calls:
    def __init__(self, report: Callable[[str], None]) -> None:
        self._report = report
        self._open: dict[int, OpenBridge] = {}
        self._handles = count(1)
        self._engines: OpenEngines | None = None

    def open(
        self,
        address: bytes | None,
        rank: int,
        size: int,
        blocks: Pointer,
        length: int,
        options: Pointer,
        names: Pointer,
    ) -> int:
        if not address:
            raise ValueError("the address is empty: pass tcp://host:port or the path of the contact file")
        arrays, memories = _declaration(blocks, length)
        given = options[0] if options else COptions()
        chosen = {"put_timeout": given.put_timeout_s, "buffer_bytes": given.buffer_bytes}
        settings = {name: value for name, value in chosen.items() if value}
        for name, *_ in CNames._fields_:
            if names and (text := getattr(names[0], name)) is not None:
                settings[name] = text.decode(errors="surrogateescape")
        bridge = Bridge(
            os.fsdecode(address), arrays=arrays, rank=rank, size=size, first_step=given.first_step, **settings
        )
        handle = next(self._handles)
        self._open[handle] = OpenBridge(bridge, memories)
        return handle

    def id(self, handle: int, out: int) -> int:
        text = self._find(handle).bridge.id.encode() + b"\0"
        memmove(out, text, len(text))
        return 0

    def wait_for_analysis(self, handle: int, timeout_s: float) -> int:
        bridge = self._find(handle).bridge
        if bridge.wait_for_analysis(timeout_s):
            return 1
        self._report(f"tailrace_wait_for_analysis: still waiting for {bridge.statistics().waiting_for}")
        return 0

    def wants(self, handle: int, name: bytes | None) -> int:
        return self._find(handle).bridge.wants(structs.text(name))

    def shift(self, handle: int, axis: bytes | None, distance: float) -> int:
        opened = self._alter(handle)
        opened.shift.update(opened.bridge._check_shift({structs.text(axis): distance}))
        return 0

    def buffer(self, handle: int, given: bytes | None, number: Pointer, out: Pointer) -> int:
        """`number` points to the block's place among those of its name, or is null for the only one."""
        opened, name = self._alter(handle), structs.text(given)
        if name not in opened.lent:
            lent = opened.bridge.buffer(name)
            opened.lent[name] = lent if isinstance(lent, list) else [lent]
            opened.lent_at |= {(name, array.ctypes.data): array for array in opened.lent[name] if array.size}
        held = len(opened.lent[name])
        if not (0 <= number[0] < held if number else held == 1):
            raise ValueError(
                f"this rank declared {held} block(s) of {name!r}, so name one: from 0 to {held - 1} with "
                f"tailrace_block_buffer in C, or from 1 to {held} with `block=` in Fortran"
            )
        out[0] = opened.lent[name][number[0] if number else 0].ctypes.data
        return 0

    def step(self, handle: int, step: int) -> int:
        self._alter(handle).step = step
        return 0

    def put(self, handle: int, time: float, arrays: Pointer, length: int, wait: int, out: Pointer) -> int:
        opened = self._alter(handle)
        bridge, stated, opened.step = opened.bridge, opened.step, None
        position = bridge._machine.position
        try:
            bridge._go_to(stated)
            if bridge._machine.position > position:
                opened.left_over.clear()
            return _fill_receipt(out, self._put(handle, time, arrays, length, wait))
        except BaseException:  # The put may have been refused before the bridge saw it.
            bridge._note_refusal(position if stated is None else stated, bool(wait & CHECKPOINT))
            opened.left_over, opened.staged = opened.left_over | opened.staged, {}
            raise

    def _put(self, handle: int, time: float, arrays: Pointer, length: int, wait: int) -> Receipt:
        opened = self._open[handle]
        if wait & ~CHECKPOINT not in WAITS:
            raise ValueError(f"`wait` must be one of enum tailrace_wait, not {wait}")
        step, opened.staged = opened.staged, {}
        for name, values in opened.left_over.items():
            if name not in step and not opened.is_given_whole(name, arrays[:length] if length else []):
                step[name] = values
        opened.left_over = {name: list(values) for name, values in step.items()}
        is_plain, given, sources = not (step or opened.lent or opened.shift), [], dict[str, list[int]]()
        for index in range(length):
            name = opened.add(step, array := arrays[index])
            own = sources.setdefault(name, [])
            own += [index] * (len(step.get(name, ())) - len(own))
            given.append((array.name, bytes(array.layout[0]) if array.layout else None, array.data or 0))
        receipt = opened.bridge.put(
            views := opened.arguments(step),
            time=time,
            wait=WAITS[wait & ~CHECKPOINT],
            checkpoint=bool(wait & CHECKPOINT),
            shift=opened.shift or None,
        )
        opened.lent.clear()
        opened.lent_at.clear()
        opened.left_over.clear()
        opened.receipts.append(receipt)
        if is_plain:
            in_order = [index for name in step for index in sources[name]]
            hosts[handle] = HostPut(opened.bridge._shortcut, views, given, in_order, opened.receipts)
        return receipt

    def stage(self, handle: int, array: Pointer) -> int:
        opened = self._alter(handle)
        staged = dict(opened.staged)
        if len(opened.memories.get(name := structs.text(array[0].name), ())) == 1:
            staged.pop(name, None)  # Staging an array's only block again replaces it.
        opened.add(staged, array[0], copy=True)
        opened.staged = staged
        return 0

    def redistribute(self, handle: int, blocks: Pointer, length: int) -> int:
        old = self._alter(handle)
        arrays, memories = _declaration(blocks, length)
        old.bridge.redistribute(arrays)
        self._open[handle] = OpenBridge(
            old.bridge, memories, receipts=old.receipts, shift=old.shift, step=old.step, failure=old.failure
        )
        return 0

    def wait_for_receipt(self, handle: int, out: Pointer, timeout_s: float) -> int:
        receipts, step = self._find(handle).receipts, out[0].step
        if (receipt := next((kept for kept in reversed(receipts) if kept.step == step), None)) is None:
            raise ValueError(f"step {step} is not among the latest {KEPT_RECEIPTS} that this bridge put")
        receipt.wait(timeout_s)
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
        opened = self._alter(handle)
        timeout: Any = "auto" if timeout_s == AUTO_TIMEOUT else timeout_s
        undelivered = opened.bridge.close(timeout, failure=opened.failure).undelivered
        if out:
            self.statistics(handle, out)
        del self._open[handle]
        if undelivered:
            self._report(f"tailrace_close: steps {list(undelivered)} were not delivered in time")
        return len(undelivered)

    def engine(self, message: bytes) -> int:
        if self._engines is None:  # Other ranks are spared these imports as they start.
            from tailrace.native.engine.engines import OpenEngines

            self._engines = OpenEngines(self._report)
        self._engines.handle(message)
        return 0

    def close_all(self, exit_status: int) -> int:
        """The handles stay valid, since the host's later exit handlers and destructors may close them too."""
        failure = f"it exited with status {exit_status}" if exit_status else ""
        if self._engines:
            self._engines.close_all(failure)
        summaries = [opened.bridge.close(failure=opened.failure or failure) for opened in self._open.values()]
        if undelivered := [step for summary in summaries for step in summary.undelivered]:
            self._report(f"at exit: steps {undelivered} were not delivered")
        return len(undelivered)

    def _alter(self, handle: int) -> OpenBridge:
        """Finds a bridge whose next put will not simply repeat the last."""
        hosts.pop(handle, None)
        return self._find(handle)

    def _find(self, handle: int) -> OpenBridge:
        if handle not in self._open:
            raise ValueError("the bridge is closed")
        return self._open[handle]


def _declaration(blocks: Pointer, length: int) -> tuple[dict[str, Any], dict[str, list[Memory]]]:
    """The `arrays` that a bridge takes, and where each block lies in the host's memory."""
    declared: dict[str, list[Block]] = {}
    memories: dict[str, list[Memory]] = {}
    columns: dict[str, list[CBlock]] = {}
    for index in range(length):
        name = structs.text(blocks[index].name)
        if blocks[index].is_column:
            memory = structs.declared_column(blocks[index])
            columns.setdefault(structs.split_column(name)[0], []).append(blocks[index])
        else:
            block, memory = structs.declared(blocks[index])
            declared.setdefault(name, []).append(block)
        memories.setdefault(name, []).append(memory)
    if both := [name for name in declared if structs.split_column(name)[0] in columns]:
        raise ValueError(f"{both[0]!r} is named after particles, but is declared as a block")
    arrays = _unlisted(declared) | {kind: structs.particles(kind, own) for kind, own in columns.items()}
    return arrays, memories


def _unlisted(by_name: dict[str, list[Any]]) -> dict[str, Any]:
    """The bridge takes the only block of an array by itself, which is its quickest path."""
    return {name: held[0] if len(held) == 1 else held for name, held in by_name.items()}


def _miscounted(name: str, given: int, declared: int) -> ValueError:
    return ValueError(
        f"this rank declared {declared} block(s) of {name!r}, but gave {given} for one step: "
        "give each once, in the order of their declaration"
    )


def _fill_receipt(out: Pointer, receipt: Receipt) -> int:
    status = STATUSES[receipt.status]
    if out:
        out[0] = CReceipt(receipt.step, receipt.nbytes, status)
    return status
