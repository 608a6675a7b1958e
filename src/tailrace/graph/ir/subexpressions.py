"""Finds the fields that were written more than once, so that each is computed once.

Two fields are duplicates if they have one class and the same `form`. Code that is traced or that the analyst
wrote has no duplicate, since it may draw random numbers.
"""

from collections.abc import Hashable, Iterable
from dataclasses import fields, is_dataclass
from functools import partial
from hashlib import blake2b
from operator import methodcaller
from typing import Any

import numpy as np

from tailrace.executor.kernels import guards
from tailrace.graph.ir.expressions import Elementwise, Expression, Field, Selection, in_order
from tailrace.graph.ir.fields import Derived

COMPARED_BYTES = 16 << 20
"""Larger constants are not compared."""


def inputs_of(field: Field) -> list[Field]:
    return [view.field for x in field.arguments for view in x.views] if isinstance(field, Derived) else []


def fields_behind(expressions: Iterable[Expression]) -> list[Field]:
    """Returns every field that the expressions depend on, each after the fields that it is computed from."""
    found: dict[Field, None] = {}
    stack = [view.field for x in expressions for view in x.views]
    while stack:
        if (field := stack.pop()) not in found:
            found[field] = None
            stack += inputs_of(field)
    return sorted(found, key=lambda field: field.stage)


class CommonSubexpressions:
    def __init__(self, expressions: Iterable[Expression]) -> None:
        self.first: dict[Field, Field] = {}
        """For each field behind the expressions: the one that stands for it and all its duplicates."""
        self._operations: dict[Elementwise, Elementwise] = {}
        self._by_key: dict[Hashable, Any] = {}
        for field in fields_behind(expressions):
            key = field if field.form is None else (type(field), self._key(field.form))
            self.first[field] = self._by_key.setdefault(key, field)

    def operation(self, x: Elementwise) -> Elementwise:
        """The operation that stands for this one and all that give the same values."""
        if x not in self._operations:
            for node in in_order(x):
                if node not in self._operations:
                    key = self._key((node.function, node.operands, node.dtype, node.weak))
                    self._operations[node] = self._by_key.setdefault(key, node)
        return self._operations[x]

    def _key(self, value: Any) -> Hashable:
        """Equal keys mean equal values. An object of an unknown type is equal to itself alone."""
        parts: Iterable[Any]
        match value:
            case Selection():
                lag = value.lag + value.static_lag
                return self.first.get(value.field, value.field), value.ranges, value.axes, lag
            case Elementwise():
                return self.operation(value)
            case np.generic():
                return value.dtype, value.tobytes()
            case None | str() | int() | float() | complex() | np.dtype() | range():
                return repr(value)
            case np.ndarray() if type(value) is np.ndarray and value.nbytes <= COMPARED_BYTES:
                return value.dtype, value.shape, blake2b(value.tobytes(), usedforsecurity=False).digest()
            case list() | tuple():
                parts = value
            case dict():
                parts = value.items()
            case partial() if value.func is not guards.call_checked:
                parts = value.func, value.args, value.keywords
            case methodcaller():
                parts = value.__reduce__()
            case _ if is_dataclass(value) and type(value).__module__.startswith("tailrace."):
                parts = [getattr(value, field.name) for field in fields(value)]
            case _:
                return id(value)
        return type(value), *map(self._key, parts)
