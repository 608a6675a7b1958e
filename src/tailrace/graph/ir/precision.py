"""The types that arithmetic runs in: times as Python floats, and float64 where float32 would overflow."""

from operator import methodcaller
from typing import Any, TypeGuard

import numpy as np

from tailrace.graph.ir.expressions import Elementwise, Expression, in_order

_PRODUCTS = (np.multiply, np.square, np.power)
_PARTS = (np.absolute, np.conjugate, np.real, np.imag)
_ARITHMETIC = (
    *_PRODUCTS,
    *_PARTS,
    np.add,
    np.subtract,
    np.divide,
    np.reciprocal,
    np.negative,
    np.sqrt,
    np.where,
)
_ITEM = methodcaller("item")


def as_item(x: Expression) -> Expression:
    """A Python number, which NumPy lets adopt the type of the array that it meets."""
    return Elementwise(_ITEM, [x], x.dtype)


def is_item(x: Any) -> TypeGuard[Elementwise]:
    return isinstance(x, Elementwise) and x.function is _ITEM


def number_type(given: Any) -> np.dtype[Any]:
    dtype: np.dtype[Any] = np.dtype(given).newbyteorder("=")
    if dtype.kind not in "biufc":
        raise TypeError(f"a virtual array holds numbers, not {dtype}: convert its results once you have them")
    require_portable(dtype)
    return dtype


def require_portable(dtype: np.dtype[Any]) -> None:
    if dtype.char in "gG":
        raise TypeError(
            "longdouble means different bits on different processors, so it cannot pass between machines: "
            "use float64 or complex128"
        )


def cast(x: Expression, dtype: Any) -> Expression:
    dtype = number_type(dtype)
    if x.dtype == dtype and not x.weak:
        return x
    return Elementwise(methodcaller("astype", dtype), [x], dtype)


def is_cast(x: Elementwise) -> bool:
    return type(x.function) is methodcaller and x.function.__reduce__()[1][:1] == ("astype",)


def double(dtype: np.dtype[Any]) -> np.dtype[Any]:
    return np.result_type(dtype, np.float64)


def widen_products(x: Expression) -> Expression:
    """`x` itself, or the same arithmetic in float64 if it has a narrower product or a small power."""
    wide: Expression = _in_double(x, {}) if _multiplies(x, set()) else x
    return wide


def _is_arithmetic(x: Elementwise) -> bool:
    return x.function in _ARITHMETIC and x.dtype.kind in "fc"


def _multiplies(x: Any, seen: set[int]) -> bool:
    if not isinstance(x, Elementwise) or id(x) in seen or not _is_arithmetic(x):
        return False
    seen.add(id(x))
    narrow = x.function in _PRODUCTS and x.dtype != double(x.dtype)
    return narrow or _is_small_power(x) or any(_multiplies(operand, seen) for operand in x.operands)


def _is_root_of_difference(x: Elementwise) -> bool:
    """Such as `sqrt(y - y.min())`, where float32 cancels exactly and float64 may fall just below zero."""
    root = x.function is np.sqrt or (x.function is np.power and not isinstance(x.operands[1], int))
    return root and any(each.function in (np.subtract, np.negative) for each in in_order(x))


def _unless_nan(wide: Any, narrow: Any) -> Any:
    return np.where(np.isnan(wide), narrow, wide)


def _is_small_power(x: Elementwise) -> bool:
    """Multiplying is as good for a sum, and far faster than `pow` of negative numbers."""
    return x.function is np.power and type(x.operands[1]) is int and 2 < x.operands[1] <= 8


def _in_double(x: Any, done: dict[Expression, Expression]) -> Any:
    """The square of a density near 1e19 overflows float32 before any sum could widen it.

    Anything but arithmetic, such as a comparison, still sees the values that NumPy would give it.
    """
    if not isinstance(x, Expression) or is_item(x):
        return x
    if x not in done:
        if isinstance(x, Elementwise) and _is_arithmetic(x):
            operands = [_in_double(operand, done) for operand in x.operands]
            done[x] = Elementwise(x.function, operands, double(x.dtype))
            if _is_small_power(x):
                done[x] = operands[0]
                for _ in range(operands[1] - 1):
                    done[x] = Elementwise(np.multiply, [done[x], operands[0]], double(x.dtype))
            elif _is_root_of_difference(x):
                done[x] = Elementwise(_unless_nan, [done[x], x], double(x.dtype))
        else:
            done[x] = cast(x, double(x.dtype))
    return done[x]
