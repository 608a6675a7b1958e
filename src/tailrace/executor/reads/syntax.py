"""A digest of Python code that its comments, docstrings and layout do not change."""

import ast
import hashlib
from collections.abc import Set
from typing import Any

_DOCUMENTED = (ast.Module, ast.ClassDef, ast.FunctionDef, ast.AsyncFunctionDef)


def digest(node: ast.AST, unset: Set[tuple[str, int]] = frozenset({("is_lazy", 0)})) -> str:
    return hashlib.sha256(repr(_outline(node, unset)).encode()).hexdigest()


def _outline(node: Any, unset: Set[tuple[str, int]]) -> Any:
    """A syntax tree without docstrings, and without the empty or `unset` fields that later Pythons add."""
    if isinstance(node, list):
        return [_outline(child, unset) for child in node]
    if not isinstance(node, ast.AST):
        return node
    fields = {name: value for name, value in ast.iter_fields(node) if value not in (None, [])}
    for name, value in unset:
        if fields.get(name) == value:
            del fields[name]
    if isinstance(node, _DOCUMENTED) and ast.get_docstring(node) is not None:
        fields["body"] = node.body[1:]
    return type(node).__name__, [
        (name, _outline(fields[name], unset)) for name in sorted(fields) if name != "kind"
    ]
