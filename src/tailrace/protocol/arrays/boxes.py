"""Exact algebra on strided boxes of a global array."""

from bisect import bisect_left, bisect_right
from collections.abc import Collection, Iterable, Iterator
from itertools import accumulate, starmap
from math import gcd, prod
from operator import or_
from typing import TypeAlias

Span: TypeAlias = tuple[int, int, int]
"""Start, stop and a positive stride. Equal sets of indices have equal spans: see `span`."""
Box: TypeAlias = tuple[Span, ...]

FEW = 8
"""Up to this many boxes are simply compared with each other."""


def span(indices: range) -> Span:
    """The one span for a non-empty range, in either direction."""
    low, high = sorted((indices[0], indices[-1]))
    return (low, high + 1, abs(indices.step) if high > low else 1)


def dense(start: Iterable[int], shape: Iterable[int]) -> Box:
    return tuple((first, first + length, 1) for first, length in zip(start, shape, strict=True))


def shape(box: Box) -> tuple[int, ...]:
    return tuple(len(range(*axis)) for axis in box)


def size(box: Box) -> int:
    return prod(map(len, starmap(range, box)))


def common(a: range, b: range) -> range:
    """The indices in both of two ascending ranges."""
    divisor = gcd(a.step, b.step)
    if (b.start - a.start) % divisor:
        return range(0)
    period = b.step // divisor
    stride = a.step * period
    meeting = a.start + a.step * ((b.start - a.start) // divisor * pow(a.step // divisor, -1, period))
    low = max(a.start, b.start)
    return range(low + (meeting - low) % stride, min(a.stop, b.stop), stride)


def intersect(a: Box, b: Box) -> Box | None:
    shared = []
    for x, y in zip(a, b, strict=True):
        if (start := max(x[0], y[0])) >= (stop := min(x[1], y[1])):
            return None
        if x[2] == y[2] == 1:  # A rank may have thousands of blocks, and few reads have strides.
            shared.append((start, stop, 1))
        elif indices := common(range(*x), range(*y)):
            shared.append(span(indices))
        else:
            return None
    return tuple(shared)


def within(boxes: Iterable[Box], outer: Box) -> list[Box]:
    """The part of each box that lies in `outer`, for those that have one."""
    return [shared for box in boxes if (shared := intersect(box, outer)) is not None]


def within_each(boxes: Collection[Box], outers: Collection[Box]) -> list[list[Box]]:
    """Like `within` for each of the outer boxes, and in order, but without comparing every pair."""
    if min(len(boxes), len(outers)) <= FEW:
        return [within(sorted(boxes), outer) for outer in outers]
    index = Index(boxes)
    return [within(index.near(outer), outer) for outer in outers]


def locate(inner: Box, outer: Box) -> tuple[slice, ...]:
    """The index that picks `inner` from an array that holds exactly `outer`."""
    return tuple(
        slice((start - origin) // unit, (stop - 1 - origin) // unit + 1, max(1, stride // unit))
        for (start, stop, stride), (origin, _, unit) in zip(inner, outer, strict=True)
    )


def subtract(a: Box, b: Box) -> list[Box]:
    """Disjoint boxes that hold the elements of `a` outside `b`."""
    shared = intersect(a, b)
    if shared is None:
        return [a]
    rest: list[Box] = []
    for axis, cut in enumerate(locate(shared, a)):
        whole = range(*a[axis])
        combs = range(cut.start + 1, cut.start + cut.step)
        gaps = range(cut.start, cut.stop - 1, cut.step)
        if len(combs) <= len(gaps):
            between = [whole[first : cut.stop : cut.step] for first in combs]
        else:
            between = [whole[taken + 1 : taken + cut.step] for taken in gaps]
        left_over = filter(None, [whole[: cut.start], *between, whole[cut.stop :]])
        rest += [(*shared[:axis], span(indices), *a[axis + 1 :]) for indices in left_over]
    return rest


def disjoint(boxes: Iterable[Box]) -> list[Box]:
    """The union of `boxes`, with each element in one box. The largest stay whole."""
    union: list[Box] = []
    for group in _apart(set(boxes)):
        # The boxes so far, each with its turn. Subtracting their fragments instead can take minutes.
        whole: dict[Box, int] = {}
        index = Index(group) if len(group) > FEW else None
        for box in sorted(group, key=lambda box: (-size(box), box)):
            fresh = [box]
            for taken in sorted(whole.keys() & index.near(box), key=whole.__getitem__) if index else whole:
                fresh = [rest for part in fresh for rest in subtract(part, taken)]
            if fresh:
                union += fresh
                whole[box] = len(whole)
    return union


def _apart(boxes: Collection[Box], axis: int = 0) -> list[Collection[Box]]:
    """Sorts many boxes into groups that cannot overlap each other, so that not every pair is compared."""
    if len(boxes) <= FEW or axis == len(next(iter(boxes))):
        return [boxes]
    groups: list[list[Box]] = []
    reach = 0
    for box in sorted(boxes, key=lambda box: box[axis]):
        if box[axis][0] >= reach:
            groups.append([])
        groups[-1].append(box)
        reach = max(reach, box[axis][1])
    return [box for group in groups for box in _apart(group, axis + 1)]


def coalesce(boxes: Iterable[Box]) -> list[Box]:
    """Fewer boxes with the same union: those that touch along an unstrided axis become one."""
    merged = list(boxes)
    for axis in range(len(merged[0])):
        rows: dict[Box, list[Span]] = {}
        for box in sorted(merged):
            row, (start, stop, stride) = rows.setdefault(box[:axis] + box[axis + 1 :], []), box[axis]
            if row and stride == row[-1][2] == 1 and start <= row[-1][1]:
                row[-1] = (row[-1][0], max(stop, row[-1][1]), 1)
            else:
                row.append(box[axis])
        merged = [(*rest[:axis], indices, *rest[axis:]) for rest, row in rows.items() for indices in row]
    return merged


def hull(boxes: Iterable[Box]) -> Box:
    """The smallest box that holds all of `boxes`."""
    axes = []
    for spans in map(set, zip(*boxes, strict=True)):
        first = min(start for start, _, _ in spans)
        strides = (gcd(start - first, stride if stop - start > 1 else 0) for start, stop, stride in spans)
        axes.append((first, max(stop for _, stop, _ in spans), gcd(*strides) or 1))
    return tuple(axes)


class Index:
    """Some boxes, among which those that meet another box are found without comparing each.

    A set of them is an integer with a bit for each. One such set is kept for each distinct edge.
    """

    def __init__(self, boxes: Iterable[Box]) -> None:
        self._boxes = sorted(boxes)
        self._axes = [
            (*_ranked(start for start, _, _ in spans), *_ranked(stop for _, stop, _ in spans))
            for spans in zip(*self._boxes, strict=True)
        ]
        self._all = (1 << len(self._boxes)) - 1

    def meeting(self, box: Box) -> Iterator[Box]:
        """The boxes that have an element in common with `box`, in order."""
        return (other for other in self.near(box) if intersect(box, other) is not None)

    def near(self, box: Box) -> Iterator[Box]:
        """The boxes whose bounds overlap the bounds of `box`, in order."""
        near = self._all
        for (start, stop, _), (starts, started, stops, stopped) in zip(box, self._axes, strict=False):
            near &= started[bisect_left(starts, stop)] & ~stopped[bisect_right(stops, start)]
        while near:
            lowest = near & -near
            near ^= lowest
            yield self._boxes[lowest.bit_length() - 1]


def _ranked(values: Iterable[int]) -> tuple[list[int], list[int]]:
    """The distinct values in order, and for each n the places of the n lowest, as the bits of an integer."""
    places: dict[int, int] = {}
    for place, value in enumerate(values):
        places[value] = places.get(value, 0) | 1 << place
    ordered = sorted(places)
    return ordered, list(accumulate(map(places.__getitem__, ordered), or_, initial=0))
