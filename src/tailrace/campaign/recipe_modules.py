"""Takes a recipe to a helper process, and keeps the analyst's modules there as they would be in a script."""

import io
import pickle
import sys
from collections.abc import Callable, Iterable
from contextlib import suppress
from importlib import import_module
from types import ModuleType
from typing import Any

from tailrace.executor import bytecode, namespaces, scopes
from tailrace.executor.variables import UNSET, Variable, fingerprint, fingerprints_of, variables_of
from tailrace.graph.rules import foreign
from tailrace.graph.rules.own_code import settings
from tailrace.graph.rules.own_code.memos import Memos
from tailrace.graph.rules.own_code.reach import Reach, is_own

_IMPORTED: set[str] = set()
"""The analyst's modules that recipes have imported in this process."""


def pack_recipe(recipe: Any) -> bytes:
    def checked(value: Any) -> Any:
        bytecode.dumps(value)
        return value

    changes = settings.Settings(Reach([recipe]), checked)
    pickler = bytecode.Pickler(file := io.BytesIO(), 5)
    foreign.sent(pickler.dump, (recipe, changes.found, changes.unread), "the recipe")
    # An object that the recipe took by `from config import OPTIONS` does not know its module otherwise.
    pickled = pickler.memo.copy()
    copied = [
        each for each in list(sys.modules.values()) if type(each) is ModuleType and namespaces.is_copied(each)
    ]
    named = {each: each.get(module) for module in copied for each in variables_of(module) if not each.owner}
    pickler.dump({key: each for key, each in named.items() if id(each) in pickled and _is_container(each)})
    return file.getvalue()


def _is_container(value: Any) -> bool:
    """Whether it is data that can be changed in place."""
    return not (callable(value) or isinstance(value, ModuleType | str | bytes | tuple))


class OpenRecipe:
    """A fresh copy of a recipe, with its settings in place."""

    def __init__(self, pickled: bytes) -> None:
        if not all(map(settings.is_as_imported, _IMPORTED)):  # An earlier run of the recipe has changed one.
            while _IMPORTED:
                sys.modules.pop(_IMPORTED.pop(), None)
        self._before, earlier_copies = set(sys.modules), set(namespaces.COPIES)
        reader = pickle.Unpickler(io.BytesIO(pickled))  # It keeps the copies of modules alive.
        self._recipe, sent, unread = reader.load()
        modules = {each.__name__: each for each in set(namespaces.COPIES) - earlier_copies}
        for variable, value in reader.load().items():
            vars(modules.setdefault(variable.module, ModuleType(variable.module)))[variable.name] = value
        self._copies = {name: _Copy(each) for name, each in modules.items()}
        loaded = scopes.differing(sent)
        for name in self._newly_imported():
            settings.note_as_imported(name, [variable for each in sent for variable in each.variables])
        own = {each: each.get() for each in unread if each.module in sys.modules}
        for each in loaded:
            each.variable.set(each.value)
        for variable, value in own.items():  # What a trial call has left there must not enter a definition.
            variable.set(value)

    def run(self, arrays: Any) -> Any:
        try:
            return self._recipe(arrays)
        finally:
            _IMPORTED.update(self._newly_imported())

    def _newly_imported(self) -> list[str]:
        return [name for name in sys.modules.keys() - self._before if is_own(sys.modules[name])]

    def pass_on_changes(self, functions: Iterable[Callable[..., Any]]) -> None:
        """Makes what the recipe has changed in the copy of a module hold for these functions too.

        They may reach the same module by its name: through a module that came as text, an import inside a
        function, or a cache. That module is another object than the copy.
        """
        if not self._copies or not (functions := list(functions)):
            return
        reach = Reach(functions)
        while missing := (reach.imports & self._copies.keys()) - sys.modules.keys():
            try:
                for name in missing:
                    import_module(name)
            except Exception:  # The function will hear of that, if it ever runs the import.
                break
            reach = Reach(functions)
        memos = Memos(reach)
        for name in self._copies.keys() & sys.modules.keys():
            self._copies[name].note_twin()
        for variable in reach.variables:
            for copy in () if memos.is_memo(variable) else self._copies.values():
                copy.pass_on_to(variable)


class _Copy:
    """A module that has come as a copy. Its twin is the module that is imported by the same name."""

    def __init__(self, module: ModuleType) -> None:
        self._module = module
        self._fingerprints = {key: each.parts for key, each in fingerprints_of(module).items()}
        self._first_values = {each: each.get(module) for each in self._fingerprints}
        self._in_twin: dict[int, tuple[Variable, Any]] = {}
        """By `id`: the objects that the twin was imported with."""

    def note_twin(self) -> None:
        if not self._in_twin:
            own = (each for each in self._first_values if not each.owner and not settings.is_fixed(each))
            self._in_twin = {id(each.get()): (each, each.get()) for each in own}

    def pass_on_to(self, target: Variable) -> None:
        """The target may be the twin's own variable, or one that `from config import OPTIONS` has made."""
        source, _ = self._in_twin.get(id(target.get()), (None, None))
        if target.module == self._module.__name__:
            source = target
        elif source is None or source.get(self._module) is not self._first_values[source]:
            return
        with suppress(AttributeError):  # Only some of the module's functions may have come.
            value = source.get(self._module)
            if value is not UNSET and fingerprint(value).parts != self._fingerprints.get(source):
                self._fingerprints.pop(source, None)  # So a later change back is passed on too.
                target.set(value)
