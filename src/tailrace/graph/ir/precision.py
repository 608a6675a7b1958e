"""The types that arithmetic runs in: times as Python floats, and float64 where float32 has no range."""

from dataclasses import replace
from functools import partial
from operator import methodcaller
from typing import Any, TypeGuard

import numpy as np

from tailrace.executor.kernels import ranges
from tailrace.graph.ir.expressions import Elementwise, Expression, Selection, in_order


def spread(values: Any, *_: Any) -> Any:
    """The function behind `broadcast_to`. Its other operands only give the result its shape."""
    return values


class Choice(partial[Any]):
    """A function that picks one of its operands for each element, as `np.clip` and `np.select` do."""


class Polynomial(partial[Any]):
    """A function that multiplies and adds its operand's elements, as `np.polyval` does."""


class Divisor(partial[Any]):
    """The function that gives the time by which a derivative divides."""


_POWERS = (np.multiply, np.square, np.power)
_PRODUCTS = (*_POWERS, np.divide, np.reciprocal)
_PARTS = (np.absolute, np.conjugate, np.real, np.imag)
_PLAIN = (*_PRODUCTS, *_PARTS, np.add, np.subtract, np.negative, np.sqrt, np.where)
_ARITHMETIC = (*_PLAIN, np.maximum, np.minimum, np.fmax, np.fmin, np.fabs, np.hypot, spread)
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


def promoted(x: Expression, dtype: np.dtype[Any]) -> Expression:
    """A cast that the analyst did not write, and that therefore must not hide products from a sum."""
    if x.dtype == dtype or not (multiplies(x) and np.can_cast(x.dtype, dtype)):
        return cast(x, dtype)
    same = Elementwise(np.add, [x, dtype.type(-0.0)], dtype)
    return widen_range(same) if dtype == double(dtype) else same


def is_cast(x: Elementwise) -> bool:
    return type(x.function) is methodcaller and x.function.__reduce__()[1][:1] == ("astype",)


def double(dtype: np.dtype[Any]) -> np.dtype[Any]:
    return np.result_type(dtype, np.float64)


def widen_products(x: Expression) -> Expression:
    """`x` itself, or the same arithmetic in float64 if it has a narrower product, quotient or small power."""
    wide: Expression = _in_double(x, {}) if multiplies(x) else x
    return wide


def widen_range(x: Expression) -> Expression:
    """The same, but each element is the very one that NumPy computes unless that overflows or underflows.

    This suits a maximum or a comparison with a level, which must agree with the published elements.
    """
    wide: Expression = _in_range(x, {}) if multiplies(x) else x
    return wide


def divisor_of(x: Any) -> Elementwise | None:
    """The time that it divides by, if it is the quotient of a derivative."""
    last = x.operands[-1] if isinstance(x, Elementwise) else None
    last = last.operands[0] if is_item(last) else last
    return last if isinstance(last, Elementwise) and isinstance(last.function, Divisor) else None


def _is_arithmetic(x: Elementwise) -> bool:
    """A plus sign ends the arithmetic, except on a derivative."""
    if x.function is np.positive:
        return bool(divisor_of(x.operands[0]))
    return (x.function in _ARITHMETIC or isinstance(x.function, Choice | Polynomial)) and x.dtype.kind in "fc"


def _is_condition(operand: Any, of: Elementwise) -> bool:
    return isinstance(of.function, Choice) and isinstance(operand, Expression) and operand.dtype == bool


def has_double_extremes(x: Expression) -> bool:
    """Whether its maximum is float64: if it is so itself, or has a product under plain arithmetic.

    Any other keeps NumPy's type, on which comparisons with Python numbers and saved states depend.
    """
    stack, seen = [x], set()
    while stack:
        node = stack.pop()
        if isinstance(node, Elementwise) and node.function in _PLAIN and node not in seen:
            if node.function in _POWERS and node.dtype.kind in "fc":
                return True
            seen.add(node)
            stack += node.operands
    return x.dtype == double(x.dtype)


def multiplies(x: Any, seen: set[int] | None = None) -> bool:
    seen = set() if seen is None else seen
    if isinstance(x, Selection):
        return x.field.hides_products
    if not isinstance(x, Elementwise) or id(x) in seen or not _is_arithmetic(x):
        return False
    seen.add(id(x))
    narrow = (x.function in _PRODUCTS or isinstance(x.function, Polynomial)) and x.dtype != double(x.dtype)
    return narrow or _is_small_power(x) or any(multiplies(operand, seen) for operand in x.operands)


def _is_root_of_difference(x: Elementwise) -> bool:
    """Such as `sqrt(y - y.min())`, where float32 cancels exactly and float64 may fall just below zero."""
    root = x.function is np.sqrt or (x.function is np.power and not isinstance(x.operands[1], int))
    return root and any(node.function in (np.subtract, np.negative) for node in in_order(x))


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
            operands = [y if _is_condition(y, x) else _in_double(y, done) for y in x.operands]
            done[x] = Elementwise(x.function, operands, double(x.dtype))
            if _is_small_power(x):
                done[x] = operands[0]
                for _ in range(operands[1] - 1):
                    done[x] = Elementwise(np.multiply, [done[x], operands[0]], double(x.dtype))
            elif _is_root_of_difference(x):
                done[x] = Elementwise(_unless_nan, [done[x], x], double(x.dtype))
        else:
            done[x] = cast(_wide_view(x), double(x.dtype))
    return done[x]


def _in_range(x: Any, done: dict[Expression, Expression]) -> Any:
    if not isinstance(x, Expression) or is_item(x):
        return x
    if x not in done:
        wide = double(x.dtype)
        if isinstance(x, Elementwise) and _is_arithmetic(x):
            types = tuple(
                operand.dtype if isinstance(operand, Expression) and not is_item(operand) else None
                for operand in x.operands
            )
            function = x.function if x.dtype == wide else partial(ranges.in_range, x.function, types)
            operands = [y if _is_condition(y, x) else _in_range(y, done) for y in x.operands]
            done[x] = Elementwise(function, operands, wide)
        elif isinstance(x, Selection) and x.field.hides_products:
            done[x] = replace(x, field=x.field.in_range())
        else:
            done[x] = cast(x, wide)
    return done[x]


def _wide_view(x: Expression) -> Expression:
    """The same view of the field's float64 twin, if it is of a field that hides products."""
    if isinstance(x, Selection) and x.field.hides_products:
        return replace(x, field=x.field.widened())
    return x
