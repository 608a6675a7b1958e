"""Refuses a write that would change an array in NumPy, and is lost in Dask.

A slice of a Dask array is no view, and `a /= 2` makes a new array. Code that was written for Dask goes on
with the new array. If it never does, and goes on with the old one, it has counted on a view.
"""

import operator
from collections.abc import Callable
from functools import partial
from typing import Any

import dask.array as da
from dask.highlevelgraph import HighLevelGraph
from dask.utils import key_split

from tailrace.executor import nested
from tailrace.graph.dask import numpy_indexing
from tailrace.graph.dask.tracing import LAZY

_DASKS_GRAPH: Any = da.Array.__dask_graph__
_VIEWS = {"getitem", "transpose", "real", "imag", "reshape"}
"""How Dask's names begin for the arrays that are views in NumPy."""
_OPERATORS = ("add", "sub", "mul", "truediv", "floordiv", "mod", "pow", "and", "or", "xor")


class Writes:
    """Those of one call of an analyst's function."""

    def __init__(self) -> None:
        self._unread: dict[str, set[str]] = {}
        """By the name of an array that NumPy would have changed: the names of those writes' outcomes."""
        self._passed_over: set[str] = set()
        """The outcomes after which the function has used such an array all the same."""

    @property
    def methods(self) -> dict[str, Callable[..., Any]]:
        """What stands in for the methods of `da.Array` that write, and for the one that every use calls."""
        in_place = {f"__i{name}__": partial(self._in_place, f"__{name}__") for name in _OPERATORS}
        return {"__setitem__": self._set_item, "__dask_graph__": self._graph_of, **in_place}

    def check(self, result: Any) -> None:
        graphs = [each.__dask_graph__() for each in nested.split(result, LAZY)[1]]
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
        self._passed_over.update(self._unread.pop(array.name, ()))
        return _DASKS_GRAPH(array)

    def _set_item(self, array: Any, key: Any, value: Any) -> None:
        bases = _bases(array)
        numpy_indexing.set_item(array, key, value)
        self._note(array, bases)

    def _in_place(self, name: str, array: Any, other: Any) -> Any:
        result = getattr(operator, name)(array, other)
        if isinstance(result, da.Array) and array.ndim:  # NumPy's numbers are not changed in place either.
            self._note(result, {array.name, *_bases(array)})
        return result

    def _note(self, result: Any, changed: set[str]) -> None:
        if changed and numpy_indexing.is_called_by_analyst():
            for name in changed:
                self._unread.setdefault(name, set()).add(result.name)


def _bases(array: Any) -> set[str]:
    graph = array.dask
    is_view = key_split(array.name) in _VIEWS and isinstance(graph, HighLevelGraph)
    return set(graph.dependencies.get(array.name, ())) if is_view else set()
