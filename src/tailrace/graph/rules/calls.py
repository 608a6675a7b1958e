"""Matches a call of a NumPy function to its implementation for virtual arrays.

The arguments are bound to NumPy's own signature, so every spelling that NumPy takes works here. An
implementation names the parameters that it honours, and a call that sets any other is refused.
"""

from collections.abc import Callable, Collection, Iterable, Sequence
from dataclasses import dataclass
from functools import cache
from inspect import Parameter, Signature, signature
from typing import Any, NoReturn

import numpy as np

from tailrace.executor import nested
from tailrace.protocol.arrays import dlpack

USE_APPLY = "run plain NumPy or SciPy code on each whole step with x.apply(f, shape=..., dtype=...)"
PUT_IT_FIRST = (
    "a DataArray cannot take a virtual array as its operand: put the virtual array first, as in "
    "x * weights, np.maximum(x, floor), or -x + mine for a difference"
)

WITHOUT_EFFECT = ("subok", "overwrite_input", "optimize")
"""These parameters change how NumPy works, and no number in its answer."""

_COMPILED: dict[Any, Any] = {
    np.where: lambda condition, x=None, y=None, /: None,
    np.concatenate: lambda arrays, /, axis=0, out=None, *, dtype=None, casting="same_kind": None,
    np.bincount: lambda x, /, weights=None, minlength=0: None,
    np.dot: lambda a, b, out=None: None,
    np.result_type: lambda *arrays_and_dtypes: None,
    np.matmul: lambda x1, x2, /, out=None, **kwargs: None,
    np.vecdot: lambda x1, x2, /, out=None, **kwargs: None,
}
"""The signatures of functions that are written in C, which NumPy publishes only from version 2.4."""


@dataclass(frozen=True)
class Implementation:
    run: Callable[..., Any]
    """It takes the NumPy function, then the call's arguments as `bind` gives them."""
    virtual: Collection[str] | None
    """The parameters besides the first that may be virtual arrays. With None, any or all of them may be."""


FUNCTIONS: dict[Callable[..., Any], Implementation] = {}
"""What stands for each NumPy function. `tailrace.graph.functions` fills it."""


def implements(
    *functions: Any, virtual: Collection[str] | None = ()
) -> Callable[[Callable[..., Any]], Callable[..., Any]]:
    def register(run: Callable[..., Any]) -> Callable[..., Any]:
        FUNCTIONS.update(dict.fromkeys(functions, Implementation(run, virtual)))
        return run

    return register


@cache
def signature_of(function: Any) -> Signature:
    return signature(_COMPILED.get(function, function))


def public_name(function: Any) -> str:
    """The name as an analyst writes it, such as np.fft.rfft."""
    module = getattr(function, "__module__", "numpy").partition("._")[0]
    return f"{module.replace('numpy', 'np', 1)}.{function.__name__}"


def bind(function: Any, args: Sequence[Any], options: dict[str, Any]) -> tuple[list[Any], dict[str, Any]]:
    """The first and the positional-only arguments, and by name those that differ from NumPy's defaults."""
    declared = signature_of(function)
    positional: list[Any] = []
    named: dict[str, Any] = {}
    for name, value in declared.bind(*args, **options).arguments.items():
        parameter = declared.parameters[name]
        if parameter.kind is Parameter.VAR_POSITIONAL:
            positional += value
        elif parameter.kind is Parameter.VAR_KEYWORD:
            named |= value
        elif parameter.kind is Parameter.POSITIONAL_ONLY or not positional:
            positional.append(value)
        elif not _is_default(value, parameter.default):
            named[name] = value
    return positional, named


def _is_default(value: Any, default: Any) -> bool:
    return value is default or (type(value) is type(default) in (str, int, float) and value == default)


def honoured(function: Any, named: dict[str, Any]) -> dict[str, Any]:
    """The arguments to pass to the implementation. Raises if it would have to drop one that matters."""
    refuse_writing(named.get("out"))
    kept = {name: value for name, value in named.items() if name not in ("out", *WITHOUT_EFFECT)}
    parameters = signature_of(FUNCTIONS[function].run).parameters
    if all(parameter.kind is not Parameter.VAR_KEYWORD for parameter in parameters.values()):
        for name in kept.keys() - parameters.keys():
            refuse_argument(function, name)
    return kept


def refuse_argument(function: Any, name: str) -> NoReturn:
    raise TypeError(f"{public_name(function)} cannot honour this `{name}` on a virtual array: {USE_APPLY}")


def refuse_writing(target: Any) -> None:
    if target is not None:
        raise TypeError(
            "a virtual array cannot be written to, or into a NumPy array: name the result instead, "
            "as in x = np.where(x < 0, 0, x)"
        )


def without_masks(value: Any) -> Any:
    """The same structure of constants. Under a mask lies a fill value, which must not pass for data."""
    return nested.apply(_unmasked, value)


def is_stand_in(value: Any) -> bool:
    """Whether it counts only for the array that it gives when asked. A polynomial is meant as a function."""
    gives_array = hasattr(type(value), "__array__") and not hasattr(type(value), "__array_ufunc__")
    return gives_array and not (np.isscalar(value) or isinstance(value, np.poly1d))


def _unmasked(leaf: Any) -> Any:
    """A stand-in for an array on disk, such as a netCDF variable, shows its mask once it is read."""
    leaf = dlpack.readable(leaf)
    if is_stand_in(leaf):
        leaf = np.asanyarray(leaf)
    if np.ma.is_masked(leaf):
        raise TypeError(
            "a virtual array has no mask: fill the masked elements, as in mine.filled(np.nan), "
            "and pass over them with np.nanmean and its kin"
        )
    return leaf.data if isinstance(leaf, np.ma.MaskedArray) else leaf


def constant(value: Any) -> np.ndarray[Any, Any]:
    """An analyst's own numbers as a plain array."""
    return np.asarray(without_masks(value))


def lengths_of(shape: Any) -> tuple[Any, ...]:
    """A shape, which NumPy lets be one number, as a tuple."""
    return tuple(shape) if isinstance(shape, Iterable) else (shape,)
