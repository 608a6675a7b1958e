"""The variables of an analyst's module that is imported by name: where each is, and whether two are equal.

Run as a program, it imports one module and writes down the fingerprints of its variables.
"""

import copyreg
import hashlib
import marshal
import os
import pickle
import re
import sys
from collections import defaultdict
from collections.abc import Container, Iterable, Iterator, Set
from contextlib import suppress
from ctypes import CDLL
from importlib import import_module
from operator import attrgetter
from types import FunctionType, ModuleType
from typing import Any, NamedTuple, TypeAlias

from tailrace.executor.namespaces import closure_of

UNSET: Any = object()
"""The value of a variable that does not exist."""
DEFAULTS = "__defaults__", "__kwdefaults__"
MOST_KEYS = 100
"""A dict with more is one part of a fingerprint."""
LONG_TABLE = 1000
NESTED_SETS = 2
"""A set that lies deeper in others counts only by its size, since sets may link all cells of a mesh."""
HASHED_BYTES = 256 << 20
"""Of a larger array, which no job could take along, only the start counts."""
_WHOLE = ".__getstate__"
"""The step to a state without attributes, such as a random generator's. It is one part of a fingerprint."""
_ATOMS = {type(None), bool, int, float, complex, str, bytes}

Path: TypeAlias = tuple[str, ...]
"""The way into a value, with steps such as `.gain` for an attribute and `[gain` for a key."""


class Variable(NamedTuple):
    module: str
    owner: str
    """The name in that module of the class or function that has it. Empty if the module itself does."""
    name: str

    def __str__(self) -> str:
        return ".".join(filter(None, self))

    def get(self, copy: ModuleType | None = None) -> Any:
        """Its value in the module that is imported by that name, or else in a `copy` of it."""
        holder = self._holder(copy)
        return getattr(holder, self.name) if self.name in DEFAULTS else vars(holder).get(self.name, UNSET)

    def set(self, value: Any) -> None:
        if value is not UNSET:
            setattr(self._holder(), self.name, value)
        elif self.get() is not UNSET:
            delattr(self._holder(), self.name)

    def _holder(self, copy: ModuleType | None = None) -> Any:
        module = copy or import_module(self.module)
        return attrgetter(self.owner)(module) if self.owner else module


class Fingerprint(NamedTuple):
    parts: dict[Path, bytes]
    """A digest for each part of a value, which is equal in every process that holds an equal value."""
    size_bytes: int


def fingerprint(value: Any, around: tuple[Container[int], ...] = ()) -> Fingerprint:
    """Code counts by its name. A pickle would not do, since it varies with the order of sets.

    For a set's member, `around` has the ids of what each walk further out has already seen.
    """
    digests: dict[Path, Any] = defaultdict(hashlib.sha256)
    stack: list[tuple[Path, Any]] = [((), value)]
    seen: dict[int, Any] = {}
    size_bytes = 0
    while stack:
        path, item = stack.pop()
        data: Any = b""
        if type(item) in _ATOMS:
            data = item if type(item) is bytes else (hex(item) if type(item) is int else ascii(item)).encode()
        elif type(item) is pickle.PickleBuffer:
            data = item.raw()[:HASHED_BYTES]
        elif table := plain_table(item):
            data = table
        elif type(item) is tuple or not (id(item) in seen or any(id(item) in each for each in around)):
            seen[id(item)] = item
            parts = _members(item, (*around, seen)) if isinstance(item, set | frozenset) else _parts(item)
            stack += [((*path, step) if step and _WHOLE not in path else path, part) for step, part in parts]
        digests[path].update(f"{type(item).__name__} {len(data)} ".encode())
        digests[path].update(data)
        size_bytes += len(data)
    return Fingerprint({path: each.digest() for path, each in digests.items()}, size_bytes)


def plain_table(item: Any) -> bytes:
    """The bytes of a long container of numbers and strings, which would take seconds to walk. Else empty."""
    if type(item) in (dict, list, tuple) and len(item) > LONG_TABLE:
        sample = next(iter(item.values() if type(item) is dict else item))
        if type(sample) in (*_ATOMS, tuple, list, dict):  # Arrays would be copied, and lose their shapes.
            with suppress(ValueError):
                return marshal.dumps(item, 2)  # Later formats depend on reference counts.
    return b""


def _members(items: Set[Any], around: tuple[Container[int], ...]) -> list[tuple[str, Any]]:
    """The fingerprints of a set's members, in an order that every process finds."""
    if len(around) > NESTED_SETS:
        return [("", len(items))]
    return sorted(("", repr(sorted(fingerprint(each, around).parts.items()))) for each in items)


def _parts(item: Any) -> Iterable[tuple[str, Any]]:
    """What an object is made of, each with the step that leads to it, if that has a name."""
    if type(item) is dict and len(item) <= MOST_KEYS and all(type(key) is str for key in item):
        return [(f"[{key}", each) for key, each in item.items()]
    attributes: dict[str, Any] = {}
    parts: Iterable[Any]
    if type(item) in (tuple, list):
        parts = [len(item), *item]
    elif type(item) is dict:
        parts = item.items()
    elif isinstance(item, ModuleType):
        parts = [item.__name__]
    elif isinstance(item, type):
        parts = item.__module__, item.__qualname__
    elif isinstance(item, FunctionType):
        parts = [item.__module__, item.__qualname__, item.__code__.co_firstlineno]
        if not is_found_by_name(item):
            parts += [closure_of(item), item.__defaults__, item.__kwdefaults__]
    elif type(item).__name__ == "memmap":  # It may be far larger than the memory.
        parts = item.filename, item.offset, item.shape, item.strides, item.dtype
    elif isinstance(item, CDLL):  # Its handle is an address.
        parts = [item._name]
    else:
        parts, attributes = _reduced(item)
    return [*(("", each) for each in parts), *((f".{name}", each) for name, each in attributes.items())]


def _reduced(item: Any) -> tuple[list[Any], dict[str, Any]]:
    """What `pickle` would make the object from, and apart from that its attributes."""
    with suppress(Exception):  # It runs the analyst's code, which may raise anything.
        registered = copyreg.dispatch_table.get(type(item))
        reduced: Any = registered(item) if registered else item.__reduce_ex__(5)
        if isinstance(reduced, str):
            return [reduced], {}
        make, arguments, state, items, pairs = (*reduced, None, None, None)[:5]
        parts = [make, arguments, list(items or ()), list(pairs or ())]
        if state is not None and not (hasattr(item, "__dict__") or hasattr(item, "__slots__")):
            return parts, {_WHOLE[1:]: state}
        return (parts, state or {}) if state is None or type(state) is dict else ([*parts, state], {})
    with suppress(Exception):
        return [re.sub("0x[0-9a-f]+", "", repr(item))], {}
    return [], {}


def is_found_by_name(item: Any) -> bool:
    """Whether a function or a class is what its name leads to, in a module that can be imported."""
    with suppress(Exception):  # An object may do anything when it is asked for an attribute.
        if callable(item) and (module := item.__module__) != "__main__":
            return attrgetter(item.__qualname__)(sys.modules[module]) is item
    return False


def variables_of(module: ModuleType) -> Iterator[Variable]:
    """The module's own, and those of the classes and functions that it defines."""
    holders: dict[str, Any] = {"": module}
    while holders:
        owner, holder = holders.popitem()
        if isinstance(holder, FunctionType):
            yield from (Variable(module.__name__, owner, name) for name in DEFAULTS)
        for name, value in list(vars(holder).items()):
            if not is_special(name):
                yield Variable(module.__name__, owner, name)
            path = f"{owner}.{name}".lstrip(".")
            value = value.__func__ if type(value) is staticmethod else value
            is_code = issubclass(type(value), type | FunctionType)
            if is_code and (value.__module__, value.__qualname__) == (module.__name__, path):
                holders[path] = value


def is_special(name: str) -> bool:
    return name.startswith("__") and name.endswith("__")


def fingerprints_of(module: ModuleType) -> dict[Variable, Fingerprint]:
    return {variable: fingerprint(variable.get(module)) for variable in variables_of(module)}


is_importing_afresh = False
"""Whether this is the process of `report`, which must start no other."""


def report(name: str, file: str) -> None:
    """The modules that its package loads anyway are in the report too, which spares them a process each."""
    global is_importing_afresh
    is_importing_afresh = True
    sys.argv, _ = pickle.load(sys.stdin.buffer)
    import_module(package := name.partition(".")[0])
    names = {name, *(each for each in sys.modules if each.partition(".")[0] == package)}
    import_module(name)
    with open(file, "wb") as output:
        pickle.dump({each: fingerprints_of(import_module(each)) for each in names}, output)
    os._exit(0)  # The module's threads are not waited for, and its exit handlers do not run.
