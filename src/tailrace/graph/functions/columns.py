"""Reductions over each step's particles, and covariances."""

from typing import Any

import numpy as np

from tailrace.executor.kernels.samples.statistics import Count, Scatter, Total
from tailrace.graph.api.particles import Column, VirtualParticles, statistic_of
from tailrace.graph.ir.precision import double
from tailrace.graph.ir.samples.combined import Answer
from tailrace.graph.rules.calls import USE_APPLY, implements
from tailrace.graph.rules.extremes import in_published_type
from tailrace.graph.rules.operations import EXTREMES, FOLDS


def reduce_rows(x: Any, name: str, dtype: Any, ddof: float, initial: Any) -> Any:
    """As `operations.reduce`, for a column. `initial` is only the answer for a step without rows."""
    if dtype is not None and name != "var" and np.dtype(dtype).kind != x.dtype.kind:
        x = x.astype(dtype)
    if name == "var":
        result = _covariance([x], None, ddof)[:, 0, 0].real
    elif name in EXTREMES:
        result = _extreme(x, FOLDS[name], initial)
    else:
        ufunc = FOLDS[name]
        total = ufunc.reduce(np.ones(1, x.dtype)).dtype
        if name == "mean" or (name in ("sum", "prod") and x.dtype.kind in "fc"):
            x, total = x.with_wide_products(), double(x.dtype)
        result = statistic_of(Total(ufunc, total, ufunc.identity), Answer((), total), [x])
        if name == "mean":
            result = result / statistic_of(Count(), Answer((), np.dtype(np.int64)), [x])
    return result if dtype is None else result.astype(dtype)


def _extreme(x: Column, ufunc: np.ufunc, initial: Any) -> Any:
    wide = x.with_wide_range()
    found = statistic_of(Total(ufunc, wide.dtype, initial), Answer((), wide.dtype), [wide])
    return found.derive(in_published_type(found.step.field, x.formula))


def variables_of(given: Any) -> list[Any]:
    """The columns of some particles, the items of a list, or else the one array that is given."""
    if isinstance(given, VirtualParticles):
        return [given[name] for name in given.columns]
    return list(given) if isinstance(given, list | tuple) else [given]


def moments_of(variables: list[Any], weights: Any = None) -> Any:
    """For each step: a row that repeats the rows' number or weight, their mean, and their scatter matrix."""
    count, samples = len(variables), variables if weights is None else [*variables, weights]
    answer = Answer((count + 2, count), double(np.result_type(*samples)))
    return statistic_of(Scatter(count), answer, [x.with_wide_products() for x in samples])


@implements(np.cov, virtual=None)
def _cov(_: Any, m: Any, y: Any = None, bias: bool = False, ddof: Any = None, aweights: Any = None) -> Any:
    variables = [*variables_of(m), *variables_of(() if y is None else y)]
    if not all(isinstance(x, Column | None) for x in (*variables, aweights)):
        raise TypeError(f'np.cov takes columns of particles, as in np.cov(e[["x", "ux"]]); else {USE_APPLY}')
    matrix = _covariance(variables, aweights, (not bias) if ddof is None else ddof)
    return matrix if len(variables) > 1 else matrix[:, 0, 0]


def _covariance(variables: list[Any], weights: Any, ddof: float) -> Any:
    moments = moments_of(variables, weights)
    total, lost = moments[:, 0, 0].real, ddof
    if weights is not None and ddof:
        lost = ddof * np.square(weights.with_wide_products().astype(float)).sum() / total
    return moments[:, 2:].conj() / np.maximum(total - lost, 0)
