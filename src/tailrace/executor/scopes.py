"""Runs an analyst's function amid the variables and classes that it would have had when its call was written.

An executor imports a module once, and the calls of one analysis may each need another value in it. So the
values are set while a call runs. See `graph.rules.own_code.settings` for how they are chosen.
"""

import io
import pickle
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from types import FunctionType, ModuleType
from typing import Any, NamedTuple
from weakref import WeakValueDictionary

import numpy as np

from tailrace.executor import nested
from tailrace.executor.sharing import Contents, Together, layout_of
from tailrace.executor.variables import Fingerprint, Variable, fingerprint


class Setting(NamedTuple):
    """A variable as it was when a call was written."""

    variable: Variable | Together | Contents
    fingerprint: Fingerprint
    value: Callable[[], Any]

    @property
    def variables(self) -> Iterable[Variable]:
        if isinstance(self.variable, Contents):
            return [self.variable.variable]
        return self.variable if isinstance(self.variable, Together) else [self.variable]


@dataclass
class Loaded:
    variable: Variable | Together | Contents
    value: Any

    def swap(self) -> None:
        other = self.variable.get()
        self.variable.set(self.value)
        self.value = other


_LOADED: WeakValueDictionary[str, Loaded] = WeakValueDictionary()
"""Calls that saw the same value share one object, as they would share a random generator in the module."""


def differing(settings: Iterable[Setting]) -> list[Loaded]:
    """Those that this process does not have already."""
    found = []
    for variable, wanted, value in settings:
        try:
            if isinstance(variable, Contents) and layout_of(variable.variable) != variable.layout:
                variable = variable.variable
            present = variable.get()
        except ImportError:  # The call may never need that module, and otherwise fails by itself.
            continue
        if fingerprint(present) != wanted:
            found.append(_LOADED.setdefault(repr((variable, wanted)), Loaded(variable, value())))
    return found


def made_here(variable: Variable, literal: Any, error: str) -> Any:
    """Stands for a value that cannot be pickled. Some module's import may have made it here too."""
    if fingerprint(value := variable.get()) == fingerprint(literal):
        raise TypeError(f"{variable} was changed, and cannot be sent to the workers ({error})")
    return value


def scoped(function: Any, settings: Iterable[Setting], successors: Iterable[tuple[type, type]]) -> Any:
    """`successors` pairs each class that an earlier call saw with that class as this call saw it."""
    loaded, classes = differing(settings), {old: new for old, new in successors if old is not new}
    return _Scoped(function, loaded, classes) if loaded or classes else function


def _copied(value: Any) -> Any:
    return value.copy() if isinstance(value, np.ndarray) else value


@dataclass
class _Scoped:
    function: Callable[..., Any]
    settings: list[Loaded]
    successors: Mapping[type, type]

    def __call__(self, *arguments: Any) -> Any:
        for each in self.settings:
            each.swap()
        try:
            result = self.function(*(map(self._converted, arguments) if self.successors else arguments))
            # The result may be a view of an array that is about to get its earlier contents back.
            is_borrowed = any(isinstance(each.variable, Contents) for each in self.settings)
            return nested.apply(_copied, result) if is_borrowed else result
        finally:
            for each in reversed(self.settings):
                each.swap()

    def _converted(self, value: Any) -> Any:
        """A copy whose objects belong to the later classes, or the value itself if it has none to convert."""
        kept: list[Any] = []

        class Pickler(pickle.Pickler):
            def persistent_id(self, item: Any) -> int | None:
                is_numbers = (
                    isinstance(item, np.ndarray) and type(item) is np.ndarray and item.dtype != object
                )
                if not (is_numbers or isinstance(item, type | FunctionType | ModuleType)):
                    return None
                kept.append(item)
                return len(kept) - 1

        class Unpickler(pickle.Unpickler):
            def persistent_load(_, number: int) -> Any:
                return self.successors.get(item, item) if isinstance(item := kept[number], type) else item

        with suppress(TypeError, pickle.PicklingError):  # Such as a factorisation that a C library holds.
            Pickler(file := io.BytesIO()).dump(value)
            if any(isinstance(each, type) and each in self.successors for each in kept):
                return Unpickler(io.BytesIO(file.getvalue())).load()
        return value
