"""What the text of a module tells about its variables: which are constants, and where they are written."""

import ast
import inspect
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import suppress
from functools import cached_property
from types import CodeType, ModuleType
from typing import Any, NamedTuple, TypeAlias

from tailrace.executor.variables import Path

_GROWING = {"add", "append", "appendleft", "extend", "insert", "pop", "popitem", "remove", "setdefault"}
"""The methods whose outcome depends on what a container held before."""
_ADDING = {"add", "append", "appendleft", "extend"}
_CHANGING = {*_GROWING, "clear", "discard", "fill", "update"}
_ARITHMETIC = ast.Constant, ast.BinOp, ast.UnaryOp, ast.operator, ast.unaryop
EACH = ast.Name("")
"""The index of a loop's variable among the items that it goes through."""
_Function: TypeAlias = ast.FunctionDef | ast.AsyncFunctionDef | ast.Lambda


class Change(NamedTuple):
    target: ast.expr
    value: ast.expr | None = None
    """None if the text does not have it."""
    builds_on_old: bool = False
    is_inside: bool = False
    """Whether what the target holds is changed. Otherwise it is replaced."""
    adds_up: bool = False
    """Whether it counts, sums or logs."""


class Definition:
    """The text of one function, together with the functions inside it."""

    def __init__(self, function: _Function) -> None:
        self.nodes, self._parameters = list(ast.walk(function)), function.args
        self.changes = list(_changes(self.nodes))
        self.results = [each.value for each in self.nodes if isinstance(each, ast.Return) and each.value]
        if isinstance(function, ast.Lambda):
            self.results = [function.body]
        self.first_line = min(each.lineno for each in (function, *getattr(function, "decorator_list", ())))
        outer = {name for each in self.nodes if isinstance(each, ast.Global) for name in each.names}
        self.bindings: dict[str, list[ast.AST | None]] = {}
        """By each local name: the parameter or the values that it is given."""
        self.updated: set[str] = set()
        """The names that an operator such as `+=` changes."""
        for node in self.nodes:
            if isinstance(node, ast.arg) and not (node.arg == "self" and "self" in self.bindings):
                self.bindings.setdefault(node.arg, []).append(node)
        for target, value, builds_on_old, is_inside, _ in self.changes:
            if isinstance(target, ast.Name) and target.id not in outer and not is_inside:
                if builds_on_old:
                    self.updated.add(target.id)
                else:
                    self.bindings.setdefault(target.id, []).append(value)
        self.conditional = {
            each for node in self.nodes for branch in _branches_of(node) for each in ast.walk(branch)
        }
        """The nodes that a call may never come to."""
        exits = [
            each.lineno
            for each in self.conditional
            if isinstance(each, ast.Return | ast.Continue | ast.Break)
        ]
        self.conditional |= {each for each in self.nodes if exits and getattr(each, "lineno", 0) > min(exits)}
        self.in_targets = {each for change in self.changes for each in ast.walk(change.target)}

    def may_have(self, kind: str, defaults: Any) -> bool:
        """Whether the text can have given it these `__defaults__` or `__kwdefaults__`."""
        given: dict[Any, Any] = dict(enumerate(self._parameters.defaults))
        if kind == "__kwdefaults__":
            pairs = zip(self._parameters.kwonlyargs, self._parameters.kw_defaults, strict=True)
            given = {name.arg: default for name, default in pairs if default}
        values = defaults if isinstance(defaults, dict) else dict(enumerate(defaults or ()))
        for key in given.keys() & values.keys():
            with suppress(ValueError, TypeError, ArithmeticError):  # It is no constant.
                if repr(_value_of(given[key])) != repr(values[key]):
                    return False
        return given.keys() == values.keys()

    @cached_property
    def flags(self) -> set[ast.expr]:
        """The targets that are set to True under a test of themselves, as in `if not state.ready`."""
        found = set()
        for branch in (each for each in self.nodes if isinstance(each, ast.If)):
            tested, inside = {*map(ast.unparse, ast.walk(branch.test))}, {*ast.walk(branch)}
            found |= {
                each.target
                for each in self.changes
                if each.target in inside and isinstance(each.value, ast.Constant) and each.value.value is True
                if ast.unparse(each.target) in tested
            }
        return found

    @cached_property
    def scratch(self) -> set[ast.expr]:
        """The items of the dicts that a call makes and hands to nobody, so that none of them outlives it."""
        made, items = set[ast.AST](), dict[ast.AST, ast.expr]()
        for node in self.nodes:
            match node:
                case ast.Assign([ast.Name() as name], ast.Dict() | ast.Call(ast.Name("dict"))):
                    made.add(name)
                case ast.Subscript(ast.Name() as name):
                    items[name] = node
        names = [each for each in self.nodes if isinstance(each, ast.Name)]
        private = {each.id for each in names if each in made} & self.bindings.keys()
        private -= {each.id for each in names if each not in made and each not in items}
        private -= {each.arg for each in self.nodes if isinstance(each, ast.arg)}
        if any(isinstance(each, _Function | ast.ClassDef | ast.Nonlocal) for each in self.nodes[1:]):
            return set()  # A closure may keep them.
        return {items[each] for each in names if each in items and each.id in private}

    @property
    def is_setter(self) -> bool:
        """Whether it only stores what it is given, and so is there for the analyst to call."""
        return not self.keeps_state and all(_path_of(each) == ("self",) for each in self.results)

    @cached_property
    def keeps_state(self) -> bool:
        """Whether it is given nothing, or looks at what it is about to write."""
        if not {each.arg for each in self.nodes if isinstance(each, ast.arg)} - {"self", "cls"}:
            return True
        reads = [
            (_path_of(each), each.lineno)
            for each in self.nodes
            if isinstance(each, ast.expr) and each not in self.in_targets
        ]
        for target, _, builds_on_old, *_ in self.changes:
            path = _path_of(target)
            variable = path[:2] if path[:1] in (("self",), ("cls",)) else path[:1]
            is_outer = len(variable) == 2 or (variable and variable[0] not in self.bindings)
            is_read_first = any(each == variable and at <= target.lineno for each, at in reads)
            if is_outer and (builds_on_old or is_read_first):
                return True
        return False


class ModuleText:
    def __init__(self, module: ModuleType) -> None:
        self.spec, self._tree = module.__spec__, ast.Module([], [])
        with suppress(OSError, SyntaxError, TypeError, ValueError):
            self._tree = ast.parse(inspect.getsource(module))
        self.imported = dict(self._imported())
        """The variables that imports make, each with its module, and its name there if it has one."""
        self.defaults: dict[Path, Any] = {}
        """The constants that `setdefault` gives to options."""
        self._functions: dict[str, list[_Function]] = defaultdict(list)
        self._definitions: dict[str, list[Definition]] = {}
        for node in ast.walk(self._tree):
            match node:
                case ast.FunctionDef() | ast.AsyncFunctionDef() | ast.Lambda():
                    self._functions[getattr(node, "name", "<lambda>")].append(node)
                case ast.Call(ast.Attribute(whole, "setdefault"), [ast.Constant(key), ast.Constant(default)]):
                    self.defaults[(*_path_of(whole), f"[{key!s}")] = default

    def definitions_of(self, code: CodeType) -> list[Definition]:
        """A line may hold several lambdas. In a file that has been edited since, all of that name count."""
        if (name := code.co_name) not in self._definitions:
            self._definitions[name] = [*map(Definition, self._functions[name])]
        named = self._definitions[name]
        return [each for each in named if each.first_line == code.co_firstlineno] or named

    @cached_property
    def literals(self) -> dict[str, Any]:
        """The variables that importing the module assigns just once, with a literal or a sum such as 5/3."""
        return dict(self._literals())

    @cached_property
    def addressed(self) -> set[str]:
        """The variables whose addresses the import takes, as by `TABLE.ctypes.data`."""
        statements = (
            each for each in self._tree.body if not isinstance(each, ast.FunctionDef | ast.ClassDef)
        )
        found = set()
        for node in (node for each in statements for node in ast.walk(each)):
            match node:
                case ast.Attribute(ast.Name(name), "ctypes") | ast.Call(
                    ast.Attribute(_, "from_buffer" | "as_ctypes"), [*_, ast.Name(name)]
                ):
                    found.add(name)
        return found

    @cached_property
    def uses(self) -> dict[str, set[str]]:
        """By each name that the module defines: the names and strings in its definition.

        A decorator may register a function, so that anything can call it. Those are under the empty name too.
        """
        found: dict[str, set[str]] = defaultdict(set)
        for node in ast.walk(self._tree):
            match node:
                case ast.FunctionDef(name) | ast.ClassDef(name):
                    names = [name, ""] if node.decorator_list and node in self._tree.body else [name]
                case ast.Assign(targets):
                    names = [path[0] for each in targets if (path := _path_of(each))]
                case ast.AnnAssign(ast.Name(name)) | ast.alias(_, str(name)):
                    names = [name]
                case _:
                    continue
            for name in names:
                found[name].update(_words_in(node))
        return dict(found)

    def _imported(self) -> Iterator[tuple[str, tuple[str, str]]]:
        for node in ast.walk(self._tree):
            match node:
                case ast.Import(names):
                    yield from ((each.asname, (each.name, "")) for each in names if each.asname)
                case ast.ImportFrom(str(module), names, 0):
                    yield from ((each.asname or each.name, (module, each.name)) for each in names)

    def _literals(self) -> Iterator[tuple[str, Any]]:
        stores: Counter[str] = Counter()
        for node in (
            node for each in self._tree.body if not self._is_setter(each) for node in ast.walk(each)
        ):
            match node:
                case ast.Name(name, ast.Store()) | ast.alias(name, None) | ast.alias(_, str(name)):
                    stores[name] += 1
        for statement in self._tree.body:
            match statement:
                case ast.Assign([ast.Name(name)], given) | ast.AnnAssign(
                    ast.Name(name), _, ast.expr() as given
                ):
                    with suppress(ValueError, TypeError, ArithmeticError):
                        if stores[name] == 1 and not stores["*"]:
                            yield name, _value_of(given)

    def _is_setter(self, statement: ast.stmt) -> bool:
        """Whether it defines a function that only stores its arguments, and that the module never calls."""
        return (
            isinstance(statement, ast.FunctionDef)
            and not statement.decorator_list
            and any(isinstance(each, ast.Global) for each in ast.walk(statement))
            and Definition(statement).is_setter
            and statement.name not in _words_in(self._tree)
        )


_TEXTS: dict[str, ModuleText] = {}


def text_of(name: str) -> ModuleText:
    """The text of a module that has been imported. It is read again if that is reloaded."""
    if name not in _TEXTS or _TEXTS[name].spec is not sys.modules[name].__spec__:
        _TEXTS[name] = ModuleText(sys.modules[name])
    return _TEXTS[name]


def _value_of(given: ast.expr) -> Any:
    if all(isinstance(each, _ARITHMETIC) for each in ast.walk(given)):
        return eval(compile(ast.Expression(given), "<constant>", "eval"))
    return ast.literal_eval(given)


def _words_in(whole: ast.AST) -> Iterator[str]:
    for node in ast.walk(whole):
        match node:
            case ast.Name(word) | ast.Attribute(_, word) | ast.alias(word) | ast.Constant(str(word)):
                yield word


def _changes(nodes: list[ast.AST]) -> Iterator[Change]:
    """The nodes are in the order of `ast.walk`, in which a statement comes before its targets."""
    given: dict[ast.AST, ast.expr | None] = {}
    updated: set[ast.AST] = set()
    for node in nodes:
        match node:
            case ast.Assign(targets, value):
                given |= (pair for each in targets for pair in _assigned(each, value))
            case ast.AnnAssign(target, _, value) | ast.NamedExpr(target, value):
                given[target] = value
            case ast.For(target, items) | ast.comprehension(target, items):
                given[target] = ast.Subscript(items, EACH)
            case ast.AugAssign(target):
                updated.add(target)
                yield Change(target, builds_on_old=True, is_inside=True)
            case ast.Name(ctx=ctx) | ast.Attribute(ctx=ctx) | ast.Subscript(ctx=ctx) if (
                type(ctx) is not ast.Load
            ):
                yield Change(node, given.get(node), node in updated, adds_up=node in updated)
            case ast.Call():
                yield from _changes_by(node)


def _branches_of(node: ast.AST) -> list[ast.AST]:
    match node:
        case ast.If(_, body, other) | ast.While(_, body, other):
            return [*body, *other]
        case ast.IfExp(_, one, another):
            return [one, another]
        case ast.BoolOp(_, [_, *later]):
            return [*later]
    return [node] if isinstance(node, ast.ExceptHandler | ast.match_case) else []


def _assigned(target: ast.expr, value: ast.expr) -> Iterator[tuple[ast.expr, ast.expr]]:
    match target, value:
        case ast.Tuple(targets), ast.Tuple(values) if len(targets) == len(values):
            yield from zip(targets, values, strict=True)
        case ast.Tuple(targets), _:
            yield from ((each, ast.Subscript(value, ast.Constant(n))) for n, each in enumerate(targets))
        case _, ast.BoolOp(ast.Or(), [old, new]) if ast.unparse(old) == ast.unparse(target):
            yield target, new
        case _:
            yield target, value


def _changes_by(call: ast.Call) -> Iterator[Change]:
    match call:
        case ast.Call(ast.Attribute(_, "copyto"), [target, *_]):
            yield Change(target, is_inside=True)
        case ast.Call(ast.Name("setattr"), [whole, ast.Constant(str(name)), value]):
            yield Change(ast.copy_location(ast.Attribute(whole, name), call), value)
        case ast.Call(ast.Attribute(_, "setdefault"), [ast.Constant(str()), ast.Constant()]):
            pass  # It gives an option its default, which the analyst may have set.
        case ast.Call(ast.Attribute(whole, "setdefault"), [key, *_]):
            yield Change(ast.copy_location(ast.Subscript(whole, key), call), builds_on_old=True)
        case ast.Call(ast.Attribute(whole, "update"), [], named) if all(each.arg for each in named):
            for each in named:
                yield Change(
                    ast.copy_location(ast.Subscript(whole, ast.Constant(each.arg)), call), each.value
                )
        case ast.Call(ast.Attribute(whole, method)) if method in _CHANGING:
            yield Change(whole, None, method in _GROWING, is_inside=True, adds_up=method in _ADDING)


def _path_of(part: ast.expr) -> Path:
    """How far the text tells where an expression such as `TABLES["hann"][n]` leads. Empty for a copy."""
    match part:
        case ast.Name(name):
            return (name,)
        case ast.Attribute(whole, name):
            return (*path, f".{name}") if (path := _path_of(whole)) else ()
        case ast.Subscript(whole, ast.Constant(str(key))):
            return (*path, f"[{key}") if (path := _path_of(whole)) else ()
        case ast.Subscript(whole) | ast.Call(ast.Attribute(whole, "get" | "setdefault")):
            return _path_of(whole)
    return ()
