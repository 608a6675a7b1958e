"""Refuses a function whose answer would differ between NumPy and Dask because of a write.

A slice of a Dask array is no view, and `a /= 2` makes a new array. So a write changes one Dask array, where
in NumPy it changes every array that shares those cells. This keeps track of the memory that each array would
have in NumPy, and of the writes to it. A function is refused if it uses cells that have missed a write.
"""

import mmap
import operator
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cached_property, partial
from inspect import isfunction, signature
from math import isnan, prod
from typing import Any

import dask.array as da
import numpy as np
from numpy.typing import NDArray

from tailrace.executor import nested
from tailrace.graph.dask import copies, numpy_indexing
from tailrace.graph.dask.tracing import LAZY
from tailrace.graph.rules.calls import signature_of

OPERATORS = (
    *("add", "sub", "mul", "truediv", "floordiv", "mod", "pow"),
    *("and", "or", "xor", "lshift", "rshift", "matmul"),
)
_VIEW_METHODS = ("transpose", "swapaxes", "reshape", "ravel", "view")
_VIEW_FUNCTIONS = (
    *("atleast_1d", "atleast_2d", "atleast_3d", "broadcast_to", "diagonal", "expand_dims", "flip", "fliplr"),
    *("flipud", "imag", "moveaxis", "ravel", "real", "reshape", "rollaxis", "rot90", "squeeze", "swapaxes"),
    *("sliding_window_view", "transpose"),
)
_VIEWS_OF_EACH = "atleast_1d", "atleast_2d", "atleast_3d", "broadcast_arrays"
"""Given several arrays, these return a view of each."""
_METHODS_WITH_OUT = [
    name
    for name, method in vars(da.Array).items()
    if isfunction(method) and "out" in signature(method).parameters
]


@dataclass(eq=False)
class _Cells:
    """Some cells of an array's memory."""

    shape: tuple[Any, ...]
    within: "_Cells | None" = None
    take: Callable[[NDArray[Any]], Any] | None = None
    """Makes the same view of a NumPy array."""

    @cached_property
    def exact(self) -> NDArray[Any] | None:
        """A view with a byte for each cell, or None if that cannot be told. Its pages are never touched."""
        if self.within is None:
            if isnan(size := prod(self.shape)):
                return None
            return np.ndarray(self.shape, "u1", mmap.mmap(-1, max(1, size), mmap.MAP_PRIVATE, mmap.PROT_READ))
        with suppress(TypeError, ValueError):  # Dask's methods take options that NumPy's do not.
            if self.take and (outer := self.within.exact) is not None:
                view = self.take(outer)
                return view if view.shape == self.shape and np.may_share_memory(view, outer) else None
        return None

    @property
    def hull(self) -> NDArray[Any] | None:
        """The least known view that has all of its cells."""
        return self.within.hull if self.exact is None and self.within else self.exact

    def overlaps(self, other: "_Cells") -> bool:
        if 0 in (*self.shape, *other.shape):
            return False
        return self.hull is None or other.hull is None or np.shares_memory(self.hull, other.hull)

    def equals(self, other: "_Cells") -> bool:
        own, theirs = self.exact, other.exact
        return (
            own is not None and theirs is not None and own.__array_interface__ == theirs.__array_interface__
        )


@dataclass
class _Tracked:
    array: Any
    """This keeps its `id` from being used again."""
    place: _Cells
    writes: list[_Cells] = field(default_factory=list)
    """The writes to the array's memory. All arrays that share the memory have this one list."""
    seen: frozenset[_Cells] = frozenset()
    """The writes that its graph has, or that lie beside it."""
    own: frozenset[_Cells] = frozenset()
    """The writes that were made through this very array."""

    def write(self, place: _Cells) -> None:
        self.writes.append(place)
        self.learn(frozenset([place]))

    def learn(self, writes: frozenset[_Cells]) -> None:
        self.seen, self.own = self.seen | writes, self.own | writes


class Writes:
    """The writes in one call of an analyst's function. Arrays go by `id`, since equal ones share a name."""

    def __init__(self) -> None:
        self._tracked: dict[int, _Tracked] = {}
        self._is_viewing = False
        """A view reads no cells, although Dask looks at its array's graph."""
        self._has_missed_a_write = False

    def around(self, methods: dict[str, Any]) -> dict[str, Callable[..., Any]]:
        """What stands in for the methods of `da.Array`. `methods` has those that are replaced already."""
        watchers: dict[str, Callable[..., Any]] = {
            **dict.fromkeys((*copies.METHODS, *_METHODS_WITH_OUT, "__array_ufunc__"), self._compute),
            **{name: partial(self._view_method, name) for name in _VIEW_METHODS},
            "conj": _conjugate,
            "__array_function__": self._call_function,
            "__getitem__": self._get_item,
            "__setitem__": self._set_item,
            **dict.fromkeys(("__dask_graph__", "copy"), self._use),
        }
        inner = {name: methods.get(name) or getattr(da.Array, name, None) for name in watchers}
        in_place = {f"__i{name}__": partial(self._in_place, f"__{name}__") for name in OPERATORS}
        return methods | {name: partial(watch, inner[name]) for name, watch in watchers.items()} | in_place

    def part(self, get: Callable[[Any], Any], array: Any) -> Any:
        """The real or imaginary part of an array."""
        return self._view(array, partial(get, array), np.real)

    def check(self, result: Any) -> None:
        for collection in nested.split(result, LAZY)[1]:
            collection.__dask_graph__()
        if self._has_missed_a_write:
            raise TypeError(
                "this function writes to an array, and then uses those cells through a slice or another "
                "name. NumPy would see the write there, and Dask, which has no views, would not. To see it, "
                "write a[1, 3] = 0 in place of a[1][3] = 0, have helpers return their array, or use apply. "
                "To keep the old values, take a .copy() first"
            )

    def _of(self, array: Any) -> _Tracked:
        if id(array) not in self._tracked:
            self._tracked[id(array)] = _Tracked(array, _Cells(_shape(array)))
        return self._tracked[id(array)]

    def _read(self, array: Any) -> None:
        if not self._is_viewing and (tracked := self._tracked.get(id(array))):
            unseen = frozenset(tracked.writes) - tracked.seen
            self._has_missed_a_write |= any(map(tracked.place.overlaps, unseen))
            tracked.seen |= unseen

    def _use(self, method: Callable[[Any], Any], array: Any) -> Any:
        self._read(array)
        return method(array)

    def _view(self, array: Any, make: Callable[[], Any], take: Callable[[Any], Any] | None) -> Any:
        was_viewing, self._is_viewing = self._is_viewing, True
        try:
            view = make()
        finally:
            self._is_viewing = was_viewing
        if not was_viewing:
            self._note_view(array, view, take)
        return view

    def _note_view(self, array: Any, view: Any, take: Callable[[Any], Any] | None) -> None:
        if view is not array:
            base = self._of(array)
            place = _Cells(_shape(view), base.place, take)
            self._tracked[id(view)] = _Tracked(view, place, base.writes, base.seen)

    def _view_method(self, name: str, method: Any, array: Any, *args: Any, **options: Any) -> Any:
        take = _without_copying(name, operator.methodcaller(name, *args, **options))
        return self._view(array, partial(method, array, *args, **options), take)

    def _get_item(self, method: Any, array: Any, key: Any) -> Any:
        if not (take := _slicing(key)):
            return self._compute(method, array, key)
        view = self._view(array, partial(method, array, key), take)
        if not view.ndim and view is not array:  # NumPy copies a single element.
            self._read(view)
            self._tracked.pop(id(view), None)
        return view

    def _call_function(
        self, method: Any, array: Any, function: Any, types: Any, args: Any, options: Any
    ) -> Any:
        def call(*args: Any, **options: Any) -> Any:
            return method(array, function, types, args, options)

        args, options = _with_out_by_name(function, args, options)
        if function is np.nan_to_num and args[1:] and not args[1]:  # Dask would write to the very chunks.
            return self._replacing(args[0], self._compute(call, args[0], True, *args[2:], **options))
        if function is np.einsum and isinstance(out := options.get("out"), da.Array):
            others = {name: option for name, option in options.items() if name != "out"}
            return self._replacing(out, self._compute(call, *args, **others).astype(out.dtype))
        if function.__name__ in _VIEWS_OF_EACH and len(args) > 1:
            return self._views_of_each(args, call(*args, **options))
        arrays = nested.split((args, options), da.Array)[1]
        if len(arrays) != 1 or not _gives_view(function, array, args):
            return self._compute(call, *args, **options)
        take = _without_copying(function.__name__, lambda cells: function(cells, *args[1:], **options))
        return self._view(array, partial(call, *args, **options), np.real if function is np.imag else take)

    def _views_of_each(self, arrays: Any, views: Any) -> Any:
        for array, view in zip(arrays, views, strict=True):
            if isinstance(array, da.Array):
                self._note_view(array, view, None)
        return views

    def _compute(self, call: Callable[..., Any], /, *args: Any, **options: Any) -> Any:
        """A call whose results are new arrays in NumPy, even if Dask makes them by slicing."""
        outs = [(out, out.dtype) for out in nested.split(options.get("out"), da.Array)[1]]
        result = call(*args, **options)
        given = {id(array) for array in nested.split((args, options), da.Array)[1]}
        for made in nested.split(result, da.Array)[1]:
            if id(made) not in given:
                self._read(made)
                self._tracked.pop(id(made), None)
        for out, dtype in outs:
            if out.dtype.kind != dtype.kind:  # Dask gives it the result's type, and NumPy keeps its own.
                da.maximum(cast := out.astype(dtype), cast, out=out)
            self._write(self._of(out), self._of(out).place)
        return result

    def _set_item(self, method: Any, array: Any, key: Any, value: Any) -> None:
        target, source = self._of(array), self._tracked.get(id(value))
        shape = _shape(
            self._view(array, partial(operator.getitem, array, key), None) if _slicing(key) else array
        )
        place = _Cells(shape, target.place, _slicing(key))
        if source and source.own and source.place.equals(place):  # `a[1:] += b` ends by storing its outcome.
            target.learn(source.own)
            method(array, key, value)
        else:
            method(array, key, value)
            self._write(target, place)

    def _in_place(self, name: str, array: Any, other: Any) -> Any:
        return self._replacing(array, getattr(operator, name)(array, other))

    def _replacing(self, array: Any, result: Any) -> Any:
        """Notes that NumPy would have written the result over the array."""
        if isinstance(result, da.Array) and array.ndim:  # NumPy's numbers are not changed in place either.
            old = self._of(array)
            self._write(_Tracked(result, old.place, old.writes, old.seen, old.own), old.place)
        return result

    def _write(self, tracked: _Tracked, place: _Cells) -> None:
        if numpy_indexing.is_called_by_analyst():
            self._tracked[id(tracked.array)] = tracked
            tracked.write(_Cells(place.shape, place, np.asarray))


def _conjugate(method: Any, array: Any) -> Any:
    """NumPy's method returns a real array itself."""
    return method(array) if array.dtype.kind in "cO" else array


def _with_out_by_name(function: Any, args: Any, options: dict[str, Any]) -> tuple[Any, dict[str, Any]]:
    with suppress(ValueError):  # It has no `out`, or no signature.
        names = [*signature_of(function).parameters]
        if function is not np.einsum and (place := names.index("out")) < len(args):
            return args[:place], dict(zip(names[place:], args[place:], strict=False)) | options
    return args, options


def _gives_view(function: Any, array: Any, args: Any) -> bool:
    """Whether NumPy's call returns a view of its only array."""
    if function is np.einsum:
        trial = np.zeros((2,) * array.ndim)
        with suppress(ValueError):  # It has a NumPy operand too.
            return np.may_share_memory(function(*(trial if x is array else x for x in args)), trial)
        return False
    is_listed = array.ndim == 2 if function is np.diag else function.__name__ in _VIEW_FUNCTIONS
    return bool(is_listed and args and args[0] is array)


def _shape(array: Any) -> tuple[Any, ...]:
    """It has NaN for a length that depends on the data."""
    return tuple(map(sum, array.chunks))


def _slicing(key: Any) -> Callable[[Any], Any] | None:
    """What takes this index of a NumPy array as a view. It is None if NumPy would copy."""
    items = key if isinstance(key, tuple) else (key,)
    if not all(item is None or item is ... or isinstance(item, slice | int | np.integer) for item in items):
        return None
    return operator.itemgetter(items if any(item is ... for item in items) else (*items, ...))


def _without_copying(name: str, take: Callable[[Any], Any]) -> Callable[[Any], Any]:
    """Whether NumPy can reshape a slice as a view depends on a step's order in memory, which is unknown."""

    def take_view(cells: NDArray[Any]) -> Any:
        if name in ("reshape", "ravel") and not cells.flags.c_contiguous:
            raise ValueError("it may be a copy")
        return take(cells)

    return take_view
