"""Keeps NumPy's order of axes where an analyst indexes a Dask array with a list.

In `a[1, :, [3, 0]]` a slice parts the list from the integer, so NumPy puts the list's axis first. Dask leaves
it in its place, and mixes the two orders up in an assignment or beside a new axis. In an assignment it also
miscounts the axes after an integer, and then reverses the wrong one.
"""

import sys
from itertools import accumulate
from typing import Any

import dask.array as da
import numpy as np

_DASKS_GET: Any = da.Array.__getitem__
_DASKS_SET: Any = getattr(da.Array, "__setitem__", None)
_WRITTEN_FOR_DASK = ("dask", "xarray")
"""These libraries index Dask arrays themselves, and count on Dask's order."""
_ALL = slice(None)


def get_item(array: da.Array, key: Any) -> Any:
    key = _without_early_starts(array, key)
    if not _has_one_list(key):
        return _DASKS_GET(array, key)
    taken = _DASKS_GET(array, tuple(item for item in key if item is not None))
    with_new_axes = tuple(x if x is None or x is ... else _ALL for x in key if not _is_integer(x))
    return da.moveaxis(taken[with_new_axes], _axis_to_put_first(array, key), 0)


def set_item(array: da.Array, key: Any, value: Any) -> None:
    if isinstance(key, da.Array) and key.ndim < array.ndim and np.ndim(value) and _has_one_list((key,)):
        key = (key,)
    has_list = _has_one_list(key)
    if (has_list or _has_integer_and_reversal(key)) and np.ndim(value):
        shape, value = _DASKS_GET(array, key).shape, da.asanyarray(value)
        value = value[(None,) * (len(shape) - value.ndim)].squeeze(tuple(range(value.ndim - len(shape))))
        if has_list:
            value = da.moveaxis(value, 0, _axis_to_put_first(array, key))
        if all(own == 1 for own, length in zip(value.shape, shape, strict=True) if np.isnan(length)):
            key = tuple(map(_as_indices, key))
        value = value[tuple(None if _is_integer(x) else x if x is ... else _ALL for x in key)]
        key = tuple(slice(x, x + 1 or None) if _is_integer(x) else x for x in key)
    _DASKS_SET(array, key, value)


def _without_early_starts(array: da.Array, key: Any) -> Any:
    """A reversal that starts before the first element is empty, and Dask would take the whole axis."""
    items = key if isinstance(key, tuple) else (key,)
    if not any(type(item) is slice and (item.step or 1) < 0 and (item.start or 0) < 0 for item in items):
        return key
    spanned = array.ndim - sum(item is not None and item is not ... for item in items)
    ends = accumulate(spanned if item is ... else item is not None for item in items)
    return tuple(
        slice(0, 0)
        if type(item) is slice and (item.step or 1) < 0 and (item.start or 0) < -array.shape[end - 1]
        else item
        for item, end in zip(items, ends, strict=True)
    )


def _as_indices(item: Any) -> Any:
    """Dask broadcasts a value along lazy indices, but not along a lazy mask."""
    return da.flatnonzero(item) if isinstance(item, da.Array) and item.dtype == bool else item


def _places(key: tuple[Any, ...]) -> list[int]:
    """Where the integers and lists are."""
    return [n for n, item in enumerate(key) if not (item is None or item is ... or type(item) is slice)]


def _is_integer(item: Any) -> bool:
    return bool(_places((item,))) and not np.ndim(item)


def _has_one_list(key: Any) -> bool:
    is_list = isinstance(key, tuple) and sum(np.ndim(key[n]) for n in _places(key)) == 1
    return is_list and _caller() not in _WRITTEN_FOR_DASK


def _has_integer_and_reversal(key: Any) -> bool:
    if not isinstance(key, tuple) or not all(_is_integer(key[n]) for n in _places(key)):
        return False
    return bool(_places(key)) and any(type(item) is slice and (item.step or 1) < 0 for item in key)


def _axis_to_put_first(array: da.Array, key: tuple[Any, ...]) -> int:
    """Which axis of Dask's answer comes first in NumPy's."""
    places = _places(key)
    if places[-1] - places[0] < len(places):
        return 0
    before = key[: next(n for n in places if np.ndim(key[n]))]
    skipped: int = array.ndim - sum(item is not None and item is not ... for item in key)
    return sum(skipped if item is ... else not _is_integer(item) for item in before)


def is_called_by_analyst() -> bool:
    return _caller() not in (*_WRITTEN_FOR_DASK, "tailrace")


def _caller() -> str:
    """The package whose code wrote the index."""
    frame: Any = sys._getframe()
    while frame.f_globals.get("__package__") == __package__:
        frame = frame.f_back
    return str(frame.f_globals.get("__name__")).partition(".")[0]
