"""Notices that a loaded copy's variables have changed. See `protocol.control.fresh_copies`."""

import pickle
from collections.abc import Iterable
from contextlib import suppress
from functools import cached_property, partialmethod
from types import CellType, FunctionType, ModuleType, SimpleNamespace
from typing import Any

import xxhash
from cloudpickle.cloudpickle import _DYNAMIC_CLASS_TRACKER_BY_CLASS as CLASS_KEYS

from tailrace.executor.copies import caches, jitted, singletons
from tailrace.executor.copies.opened import Opened
from tailrace.executor.copies.pickler import importable_from
from tailrace.executor.own_code.noise import Noise
from tailrace.protocol.control.fresh_copies import Copies


class Changes:
    """Watches the copies that one load of a program has opened."""

    def __init__(self, copies: Iterable[Opened] = ()) -> None:
        self._digests = {copy: _digest(copy) for copy in copies}
        self._checked_calls = dict.fromkeys(self._digests, 0)
        self._have_changed = False
        self._first_step: int | None = None

    def begin(self, step: int) -> None:
        """Steps begin in order, although they may run in any."""
        if self._first_step is None:
            self._first_step = step

    def report(self) -> Copies | None:
        """None until a copy has been called, and in a caller, whose functions are said to keep nothing."""
        if self._first_step is None or not any(copy.calls for copy in self._digests):
            return None
        for copy, digest in self._digests.items():
            if not self._have_changed and copy.calls > self._checked_calls[copy]:
                self._checked_calls[copy], self._have_changed = copy.calls, _digest(copy) != digest
        return Copies(self._first_step, self._have_changed)


def _digest(copy: Opened) -> int | None:
    """It holds addresses, and so serves only in this process. It is None if the variables cannot be read."""
    digest = xxhash.xxh3_64()

    def add(buffer: pickle.PickleBuffer) -> None:
        if not (contents := buffer.raw()).readonly:
            digest.update(contents)

    with suppress(Exception):  # Pickling runs the analyst's code, which may raise anything.
        file = SimpleNamespace(write=digest.update)
        _Variables(file, 5, buffer_callback=add).dump(copy.variables())
        return digest.intdigest()
    return None


class _Variables(pickle.Pickler):
    """Writes the data that code can reach, and only the address of the code. Nothing loads its pickle."""

    def reducer_override(self, item: Any) -> Any:
        if item is int:
            return NotImplemented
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
        case _ if type(item) is caches.CACHE:  # Its entries follow from their arguments.
            return (item.__wrapped__,)
    return () if jitted.is_numbas(item) or singletons.name_of(item) else None
