"""What the text of a module tells about its variables: which are plain numbers, and which are memos."""

import ast
import inspect
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import suppress
from functools import cached_property
from types import ModuleType
from typing import Any

from tailrace.executor.variables import DEFAULTS, Path

_GROWING = {"add", "append", "appendleft", "extend", "insert", "pop", "popitem", "remove", "setdefault"}
"""The methods whose outcome depends on what a container held before."""
_CHANGING = {*_GROWING, "clear", "discard", "fill", "update"}
_ARITHMETIC = ast.Constant, ast.BinOp, ast.UnaryOp, ast.operator, ast.unaryop


class ModuleText:
    def __init__(self, module: ModuleType) -> None:
        self._tree = ast.Module([], [])
        with suppress(OSError, SyntaxError, TypeError, ValueError):
            self._tree = ast.parse(inspect.getsource(module))
        self.imported = dict(self._imported())
        """The variables that imports make, each with its module, and its name there if it has one."""
        self.memos: dict[str, set[Path]] = defaultdict(set)
        """By a function's name: what it keeps for itself. A path starts at a global variable or `self`."""
        self.stored: dict[str, set[Path]] = defaultdict(set)
        """Likewise all that it writes, even if it only stores what it is given."""
        self.defaults: dict[Path, Any] = {}
        """The constants that `setdefault` gives to options."""
        for node in ast.walk(self._tree):
            match node:
                case ast.FunctionDef(name):
                    written, keeps_state = _written_by(node)
                    self.stored[name] |= written
                    self.memos[name] |= written if keeps_state else set()
                case ast.Call(ast.Attribute(whole, "setdefault"), [ast.Constant(key), ast.Constant(default)]):
                    self.defaults[(*_path_of(whole), f"[{key!s}")] = default

    @cached_property
    def literals(self) -> dict[str, Any]:
        """The variables that importing the module assigns just once, with a literal or a sum such as 5/3."""
        return dict(self._literals())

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
            and not (statement.decorator_list or self.memos[statement.name])
            and bool(self.stored[statement.name])
            and statement.name not in _words_in(self._tree)
        )


def _value_of(given: ast.expr) -> Any:
    if all(isinstance(each, _ARITHMETIC) for each in ast.walk(given)):
        return eval(compile(ast.Expression(given), "<constant>", "eval"))
    return ast.literal_eval(given)


def _words_in(whole: ast.AST) -> Iterator[str]:
    for node in ast.walk(whole):
        match node:
            case ast.Name(word) | ast.Attribute(_, word) | ast.alias(word) | ast.Constant(str(word)):
                yield word


def _written_by(function: ast.FunctionDef) -> tuple[set[Path], bool]:
    """All that a function writes, and whether it is more than a setter, which stores what it is given."""
    nodes = list(ast.walk(function))
    parameters = {each.arg for each in nodes if isinstance(each, ast.arg)}
    declared = {name for each in nodes if isinstance(each, ast.Global) for name in each.names}
    assigned = {each.id for each in nodes if isinstance(each, ast.Name) and isinstance(each.ctx, ast.Store)}
    local = (assigned | parameters) - declared - {"self", "cls"}
    every_write = [(path, target, grows) for target, grows in _writes(nodes) if (path := _path_of(target))]
    writes = [each for each in every_write if each[0][0] not in local]
    changed_in_place = {
        path[0] for path, target, grows in every_write if grows or type(target) is not ast.Name
    }
    if not changed_in_place.isdisjoint(_with_containers(function.args)):
        writes += [((function.name, f".{name}"), ast.Name(function.name), True) for name in DEFAULTS]
    in_targets = {each for _, target, _ in writes for each in ast.walk(target)}
    reads = [
        (path, each.lineno)
        for each in nodes
        if isinstance(each, ast.expr) and each not in in_targets and (path := _path_of(each))
    ]

    def is_read_first(written: Path, line: int) -> bool:
        variable = written[: 2 if written[0] in ("self", "cls") else 1]
        return any(path == variable and at <= line for path, at in reads)

    is_method = not parameters.isdisjoint({"self", "cls"})
    has_result = any(isinstance(each, ast.Return) and each.value for each in nodes)
    keeps_state = (
        (has_result and not is_method)
        or not parameters - {"self", "cls"}
        or any(grows or is_read_first(path, target.lineno) for path, target, grows in writes)
    )
    return {path for path, _, _ in writes if path not in (("self",), ("cls",))}, keeps_state


def _with_containers(arguments: ast.arguments) -> list[str]:
    """The parameters whose default is a dict or a list of their own, as in `def table(n, _made={})`."""
    positional = reversed([*arguments.posonlyargs, *arguments.args])
    pairs = [
        *zip(positional, reversed(arguments.defaults), strict=False),
        *zip(arguments.kwonlyargs, arguments.kw_defaults, strict=True),
    ]
    return [each.arg for each, default in pairs if isinstance(default, ast.Dict | ast.List | ast.Call)]


def _writes(nodes: list[ast.AST]) -> Iterator[tuple[ast.expr, bool]]:
    """Each expression that is changed, and whether its new value builds on the old."""
    for node in nodes:
        match node:
            case ast.AugAssign(target):
                yield target, True
            case ast.Name(ctx=ast.Store()) | ast.Attribute(ctx=ast.Store()) | ast.Subscript(ctx=ast.Store()):
                yield node, False
            case ast.keyword("out", target) | ast.Call(ast.Attribute(_, "copyto"), [target, *_]):
                yield target, False
            case ast.Call(ast.Attribute(_, "setdefault"), [ast.Constant(str()), ast.Constant()]):
                pass  # It gives an option its default, which the analyst may have set.
            case ast.Call(ast.Attribute(whole, "setdefault"), [ast.Constant(str()) as key, *_]):
                yield ast.copy_location(ast.Subscript(whole, key), node), True
            case ast.Call(ast.Attribute(whole, method)) if method in _CHANGING:
                yield whole, method in _GROWING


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
