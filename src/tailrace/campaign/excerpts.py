"""Small parts of a state's map, so that a worker need not look at the chunks of all ranks.

A worker copies elements only between its own chunks and those near them. But some decisions must be the same
on every worker, such as whether the lags go on. It takes those on the map's outline.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import chain, repeat

import numpy as np
from msgspec.structs import replace

from tailrace.protocol.arrays import coverage
from tailrace.protocol.arrays.boxes import Box
from tailrace.protocol.arrays.integers import Integers, rows_by_number
from tailrace.protocol.control.by_partition import UNUSED_SPAN, BoxTable
from tailrace.protocol.control.jobs import COORDINATOR, StateMap, StateSlot, StateSlots


def of_partitions(states: StateMap, partitions: Iterable[int]) -> StateMap:
    wanted = list(partitions)
    return _select(states, lambda table: np.isin(table.partitions, wanted))


def near(states: StateMap, targets: StateMap) -> StateMap:
    """The chunks that may have an element in common with one of the targets, whatever their arrays."""
    return _select(states, lambda table: _meeting(table.spans, targets))


def hulls_near(hulls: Sequence[Box], targets: StateMap) -> list[int]:
    """The positions of those of `pages`' hulls that may hold chunks near the targets."""
    return [
        *np.flatnonzero(
            _meeting(np.array(hulls).reshape(len(hulls), -1, 3).transpose(1, 2, 0), targets)
        ).tolist()
    ]


def pages(states: StateMap, length: int) -> Iterator[tuple[Box, StateMap]]:
    """Divides the chunks into groups of neighbours, each with a box that holds them all."""
    tables = [states.slots.table, states.history.table]
    spans, first_lag = BoxTable.end_to_end(tables).spans, len(tables[0].partitions)
    order = np.lexsort([np.arange(spans.shape[2]), *spans[::-1, 0]])
    for first in range(0, len(order), length):
        rows = np.sort(order[first : first + length])
        slots, history = (
            states.slots.take(rows[rows < first_lag]),
            states.history.take(rows[rows >= first_lag] - first_lag),
        )
        hull = tuple((int(starts.min()), int(stops.max()), 1) for starts, stops, _ in spans[..., rows])
        yield hull, StateMap(slots=slots, history=history)


def outline(states: StateMap) -> StateMap:
    """The same elements under the same names, in few chunks. Only the coordinator's are sure to be real."""
    return replace(states, slots=_merged(states.slots), history=_merged(states.history))


def _merged(slots: StateSlots) -> StateSlots:
    """Chunks that differ only in their boxes become one, if those add up to a box."""
    table, merged = slots.table, list[StateSlot]()
    for _, rows in rows_by_number(np.where(table.partitions == COORDINATOR, -1, table.form_numbers)):
        (first,) = slots.take(rows[:1])
        may_merge = first.partition != COORDINATOR and first.box and not first.lists
        box = _filled_box(table.spans[: len(first.box), :, rows]) if may_merge else None
        merged += [replace(first, box=box)] if box else slots.take(rows)
    return StateSlots.of(merged)


def _filled_box(spans: Integers) -> Box | None:
    """The box that has just the elements of these, if there is one."""
    starts, stops, strides = spans.transpose(1, 0, 2)
    lengths, corner = (stops - starts + strides - 1) // strides, starts.min(axis=1, keepdims=True)
    steps = np.concatenate([starts - corner, np.where(lengths > 1, strides, 0)], axis=1)
    stride = np.gcd.reduce(steps, axis=1, keepdims=True).clip(1)
    if not lengths.all() or ((lengths > 1) & (strides != stride)).any():
        return None
    # From here on, an index counts the box's own elements.
    firsts = (starts - corner) // stride
    shape = (firsts + lengths).max(axis=1)
    if not coverage.is_covered(np.zeros_like(shape), shape, firsts.T, (firsts + lengths).T):
        return None
    axes = zip(corner.flat, stride.flat, shape, strict=True)
    return tuple((int(low), int(low + (length - 1) * step + 1), int(step)) for low, step, length in axes)


def _meeting(spans: Integers, targets: StateMap) -> Integers:
    """A mask of the boxes that reach into some target's box."""
    mask = np.zeros(spans.shape[2], bool)
    for box in {slot.box for slot in (*targets.slots, *targets.history)}:
        meets = np.ones_like(mask)
        for (starts, stops, _), (start, stop, _) in zip(spans, chain(box, repeat(UNUSED_SPAN)), strict=False):
            meets &= (starts < stop) & (start < stops)
        mask |= meets
    return mask


def _select(states: StateMap, mask_of: Callable[[BoxTable[StateSlot]], Integers]) -> StateMap:
    slots, history = (part.take(mask_of(part.table)) for part in (states.slots, states.history))
    return replace(states, slots=slots, history=history)
