"""The methods and operators of a NumPy array, each written as a call of NumPy's function for it."""

import sys
from collections.abc import Callable
from functools import partial
from typing import Any, NoReturn

import numpy as np
from numpy.lib.mixins import NDArrayOperatorsMixin

from tailrace.graph.rules.calls import FUNCTIONS, PUT_IT_FIRST, USE_APPLY, refuse_writing

_IN_PLACE = ("sort", "partition", "fill", "put", "resize")
_GIVE_DATA = ("compute", "persist", "load", "values", "to_numpy", "item", "tolist", "plot")
_GET_DATA = "client.peek(x) gives its value at the next step, and client.submit its value at every step"


def _method(function: Callable[..., Any]) -> Callable[..., Any]:
    """For a method whose parameters are those of the function. `dim` is xarray's word for `axis`."""

    def method(self: Any, *args: Any, **options: Any) -> Any:
        axis = {"axis": options.pop("dim")} if "dim" in options else {}
        return function(self, *args, **axis, **options)

    method.__name__ = method.__qualname__ = function.__name__
    method.__doc__ = f"The same as np.{function.__name__}(x, ...)."
    return method


class ArrayMethods(NDArrayOperatorsMixin):
    sum, prod, mean = _method(np.sum), _method(np.prod), _method(np.mean)
    var, std = _method(np.var), _method(np.std)
    min, max, any, all = _method(np.min), _method(np.max), _method(np.any), _method(np.all)
    median, quantile = _method(np.median), _method(np.quantile)
    conj = conjugate = _method(np.conjugate)
    flatten = _method(np.ravel)
    real, imag = property(_method(np.real)), property(_method(np.imag))
    T, size = property(_method(np.transpose)), property(np.size)

    def clip(self: Any, min: Any = None, max: Any = None, out: Any = None, **options: Any) -> Any:
        return np.clip(self, min, max, out, **options)

    def reshape(self: Any, *shape: Any, **options: Any) -> Any:
        return np.reshape(self, shape[0] if len(shape) == 1 else shape, **options)

    def transpose(self: Any, *axes: Any) -> Any:
        """As in xarray, `...` stands for the axes that are not named."""
        if any(axis is ... for axis in axes):
            at, named = axes.index(...), [self.axis_numbers(axis) for axis in axes if axis is not ...]
            rest = [n for n in range(self.ndim) if n not in named and n - self.ndim not in named]
            return np.transpose(self, [*named[:at], *rest, *named[at:]])
        return np.transpose(self, axes[0] if len(axes) == 1 else axes or None)

    def __getattr__(self, name: str) -> Any:
        """The other methods of a NumPy array are the functions of the same names."""
        if name == "_data":  # NumPy's masked arrays ask for this, where others would give way.
            raise TypeError(
                "a masked array cannot take a virtual array as its operand: write mine.filled(np.nan) for it"
            )
        if name == "variable":  # A DataArray asks for this, and never gives way either.
            raise TypeError(PUT_IT_FIRST)
        if name in _GIVE_DATA:
            raise AttributeError(f"a virtual array holds no data, so it has no {name!r}: {_GET_DATA}")
        if any(axis.name == name for axis in vars(self).get("axes", ())):
            raise AttributeError(f"the coordinates of the axis {name!r} are x.coords[{name!r}]")
        if name in _IN_PLACE:
            raise AttributeError(
                f"x.{name} would change a virtual array, which cannot be written to: "
                "name the result of a function instead, such as np.sort(x, axis) or np.where"
            )
        if hasattr(np.ndarray, name) and (function := vars(np).get(name)) in FUNCTIONS:
            return partial(_method(function), self)
        raise AttributeError(f"a virtual array has no {name!r}: take a field by x[{name!r}], or {USE_APPLY}")

    def __pow__(self: Any, exponent: Any) -> Any:
        """NumPy's operator has these shortcuts, whose types and infinities differ from np.power's."""
        if type(exponent) is int and exponent == 2:
            return np.square(self)
        if self.dtype.kind in "fc" and type(exponent) is int and exponent == -1:
            return np.reciprocal(self)
        if self.dtype.kind in "fc" and type(exponent) is float and exponent == 0.5:
            return np.sqrt(self)
        return np.power(self, exponent)

    def __setitem__(self, key: Any, value: Any) -> None:
        refuse_writing(self)

    def _rebind(self, other: Any) -> Any:
        """Makes Python read `x += y` as `x = x + y`."""
        return NotImplemented

    __iadd__ = __isub__ = __imul__ = __itruediv__ = __ifloordiv__ = __imod__ = __ipow__ = _rebind
    __iand__ = __ior__ = __ixor__ = __ilshift__ = __irshift__ = __imatmul__ = _rebind

    def __array__(self, *_: Any, **__: Any) -> Any:
        # In `matrix @ x`, SciPy's sparse matrices give way only to what converts into a lone Python object.
        if sys._getframe(1).f_code.co_name == "_matmul_dispatch":
            return np.array(None)
        raise TypeError(f"a virtual array holds no data to hand to this function: {USE_APPLY}; {_GET_DATA}")

    def _no_data(self) -> NoReturn:
        raise TypeError(f"a virtual array holds no data: {_GET_DATA}; for a condition use np.where, & and |")

    __bool__ = __float__ = __int__ = __iter__ = _no_data
