"""Notices that a loaded copy's variables have changed. See `protocol.state.fresh_copies`."""

import pickle
from collections.abc import Iterable
from contextlib import suppress
from functools import cached_property, partialmethod
from operator import is_
from types import CellType, FunctionType, ModuleType, SimpleNamespace
from typing import Any, NamedTuple

import numpy as np
import xxhash
from cloudpickle.cloudpickle import _DYNAMIC_CLASS_TRACKER_BY_CLASS as CLASS_KEYS

from tailrace.executor.copies import caches, jitted, singletons
from tailrace.executor.copies.installed.lazy_arrays import is_a
from tailrace.executor.copies.opened import Opened
from tailrace.executor.copies.pickler import importable_from
from tailrace.executor.own_code.noise import Noise
from tailrace.protocol.state.fresh_copies import Copies


class CopyWatcher:
    """Watches the copies that one load of a program has opened."""

    def __init__(self, copies: Iterable[Opened] = ()) -> None:
        self._looks = {copy: _look_at(copy) for copy in copies}
        self._checked_calls = dict.fromkeys(self._looks, 0)
        self._have_changed = False
        self._first_step: int | None = None

    def begin(self, step: int) -> None:
        """Steps begin in order, although they may run in any."""
        if self._first_step is None:
            self._first_step = step

    def report(self) -> Copies | None:
        """None until a copy has been called, and in a caller, whose functions are said to keep nothing."""
        if self._first_step is None or not any(copy.calls for copy in self._looks):
            return None
        for copy, before in self._looks.items():
            if not self._have_changed and copy.calls > self._checked_calls[copy]:
                self._checked_calls[copy], self._looks[copy] = copy.calls, (now := _look_at(copy))
                self._have_changed = _differ(before, now)
        return Copies(self._first_step, self._have_changed)


class _Look(NamedTuple):
    """A copy's variables at one moment."""

    digest: int | None
    cached: list[Any]
    """The results in its `functools.cache`s. A new one is no change, but a change to an old one is."""
    cached_digest: int | None


def _look_at(copy: Opened) -> _Look:
    cached: list[Any] = []
    return _Look(_digest(copy.variables(), cached), cached, _digest(cached, []))


def _differ(before: _Look, now: _Look) -> bool:
    are_same = len(before.cached) == len(now.cached) and all(map(is_, before.cached, now.cached))
    cached_digest = now.cached_digest if are_same else _digest(before.cached, [])
    return (now.digest, cached_digest) != (before.digest, before.cached_digest)


def _digest(variables: list[Any], cached: list[Any]) -> int | None:
    """It holds addresses, and so serves only in this process. It is None if the variables cannot be read.

    It leaves out the results in caches, and adds them to `cached`.
    """
    digest = xxhash.xxh3_64()

    def add(buffer: pickle.PickleBuffer) -> None:
        if not (contents := buffer.raw()).readonly:
            digest.update(contents)

    with suppress(Exception):  # Pickling runs the analyst's code, which may raise anything.
        pickler = _Variables(SimpleNamespace(write=digest.update), 5, buffer_callback=add)
        pickler.cached = cached
        pickler.dump(variables)
        return digest.intdigest()
    return None


class _Variables(pickle.Pickler):
    """Writes the data that code can reach, and only the address of the code. Nothing loads its pickle."""

    cached: list[Any]

    def reducer_override(self, item: Any) -> Any:
        if item is int:
            return NotImplemented
        if type(item) is caches.CACHE:
            self.cached += caches.keys_and_results(item)[1]
        if (contents := _contents_of_labelled(item)) is not None:
            return int, (), contents
        if (parts := _parts_of_code(item)) is not None:
            return int, (id(item),), parts
        reduced: Any = int, (id(item),)
        with suppress(Exception):  # A lock has no pickle, and neither has a C library's factorisation.
            if not isinstance(own := item.__reduce_ex__(5), str):
                reduced = own
        if type(item) not in CLASS_KEYS:
            return reduced
        # A class of the analyst's may leave attributes out of its pickle.
        return *reduced[:2], (reduced[2:3], object.__getstate__(item)), *reduced[3:]


def _contents_of_labelled(item: Any) -> tuple[Any, ...] | None:
    """What an object of xarray, Dask or Zarr shows its user. Its pickle also has what any read changes."""
    if is_a(item, "zarr.storage", "MemoryStore"):
        return (item._store_dict,)
    if is_a(item, "xarray", "DataTree"):
        return item.to_dataset(inherit=False), dict(item.children)
    if is_a(item, "xarray", "Dataset"):
        return dict(item.variables), item.attrs
    if is_a(item, "xarray", "DataArray"):
        return item.variable, item.name, dict(item.coords.variables)
    if is_a(item, "dask.array", "Array"):
        return (item.name,)
    if not is_a(item, "xarray", "Variable"):
        return None
    data = item._data
    while is_a(data, "xarray.core.indexing", "ExplicitlyIndexed") and hasattr(data, "array"):
        data = data.array
    if isinstance(data, np.ndarray | np.generic) and not data.dtype.hasobject:
        data = data.dtype.str, np.ascontiguousarray(data).reshape(-1).view(np.uint8)
    return item.dims, item.attrs, data


def _parts_of_code(item: Any) -> tuple[Any, ...] | None:
    """What may change of it, or None if it is plain data. `Opened.variables` lists modules' and classes'."""
    match item:
        case type() | ModuleType() | Noise():
            return ()
        case FunctionType() if importable_from(item):
            return ()
        case FunctionType():
            return item.__closure__, item.__defaults__, item.__kwdefaults__, vars(item)
        case CellType():
            with suppress(ValueError):  # The variable has no value yet.
                return (item.cell_contents,)
            return ()
        case staticmethod() | classmethod():
            return (item.__func__,)
        case property():
            return item.fget, item.fset
        case cached_property() | partialmethod():
            return (item.func,)
        case np.vectorize():  # It keeps the ufunc that its first call makes.
            return (item.pyfunc,)
        case _ if any(is_a(item, "pint", f"{kind}Registry") for kind in ("Unit", "Lazy", "Application")):
            return ()  # It travels by name, like an installed module, and conversions fill its caches.
        case _ if type(item) is caches.CACHE:
            return (item.__wrapped__,)
    return () if jitted.is_numbas(item) or singletons.name_of(item) else None
