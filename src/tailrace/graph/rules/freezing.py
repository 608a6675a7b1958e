"""Copies an analyst's function or object when a call is written, with its variables' values at that time.

Pickling and loading does that, with two exceptions. A function may use a name that is yet to be defined,
which its copy then looks up later. And loading a script's class would overwrite the analyst's own. So a copy
shares its classes, and gets one as it was only if that has changed by the time that it is sent. All copies
that saw the same version of a class then share one class for it.
"""

import builtins
import dis
import io
import pickle
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import lru_cache
from types import CellType, CodeType, FunctionType
from typing import Any
from weakref import WeakKeyDictionary, WeakSet

import numpy as np

from tailrace.executor import namespaces, scopes
from tailrace.executor.kernels.elementwise import same
from tailrace.graph.rules.axis_arrays import AxisArray
from tailrace.graph.rules.foreign import sent
from tailrace.graph.rules.own_code.reach import Reach, travels_by_name
from tailrace.graph.rules.own_code.settings import Settings

_EARLIER_VERSIONS: WeakKeyDictionary[type, dict[bytes, type]] = WeakKeyDictionary()
"""By their descriptions: the classes that stand for a script's class as it was."""
_BLANK_CLASSES: WeakSet[type] = WeakSet()
"""Those of them that have yet to get their members."""


def frozen(value: Any) -> Any:
    """A deep copy. One that holds a script's class is wrapped until it is pickled, and can only be called."""
    written = _Pickled(value, _shared_class)
    return _WithClasses(value, written) if written.classes else written.load()


class Scope:
    """What a call's functions need beside their copies: settings in modules, and the present classes.

    The objects from earlier calls get their classes as this call sees them, so that `isinstance` holds.
    """

    def __init__(
        self, values: Iterable[Any], earlier: Sequence["Scope"], makes_objects: bool = False
    ) -> None:
        """`earlier` has the scopes of the calls whose objects this one is given."""
        reach = Reach([*values, *(kind for each in earlier for kind in each._classes)])
        self._classes: list[type] = list(reach.classes)
        self._settings = Settings(reach, frozen).found
        self._versions: dict[tuple[type, bytes], Any] = {}
        """By a class and its description: a copy of each version that the call's objects may belong to."""
        for each in earlier:
            self._versions |= each._versions
        before, present = dict(self._versions), {}
        for kind in reach.classes if makes_objects else {kind for kind, _ in before}:
            with suppress(Exception):  # A class that cannot be pickled has no objects on the workers.
                if not travels_by_name(kind):
                    present[kind] = self._versions.setdefault((kind, _description(kind)), frozen(kind))
        self._successors = [
            (old, present[kind]) for (kind, _), old in before.items() if present.get(kind, old) is not old
        ]

    def around(self, function: Callable[..., Any]) -> Callable[..., Any]:
        if not (self._settings or self._successors):
            return function
        return _InScope(function, self._settings, self._successors)


@dataclass(eq=False)
class _InScope:
    """Until it is pickled it is called only for trials, at a time when the variables are as it has them."""

    function: Callable[..., Any]
    settings: list[scopes.Setting]
    successors: list[tuple[Any, Any]]

    def __call__(self, *arguments: Any) -> Any:
        return self.function(*arguments)

    def __reduce__(self) -> Any:
        return scopes.scoped, (self.function, self.settings, self.successors)


def is_unfinished(function: FunctionType) -> bool:
    return CellType() in (function.__closure__ or ()) or any(
        name not in function.__globals__ and not hasattr(builtins, name)
        for name in _globals_of(function.__code__)
    )


@lru_cache(1 << 10)
def _globals_of(code: CodeType) -> list[str]:
    own = {each.argval for each in dis.get_instructions(code) if each.opname == "LOAD_GLOBAL"}
    return sorted(own.union(*(_globals_of(inner) for inner in code.co_consts if isinstance(inner, CodeType))))


@dataclass
class _Original:
    """Passes through a pickle uncopied."""

    value: Any


def _shared_class(kind: type, reduced: Any) -> Any:
    return same, (_Original(kind),)


def _new_class(kind: type, reduced: Any) -> Any:
    """Without its last but one argument, an id, cloudpickle makes a new class."""
    make, (*arguments, _, extra), (members, slots), *rest = reduced
    # Pickling an instance leaves this note in its class, which is no change.
    members = {name: member for name, member in members.items() if name != "__slotnames__"}
    return make, (*arguments, None, extra), (members, slots), *rest


def _class_as_it_is(kind: type, reduced: Any) -> Any:
    make, arguments, state, _, _, set_members = _new_class(kind, reduced)
    version = (_Original(kind), _description(kind), make, arguments)
    return _class_as_it_was, version, (set_members, state), None, None, _fill_once


def _description(kind: type) -> bytes:
    return _Pickled(kind, _new_class).data


def _class_as_it_was(kind: type, description: bytes, make: Callable[..., type], arguments: Any) -> type:
    if _description(kind) == description:
        return kind
    if description not in (versions := _EARLIER_VERSIONS.setdefault(kind, {})):
        versions[description] = make(*arguments)
        _BLANK_CLASSES.add(versions[description])
    return versions[description]


def _fill_once(kind: type, state: tuple[Callable[[type, Any], object], Any]) -> None:
    if kind in _BLANK_CLASSES:
        _BLANK_CLASSES.remove(kind)
        set_members, members = state
        set_members(kind, members)


class _Pickled(namespaces.Pickler):
    def __init__(self, value: Any, reduce_class: Callable[[type, Any], Any]) -> None:
        """`reduce_class` is given each of the script's classes, and how cloudpickle would reduce it."""
        super().__init__(file := io.BytesIO())
        self._reduce_class = reduce_class
        self._originals: list[Any] = []
        self.classes: list[type] = []
        """The script's classes that the value refers to."""
        self._scopes: dict[int, _LaterGlobals] = {}
        """By the id of its globals: what all functions of a script get, if one of them is unfinished."""
        name = repr(getattr(value, "__name__", type(value).__name__))
        sent(self.dump, value, name)
        self.clear_memo()
        if self._scopes:  # Some functions may have been written before the unfinished one was met.
            file.seek(0)
            file.truncate()
            sent(self.dump, value, name)
            self.clear_memo()
        self.data = file.getvalue()

    def persistent_id(self, item: Any) -> int | None:
        if type(item) is not _Original:
            return None
        self._originals.append(item.value)
        return len(self._originals) - 1

    def reducer_override(self, item: Any) -> Any:
        if isinstance(item, AxisArray):  # The workers, and the states that they keep, get plain arrays.
            return np.array, (np.asarray(item),)
        reduced = super().reducer_override(item)
        if reduced is NotImplemented or len(reduced) < 3:  # The workers will import it.
            return reduced
        if isinstance(item, type):
            self.classes.append(item)
            return self._reduce_class(item, reduced)
        if isinstance(item, FunctionType) and is_unfinished(item):
            # The copy shares the cells that are still empty.
            cells = [_Original(x) if x == CellType() else self._copy_of(x) for x in item.__closure__ or ()]
            scope = self._scopes.setdefault(id(item.__globals__), _LaterGlobals(item.__globals__))
            arguments = _Original(item), scope, tuple(cells)
            return _blank_copy, arguments, _variables(item), None, None, _set_variables
        if isinstance(item, FunctionType) and id(item.__globals__) in self._scopes:
            make, (code, own, *others), *rest = reduced
            if type(own) is dict:  # Otherwise the function shares its globals with the copy of its module.
                return make, (code, self._scopes[id(item.__globals__)], *others), *rest
        return reduced

    def load(self) -> Any:
        return _Reader(self.data, self._originals).load()


class _Reader(pickle.Unpickler):
    def __init__(self, data: bytes, originals: list[Any]) -> None:
        super().__init__(io.BytesIO(data))
        self._originals = originals

    def persistent_load(self, number: int) -> Any:
        return self._originals[number]


class _WithClasses:
    def __init__(self, value: Any, written: _Pickled) -> None:
        self._copy, self._as_written = written.load(), _Pickled(value, _class_as_it_is)

    def __call__(self, *args: Any, **keywords: Any) -> Any:
        return self._copy(*args, **keywords)

    def __reduce__(self) -> Any:
        return same, (self._as_written.load(),)


class _Globals(dict[str, Any]):
    """A copy of the global variables that were defined, which finds any others where the original would."""

    def __init__(self, later: dict[str, Any]) -> None:
        super().__init__()
        self._later = later

    def __missing__(self, name: str) -> Any:
        return self._later[name]

    def __contains__(self, name: object) -> bool:
        return super().__contains__(name) or name in self._later


@dataclass(eq=False)
class _LaterGlobals:
    """Loads as one `_Globals`, so that a function still sees what another sets by `global`."""

    original: dict[str, Any]

    def __reduce__(self) -> Any:
        return _Globals, (_Original(self.original),)


def _blank_copy(function: FunctionType, scope: _Globals, cells: tuple[CellType, ...]) -> FunctionType:
    return FunctionType(function.__code__, scope, function.__name__, None, cells)


def _variables(function: FunctionType) -> tuple[dict[str, Any], dict[int, Any], dict[str, Any]]:
    """Its defined global variables, its filled cells by their places, and its attributes."""
    names = ("__defaults__", "__kwdefaults__", "__qualname__", "__module__", "__dict__")
    scope, cells = function.__globals__, enumerate(function.__closure__ or ())
    read = [*_globals_of(function.__code__), *namespaces.read_in_classes(function.__code__)]
    return (
        {name: scope[name] for name in read if name in scope},
        {place: cell.cell_contents for place, cell in cells if cell != CellType()},
        {name: getattr(function, name) for name in names},
    )


def _set_variables(function: Any, variables: tuple[dict[str, Any], dict[int, Any], dict[str, Any]]) -> None:
    scope, cells, attributes = variables
    function.__globals__.update(scope)
    for place, contents in cells.items():
        function.__closure__[place].cell_contents = contents
    for name, value in attributes.items():
        setattr(function, name, value)
