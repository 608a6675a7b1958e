"""Variables that share an object, or an array's memory. A copy of just one of them would cut that tie."""

import gc
import io
import logging
import pickle
import sys
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass
from enum import Enum
from types import FunctionType, ModuleType
from typing import Any

import numpy as np

from tailrace.executor import bytecode
from tailrace.executor.namespaces import closure_of
from tailrace.executor.variables import Variable, is_found_by_name

SPARE_BYTES = 16 << 20
"""An array goes along for the sake of its views if it is not larger than those by more than this."""
LOWEST_ADDRESS = 1 << 40
"""A smaller number may lie in this process' memory by chance."""
_UNSHARED = (
    *(type(None), int, float, complex, str, bytes, range, slice, np.generic, np.dtype, np.ufunc),
    *(type, ModuleType, Enum, logging.Logger),
)
"""A copy of one of these is as good as the original, or is the original."""


class Together(tuple[Variable, ...]):
    """Several variables, which are read and set as if they were one."""

    def get(self) -> list[Any]:
        return [each.get() for each in self]

    def set(self, values: list[Any]) -> None:
        for each, value in zip(self, values, strict=True):
            each.set(value)


@dataclass(frozen=True)
class Contents:
    """A variable's array, which is set in place, since a pointer or a closure has its memory too."""

    variable: Variable
    layout: Any
    """As `layout_of`. An array with another is not the same one, so the variable is replaced after all."""

    def get(self) -> Any:
        return np.array(self.variable.get())

    def set(self, value: Any) -> None:
        np.copyto(self.variable.get(), value)


def layout_of(variable: Variable) -> Any:
    """Where its array lies in which variables' memory. None if it has no array that can be written."""
    value = variable.get()
    if type(value) is not np.ndarray or not value.flags.writeable:
        return None
    base = base_of(value)
    offset = value.ctypes.data - base.ctypes.data
    others = vars(sys.modules[variable.module]).items()
    names = sorted(name for name, each in others if type(each) is np.ndarray and base_of(each) is base)
    return *names, value.shape, value.dtype.str, value.strides, offset, base.nbytes, base.flags.owndata


def is_lent(value: Any) -> bool:
    """Whether it is an array whose memory belongs to something else, such as a Fortran module."""
    is_array = type(value) is np.ndarray
    return is_array and not (base_of(value).flags.owndata or type(base_of(value).base) in (bytes, bytearray))


def groups(variables: Iterable[Variable]) -> list[Together]:
    """Divides the variables so that those which share something are in one group."""
    found: list[tuple[set[int], list[Variable]]] = []
    for variable in variables:
        held, members = held_by([variable]), [variable]
        for other in [each for each in found if not held.isdisjoint(each[0])]:
            found.remove(other)
            held, members = held | other[0], members + other[1]
        found.append((held, members))
    return [Together(sorted(each)) for _, each in found]


def held_by(variables: Iterable[Variable]) -> set[int]:
    """The ids of all that they hold, and of their arrays' memories."""
    return {id(each) for variable in variables for each in objects_in(variable.get())}


def can_be_sent(value: Any) -> bool:
    with suppress(Exception):  # Pickling runs the analyst's code, which may raise anything.
        return bool(bytecode.dumps(value, lambda buffer: False))  # It copies no array.
    return False


def has_address(value: Any) -> bool:
    """Whether it is a number that points into this process' memory, or has one as an item."""
    items = [value, *gc.get_referents(value)]
    if not (numbers := [each for each in items if type(each) is int and each >= LOWEST_ADDRESS]):
        return False
    with open("/proc/self/maps", "rb") as file:
        spans = [[int(end, 16) for end in line.split()[0].split(b"-")] for line in file]
    return any(start <= each < stop for each in numbers for start, stop in spans)


def has_views(value: Any) -> bool:
    memories = [id(base_of(each)) for each in objects_in(value, with_bases=False) if type(each) is np.ndarray]
    return len(set(memories)) < len(memories)


def dumps(values: list[Any], homes: Mapping[int, Variable]) -> bytes:
    """Pickles the values so that views of one array are still views of it.

    An object whose `id` is in `homes` is not copied. The process that loads it takes its own from there.
    """
    arrays = [each for each in objects_in(values, with_bases=False) if type(each) is np.ndarray]
    counts, sizes = Counter[int](), Counter[int]()
    for each in arrays:
        counts[id(base_of(each))] += 1
        sizes[id(base_of(each))] += each.nbytes

    class Pickler(bytecode.Pickler):
        def persistent_id(self, item: Any) -> bytes | None:
            return pickle.dumps(homes[id(item)]) if id(item) in homes else None

        def reducer_override(self, item: Any) -> Any:
            if type(item) is np.ndarray and (base := base_of(item)) is not item and counts[id(base)] > 1:
                is_plain = base.flags.forc and not base.dtype.hasobject
                if is_plain and base.nbytes <= sizes[id(base)] + SPARE_BYTES:
                    offset = item.ctypes.data - base.ctypes.data
                    return np.ndarray, (item.shape, item.dtype, base, offset, item.strides)
            return super().reducer_override(item)

    Pickler(file := io.BytesIO(), 5).dump(values)
    return file.getvalue()


class _Unpickler(pickle.Unpickler):
    def persistent_load(self, home: bytes) -> Any:
        return pickle.loads(home).get()


def loads(data: bytes) -> Any:
    return _Unpickler(io.BytesIO(data)).load()


def objects_in(value: Any, with_bases: bool = True) -> Iterator[Any]:
    """The objects in a value whose identity matters."""
    stack, seen = [value], set()
    while stack:
        item = stack.pop()
        if issubclass(type(item), _UNSHARED) or id(item) in seen:
            continue
        seen.add(id(item))
        if type(item) is FunctionType:
            stack += () if is_found_by_name(item) else closure_of(item).values()
            continue
        if type(item) not in (tuple, frozenset):
            yield item
        stack += gc.get_referents(item)
        if with_bases and type(item) is np.ndarray:
            stack.append(base_of(item))


def base_of(array: Any) -> Any:
    while type(array.base) is np.ndarray:
        array = array.base
    return array
