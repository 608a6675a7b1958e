"""The boxes in which a function that adds noise is called, so that no element is drawn twice."""

from collections import defaultdict
from collections.abc import Hashable
from typing import TypeAlias

from tailrace.graph.templates.indices import Indices

_Box: TypeAlias = tuple[Indices, ...]


class Draws:
    """Learns the boxes while a graph is built. If one grows meanwhile, the graph must be built again."""

    def __init__(self) -> None:
        self.has_grown = False
        self._boxes: dict[Hashable, list[_Box]] = defaultdict(list)
        """By field and cell. No two of a list overlap, and one that is not just a region has no strides."""

    def box_around(self, cell: Hashable, region: _Box) -> _Box:
        """The box from which the region is to be picked."""
        boxes = self._boxes[cell]
        while met := [box for box in boxes if all(map(_overlap, box, region))]:
            if met == [region]:
                return region
            region = tuple(_hull(*axis) for axis in zip(region, *met, strict=True))
            self.has_grown |= met != [region]
            boxes[:] = [box for box in boxes if box not in met]
        boxes.append(region)
        return region


def _overlap(one: Indices, other: Indices) -> bool:
    """Whether the indices do, or lie between each other."""
    return len(_hull(one, other)) < len(_hull(one)) + len(_hull(other))


def _hull(*axes: Indices) -> range:
    stops = (axis[-1] + 1 if isinstance(axis, range) else axis.stop for axis in axes)
    return range(min(axis.start for axis in axes), max(stops))
