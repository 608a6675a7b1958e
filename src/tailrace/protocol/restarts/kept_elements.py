"""Which elements of its arrays a partial state has, in the short text that a signature holds."""

import base64
import json
import zlib
from collections import defaultdict
from typing import Any, NamedTuple

import numpy as np

from tailrace.protocol.control.jobs import OBJECT, StateMap, StateSlot
from tailrace.protocol.state.snapshots import REVISED


class Cells(NamedTuple):
    """A grid on one array, and which of its cells are kept. It cuts no axis along which they are alike."""

    edges: list[list[int]]
    is_kept: Any

    def holds(self, other: "Cells") -> bool:
        """Whether it has every element that the other has."""
        if len(self.edges) != len(other.edges):
            return False
        starts = [sorted({*one[:-1], *two[:-1]}) for one, two in zip(self.edges, other.edges, strict=True)]
        return not (other._at(starts) & ~self._at(starts)).any()

    def _at(self, starts: list[list[int]]) -> Any:
        axes = zip(self.edges, starts, strict=True)
        places = (np.searchsorted(edges[:-1], own, "right") - 1 for edges, own in axes)
        return self.is_kept[np.ix_(*places)]


def describe(states: StateMap) -> str:
    by_array = defaultdict(list)
    for slot in states.slots:
        by_array[slot.array].append(slot)
    plain = {}
    for name, kind in sorted(states.arrays.items()):
        if not kind.startswith(REVISED):
            cells = _cells(shape_of(kind), by_array[name])
            plain[f"{name} {states.keys.get(name, '')}"] = cells.edges, cells.is_kept.astype(int).tolist()
    return base64.b64encode(zlib.compress(json.dumps(plain).encode())).decode()


def shape_of(kind: str) -> list[int]:
    """The shape in one of the descriptions of `StateMap.arrays`, or in the name of a lag."""
    shape: list[int] = [] if kind == OBJECT else json.loads(kind[kind.rindex("[") : kind.rindex("]") + 1])
    return shape


def _cells(shape: list[int], slots: list[StateSlot]) -> Cells:
    edges = [sorted({0, n, *(e for x in slots for e in x.box[axis][:2])}) for axis, n in enumerate(shape)]
    is_kept = np.zeros([len(axis) - 1 for axis in edges], bool)
    for slot in (slot for slot in slots if all(slot.shape)):
        is_kept[
            *(slice(e.index(span[0]), e.index(span[1])) for e, span in zip(edges, slot.box, strict=True))
        ] = 1
    for axis, length in enumerate(shape):
        if (is_kept == (first := is_kept.take([0], axis))).all():
            edges[axis], is_kept = [0, length], first
    return Cells(edges, is_kept)


def read(text: str) -> dict[tuple[str, str], Cells]:
    """By each array's name and its key, as in `StateMap.keys`. Formats 1 and 2 have no keys."""
    arrays = {}
    for label, (edges, is_kept) in json.loads(zlib.decompress(base64.b64decode(text))).items():
        name, _, key = label.partition(" ")
        arrays[name, key] = Cells(edges, np.array(is_kept, bool))
    return arrays


def holds(kept: str, needed: str | None) -> bool:
    """Whether the first description has every element of the second. None stands for all elements."""
    arrays = read(kept)
    if needed is None:
        return all(cells.is_kept.all() for cells in arrays.values())
    by_name = {name: cells for (name, _), cells in arrays.items()}
    by_key = {key: cells for (_, key), cells in arrays.items()}
    for (name, key), wanted in read(needed).items():
        # An array goes by its key, and by its place only if the old state has no such key.
        cells = arrays.get((name, key)) or by_key.get(key) or by_name.get(name)
        if wanted.is_kept.any() and not (cells and cells.holds(wanted)):
            return False
    return True
