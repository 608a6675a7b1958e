"""Indexing by lists and fixed masks. A short list joins slices, and a long one goes into the contract."""

from collections.abc import Sequence
from functools import partial
from types import EllipsisType
from typing import Any

import numpy as np
from numpy.typing import NDArray

from tailrace.executor.kernels import chunkwise
from tailrace.graph.api.array import VirtualArray, common_timeline
from tailrace.graph.api.dispatch import virtual_among
from tailrace.graph.functions.axes import along, one_spatial_axis
from tailrace.graph.functions.joins import end_to_end
from tailrace.graph.ir.chunkwise import Picked
from tailrace.graph.ir.expressions import as_slice
from tailrace.graph.ir.fields import Along
from tailrace.graph.ir.gather import Applied
from tailrace.graph.rules import indexing
from tailrace.graph.rules.calls import USE_APPLY, constant, implements
from tailrace.graph.templates.regions import with_axis

MOST_SLICES = 1000
"""Each run of neighbouring indices is a read and a task of its own, unless a list has more than this."""
MOST_POINTS = 10_000
"""Each point of a probe is a read and a task of its own."""


@implements(np.take)
def _take(_: Any, x: VirtualArray, indices: Any, axis: Any = None, mode: Any = "raise") -> Any:
    x, spatial = one_spatial_axis(x, axis, "a list of indices")
    axis = spatial + (not x.static)
    chosen = _from_start(_indices(indices), x.shape[axis], mode)
    if not chosen.ndim:
        return along(x, axis, int(chosen))
    return _unflattened(_along_one_axis(x, axis, chosen.ravel()), axis, chosen.shape)


def _at_static_indices(x: VirtualArray, spatial: int, indices: VirtualArray) -> VirtualArray:
    """Only the workers see these indices. So the whole array is read, and one worker picks from it."""
    shape = x.expression.shape
    shape = (*shape[:spatial], *indices.shape, *shape[spatial + 1 :])
    taken = Applied(partial(_take_along, spatial), [x.expression, indices.expression], shape, x.dtype)
    taken.passes_on([x.expression])
    axes = [*x.axes[:spatial], *indices.axes, *x.axes[spatial + 1 :]]
    return VirtualArray(taken.view(), common_timeline([x, indices]), axes)


def _take_along(axis: int, _: Any, values: Any, indices: Any) -> Any:
    return np.asarray(np.take(values, indices, axis))


def _indices(given: Any) -> NDArray[Any]:
    if virtual_among(given):
        raise IndexError(f"a list of indices cannot depend on the data: {USE_APPLY}")
    indices = constant(given)
    if not indices.size or indices.dtype.kind not in "biu":
        raise IndexError("a list of indices must hold one or more integers; x.sel takes coordinates")
    return indices


def _from_start(indices: Any, length: int, mode: Any = "raise") -> NDArray[Any]:
    """The indices as NumPy reads them, with none negative. An axis may be too long to list all of its own."""
    indices = np.asarray(indices).astype(np.intp)
    if mode == "raise":
        np.broadcast_to(False, length)[indices]  # NumPy checks the bounds.
        mode = "wrap"
    return np.asarray(np.ravel_multi_index([indices], [length], mode))


def _along_one_axis(x: VirtualArray, axis: int, chosen: NDArray[Any]) -> VirtualArray:
    strides = np.diff(chosen)
    stride = int(strides[0]) if strides.size and strides[0] and (strides == strides[0]).all() else 1
    breaks = np.flatnonzero(strides != stride) + 1
    if len(breaks) >= MOST_SLICES:
        return _picked(x, axis - (not x.static), chosen)
    runs = np.split(chosen, breaks)
    slices = [along(x, axis, as_slice(range(run[0], run[-1] + stride, stride))) for run in runs]
    return end_to_end(slices, axis)


def _picked(x: VirtualArray, spatial: int, chosen: NDArray[Any]) -> VirtualArray:
    """The ranks pick the elements in ascending order. For any other order the workers join the axis."""
    if (chosen[1:] >= chosen[:-1]).all():
        step = Picked(x.expression, spatial, chosen).view()
    else:
        distinct, order = np.unique(chosen, return_inverse=True)
        picked = Picked(x.expression, spatial, distinct).view()
        reordered = Along(picked, partial(chunkwise.take, order, spatial), [spatial])
        reordered.passes_on([picked])
        step = reordered.view()
    return x.derive(step, with_axis(x.axes, spatial, x.axes[spatial].take(chosen)))


def _unflattened(x: VirtualArray, axis: int, shape: Sequence[int]) -> Any:
    return x.reshape(*x.shape[:axis], *shape, *x.shape[axis + 1 :])


@implements(np.ndarray.__getitem__)
def _index(_: Any, x: VirtualArray, key: Any) -> VirtualArray:
    """Takes the slices first, which leaves each axis that a list or an integer indexes whole."""
    if any(map(indexing.is_static_list, given := indexing.items_of(key))):
        return _index_by_static_list(x, given)
    items, masked = _with_masks_as_lists(given)
    places = [n for n, item in enumerate(items) if isinstance(item, np.ndarray | int | np.integer)]
    wholes = {n: slice(None) for n in places}
    basic = tuple(wholes.get(n, item) for n, item in enumerate(items))
    spelt = indexing.spell_out(basic, x.ndim, x.opaque)
    axes = [n for n, item in enumerate(spelt) if any(item is whole for whole in wholes.values())]
    sliced = x[basic]
    sliced.spatial_axes(axes, "a list of indices")
    for place, axis in zip(places, axes, strict=True):
        if masked.get(place, sliced.shape[axis]) != sliced.shape[axis]:
            raise IndexError(f"the mask has {masked[place]} elements, and its axis has {sliced.shape[axis]}")
    adjacent = places[-1] - places[0] < len(places)
    if not adjacent and not x.static:
        raise IndexError(
            "NumPy would move the list's axis before time, because a slice lies between it and another list "
            "or an integer: index in two steps, as in x[..., 3][:, [1, 5]], or bring the axes together with "
            "np.moveaxis"
        )
    if not adjacent:
        sliced, axes = np.moveaxis(sliced, axes, range(len(axes))), list(range(len(axes)))  # type: ignore
    lists = [_from_start(items[n], sliced.shape[axis]) for n, axis in zip(places, axes, strict=True)]
    return _at_points(sliced, axes[0], lists).altered(units=x.units)


def _index_by_static_list(x: VirtualArray, items: Sequence[Any]) -> VirtualArray:
    indices, *others = (item for item in items if not isinstance(item, slice | EllipsisType | None))
    if others:
        raise IndexError("a static array of indices goes only with slices: index the other axes first")
    whole = slice(None)
    basic = tuple(whole if item is indices else item for item in items)
    axis = next(n for n, item in enumerate(indexing.spell_out(basic, x.ndim)) if item is whole)
    (spatial,) = (sliced := x[basic]).spatial_axes(axis, "a list of indices")
    return _at_static_indices(sliced, spatial, indices).altered(units=x.units)


def _with_masks_as_lists(given: Sequence[Any]) -> tuple[list[Any], dict[int, int]]:
    """The items with one array of integers for each axis of a mask, and the mask's length at their places."""
    items: list[Any] = []
    masked: dict[int, int] = {}
    for item in given:
        if isinstance(item, bool):
            raise IndexError("True and False are no indices here: add an axis with None")
        if not indexing.is_list(item):
            items.append(item)
        elif (indices := _indices(item)).dtype == bool:
            masked |= dict(enumerate(indices.shape, len(items)))
            items += map(_indices, indices.nonzero())
        else:
            items.append(indices)
    return items, masked


def _at_points(x: VirtualArray, first: int, lists: Sequence[Any]) -> VirtualArray:
    """The lists index the axes from `first` on, and are broadcast against each other."""
    shape = np.broadcast_shapes(*map(np.shape, lists))
    for n in reversed(range(len(lists))):
        if not np.ndim(lists[n]):
            x = along(x, first + n, int(lists[n]))
    lists = [indices for indices in lists if np.ndim(indices)]
    # Each list runs along an axis of its own, as those of np.ix_ do.
    if len(lists) == len(shape) and all(
        indices.size == shape[n] == np.broadcast_shapes(indices.shape, (1,) * len(shape))[n]
        for n, indices in enumerate(lists)
    ):
        for n, indices in enumerate(lists):
            x = _along_one_axis(x, first + n, indices.ravel())
        return x
    if len(lists) == 1:
        flat = _along_one_axis(x, first, lists[0].ravel())
    elif (count := np.prod(shape)) > MOST_POINTS:
        raise IndexError(
            f"{count:,} points are more than the {MOST_POINTS:,} that one index can probe: "
            f"mask the array with np.where, or {USE_APPLY}"
        )
    else:
        before = [slice(None)] * first
        flat = end_to_end([x[(*before, *point, None)] for point in np.broadcast(*lists)], first)
    unflattened: VirtualArray = _unflattened(flat, first, shape)
    return unflattened
