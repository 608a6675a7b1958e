"""Finds the variables that must travel with a function.

Those are the global variables that it names, and what it names in the analyst's modules, as in
`helper.TABLE`. A module that it uses in any other way, as in `getattr(helper, name)`, travels whole.
"""

import sys
from collections import ChainMap
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from importlib import import_module
from importlib.util import find_spec, resolve_name
from types import FunctionType, ModuleType
from typing import Any

from tailrace.executor.copies import rebuilding
from tailrace.executor.copies.compiled import own_compiled_module
from tailrace.executor.copies.names import IMPORT_FUNCTIONS, DottedName, Import, names_in
from tailrace.executor.copies.ownership import import_folder, is_library, is_own, with_parents
from tailrace.executor.namespaces import closure_of

_HEADER = "__name__", "__package__", "__file__"
_NEVER_COPIED = {*_HEADER, "__path__", "__cached__", "__loader__", "__spec__", "__builtins__"}
_REACH_ANY_GLOBAL = {"globals", "eval", "exec"}
_REACH_ANY_MODULE = {*IMPORT_FUNCTIONS, "modules"}


class Namespace:
    """The global variables of a module or a script. It loads as an empty module."""

    def __init__(self, variables: dict[str, Any]) -> None:
        self._original = variables
        self.name: str = variables.get("__name__") or "__main__"
        self.module = module_of(variables) if self.name != "__main__" else None
        """None for a script, which cannot be imported."""
        self.package: Namespace | None = None
        """It travels too. An import would else run it again, and not find its names in this partial copy."""
        self.values = {name: value for name, value in variables.copy().items() if name not in _NEVER_COPIED}
        self._reasons = {name: "" for name in self.values if self.module and not name.startswith("__")}
        if isinstance(left_out := self.values.get("__getattr__"), rebuilding.LeftOut):  # It is a copy itself.
            self._reasons |= left_out.reasons
            del self.values["__getattr__"]
            if left_out.own_getattr:
                self.values["__getattr__"] = left_out.own_getattr

    def __reduce__(self) -> tuple[Any, ...]:
        header = {name: self._original[name] for name in _HEADER if name in self._original}
        if "__path__" in self._original:
            header["__path__"] = list(self._original["__path__"])
        wraps_compiled_code = bool(self.module) and any(map(own_compiled_module, self.values.values()))
        blank = header, self._reasons, bool(self.module), wraps_compiled_code
        return rebuilding.new_module, blank, self.package, None, None, rebuilding.first


@dataclass(eq=False)
class Variable:
    """Loading it gives the copy of its namespace that variable."""

    namespace: Namespace
    name: str

    @property
    def value(self) -> Any:
        return self.namespace.values[self.name]


@dataclass
class Neighbours:
    """Loading it lets a worker import from the folder of the analyst's file, after all other places."""

    folder: str

    def __reduce__(self) -> tuple[Any, ...]:
        return rebuilding.search_last, (self.folder,)


def neighbours_of(function: FunctionType) -> Neighbours | None:
    """They are needed if the function imports by a call, since it may work out the module's name."""
    if names_in(function.__code__).words.isdisjoint(IMPORT_FUNCTIONS):
        return None
    folder = import_folder({"__name__": "__main__"} | function.__globals__)
    return Neighbours(folder) if folder else None


def module_of(variables: dict[str, Any]) -> ModuleType | None:
    """The imported module that has these global variables."""
    module = sys.modules.get(variables.get("__name__", ""))
    return module if getattr(module, "__dict__", None) is variables else None


class Variables:
    """Those of one pickle. There is one object for each, so that it is written once."""

    def __init__(self) -> None:
        self._namespaces: dict[int, Namespace] = {}
        self._variables: dict[tuple[Namespace, str], Variable] = {}

    def namespace(self, variables: dict[str, Any]) -> Namespace:
        if id(variables) not in self._namespaces:
            self._namespaces[id(variables)] = new = Namespace(variables)
            if new.module and is_own(package := sys.modules.get(new.name.rpartition(".")[0])):
                new.package = self.namespace(vars(package))
        return self._namespaces[id(variables)]

    def without_contents(self, value: Any) -> Any:
        """What to write for a variable's value. A module gets its contents from the functions that use it."""
        return self.namespace(vars(value)) if is_own(value) else value

    def all_in(self, module: ModuleType) -> list[Variable]:
        namespace = self.namespace(vars(module))
        return [self._variable(namespace, name) for name in namespace.values]

    def needed_by(self, function: FunctionType, with_globals: bool) -> list[Variable | ModuleType]:
        """Its variables, the modules that must travel whole, and those that the worker must import."""
        names, needed = names_in(function.__code__), list[Variable | ModuleType]()
        if with_globals:
            home = self.namespace(function.__globals__)
            read = {read.variable for read in names.reads if read.is_global}
            needed += [self._variable(home, name) for name in sorted(read & home.values.keys())]
            needed += searched_modules(function)
        for start, attributes in dotted_names(function, with_globals):
            needed += self._along(start, attributes, names.words)
        return list(dict.fromkeys(needed))

    def _variable(self, namespace: Namespace, name: str) -> Variable:
        return self._variables.setdefault((namespace, name), Variable(namespace, name))

    def _along(
        self, value: Any, attributes: Sequence[str], words: set[str]
    ) -> Iterator[Variable | ModuleType]:
        """Follows a dotted name for as long as it stays among the analyst's modules."""
        for name in attributes:
            if not is_own(value) or name == "__dict__":
                break
            namespace = self.namespace(vars(value))
            if name not in namespace.values:
                if "__getattr__" in namespace.values:
                    yield self._variable(namespace, "__getattr__")
                return
            yield self._variable(namespace, name)
            value = namespace.values[name]
        if isinstance(value, ModuleType):
            yield value
            yield from () if is_own(value) else _submodules(value, words)


def searched_modules(function: FunctionType) -> list[ModuleType]:
    """The analyst's modules in which it may look up a name that it works out, as with `globals()[name]`."""
    names, searched = names_in(function.__code__), set[str]()
    home = module.__name__ if (module := module_of(function.__globals__)) else "__main__"
    if names.words & _REACH_ANY_MODULE:
        for name in looked_up_names(function):
            statement = Import(name, None, binds_top=False, variable="", is_local=True)
            _own_import(statement, function.__globals__.get("__package__"))
        searched = {*with_parents(home), *_spelled_modules(function, home)}
    elif any(read.is_global and read.variable in _REACH_ANY_GLOBAL for read in names.reads):
        searched = {home}
    return [sys.modules[name] for name in sorted(searched - {"__main__"}) if is_own(sys.modules.get(name))]


def looked_up_names(function: FunctionType) -> list[str]:
    """The modules that it asks for by a call, with a literal name or one that lies in an outer variable."""
    names, variables = names_in(function.__code__), ChainMap(closure_of(function), function.__globals__)
    return names.looked_up + [name for name in map(variables.get, names.looked_up_by) if type(name) is str]


def _spelled_modules(function: FunctionType, home: str) -> set[str]:
    """The names that its strings may spell, whole or as in `import_module("." + name, "package")`."""
    names = names_in(function.__code__)
    values = [function.__globals__.get(read.variable) for read in names.reads if read.is_global]
    values += closure_of(function).values()
    strings = names.strings | {value for value in values if type(value) is str}
    packages = {text.removesuffix(".") for text in strings}
    if any(text.startswith(".") for text in strings):
        packages |= {*with_parents(home), *(vars(value)["__name__"] for value in values if is_own(value))}
    return {name for name in sys.modules.copy() if not packages.isdisjoint(with_parents(name))}


def dotted_names(function: FunctionType, with_globals: bool = True) -> Iterator[tuple[Any, tuple[str, ...]]]:
    """Each dotted name in the function whose start has a value already: that value, and the attributes."""
    names, enclosing = names_in(function.__code__), closure_of(function)
    package = function.__globals__.get("__package__")
    imports = [(found, path) for found in names.imports if (path := _own_import(found, package))]
    # Code that lies elsewhere may use what is bound to a global variable, and an unused import must work too.
    used = {read.variable for read in names.reads}
    others = [found.variable for found, _ in imports if not (found.is_local and found.variable in used)]
    for read in (*names.reads, *(DottedName(name, (), False) for name in others)):
        scope = enclosing if not read.is_global else function.__globals__ if with_globals else {}
        if read.variable in scope:
            yield scope[read.variable], read.attributes
        for found, (top, *inner) in imports:
            if found.variable == read.variable:
                yield sys.modules[top], (*inner, *read.attributes)


def _own_import(statement: Import, package: str | None) -> list[str]:
    """Runs an import of one of the analyst's modules, and returns the dotted name of what it binds."""
    with suppress(Exception):  # The function will hear of that, if it ever comes to the statement.
        path = resolve_name(statement.module, package).split(".")
        if _is_analysts(path[0]):
            import_module(name := ".".join(path))
            if statement.item:
                __import__(name, fromlist=[statement.item])
                return [*path, statement.item]
            return path[:1] if statement.binds_top else path
    return []


def _is_analysts(top: str) -> bool:
    if module := sys.modules.get(top):
        return is_own(module) or bool(import_folder(vars(module)))
    if (spec := find_spec(top)) is None:
        return False
    places = [spec.origin] if spec.origin and spec.has_location else spec.submodule_search_locations or []
    return bool(places) and not any(map(is_library, places))


def _submodules(package: ModuleType, words: set[str]) -> Iterator[ModuleType]:
    """Those that code with these words may reach through a package, where only an import puts them."""
    for word in sorted(words) if "__path__" in vars(package) else ():
        inner = sys.modules.get(f"{package.__name__}.{word}")
        if inner and inner.__name__.startswith(f"{package.__name__}."):
            yield inner
            yield from _submodules(inner, words)
