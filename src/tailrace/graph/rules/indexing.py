"""NumPy's rules for indexing, applied to the expression of one step."""

from collections.abc import Sequence
from operator import index
from typing import Any

import numpy as np

from tailrace.graph.ir.expressions import Expression
from tailrace.graph.rules.calls import USE_APPLY


def items_of(key: Any) -> list[Any]:
    """An array with no axes indexes as an integer does."""
    items = key if isinstance(key, tuple) else [key]
    return [item[()] if isinstance(item, np.ndarray) and not item.ndim else item for item in items]


def is_list(item: Any) -> bool:
    return isinstance(item, list | tuple | range | np.ndarray)


def has_lists(key: Any) -> bool:
    return any(is_list(item) or is_static_list(item) for item in items_of(key))


def is_static_list(item: Any) -> bool:
    """Whether it is a static virtual array of integers, such as the connectivity of a mesh."""
    return getattr(item, "static", False) is True and item.dtype.kind in "iu"


def spell_out(key: Any, ndim: int, opaque: bool = False) -> list[Any]:
    """An integer or a slice for each axis, and None for each new one."""
    items = items_of(key)
    for item in items:
        basic = item is None or item is ... or isinstance(item, slice | int | np.integer)
        if not basic or isinstance(item, bool):
            raise IndexError(
                f"an index must be an integer, a slice, a list, ... or None, not a {type(item).__name__}: "
                f"use np.where for a mask that depends on the data, x.sel for coordinates, or {USE_APPLY}"
            )
    named = sum(item is not None and item is not ... for item in items)
    if named > ndim:
        unknown = ": give a Python object a shape with x.apply(np.asarray, shape=..., dtype=...)" * opaque
        raise IndexError(f"too many indices: the array has {ndim} axes, but {named} were indexed{unknown}")
    if items.count(...) > 1:
        raise IndexError("an index can only have a single ellipsis")
    at = items.index(...) if ... in items else len(items)
    return [*items[:at], *[slice(None)] * (ndim - named), *items[at + 1 :]]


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
