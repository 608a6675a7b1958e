"""The values of a state's slots in the form that is saved, and cut into other chunks.

A chunk of a scan's state is stored as it is. A lag or a window is one NumPy record, so that no class of ours
is in a file. Its `values` have the latest step first, and `present` says which of them exist. `last` is the
number of that step, and `length` counts the steps that the lag holds, or that the window has had in a row.
"""

import io
import mmap
import pickle
from collections.abc import Mapping, Sequence
from copy import copy
from math import isnan, nan, prod
from typing import Any

import numpy as np

from tailrace.analyses.growing import Rows
from tailrace.executor import bytecode
from tailrace.executor.kernels.histories import LagState, WindowState, in_segments
from tailrace.executor.kernels.logs import Logged
from tailrace.executor.program import ABSENT, PADDED_STEPS
from tailrace.protocol.control.jobs import StateMap, StateSlot

LARGEST_RECORD_BYTES = (1 << 31) - (1 << 20)
"""NumPy's records are limited to 2 GiB, so a larger lag or window is a dict with the same keys."""


def is_plain(value: Any) -> bool:
    """Whether it is an array whose elements are all there is to it."""
    is_ours = type(value).__module__.startswith("tailrace.")
    return type(value) is np.ndarray or isinstance(value, np.ndarray if is_ours else np.generic)


def in_memory(value: Any) -> Any:
    """The value, or a copy of it if it is mapped from a file."""
    is_mapped = isinstance(value, np.ndarray) and isinstance(value.base, mmap.mmap)
    return value.copy("K") if is_mapped else value


def with_classes(value: Any, classes: Sequence[type]) -> Any:
    """The same value, whose objects belong to those of these classes that are named like their own.

    A class of a script travels inside the state, and would else come back as a second class, with its old
    methods, and with members that are not equal to the recipe's.
    """
    names = [(kind.__module__, kind.__qualname__) for kind in classes]
    present = {name: kind for name, kind in zip(names, classes, strict=True) if names.count(name) == 1}
    if not present or (is_plain(value) and not value.dtype.hasobject):
        return value

    class Pickler(bytecode.Pickler):
        def persistent_id(self, item: Any) -> tuple[str, str] | None:
            name = (item.__module__, item.__qualname__) if isinstance(item, type) else None
            return name if name in present else None

    class Unpickler(pickle.Unpickler):
        def persistent_load(self, name: Any) -> type:
            return present[tuple(name)]

    Pickler(file := io.BytesIO()).dump(value)
    return Unpickler(io.BytesIO(file.getvalue())).load()


def from_carried(carried: Mapping[int, Any], states: StateMap) -> dict[int, Any]:
    """By slot number: those of a partition's values that outlive a run."""
    stored = {PADDED_STEPS: carried[PADDED_STEPS]} if PADDED_STEPS in carried else {}
    for slot in (slot for slot in (*states.slots, *states.history) if slot.number in carried):
        value = carried[slot.number]
        if slot.kind == "value":
            stored[slot.number] = value.replay() if isinstance(value, Logged | Rows) else value
        elif (record := to_record(value, slot)) is not None:
            stored[slot.number] = record
    return stored


def to_carried(stored: Mapping[int, Any], states: StateMap, failed_steps: int = 0) -> dict[int, Any]:
    records = (slot for slot in states.history if slot.kind != "value" and slot.number in stored)
    return {
        **stored,
        **{slot.number: _from_record(stored[slot.number], slot, failed_steps) for slot in records},
    }


def zeros_like(value: Any, slot: StateSlot) -> Any:
    """A stored value for the slot, which is like one of another slot but has zeros for its elements."""
    if slot.kind == "value":
        return np.zeros_like(value, shape=slot.shape, order="C", subok=not is_plain(value))
    return _record(slot, value["values"].dtype, value["last"], value["length"], value["present"])


def widened(value: Any, slot: StateSlot, dtype: str) -> Any:
    """The same stored value, with elements of a wider type."""
    if slot.kind == "value":
        return value.astype(dtype)
    record = _record(slot, dtype, value["last"], value["length"], value["present"])
    record["values"][...] = value["values"]
    return record


def copy_elements(
    source: Any, target: Any, slot: StateSlot, length: int, taken: tuple[Any, ...], into: tuple[Any, ...]
) -> None:
    """Copies between stored values, into that of `slot`. A lag or a window gets the latest `length` steps."""
    if slot.kind != "value":
        target["present"][length:] = False
        length = min(length, len(source["present"]))
        target["present"][:length] &= source["present"][:length]
        source, target = source["values"][:length], target["values"][:length]
    target[(..., *into)] = source[(..., *taken)]


def _record(slot: StateSlot, dtype: Any, last: int, length: int, present: Any, is_timed: bool = False) -> Any:
    steps = slot.length
    arrays = [("present", "?", (steps,)), ("values", dtype, (steps, *slot.shape))]
    arrays += [("time_before", "<f8", ())] * is_timed
    record: Any
    if steps * prod(slot.shape) * np.dtype(dtype).itemsize > LARGEST_RECORD_BYTES:
        record = {name: np.zeros(shape, kind) for name, kind, shape in arrays}
    else:
        record = np.zeros((), [("last", "<i8"), ("length", "<i8"), *arrays])
    record["last"], record["length"] = last, length
    record["present"][: len(present)] = present[:steps]
    return record


def to_record(state: LagState | WindowState, slot: StateSlot) -> Any:
    """None if it has yet to hold a value."""
    values = [value for segment in state.segments for value in segment][::-1][: slot.length]
    found = {age: value for age, value in enumerate(values) if value is not ABSENT}
    if not found:
        return None
    length = state.length if isinstance(state, WindowState) else len(values)
    present = [age in found for age in range(len(values))]
    are_arrays = all(is_plain(value) and value.shape == slot.shape for value in found.values())
    is_object = not (are_arrays or slot.box)
    dtype = object if is_object else np.result_type(*{np.asarray(value).dtype for value in found.values()})
    timed = [state.time_before] if isinstance(state, LagState) and not isnan(state.time_before) else []
    record = _record(slot, dtype, state.last, length, present, bool(timed))
    for age, value in found.items():
        record["values"][age] = value
    if timed:
        record["time_before"] = timed[0]
    return record


def _from_record(record: Any, slot: StateSlot, failed_steps: int) -> LagState | WindowState:
    last, length = int(record["last"]), int(record["length"])
    values, present = record["values"][:length][::-1].copy(), record["present"][:length][::-1]
    values.flags.writeable = False  # So a second worker is sent it once, and not on each step.
    if slot.kind == "window":
        # One that fills up again keeps its count, or it would not hop in step with the others any more.
        held = 0 if failed_steps else int(present[::-1].cumprod().sum())
        return WindowState(last, length, in_segments(values[-held:], slot.length) if held else ())
    if present.all() and values.ndim > 1:
        return LagState(last, in_segments(values, slot.length), is_resumed=True, failed_steps=failed_steps)
    if values.ndim > 1:
        segments = [values[n : n + 1] if exists else (ABSENT,) for n, exists in enumerate(present)]
        return LagState(last, tuple(segments), is_resumed=True, failed_steps=failed_steps)
    segment = tuple(copy(value) if exists else ABSENT for value, exists in zip(values, present, strict=True))
    is_timed = "time_before" in (record if isinstance(record, dict) else record.dtype.names)
    time_before = float(record["time_before"]) if is_timed else nan
    return LagState(last, (segment,), is_resumed=True, failed_steps=failed_steps, time_before=time_before)
