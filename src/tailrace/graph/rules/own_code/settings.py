"""Finds what the analyst has changed in a module of their own, as in `helper.GAIN = 2`, to send it along.

Such a module travels by name, so the workers import it afresh. A setting is a variable that a call can reach,
and whose value is not the one that an import gives it. To learn that value, another process imports the
module. All other variables are left to the workers: tables that an import builds, locks, their host's name.
"""

import os
import pickle
import subprocess
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from functools import cache, partial, reduce
from tempfile import NamedTemporaryFile
from types import FunctionType, ModuleType
from typing import Any, TypeAlias
from weakref import WeakKeyDictionary

import numpy as np

from tailrace.executor import bytecode, hash_seeds, scopes, sharing, variables
from tailrace.executor.kernels.elementwise import same
from tailrace.executor.own_modules import OwnModules
from tailrace.executor.scopes import Setting
from tailrace.executor.variables import UNSET, Fingerprint, Imported, Path, Variable, fingerprint
from tailrace.graph.rules.libraries import files_of_small_package
from tailrace.graph.rules.own_code.memos import Memos
from tailrace.graph.rules.own_code.module_texts import ModuleText, text_of
from tailrace.graph.rules.own_code.reach import Reach, is_own
from tailrace.graph.rules.own_code.writes import definitions_of, is_a_librarys

IMPORT_S = 60
MOST_IMPORTS = 10
"""With this many hash seeds, a set of two names has the same order in all just once in 512 times."""
UNCOMPARED_BYTES = 16 << 20
"""Where no fresh import tells which variables have changed, all up to this size are taken along."""
_REPORT = """import sys
_, name, file, *sys.path[:] = sys.argv
from tailrace.executor.variables import report
report(name, file)"""
_STAYS_HERE = ContextVar("stays_here", default=False)

_Import: TypeAlias = dict[Variable, Imported]


_IMPORTS: WeakKeyDictionary[ModuleText, list[_Import | None]] = WeakKeyDictionary()


def _imports(module: str) -> list[_Import | None]:
    """Its variables after each fresh import, or None if that failed. They serve until it is reloaded."""
    return _IMPORTS.setdefault(text_of(module), [])


@contextmanager
def staying_here() -> Iterator[None]:
    """The calls of this block will run in this process, whose modules may have changed again by then."""
    token = _STAYS_HERE.set(True)
    try:
        yield
    finally:
        _STAYS_HERE.reset(token)


class Settings:
    def __init__(self, reach: Reach, copy: Callable[[Any], Any]) -> None:
        """`copy` takes a value as it is now."""
        self._copy, self._import_count, self._has_other_order = copy, 2, False
        self._find(reach, memos := Memos(reach))
        # The order may be a set's. No import has this process' hashes then, and two may agree by chance.
        if self._has_other_order and hash_seeds.own() is None:
            self._import_count = MOST_IMPORTS
            self._find(reach, memos)
        # A flag that arrived without its table would make the workers skip filling that.
        if self._may_have_flag and memos.can_be_sent:
            self._find(reach, Memos(reach, are_sent=True))

    def _find(self, reach: Reach, memos: Memos) -> None:
        self._memos, self._may_have_flag = memos, False
        self.found = [
            Setting(variable, fingerprint(value), partial(same, self._copy(value)))
            for variable, value in installed_settings(reach).items()
        ]
        self.unread: list[Variable] = []
        """The parts of those that the functions write and never read, such as a sum of running times."""
        self._optional: list[Variable] = []
        """The other variables that may go along if they share something with a setting."""
        self._behind: list[Variable] = []
        """Those that the workers have already, and must keep."""
        self._homes: dict[Variable, dict[int, Variable]] = {}
        """By variable and `id`: where the workers have its unchanged objects."""
        for variable in sorted(reach.variables):
            value = variable.get()
            if self._memos.is_memo(variable):
                self._optional.append(variable)
            elif not (_is_code(variable, value) or _is_a_librarys(variable, value)):
                self._compare(variable, value)
        if not all(is_fixed(variable) for each in self.found for variable in each.variables):
            self._keep_ties()

    def _compare(self, variable: Variable, value: Any) -> None:
        met: dict[Path, list[Any]] = {}
        now = fingerprint(value, met=met)
        if (fresh := _fresh(variable, 0)) is None:
            with suppress(Exception):  # Pickling runs the analyst's code, which may raise anything.
                if now.size_bytes <= UNCOMPARED_BYTES and not self._memos.among([()], met, None):
                    self.found.append(Setting(variable, now, partial(pickle.loads, bytecode.dumps(value))))
                    return
            self._optional.append(variable)
            self._homes[variable] = {}
            return
        different = _differences(now.parts, fresh.parts)
        memos = self._memos.among(different, met, fresh.arrays)
        changed = different - memos - (_at_their_defaults(variable, now) - fresh.parts.keys())
        touched = {path[:length] for path in changed for length in range(len(path) + 1)}
        self._homes[variable] = {
            id(item): variable.below(path)
            for path, (item, *_) in met.items()
            if not (path in touched or _is_immutable(item) or isinstance(item, tuple))
            and different.isdisjoint(
                path[:length] for length in range(len(path) + (type(item) is not np.ndarray))
            )
            and path in fresh.parts
            and variable.below(path).get() is item
        }
        # What differs between two imports is nobody's setting: a start time, or a generator without a seed.
        steady = changed
        self._has_other_order |= bool(changed) and now.checksum == fresh.checksum
        for number in range(1, self._import_count):
            steady = steady and steady - _differences(fresh.parts, (_fresh(variable, number) or fresh).parts)
        if steady:
            self._send(variable, (), steady, different, met)
            steps = {path[-1] if path else f".{variable.name}" for path in steady}
            self._may_have_flag |= any(map(self._memos.is_stored, steps))
            written = {path[:length] for path in memos for length in range(1, len(path) + 1)} - touched
            self.unread += [
                variable.below(path)
                for path in sorted(written)
                if path[:-1] in touched - different and not self._memos.is_read(path[-1])
                if variable.below(path).get() is met.get(path, [None])[0]
            ]
        else:
            (self._behind if changed else self._optional).append(variable)

    def _send(
        self,
        whole: Variable,
        path: Path,
        changed: set[Path],
        different: set[Path],
        met: dict[Path, list[Any]],
    ) -> None:
        """Of what cannot be pickled, the workers keep their own, and get just the parts that have changed."""
        value = (variable := whole.below(path)).get()
        try:
            copy = partial(same, self._copy(value)) if value is not UNSET else variables.unset
            self.found.append(Setting(variable, fingerprint(value), copy))
            return
        except Exception as error:  # Pickling runs the analyst's code, which may raise anything.
            literal = _literal_of(variable)
            is_cache = _literal_of(whole) in (UNSET, [], {}) or literal in ([], {})  # Those begin empty.
            if path in changed and not is_cache:
                refusal = partial(scopes.made_here, variable, literal, str(error))
                self.found.append(Setting(variable, fingerprint(value), refusal))
                return
        if path in different and path and type(value) is not dict:
            return
        inners = sorted(each for each in {*met, *changed} if each[:-1] == path != each)
        has_set_up = not all(
            sharing.can_be_sent(whole.below(each).get()) for each in changed.intersection(inners)
        )
        for inner in inners:
            part = whole.below(inner).get()
            # A pool or a library's handle changes its private attributes as it is used.
            is_private = inner[-1].startswith("._") and is_a_librarys(value)
            if is_private or type(value) is tuple or part is not met.get(inner, [UNSET])[0]:
                continue
            if has_set_up and self._memos.is_stored(inner[-1]):  # It may be the flag of that set-up.
                continue
            if any(each[: len(inner)] == inner for each in changed):
                self._send(whole, inner, changed, different, met)
            elif inner not in different:
                self._behind.append(whole.below(inner))
                homes = self._homes[whole].items()
                self._homes[self._behind[-1]] = {
                    key: at for key, at in homes if at.inner[: len(inner)] == inner
                }

    def _keep_ties(self) -> None:
        """Variables that share something go in one pickle. That refers to what they share with any others."""
        changed = {variable for each in self.found for variable in each.variables}
        shared = (each for each in sorted({*changed, *self._optional, *self._behind}) if not is_fixed(each))
        for group in sharing.groups(shared):
            if changed.isdisjoint(group):
                continue
            going = sharing.Together(each for each in group if each in changed or self._can_go_along(each))
            staying = [each for each in group if each not in going and each in self._homes]
            homes = {key: home for each in staying for key, home in self._homes[each].items()}
            own, pinned = [each for each in going if each in changed], sharing.held_by(staying)
            kept = [each for each in self.found if each.variable not in going]
            if all(_is_pinned(each, pinned) and id(each.get()) not in homes for each in own):
                self.found = [*kept, *map(_in_place, own)]
            elif len(going) > 1 or homes or sharing.has_views(going.get()):
                with suppress(Exception):  # Pickling runs the analyst's code, which may raise anything.
                    copy = partial(sharing.loads, sharing.dumps(going.get(), homes))
                    self.found = [*kept, Setting(going, fingerprint(going.get()), copy)]

    def _can_go_along(self, variable: Variable) -> bool:
        """A copy of a function would have copies of its global variables."""
        return (
            variable not in self._behind
            and type(value := variable.get()) is not FunctionType
            and fingerprint(value).size_bytes <= UNCOMPARED_BYTES
            and sharing.can_be_sent(value)
        )


def _is_pinned(variable: Variable, held: set[int]) -> bool:
    """Whether it is an array whose memory is used by something that cannot be copied along with it."""
    if sharing.layout_of(variable) is None:
        return False
    value = variable.get()
    is_addressed = (
        not (variable.owner or variable.inner) and variable.name in text_of(variable.module).addressed
    )
    return is_addressed or sharing.is_lent(value) or id(sharing.base_of(value)) in held


def _in_place(variable: Variable) -> Setting:
    copy = np.array(variable.get())
    return Setting(
        sharing.Contents(variable, sharing.layout_of(variable)), fingerprint(copy), partial(same, copy)
    )


def installed_settings(reach: Reach) -> dict[Variable, Any]:
    """A small installed package may be anybody's, so only its public constants count, such as `GAIN = 5.0`.

    Its lists and dicts are mostly registries, which its other modules fill.
    """
    return {
        variable: value
        for module in _installed_modules(reach)
        for name, literal in text_of(module).literals.items()
        if not name.startswith("_")
        and _is_immutable(literal)
        and _is_data(value := (variable := Variable(module, "", name)).get())
        and fingerprint(value) != fingerprint(literal)
    }


def read_installed_settings(reach: Reach) -> dict[Variable, Any]:
    """Only those to which the packages' texts lead, from the names that the analyst's code uses."""
    if not (settings := installed_settings(reach)):
        return {}
    texts = [text_of(module) for module in _installed_modules(reach)]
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


def _at_their_defaults(variable: Variable, now: Fingerprint) -> set[Path]:
    """The options in it that hold just what the module's own `setdefault` gives them."""
    return {
        path[1:]
        for path, default in text_of(variable.module).defaults.items()
        if path[0] == variable.name and now.parts.get(path[1:]) == fingerprint(default).parts[()]
    }


def _differences(one: dict[Path, bytes], other: dict[Path, bytes]) -> set[Path]:
    return {path for path in one.keys() | other.keys() if one.get(path) != other.get(path)}


def _is_code(variable: Variable, value: Any) -> bool:
    """Whether it is a module, function, class or method under the name that it was defined with."""
    if issubclass(type(value), ModuleType):
        return variable.name in value.__name__.split(".")
    if variable.inner:
        return False
    if variable.name in variables.DEFAULTS:
        is_plain = _is_immutable(tuple(value.values()) if isinstance(value, dict) else value)
        return is_plain and all(
            each.may_have(variable.name, value) for each in definitions_of(variable.place()[0])
        )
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
    whole = UNSET if variable.owner else text_of(variable.module).literals.get(variable.name, UNSET)
    return reduce(variables.part_of, variable.inner, whole)


def _is_a_librarys(variable: Variable, value: Any) -> bool:
    """Whether it is what a line such as `from os import environ` has put there."""
    source, name = text_of(variable.module).imported.get(variable.name, ("", ""))
    library = sys.modules.get(source)
    if not library or is_own(library):
        return False
    return (getattr(library, name, UNSET) if name else library) is value


def _fresh(variable: Variable, number: int) -> Imported | None:
    """The variable after its module's fresh import of that number."""
    if _STAYS_HERE.get() or variables.is_importing_afresh:
        return None
    if _is_immutable(literal := _literal_of(variable)):  # So a module of constants needs no other process.
        return Imported(fingerprint(literal).parts, {})
    if len(imports := _imports(variable.module)) == number:
        for name, found in _import_afresh(variable.module, number).items():
            if name in sys.modules and len(_imports(name)) == number:
                _imports(name).append(found)
    return None if (found := imports[number]) is None else found.get(variable, Imported({}, {}))


def _import_afresh(name: str, number: int) -> dict[str, _Import | None]:
    texts = [each for each in reversed(sys.meta_path) if isinstance(each, OwnModules)]
    with NamedTemporaryFile() as file, suppress(OSError, EOFError, subprocess.SubprocessError):
        subprocess.run(
            [sys.executable, "-P", "-c", _REPORT, name, file.name, *sys.path],
            input=pickle.dumps((sys.argv, texts)),
            env=os.environ | {hash_seeds.VARIABLE: hash_seeds.own() or str(number)},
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
    found, sent = variables.fingerprints_of(sys.modules[name]), {each[:3] for each in settings}
    _imports(name)[:] = [{key: each for key, each in found.items() if key[:3] not in sent}] * 2


def is_as_imported(name: str) -> bool:
    """False also if that is not known."""
    return name in sys.modules and variables.fingerprints_of(sys.modules[name]) in _imports(name)
