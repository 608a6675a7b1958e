"""NumPy's rules for broadcasting and reducing, applied to the expression of one step."""

from collections.abc import Callable, Sequence
from math import prod
from typing import Any

import numpy as np

from tailrace.executor.kernels.reducers import Fold, Variance
from tailrace.graph.ir.expressions import Elementwise, Expression
from tailrace.graph.ir.fields import Constant, Reduction
from tailrace.graph.ir.precision import (
    as_item,
    cast,
    double,
    is_item,
    widen_products,
    widen_range,
)
from tailrace.graph.rules.calls import USE_APPLY
from tailrace.graph.rules.extremes import Rounded, in_published_type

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
EXTREMES = ("min", "max", "nanmin", "nanmax")
_WEAK_TYPES = (np.dtype(bool), np.dtype(float), np.dtype(complex))
"""What is computed from times acts as a Python number only in these types: an integer would wrap."""


def elementwise(function: Callable[..., Any], operands: Sequence[Any]) -> Expression:
    """The operands are expressions, NumPy arrays and scalars, and line up on their last axes."""
    operands = [Constant(x).view() if isinstance(x, np.ndarray) else x for x in operands]
    arrays = [x for x in operands if isinstance(x, Expression)]
    ndim = len(np.broadcast_shapes(*(x.shape for x in arrays)))
    weak = all(x.weak for x in arrays)
    aligned: list[Any] = []
    has_double = any(
        getattr(x, "dtype", "") in ("f8", "c16") and not getattr(x, "weak", False) for x in operands
    )
    for x in operands:
        if isinstance(x, Expression):
            if has_double and any(isinstance(view.field, Rounded) for view in x.views):
                x = widen_range(x)  # An extreme is not rounded to float32 only to be widened again.
            if len(x.shape) < ndim:
                x = x.arrange([*[None] * (ndim - len(x.shape)), *range(len(x.shape))])
            if x.weak and not weak:
                x = as_item(x)
        aligned.append(x)
    with np.errstate(all="ignore"):
        trial = np.asarray(function(*samples(aligned, lambda x: np.ones((1,) * ndim, x.dtype))))
    if trial.size != 1 or trial.dtype.kind not in "biufc":
        raise TypeError(f"an elementwise function must return one number for each element: {USE_APPLY}")
    return Elementwise(function, aligned, trial.dtype, weak and trial.dtype in _WEAK_TYPES)


def samples(operands: Sequence[Any], values: Callable[[Expression], Any]) -> list[Any]:
    """Replaces each expression among the operands with sample values, for a trial call.

    The sample times differ from each other, or a function that divides by a time step would raise.
    """

    def sample(n: int, x: Expression) -> Any:
        return x.dtype.type(n + 1).item() if is_item(x) else values(x)

    return [sample(n, x) if isinstance(x, Expression) else x for n, x in enumerate(operands)]


def require_inexact(name: str, given: np.dtype[Any], asked: Any) -> None:
    """Refuses a `dtype` for a variance in which the mean would lose its fraction or its imaginary part."""
    if asked is not None and np.dtype(asked).kind not in ("c" if given.kind == "c" else "fc"):
        raise TypeError(
            f"np.{name} of {given} in {np.dtype(asked)} would round its mean on the way: leave `dtype` out "
            f"for the unrounded value, or for NumPy's own numbers {USE_APPLY}"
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
    if name in ("sum", "mean", "prod", "var"):
        x = widen_products(x)
    given, wide = x, widen_range(x) if name in EXTREMES else x
    if wide.views != x.views:  # Only a kernel over the same chunks can wait until it is needed.
        x = wide
    if name == "var":
        result = Reduction(x, Variance(axes, double(x.dtype), ddof), np.finfo(double(x.dtype)).dtype)
    elif wide is not x:
        result = Reduction(x, Fold(axes, FOLDS[name], x.dtype), wide.dtype, wide)
    else:
        if name == "mean" or (name in ("sum", "prod") and x.dtype.kind in "fc"):
            total = double(x.dtype)
        else:
            total = FOLDS[name].reduce(np.ones(1, x.dtype)).dtype
        count = prod(x.shape[axis] for axis in axes) if name == "mean" else None
        result = Reduction(x, Fold(axes, FOLDS[name], total, count), total)
    view = in_published_type(result, given) if name in EXTREMES else result.view()
    return view if dtype is None else cast(view, dtype)
