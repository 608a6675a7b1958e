"""Takes the copy for one call, or refuses it with the name of what cannot be copied."""

import builtins
import dis
import io
import pickle
import sys
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from types import FunctionType, ModuleType
from typing import Any

import numpy as np

from tailrace.executor import bytecode
from tailrace.executor.copies import compiled, generators, jitted, singletons, views
from tailrace.executor.copies.installed import library_options
from tailrace.executor.copies.installed.installed_code import Reachable
from tailrace.executor.copies.installed.lazy_arrays import LazyArrays
from tailrace.executor.copies.installed.named_files import NamedFiles
from tailrace.executor.copies.installed.settings import settings_behind
from tailrace.executor.copies.markers import Markers
from tailrace.executor.copies.names import names_in
from tailrace.executor.copies.opened import Opened
from tailrace.executor.copies.ownership import is_own
from tailrace.executor.copies.pickler import Referrer, importable_from
from tailrace.executor.copies.tables import TABLE_BYTES, Table, number_for
from tailrace.executor.copies.variables import Variable
from tailrace.executor.namespaces import closure_of, nested_code
from tailrace.executor.own_code.noise import Noise

MOST_NESTED = 40
"""Pickling recurses from each function into those that it names, and would exhaust Python's stack."""


class CopyError(TypeError):
    """Something cannot be sent to the workers. The message names it, and says what to do."""


@contextmanager
def refusing(what: str, pickler: bytecode.Pickler) -> Iterator[None]:
    try:
        yield
    except (CopyError, MemoryError):
        raise
    except Exception as error:  # Pickling runs the analyst's code, which may raise anything.
        raise CopyError(f"{what} cannot be sent to the workers: {pickler.refusal(error)}") from error


class Copy:
    """Some values as they are now, with all of the analyst's that they reach. It loads as an `Opened`."""

    def __init__(
        self, values: Sequence[Any], what: str, builds_analyses: bool = False, files: NamedFiles | None = None
    ) -> None:
        """`what` names the values in an error.

        Tasks get coordinates as plain arrays. In a copy that `builds_analyses`, they keep their axes.
        Given `files`, it only notes its `lazy_arrays` there. That suits no call, since a file may change.
        """
        written = _Writer(values, what, views.SharedMemory(), builds_analyses, files)
        if len(written.arrays) > 1 and (shared := views.SharedMemory(written.arrays)).stretches:
            written = _Writer(values, what, shared, builds_analyses, files)
        self.data, self.classes, self.markers = written.file.getvalue(), written.classes, written.markers
        self.tables = [(Table.of(buffer), buffer.readonly) for buffer in written.buffers]
        self._what, self._functions = what, written.functions
        self._uncopied = written.uncopied
        self._undefined = set(_undefined(self._functions))
        reach = Reachable(written.functions, written.by_name)
        self._settings, self._options = settings_behind(reach), library_options.take(reach.modules)
        memo = written.memo.copy() if written.generators else {}
        self._generator_places = [memo[id(generator)][0] for generator in written.generators]
        """Where its random generators are in the pickle's memo."""

    @property
    def imported_modules(self) -> list[str]:
        """The modules that a worker may import as it opens the copy, or as it runs its functions."""
        codes = {code for function in self._functions for code in nested_code(function.__code__)}
        instructions = (found for code in codes for found in dis.get_instructions(code))
        named = {found.argval for found in instructions if found.opname == "IMPORT_NAME"}
        return sorted(self._uncopied | {name for name in named if not is_own(sys.modules.get(name))})

    @property
    def digest(self) -> str:
        """Copies with the same one are equal. Equal copies may have different ones."""
        return repr([number_for(self.data), *(table.number for table, _ in self.tables)])

    def without_originals(self) -> dict[str, Any]:
        """Its attributes, less the analyst's own objects that it was taken from."""
        return vars(self) | {"classes": [], "markers": Markers(), "_functions": [], "_undefined": set()}

    def open(self) -> Opened:
        return Opened(self.data, self.tables)

    def __reduce__(self) -> tuple[Any, ...]:
        if late := self._undefined and self._undefined - set(_undefined(self._functions)):
            raise CopyError(
                f"{self._what} uses {min(name for _, name in late)!r}, which got its value only after the "
                "call was written. A call takes its variables as they are on its line: define it before"
            )
        return Opened, (
            self.data,
            self.tables,
            self._settings,
            self._generator_places,
            self._options,
        )


def _undefined(functions: Sequence[FunctionType]) -> Iterator[tuple[FunctionType, str]]:
    """The variables that have no value, and get none from these functions."""
    assigned = {name for function in functions for name in names_in(function.__code__).assigned}
    for function in functions:
        read = {read.variable for read in names_in(function.__code__).reads if read.is_global}
        missing = {name for name in read if name not in function.__globals__ and not hasattr(builtins, name)}
        missing |= {*function.__code__.co_freevars} - closure_of(function).keys()
        yield from ((function, name) for name in missing - assigned)


class _Postponed:
    """Stands for the variables that lay too deep, and are written at the end."""


class _Writer(bytecode.Pickler):
    """Pickles the values, and notes what it meets."""

    slims_classes = False

    def __init__(
        self,
        values: Sequence[Any],
        what: str,
        shared: views.SharedMemory,
        keeps_axes: bool,
        files: NamedFiles | None,
    ) -> None:
        self.file, self._shared, self._keeps_axes = io.BytesIO(), shared, keeps_axes
        self._lazy = files or LazyArrays(are_operands=keeps_axes)
        self.buffers: list[memoryview] = []
        self.arrays: list[Any] = []
        self.classes: list[type] = []
        self.functions: list[FunctionType] = []
        self.by_name: list[Any] = []
        self.uncopied: set[str] = set()
        self.generators: list[Any] = []
        self.markers = Markers()
        self._objects: list[Any] = []
        """Those that are copied by their own pickle."""
        self._postponed: list[Variable] = []
        self._jitted: set[int] = set()
        self._integers: dict[int, Referrer] = {}
        super().__init__(self.file, 5, partial(_keep_inside, self.buffers))
        self.holders.append(Referrer("an object in it", None))
        with refusing(what, self):
            self.dump([*values, _Postponed()])
            self._refuse_addresses()
            if self._makes_quantities():
                self._registries.check_application_registry()

    def _makes_quantities(self) -> bool:
        """Whether its code may use Pint's application registry, as `pint.Quantity` does."""
        if (pint := sys.modules.get("pint")) is None:
            return False
        makers = "Quantity", "Unit", "get_application_registry"
        words = {word for function in self.functions for word in names_in(function.__code__).words}
        is_imported = any(item is getattr(pint, name) for item in self.by_name for name in makers)
        return is_imported or ("pint" in self.uncopied | words and not words.isdisjoint(makers))

    def _refuse_addresses(self) -> None:
        for array in self.arrays if self._integers else ():
            if holder := self._integers.get(array.ctypes.data):
                self.holders.append(holder)
                raise ValueError("it is the address of an array in this process")

    def reducer_override(self, item: Any) -> Any:
        if issubclass(type(item), FunctionType | type) and importable_from(item):
            self.by_name.append(item)
        is_copied = jitted.is_numbas(item) and not importable_from(item)
        return (is_copied and jitted.reduce(item, self._jitted)) or super().reducer_override(item)

    def _reduce_variable(self, variable: Variable) -> Any:
        if len(self.holders) > MOST_NESTED:
            self._postponed.append(Variable(variable.namespace, variable.name))
            return tuple, ()
        reduced = super()._reduce_variable(variable)
        if type(variable.value) is int:
            self._integers[variable.value] = self.holders[-1]
        return reduced

    def _reduce_module(self, module: ModuleType) -> Any:
        reduced = super()._reduce_module(module)
        if not is_own(module):
            self.uncopied.add(module.__name__)
        if variables := compiled.fortran_variables(module):
            return *reduced, variables, None, None, compiled.set_fortran_variables
        return reduced

    def _reduce_function(self, function: FunctionType) -> Any:
        self.functions.append(function)
        make, arguments, (attributes, needed), *rest = super()._reduce_function(function)
        return make, arguments, (attributes, [*needed, *jitted.overloads_of(function)]), *rest

    def _reduce_class(self, kind: type) -> Any:
        self.classes.append(kind)
        return super()._reduce_class(kind)

    def _reduce_object(self, item: Any) -> Any:
        kind = type(item)
        if kind is _Postponed:
            variables, self._postponed = self._postponed, []
            return len, ([*variables, _Postponed()] if variables else [],)
        if kind is Markers:
            reached = (item for _, item in self.memo.copy().values())
            self.markers = Markers.of(self._objects, self.functions, reached)
            return Markers, (*self.markers,)
        if kind is Noise:  # A recipe's copy chooses no seed, which would then enter its definitions.
            return NotImplemented if self._keeps_axes else item.reduce_for_a_call()
        if issubclass(kind, generators.KINDS) and not singletons.name_of(item):
            self.generators.append(item)
        if not issubclass(kind, np.ndarray):
            reduced = self._lazy.reduce(item) or super()._reduce_object(item)
            if reduced is NotImplemented:
                self._objects.append(item)
            return reduced
        is_ours = kind.__module__.startswith("tailrace.")
        if is_ours and self._keeps_axes and getattr(item, "dims", None):
            return NotImplemented
        if kind is np.memmap or is_ours:  # These travel as plain arrays.
            return np.asarray, (np.asarray(item),)
        self.arrays.append(item)
        return self._shared.reduce(item) or NotImplemented


def _keep_inside(large: list[memoryview], buffer: pickle.PickleBuffer) -> bool:
    if (contents := buffer.raw()).nbytes >= TABLE_BYTES:
        large.append(contents)
    return contents.nbytes < TABLE_BYTES
