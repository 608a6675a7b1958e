"""A call's copy once it is loaded: modules and classes that belong to that call alone."""

import io
import pickle
import sys
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from types import FunctionType, ModuleType
from typing import Any

import numpy as np
from cloudpickle.cloudpickle import _DYNAMIC_CLASS_TRACKER_BY_CLASS as CLASS_KEYS
from cloudpickle.cloudpickle import subimport

from tailrace.executor.copies import caches, compiled, generators, rebuilding
from tailrace.executor.copies.installed import library_options
from tailrace.executor.copies.installed.settings import PackageSetting, compare
from tailrace.executor.copies.ownership import import_folder
from tailrace.executor.copies.tables import Table


class Opened:
    def __init__(
        self,
        data: bytes,
        tables: Sequence[tuple[Table, bool]],
        settings: Sequence[PackageSetting] = (),
        generator_places: Sequence[int] = (),
        options: library_options.Options | None = None,
    ) -> None:
        """`tables` has the contents of the pickle's large arrays, and whether each is read-only.

        `generator_places` says where its random generators are in the pickle's memo.
        """
        self._packed = data, tables, settings, generator_places, options
        self._options = library_options.Options()
        """This call's options of libraries. While it runs, those that they have replaced."""
        self.modules: dict[str, ModuleType] = {}
        """The copies of imported modules, by name."""
        self.calls = 0
        self._namespaces: list[ModuleType] = []
        """The copies of all modules and scripts."""
        self._classes: dict[str, type] = {}
        """By the key that cloudpickle has given the original."""
        self._hidden: dict[str, ModuleType | None] = {}
        """What `sys.modules` had in the places that the copies now take."""
        self._fortran: dict[ModuleType, dict[tuple[str, str], Any]] = {}
        """This call's Fortran variables. While it runs, those that they have replaced."""
        own: dict[Any, Any] = {
            compiled.set_fortran_variables: self._fortran.__setitem__,
            rebuilding.new_module: self._new_module,
            rebuilding.new_class: self._new_class,
            rebuilding.imported: self._imported,
            subimport: self._installed,
        }
        homes, importing = {function.__module__ for function in own}, self._importing
        wanted, replaced = library_options.of_installed(options or {}), self._options

        class Unpickler(pickle.Unpickler):
            def find_class(self, module: str, name: str) -> Any:
                with importing(module):
                    found = super().find_class(module, name)
                # JAX narrows an array as it loads it. No library may be imported ahead of its turn for that.
                due = {key: wanted[key] for key in wanted.keys() - replaced if key[0] == module.split(".")[0]}
                library_options.swap(due)
                replaced.update(due)
                return own.get(found, found) if module in homes else found

        buffers = (table.contents if is_read_only else table.private() for table, is_read_only in tables)
        unpickler = Unpickler(io.BytesIO(data), buffers=buffers)
        try:  # Loading may run the analyst's code, or have Numba compile it. So each module is shown at once.
            self.values: Sequence[Any] = unpickler.load()
        finally:
            self._hide_modules()
            library_options.swap(replaced)
        self._options = wanted
        compare(settings)
        memo = unpickler.memo.copy() if generator_places else {}
        self._generators = [(memo[place], generators.state_of(memo[place])) for place in generator_places]

    def __reduce__(self) -> tuple[Any, ...]:
        return Opened, self._packed

    def value(self, number: int) -> Any:
        return self.values[number]

    def variables(self) -> list[Any]:
        """All that its functions can change is reached from these."""
        namespaces = (vars(owner) for owner in (*self._namespaces, *self._classes.values()))
        named = [item for names in namespaces for item in names.items() if not _is_pythons(*item)]
        return [self.values, named, self._fortran]

    @contextmanager
    def entered(self) -> Iterator[None]:
        """In this block, an import of one of the analyst's modules gives the copy."""
        library_options.swap(self._options)
        self._swap_fortran_variables()
        self._show_modules()
        try:
            yield
        finally:
            self._hide_modules()
            self._swap_fortran_variables()
            library_options.swap(self._options)

    def call(self, function: Callable[..., Any], constants: int, /, *arguments: Any) -> Any:
        """The first `constants` arguments are this call's own. The others may come from other calls."""
        self.calls += 1
        if self._classes:
            arguments = (*arguments[:constants], *map(self._adopted, arguments[constants:]))
        with self.entered():
            returned = function(*arguments)
        if any(generators.state_of(generator) != state for generator, state in self._generators):
            raise RuntimeError(generators.REFUSAL)
        return returned

    def _swap_fortran_variables(self) -> None:
        """A process can load a compiled module only once, so its calls must take turns."""
        for module, variables in self._fortran.items():
            self._fortran[module] = compiled.fortran_variables(module)
            compiled.set_fortran_variables(module, variables)

    def _show_modules(self) -> None:
        for name, module in self.modules.items():
            self._hidden.setdefault(name, sys.modules.get(name))
            sys.modules[name] = module

    def _hide_modules(self) -> None:
        while self._hidden:
            name, original = self._hidden.popitem()
            if original is None:
                sys.modules.pop(name, None)
            else:
                sys.modules[name] = original

    def _new_module(
        self, header: dict[str, Any], reasons: dict[str, str], is_imported: bool, wraps_compiled_code: bool
    ) -> ModuleType:
        module = rebuilding.new_module(header, reasons, is_imported, wraps_compiled_code)
        self._namespaces.append(module)
        if not is_imported:
            return module
        if folder := import_folder(header):
            rebuilding.search_last(folder)  # Code may compute the name of one of its neighbours.
        if folder and wraps_compiled_code:  # What its import sets up inside that code is in no copy.
            with suppress(ModuleNotFoundError):  # A call that needs the compiled module will say so.
                self._imported(module.__name__, folder)
        self.modules[module.__name__] = module
        self._show_modules()
        return module

    @contextmanager
    def _importing(self, module: str) -> Iterator[None]:
        """An import happens once for all calls, so it sees and sets the worker's options of libraries."""
        options = {} if module in sys.modules else self._options
        library_options.swap(options)
        try:
            yield
        finally:
            library_options.swap(options)

    def _installed(self, name: str) -> Any:
        with self._importing(name):
            return subimport(name)

    def _imported(self, name: str, *arguments: Any) -> ModuleType:
        """A module that the worker imports outlives this call, so it must not import the call's copies."""
        self._hide_modules()
        try:
            with self._importing(name):
                return rebuilding.imported(name, *arguments)
        finally:
            self._show_modules()

    def _new_class(
        self, make: Callable[..., type], arguments: tuple[Any, ...], key: str, watchers: Sequence[type]
    ) -> type:
        """It keeps its original's key, so that its objects come home to the analyst's own class."""
        if key not in self._classes:
            self._classes[key] = rebuilding.new_class(make, arguments, None, watchers)
            CLASS_KEYS[self._classes[key]] = key
        return self._classes[key]

    def _adopted(self, value: Any) -> Any:
        """A copy whose objects belong to this call's classes, or the value itself if they do already."""
        if _is_numbers(value):
            return value
        kept: list[Any] = []
        with suppress(Exception):  # It may hold what has no pickle, such as a C library's factorisation.
            _Splitter(file := io.BytesIO(), kept).dump(value)
            own = [self._classes.get(CLASS_KEYS.get(x), x) if isinstance(x, type) else x for x in kept]
            if any(new is not old for new, old in zip(own, kept, strict=True)):
                return _Joiner(io.BytesIO(file.getvalue()), own).load()
        return value


def _is_pythons(name: str, value: Any) -> bool:
    return name.startswith("__") and name.endswith("__") and not isinstance(value, FunctionType)


def parts_of(value: Any) -> tuple[list[Any], list[Any]]:
    """The arrays of numbers that its pickle would hold, each once, and all of the objects in it."""
    kept: list[Any] = []
    splitter = _Splitter(io.BytesIO(), kept)
    with suppress(Exception):  # Whoever packs the value will say what has no pickle.
        splitter.dump(value)
    arrays = {id(item): item for item in kept if _is_numbers(item)}
    return [*arrays.values()], [*kept, *(item for _, item in splitter.memo.copy().values())]


def _is_numbers(value: Any) -> bool:
    return type(value) is np.ndarray and not value.dtype.hasobject


class _Splitter(pickle.Pickler):
    """Pickles objects, and sets their code and their arrays aside in a list."""

    def __init__(self, file: io.BytesIO, kept: list[Any]) -> None:
        super().__init__(file)
        self._kept = kept

    def persistent_id(self, item: Any) -> int | None:
        is_code = isinstance(item, type | FunctionType | ModuleType | caches.CACHE)
        if not (is_code or _is_numbers(item)):
            return None
        self._kept.append(item)
        return len(self._kept) - 1


class _Joiner(pickle.Unpickler):
    def __init__(self, file: io.BytesIO, kept: list[Any]) -> None:
        super().__init__(file)
        self._kept = kept

    def persistent_load(self, number: int) -> Any:
        return self._kept[number]
