"""Variables that share an object, or an array's memory. A copy of just one of them would cut that tie."""

import gc
import io
import logging
from collections import Counter
from collections.abc import Iterable, Iterator
from enum import Enum
from types import FunctionType, ModuleType
from typing import Any

import numpy as np

from tailrace.executor import bytecode
from tailrace.executor.variables import Variable

SPARE_BYTES = 16 << 20
"""An array goes along for the sake of its views if it is not larger than those by more than this."""
_UNSHARED = (
    *(type(None), int, float, complex, str, bytes, range, slice, np.generic, np.dtype, np.ufunc),
    *(type, FunctionType, ModuleType, Enum, logging.Logger),
)
"""A copy of one of these is as good as the original, or is the original."""


class Together(tuple[Variable, ...]):
    """Several variables, which are read and set as if they were one."""

    def get(self) -> list[Any]:
        return [each.get() for each in self]

    def set(self, values: list[Any]) -> None:
        for each, value in zip(self, values, strict=True):
            each.set(value)


def groups(variables: Iterable[Variable]) -> list[Together]:
    """Returns the groups of variables that share something. One alone counts if it holds a view."""
    found: list[tuple[set[int], list[Variable]]] = []
    for variable in variables:
        held, members = {id(each) for each in _held_by(variable.get())}, [variable]
        for other in [each for each in found if not held.isdisjoint(each[0])]:
            found.remove(other)
            held, members = held | other[0], members + other[1]
        found.append((held, members))
    return [Together(sorted(each)) for _, each in found if len(each) > 1 or _has_views(each[0].get())]


def overlap(one: Any, other: Any) -> bool:
    """Whether both are arrays, and have an element in common."""
    return type(one) is type(other) is np.ndarray and np.shares_memory(one, other)


def _has_views(value: Any) -> bool:
    memories = [id(_base_of(each)) for each in _held_by(value, with_bases=False) if type(each) is np.ndarray]
    return len(set(memories)) < len(memories)


def dumps(values: list[Any]) -> bytes:
    """Pickles the values so that views of one array are still views of it."""
    arrays = [each for each in _held_by(values, with_bases=False) if type(each) is np.ndarray]
    counts, sizes = Counter[int](), Counter[int]()
    for each in arrays:
        counts[id(_base_of(each))] += 1
        sizes[id(_base_of(each))] += each.nbytes

    class Pickler(bytecode.Pickler):
        def reducer_override(self, item: Any) -> Any:
            if type(item) is np.ndarray and (base := _base_of(item)) is not item and counts[id(base)] > 1:
                is_plain = base.flags.forc and not base.dtype.hasobject
                if is_plain and base.nbytes <= sizes[id(base)] + SPARE_BYTES:
                    offset = item.ctypes.data - base.ctypes.data
                    return np.ndarray, (item.shape, item.dtype, base, offset, item.strides)
            return super().reducer_override(item)

    Pickler(file := io.BytesIO(), 5).dump(values)
    return file.getvalue()


def _held_by(value: Any, with_bases: bool = True) -> Iterator[Any]:
    """The objects in a value whose identity matters."""
    stack, seen = [value], set()
    while stack:
        item = stack.pop()
        if issubclass(type(item), _UNSHARED) or id(item) in seen:
            continue
        seen.add(id(item))
        if type(item) not in (tuple, frozenset):
            yield item
        stack += gc.get_referents(item)
        if with_bases and type(item) is np.ndarray:
            stack.append(_base_of(item))


def _base_of(array: Any) -> Any:
    while type(array.base) is np.ndarray:
        array = array.base
    return array
