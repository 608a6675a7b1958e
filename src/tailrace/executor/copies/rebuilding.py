"""What a pickle of the analyst's code calls as it loads.

Saved states may name these functions, so they must keep their names and their parameters.
"""

import builtins
import sys
from collections.abc import Callable, Iterable, Sequence
from contextlib import ExitStack
from dataclasses import dataclass
from importlib import import_module
from importlib.machinery import ModuleSpec
from importlib.util import spec_from_file_location
from operator import attrgetter
from types import CellType, CodeType, FunctionType, ModuleType
from typing import Any

from cloudpickle.cloudpickle import _DYNAMIC_CLASS_TRACKER_BY_ID

from tailrace.executor.copies.ownership import IMPORTED_ON_WORKERS
from tailrace.executor.namespaces import blank_module
from tailrace.protocol import pythons


@dataclass
class LeftOut:
    """The `__getattr__` of a module's copy. It raises for a variable that only the original has.

    The error is no AttributeError, since `hasattr` would swallow that and give a wrong answer.
    """

    module: str
    reasons: dict[str, str]
    """By the name of each of the original's variables: why it cannot be copied, if that is known."""
    own_getattr: Callable[[str], Any] | None = None

    def __call__(self, name: str) -> Any:
        if name in self.reasons:
            raise RuntimeError(
                self.reasons[name]
                or f"{self.module}.{name} was not copied, since no function of this call names it: "
                f"name it, or call tailrace.import_on_workers({self.module})"
            )
        if self.own_getattr:
            return self.own_getattr(name)
        raise AttributeError(f"module {self.module!r} has no attribute {name!r}")


@dataclass
class SlotAlias:
    """A second name for a slot. The copy of a class may keep plain attributes in the place of its slots."""

    slot: str

    def __get__(self, item: object, kind: type | None = None) -> Any:
        return self if item is None else getattr(item, self.slot)

    def __set__(self, item: object, value: Any) -> None:
        object.__setattr__(item, self.slot, value)


def new_module(
    header: dict[str, Any], reasons: dict[str, str], is_imported: bool, wraps_compiled_code: bool
) -> ModuleType:
    """A module that has yet to get its variables. Only `Opened` acts on the last argument."""
    module = blank_module(name := header.get("__name__") or "__main__")
    vars(module).update(header, __builtins__=vars(builtins), __getattr__=LeftOut(name, reasons))
    if is_imported:  # Imports ask for this, and `importlib.resources` finds a package's data files by it.
        file, folders = header.get("__file__"), header.get("__path__")
        spec = (file and spec_from_file_location(name, file)) or ModuleSpec(name, None)
        spec.submodule_search_locations = folders
        module.__spec__ = spec
    return module


def imported(name: str, folder: str | None, marks: Iterable[str] = ()) -> ModuleType:
    """Imports a module of the analyst's. If this process has none, it looks where the analyst's lay."""
    IMPORTED_ON_WORKERS.update(marks)
    if folder:
        search_last(folder)
    return import_module(name)


def search_last(folder: str) -> None:
    if folder not in sys.path:
        sys.path.append(folder)


def attribute(module: ModuleType, dotted_name: str) -> Any:
    return attrgetter(dotted_name)(module)


def assign(module: ModuleType, name: str, value: Any, *_: None) -> None:
    if name == "__getattr__":
        vars(module)[name].own_getattr = value
    else:
        vars(module)[name] = value


def note_left_out(module: ModuleType, state: tuple[dict[str, str], object]) -> None:
    vars(module)["__getattr__"].reasons.update(state[0])


def first(value: Any, *_: object) -> Any:
    """The other arguments are there for what loading them does."""
    return value


def new_function(code: CodeType, module: ModuleType, cells: tuple[CellType, ...] | None) -> FunctionType:
    return FunctionType(code, vars(module), None, None, cells)


def new_cell() -> CellType:
    return CellType()


def set_attributes(item: object, state: tuple[dict[str, Any], object]) -> None:
    for name, value in state[0].items():
        setattr(item, name, value)


def new_class(
    make: Callable[..., type], arguments: tuple[Any, ...], key: str | None, watchers: Sequence[type]
) -> type:
    """The class that cloudpickle knows by this key, or else one that has yet to get its members.

    `watchers` are the analyst's base classes with an `__init_subclass__`. That has run for the original, and
    what it did is in the pickle. So it must not run again, for a class without members.
    """
    known: type | None = _DYNAMIC_CLASS_TRACKER_BY_ID.get(key)
    if known is not None:
        return known
    with ExitStack() as restoring:
        for base in watchers:
            if hook := vars(base).get("__init_subclass__"):
                delattr(base, "__init_subclass__")
                restoring.callback(setattr, base, "__init_subclass__", hook)
        return make(*arguments, key, None)


def fill_class(kind: type, state: tuple[Any, list[tuple[object, dict[str, Any]]], object]) -> None:
    """Cloudpickle would drop the attributes of an enumeration's members."""
    members, enumerated, _ = state
    pythons.load_class(kind, members)
    for member, attributes in enumerated:
        vars(member).update(attributes | vars(member))


def new_attribute_dict(kind: Any) -> Any:
    """A dict whose items are its attributes too. A plain pickle would make two dicts of it."""
    options = dict.__new__(kind)
    options.__dict__ = options
    return options
