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
import zlib
from collections import Counter, OrderedDict, defaultdict
from collections.abc import Container, Iterable, Iterator, Set
from contextlib import suppress
from ctypes import CDLL
from functools import reduce
from importlib import import_module
from operator import attrgetter
from types import CellType, FunctionType, MemberDescriptorType, ModuleType
from typing import Any, NamedTuple, TypeAlias

import numpy as np

from tailrace.executor.namespaces import closure_of

UNSET: Any = object()
"""The value of a variable that does not exist."""
DEFAULTS = "__defaults__", "__kwdefaults__"
MOST_KEYS = 100
"""A dict or a list with more is one part of a fingerprint."""
MOST_STEPS = 12
"""All that lies deeper is one part, since the cells of a mesh may each lead to the next."""
LONG_TABLE = 1000
NESTED_SETS = 2
"""A set that lies deeper in others counts only by its size, since sets may link all cells of a mesh."""
HASHED_BYTES = 256 << 20
"""Of a larger array, which no job could take along, only the start counts."""
COMPARED_BYTES = 1 << 20
"""Of an array up to this size it can be told which elements have changed."""
_WHOLE = ".__getstate__"
"""The step to a state without attributes, such as a random generator's. It is one part of a fingerprint."""
_DICTS = dict, defaultdict, Counter, OrderedDict
_ATOMS = {type(None), bool, int, float, complex, str, bytes}

Path: TypeAlias = tuple[str, ...]
"""The way into a value. A step is `.gain` for an attribute, `.<gain>` in a closure, `[gain` or `#0`."""


class Variable(NamedTuple):
    module: str
    owner: str
    """The name in that module of the class or function that has it. Empty if the module itself does."""
    name: str
    inner: Path = ()
    """With any steps, it is just that part of the variable."""

    def __str__(self) -> str:
        steps = (f"[{each[1:]}]" if each[0] in "[#" else each for each in self.inner)
        return ".".join(filter(None, self[:3])) + "".join(steps)

    def get(self, copy: ModuleType | None = None) -> Any:
        """Its value in the module that is imported by that name, or else in a `copy` of it."""
        return part_of(*self.place(copy))

    def set(self, value: Any) -> None:
        holder, step = self.place()
        if cell := cell_of(holder, step):
            cell.cell_contents = value
        elif self.inner and not (step[0] == "." and _is_slot(holder, step[1:])):
            items, key = (
                vars(holder) if step[0] == "." else holder,
                int(step[1:]) if step[0] == "#" else step[1:],
            )
            items[key] = value
            if value is UNSET:
                del items[key]
        elif value is not UNSET:
            setattr(holder, step[1:], value)
        elif self.get() is not UNSET:
            delattr(holder, step[1:])

    def place(self, copy: ModuleType | None = None) -> tuple[Any, str]:
        """What holds it, and the step from there."""
        module, steps = copy or import_module(self.module), (f".{self.name}", *self.inner)
        return reduce(part_of, steps[:-1], attrgetter(self.owner)(module) if self.owner else module), steps[
            -1
        ]

    def below(self, path: Path) -> "Variable":
        return self._replace(inner=(*self.inner, *path))


def unset() -> Any:
    """A pickle of `UNSET` itself would load as another object."""
    return UNSET


def part_of(holder: Any, step: str) -> Any:
    name = step[1:]
    with suppress(LookupError, TypeError, ValueError):
        if cell := cell_of(holder, step):
            return cell.cell_contents
        if step[0] == ".":
            is_built_in = name in DEFAULTS or _is_slot(holder, name)
            return getattr(holder, name, UNSET) if is_built_in else vars(holder)[name]
        if isinstance(holder, dict):
            return dict.get(holder, name, UNSET) if step[0] == "[" else UNSET
        if type(holder) in (list, tuple) and step[0] == "#":
            return holder[int(name)]
    return UNSET


def _is_slot(holder: Any, name: str) -> bool:
    return type(getattr(type(holder), name, None)) is MemberDescriptorType


def cell_of(holder: Any, step: str) -> CellType | None:
    """The variable of a closure that the step leads to, if it is one."""
    if type(holder) is FunctionType and step.startswith(".<") and step[2:-1] in holder.__code__.co_freevars:
        return (holder.__closure__ or ())[holder.__code__.co_freevars.index(step[2:-1])]
    return None


class Fingerprint(NamedTuple):
    parts: dict[Path, bytes]
    """A digest for each part of a value, which is equal in every process that holds an equal value."""
    size_bytes: int
    checksum: int
    """It stays the same if items change places in a container, or in a short array."""


class FirstArray(NamedTuple):
    shape: tuple[int, ...]
    dtype: str
    is_zero: bool
    content: bytes
    """Empty for a large one."""


class Imported(NamedTuple):
    """A variable as an import makes it."""

    parts: dict[Path, bytes]
    arrays: dict[Path, FirstArray]
    checksum: int | None = None


def fingerprint(
    value: Any, around: tuple[Container[int], ...] = (), met: dict[Path, list[Any]] | None = None
) -> Fingerprint:
    """Code counts by its name. A pickle would not do, since it varies with the order of sets.

    For a set's member, `around` has the ids of what each walk further out has already seen.
    `met` is given the objects in each part, the outermost first.
    """
    digests: dict[Path, Any] = defaultdict(hashlib.sha256)
    stack: list[tuple[Path, Any, bool]] = [((), value, True)]
    seen: dict[int, Any] = {}
    size_bytes = checksum = 0
    while stack:
        path, item, is_named = stack.pop()
        data: Any = b""
        if met is not None and (path not in met or type(item) not in _ATOMS):
            met.setdefault(path, []).append(item)
        if type(item) in _ATOMS:
            data = item if type(item) is bytes else (hex(item) if type(item) is int else ascii(item)).encode()
        elif type(item) is pickle.PickleBuffer:
            data = item.raw()[:HASHED_BYTES]
        elif table := plain_table(item):
            data = table
        elif type(item) is tuple or not (id(item) in seen or any(id(item) in each for each in around)):
            seen[id(item)] = item
            parts = _members(item, (*around, seen)) if isinstance(item, set | frozenset) else _parts(item)
            for step, part in parts:  # The tuples that an object is pickled as are not its parts.
                has_step = bool(step) and (is_named or step[0] != "#")
                has_step &= _WHOLE not in path and len(path) < MOST_STEPS
                stack.append(((*path, step) if has_step else path, part, has_step))
        digests[path].update(f"{type(item).__name__} {len(data)} ".encode())
        digests[path].update(data)
        size_bytes += len(data)
        checksum += sum(data) if type(data) is memoryview and len(data) <= LONG_TABLE else zlib.crc32(data)
    return Fingerprint({path: each.digest() for path, each in digests.items()}, size_bytes, checksum)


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
    if type(item) in _DICTS and len(item) <= MOST_KEYS and all(type(key) is str for key in item):
        items = [(f"[{key}", each) for key, each in item.items()]
        return [*items, ("", item.default_factory)] if type(item) is defaultdict else items
    attributes: dict[str, Any] = {}
    parts: Iterable[Any]
    if type(item) in (tuple, list) and len(item) <= MOST_KEYS:
        steps = ("" if type(each) in _ATOMS else f"#{n}" for n, each in enumerate(item))
        return [("", len(item)), *zip(steps, item, strict=True)]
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
            attributes = {f"<{name}>": each for name, each in closure_of(item).items()}
            attributes |= {name: getattr(item, name) for name in DEFAULTS}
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
        if type(state) is tuple and [*map(type, state)] in (
            [type(None), dict],
            [dict, dict],
        ):  # It has slots.
            state = (state[0] or {}) | state[1]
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
            names = (*DEFAULTS, *(f"<{name}>" for name in closure_of(holder)))
            yield from (Variable(module.__name__, owner, name) for name in names)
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


def fingerprints_of(module: ModuleType) -> dict[Variable, Imported]:
    found = {}
    for variable in variables_of(module):
        met: dict[Path, list[Any]] = {}
        parts, _, checksum = fingerprint(variable.get(module), met=met)
        arrays = {path: _first(item) for path, (item, *_) in met.items() if type(item) is np.ndarray}
        found[variable] = Imported(parts, arrays, checksum)
    return found


def _first(array: Any) -> FirstArray:
    is_numbers = array.dtype.kind in "biufc"
    content = array.tobytes() if is_numbers and array.nbytes <= COMPARED_BYTES else b""
    return FirstArray(array.shape, str(array.dtype), is_numbers and not array.any(), content)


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
