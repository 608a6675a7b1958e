"""What it takes to make a call again: arguments that the first has not changed, and its answer."""

import io
import pickle
from contextlib import suppress
from numbers import Number
from types import FunctionType, ModuleType, SimpleNamespace
from typing import Any

import numpy as np
import xxhash

from tailrace.executor import bytecode, nested
from tailrace.executor.copies.noise.kinds import KINDS

ROUNDING_STEPS = 256
"""Answers within this many roundings are equal, since a sum's last bits depend on where its terms lie."""


class Arguments:
    """A function may change its arguments in place, which a second call must not see."""

    def __init__(self, values: tuple[Any, ...], saves_objects: bool) -> None:
        self._values = values
        self._saved = nested.apply(_saved, values) if saves_objects else values

    def first(self) -> Any:
        return nested.apply(_own_copy, self._values)

    def again(self) -> Any:
        return nested.apply(_own_copy, self._saved)


class Answer:
    """The numbers of a result, as they were when it was returned."""

    def __init__(self, result: Any) -> None:
        self._arrays = [array.copy() for array in _arrays_in(result)]

    def matches(self, result: Any) -> bool:
        arrays = _arrays_in(result)
        return len(arrays) == len(self._arrays) and all(map(_are_equal, arrays, self._arrays))


def digest_of_arrays(value: Any) -> tuple[int, ...]:
    return tuple(xxhash.xxh3_64_intdigest(array.tobytes()) for array in _arrays_in(value))


def digest_of_variables(values: Any) -> object:
    """Of all that they reach but random generators. It equals no other if some of that has no pickle."""
    digest = xxhash.xxh3_64()
    with suppress(Exception):  # Pickling runs the analyst's code, which may raise anything.
        file = SimpleNamespace(write=digest.update)
        _WithoutGenerators(file, 5, lambda buffer: digest.update(buffer.raw())).dump(values)
        return digest.digest()
    return object()


class _WithoutGenerators(bytecode.Pickler):
    slims_classes = False

    def _reduce_object(self, item: Any) -> Any:
        return (tuple, ()) if issubclass(type(item), KINDS) else super()._reduce_object(item)


def _arrays_in(value: Any) -> list[Any]:
    arrays = map(np.asarray, nested.split(value, (np.ndarray, np.generic, Number))[1])
    return [array for array in arrays if array.dtype.kind in "biufc"]


def _are_equal(one: Any, other: Any) -> bool:
    if one.shape != other.shape or one.dtype.kind not in "fc":
        return np.array_equal(one, other)
    rounding = ROUNDING_STEPS * np.finfo(one.dtype).eps * np.abs(one).max(initial=0, where=np.isfinite(one))
    return np.allclose(one, other, rtol=0, atol=rounding, equal_nan=True)


class _Saved:
    """An object's pickle, in which its classes and functions stay themselves."""

    def __init__(self, value: Any) -> None:
        code: list[Any] = []

        class Pickler(pickle.Pickler):
            def persistent_id(self, item: Any) -> int | None:
                if not isinstance(item, type | FunctionType | ModuleType):
                    return None
                code.append(item)
                return len(code) - 1

        Pickler(file := io.BytesIO()).dump(value)
        self._pickled, self._code = file.getvalue(), code

    def load(self) -> Any:
        code = self._code

        class Unpickler(pickle.Unpickler):
            def persistent_load(self, number: int) -> Any:
                return code[number]

        return Unpickler(io.BytesIO(self._pickled)).load()


def _saved(value: Any) -> Any:
    if not isinstance(value, np.ndarray | np.generic | Number | str | bytes):
        with suppress(Exception):  # It may hold what has no pickle.
            return _Saved(value)
    return value


def _own_copy(value: Any) -> Any:
    if isinstance(value, _Saved):
        return value.load()
    return value.copy("K") if isinstance(value, np.ndarray) and value.flags.writeable else value
