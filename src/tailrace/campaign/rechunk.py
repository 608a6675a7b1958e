"""Cutting the state of one decomposition into the chunks of another."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any

import numpy as np

from tailrace.campaign import stored_values
from tailrace.protocol.arrays import boxes
from tailrace.protocol.control.jobs import StateMap, StateSlot


class Rechunk:
    """Takes in the old state partition by partition, so that memory holds little but the new chunks."""

    def __init__(
        self, old: StateMap, new: StateMap, partitions: Iterable[int], with_history: bool = False
    ) -> None:
        self._states: dict[int, dict[int, Any]] = {partition: {} for partition in partitions}
        """The new state so far, by new partition and slot number, as stored values."""
        self._new = new
        sources, targets = old.slots, new.slots
        if with_history and _covers(old.history, new.history):
            sources, targets = sources + old.history, targets + new.history
        self._overlaps: dict[int, list[tuple[StateSlot, StateSlot]]] = defaultdict(list)
        for target, found in _overlapping(
            sources, [each for each in targets if each.partition in self._states]
        ):
            for source in found:
                self._overlaps[source.partition].append((source, target))

    @property
    def needs(self) -> dict[int, set[int]]:
        """By old partition: the numbers of the slots that hold some of the new chunks' elements."""
        return {
            partition: {source.number for source, _ in pairs} for partition, pairs in self._overlaps.items()
        }

    def take(self, partition: int, slots: Mapping[int, Any]) -> None:
        """`slots` are stored values. One that is missing has yet to be given its first value."""
        for source, target in self._overlaps[partition]:
            if source.number not in slots:
                continue
            value, state = slots[source.number], self._states[target.partition]
            if (source.box, source.length) == (target.box, target.length):
                state[target.number] = value
                continue
            if target.number not in state:  # The signature says which analyses may read what stays zero.
                state[target.number] = stored_values.blank_like(value, target)
            common = boxes.intersect(source.box, target.box)
            assert common is not None
            into = stored_values.elements(state[target.number], target, target.length)
            taken = stored_values.elements(value, source, target.length)
            into[(..., *boxes.locate(common, target.box))] = taken[(..., *boxes.locate(common, source.box))]

    def states(self) -> Iterator[tuple[int, dict[int, Any]]]:
        """Gives up each new partition's state, in the form that an executor carries."""
        while self._states:
            partition, stored = self._states.popitem()
            yield partition, stored_values.to_carried(stored, self._new)


def _covers(old: Sequence[StateSlot], new: Sequence[StateSlot]) -> bool:
    """Whether the old slots hold every element of the new ones."""
    return all(
        sum(map(boxes.size, boxes.disjoint(boxes.within([each.box for each in found], target.box))))
        == boxes.size(target.box)
        for target, found in _overlapping(old, new)
    )


def _overlapping(
    sources: Sequence[StateSlot], targets: Sequence[StateSlot]
) -> Iterator[tuple[StateSlot, list[StateSlot]]]:
    """Each target, with the sources that hold some of its elements for as many steps as it does."""
    by_array: dict[str, list[StateSlot]] = defaultdict(list)
    for slot in sources:
        by_array[slot.array].append(slot)
    # There can be thousands of each, so NumPy finds the few that are near.
    spans = {
        name: np.array([slot.box for slot in own], np.int64).reshape(len(own), len(own[0].box), 3)
        for name, own in by_array.items()
    }
    for target in targets:
        near = []
        if target.array in spans:
            old, new = spans[target.array], np.array(target.box, np.int64).reshape(-1, 3)
            meets = (old[..., 0] < new[:, 1]) & (new[:, 0] < old[..., 1])
            near = [by_array[target.array][place] for place in np.flatnonzero(meets.all(axis=1))]
        yield (
            target,
            [s for s in near if s.length >= target.length and boxes.intersect(s.box, target.box) is not None],
        )
