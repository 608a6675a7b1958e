"""Digests of what the function of a `map` or a `scan` has made of its arguments.

Such a function is called on the line that names it, and a transcript has to call it again for other blocks.
It may then find another environment, another file or other random numbers. So it is first called again for
the blocks that it had, and must build the same tasks. No digest is stored beyond the job's run.
"""

import dis
import hashlib
import marshal
import secrets
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from itertools import pairwise
from operator import itemgetter
from threading import RLock
from types import CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple

import numpy as np

from tailrace.campaign.identity import work_arrays
from tailrace.campaign.identity.digests import COMPUTED_BYTES, Digests, digest
from tailrace.executor import nested
from tailrace.executor.copies import singletons
from tailrace.executor.copies.ownership import is_library, is_own, marks_of
from tailrace.executor.copies.variables import dotted_names
from tailrace.executor.namespaces import closure_of, nested_code
from tailrace.graph import VirtualArray
from tailrace.graph.dask import scans, tracing
from tailrace.graph.ir.expressions import Expression

CALLING_AT_ONCE = {"map", "scan"}
"""The public calls that run the analyst's function themselves."""
LONG_CONTAINER = 200
_RECORDS = (dict, list, defaultdict, Counter)
"""Storing an item in one of these runs none of the analyst's code."""
_ZEROING_LOCK = RLock()
"""Work arrays are zeroed by a change to NumPy's module, which all threads share."""


class Meaning(NamedTuple):
    digest: str
    orders: list[list[str]]
    """The keys of each dict in the result. If they come from a set, each process has its own order."""
    state_orders: list[list[str]]
    """The same for a scan's initial state, if a function has made that."""

    def in_order(self, call: "partial[VirtualArray]") -> VirtualArray:
        """Makes the call. Its dicts get their first order, by which states and lags are numbered."""
        with scans.initials_shown_to(partial(_put_in_order, self.state_orders)):
            result = call()
        _put_in_order(self.orders, _step_of(result))
        return result


def _orders_in(value: Any) -> list[list[str]]:
    return [[*map(repr, items)] for items in _dicts_in(value)]


def _put_in_order(orders: list[list[str]], value: Any) -> None:
    for items, order in zip(_dicts_in(value), orders, strict=False):
        keys = {repr(key): key for key in items}
        for key in map(keys.get, order) if keys.keys() == set(order) else ():
            items[key] = items.pop(key)


def _dicts_in(value: Any) -> list[dict[Any, Any]]:
    items = nested.children(value) or {}
    inner = [found for key in sorted(items, key=nested.steady_repr) for found in _dicts_in(items[key])]
    return [value, *inner] if type(value) is dict else inner


class TaskDigests(Digests):
    """Code counts by its name, since the transcript has a copy of it. Only its variables can have changed."""

    has_functions = True

    def __init__(self, places: dict[int, int]) -> None:
        super().__init__({})
        self._places = places
        self.code: list[FunctionType | ModuleType | type] = []
        """All that it has met."""

    def parts(self, value: Any) -> Iterable[Any]:
        if isinstance(value, FunctionType | ModuleType | type):
            self.code.append(value)
        match value:
            case Expression():
                return "argument", self._places.setdefault(id(value), len(self._places))
            case ModuleType() | type():
                return "named", value.__name__
            case FunctionType():
                # A worker may have another release of a library, whose functions lie on other lines.
                line = 0 if is_library(value.__code__.co_filename) else value.__code__.co_firstlineno
                return "function", value.__code__.co_qualname, line, *_variables(value)
            case partial(func=partial() as inner):  # Python joins the two only until the inner is inspected.
                joined = partial(inner.func, *inner.args, *value.args, **(inner.keywords | value.keywords))
                return self.parts(joined)
            case CodeType():
                return "code", value.co_qualname
        # Each process has its own environment and global generators, which tasks may use as they run.
        return ("named", name) if (name := singletons.name_of(value)) else super().parts(value)


class _LocalDigests(TaskDigests):
    """These serve within one process, and load or compute nothing."""

    def parts(self, value: Any) -> Iterable[Any]:
        is_uncopied = isinstance(value, FunctionType) and marks_of(str(value.__module__))
        if is_uncopied or may_be_unloaded(value) or isinstance(value, VirtualArray):
            return "object", id(value)
        return plain_parts(value) or super().parts(value)


def plain_parts(value: Any) -> tuple[str, ...]:
    """A quick digest of a long container of plain data, for use within one process. Empty for all else."""
    if type(value) in (dict, list, tuple) and len(value) > LONG_CONTAINER:
        with suppress(ValueError):  # It holds more than plain data.
            # This version of the format does not show which parts are the same object.
            return "plain", hashlib.sha256(marshal.dumps(value, 2)).hexdigest()
    return ()


def may_be_unloaded(value: Any) -> bool:
    is_large = isinstance(value, np.ndarray) and value.nbytes > COMPUTED_BYTES
    return is_large or str(type(value).__module__).partition(".")[0] in ("dask", "xarray", "zarr")


def _members_behind(values: Any) -> dict[tuple[Any, str], tuple[str, Any]]:
    """The variables of copied modules and classes that the values reach: a digest and the value of each."""
    digests, members = _LocalDigests({}), {}
    with suppress(Exception):  # Digesting runs the analyst's code. What is missing counts as changed.
        digests.of(values)
    for code in digests.code:  # The list grows as more is met.
        for owner, name in _members_of(code):
            value, found = vars(owner)[name], secrets.token_hex()
            with suppress(Exception):
                found = digests.of(value)
            members[owner, name] = found, value
    return members


def _members_of(code: FunctionType | ModuleType | type) -> Iterator[tuple[Any, str]]:
    """The variables of a class or a function, and those that it names in modules, with their owners."""
    if isinstance(code, type):
        for base in code.__mro__:
            if is_own(sys.modules.get(str(base.__module__))):
                yield from _all_members(base)
    elif isinstance(code, FunctionType) and not is_library(code.__code__.co_filename):
        yield from _all_members(code)
        for owner, names in dotted_names(code):
            for name in names:
                if not (is_own(owner) and name in vars(owner)):
                    break
                yield owner, name
                owner = vars(owner)[name]
            if is_own(owner):  # The function may take anything from it.
                yield from _all_members(owner)


def _all_members(owner: Any) -> list[tuple[Any, str]]:
    return [(owner, name) for name in vars(owner) if not name.startswith("__")]


def _variables(function: FunctionType) -> list[Any]:
    if is_library(function.__code__.co_filename):
        return [closure_of(function)] if "<locals>" in function.__qualname__ else []
    instructions = [found for code in nested_code(function.__code__) for found in dis.get_instructions(code)]
    names = {found.argval for found in instructions if found.opname in ("LOAD_GLOBAL", "LOAD_NAME")}
    used = sorted(name for name in names & function.__globals__.keys() if not name.startswith("__"))
    values = {name: function.__globals__[name] for name in used}
    unread = _only_added_to(instructions)
    counted = [
        {name: value for name, value in own.items() if not (name in unread and type(value) in _RECORDS)}
        for own in (closure_of(function), values)
    ]
    return [*counted, function.__defaults__, function.__kwdefaults__]


def _only_added_to(instructions: list[dis.Instruction]) -> set[str]:
    """The variables in which the code only stores or adds up items, such as its running times.

    If any other function of the tasks reads the same object, it counts there.
    """

    def start_of(found: dis.Instruction) -> tuple[int | None, int | None]:
        return (found.positions.lineno, found.positions.col_offset) if found.positions else (None, None)

    stores = {start_of(found) for found in instructions if found.opname == "STORE_SUBSCR"}
    loads = [
        (found.argval, start_of(found), after.argval if after.opname in ("LOAD_ATTR", "LOAD_METHOD") else "")
        for found, after in pairwise(instructions)
        if found.opname in ("LOAD_GLOBAL", "LOAD_NAME", "LOAD_DEREF")
    ]
    stored = {(name, *start) for name, start, _ in loads if start in stores and None not in start}
    lines = {(name, line) for name, line, _ in stored}
    read = {
        name
        for name, (line, column), method in loads
        if (name, line, column) not in stored and method != "append"
        if not (method == "get" and (name, line) in lines)
    }
    return {name for name, _, _ in loads} - read


def call_and_digest(
    call: "partial[VirtualArray]", inputs: Sequence[VirtualArray], first: Meaning | None = None
) -> tuple[Any, Meaning]:
    """Makes a call of `map` or `scan` on these virtual arrays. Returns its result, and what that means.

    `first` is what the same call has meant at first, if it is being repeated.
    """
    arguments = nested.split([*map(_step_of, inputs)], Expression)[1]
    found, state_orders = [], list[list[str]]()
    code: list[Any] = []

    def add(value: Any) -> None:
        places = {id(argument): place for place, argument in enumerate(arguments)}
        digests = TaskDigests(places)
        try:
            found.append(digests.of(value))
        except Exception:  # Digesting runs the analyst's code, which must not make the call fail.
            found.append(secrets.token_hex())  # What is unknown equals nothing else.
        code.extend(digests.code)

    before = _members_behind((call.args, call.keywords))
    noting_orders = scans.initials_shown_to(lambda state: state_orders.extend(_orders_in(state)))
    with _ZEROING_LOCK, work_arrays.zeroed(), tracing.outlined_to(add), noting_orders:
        result = first.in_order(call) if first else call()
    # The copy vouches for the variables of modules and classes, unless the function has just set them.
    changed = [
        (owner.__name__, name, value)
        for (owner, name), (now, value) in _members_behind(code).items()
        if now != before.get((owner, name), ("",))[0]
    ]
    add(sorted(changed, key=itemgetter(0, 1)))
    add(nested.split(nested.with_sorted_keys(step := _step_of(result)), Expression)[0])
    return result, Meaning(digest(*found), _orders_in(step), state_orders)


def _step_of(array: VirtualArray) -> Any:
    """Particles have no step of a fixed shape, and give None."""
    try:
        return array.step
    except TypeError:
        return None
