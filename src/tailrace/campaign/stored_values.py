"""The values of a state's slots in the form that is saved, and cut into other chunks.

A chunk of a scan's state is stored as it is. A lag or a window is one NumPy record, so that no class of ours
is in a file. Its `values` have the latest step first, and `present` says which of them exist. `last` is the
number of that step, and `length` counts the steps that the lag holds, or that the window has had in a row.
"""

from collections.abc import Mapping
from typing import Any

import numpy as np

from tailrace.executor.kernels.histories import LagState, WindowState
from tailrace.executor.program import ABSENT
from tailrace.protocol.arrays import boxes
from tailrace.protocol.control.jobs import StateMap, StateSlot


def is_plain(value: Any) -> bool:
    """Whether it is an array whose elements are all there is to it."""
    return isinstance(value, np.ndarray | np.generic) and not np.ma.isMaskedArray(value)


def from_carried(carried: Mapping[int, Any], states: StateMap) -> dict[int, Any]:
    """By slot number: those of a partition's values that outlive a run."""
    stored = {}
    for slot in (each for each in (*states.slots, *states.history) if each.number in carried):
        value = carried[slot.number]
        if slot.kind == "value":
            stored[slot.number] = value
        elif (record := _to_record(value, slot)) is not None:
            stored[slot.number] = record
    return stored


def to_carried(stored: Mapping[int, Any], states: StateMap) -> dict[int, Any]:
    records = (slot for slot in states.history if slot.kind != "value" and slot.number in stored)
    return {**stored, **{slot.number: _from_record(stored[slot.number], slot) for slot in records}}


def blank_like(value: Any, slot: StateSlot) -> Any:
    """A stored value for the slot, which is like one of another slot but has zeros for its elements."""
    if slot.kind == "value":
        return np.zeros_like(value, shape=boxes.shape(slot.box), order="C", subok=not is_plain(value))
    return _record(slot, value["values"].dtype, value["last"], value["length"], value["present"])


def elements(value: Any, slot: StateSlot, length: int) -> Any:
    """The array whose last axes are the slot's box. Of a lag or a window it has the latest `length` steps."""
    return value if slot.kind == "value" else value["values"][:length]


def _record(slot: StateSlot, dtype: Any, last: int, length: int, present: Any) -> Any:
    steps = slot.length
    arrays = [("present", "?", (steps,)), ("values", dtype, (steps, *boxes.shape(slot.box)))]
    record = np.zeros((), [("last", "<i8"), ("length", "<i8"), *arrays])
    record["last"], record["length"] = last, length
    record["present"][: len(present)] = present[:steps]
    return record


def _to_record(state: LagState | WindowState, slot: StateSlot) -> Any:
    """None if it has yet to hold a value."""
    values = [value for segment in state.segments for value in segment][::-1][: slot.length]
    found = {age: np.asarray(value) for age, value in enumerate(values) if value is not ABSENT}
    if not found:
        return None
    length = state.length if isinstance(state, WindowState) else len(values)
    present = [age in found for age in range(len(values))]
    record = _record(
        slot, np.result_type(*{each.dtype for each in found.values()}), state.last, length, present
    )
    for age, value in found.items():
        record["values"][age] = value
    return record


def _from_record(record: Any, slot: StateSlot) -> LagState | WindowState:
    last, length = int(record["last"]), int(record["length"])
    values, present = record["values"][:length][::-1].copy(), record["present"][:length][::-1]
    values.flags.writeable = False  # So a second worker is sent it once, and not on each step.
    if slot.kind == "window":
        return WindowState(last, length, (values,))
    if present.all() and values.ndim > 1:
        return LagState(last, (values,), is_resumed=True)
    segment = tuple(value.copy() if exists else ABSENT for value, exists in zip(values, present, strict=True))
    return LagState(last, (segment,), is_resumed=True)
