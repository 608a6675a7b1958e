"""Finds what the analyst has changed in a module of their own, as in `helper.GAIN = 2`, to send it along.

Such a module travels by name, so the workers import it afresh. A setting is a variable that a call can reach,
and whose value is not the one that an import gives it. To learn that value, another process imports the
module. All other variables are left to the workers: tables that an import builds, locks, their host's name.
"""

import pickle
import subprocess
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from functools import cache, partial
from tempfile import NamedTemporaryFile
from types import FunctionType, ModuleType
from typing import Any, TypeAlias

import numpy as np

from tailrace.executor import bytecode, scopes, sharing, variables
from tailrace.executor.kernels.elementwise import same
from tailrace.executor.namespaces import names_in
from tailrace.executor.own_modules import OwnModules
from tailrace.executor.scopes import Setting
from tailrace.executor.variables import UNSET, Fingerprint, Path, Variable, fingerprint
from tailrace.graph.rules.libraries import files_of_small_package
from tailrace.graph.rules.module_texts import ModuleText
from tailrace.graph.rules.reach import Reach, is_own, travels_by_name

IMPORT_S = 60
UNCOMPARED_BYTES = 16 << 20
"""Where no fresh import tells which variables have changed, all up to this size are taken along."""
_REPORT = """import sys
_, name, file, *sys.path[:] = sys.argv
from tailrace.executor.variables import report
report(name, file)"""
_CONSTRUCTORS = {"__init__", "__post_init__"}
_STAYS_HERE = ContextVar("stays_here", default=False)

_Import: TypeAlias = dict[Variable, Fingerprint]


class _Known:
    """What is known of a module, until it is reloaded."""

    def __init__(self, module: ModuleType) -> None:
        self.spec, self.text = module.__spec__, ModuleText(module)
        self.imports: list[_Import | None] = []
        """The variables after each fresh import, or None if that failed."""


_KNOWN: dict[str, _Known] = {}


def _known(name: str) -> _Known:
    if name not in _KNOWN or _KNOWN[name].spec is not sys.modules[name].__spec__:
        _KNOWN[name] = _Known(sys.modules[name])
    return _KNOWN[name]


@contextmanager
def staying_here() -> Iterator[None]:
    """The calls of this block will run in this process, whose modules may have changed again by then."""
    token = _STAYS_HERE.set(True)
    try:
        yield
    finally:
        _STAYS_HERE.reset(token)


def settings_of(reach: Reach, copy: Callable[[Any], Any]) -> list[Setting]:
    """`copy` takes a value as it is now."""
    memos = Memos(reach)
    found = [
        Setting(variable, fingerprint(value), partial(same, copy(value)))
        for variable, value in installed_settings(reach).items()
    ]
    unsteady: set[Variable] = set()
    scratch = [each.get() for each in reach.variables if memos.cover(each, ())]
    for variable in sorted(reach.variables):
        value = variable.get()
        if any(sharing.overlap(value, each) for each in scratch):  # The function writes it through a view.
            continue
        if memos.cover(variable, ()) or _is_code(variable, value) or _is_a_librarys(variable, value):
            continue
        now = fingerprint(value)
        if (fresh := _fresh(variable, 0)) is None:
            with suppress(Exception):  # Pickling runs the analyst's code, which may raise anything.
                if now.size_bytes <= UNCOMPARED_BYTES:
                    found.append(Setting(variable, now, partial(pickle.loads, bytecode.dumps(value))))
            continue
        changed = {path for path in _differences(now.parts, fresh) if not memos.cover(variable, path)}
        changed -= _at_their_defaults(variable, now) - fresh.keys()
        # What differs between two imports is nobody's setting: a start time, or a generator without a seed.
        if changed and changed - _differences(fresh, _fresh(variable, 1, fresh) or {}):
            found += _sent(variable, value, now, changed, copy)
        elif changed:
            unsteady.add(variable)
    return _with_their_ties(found, reach.variables - unsteady)


def _with_their_ties(found: list[Setting], candidates: set[Variable]) -> list[Setting]:
    """The candidates that share something with a setting go along in one pickle, unless they are large."""
    changed = {variable for each in found for variable in each.variables}
    if all(map(is_fixed, changed)):
        return found
    for group in sharing.groups(each for each in sorted(candidates) if not is_fixed(each)):
        if changed.isdisjoint(group):
            continue
        group = sharing.Together(
            each
            for each in group
            if each in changed or fingerprint(each.get()).size_bytes <= UNCOMPARED_BYTES
        )
        with suppress(Exception):  # Pickling runs the analyst's code, which may raise anything.
            whole = Setting(
                group, fingerprint(group.get()), partial(pickle.loads, sharing.dumps(group.get()))
            )
            found = [*(each for each in found if each.variable not in group), whole]
    return found


def installed_settings(reach: Reach) -> dict[Variable, Any]:
    """A small installed package may be anybody's, so only its public constants count, such as `GAIN = 5.0`.

    Its lists and dicts are mostly registries, which its other modules fill.
    """
    return {
        variable: value
        for module in _installed_modules(reach)
        for name, literal in _known(module).text.literals.items()
        if not name.startswith("_")
        and _is_immutable(literal)
        and _is_data(value := (variable := Variable(module, "", name)).get())
        and fingerprint(value) != fingerprint(literal)
    }


def read_installed_settings(reach: Reach) -> dict[Variable, Any]:
    """Only those to which the packages' texts lead, from the names that the analyst's code uses."""
    if not (settings := installed_settings(reach)):
        return {}
    texts = [_known(module).text for module in _installed_modules(reach)]
    names, more = set[str](), {"", *reach.names, *reach.entries}
    while more:
        names |= more
        more = {word for text in texts for name in more for word in text.uses.get(name, ())} - names
    return {variable: value for variable, value in settings.items() if variable.name in names}


def _installed_modules(reach: Reach) -> list[str]:
    packages = set(filter(_is_small, reach.packages))
    return [
        module
        for module in (sorted(sys.modules) if packages else ())
        if module.partition(".")[0] in packages and type(sys.modules[module]) is ModuleType
    ]


def _is_data(value: Any) -> bool:
    return _is_immutable(value) or isinstance(value, np.ndarray | np.generic)


@cache
def _is_small(package: str) -> bool:
    file = getattr(sys.modules.get(package), "__file__", None)
    return package not in ("tailrace", *sys.stdlib_module_names) and bool(
        file and files_of_small_package(file)
    )


def _sent(
    variable: Variable, value: Any, now: Fingerprint, changed: set[Path], copy: Callable[[Any], Any]
) -> list[Setting]:
    """A pool or a library's handle changes as it is used. It cannot be sent, so the workers keep theirs."""
    try:
        return [Setting(variable, now, partial(same, copy(value)))]
    except Exception as error:  # Pickling runs the analyst's code, which may raise anything.
        if (literal := _literal_of(variable)) not in (UNSET, [], {}):  # An empty container is a cache.
            return [Setting(variable, now, partial(scopes.made_here, variable, literal, str(error)))]
    found, owner = [], f"{variable.owner}.{variable.name}".lstrip(".")
    for step in sorted({path[0] for path in changed if path and path[0].startswith(".")}):
        with suppress(Exception):
            part = (inner := Variable(variable.module, owner, step[1:])).get()
            if part is not UNSET and not step.startswith("._"):
                found.append(Setting(inner, fingerprint(part), partial(same, copy(part))))
    return found


def _at_their_defaults(variable: Variable, now: Fingerprint) -> set[Path]:
    """The options in it that hold just what the module's own `setdefault` gives them."""
    return {
        path[1:]
        for path, default in _known(variable.module).text.defaults.items()
        if path[0] == variable.name and now.parts.get(path[1:]) == fingerprint(default).parts[()]
    }


def _differences(one: dict[Path, bytes], other: dict[Path, bytes]) -> set[Path]:
    return {path for path in one.keys() | other.keys() if one.get(path) != other.get(path)}


def _is_code(variable: Variable, value: Any) -> bool:
    """Whether it is a module, function, class or method under the name that it was defined with."""
    if issubclass(type(value), ModuleType):
        return variable.name in value.__name__.split(".")
    if variable.name in variables.DEFAULTS:
        return _is_immutable(tuple(value.values()) if isinstance(value, dict) else value)
    if variable.owner and hasattr(type(value), "__get__") and type(value) is not FunctionType:
        return True
    return variables.is_found_by_name(value) and value.__qualname__.rpartition(".")[2] == variable.name


def is_fixed(variable: Variable) -> bool:
    """Whether its value can only be replaced, and not be changed in place."""
    return _is_immutable(value := variable.get()) or _is_code(variable, value)


def _is_immutable(value: Any) -> bool:
    plain = (type(None), bool, int, float, complex, str, bytes)
    return type(value) in plain or (type(value) is tuple and all(map(_is_immutable, value)))


def _literal_of(variable: Variable) -> Any:
    return UNSET if variable.owner else _known(variable.module).text.literals.get(variable.name, UNSET)


def _is_a_librarys(variable: Variable, value: Any) -> bool:
    """Whether it is what a line such as `from os import environ` has put there."""
    source, name = _known(variable.module).text.imported.get(variable.name, ("", ""))
    library = sys.modules.get(source)
    if not library or is_own(library):
        return False
    return (getattr(library, name, UNSET) if name else library) is value


class Memos:
    """What the reached functions keep for themselves. The workers' functions fill their own."""

    def __init__(self, reach: Reach) -> None:
        self._paths: set[Path] = set()
        self._attributes = {f".{name}" for name in reach.cached}
        functions = reach.functions if reach.variables else set()
        called = _called(functions, reach.bound)
        own_calls = set().union(*(names_in(each.__code__) for each in called if travels_by_name(each)))
        for function in called | {each for each in functions if each.__name__ in _CONSTRUCTORS}:
            module = function.__globals__.get("__name__")
            if module != "__main__" and module in sys.modules:
                text, name = _known(module).text, function.__code__.co_name
                # A setter that a helper calls is that helper's set-up, as in `if n != N: prepare(n)`.
                is_set_up = _own_name(function) in own_calls
                for root, *steps in (text.stored if is_set_up else text.memos)[name]:
                    if root in ("self", "cls"):
                        self._attributes.update(steps[:1] if function in called else ())
                    elif steps and isinstance(other := function.__globals__.get(root), ModuleType):
                        self._paths.add((other.__name__, steps[0][1:], *steps[1:]))
                    else:
                        self._paths.add((module, root, *steps))

    def cover(self, variable: Variable, inner: Path) -> bool:
        module, owner, name = variable
        path = (module, owner, f".{name}", *inner) if owner else (module, name, *inner)
        return any(path[: len(each)] == each for each in self._paths) or not self._attributes.isdisjoint(path)


def _called(functions: set[FunctionType], bound: set[str]) -> set[FunctionType]:
    """Without the constructors, the methods that nothing calls, and what only those call.

    What they write is no memo: `self.options = load()` is just how an object gets its settings.
    """
    uses = {each: names_in(each.__code__) - {each.__name__} for each in functions}
    named, wanted = set().union(*uses.values()), {"__call__", "__getitem__", *bound}
    called = {each for each in functions if "." not in _own_name(each) and each.__name__ not in named}
    while True:
        wanted = wanted.union(*(uses[each] for each in called)) - _CONSTRUCTORS
        if not (more := {each for each in functions if each.__name__ in wanted} - called):
            return called
        called |= more


def _own_name(function: FunctionType) -> str:
    """A method's includes its class, and a local function's leaves out the function around it."""
    return function.__qualname__.rpartition("<locals>.")[2]


def _fresh(
    variable: Variable, number: int, otherwise: dict[Path, bytes] | None = None
) -> dict[Path, bytes] | None:
    """The variable's fingerprint after its module's fresh import of that number."""
    if _STAYS_HERE.get() or variables.is_importing_afresh:
        return None
    if _is_immutable(literal := _literal_of(variable)):  # So a module of constants needs no other process.
        return fingerprint(literal).parts
    if len(imports := _known(variable.module).imports) == number:
        for name, found in _import_afresh(variable.module).items():
            if name in sys.modules and len(_known(name).imports) == number:
                _known(name).imports.append(found)
    if (found := imports[number]) is None:
        return otherwise
    return found[variable].parts if variable in found else {}


def _import_afresh(name: str) -> dict[str, _Import | None]:
    texts = [each for each in reversed(sys.meta_path) if isinstance(each, OwnModules)]
    with NamedTemporaryFile() as file, suppress(OSError, EOFError, subprocess.SubprocessError):
        subprocess.run(
            [sys.executable, "-P", "-c", _REPORT, name, file.name, *sys.path],
            input=pickle.dumps((sys.argv, texts)),
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            timeout=IMPORT_S,
            check=True,
        )
        return dict(pickle.load(file))
    return {name: None}


def note_as_imported(name: str, settings: list[Variable]) -> None:
    """A module that this process has just imported needs no other.

    The `settings` count as changed though they may be in place, as when another module's import makes them.
    """
    found = variables.fingerprints_of(sys.modules[name])
    _known(name).imports = [{key: each for key, each in found.items() if key not in settings}] * 2


def is_as_imported(name: str) -> bool:
    """False also if that is not known."""
    return name in sys.modules and variables.fingerprints_of(sys.modules[name]) in _known(name).imports
