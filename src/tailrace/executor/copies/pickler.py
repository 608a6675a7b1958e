"""Cloudpickle, with the analyst's own modules written by value.

Cloudpickle gives a function's copy a private dict of global variables. Here each module or script becomes one
new module, which all of its functions share, and which holds just the variables that they name.
"""

import ctypes
import pkgutil
import sys
import threading
from contextlib import suppress
from dataclasses import dataclass
from enum import Enum
from functools import cached_property, partialmethod
from math import inf
from operator import attrgetter
from types import CellType, FunctionType, MemberDescriptorType, ModuleType
from typing import Any, NamedTuple, NewType, TypeVar
from weakref import WeakKeyDictionary, WeakValueDictionary

import cloudpickle
from cloudpickle.cloudpickle import _decompose_typevar, _dynamic_class_reduce, _make_typevar

from tailrace.executor.copies import caches, compiled, rebuilding, singletons
from tailrace.executor.copies.installed.lazy_arrays import InFileError
from tailrace.executor.copies.installed.quantities import Registries, RegistryError
from tailrace.executor.copies.ownership import (
    IMPORTED_ON_WORKERS,
    import_folder,
    is_own,
    marks_of,
)
from tailrace.executor.copies.variables import Variable, Variables, module_of, neighbours_of
from tailrace.protocol import pythons

LIGHT_BYTES = 1 << 20
LOCKS: dict[type, Any] = {type(threading.Lock()): threading.Lock, type(threading.RLock()): threading.RLock}
"""What makes a new lock of each type. The copy of a lock is a new one."""
_FUNCTION_ATTRIBUTES = "__name__", "__qualname__", "__module__", "__doc__", "__defaults__", "__kwdefaults__"


class Referrer(NamedTuple):
    """A variable or a class, as an error names it."""

    name: str
    module: str | None
    """None if it belongs to a script or to an enclosing function."""
    is_class: bool = False

    def refusal(self, cause: object) -> str:
        if isinstance(cause, InFileError | RegistryError):  # These have a better way out.
            return f"{'.'.join(filter(None, (self.module, self.name)))} cannot be copied: {cause}"
        if self.module:
            return (
                f"{self.module}.{self.name} cannot be copied ({cause}). To have each worker make its own, "
                f"call tailrace.import_on_workers({self.module}) at the top of your script or recipe"
            )
        return (
            f"{self.name} cannot be copied ({cause}). Functions must not refer to open files or the client. "
            "Make it inside the function, or in a module that you pass to tailrace.import_on_workers"
        )


class _EndOfHolder:
    """Is written after a holder's contents, which tells the pickler that those have gone well."""


class ByValuePickler(cloudpickle.Pickler):  # type: ignore[misc]
    slims_classes = True
    """Whether a class goes without the large tables that its methods use, and what else cannot be copied.

    A state or a result carries its classes on every step. A call that is given one has its own classes.
    """

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._variables = Variables()
        self._cell_names: dict[int, str] = {}
        self._trial: _TrialPickler | None = None
        self._registries = Registries(made_by_workers)
        self.holders: list[Referrer] = []
        """Those whose contents are being written, with the innermost last."""

    def refusal(self, cause: Exception) -> str:
        """After an error: what could not be copied, and the way out."""
        in_modules = [holder for holder in self.holders if holder.module]
        return (in_modules or self.holders or [Referrer("an object in it", None)])[-1].refusal(cause)

    def reducer_override(self, item: Any) -> Any:
        kind = type(item)
        if kind is Variable:
            return self._reduce_variable(item)
        if kind is _EndOfHolder:
            self.holders.pop()
            return rebuilding.first, (None,)
        if kind is CellType:
            return self._reduce_cell(item)
        if issubclass(kind, ModuleType):
            return self._reduce_module(item)
        if reduced := self._registries.reduce(item):
            return reduced
        if callable(item) and (home := importable_from(item)):
            is_analysts = import_folder(vars(home[0])) or marks_of(home[0].__name__)
            return (rebuilding.attribute, home) if is_analysts else NotImplemented
        if kind is FunctionType:
            return self._reduce_function(item)
        if issubclass(kind, type):
            return self._reduce_class(item)
        return self._reduce_object(item)

    def _reduce_variable(self, variable: Variable) -> Any:
        namespace, value = variable.namespace, self._variables.without_contents(variable.value)
        self.holders.append(Referrer(variable.name, namespace.name if namespace.module else None))
        return rebuilding.assign, (namespace, variable.name, value, _EndOfHolder())

    def _reduce_cell(self, cell: CellType) -> Any:
        try:
            contents = {"cell_contents": self._variables.without_contents(cell.cell_contents)}
        except ValueError:  # The variable has no value yet.
            contents = {}
        self.holders.append(Referrer(self._cell_names.get(id(cell), "a variable"), None))
        return rebuilding.new_cell, (), (contents, _EndOfHolder()), None, None, rebuilding.set_attributes

    def _reduce_module(self, module: ModuleType) -> Any:
        """No code names the variables of a whole module, so one that cannot be copied is just left out."""
        if not is_own(module):
            folder = import_folder(vars(module))
            marks = marks_of(module.__name__)
            return (
                (rebuilding.imported, (module.__name__, folder, marks)) if folder or marks else NotImplemented
            )
        reasons = {variable: self._why_not(variable) for variable in self._variables.all_in(module)}
        left_out = {variable.name: reason for variable, reason in reasons.items() if reason}
        state = left_out, [variable for variable, reason in reasons.items() if not reason]
        namespace = self._variables.namespace(vars(module))
        return rebuilding.first, (namespace,), state, None, None, rebuilding.note_left_out

    def _reduce_function(self, function: FunctionType) -> Any:
        """A function that a library has made, as a decorator does, keeps the library's global variables."""
        code, cells, module = function.__code__, function.__closure__, module_of(function.__globals__)
        is_analysts = module is None or is_own(module)
        home = self._variables.namespace(function.__globals__) if is_analysts else module
        self._cell_names.update(zip(map(id, cells or ()), code.co_freevars, strict=True))
        attributes = {name: getattr(function, name) for name in _FUNCTION_ATTRIBUTES} | vars(function)
        with suppress(NameError):  # From Python 3.14 on, annotations are worked out only now.
            attributes["__annotations__"] = function.__annotations__
        needed = self._variables.needed_by(function, with_globals=is_analysts)
        if self.slims_classes and any(holder.is_class for holder in self.holders):
            needed = [*filter(_is_light, needed)]
        state = attributes, (needed, neighbours_of(function))
        return rebuilding.new_function, (code, home, cells), state, None, None, rebuilding.set_attributes

    def _reduce_class(self, kind: type) -> Any:
        is_in_own_module = is_own(sys.modules.get(kind.__module__))
        reduced = _dynamic_class_reduce(kind) if is_in_own_module else super().reducer_override(kind)
        if reduced is NotImplemented or len(reduced) < 3:  # It is one of Python's own.
            return reduced
        make, (*arguments, key, _), members, _, _, set_members = reduced
        for name, member in vars(kind).items():
            if not isinstance(member, MemberDescriptorType):
                continue
            if name == member.__name__:  # Cloudpickle misses a slot whose name is private.
                members[0].pop(name, None)
            else:
                members[0][name] = rebuilding.SlotAlias(member.__name__)
        if "__annotate_func__" in vars(kind):  # From Python 3.14 on, cloudpickle leaves the annotations out.
            with suppress(NameError):
                members[0]["__annotations__"] = kind.__annotations__
        is_importable = is_in_own_module and kind.__module__ != "__main__"
        self.holders.append(Referrer(kind.__qualname__, kind.__module__ if is_importable else None, True))
        pythons.note_sent(kind)
        bases = [base for base in kind.__mro__[1:] if not importable_from(base)]
        watchers = [base for base in bases if "__init_subclass__" in vars(base)]
        enumerated = [(member, vars(member)) for member in kind] if issubclass(kind, Enum) else []
        state = (set_members, members), enumerated, _EndOfHolder()
        blank = make, tuple(arguments), key, watchers
        return rebuilding.new_class, blank, state, None, None, rebuilding.fill_class

    def _reduce_object(self, item: Any) -> Any:
        """What modules often hold, and cloudpickle refuses, or would send by the module's name."""
        kind = type(item)
        if name := singletons.name_of(item):
            return pkgutil.resolve_name, (name,)
        if issubclass(kind, ctypes.CDLL):  # Its pickle would hold an address.
            raise TypeError("it is a library that this process has loaded")
        if kind in LOCKS and self.holders:
            return LOCKS[kind], ()
        if kind is threading.local:
            return kind, (), (vars(item), None), None, None, rebuilding.set_attributes
        if kind in (WeakKeyDictionary, WeakValueDictionary):
            return kind, (), None, None, iter(list(item.items()))
        if issubclass(kind, dict) and kind.__dictoffset__ and vars(item) is item:
            return rebuilding.new_attribute_dict, (kind,), None, None, iter(item.items())
        if kind is partialmethod:  # From Python 3.14 on, it cannot be made without its function.
            return kind, (item.func,), vars(item)
        if kind is cached_property:
            return kind, (item.func,), {"attrname": item.attrname}
        if kind is caches.CACHE:
            return caches.reduce(item, lambda entry: not self._why_not(entry))
        if kind is TypeVar:
            return _make_typevar, _decompose_typevar(item)
        if kind is NewType:
            return kind, (item.__name__, item.__supertype__)
        if kind.__name__ == "_CustomPickled":  # Numba would write its function into a pickle of its own.
            return kind, (item.ctor, item.states)
        if compiled.is_fortran(item) and (home := compiled.fortran_name(item)):
            return rebuilding.attribute, home
        if id(item) in self._made_by_workers and (kind is object or self._why_not(item)):
            return rebuilding.attribute, self._made_by_workers[id(item)]
        return NotImplemented

    @cached_property
    def _made_by_workers(self) -> dict[int, tuple[ModuleType, str]]:
        return made_by_workers()

    def _why_not(self, value: Any) -> str:
        """Why the value cannot be copied, or nothing if it can."""
        trial, self._trial = self._trial or _TrialPickler(), None
        try:
            trial.subject = value
            trial.dump(value)
        except Exception as error:  # Pickling runs the analyst's code, which may raise anything.
            return trial.refusal(error)
        self._trial = trial  # It remembers what has gone well, and does not try that again.
        return ""


def made_by_workers() -> dict[int, tuple[ModuleType, str]]:
    """By `id`: the objects that `from module import name` may have taken out of an uncopied module."""
    if not IMPORTED_ON_WORKERS:
        return {}
    prefixes = tuple(f"{name}." for name in IMPORTED_ON_WORKERS)
    modules = [module for name, module in sys.modules.copy().items() if f"{name}.".startswith(prefixes)]
    return {id(value): (module, name) for module in modules for name, value in vars(module).items()}


def can_be_copied(value: Any) -> bool:
    return not ByValuePickler(_Nowhere(inf))._why_not(value)


def _is_light(needed: Variable | ModuleType) -> bool:
    """Whether it is code, or else data with a small pickle."""
    if not isinstance(needed, Variable):
        return not is_own(needed)
    if isinstance(needed.value, FunctionType | type | ModuleType):
        return True
    with suppress(Exception):  # Pickling runs the analyst's code, which may raise anything.
        _TrialPickler(LIGHT_BYTES).dump(needed)
        return True
    return False


@dataclass
class _Nowhere:
    """A file that keeps nothing, and has room for only so much."""

    room_bytes: float

    def write(self, data: Any) -> None:
        self.room_bytes -= memoryview(data).nbytes
        if self.room_bytes < 0:
            raise OverflowError


class _TrialPickler(ByValuePickler):
    """Writes to nowhere, and passes over whatever would need a trial of its own, since that cannot fail."""

    slims_classes = False
    subject: Any = None

    def __init__(self, most_bytes: float = inf) -> None:
        super().__init__(file := _Nowhere(most_bytes), 5, file.write)

    def _why_not(self, value: Any) -> str:
        return "" if value is self.subject else "it is passed over"


def importable_from(item: Any) -> tuple[ModuleType, str] | None:
    """The module and the name that lead to a function or a class, unless that module is copied."""
    for naming in ("__qualname__", "__name__"):
        with suppress(Exception):  # An object may do anything when it is asked for an attribute.
            module, name = sys.modules[item.__module__], getattr(item, naming)
            if not is_own(module) and attrgetter(name)(module) is item:
                return module, name
    return None
