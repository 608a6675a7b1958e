"""Digests of the values that an analyst passes to Tailrace, which are equal in every process.

Data counts by value, and a library's function by its name. An analyst's own function counts by its source
text, and by the values of the variables that it uses. Saved states hold these digests, so whoever changes how
one is made must keep the earlier way too, as `earlier_releases` does.
"""

import copyreg
import ctypes
import dis
import hashlib
import os
import re
import sys
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import MISSING, fields, is_dataclass
from enum import Enum
from functools import cache, cached_property, partial
from importlib import import_module
from importlib.util import find_spec
from numbers import Number
from operator import attrgetter
from pathlib import PurePath
from types import CodeType, FunctionType, MappingProxyType, MethodType, ModuleType
from typing import Any, TypeAlias

import dask.array as da
import numpy as np
from dask.delayed import Delayed

from tailrace.campaign.identity import details, module_uses
from tailrace.campaign.identity.module_uses import ModuleUse
from tailrace.campaign.identity.sources import SourceFile, Text
from tailrace.executor.copies import caches, compiled, jitted
from tailrace.executor.copies.ownership import is_compiled, is_library
from tailrace.executor.copies.pickler import LOCKS, can_be_copied, made_by_workers
from tailrace.executor.copies.variables import looked_up_names, searched_modules
from tailrace.executor.namespaces import closure_of, nested_code
from tailrace.executor.reads.fingerprints import IN_TEMPORARY, Fingerprints, batch_folders
from tailrace.graph import VirtualArray
from tailrace.protocol import pythons
from tailrace.protocol.arrays.labels import Labels
from tailrace.protocol.restarts.reads import Subject

RECURSION_LIMIT = 50_000
"""Digests recurse through all of an analyst's code that a function can reach, which can go this deep."""
COMPUTED_BYTES = 256 << 20
"""A larger Dask array counts by Dask's own name for it, which is a digest of how it was made."""
_ADDED = {"_abc_impl", "_make", "_replace", "_asdict"}
"""What Python adds to abstract classes and named tuples, which differs between its versions."""
_ANNOTATIONS = {"__annotate__", "__annotate_func__"}
"""From Python 3.14 on, these functions work out a class' annotations. They have no text of their own."""
_HEAP_TYPE = 1 << 9
"""The flag of a class that was made while Python ran."""
_LITERALS = (type(None), bool, int, float, complex, str, bytes, range, type(...))
_RANDOM_ID = re.compile(r"[0-9a-f]{8}-?[0-9a-f]{4}-?[14][0-9a-f]{3}-?[89ab][0-9a-f]{3}-?[0-9a-f]{12}")

Texts: TypeAlias = dict[CodeType | str, Text]
"""What source texts tell: by code for a function, and by name for a module."""


def digest(*parts: object) -> str:
    """The parts must be plain data, whose `repr` says all about them."""
    return hashlib.sha256(repr(parts).encode()).hexdigest()[:32]


def texts_behind(recipe: object) -> Texts:
    """The source texts that a recipe can reach. They travel with it, as the workers may lack the files."""
    digests = Digests({})
    with suppress(RecursionError):  # The workers may find the rest, or else know that they lack it.
        digests.of(recipe)
    return digests.texts


class Digests:
    """It remembers each object by its `id`, so it serves only while none of them changes."""

    has_functions = False
    """Whether the values are for the analyst's functions, which may use any part of them."""
    has_details = True
    """Whether `details` count, and a list differs from a tuple. Neither did up to format 4."""

    def __init__(self, texts: Texts, of_virtual: Callable[[VirtualArray], str] | None = None) -> None:
        """`of_virtual` gives the digest of each virtual array that is met."""
        self.texts, self._of_virtual = texts, of_virtual
        self.is_for_steps = False
        """Whether the functions run only in steps, and so in processes whose imports count for the state."""
        self.doubt = ""
        """Why the digests so far may have missed a change."""
        self.modules: set[str] = set()
        """The modules of all functions and classes that it has met, and those that are used as such."""
        self.looked_up: set[str] = set()
        """The analyst's modules that its functions ask for by a call, as in `import_module("helper")`."""
        self.classes: list[type] = []
        self._variables: list[tuple[str, Any]] = []
        self._known: dict[object, tuple[Any, str]] = {}
        """Each object beside its digest, so that it stays alive and no other takes its id."""
        self._file = cache(SourceFile)
        self._temporary_folder, self._depth_in_datasets = batch_folders().temporary, 0

    def of(self, value: Any) -> str:
        if type(value) in _LITERALS:
            return repr(self._without_place(value) if type(value) is str else value)
        key = value if isinstance(value, ModuleUse) else id(value)
        if key not in self._known:
            self._known[key] = (value, "itself")  # A recursive function meets this.
            self._depth_in_datasets += (is_dataset := _package(type(value)) == "xarray")
            self._known[key] = (value, digest(*[self.of(part) for part in self.parts(value)]))
            self._depth_in_datasets -= is_dataset
        return self._known[key][1]

    def _without_place(self, text: str) -> str:
        """Leaves out the folders that the analyst did not ask for, and that may be new in each batch job.

        One is that of the file from which xarray has read a dataset. The other is the temporary folder.
        """
        if self._depth_in_datasets and os.path.isabs(text) and os.path.exists(text):
            return os.path.basename(text)
        if self._temporary_folder and f"{text}/".startswith(f"{self._temporary_folder}/"):
            return IN_TEMPORARY + text.removeprefix(self._temporary_folder)
        return text

    def variables(self) -> frozenset[tuple[str, str]]:
        """The name and the digest of each variable with data that the functions so far have used."""
        return frozenset((name, self.of(value)) for name, value in self._variables)

    def added_after_recipe(self, classes: Iterable[type]) -> list[str]:
        """What a definition with these classes gains once its recipe has returned. See `earlier_releases`."""
        return []

    def parts(self, value: Any) -> Iterable[Any]:
        match value:
            case VirtualArray() if self._of_virtual:
                return "virtual", self._of_virtual(value)
            case np.ndarray():
                return *_parts_of_array(value), *self._details(details.of_array, value)
            case np.generic():
                return _parts_of_array(value)
            case np.dtype():
                return "dtype", tuple(value.descr)
            case da.Array() if not value.nbytes <= COMPUTED_BYTES:
                return "dask", value.name
            case da.Array() | Delayed():
                return "dask", self._computed(value)
            case _ if _package(type(value)) == "xarray" and hasattr(value, "variable"):  # A DataArray.
                coords = sorted(
                    (str(name), coordinate.dims, coordinate.values)
                    for name, coordinate in value.coords.items()
                )
                attributes = self._attributes(value.attrs)
                return (
                    "labelled",
                    value.values,
                    value.dims,
                    tuple(coords),
                    attributes,
                    *self._other_labels(value),
                    *(self._details(details.of_data_array, value) if self.has_functions else ()),
                )
            case Labels():
                return "labels", value.dims, sorted(value.coords.items()), value.units, value.coord_units
            case _ if type(value) is list and self.has_functions and self.has_details:
                return "list", *value  # As an index, a list picks rows where a tuple picks one element.
            case _ if type(value) in (tuple, list):
                return "sequence", *value
            case _ if type(value) in (dict, MappingProxyType):
                return "dict", *value.items()
            case set() | frozenset():
                return "set", *sorted(map(self.of, value))
            case PurePath():
                return "path", str(value)
            case slice():
                return "slice", value.start, value.stop, value.step
        return self._parts_of_code(value)

    def _details(self, find: Callable[[Any], dict[str, Any]], value: Any) -> Iterable[Any]:
        return [(name, detail) for name, detail in find(value).items() if detail] if self.has_details else ()

    def _computed(self, lazy: Any) -> Any:
        try:
            return lazy.compute(scheduler="sync")
        except Exception:
            self.doubt = "a Dask value that it uses cannot be computed where the recipe is compiled"
            return lazy.__dask_keys__()

    def _parts_of_code(self, value: Any) -> Iterable[Any]:
        if name := self._steady_name(value):
            return "library", name
        if parts := self._parts_of_compiled(value):
            return parts
        if isinstance(value, FunctionType | type):
            self.modules.add(str(value.__module__))
        if _is_named_in_library(value):
            return "library", _public_name(value)
        match value:
            case _ if type(value).__name__ in ("JitClassType", "StencilFunc") and jitted.is_numbas(value):
                return "numba", jitted.reduce(value, set())
            case partial():
                return "partial", value.func, value.args, value.keywords
            case MethodType():
                return "method", value.__func__, value.__self__
            case staticmethod() | classmethod():
                return type(value), value.__func__
            case property():
                return "property", value.fget, value.fset
            case cached_property():
                return "property", value.func
            case FunctionType():
                return self._parts_of_function(value)
            case type():
                self.classes.append(value)
                return *_parts_of_class(value), *self._details(_details_of_class, value)
            case ModuleType():
                return self._parts_of_module(ModuleUse(value, module_uses.public_names(value)))
            case ModuleUse():
                return self._parts_of_module(value)
        return self._parts_of_object(value)

    def _parts_of_compiled(self, value: Any) -> Iterable[Any] | None:
        """A module of f2py, or one of its routines, counts by its name and by its Fortran variables."""
        module, name = value.module if isinstance(value, ModuleUse) else value, ""
        if compiled.is_fortran(value) and (place := compiled.fortran_name(value)):
            module, name = place
        variables = compiled.fortran_variables(module) if is_compiled(module) else {}
        if not (name or variables):
            return None
        self.modules.add(module.__name__)
        return "fortran", module.__name__, name, variables

    def _parts_of_function(self, function: FunctionType) -> Iterable[Any]:
        code, variables = function.__code__, closure_of(function)
        if is_library(code.co_filename):
            # A library's decorator takes the name of what it wraps, which may be an analyst's function.
            parts = "wrapper", _public_name(function), variables, getattr(function, "__wrapped__", None)
            return *parts, *self._details(partial(details.of_library_function, self._file), function)
        codes = list(nested_code(code))
        instructions = [instruction for inner in codes for instruction in dis.get_instructions(inner)]
        read = sorted(
            {
                instruction.argval
                for instruction in instructions
                if instruction.opname in ("LOAD_GLOBAL", "LOAD_NAME")
            }
        )
        variables |= {name: function.__globals__[name] for name in read if name in function.__globals__}
        variables |= _imported(function, instructions) | self._searched(function)
        names = frozenset(name for inner in codes for name in inner.co_names)
        self.modules |= _import_names(function, instructions)
        used = module_uses.narrowed(variables, names, instructions, self.has_details)
        text, used = self._text_of(code), self._counted(code, used)
        for inner in codes[1:]:  # The function may make and return these, when its file is out of reach.
            self._look_up(inner)
        self._variables += [
            item for item in used.items() if not isinstance(item[1], FunctionType | ModuleUse)
        ]
        return "function", text, function.__defaults__, function.__kwdefaults__, used, vars(function)

    def _searched(self, function: FunctionType) -> dict[str, Any]:
        """All variables of the modules that travel whole with the function."""
        searched = [
            found for found in searched_modules(function) if self._counts_whole(found.__name__, function)
        ]
        endings = tuple(f".{name.lstrip('.')}" for name in looked_up_names(function))
        self.looked_up |= {module.__name__ for module in searched if f".{module.__name__}".endswith(endings)}
        return {
            f"all of {module.__name__}": tuple(
                sorted(x for x in vars(module).items() if not x[0].startswith("__"))
            )
            for module in searched
        }

    def _counts_whole(self, module: str, function: FunctionType) -> bool:
        """Whether a module counts that travels whole with the function. Each does."""
        return True

    def _counted(self, code: CodeType, variables: dict[str, Any]) -> dict[str, Any]:
        """What counts of a function's variables, which is all of them."""
        return variables

    def _digest_of(self, text: Text) -> str:
        return text.digest

    def _text_of(self, code: CodeType) -> Any:
        if text := self._look_up(code):
            return self._digest_of(text)
        return pythons.VERSION, tuple(map(_parts_of_bytecode, nested_code(code)))

    def _look_up(self, code: CodeType) -> Text | None:
        if code not in self.texts and (text := self._file(code.co_filename).text_of(code)):
            self.texts[code] = text
        return self.texts.get(code)

    def _parts_of_module(self, use: ModuleUse) -> Iterable[Any]:
        module, names = use.module, use.names
        self.modules.add(module.__name__)
        if _is_installed(module):
            return "library", module.__name__
        name, file = module.__name__, vars(module).get("__file__")
        # A module that was imported here has its text here. A copy of the analyst's came with its text.
        if file and sys.modules.get(name) is module and (text := self._file(file).text()):
            self.texts[name] = text
        names |= {"__getattr__"} if self.has_details else set()  # It gives the names that the module lacks.
        values = {name: use.within(name, vars(module)[name]) for name in sorted(names & vars(module).keys())}
        has_text = use.has_text and name in self.texts
        return "module", self._digest_of(self.texts[name]) if has_text else None, values

    def _parts_of_object(self, value: Any) -> Iterable[Any]:
        package = _package(type(value))
        if package == "tailrace" and is_dataclass(value):  # A mark such as `without_copies`.
            return "marked", *(getattr(value, field.name) for field in fields(value))
        if package == "numba" and hasattr(value, "__wrapped__"):  # Its pickle differs in every process.
            return "numba", value.__wrapped__, *self._details(details.of_numba_function, value)
        if package == "numba" and type(value).__name__ == "DUFunc" and self.has_details:
            return "numba", value._dispatcher.py_func, *self._details(details.of_numba_function, value)
        if parts := self._parts_of_transient(value) or self._details(details.of_unit, value):
            return parts
        if isinstance(value, Enum):
            return "member", type(value), value.name, value.value, *self._details(details.of_member, value)
        if isinstance(value, np.ufunc):
            return "ufunc", value.__name__
        if package == "scipy" and any(kind.__name__ == "cKDTree" for kind in type(value).__mro__):
            return "tree", value.data, value.leafsize, value.boxsize  # Its pickle has addresses in it.
        try:
            registered = copyreg.dispatch_table.get(type(value))
            reduced = registered(value) if registered else value.__reduce_ex__(4)
        except Exception:
            if self.is_for_steps and not can_be_copied(value):
                return _parts_of_uncopied(value)
            self.doubt = f"an object of the type {type(value).__name__} cannot be compared"
            return "object", type(value)
        if isinstance(reduced, str):  # It is known by its name, but may wrap a function, as a cache does.
            return "named", _public_name(value, reduced), getattr(value, "__wrapped__", None)
        if str(type(value).__module__).startswith("scipy.stats") and isinstance(
            state := value.__getstate__(), dict
        ):
            # A distribution holds NumPy's global generator, which each process seeds anew.
            own = {key: item for key, item in state.items() if not isinstance(item, np.random.RandomState)}
            return "distribution", type(value), own
        states = [self._without_random_ids(value, state) for state in reduced[2:3]]
        return "object", *reduced[:2], *states, *(tuple(items or ()) for items in reduced[3:5])

    def _parts_of_transient(self, value: Any) -> Iterable[Any] | None:
        """What an object stands for that belongs to one process, such as a lock or an open file."""
        if type(value) in LOCKS:
            return ("lock",)
        if self.is_for_steps and isinstance(value, ctypes.CDLL):
            return _parts_of_uncopied(value)
        if type(value) is caches.CACHE and (entries := caches.entries_of(value)):
            return "cache", value.__wrapped__, tuple(map(tuple, entries))
        if _package(type(value)) == "xarray" and type(value).__name__ == "CachingFileManager":
            _, arguments, _, options, *_ = value.__getstate__()
            return "open file", Fingerprints().of(Subject("file", str(arguments[0]))), arguments, options
        return None

    def _without_random_ids(self, value: Any, state: Any) -> Any:
        """A library may tell its objects apart by a UUID, which says nothing about what they hold."""

        def plain(item: Any) -> Any:
            return "id" if type(item) is str and _RANDOM_ID.fullmatch(item) else item

        if is_own_class(type(value)) or _package(type(value)) in sys.stdlib_module_names:
            return state
        if type(state) is dict:
            return {name: plain(item) for name, item in state.items()}
        return tuple(map(plain, state)) if type(state) is tuple else plain(state)

    def _attributes(self, attributes: dict[Any, Any]) -> dict[Any, Any]:
        """What counts of a DataArray's. Tools add the date to `history` whenever they write it."""
        if self.has_functions:
            return {key: item for key, item in attributes.items() if key != "history"}
        return self._units_and_numbers(attributes)

    def _other_labels(self, array: Any) -> Iterable[Any]:
        """A function may also use a DataArray's name, and the attributes of its coordinates."""
        coords = sorted((str(name), self._attributes(coord.attrs)) for name, coord in array.coords.items())
        return (array.name, tuple(coords)) if self.has_functions else ()

    def _units_and_numbers(self, attributes: dict[Any, Any]) -> dict[Any, Any]:
        return {
            key: item
            for key, item in attributes.items()
            if key == "units" or isinstance(item, Number | np.ndarray)
        }

    def _steady_name(self, item: Any) -> str:
        """The name of one of the objects that differ between versions of NumPy or Python, or else nothing."""
        if item is MISSING:
            return "dataclasses.MISSING"
        is_numpys = isinstance(item, np.ufunc) and item is vars(np).get(item.__name__)
        return f"numpy.{item.__name__}" if is_numpys else ""


def _parts_of_uncopied(value: Any) -> Iterable[Any]:
    """Each worker makes such an object by an import, whose code and reads are compared in its place."""
    module, name = made_by_workers().get(id(value), (None, ""))
    return "made by workers", type(value).__name__, module and module.__name__, name


def _parts_of_bytecode(code: CodeType) -> Iterable[Any]:
    """All that decides what it does, for a function that has no source text. Its lines' numbers do not."""
    constants = [
        ("code", constant.co_name) if isinstance(constant, CodeType) else constant
        for constant in code.co_consts
    ]
    arguments = code.co_argcount, code.co_posonlyargcount, code.co_kwonlyargcount, code.co_flags
    names = code.co_names, code.co_varnames, code.co_cellvars, code.co_freevars
    return code.co_code, code.co_exceptiontable, tuple(constants), arguments, names


def _parts_of_array(value: Any) -> Iterable[Any]:
    data = np.ascontiguousarray(value)
    if data.dtype.char in "gG":  # Some of a long double's bytes are padding, which can hold anything.
        data = data.astype(str)
    content = data.tolist() if data.dtype.hasobject else hashlib.sha256(data.view(np.uint8).data).hexdigest()
    mask = (np.ma.getmaskarray(value), value.fill_value) if np.ma.is_masked(value) else None
    return "array", value.shape, value.dtype, content, mask, getattr(value, "dims", None)


def _parts_of_class(kind: type) -> Iterable[Any]:
    if not kind.__flags__ & _HEAP_TYPE:
        return "library", _public_name(kind)
    written = sorted((name, item) for name, item in vars(kind).items() if _is_written(kind, name, item))
    defaults = [(f.name, f.default, f.default_factory) for f in fields(kind)] if is_dataclass(kind) else []
    return "class", kind.__name__, kind.__bases__, tuple(written), tuple(defaults)


def _details_of_class(kind: type) -> dict[str, Any]:
    """A class' details, with the special methods that are no plain functions, as under a decorator."""
    methods = {
        name: item
        for name, item in sorted(vars(kind).items())
        if name.startswith("__") and name not in _ANNOTATIONS and not _is_written(kind, name, item)
        if (code := details.behind_special_method(item)) is not None
        if not (isinstance(code, FunctionType) and _is_generated(code))
    }
    metaclasses = [type(kind)] * is_own_class(type(kind))
    return details.of_class(kind) | {"methods": methods, "metaclass": metaclasses}


def _is_named_in_library(item: Any) -> bool:
    """Whether its name leads to it in a library. An analyst's file may be called like a library too."""
    with suppress(Exception):  # An object may do anything when it is asked for an attribute.
        module = sys.modules[item.__module__]
        return attrgetter(item.__qualname__)(module) is item and _is_installed(module)
    return False


def _is_written(kind: type, name: str, item: Any) -> bool:
    """Whether a class attribute is its author's own, and not one that Python or a decorator has added."""
    if type(item).__name__ == "_tuplegetter":  # A named tuple's field, which is among its `_fields` too.
        return False
    if name in _ANNOTATIONS:
        return False
    if not name.startswith("__"):
        return name not in _ADDED and not (issubclass(kind, Enum) and name[0] == name[-1] == "_")
    item = getattr(item, "__func__", item)
    return isinstance(item, FunctionType) and not (
        _is_generated(item) or is_library(item.__code__.co_filename)
    )


def _is_generated(function: FunctionType) -> bool:
    """Whether it is a method that a dataclass or a named tuple was given."""
    return function.__code__.co_qualname.startswith("__create_fn__") or _package(function).startswith(
        "namedtuple_"
    )


def is_own_class(item: Any) -> bool:
    module = sys.modules.get(item.__module__) if isinstance(item, type) else None
    return isinstance(item, type) and not (module and _is_installed(module))


def _is_installed(module: ModuleType) -> bool:
    file = vars(module).get("__file__")
    return is_library(file) if file else module.__name__.partition(".")[0] in sys.stdlib_module_names


def _package(item: Any) -> str:
    return str(getattr(item, "__module__", "")).partition(".")[0]


def _public_name(item: Any, name: str = "") -> str:
    """It leaves out the private modules, and all of Tailrace's, so that code may move among those."""
    module = "tailrace" if _package(item) == "tailrace" else str(getattr(item, "__module__", ""))
    return f"{module.partition('._')[0]}.{name or item.__qualname__}"


def _import_names(function: FunctionType, instructions: list[dis.Instruction]) -> set[str]:
    """The names of the modules that a function imports when it runs, among others that are no modules."""
    names, module = set(), ""
    for instruction in instructions:
        if instruction.opname == "IMPORT_NAME":
            names.add(module := instruction.argval)
        elif instruction.opname == "IMPORT_FROM":
            names.add(f"{module}.{instruction.argval}".lstrip("."))
    if package := function.__globals__.get("__package__"):  # An import may be relative.
        names |= {f"{package}.{name}" for name in names}
    return names


def _imported(function: FunctionType, instructions: list[dis.Instruction]) -> dict[str, ModuleType]:
    """The analyst's own modules among those that a function imports when it runs."""
    found = {}
    for name in sorted(_import_names(function, instructions)):
        with suppress(Exception):  # Many of the names are no modules.
            top = find_spec(name.partition(".")[0])
            if top and not (top.origin and (not top.has_location or is_library(top.origin))):
                found[f"import {name}"] = import_module(name)
    return found
