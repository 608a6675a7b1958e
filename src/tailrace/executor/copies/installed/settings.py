"""Compares the values of installed packages, which travel by name, with a worker's own import."""

import sys
from argparse import Namespace
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from enum import Enum
from functools import cached_property, partial, reduce
from importlib import import_module
from inspect import getattr_static
from itertools import islice
from numbers import Number
from os.path import isabs
from types import FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any, NamedTuple, TypeAlias

import numpy as np

from tailrace.executor.copies.installed import library_options
from tailrace.executor.copies.installed.installed_code import (
    COMMON_LIBRARIES,
    Reachable,
    attributes_of,
    is_small,
)
from tailrace.executor.copies.installed.writes import empty_lists_in, set_by_setters_in, writes_in
from tailrace.executor.copies.ownership import is_compiled, is_own

MOST_PARTS = 1024
"""So many parts of one variable are compared. A larger array is compared by as many sums."""
ROUNDING = 64
"""Another processor may work a table out differently, by this many units in the last place."""

_Attributes: TypeAlias = Callable[[Any], dict[str, Any]]
"""Gives those attributes of an object that count."""
_WORKED_OUT: dict[tuple[int, str], tuple[Any, dict[str, Any]]] = {}
"""By an object's id and a cached property's name: the object, and the parts that the property gave anew."""


class _Opaque(Enum):
    """Stands for a part that is not compared by its value."""

    INSTALLED = "code of an installed package"
    OWN = "code of yours"
    UNKNOWN = "an object"
    ABSENT = "absent"

    def __repr__(self) -> str:
        return self.value


class PackageSetting(NamedTuple):
    module: str
    name: str
    parts: dict[str, Any]
    """Its plain values by their paths, such as `['gas'].gamma`."""
    attributes: tuple[str, ...]
    """The names of those attributes of objects that count."""
    is_whole: bool
    """Whether a part that only one side has is a difference. It is not in a cache or a registry."""


def settings_behind(reach: Reachable) -> list[PackageSetting]:
    """The values that the code reads and does not change itself."""
    settings = []

    def is_read(item: Any, attribute: str) -> bool:
        may_be_setting = not attribute.startswith("_") or _has_a_setter(item, attribute)
        return may_be_setting and attribute in reach.words and not reach.writes(attribute)

    def read_in(item: Any) -> dict[str, Any]:
        held = {name: value for name, value in attributes_of(item).items() if is_read(item, name)}
        return {name: value for name, value in held.items() if not _is_untouched_memo(item, name, is_read)}

    for (module, name), value in sorted(reach.variables.items()):
        package, last = module.partition(".")[0], name.rpartition(".")[2]
        is_private, is_large = last.startswith("_"), package in COMMON_LIBRARIES or not is_small(package)
        if last.startswith("__") or (is_private and is_large) or is_compiled(home := sys.modules.get(module)):
            continue
        if library_options.is_style(value):
            continue
        listed = _listed(value, package, read_in)
        parts = {path: part for path, part in listed.items() if _counts(part, package)}
        if is_private:  # A list of words that was made from a set has another order in each process.
            parts = {path: part for path, part in parts.items() if not _is_listed_word(path, part)}
        if (listed and not parts) or reach.writes(last):
            continue
        names = reach.words & {word.partition("[")[0] for path in listed for word in path.split(".")}
        may_grow = is_private or is_large or names or "" in listed or len(listed) == MOST_PARTS
        file = str(attributes_of(home).get("__file__"))
        is_whole = not may_grow and all(written != last for _, written in writes_in(file))
        may_be_registry = type(value) is list and not any(isinstance(entry, Number) for entry in value)
        if not is_whole and may_be_registry and last in empty_lists_in(file):
            continue  # It is a registry, whose entries lie in the order in which their modules were imported.
        if parts or is_whole:
            settings.append(PackageSetting(module, name, parts, tuple(sorted(names)), is_whole))
    return settings


def compare(settings: Iterable[PackageSetting]) -> None:
    """Raises if this process has another value than the analyst's had."""
    for module, name, parts, attributes, is_whole in settings:
        package, own = module.partition(".")[0], parts
        with suppress(ImportError, KeyError):  # Code that needs it will say so.
            value = reduce(lambda outer, inner: vars(outer)[inner], name.split("."), import_module(module))
            own = _listed(value, package, partial(_looked_up, attributes))
        is_replaced = ("" in parts) != ("" in own) and not name.startswith("_")
        for path in parts | own if is_whole or is_replaced else filter(own.__contains__, parts):
            sent, found = parts.get(path, _Opaque.ABSENT), own.get(path, _Opaque.ABSENT)
            if (path in parts or _counts(found, package)) and not _agree(sent, found):
                raise RuntimeError(
                    f"{module}.{name}{path} was {sent!r:.80} where the call was written, but is "
                    f"{found!r:.80} on the workers, which import that package. To send your values, call "
                    f"cloudpickle.register_pickle_by_value({package}) first. To use the workers' values, "
                    f"call tailrace.import_on_workers({package})"
                )


def _has_a_setter(item: Any, name: str) -> bool:
    """Whether a private attribute holds numbers that a small package lets its users set."""
    if (kind := type(attributes_of(item)[name])) is bool or not issubclass(kind, Number | np.ndarray):
        return False
    homes = (str(base.__module__) for base in type(item).__mro__)
    files = (
        attributes_of(sys.modules.get(home)).get("__file__")
        for home in homes
        if is_small(home.partition(".")[0])
    )
    return any(name in set_by_setters_in(str(file)) for file in files)


def _is_untouched_memo(item: Any, name: str, is_read: Callable[[Any, str], bool]) -> bool:
    """Whether the attribute is a cached property that holds what its function gives in this process."""
    memo: Any = getattr_static(type(item), name, None)
    if not issubclass(type(memo), cached_property):
        return False
    package = str(type(item).__module__).partition(".")[0]

    def read_in(inner: Any) -> dict[str, Any]:
        return {word: value for word, value in attributes_of(inner).items() if is_read(inner, word)}

    held = _listed(attributes_of(item)[name], package, read_in)
    if not any(_counts(part, package) for part in held.values()):  # A pool or a file is not opened again.
        return True
    if (key := (id(item), name)) not in _WORKED_OUT:
        _WORKED_OUT[key] = item, held
        with suppress(Exception):  # A function that works only once tells nothing.
            _WORKED_OUT[key] = item, _listed(memo.func(item), package, read_in)
    _, anew = _WORKED_OUT[key]
    return held.keys() == anew.keys() and all(_agree(held[path], anew[path]) for path in held)


def _looked_up(names: Iterable[str], item: Any) -> dict[str, Any]:
    """These attributes as code would find them. One may be lazy, or have a default in the class."""
    held, found = attributes_of(item), {}
    for name in names:
        with suppress(Exception):  # It is absent.
            value = held[name] if name in held else getattr(item, name)
            found[name] = value.__func__ if type(value) is MethodType else value
    return found


def _listed(value: Any, package: str, read_in: _Attributes) -> dict[str, Any]:
    return dict(islice(_parts(value, package, read_in), MOST_PARTS))


def _parts(value: Any, package: str, read_in: _Attributes, depth: int = 4) -> Iterator[tuple[str, Any]]:
    """A path on the disk is left out, since it may differ between machines for no harm."""
    kind = type(value)
    if kind in (type(None), bool, int, float, complex) or issubclass(kind, np.number | np.bool_):
        yield "", value
    elif kind is str and not isabs(value):
        yield "", value[:1000]
    elif issubclass(kind, Enum):
        yield "", value.name
    elif issubclass(kind, np.ndarray) and value.dtype.kind in "biufc":
        yield "", _summary(np.asarray(value))
    elif issubclass(kind, FunctionType | type):
        yield "", _Opaque.OWN if is_own(sys.modules.get(str(value.__module__))) else _Opaque.INSTALLED
    elif depth and (inner := _contents(value, package, read_in)) is not None:
        for step, item in inner:
            yield from ((step + path, part) for path, part in _parts(item, package, read_in, depth - 1))
    else:
        yield "", _Opaque.UNKNOWN


def _contents(value: Any, package: str, read_in: _Attributes) -> Iterable[tuple[str, Any]] | None:
    """What a container or one of the package's own objects holds, each with its step of a path."""
    kind = type(value)
    if issubclass(kind, dict):
        return [
            (f"[{key!r}]", item) for key, item in [*islice(dict.items(value), MOST_PARTS)] if _is_key(key)
        ]
    if issubclass(kind, list | tuple):
        return ((f"[{place}]", item) for place, item in enumerate(value))
    if kind in (set, frozenset):
        return sorted((f"[{item!r}]", "present") for item in value if _is_key(item))
    is_packages = str(kind.__module__).partition(".")[0] == package and not issubclass(kind, ModuleType)
    if kind in (SimpleNamespace, Namespace) or is_packages:
        return [(f".{name}", item) for name, item in read_in(value).items()] or None
    return None


def _is_listed_word(path: str, part: Any) -> bool:
    return type(part) is str and path[-2:-1].isdigit() and path.endswith("]")


def _is_key(key: Any) -> bool:
    return all(map(_is_key, key)) if type(key) is tuple else issubclass(type(key), str | int | float | Enum)


def _summary(array: np.ndarray[Any, Any]) -> np.ndarray[Any, Any]:
    if array.size <= MOST_PARTS:
        return array.copy()
    with np.errstate(all="ignore"):
        return np.add.reduceat(array.ravel(), np.arange(MOST_PARTS) * array.size // MOST_PARTS)


def _counts(part: Any, package: str) -> bool:
    """A common library's counts, flags and words tell of the machine, as its number of threads does."""
    if isinstance(part, _Opaque):
        return part is _Opaque.OWN
    return package not in COMMON_LIBRARIES or np.asarray(part).dtype.kind in "fc"


def _agree(sent: Any, found: Any) -> bool:
    """An object says nothing. It may be an optional import, which is None where that is not installed."""
    if found is _Opaque.UNKNOWN or (sent is None and found is _Opaque.INSTALLED):
        return True
    one, other = np.asarray(sent), np.asarray(found)
    if one.shape != other.shape or not {one.dtype.kind, other.dtype.kind} <= {"f", "c"}:
        return bool(one.tolist() == other.tolist())
    return np.allclose(one, other, ROUNDING * np.finfo(one.dtype).eps, 0, equal_nan=True)
