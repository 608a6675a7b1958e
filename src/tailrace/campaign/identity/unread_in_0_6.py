"""The variables that Tailrace 0.6.0 left out of a function's digest, because its text only writes them.

Nothing is judged by this any more. It only makes that release's digests again, so it must not change.
A stand-in that 0.6.0 would not have used does no harm, since the digest then matches no state.
"""

import ast
from collections.abc import Iterator
from types import CodeType
from typing import Any, Literal, TypeAlias

import numpy as np

Use: TypeAlias = Literal["filled", "replaced"] | tuple[str, ...]
"""What the function does to all of a variable before it reads that, or else the keys that it reads."""


def uses_in(function: Any, code: CodeType) -> dict[str, Use]:
    """By the name of each outer variable that the function writes."""
    nodes = list(ast.walk(function))
    written = {name for node in nodes for name in _only_written(node)}
    keys = dict(pair for node in nodes for pair in _key_read(node))
    read: dict[str, set[str | None]] = {name.id: set() for name in written}
    for node in nodes:
        if isinstance(node, ast.Name) and node.id in read and node not in written:
            read[node.id].add(keys.get(node))
    uses: dict[str, Use] = {name: (*sorted(map(str, own)),) for name, own in read.items() if None not in own}
    earlier: set[str] = set()
    for statement in function.body if isinstance(function, ast.FunctionDef) else ():
        names = [node.id for node in ast.walk(statement) if isinstance(node, ast.Name)]
        name, use = _overwritten(statement)
        if name not in earlier and names.count(name) == 1:
            uses[name] = use
        earlier.update(names)
    return {name: uses[name] for name in sorted(uses.keys() - {*code.co_varnames, *code.co_cellvars})}


def stand_in(value: Any, use: Use | None) -> Any:
    """What counted in place of the variable's value."""
    keys = sorted(map(repr, value)) if type(value) is dict else []
    if use == "filled" and type(value) is np.ndarray:
        return "overwritten", value.shape, value.dtype, value.flags.f_contiguous
    if use == "replaced":
        return "unread", []
    if use == () and type(value).__module__ in ("builtins", "collections", "types", "numpy"):
        return value if type(value) is np.ndarray else ("unread", keys)
    if isinstance(use, tuple) and type(value) is dict:
        return "read by keys", {key: value[key] for key in use if key in value}, keys
    return value


def _only_written(statement: ast.AST) -> Iterator[ast.Name]:
    """The names in it that lead only to a place which it stores in, or adds to."""
    match statement:
        case ast.Assign([target], value):
            yield from _root(target)
            if isinstance(value, ast.BinOp) and _is_old_value(value.left, target):
                yield from _root(value.left)
        case ast.AugAssign(target):
            yield from _root(target)
        case ast.Expr(ast.Call(ast.Attribute(whole, "add" | "append" | "extend" | "update"))):
            yield from _root(whole)


def _is_old_value(value: ast.expr, target: ast.expr) -> bool:
    """As in `T[name] = T.get(name, 0) + seconds`."""
    match value:
        case ast.Call(ast.Attribute(whole, "get"), [key, *_]):
            value = ast.Subscript(whole, key)
    return ast.unparse(value) == ast.unparse(target)


def _root(place: ast.expr) -> Iterator[ast.Name]:
    match place:
        case ast.Name():
            yield place
        case ast.Subscript(whole) | ast.Attribute(whole):
            yield from _root(whole)
        case ast.Call(ast.Attribute(whole, "get" | "setdefault")):
            yield from _root(whole)


def _key_read(node: ast.AST) -> Iterator[tuple[ast.Name, str]]:
    match node:
        case ast.Subscript(ast.Name() as name, ast.Constant(str(key))):
            yield name, key
        case ast.Call(ast.Attribute(ast.Name() as name, "get"), [ast.Constant(str(key)), *_]):
            yield name, key


def _overwritten(statement: ast.stmt) -> tuple[str, Use]:
    """The variable that it writes whole. The name is empty if there is none."""
    match statement:
        case ast.Assign([ast.Name(name)]):
            return name, "replaced"
        case ast.Assign([ast.Subscript(ast.Name(name), index)]):
            is_whole = all(ast.unparse(part) in (":", "...") for part in getattr(index, "elts", [index]))
            return name if is_whole else "", "filled"
        case ast.Expr(ast.Call(ast.Attribute(ast.Name(name), "fill"))):
            return name, "filled"
        case ast.Expr(ast.Call(ast.Attribute(ast.Name("np")), _, [ast.keyword("out", ast.Name(name))])):
            return name, "filled"
    return "", "filled"
