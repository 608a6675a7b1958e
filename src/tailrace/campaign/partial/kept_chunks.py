"""Which chunks of its arrays a partial state has, in the short text that a signature holds."""

import base64
import json
import zlib
from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import Any, NamedTuple

import numpy as np

from tailrace.graph.dask.scans import Grids
from tailrace.protocol.control.jobs import OBJECT, StateMap, StateSlot


class Cells(NamedTuple):
    """A grid on one array, and which of its cells are kept. It cuts no axis along which they are alike."""

    edges: list[list[int]]
    is_kept: Any

    def holds(self, other: "Cells") -> bool:
        """Whether it has every element that the other has."""
        starts = [sorted({*one[:-1], *two[:-1]}) for one, two in zip(self.edges, other.edges, strict=True)]
        return not (other._at(starts) & ~self._at(starts)).any()

    def _at(self, starts: list[list[int]]) -> Any:
        places = (np.searchsorted(e, own, "right") - 1 for e, own in zip(self.edges, starts, strict=True))
        return self.is_kept[np.ix_(*places)]


def describe(states: StateMap, keys: Mapping[str, str] | None = None) -> str:
    """`keys` stand in for those that a map of an older format lacks."""
    by_array = defaultdict(list)
    for slot in states.slots:
        by_array[slot.array].append(slot)
    names = states.keys or keys or {}
    found = {
        f"{name} {names[name]}": _cells([] if kind == OBJECT else _shape(kind), by_array[name])
        for name, kind in states.arrays.items()
        if name in names
    }
    plain = {name: (each.edges, each.is_kept.astype(int).tolist()) for name, each in sorted(found.items())}
    return base64.b64encode(zlib.compress(json.dumps(plain).encode())).decode()


def _shape(kind: str) -> list[int]:
    shape: list[int] = json.loads(kind[kind.rindex("[") :])
    return shape


def _cells(shape: list[int], slots: list[StateSlot]) -> Cells:
    edges = [sorted({0, n, *(e for x in slots for e in x.box[axis][:2])}) for axis, n in enumerate(shape)]
    is_kept = np.zeros([len(axis) - 1 for axis in edges], bool)
    for slot in (each for each in slots if all(each.shape)):
        is_kept[
            *(slice(e.index(span[0]), e.index(span[1])) for e, span in zip(edges, slot.box, strict=True))
        ] = 1
    for axis, length in enumerate(shape):
        if (is_kept == (first := is_kept.take([0], axis))).all():
            edges[axis], is_kept = [0, length], first
    return Cells(edges, is_kept)


def _read(text: str) -> dict[str, Cells]:
    plain = json.loads(zlib.decompress(base64.b64decode(text)))
    return {name: Cells(edges, np.array(is_kept, bool)) for name, (edges, is_kept) in plain.items()}


def holds(kept: str, needed: str) -> bool:
    """Whether the first description has every element of the second."""
    own = _read(kept)
    return all(
        name in own and own[name].holds(each) for name, each in _read(needed).items() if each.is_kept.any()
    )


def grids(kept: Iterable[str]) -> Grids:
    """By an array's shape: the lengths of chunks that never cross an edge of any of these descriptions."""
    found: dict[tuple[int, ...], list[set[int]]] = {}
    for edges, _ in (cells for each in kept for cells in _read(each).values()):
        shape = tuple(axis[-1] for axis in edges)
        for axis, cuts in enumerate(found.setdefault(shape, [set() for _ in shape])):
            cuts.update(edges[axis])
    return {
        shape: tuple(tuple(np.diff(sorted(cuts)).tolist()) for cuts in axes) for shape, axes in found.items()
    }
