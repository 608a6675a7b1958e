"""What a value holds besides its main contents, such as the unit of an array. A function may use any of it.

Most values have no such detail, and their digests are then the same as in format 4, which left all out.
"""

import inspect
import re
from collections.abc import Callable
from contextlib import suppress
from dataclasses import fields, is_dataclass
from enum import Enum
from functools import partialmethod, singledispatchmethod
from types import FunctionType
from typing import Any

import numpy as np

from tailrace.campaign.identity.sources import SourceFile
from tailrace.executor.copies import jitted

_CLASS_BUILDERS = {"abc", "builtins", "collections", "dataclasses", "enum", "functools", "typing"}
"""These modules add special methods to a class, which differ between versions of Python."""
_NUMBA_OPTIONS = "identity", "locals", "signature", "targetoptions", "writable_args"
_NUMBA_SIGNATURES = "siglist", "sigs", "typesigs"
_PLACES = re.compile(r" at 0x[0-9a-f]+|[A-Za-z_<][\w>]*\.")
"""An address or a module in a `repr`, either of which may differ in each process."""


def of_array(array: Any) -> dict[str, Any]:
    """A subclass may have maths of its own, as a matrix has, or a unit."""
    if type(array) in (np.ndarray, np.memmap) or type(array).__module__.startswith(
        ("numpy.ma.", "tailrace.")
    ):
        return {}
    # The other attributes of Astropy's constants are caches, which grow as they are used.
    attributes = {"unit": array.unit} if _is_astropys(array) else getattr(array, "__dict__", {})
    return {"class": type(array), "attributes": {name: attributes[name] for name in sorted(attributes)}}


def of_unit(value: Any) -> dict[str, Any]:
    """All that a unit of Astropy or unyt means. The rest of it is caches, which grow as it is used."""
    if _is_astropys(value) and hasattr(value, "bases"):
        return {"unit": (str(value), value.decompose().scale, str(value.decompose()))}
    if type(value).__module__ == "unyt.unit_object":
        return {"unit": (str(value), value.base_value, value.base_offset, str(value.dimensions))}
    return {}


def _is_astropys(value: Any) -> bool:
    return type(value).__module__.startswith(("astropy.units.", "astropy.constants."))


def of_data_array(array: Any) -> dict[str, Any]:
    """xarray moves attributes such as `scale_factor` into `encoding` as it reads a file."""
    variables = {"": array} | {str(name): array.coords[name] for name in sorted(array.coords, key=str)}
    return {
        name: {key: item for key, item in variable.encoding.items() if key != "source"}
        for name, variable in variables.items()
    }


def of_library_function(source: Callable[[str], SourceFile], function: FunctionType) -> dict[str, Any]:
    """For one that a library has made at a call. Only their texts tell the lambdas of one maker apart."""
    is_tailraces = function.__globals__.get("__name__", "").startswith("tailrace.")
    code, goes_by_name = function.__code__, is_tailraces or hasattr(function, "__wrapped__")
    text = None if goes_by_name else source(code.co_filename).text_of(code)
    return {
        "text": text and text.digest,
        "defaults": function.__defaults__,
        "keyword defaults": function.__kwdefaults__,
        "attributes": {name: item for name, item in vars(function).items() if not name.startswith("__")},
    }


def of_class(kind: type) -> dict[str, Any]:
    annotations = {}
    with suppress(NameError):  # From Python 3.14 on, they are worked out only now.
        annotations = {name: _of_annotation(x) for name, x in inspect.get_annotations(kind).items()}
    described = [field for field in fields(kind) if field.metadata] if is_dataclass(kind) else []
    return {"annotations": annotations, "metadata": {field.name: field.metadata for field in described}}


def _of_annotation(annotation: Any) -> str:
    """A generic type is left out, since a library spells its aliases differently in each release."""
    if isinstance(annotation, type | str):
        return getattr(annotation, "__name__", str(annotation))
    return _PLACES.sub("", repr(getattr(annotation, "__metadata__", "")))


def behind_special_method(method: Any) -> Any:
    """The code under any decorators. None if it is no code, or Python has added it to the class."""
    while isinstance(method, partialmethod | singledispatchmethod | property):
        method = method.fget if isinstance(method, property) else method.func
    if not (callable(method) or isinstance(method, classmethod)):
        return None
    code = inspect.unwrap(method)
    module = getattr(code, "__module__", None) or type(code).__module__
    return None if module in _CLASS_BUILDERS else code


def of_member(member: Enum) -> dict[str, Any]:
    return {"attributes": {name: x for name, x in vars(member).items() if not name[0] == name[-1] == "_"}}


def of_numba_function(function: Any) -> dict[str, Any]:
    """Numba's options. The signatures count only if they are fixed, since others depend on past calls."""
    if not (jitted.is_numbas(function) and hasattr(function, "_reduce_states")):
        return {}
    states = function._reduce_states()
    is_fixed = states.get("frozen") or not states.get("can_compile", True)
    names = (*_NUMBA_OPTIONS, *(_NUMBA_SIGNATURES if is_fixed else ()))
    return {name: _as_text(states[name]) for name in names if name in states}


def _as_text(option: Any) -> Any:
    """Numba numbers its types anew in each process, so they count by their names."""
    if isinstance(option, dict):
        return {name: _as_text(option[name]) for name in sorted(option)}
    return sorted(map(str, option)) if isinstance(option, set) else str(option)
