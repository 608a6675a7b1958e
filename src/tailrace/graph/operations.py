"""NumPy's rules for indexing, broadcasting and reducing, applied to the expression of one step."""

from collections.abc import Callable, Sequence
from math import prod
from operator import index, methodcaller
from typing import Any, TypeGuard

import numpy as np

from tailrace.executor.reducers import Fold, Variance
from tailrace.graph.expressions import Elementwise, Expression, in_order
from tailrace.graph.fields import Constant, Reduction

FOLDS: dict[str, np.ufunc] = {
    "sum": np.add,
    "mean": np.add,
    "prod": np.multiply,
    "min": np.minimum,
    "max": np.maximum,
    "nanmin": np.fmin,
    "nanmax": np.fmax,
    "any": np.logical_or,
    "all": np.logical_and,
}
_EXTREMES = ("min", "max", "nanmin", "nanmax")
_PRODUCTS = (np.multiply, np.square, np.power)
_PARTS = (np.absolute, np.conjugate, np.real, np.imag)
_ARITHMETIC = (*_PRODUCTS, *_PARTS, np.add, np.subtract, np.divide, np.negative, np.sqrt, np.where)
_ITEM = methodcaller("item")


def spell_out(key: Any, ndim: int) -> list[Any]:
    """An integer or a slice for each axis, and None for each new one."""
    items = list(key) if isinstance(key, tuple) else [key]
    for item in items:
        basic = item is None or item is ... or isinstance(item, slice | int | np.integer)
        if not basic or isinstance(item, bool):
            raise IndexError(
                f"an index must be an integer, a slice, ... or None, not a {type(item).__name__}: "
                "one axis can also take a list; use np.where for a mask, or index inside x.map(f)"
            )
    named = sum(item is not None and item is not ... for item in items)
    if named > ndim:
        raise IndexError(f"too many indices: the array has {ndim} axes, but {named} were indexed")
    if items.count(...) > 1:
        raise IndexError("an index can only have a single ellipsis")
    at = items.index(...) if ... in items else len(items)
    return [*items[:at], *[slice(None)] * (ndim - named), *items[at + 1 :]]


def take_out_list(key: Any, shape: tuple[Any, ...]) -> tuple[tuple[Any, ...], int, Any] | None:
    """For an index with one list or flat array: the index without it, its axis in the result, and it."""
    items = list(key) if isinstance(key, tuple) else [key]
    places = [n for n, item in enumerate(items) if isinstance(item, list | range | np.ndarray)]
    if len(places) != 1 or (listed := np.asarray(items[places[0]])).ndim != 1:
        return None
    fancy = [n for n, item in enumerate(items) if n in places or isinstance(item, int | np.integer)]
    if fancy[-1] - fancy[0] >= len(fancy):
        raise IndexError(
            "NumPy would move the list's axis before time, because a slice lies between it and an integer: "
            "index in two steps, as in x[..., 3][:, [1, 5]]"
        )
    items[places[0]] = whole = slice(None)
    spelt = spell_out(tuple(items), len(shape))
    before = spelt[: next(n for n, item in enumerate(spelt) if item is whole)]
    if listed.dtype == bool:
        if len(listed) != (length := shape[sum(item is not None for item in before)]):
            raise IndexError(f"the mask has {len(listed)} elements, and its axis has {length}")
        listed = np.flatnonzero(listed)
    return tuple(items), sum(item is None or isinstance(item, slice) for item in before), listed


def take(x: Expression, items: Sequence[Any], first_axis: int) -> Expression:
    region: list[range] = []
    axes: list[int | None] = []
    for item in items:
        if item is None:
            axes.append(None)
            continue
        length = x.shape[len(region)]
        where = f"axis {len(region) + first_axis}, whose length is {length}"
        if isinstance(item, slice):
            axes.append(len(region))
            region.append(range(length)[item])
            if not region[-1]:
                bounds = (item.start, item.stop, item.step)
                text = ":".join("" if bound is None else str(bound) for bound in bounds).removesuffix(":")
                raise IndexError(f"the slice {text} is empty on {where}")
        elif -length <= item < length:
            region.append(range(index(item) % length, index(item) % length + 1))
        else:
            raise IndexError(f"index {item} is out of bounds for {where}")
    return x.select(tuple(region)).arrange(axes)


def elementwise(function: Callable[..., Any], operands: Sequence[Any]) -> Expression:
    """The operands are expressions, NumPy arrays and scalars, and line up on their last axes."""
    operands = [Constant(x).view() if isinstance(x, np.ndarray) else x for x in operands]
    arrays = [x for x in operands if isinstance(x, Expression)]
    ndim = len(np.broadcast_shapes(*(x.shape for x in arrays)))
    weak = all(x.weak for x in arrays)
    aligned: list[Any] = []
    for x in operands:
        if isinstance(x, Expression):
            if len(x.shape) < ndim:
                x = x.arrange([*[None] * (ndim - len(x.shape)), *range(len(x.shape))])
            if x.weak and not weak:
                x = Elementwise(_ITEM, [x], x.dtype)
        aligned.append(x)
    with np.errstate(all="ignore"):
        trial = np.asarray(function(*samples(aligned, lambda x: np.ones((1,) * ndim, x.dtype))))
    if trial.size != 1 or trial.dtype.kind not in "biufc":
        raise TypeError("an elementwise function must return one number for each element; use x.map(f)")
    return Elementwise(function, aligned, trial.dtype, weak)


def samples(operands: Sequence[Any], values: Callable[[Expression], Any]) -> list[Any]:
    """Times differ from each other, or the trial of a function that divides by a time step would raise."""

    def sample(n: int, x: Expression) -> Any:
        return x.dtype.type(n + 1).item() if _is_item(x) else values(x)

    return [sample(n, x) if isinstance(x, Expression) else x for n, x in enumerate(operands)]


def _is_item(x: Any) -> TypeGuard[Elementwise]:
    return isinstance(x, Elementwise) and x.function is _ITEM


def cast(x: Expression, dtype: Any) -> Expression:
    dtype = np.dtype(dtype).newbyteorder("=")
    if x.dtype == dtype and not x.weak:
        return x
    return Elementwise(methodcaller("astype", dtype), [x], dtype)


def double(dtype: np.dtype[Any]) -> np.dtype[Any]:
    return np.result_type(dtype, np.float64)


def require_inexact(name: str, given: np.dtype[Any], asked: Any) -> None:
    """In another type NumPy would measure from a mean that has lost its fraction or its imaginary part."""
    if asked is not None and np.dtype(asked).kind not in ("c" if given.kind == "c" else "fc"):
        raise TypeError(
            f"{name} of {given} cannot be taken in {np.dtype(asked)}: "
            "leave `dtype` out, and convert the result with astype"
        )


def reduce(x: Expression, name: str, axes: tuple[int, ...], dtype: Any = None, ddof: float = 0) -> Expression:
    """Keeps the reduced axes. Floats add up in float64, whatever `dtype` the result is then given."""
    if name == "mean" and dtype is not None and np.dtype(dtype).kind in "biu":
        terms = prod(x.shape[axis] for axis in axes)
        return cast(elementwise(np.divide, [reduce(x, "sum", axes, dtype), terms]), dtype)
    if name == "var":
        require_inexact(name, x.dtype, dtype)
    elif dtype is not None and np.dtype(dtype).kind != x.dtype.kind:
        x = cast(x, dtype)
    wide = widen_products(x)
    if name in ("sum", "mean", "prod", "var"):
        x = wide
    if name == "var":
        result = Reduction(x, Variance(axes, double(x.dtype), ddof), np.finfo(double(x.dtype)).dtype)
    elif name in _EXTREMES and wide is not x:
        # While nothing overflows, the extreme must equal one of the elements that NumPy would compute.
        result = Reduction(x, Fold(axes, FOLDS[name], x.dtype), wide.dtype, wide)
    else:
        if name == "mean" or (name in ("sum", "prod") and x.dtype.kind in "fc"):
            total = double(x.dtype)
        else:
            total = FOLDS[name].reduce(np.ones(1, x.dtype)).dtype
        count = prod(x.shape[axis] for axis in axes) if name == "mean" else None
        result = Reduction(x, Fold(axes, FOLDS[name], total, count), total)
    return result.view() if dtype is None else cast(result.view(), dtype)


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
    if not isinstance(x, Expression) or _is_item(x):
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
