"""Which elements the chunks of two states have in common."""

from collections import defaultdict
from collections.abc import Callable, Hashable, Iterator, Sequence
from itertools import zip_longest
from math import prod
from operator import attrgetter
from typing import Any

import numpy as np

from tailrace.protocol.arrays import boxes, index_lists
from tailrace.protocol.control.jobs import StateSlot


def overlapping(
    sources: Sequence[StateSlot],
    targets: Sequence[StateSlot],
    name: Callable[[StateSlot], Hashable] = attrgetter("array"),
) -> Iterator[tuple[StateSlot, list[StateSlot]]]:
    """Each target, with the sources of the same name and number of axes that hold some of its elements."""
    by_name: dict[Hashable, list[StateSlot]] = defaultdict(list)
    for slot in sources:
        by_name[name(slot), len(slot.box)].append(slot)
    # There can be thousands of each, so NumPy finds the few that are near.
    spans = {
        key: np.array([slot.box for slot in slots], np.int64).reshape(len(slots), len(slots[0].box), 3)
        for key, slots in by_name.items()
    }
    for target in targets:
        near = []
        if (key := (name(target), len(target.box))) in spans:
            old, new = spans[key], np.array(target.box, np.int64).reshape(-1, 3)
            meets = (old[..., 0] < new[:, 1]) & (new[:, 0] < old[..., 1])
            near = [by_name[key][place] for place in np.flatnonzero(meets.all(axis=1))]
        yield target, [source for source in near if shared(source, target)]


def shared(source: StateSlot, target: StateSlot) -> tuple[tuple[Any, ...], tuple[Any, ...]] | None:
    """The NumPy indices of their common elements in the one and in the other, or None if they have none."""
    if not (source.lists or target.lists):
        common = boxes.intersect(source.box, target.box)
        return (
            None if common is None else (boxes.locate(common, source.box), boxes.locate(common, target.box))
        )
    axes = zip(_indices(source), _indices(target), strict=True)
    found = [np.intersect1d(*pair, assume_unique=True, return_indices=True) for pair in axes]
    both, in_source, in_target = zip(*found, strict=True)
    return (np.ix_(*in_source), np.ix_(*in_target)) if all(map(len, both)) else None


def covers(sources: Sequence[StateSlot], target: StateSlot) -> bool:
    """Whether the sources hold every element of the target."""
    if not any(slot.lists for slot in (*sources, target)):
        held = boxes.disjoint(boxes.within([source.box for source in sources], target.box))
        return sum(map(boxes.size, held)) == boxes.size(target.box)
    if sum(prod(source.shape) for source in sources) < prod(target.shape):  # The target may be a whole array.
        return False
    is_held = np.zeros(target.shape, bool)
    for _, in_target in filter(None, (shared(source, target) for source in sources)):
        is_held[in_target] = True
    return bool(is_held.all())


def _indices(slot: StateSlot) -> list[Any]:
    axes = zip_longest(slot.box, slot.lists)
    return [index_lists.unpack(packed) if packed else np.arange(*span) for span, packed in axes]
