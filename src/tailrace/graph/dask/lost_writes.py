"""Refuses a write that would change an array in NumPy, and is lost in Dask.

A slice of a Dask array is no view, and `a /= 2` makes a new array. Code that was written for Dask goes on
with the new array. If it never does, and goes on with the old one, it has counted on a view.
"""

import operator
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any

import dask.array as da

from tailrace.executor import nested
from tailrace.graph.dask import numpy_indexing
from tailrace.graph.dask.tracing import LAZY

_DASKS_GRAPH: Any = da.Array.__dask_graph__
_MAKE_VIEWS: dict[str, Any] = {
    "__getitem__": numpy_indexing.get_item,
    **{name: getattr(da.Array, name, None) for name in ("transpose", "reshape", "ravel")},
}
"""The methods whose results can be views in NumPy."""
_OPERATORS = ("add", "sub", "mul", "truediv", "floordiv", "mod", "pow", "and", "or", "xor")


class Writes:
    """Those of one call of an analyst's function. Arrays go by their `id`, since equal ones share a name."""

    def __init__(self) -> None:
        self._bases: dict[int, tuple[Any, Any]] = {}
        """Each view, and the array that it was taken of."""
        self._unread: dict[int, tuple[Any, set[str]]] = {}
        """Each array that NumPy would have changed, and the names of those writes' outcomes."""
        self._passed_over: set[str] = set()
        """The outcomes after which the function has used such an array all the same."""

    @property
    def methods(self) -> dict[str, Callable[..., Any]]:
        """What stands in for the methods of `da.Array` that make views or write, or that all uses call."""
        views = {name: partial(self._view, method) for name, method in _MAKE_VIEWS.items()}
        in_place = {f"__i{name}__": partial(self._in_place, f"__{name}__") for name in _OPERATORS}
        return {"__setitem__": self._set_item, "__dask_graph__": self._graph_of, **views, **in_place}

    def check(self, result: Any) -> None:
        graphs = [collection.__dask_graph__() for collection in nested.split(result, LAZY)[1]]
        if not self._passed_over:
            return
        # An assignment copies its value's tasks into its own layer, so the layers' names do not tell.
        used = {key[0] for graph in graphs for key in graph if isinstance(key, tuple)}
        if self._passed_over - used:
            raise TypeError(
                "this function writes to a slice, or changes an array in place under another name, and "
                "never uses the outcome. Dask has no views, so the array itself would stay as it was: write "
                "a[1, 3] = 0 in place of a[1][3] = 0, have helpers return their array, or use apply"
            )

    def _graph_of(self, array: Any) -> Any:
        self._passed_over.update(self._unread.pop(id(array), (None, ()))[1])
        return _DASKS_GRAPH(array)

    def _view(self, method: Callable[..., Any], array: Any, *args: Any, **options: Any) -> Any:
        view = method(array, *args, **options)
        if view is not array:
            self._bases[id(view)] = view, array
        return view

    def _behind(self, array: Any) -> Iterator[Any]:
        while id(array) in self._bases:
            yield (array := self._bases[id(array)][1])

    def _set_item(self, array: Any, key: Any, value: Any) -> None:
        if isinstance(value, da.Array):  # `a[1:] += b` ends by storing its outcome.
            for source in array, *self._behind(array):
                self._unread.get(id(source), (None, set()))[1].discard(value.name)
        numpy_indexing.set_item(array, key, value)
        self._note(array, *self._behind(array))

    def _in_place(self, name: str, array: Any, other: Any) -> Any:
        result = getattr(operator, name)(array, other)
        if isinstance(result, da.Array) and array.ndim:  # NumPy's numbers are not changed in place either.
            self._note(result, array, *self._behind(array))
        return result

    def _note(self, outcome: Any, *changed: Any) -> None:
        for written in changed if numpy_indexing.is_called_by_analyst() else ():
            self._unread.setdefault(id(written), (written, set()))[1].add(outcome.name)
