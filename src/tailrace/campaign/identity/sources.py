"""Finds the source text of an analyst's own functions and modules."""

import __future__

import ast
import linecache
import sys
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import cached_property
from importlib.machinery import ModuleSpec, PathFinder
from importlib.util import find_spec, resolve_name
from itertools import chain
from pathlib import Path
from types import CodeType
from typing import NamedTuple

from tailrace.campaign.identity import unread_in_0_6
from tailrace.executor import own_modules
from tailrace.executor.copies.names import IMPORT_FUNCTIONS
from tailrace.executor.copies.ownership import is_library
from tailrace.executor.namespaces import nested_code
from tailrace.executor.own_modules import OwnModules
from tailrace.executor.reads import syntax


class Text(NamedTuple):
    """What is kept of the source of a function or a module."""

    digest: str
    digest_in_0_5: str
    unread_in_0_6: dict[str, unread_in_0_6.Use]
    """These two serve `earlier_releases`."""


def own_texts(names: Iterable[str], *, follows_calls: bool = True) -> dict[str, own_modules.ModuleText]:
    """The texts of the analyst's own modules among these, and of all such that they import. None is run."""
    found: dict[str, own_modules.ModuleText] = {}
    waiting, seen = [*names], {"", "__main__"}
    while waiting:
        if (name := waiting.pop()) in seen:
            continue
        seen.add(name)
        waiting.append(parent := name.rpartition(".")[0])
        if text := _own_text(name):
            found[name] = text
            waiting += imported_by(
                text.source, name if text.is_package(name) else parent, follows_calls=follows_calls
            )
    return found


def imported_by(source: bytes, package: str, *, follows_calls: bool = True) -> list[str]:
    """All that may be a module among the names that a text imports, at its top or inside its functions.

    Unless it `follows_calls` such as `import_module("helper")`, only statements count.
    """
    names = []
    with suppress(SyntaxError, ValueError):  # Whoever imports it hears of that.
        for node in ast.walk(ast.parse(source)):
            if isinstance(node, ast.Import):
                names += [alias.name for alias in node.names]
            elif isinstance(node, ast.ImportFrom) and (package or not node.level):
                with suppress(ImportError):
                    base = resolve_name("." * node.level + (node.module or ""), package)
                    names += [base, *(f"{base}.{alias.name}" for alias in node.names)]
            elif follows_calls and isinstance(node, ast.Call) and _called_name(node) in IMPORT_FUNCTIONS:
                names += [str(first.value) for first in node.args[:1] if isinstance(first, ast.Constant)]
    return names


def _called_name(call: ast.Call) -> str:
    return getattr(call.func, "attr", getattr(call.func, "id", ""))


def _own_text(name: str) -> own_modules.ModuleText | None:
    if (spec := spec_of(name)) is None:
        return None
    if isinstance(spec.loader, own_modules.ModuleText):
        return spec.loader
    if spec.origin is None and spec.submodule_search_locations:
        text = own_modules.ModuleText(
            str(Path(next(iter(spec.submodule_search_locations)), "__init__.py")), b""
        )
        return None if any(map(is_library, spec.submodule_search_locations)) else text
    if spec.origin and spec.origin.endswith(".py") and not is_library(spec.origin):
        with suppress(OSError):
            return own_modules.ModuleText(spec.origin, Path(spec.origin).read_bytes())
    return None


def spec_of(name: str) -> ModuleSpec | None:
    """`find_spec` alone would import a module's parents."""
    parent = name.rpartition(".")[0]
    with suppress(ImportError, ValueError, KeyError):
        if name in sys.modules or not parent:
            return find_spec(name)
        if (outer := spec_of(parent)) and (folders := outer.submodule_search_locations):
            finders = [finder for finder in sys.meta_path if isinstance(finder, OwnModules)]
            return next(filter(None, (f.find_spec(name, folders) for f in [*finders, PathFinder()])), None)
    return None


class SourceFile:
    """A file or a notebook's cell as it is now, which may not be how it was when Python ran it."""

    def __init__(self, name: str) -> None:
        linecache.checkcache(name)
        self._name, self._text = name, "".join(linecache.getlines(name))

    @cached_property
    def _tree(self) -> ast.Module | None:
        try:
            return ast.parse(self._text) if self._text else None
        except (SyntaxError, ValueError):
            return None

    def text(self) -> Text | None:
        """None if it has no statement, since Pythons differ on whether an empty file has a line."""
        return _text(self._tree, {}) if self._tree and self._tree.body else None

    def text_of(self, code: CodeType) -> Text | None:
        """A function's text. None if this file does not compile to that very function, on whichever lines."""
        return _text(node, unread_in_0_6.uses_in(node, code)) if (node := self._find(code)) else None

    def _find(self, code: CodeType) -> ast.AST | None:
        if self._tree is None or (placed := self._in_present_place(code)) is None:
            return None
        found = [node for node in ast.walk(self._tree) if _may_be(node, placed)]
        return found[-1] if found else None  # The walk comes to the innermost last.

    def _in_present_place(self, code: CodeType) -> CodeType | None:
        """The same code with the positions that it now has, since an edit elsewhere may have moved it."""
        namesakes = []
        for compiled in chain.from_iterable(self._compilations(code)):
            if compiled == code:
                return code
            if compiled.co_qualname == code.co_qualname:
                namesakes.append(compiled)
        return next((other for other in namesakes if _without_places(other) == _without_places(code)), None)

    def _compilations(self, code: CodeType) -> Iterator[Iterator[CodeType]]:
        """Python compiles a file as a whole, and a notebook each statement by itself."""
        assert self._tree
        flags = code.co_flags & __future__.annotations.compiler_flag | ast.PyCF_ALLOW_TOP_LEVEL_AWAIT
        around = (
            statement for statement in self._tree.body if code.co_firstlineno <= (statement.end_lineno or 0)
        )
        for tree in (self._tree, *(ast.Module([statement], []) for statement in around)):
            yield nested_code(compile(tree, self._name, "exec", flags, dont_inherit=True))


def _without_places(code: CodeType) -> CodeType:
    constants = (_without_places(item) if isinstance(item, CodeType) else item for item in code.co_consts)
    return code.replace(co_firstlineno=1, co_linetable=b"", co_consts=tuple(constants))


def _may_be(node: ast.AST, code: CodeType) -> bool:
    if isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef):
        first_line = min(part.lineno for part in (node, *node.decorator_list))
        return (node.name, first_line) == (code.co_name, code.co_firstlineno)
    if not isinstance(node, ast.Lambda) or ("<lambda>", node.lineno) != (code.co_name, code.co_firstlineno):
        return False
    # A line may hold several lambdas, so the places of the instructions have to decide.
    start, end = (node.body.lineno, node.body.col_offset), (node.body.end_lineno, node.body.end_col_offset)
    return all(
        start <= (line, column) and (end_line, end_column) <= end
        for line, end_line, column, end_column in code.co_positions()
        if end_column
    )


def _text(node: ast.AST, unread: dict[str, unread_in_0_6.Use]) -> Text:
    return Text(syntax.digest(node), syntax.digest(node, set()), unread)
