"""Tells what a helper's functions keep for themselves from what the analyst has set.

A trial call leaves memos, flags and work arrays behind. The workers' functions must make their own, since a
flag may stand for a set-up that no pickle holds. So a difference from a fresh import is a memo if the
functions can have made it. In doubt it is a setting, since one too many still gives the analyst's answer.
"""

import ast
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from functools import cached_property
from types import FunctionType
from typing import Any

import numpy as np

from tailrace.executor import sharing
from tailrace.executor.namespaces import names_in
from tailrace.executor.variables import COMPARED_BYTES, UNSET, FirstArray, Path, Variable, cell_of, part_of
from tailrace.graph.rules.own_code.reach import Reach, travels_by_name
from tailrace.graph.rules.own_code.writes import (
    ANY_STEP,
    CONSTRUCTORS,
    UNKNOWN,
    Constant,
    New,
    Write,
    Writes,
    definitions_of,
    is_a_librarys,
)

_IMPLICIT = "__call__", "__getitem__", "__missing__", "__enter__", "__exit__"
"""The methods that code calls without their names."""


class Memos:
    def __init__(self, reach: Reach, are_sent: bool = False) -> None:
        """With `are_sent`, only flags count. A set-up that runs again does no harm."""
        self._functions = reach.functions if reach.variables else set()
        self._called = _called(self._functions, reach.bound)
        writes = _writes_of(self._called, reach) if reach.variables else []
        writes = [each for each in writes if not are_sent or _is_named_flag(each)]
        self._arrays: dict[int, list[Write]] = defaultdict(list)
        """By the `id` of the array that owns the memory."""
        self._values: dict[tuple[int, str], list[Any]] = {}
        """By a holder's `id` and a step: what the functions may store there."""
        self._flags: set[str | None] = set()
        """The steps under which True is a memo, whatever holds it."""
        self._note(writes)
        # A function that has stored another argument than the helper gives it was called by the analyst.
        analysts = {
            each.function
            for each in writes
            if each.is_argument
            and each.is_unconditional
            and each.is_by_name
            and each.step
            and not self._may_store(each.holder, each.step, part_of(each.holder, each.step))
        }
        writes = [each for each in writes if each.function not in analysts]
        stored = [part_of(each.holder, each.step) if each.step else each.holder for each in writes]
        stuck = {
            key for key, each in {id(each): each for each in stored}.items() if not sharing.can_be_sent(each)
        }
        # A library's handle is of no use elsewhere either. One that is stored by name is a memo anyway.
        stuck |= {
            id(value)
            for each, value in zip(writes, stored, strict=True)
            if reach.has_compiled_code and not each.is_by_name and sharing.has_address(value)
        }
        # What cannot be pickled stays behind, and so must all that its function may use as a flag.
        set_ups = {each.function for each, value in zip(writes, stored, strict=True) if id(value) in stuck}
        self.can_be_sent = not stuck
        self._flags = {
            _step_of(flag) for each in set_ups for text in definitions_of(each) for flag in text.flags
        }
        self._note(_without_options(writes, set_ups, self.is_read))
        for item in reach.objects:
            members = (pair for kind in type(item).__mro__ for pair in vars(kind).items())
            for name in (name for name, member in members if type(member) is cached_property):
                self._values[id(item), f".{name}"] = [UNKNOWN]

    def _note(self, writes: Iterable[Write]) -> None:
        self._arrays.clear()
        self._values.clear()
        for each in writes:
            if issubclass(type(each.holder), np.ndarray):
                self._arrays[id(sharing.base_of(each.holder))].append(each)
            else:
                self._values.setdefault(_key(each.holder, each.step), []).extend(each.values)

    def is_memo(self, variable: Variable) -> bool:
        """Whether all of it is, whatever an import makes of it."""
        value = variable.get()
        if issubclass(type(value), np.ndarray) and value.nbytes > COMPARED_BYTES:
            writes = self._writes_to(value)
            if any(each.is_by_name and not each.builds_on_old for each in writes):
                return True
        return self._may_store(*variable.place(), value) or self._may_store(value, ANY_STEP, UNKNOWN)

    def among(
        self, paths: Iterable[Path], met: Mapping[Path, list[Any]], arrays: Mapping[Path, FirstArray] | None
    ) -> set[Path]:
        """Those of a variable's paths that lead to memos. See `fingerprint` and `Imported` for the rest."""

        def is_inside_memo(path: Path, length: int) -> bool:
            holders = met.get(start := path[:length], [])
            for holder in holders:
                if issubclass(type(holder), np.ndarray):
                    is_known = arrays is not None and holder is holders[0] and type(holder) is np.ndarray
                    if self._is_work_array(holder, (arrays or {}).get(start, UNSET) if is_known else None):
                        return True
                elif length < len(path) and holder is holders[0] and issubclass(type(holder), dict):
                    if self._may_store(holder, path[length], part_of(holder, path[length])):
                        return True
                elif (id(holder), ANY_STEP) in self._values or (
                    length < len(path)
                    and self._may_store(holder, path[length], part_of(holder, path[length]))
                ):
                    return True
            return False

        if not (self._values or self._arrays or self._flags):
            return set()
        return {path for path in paths if any(is_inside_memo(path, n) for n in range(len(path) + 1))}

    def is_read(self, step: str) -> bool:
        """Whether any function looks at an attribute or a key of this name, other than to update it."""
        return step[:1] in (ANY_STEP, "#") or step[1:] in self._read_names

    def is_stored(self, step: str) -> bool:
        """Whether any function stores something under this name, in an object that may outlive the call."""
        texts = (text for each in self._called for text in definitions_of(each))
        targets = (each.target for text in texts for each in text.changes if each.target not in text.scratch)
        return step in map(_step_of, targets)

    @cached_property
    def _read_names(self) -> set[Any]:
        found: set[Any] = set()
        for function in self._called:
            if not (definitions := definitions_of(function)):
                found |= {*names_in(function.__code__), *map(str, function.__code__.co_consts)}
            for each in definitions:
                others = [node for node in each.nodes if node not in each.in_targets]
                found |= {node.attr for node in others if isinstance(node, ast.Attribute)}
                found |= {node.value for node in others if isinstance(node, ast.Constant)}
        return found

    def _may_store(self, holder: Any, step: str, value: Any) -> bool:
        keys = {_key(holder, step), (id(holder), ANY_STEP)}
        stored = (each for key in keys for each in self._values.get(key, ()))
        return (value is True and step in self._flags) or any(self._may_be(each, value) for each in stored)

    def _may_be(self, stored: Any, value: Any) -> bool:
        if type(stored) is Constant:
            return type(value) is type(stored.value) and bool(value == stored.value)
        if type(stored) is New and type(value) is stored.kind and not is_a_librarys(value):  # A singleton.
            return all(self._may_have(value, *each) for each in getattr(value, "__dict__", {}).items())
        return value is not UNKNOWN or stored is UNKNOWN

    def _may_have(self, item: Any, name: str, value: Any) -> bool:
        """Whether the functions and its class can have given a new object this attribute."""
        given = [
            change.value
            for function in self._functions
            for definition in definitions_of(function)
            for change in definition.changes
            if isinstance(change.target, ast.Attribute) and change.target.attr == name
        ]
        if type(default := vars(type(item)).get(name)) in (bool, int, float, str):
            given.append(ast.Constant(default))
        return not given or any(
            not isinstance(each, ast.Constant) or self._may_be(Constant(each.value), value) for each in given
        )

    def _writes_to(self, array: Any) -> list[Write]:
        writes = self._arrays.get(id(sharing.base_of(array)), ())
        return [each for each in writes if np.shares_memory(each.holder, array)]

    def _is_work_array(self, array: Any, first: Any) -> bool:
        """Whether all its changes lie where the functions write. `first` is None if no import tells them."""
        if not (writes := self._writes_to(array)) or first is UNSET:
            return False
        if first is None:
            return any(each.is_by_name for each in writes)
        if (first.shape, first.dtype) != (array.shape, str(array.dtype)):
            return False
        writes = [each for each in writes if _fills(each, first, array)]
        views = [each.holder for each in writes]
        if not first.content or any(
            each.nbytes > COMPARED_BYTES or each.dtype != array.dtype for each in views
        ):
            return bool(views)
        now, before = (np.frombuffer(each, f"V{array.itemsize}") for each in (array.tobytes(), first.content))
        written = np.concatenate([np.empty(0, int), *map(_addresses, views)])
        return bool(np.isin(_addresses(array)[now != before], written).all())


def _fills(write: Write, first: FirstArray, array: Any) -> bool:
    """Weights may be scaled or masked in place too, but only a work array or a sum begins as zeros."""
    if write.is_by_name:
        return first.is_zero or not write.builds_on_old
    if write.builds_on_old or not write.is_sure:
        return False
    if write.is_exact:
        return bool(first.content) or (first.is_zero and 2 * write.holder.size > array.size)
    return first.is_zero and write.is_in_loop


def _addresses(array: Any) -> Any:
    offsets = (np.arange(length) * stride for length, stride in zip(array.shape, array.strides, strict=True))
    return np.ravel(sum(np.ix_(*offsets), array.ctypes.data))


def _key(holder: Any, step: str) -> tuple[int, str]:
    """Several functions may share a variable of a closure."""
    return (id(cell), ".") if (cell := cell_of(holder, step)) else (id(holder), step)


def _step_of(node: ast.AST) -> str | None:
    """The last one, as in a `Path`."""
    match node:
        case ast.Attribute(_, name):
            return f".{name}"
        case ast.Subscript(_, ast.Constant(str(key))):
            return f"[{key}"
    return None


def _is_named_flag(write: Write) -> bool:
    is_constant = all(type(each) is Constant for each in write.values)
    return write.is_by_name and bool(write.step) and is_constant


def _without_options(
    writes: list[Write], set_ups: set[FunctionType], is_read: Callable[[str], bool]
) -> list[Write]:
    """Leaves out those that may fill in an option which the analyst has set, as `complete(OPTIONS)` does."""

    def is_own(write: Write) -> bool:
        if write.is_by_name or issubclass(type(write.holder), np.ndarray) or write.function in set_ups:
            return True
        is_plain = all(type(each) is Constant for each in write.values) or not is_read(write.step)
        return write.is_flag or (write.is_unconditional and is_plain) or (write.is_sure and write.adds_up)

    return [*filter(is_own, writes)]


def _writes_of(called: set[FunctionType], reach: Reach) -> list[Write]:
    """A setter counts only if a helper calls it, as in `if n != N: prepare(n)`."""
    writes, setters = Writes(), []
    for function in called | {each for each in reach.functions if each.__name__ in CONSTRUCTORS}:
        if all(each.is_setter for each in definitions_of(function)):
            setters.append(function)
        else:
            owners = _owners(function, reach) if function in called else {}
            writes.follow(
                function, owners, owns_self=any(each.keeps_state for each in definitions_of(function))
            )
    named = set().union(*(names_in(each.__code__) for each in called if travels_by_name(each)))
    for function in {each for each in setters if _own_name(each) in named} & called - writes.followed:
        writes.follow(function, {})
    return writes.found


def _owners(function: FunctionType, reach: Reach) -> dict[str, list[Any]]:
    """All that a method may be called on."""
    home = function.__module__, function.__qualname__.rpartition(".")[0]
    kinds = [
        kind
        for kind in reach.classes
        if any((each.__module__, each.__qualname__) == home for each in kind.__mro__)
    ]
    objects = [each for each in reach.objects if type(each) in kinds] if kinds else []
    return {"self": [*map(New, kinds), *objects], "cls": [*kinds]} if kinds else {}


def _called(functions: set[FunctionType], bound: set[str]) -> set[FunctionType]:
    """Without the constructors, the methods that nothing calls, and what only those call.

    What they write is no memo: `self.options = load()` is just how an object gets its settings.
    """
    uses = {each: names_in(each.__code__) - {each.__name__} for each in functions}
    named, wanted = set().union(*uses.values()), {*_IMPLICIT, *bound}
    called = {each for each in functions if "." not in _own_name(each) and each.__name__ not in named}
    while True:
        wanted = wanted.union(*(uses[each] for each in called)) - CONSTRUCTORS
        if not (more := {each for each in functions if each.__name__ in wanted} - called):
            return called
        called |= more


def _own_name(function: FunctionType) -> str:
    """A method's includes its class, and a local function's leaves out the function around it."""
    return function.__qualname__.rpartition("<locals>.")[2]
