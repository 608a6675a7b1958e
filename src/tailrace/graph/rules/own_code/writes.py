"""Follows the text of a function over the objects of this process, to find those that it writes to.

Nothing is run. An expression stands for a list of all the things that it may be.
"""

import ast
import inspect
import sys
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, MutableMapping, MutableSequence, MutableSet
from contextlib import suppress
from itertools import islice
from types import FunctionType, MemberDescriptorType, MethodType, ModuleType, SimpleNamespace
from typing import Any, NamedTuple

import numpy as np

from tailrace.executor.namespaces import closure_of
from tailrace.executor.variables import LONG_TABLE
from tailrace.graph.rules.own_code.module_texts import EACH, Change, Definition, text_of
from tailrace.graph.rules.own_code.reach import is_own

UNKNOWN: Any = object()
"""What the text does not tell, such as a step's data or the result of a sum."""
ANY_STEP = ""
CONSTRUCTORS = {"__init__", "__post_init__"}
MOST_CALLS = 2000
DEEPEST_CALL = 12
_VIEWS = {"flat", "ravel", "reshape", "squeeze", "swapaxes", "transpose", "view"}
_ATOMS = type(None), bool, int, float, complex, str


class Constant(NamedTuple):
    """A value that stands in the text."""

    value: Any


class New(NamedTuple):
    """An object that its class has made from no arguments."""

    kind: type


class _Within(NamedTuple):
    """Some view of an array."""

    array: Any


class Write(NamedTuple):
    holder: Any
    """For an array, the view that is written, as far as the text tells."""
    step: str
    """As in a `Path`."""
    values: list[Any]
    builds_on_old: bool
    adds_up: bool
    is_by_name: bool
    """Whether the function names the holder itself, and does not get it by an argument or a local name."""
    is_exact: bool
    """For an array, whether all of that view is written."""
    is_unconditional: bool
    is_flag: bool
    is_sure: bool
    """Whether the calls on the way to it are under no condition either."""
    is_in_loop: bool
    """Whether it stores a result at an index that runs through a range, as a kernel does."""
    is_argument: bool
    """Whether it stores one of the function's arguments."""
    function: Any


class Writes:
    def __init__(self) -> None:
        self.found: list[Write] = []
        self.followed: set[FunctionType] = set()
        self._results: dict[Any, list[Any]] = {}
        self._arguments: list[Any] = []
        """They are kept alive, so that nothing else takes their ids."""

    def follow(
        self,
        function: FunctionType,
        given: Mapping[str, list[Any]],
        depth: int = 0,
        owns_self: bool = False,
        is_sure: bool = True,
    ) -> list[Any]:
        """Returns its results. A parameter that is not `given` may be its default, or anything else."""
        names = (
            (name, *(repr(each) if type(each) is Constant else id(each) for each in values))
            for name, values in given.items()
        )
        key = function, owns_self, is_sure, *names
        is_too_far = depth > DEEPEST_CALL or (depth and len(self._results) > MOST_CALLS)
        if key not in self._results and not is_too_far:
            self._arguments.append(given)
            self._results[key] = [UNKNOWN]  # A recursive function meets this.
            self.followed.add(function)
            calls = [
                _Call(self, function, each, given, depth, owns_self, is_sure)
                for each in definitions_of(function)
            ]
            self._results[key] = [result for each in calls for result in each.results()] or [UNKNOWN]
        return self._results.get(key, [UNKNOWN])


def definitions_of(function: Any) -> list[Definition]:
    """Only a function of the analyst's own modules has any."""
    module = type(function) is FunctionType and sys.modules.get(function.__globals__.get("__name__", ""))
    if not module or module.__name__ == "__main__" or not is_own(module):
        return []
    return text_of(module.__name__).definitions_of(function.__code__)


class _Call:
    def __init__(
        self,
        writes: Writes,
        function: FunctionType,
        definition: Definition,
        given: Mapping[str, list[Any]],
        depth: int,
        owns_self: bool,
        is_sure: bool,
    ) -> None:
        self._is_sure = is_sure
        self._writes, self._function, self._definition, self._depth = writes, function, definition, depth
        self._closure, defaults = closure_of(function), _defaults_of(function)
        self._given = {name: [each, UNKNOWN] for name, each in defaults.items()} | dict(given)
        self._own_names = {
            name for name, each in defaults.items() if any(each is value for value in self._given[name])
        } | ({"self", "cls"} if owns_self else set())
        self._known: dict[ast.AST, list[Any]] = {}

    def results(self) -> list[Any]:
        """On the way it notes all that the function writes."""
        for change in self._definition.changes:
            self._note(change)
        for node in self._definition.nodes:
            if isinstance(node, ast.Call):
                self._values(node)
        return [each for result in self._definition.results for each in self._values(result)]

    def _note(self, change: Change) -> None:
        target, value, builds_on_old, is_inside, adds_up = change
        places, root = [*(self._insides(target) if is_inside else self._places(target))], target
        while isinstance(root, ast.Attribute | ast.Subscript | ast.Call):
            if isinstance(root, ast.Subscript) and (
                is_inside or root is not target
            ):  # It adds the key on the way.
                places += (each for each in self._places(root) if type(each[0]) is defaultdict)
            root = root.func if isinstance(root, ast.Call) else root.value
        is_by_name = isinstance(root, ast.Name) and (
            root.id in {*self._own_names, *self._closure} or root.id not in self._definition.bindings
        )
        builds_on_old |= not is_by_name and self._is_read_first(root, value)
        is_argument = isinstance(self._definition.bindings.get(getattr(value, "id", ""), [None])[0], ast.arg)
        names = (getattr(each, "id", "") for each in (ast.walk(value) if value else ()))
        is_computed = any(name in self._definition.bindings for name in names)
        is_unconditional = self._definition.conditional.isdisjoint([target, root])
        self._writes.found += [
            Write(
                holder.array if type(holder) is _Within else holder,
                step,
                self._values(value),
                builds_on_old,
                adds_up,
                is_by_name,
                is_exact=type(holder) is not _Within,
                is_unconditional=is_unconditional,
                is_flag=target in self._definition.flags,
                is_sure=is_unconditional and self._is_sure,
                is_in_loop=is_computed
                and isinstance(target, ast.Subscript)
                and any(map(self._is_counter, ast.walk(target.slice))),
                is_argument=is_argument,
                function=self._function,
            )
            for holder, step in places
            if _is_real(holder)
        ]

    def _is_read_first(self, root: ast.expr, value: ast.expr | None) -> bool:
        """Whether more than the size of what a local name holds is used before the write."""
        line = max(getattr(root, "lineno", 0), getattr(value, "end_lineno", None) or 0)
        uses, sizes = set[ast.AST](), set[ast.AST]()
        for node in self._definition.nodes:
            match node:
                case ast.Call(ast.Name("len"), [whole]) | ast.Attribute(whole, "shape" | "size" | "dtype"):
                    sizes.add(whole)
                case ast.Name(name) if name == getattr(root, "id", None) != "self" and node.lineno <= line:
                    uses.add(node)
        return bool(uses - sizes - self._definition.in_targets)

    def _is_counter(self, node: ast.AST) -> bool:
        match self._definition.bindings.get(getattr(node, "id", ""), [None])[0]:
            case ast.Subscript(ast.Call(function, ends)) if ast.unparse(function).endswith("range"):
                return not all(isinstance(each, ast.Constant) for each in ends)
        return False

    def _mangled(self, name: str) -> str:
        """Python puts the name of the class before a private attribute's."""
        kind = self._function.__qualname__.rpartition(".")[0].rpartition(".")[2].lstrip("_")
        return f"_{kind}{name}" if kind and name.startswith("__") and not name.endswith("__") else name

    def _insides(self, target: ast.expr) -> Iterator[tuple[Any, str]]:
        """Neither `np.add` nor `+=` on a tuple changes a container."""
        for each in self._values(target):
            if _is_array(each) or issubclass(type(each), MutableMapping | MutableSequence | MutableSet):
                yield each, ANY_STEP

    def _places(self, target: ast.expr) -> Iterator[tuple[Any, str]]:
        """The holders and steps that an assignment to the target changes."""
        match target:
            case ast.Name(name) if name in self._closure:
                yield self._function, f".<{name}>"
            case ast.Name(name) if name not in self._definition.bindings:
                yield sys.modules[self._function.__globals__["__name__"]], f".{name}"
            case ast.Attribute(whole, name):
                yield from ((each, f".{self._mangled(name)}") for each in self._values(whole))
            case ast.Subscript(whole, part):
                index = self._index(part)
                for each in self._values(whole):
                    if _is_array(each):
                        yield _view(each, index), ANY_STEP
                    else:
                        yield each, f"[{index}" if type(index) is str else ANY_STEP

    def _values(self, node: ast.AST | None) -> list[Any]:
        if node is None:
            return [UNKNOWN]
        if node not in self._known:
            self._known[node] = [UNKNOWN]  # A name whose value refers to itself meets this.
            self._known[node] = [*{id(each): each for each in self._work_out(node)}.values()] or [UNKNOWN]
        return self._known[node]

    def _work_out(self, node: ast.AST) -> Iterable[Any]:
        match node:
            case ast.Constant(value):
                return [Constant(value)]
            case ast.UnaryOp(ast.USub(), ast.Constant(int() | float() as value)):
                return [Constant(-value)]
            case ast.Name(name):
                return self._named(name)
            case ast.IfExp(_, one, other) | ast.BoolOp(_, [one, other]):  # It may never pick an object.
                values = *self._values(one), *self._values(other)
                return [UNKNOWN if _is_real(each) else each for each in values]
            case ast.Attribute(whole, name):
                return [
                    part
                    for each in self._values(whole)
                    for part in self._attribute(each, self._mangled(name))
                ]
            case ast.Subscript(whole, index):
                holders = [each for each in self._values(whole) if not self._may_copy(each, node)]
                return [part for each in holders for part in _items(each, self._index(index))]
            case ast.Call():
                return self._called(node)
        return []

    def _may_copy(self, holder: Any, node: ast.Subscript) -> bool:
        """Whether the index may take a number or a copy from an array, and not a view."""
        if not _is_array(holder) or node in self._definition.in_targets:
            return False
        indices = node.slice.elts if isinstance(node.slice, ast.Tuple) else [node.slice]
        numbers = [each for each in indices if not isinstance(each, ast.Slice)]
        if any(self._index(each) is UNKNOWN and each is not EACH for each in numbers):
            return True
        return bool(len(numbers) >= (1 if type(holder) is _Within else holder.ndim))

    def _named(self, name: str) -> list[Any]:
        if name in self._closure or (bindings := self._definition.bindings.get(name)) is None:
            return [self._closure.get(name, self._function.__globals__.get(name, UNKNOWN))]
        if len(bindings) > 1:  # After `a = a.copy()`, a write to `a` leaves the argument alone.
            return []
        values = self._given.get(name, []) if isinstance(bindings[0], ast.arg) else self._values(bindings[0])
        is_updated = name in self._definition.updated
        return [UNKNOWN if is_updated and type(each) is Constant else each for each in values]

    def _index(self, node: ast.expr | None) -> Any:
        match node:
            case None:
                return None
            case ast.Slice(start, stop, step):
                ends = [*map(self._index, (start, stop, step))]
                return UNKNOWN if UNKNOWN in ends else slice(*ends)
            case ast.Tuple(items):
                return UNKNOWN if UNKNOWN in (indices := tuple(map(self._index, items))) else indices
        values = self._values(node)
        return values[0].value if len(values) == 1 and type(values[0]) is Constant else UNKNOWN

    def _attribute(self, holder: Any, name: str) -> list[Any]:
        if holder is UNKNOWN or type(holder) is Constant:
            return [UNKNOWN]
        is_class = issubclass(type(holder), type)
        kind = holder.kind if type(holder) is New else holder if is_class else type(holder)
        if name == "__class__":
            return [kind]
        if _is_array(holder):
            if type(holder) is np.ndarray and name in ("T", "real", "imag"):
                return [getattr(holder, name)]
            return [_view(holder, UNKNOWN) if name in (*_VIEWS, "T", "real", "imag") else UNKNOWN]
        found = inspect.getattr_static(kind if type(holder) is New else holder, name, UNKNOWN)
        if type(found) is staticmethod:
            return [found.__func__]
        if type(found) is classmethod:
            return [MethodType(found.__func__, kind)]
        if is_class or found is not inspect.getattr_static(kind, name, None):
            return [found]
        if type(found) is property and type(found.fget) is FunctionType:
            return self._result_of(found.fget, [[holder]], {})
        if type(found) is MemberDescriptorType:
            return [getattr(holder, name, UNKNOWN)]
        return [MethodType(found, holder) if type(found) is FunctionType else found]

    def _called(self, call: ast.Call) -> Iterator[Any]:
        match call:
            case ast.Call(ast.Name("type"), [whole]):
                yield from (
                    kind for each in self._values(whole) for kind in self._attribute(each, "__class__")
                )
                return
            case ast.Call(ast.Attribute(whole, "get" | "setdefault" | "values"), keys):
                if tables := [each for each in self._values(whole) if issubclass(type(each), dict)]:
                    index = self._index(keys[0]) if keys else UNKNOWN
                    items = [item for each in tables for item in _items(each, index)]
                    yield from [*items, UNKNOWN] if keys else [items]
                    return
        starred = [isinstance(each, ast.Starred) for each in call.args]
        arguments = [*map(self._values, call.args[: [*starred, True].index(True)])]
        keywords = {each.arg: self._values(each.value) for each in call.keywords if each.arg}
        is_open = any(starred) or len(keywords) < len(call.keywords)
        for callee in self._values(call.func):
            if type(callee) is _Within:
                yield callee
            elif issubclass(type(callee), type):
                yield UNKNOWN if call.args or call.keywords else New(callee)
            elif definitions_of(_unwrapped(callee)[0]):
                yield from self._result_of(
                    callee, arguments, keywords, is_open, call not in self._definition.conditional
                )
            else:
                inputs = call.args[: callee.nin if type(callee) is np.ufunc else None]
                named = [each.value for each in call.keywords if each.arg in ("out", "output")]
                for output in (
                    each for x in (*call.args[len(inputs) :], *named) for each in getattr(x, "elts", [x])
                ):
                    self._note(
                        Change(output, None, ast.dump(output) in map(ast.dump, inputs), is_inside=True)
                    )
                yield UNKNOWN

    def _result_of(
        self,
        callee: Any,
        arguments: list[list[Any]],
        keywords: dict[str, list[Any]],
        is_open: bool = False,
        is_sure: bool = True,
    ) -> list[Any]:
        """With `is_open` the call may have more arguments."""
        callee, bound = _unwrapped(callee)
        arguments = [*([each] for each in bound), *arguments]
        if not definitions_of(callee) or self._function.__name__ in CONSTRUCTORS:
            return [UNKNOWN]
        code, defaults = callee.__code__, {} if is_open else _defaults_of(callee)
        given = {name: [Constant(each) if np.isscalar(each) else each] for name, each in defaults.items()}
        given |= dict(zip(code.co_varnames[: code.co_argcount], arguments, strict=False)) | keywords
        return self._writes.follow(callee, given, self._depth + 1, is_sure=is_sure and self._is_sure)


def _unwrapped(callee: Any) -> tuple[Any, list[Any]]:
    """The function that a call runs, and the object that it is bound to, if any."""
    method, bound = inspect.getattr_static(type(callee), "__call__", None), []
    if type(callee) is MethodType:
        callee, bound = callee.__func__, [callee.__self__]
    elif definitions_of(method):
        callee, bound = method, [callee]
    return inspect.getattr_static(
        callee, "__wrapped__", callee
    ), bound  # A decorator passes its arguments on.


def _defaults_of(function: FunctionType) -> dict[str, Any]:
    names = reversed(function.__code__.co_varnames[: function.__code__.co_argcount])
    positional = zip(names, reversed(function.__defaults__ or ()), strict=False)
    return dict(positional) | (function.__kwdefaults__ or {})


def _is_array(item: Any) -> bool:
    return issubclass(type(item), np.ndarray | _Within)


def _is_real(item: Any) -> bool:
    """Whether it is an object of this process that can change."""
    return item is not UNKNOWN and type(item) not in (Constant, New, *_ATOMS)


def is_a_librarys(item: Any) -> bool:
    """Whether its class is, and so nothing tells what its attributes mean."""
    if type(item) in (SimpleNamespace, FunctionType) or issubclass(type(item), type | ModuleType):
        return False
    home = sys.modules.get(type(item).__module__)
    return home is not None and not is_own(home)


def _view(array: Any, index: Any) -> Any:
    if type(array) is _Within:
        return array
    with suppress(IndexError, TypeError, ValueError):  # An unknown index raises too.
        indices = index if type(index) is tuple else (index,)
        return np.asarray(array)[index if type(index) is str or ... in indices else (*indices, ...)]
    return _Within(array)


def _items(holder: Any, index: Any) -> list[Any]:
    if _is_array(holder):
        return [_view(holder, index)]
    if not issubclass(type(holder), dict | list | tuple) or not _is_real(holder):
        return [UNKNOWN]
    if index is UNKNOWN or type(index) is slice:
        items = dict.values(holder) if isinstance(holder, dict) else holder
        return [UNKNOWN, *filter(_is_real, islice(items, LONG_TABLE))]
    with suppress(LookupError, TypeError):
        return [dict.get(holder, index, UNKNOWN) if isinstance(holder, dict) else holder[index]]
    return [UNKNOWN]
