"""Walks the dicts, lists, tuples and dataclasses that hold an analysis' values."""

from collections.abc import Callable
from copy import copy
from dataclasses import dataclass, fields, is_dataclass
from typing import Any

import numpy as np

_COMMON_LEAVES = frozenset({int, float, np.ndarray})


class Leaf:
    """A base for dataclasses that count as one value."""


@dataclass(frozen=True)
class Hole(Leaf):
    number: int


def children(value: Any) -> dict[Any, Any] | None:
    if type(value) is dict:
        return value
    if type(value) in (list, tuple) or (isinstance(value, tuple) and hasattr(value, "_make")):
        return dict(enumerate(value))
    if is_dataclass(value) and not isinstance(value, type | Leaf):
        return {field.name: getattr(value, field.name) for field in fields(value)}
    return None


def item(name: str, value: Any) -> Any:
    return getattr(value, name) if is_dataclass(value) or hasattr(value, "_make") else value[name]


def rebuild(like: Any, items: dict[Any, Any]) -> Any:
    if type(like) is dict:
        return items
    if isinstance(like, list | tuple):
        return getattr(like, "_make", type(like))(items.values())
    duplicate = copy(like)
    for name, item in items.items():
        object.__setattr__(duplicate, name, item)
    return duplicate


def apply(f: Callable[[Any], Any], value: Any) -> Any:
    """The same structure, with `f` of each leaf."""
    kind = type(value)
    if kind in _COMMON_LEAVES:
        return f(value)
    if kind is tuple or (issubclass(kind, tuple) and hasattr(kind, "_make")):  # Partial results mostly are.
        return getattr(kind, "_make", tuple)([apply(f, item) for item in value])
    items = children(value)
    return f(value) if items is None else rebuild(value, {k: apply(f, item) for k, item in items.items()})


def split(value: Any, kind: type | tuple[type, ...]) -> tuple[Any, list[Any]]:
    """Takes out the leaves of one kind. `fill` puts others in their place."""
    taken: list[Any] = []

    def take(leaf: Any) -> Any:
        if not isinstance(leaf, kind):
            return leaf
        taken.append(leaf)
        return Hole(len(taken) - 1)

    return apply(take, value), taken


def fill(skeleton: Any, *leaves: Any) -> Any:
    return apply(lambda leaf: leaves[leaf.number] if isinstance(leaf, Hole) else leaf, skeleton)
