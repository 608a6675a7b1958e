"""The variables that a function names, and the modules that it imports, as its bytecode lists them."""

import dis
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from functools import lru_cache
from importlib.util import resolve_name
from itertools import takewhile
from types import CodeType
from typing import NamedTuple

from tailrace.executor.namespaces import nested_code

IMPORT_FUNCTIONS = "import_module", "__import__", "find_spec"
_GLOBAL_LOADS = "LOAD_GLOBAL", "LOAD_NAME", "LOAD_FROM_DICT_OR_GLOBALS"
_CELL_LOADS = "LOAD_DEREF", "LOAD_CLASSDEREF", "LOAD_FROM_DICT_OR_DEREF"
_ATTRIBUTE_LOADS = "LOAD_ATTR", "LOAD_METHOD"


class DottedName(NamedTuple):
    """A dotted name, such as `helper.grid.SPACING`."""

    variable: str
    attributes: tuple[str, ...]
    is_global: bool


class Import(NamedTuple):
    """One name that an import statement binds."""

    module: str
    """What the statement imports. It starts with dots if it is relative."""
    item: str | None
    """What `from` takes out of it."""
    binds_top: bool
    """Whether the variable gets the outermost package, as with `import a.b`."""
    variable: str
    is_local: bool


@dataclass
class UsedNames:
    """Those of one function, and of the functions and classes that are written inside it."""

    reads: list[DottedName] = field(default_factory=list)
    """In the order of the text."""
    imports: list[Import] = field(default_factory=list)
    assigned: set[str] = field(default_factory=set)
    """The global and enclosing variables that it gives a value."""
    words: set[str] = field(default_factory=set)
    """The names of all its global variables and attributes."""
    strings: set[str] = field(default_factory=set)
    looked_up: list[str] = field(default_factory=list)
    """The modules that it asks for by a call, as in `import_module("helper")`."""
    looked_up_by: list[str] = field(default_factory=list)
    """The global and enclosing variables that it gives to such calls, as in `import_module(NAME)`."""


@lru_cache(1 << 12)
def names_in(code: CodeType) -> UsedNames:
    names = UsedNames()
    for inner in nested_code(code):
        steps = [step for step in dis.get_instructions(inner) if step.opname != "EXTENDED_ARG"]
        names.reads += _reads(steps)
        names.imports += _imports(steps)
        _add_lookups(names, steps)
        names.assigned |= {step.argval for step in steps if step.opname in ("STORE_GLOBAL", "STORE_DEREF")}
        names.words.update(inner.co_names)
        names.strings |= {constant for constant in inner.co_consts if type(constant) is str}
    return names


def _reads(steps: list[dis.Instruction]) -> Iterator[DottedName]:
    in_class_body = set()
    for place, step in enumerate(steps):
        is_global = step.opname in (*_GLOBAL_LOADS, "DELETE_GLOBAL")
        if step.opname == "STORE_NAME":
            in_class_body.add(step.argval)
        elif is_global or step.opname in _CELL_LOADS or "LOAD_FAST" in step.opname:
            *others, last = variables_of(step)
            if step.opname.startswith("LOAD"):
                yield from (DottedName(name, (), False) for name in others)
            following = (steps[later] for later in range(place + 1, len(steps)))
            lookups = takewhile(lambda later: later.opname in _ATTRIBUTE_LOADS, following)
            yield DottedName(last, tuple(x.argval for x in lookups), is_global and last not in in_class_body)


def _imports(steps: list[dis.Instruction]) -> Iterator[Import]:
    for place, step in enumerate(steps):
        if step.opname == "IMPORT_NAME":
            level, items = steps[place - 2].argval, steps[place - 1].argval
            binds_top = steps[place + 1].opname != "IMPORT_FROM"
            stores = (later for later in steps[place:] if later.opname.startswith("STORE_"))
            for item, store in zip(items or [None], stores, strict=False):
                is_local = store.opname.startswith(("STORE_FAST", "STORE_DEREF"))
                yield Import("." * level + step.argval, item, binds_top, variables_of(store)[0], is_local)


def _add_lookups(names: UsedNames, steps: list[dis.Instruction]) -> None:
    steps = [step for step in steps if step.opname != "PUSH_NULL"]
    for function, argument, package in zip(steps, steps[1:], steps[2:], strict=False):
        if function.argval not in IMPORT_FUNCTIONS:
            continue
        if argument.opname in (*_GLOBAL_LOADS, *_CELL_LOADS):
            names.looked_up_by.append(argument.argval)
        elif argument.opname == "LOAD_CONST":
            module = str(argument.argval)
            if package.opname == "LOAD_CONST" and type(package.argval) is str:
                with suppress(ImportError):  # The function will hear of that when it makes the call.
                    module = resolve_name(module, package.argval)
            names.looked_up.append(module)


def variables_of(step: dis.Instruction) -> tuple[str, ...]:
    """From Python 3.13 on, one instruction may serve two local variables."""
    return step.argval if isinstance(step.argval, tuple) else (step.argval,)
