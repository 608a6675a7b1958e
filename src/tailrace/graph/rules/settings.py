"""Notices a setting that the analyst has changed in a module of their own, as in `settings.LEVEL = 5`.

Such a module travels by name, so the workers would import it afresh and compute with the value in its file.
A setting is a variable that the file gives one literal value, and that none of the file's code changes.
"""

import ast
import gc
import sys
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from functools import cache
from importlib import import_module
from pathlib import Path
from types import CodeType, FunctionType, ModuleType
from typing import Any

import cloudpickle

_CHANGING = {"add", "append", "clear", "discard", "extend", "insert", "pop", "remove", "setdefault", "update"}
"""The methods by which a module fills a table or a memo of its own."""


def with_settings(copy: Any, value: Any) -> Any:
    """`copy`, or a callable wrapper of it that fails to load where the settings behind `value` are others."""
    modules, names = _reached(value)
    changed = [
        (module.__name__, name, repr(vars(module).get(name)))
        for module in modules
        for name, in_file in _settings_of(module).items()
        if name in names and _differs(vars(module).get(name), in_file)
    ]
    return _WithSettings(copy, changed) if changed else copy


def _differs(value: Any, written: str) -> bool:
    """Compares by value, since the text of a set or of a function differs between processes."""
    text = repr(value)
    with suppress(ValueError, SyntaxError):
        return bool(ast.literal_eval(text) != ast.literal_eval(written))
    return text != written and " at 0x" not in text


@dataclass
class _WithSettings:
    value: Any
    changed: list[tuple[str, str, str]]

    def __call__(self, *args: Any, **keywords: Any) -> Any:
        return self.value(*args, **keywords)

    def __reduce__(self) -> Any:
        return _checked, (self.value, self.changed)


def _checked(value: Any, changed: list[tuple[str, str, str]]) -> Any:
    for module, name, written in changed:
        if _differs(here := getattr(import_module(module), name, None), written):
            raise ValueError(
                f"{module}.{name} was {written:.80} when the call was written, but is {here!r:.80} where it "
                f"runs: pass it as an argument, or first call cloudpickle.register_pickle_by_value({module})"
            )
    return value


def _reached(value: Any) -> tuple[list[ModuleType], set[str]]:
    """The analyst's modules behind a value that travel by name, and the names that their functions use."""
    modules: dict[ModuleType, None] = {}
    names: set[str] = set()
    seen, stack = set(), [value]
    while stack:
        item = stack.pop()
        if id(item) not in seen:
            seen.add(id(item))
            if not isinstance(item, ModuleType | FunctionType | type):
                stack += [type(item), *gc.get_referents(item)]
            elif isinstance(item, ModuleType):
                modules |= {item: None} if _is_own(item) else {}
            elif (home := sys.modules.get(item.__module__)) is None or _is_own(home):
                modules |= {home: None} if home else {}
                stack += _parts(item, names)
        if not stack:  # Only now is it known which of the modules' variables are used.
            used = (vars(module)[name] for module in modules for name in names & vars(module).keys())
            stack = [each for each in used if id(each) not in seen]
    by_value = tuple(f"{name}." for name in ("__main__", *cloudpickle.list_registry_pickle_by_value()))
    imported = (each for each in modules if sys.modules.get(each.__name__) is each)
    return [each for each in imported if not f"{each.__name__}.".startswith(by_value)], names


def _parts(item: FunctionType | type, names: set[str]) -> list[Any]:
    """What a function or a class refers to. The names that a function uses are added to `names`."""
    if isinstance(item, type):
        return [*vars(item).values(), *item.__bases__]
    names.update(own := set(_names_in(item.__code__)))
    variables = [item.__globals__[name] for name in own if name in item.__globals__]
    return [*variables, item.__closure__, item.__defaults__]


def _names_in(code: CodeType) -> Iterator[str]:
    yield from code.co_names
    for inner in code.co_consts:
        if isinstance(inner, CodeType):
            yield from _names_in(inner)


@cache
def _is_own(module: ModuleType) -> bool:
    package, file = module.__name__.partition(".")[0], vars(module).get("__file__") or ""
    if package in ("tailrace", *sys.stdlib_module_names) and package != "__main__":
        return False
    return package == "__main__" or (
        file.endswith(".py") and {"site-packages", "dist-packages"}.isdisjoint(Path(file).parts)
    )


@cache
def _settings_of(module: ModuleType) -> dict[str, str]:
    """By name, the `repr` of each value in the file. An empty container is a cache, and no setting."""
    try:
        tree = ast.parse(Path(module.__file__ or "").read_bytes())
    except (OSError, SyntaxError):
        return {}
    nodes = list(ast.walk(tree))
    stores = Counter(x.id for x in nodes if isinstance(x, ast.Name) and isinstance(x.ctx, ast.Store))
    assigned = {name for x in nodes if isinstance(x, ast.Global) for name in x.names}
    assigned.update(filter(None, map(_changed_by, nodes)))
    settings = {}
    for statement in tree.body:
        match statement:
            case ast.Assign([ast.Name(name)], given) | ast.AnnAssign(ast.Name(name), _, ast.expr() as given):
                with suppress(ValueError, TypeError):
                    value = ast.literal_eval(given)
                    if stores[name] == 1 and name not in assigned and value not in ([], {}, set()):
                        settings[name] = repr(value)
    return settings


def _changed_by(node: ast.AST) -> str | None:
    """The variable whose contents the node changes, if any."""
    match node:
        case ast.Subscript(value=whole, ctx=ast.Store() | ast.Del()):
            return _holder_of(whole)
        case ast.Attribute(value=whole, attr=method) if method in _CHANGING:
            return _holder_of(whole)
    return None


def _holder_of(part: ast.expr) -> str | None:
    """The variable that an expression such as `TABLE[1].get(2)` reaches into."""
    match part:
        case ast.Name(name):
            return name
        case ast.Subscript(value=whole) | ast.Attribute(value=whole) | ast.Call(func=whole):
            return _holder_of(whole)
    return None
