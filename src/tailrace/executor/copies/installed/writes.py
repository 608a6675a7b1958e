"""The names of the variables and attributes that code changes. A package's memo is known by them."""

import ast
import dis
from collections.abc import Iterator
from contextlib import suppress
from functools import cache, lru_cache
from pathlib import Path
from types import CodeType

from tailrace.executor.copies.ownership import is_library
from tailrace.executor.namespaces import nested_code

_CHANGING_METHODS = {
    *("add", "append", "clear", "discard", "extend", "fill", "insert", "pop", "popitem", "remove", "resize"),
    *("setdefault", "sort", "update"),
}


@lru_cache(1 << 12)
def written_by(code: CodeType) -> set[str]:
    """The text of an analyst's function may be out of reach, so only its plainest writes are found."""
    steps = [step for inner in nested_code(code) for step in dis.get_instructions(inner)]
    if not is_library(code.co_filename):
        return {
            name for three in zip(steps, steps[1:], steps[2:], strict=False) if (name := _written_in(*three))
        }
    lines = {step.positions.lineno for step in steps if step.positions}
    assigned = {step.argval for step in steps if step.opname == "STORE_GLOBAL"}
    return assigned | {name for line, name in writes_in(code.co_filename) if line in lines}


def _written_in(first: dis.Instruction, second: dis.Instruction, third: dis.Instruction) -> str:
    if third.opname == "STORE_ATTR" and "self" not in second.argrepr:
        return str(third.argval)
    if third.opname == "STORE_SUBSCR":
        return str(first.argval)
    is_change = third.opname in ("LOAD_ATTR", "LOAD_METHOD") and third.argval in _CHANGING_METHODS
    return str(second.argval) if is_change else ""


@cache
def writes_in(file: str) -> frozenset[tuple[int, str]]:
    """The line and the name of each write by a function in this file of an installed package."""
    functions = (node for node in _nodes_in(file) if isinstance(node, ast.FunctionDef | ast.Lambda))
    return frozenset(write for function in functions for write in _writes_of(function))


@cache
def empty_lists_in(file: str) -> frozenset[str]:
    """The names that start as `[]` in this file, outside its functions."""
    names = set()
    scopes = (node for node in _nodes_in(file) if isinstance(node, ast.Module | ast.ClassDef))
    for statement in (statement for scope in scopes for statement in scope.body):
        match statement:
            case ast.Assign([ast.Name(name)], ast.List([])) | ast.AnnAssign(ast.Name(name), _, ast.List([])):
                names.add(name)
    return frozenset(names)


@cache
def set_by_setters_in(file: str) -> frozenset[str]:
    """The attributes that a public method in this file sets to its argument, or to a cast of that."""
    names = set()
    for method in _nodes_in(file):
        if not isinstance(method, ast.FunctionDef) or method.name.startswith("_"):
            continue
        parameters = {parameter.arg for parameter in (*method.args.args[1:], *method.args.kwonlyargs)}
        for node in ast.walk(method):
            match node:
                case ast.Assign(
                    [ast.Attribute(ast.Name("self"), name)], ast.Name(given) | ast.Call(_, [ast.Name(given)])
                ) if given in parameters:
                    names.add(name)
    return frozenset(names)


def _nodes_in(file: str) -> Iterator[ast.AST]:
    with suppress(OSError, SyntaxError, ValueError, RecursionError):
        yield from ast.walk(ast.parse(Path(file).read_bytes()))


def _writes_of(function: ast.FunctionDef | ast.Lambda) -> Iterator[tuple[int, str]]:
    """A constructor that fills in its own new object changes nothing."""
    is_constructor = getattr(function, "name", "") in ("__init__", "__post_init__")
    aliases, targets = dict[str, ast.expr](), list[ast.expr]()
    for node in ast.walk(function):
        match node:
            case ast.Assign(targets=[ast.Name(name)], value=value):
                aliases[name] = value
            case ast.Attribute(ast.Name("self"), ctx=ast.Store()) if is_constructor:
                pass
            case ast.Attribute(ctx=ast.Store() | ast.Del()) | ast.Subscript(ctx=ast.Store() | ast.Del()):
                targets.append(node)
            case ast.AugAssign(target) | ast.keyword("out" | "output", target):
                targets.append(target)
            case ast.Call(ast.Attribute(owner, method)) if method in _CHANGING_METHODS:
                targets.append(owner)
    for changed in targets:
        yield changed.lineno, (name := _name_in(changed))
        if name in aliases:
            yield changed.lineno, _name_in(aliases[name])


def _name_in(target: ast.expr) -> str:
    """It is `table` for `grid.table[key][0]`."""
    while isinstance(target, ast.Subscript):
        target = target.value
    return target.attr if isinstance(target, ast.Attribute) else getattr(target, "id", "")
