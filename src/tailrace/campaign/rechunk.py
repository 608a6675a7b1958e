"""Cutting the state of one decomposition into the chunks of another."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np

from tailrace.protocol.jobs import StateMap, StateSlot


class Rechunk:
    """Takes in the old state one home at a time, so that little more than the new chunks is in memory."""

    def __init__(self, old: StateMap, new: StateMap, homes: Iterable[int]) -> None:
        self.states: dict[int, dict[int, Any]] = {home: {} for home in homes}
        """The new state so far, by new home and slot number."""
        self._overlaps: dict[int, list[tuple[StateSlot, StateSlot]]] = defaultdict(list)
        by_array: dict[str, list[StateSlot]] = defaultdict(list)
        for slot in old.slots:
            by_array[slot.array].append(slot)
        for array, sources in by_array.items():
            starts = np.array([slot.start for slot in sources], np.int64)
            stops = starts + np.array([slot.shape for slot in sources], np.int64)
            for target in (slot for slot in new.slots if slot.array == array and slot.home in self.states):
                meets = (starts < np.add(target.start, target.shape)) & (np.array(target.start) < stops)
                for place in np.flatnonzero(meets.all(axis=1)):
                    self._overlaps[sources[place].home].append((sources[place], target))

    @property
    def needs(self) -> dict[int, set[int]]:
        """By old home: the numbers of the slots that hold some of the new chunks' elements."""
        return {home: {source.number for source, _ in pairs} for home, pairs in self._overlaps.items()}

    def take(self, home: int, slots: Mapping[int, Any]) -> None:
        for source, target in self._overlaps[home]:
            if source.number not in slots:
                continue
            value, state = slots[source.number], self.states[target.home]
            if (source.start, source.shape) == (target.start, target.shape):
                state[target.number] = value
                continue
            if target.number not in state:  # No result depends on an element that the old state lacks.
                state[target.number] = np.zeros_like(
                    value, shape=target.shape, order="C", subok=not is_plain(value)
                )
            state[target.number][_common(target, source)] = value[_common(source, target)]


def is_plain(value: Any) -> bool:
    """Whether it is an array whose elements are all there is to it."""
    return isinstance(value, np.ndarray | np.generic) and not np.ma.isMaskedArray(value)


def _common(slot: StateSlot, other: StateSlot) -> tuple[slice, ...]:
    """The elements that both have, as an index into the first."""
    return tuple(
        slice(max(0, start - own), start + length - own)
        for own, start, length in zip(slot.start, other.start, other.shape, strict=True)
    )
