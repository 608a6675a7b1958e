"""The NumPy array that `x.coords` holds, which remembers the axis that it lies along.

With a plain array, `x * np.cos(x.coords["lat"])` would put the weights on the last axis, whichever that is.
"""

from typing import Any
from weakref import WeakValueDictionary

import numpy as np

from tailrace.executor import nested
from tailrace.graph.rules.calls import bind
from tailrace.graph.rules.labelling import Axis, same_coordinates

_MAKE_A_NEW_AXIS = (np.dot, np.inner, np.tensordot, np.einsum, np.linalg.matmul, np.linalg.solve, np.polyfit)
_JOINS = (np.concatenate, np.hstack, np.block)
_OF_ALL_OPERANDS = (np.where, np.select, np.polyval, np.clip, np.isclose, np.gradient, np.emath.power)
_OF_THE_FIRST = (
    np.interp,
    np.isin,
    np.digitize,
    np.copy,
    np.round,
    np.around,
    np.unwrap,
    np.sinc,
    *(getattr(np.emath, name) for name in ("sqrt", "log", "log2", "log10", "arccos", "arcsin", "arctanh")),
)
"""These treat each place on the axis by itself, but are not ufuncs, and return plain arrays."""
_SHIFTS = (np.fft.fftshift, np.fft.ifftshift)
_ALONG_THE_FIRST = (np.diff, np.ediff1d, np.append, np.insert, np.delete, np.pad, np.convolve, *_SHIFTS)
"""Their results lie along the same axis, at other places."""

_HANDED_OUT: WeakValueDictionary[tuple[str | None, int], Any] = WeakValueDictionary()
"""The axes whose coordinates an analyst has asked for, by name and identity, while some array has them."""


def note_handed_out(axis: Axis) -> None:
    _HANDED_OUT[axis.name, id(axis.whole)] = axis.whole


def was_handed_out(axis: Axis) -> bool:
    """Whether a plain array may have been made from this axis' coordinates, by a library such as SciPy."""
    return axis.whole is not None and any(
        name == axis.name and same_coordinates(whole, axis.whole) for (name, _), whole in _HANDED_OUT.items()
    )


class AxisArray(np.ndarray[Any, Any]):
    dims: tuple[str] | None = None
    """The axis' name. An array that gains an axis has None."""
    made_from: Axis | None = None
    """The places on that axis which its elements belong to, where that is known."""

    @staticmethod
    def along(dims: tuple[str] | None, values: Any, made_from: Axis | None = None) -> Any:
        if dims is None or np.ndim(values) != 1:
            return np.asarray(values)
        named = np.asarray(values).view(AxisArray)
        named.dims, named.made_from = dims, made_from
        return named

    def __array_finalize__(self, parent: Any) -> None:
        self.dims = getattr(parent, "dims", None) if self.ndim == 1 else None

    def __getitem__(self, key: Any) -> Any:
        taken = super().__getitem__(key)
        if isinstance(taken, AxisArray) and taken.dims and self.made_from:
            taken.made_from = self.made_from.take(key)
        return taken

    def __array_wrap__(self, array: Any, context: Any = None, return_scalar: bool = False, /) -> Any:
        if return_scalar:
            return np.asarray(array)[()]
        if context is None:
            return self.along(self.dims, array)
        ufunc, operands, _ = context
        return np.asarray(array) if ufunc.signature else _like(operands, array)

    def __array_function__(self, function: Any, types: Any, args: Any, options: Any) -> Any:
        result = super().__array_function__(function, types, args, options)
        if not isinstance(result, np.ndarray):
            return result
        if function in _MAKE_A_NEW_AXIS:
            return np.asarray(result)
        if not args and function in (*_ALONG_THE_FIRST, *_OF_THE_FIRST):
            args = bind(function, args, options)[0]
        if function in _ALONG_THE_FIRST:
            return self.along(getattr(args[0], "dims", None), result)
        if function in _OF_THE_FIRST:
            return _like(args[:1], result)
        operands = [*args, *options.values()]
        if function is np.searchsorted:
            return _like([options.get("v", args[1:2])], result)
        if function in _OF_ALL_OPERANDS:
            return _like(operands, result)
        # Any other result that is as long as its operand lies along that axis, at places that are not known.
        named = [x for x in nested.split(operands, AxisArray)[1] if x.dims]
        dims = {x.dims for x in named if function in _JOINS or x.shape == result.shape}
        return self.along(dims.pop(), result) if len(dims) == 1 and type(result) is np.ndarray else result

    def copy(self, *args: Any, **options: Any) -> Any:
        return _like([self], super().copy(*args, **options))

    def __deepcopy__(self, memo: Any) -> Any:
        return self.copy()

    def __copy__(self) -> Any:
        return self.copy()

    def cumsum(self, *args: Any, **options: Any) -> Any:
        return _like([self], super().cumsum(*args, **options))

    def cumprod(self, *args: Any, **options: Any) -> Any:
        return _like([self], super().cumprod(*args, **options))

    def astype(self, *args: Any, **options: Any) -> Any:
        return _like([self], super().astype(*args, **options))

    def round(self, *args: Any, **options: Any) -> Any:
        return _like([self], np.asarray(self).round(*args, **options))

    def __repr__(self) -> str:
        return repr(np.asarray(self))

    def __reduce_ex__(self, protocol: Any) -> Any:
        """A recipe that refers to one must mean the same on the cluster, so the name is pickled too."""
        return AxisArray.along, (self.dims, np.asarray(self))


def _like(operands: Any, result: Any) -> Any:
    """Lays the result of an elementwise function along its operands' axis."""
    named = [x for x in nested.split(list(operands), AxisArray)[1] if x.dims and x.shape == np.shape(result)]
    if not named:
        return np.asarray(result)
    if len(names := dict.fromkeys(x.dims[0] for x in named)) > 1 and result.size > 1:
        first, second, *_ = names
        raise ValueError(
            f"the coordinates of {first!r} and {second!r} would be paired element by element: for a mesh of "
            "both, add an axis as in r[:, None] * z, or pass np.asarray(r) to pair them all the same"
        )
    axis = named[0].made_from
    is_agreed = axis and all(x.made_from and same_coordinates(x.made_from.coords, axis.coords) for x in named)
    return AxisArray.along(named[0].dims, result, axis if is_agreed else None)
