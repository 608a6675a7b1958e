"""The objects of a function that compare by identity, such as `UNSET = object()`.

A state is copied on each step, so it cannot share one with its function: `state is UNSET` would be false.
Sharing is harmless if nothing asks for the object's identity, as with a grid that both merely read.
"""

import dis
from collections.abc import Collection, Iterable, Sequence
from types import FunctionType
from typing import Any, NamedTuple

from tailrace.executor.copies.pickler import importable_from
from tailrace.executor.namespaces import nested_code

_CONSTANTS = "LOAD_CONST", "LOAD_SMALL_INT"


class Markers(NamedTuple):
    """In a copy, an empty one is filled with what the values before it have reached."""

    objects: Sequence[Any] = ()
    """What equals only itself: the analyst's functions and objects, and any object without contents."""
    compared: Sequence[Any] = ()
    """Those of them whose identity the function may ask for."""

    @staticmethod
    def of(objects: Iterable[Any], functions: Sequence[FunctionType], reached: Iterable[Any]) -> "Markers":
        """`reached` is all that has been pickled along with the objects and the functions."""
        plain = [item for item in objects if _equals_only_itself(item)]
        plain = [item for item in plain if _is_empty(item) or not importable_from(type(item))]
        if any(map(_compares_variables, functions)):
            return Markers([*plain, *functions], [*plain, *functions])
        keys = _keys_in(reached)
        empty = [item for item in plain if _is_empty(item)]
        return Markers([*plain, *functions], empty + [x for x in (*plain, *functions) if id(x) in keys])

    def refuse(self, in_state: Collection[Any]) -> None:
        """`in_state` has all that a state's pickle would hold."""
        if not (shared := {*map(id, self.objects)}.intersection(map(id, in_state))):
            return
        compared = _keys_in(in_state).union(map(id, self.compared))
        for item in self.objects:
            if id(item) in shared and id(item) in compared:
                other = (
                    "a lambda that calls it"
                    if isinstance(item, FunctionType)
                    else "a copy.copy() of it, or make its class a dataclass"
                )
                raise ValueError(
                    f"the state and its function share {item!r}, which equals only itself. The state is "
                    "copied on each step, so the two would differ. As a marker or a key, use None, a string "
                    f"or an Enum. Otherwise give the state {other}"
                )


def _equals_only_itself(item: Any) -> bool:
    """With its own way to be made or pickled, it may come back as the same object."""
    methods = "__eq__", "__new__", "__reduce__", "__reduce_ex__"
    return all(getattr(type(item), name) is getattr(object, name) for name in methods)


def _is_empty(item: Any) -> bool:
    return object.__getstate__(item) is None


def _keys_in(items: Iterable[Any]) -> set[int]:
    """The ids of the keys of the dicts and sets among the items, and of the parts of those keys."""
    keys = [key for item in items if isinstance(item, dict | set | frozenset) for key in item]
    for key in keys:
        keys += key if isinstance(key, tuple) else ()
    return {*map(id, keys)}


def _compares_variables(function: FunctionType) -> bool:
    """Whether it has an `is`, `==`, `!=` or `in` with a constant on neither side, or calls a `count`.

    A list's `index` and `remove` compare too, but raise if they find nothing.
    """
    is_from_dataclasses = function.__code__.co_qualname.startswith(
        ("__create_fn__", "_recursive_repr", "recursive_repr")
    )
    for code in () if is_from_dataclasses else nested_code(function.__code__):
        found = [*dis.get_instructions(code)]
        if any(_is_method(own) and own.argval == "count" for own in found):
            return True
        for left, right, test in zip(found, found[1:], found[2:], strict=False):
            is_test = test.opname in ("IS_OP", "CONTAINS_OP") or (
                test.opname == "COMPARE_OP" and test.argval in ("==", "!=")
            )
            is_name = right.opname.startswith(("LOAD_FAST", "LOAD_GLOBAL", "LOAD_DEREF"))
            if is_test and not (right.opname in _CONSTANTS or (left.opname in _CONSTANTS and is_name)):
                return True
    return False


def _is_method(instruction: dis.Instruction) -> bool:
    """From Python 3.12 on, a method is loaded as an attribute, with a mark."""
    return instruction.opname == "LOAD_METHOD" or (
        instruction.opname == "LOAD_ATTR" and "NULL" in instruction.argrepr
    )
