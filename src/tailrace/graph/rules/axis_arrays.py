"""The NumPy array that `x.coords` holds, which remembers the axis that it lies along.

With a plain array, `x * np.cos(x.coords["lat"])` would put the weights on the last axis, whichever that is.
"""

from typing import Any

import numpy as np

from tailrace.executor import nested

_MAKE_A_NEW_AXIS = (np.dot, np.inner, np.tensordot, np.einsum)
_ELEMENTWISE = (np.where, np.select, np.interp, np.polyval, np.isin, np.digitize, np.copy)
"""These are not ufuncs, and return plain arrays."""


class AxisArray(np.ndarray[Any, Any]):
    dims: tuple[str] | None = None
    """The axis' name. An array that gains an axis, or is combined with another axis' values, has None."""

    @staticmethod
    def along(dims: tuple[str] | None, values: Any) -> Any:
        if dims is None or np.ndim(values) != 1:
            return np.asarray(values)
        named = np.asarray(values).view(AxisArray)
        named.dims = dims
        return named

    def __array_finalize__(self, parent: Any) -> None:
        self.dims = getattr(parent, "dims", None) if self.ndim == 1 else None

    def __array_wrap__(self, array: Any, context: Any = None, return_scalar: bool = False, /) -> Any:
        if return_scalar:
            return np.asarray(array)[()]
        ufunc, operands, _ = context or (np.positive, [self], 0)
        return self.along(None if ufunc.signature else _common_dims(operands), array)

    def __array_function__(self, function: Any, types: Any, args: Any, options: Any) -> Any:
        result = super().__array_function__(function, types, args, options)
        if not isinstance(result, np.ndarray) or function not in (*_MAKE_A_NEW_AXIS, *_ELEMENTWISE):
            return result
        operands = args[:1] if function in (np.interp, np.isin, np.digitize) else args
        return self.along(None if function in _MAKE_A_NEW_AXIS else _common_dims(operands), result)

    def __repr__(self) -> str:
        return repr(np.asarray(self))

    def __reduce_ex__(self, protocol: Any) -> Any:
        """A recipe that refers to one must mean the same on the cluster, so the name is pickled too."""
        return AxisArray.along, (self.dims, np.asarray(self))


def _common_dims(operands: Any) -> tuple[str] | None:
    dims = {x.dims for x in nested.split(list(operands), AxisArray)[1]} - {None}
    return dims.pop() if len(dims) == 1 else None
