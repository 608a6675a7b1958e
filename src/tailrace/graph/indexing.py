"""NumPy's rules for indexing, applied to the expression of one step."""

from collections.abc import Sequence
from operator import index
from typing import Any

import numpy as np

from tailrace.graph.expressions import Expression


def spell_out(key: Any, ndim: int) -> list[Any]:
    """An integer or a slice for each axis, and None for each new one."""
    items = list(key) if isinstance(key, tuple) else [key]
    for item in items:
        basic = item is None or item is ... or isinstance(item, slice | int | np.integer)
        if not basic or isinstance(item, bool):
            raise IndexError(
                f"an index must be an integer, a slice, ... or None, not a {type(item).__name__}: "
                "one axis can also take a list; use np.where for a mask, or index inside x.map(f)"
            )
    named = sum(item is not None and item is not ... for item in items)
    if named > ndim:
        raise IndexError(f"too many indices: the array has {ndim} axes, but {named} were indexed")
    if items.count(...) > 1:
        raise IndexError("an index can only have a single ellipsis")
    at = items.index(...) if ... in items else len(items)
    return [*items[:at], *[slice(None)] * (ndim - named), *items[at + 1 :]]


def take_out_list(key: Any, shape: tuple[Any, ...]) -> tuple[tuple[Any, ...], int, Any] | None:
    """For an index with one list or flat array: the index without it, its axis in the result, and it."""
    items = list(key) if isinstance(key, tuple) else [key]
    places = [n for n, item in enumerate(items) if isinstance(item, list | range | np.ndarray)]
    if len(places) != 1 or (listed := np.asarray(items[places[0]])).ndim != 1:
        return None
    fancy = [n for n, item in enumerate(items) if n in places or isinstance(item, int | np.integer)]
    if fancy[-1] - fancy[0] >= len(fancy):
        raise IndexError(
            "NumPy would move the list's axis before time, because a slice lies between it and an integer: "
            "index in two steps, as in x[..., 3][:, [1, 5]]"
        )
    items[places[0]] = whole = slice(None)
    spelt = spell_out(tuple(items), len(shape))
    before = spelt[: next(n for n, item in enumerate(spelt) if item is whole)]
    if listed.dtype == bool:
        if len(listed) != (length := shape[sum(item is not None for item in before)]):
            raise IndexError(f"the mask has {len(listed)} elements, and its axis has {length}")
        listed = np.flatnonzero(listed)
    return tuple(items), sum(item is None or isinstance(item, slice) for item in before), listed


def take(x: Expression, items: Sequence[Any], first_axis: int) -> Expression:
    region: list[range] = []
    axes: list[int | None] = []
    for item in items:
        if item is None:
            axes.append(None)
            continue
        length = x.shape[len(region)]
        where = f"axis {len(region) + first_axis}, whose length is {length}"
        if isinstance(item, slice):
            axes.append(len(region))
            region.append(range(length)[item])
            if not region[-1]:
                bounds = (item.start, item.stop, item.step)
                text = ":".join("" if bound is None else str(bound) for bound in bounds).removesuffix(":")
                raise IndexError(f"the slice {text} is empty on {where}")
        elif -length <= item < length:
            region.append(range(index(item) % length, index(item) % length + 1))
        else:
            raise IndexError(f"index {item} is out of bounds for {where}")
    return x.select(tuple(region)).arrange(axes)
