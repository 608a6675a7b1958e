"""Answers NumPy's calls on virtual arrays: ufuncs, other functions, and broadcasting."""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

import numpy as np
from dask.delayed import delayed

from tailrace.executor import nested
from tailrace.graph.api import alignment
from tailrace.graph.api.alignment import has_time
from tailrace.graph.api.base import PASS_IT, ArrayBase
from tailrace.graph.dask.tracing import LAZY
from tailrace.graph.rules import calls, labelling, operations
from tailrace.graph.rules.calls import FUNCTIONS, USE_APPLY, public_name
from tailrace.graph.rules.timeline import combine

_UFUNC_METHODS: dict[tuple[np.ufunc, str], Callable[..., Any]] = {
    (np.add, "reduce"): np.sum,
    (np.multiply, "reduce"): np.prod,
    (np.minimum, "reduce"): np.min,
    (np.maximum, "reduce"): np.max,
    (np.fmin, "reduce"): np.nanmin,
    (np.fmax, "reduce"): np.nanmax,
    (np.logical_or, "reduce"): np.any,
    (np.logical_and, "reduce"): np.all,
    (np.add, "accumulate"): np.cumsum,
    (np.multiply, "accumulate"): np.cumprod,
}
_AXIS_PARAMETERS = ("axis", "axes", "axis1", "axis2", "source", "destination")
_AXES_OF_SEVERAL_ARRAYS = (np.tensordot, np.cross, np.vecdot)
"""These functions look up each axis name in the array that it belongs to."""


def call_function(function: Any, args: Sequence[Any], options: dict[str, Any]) -> Any:
    if function not in FUNCTIONS:
        raise TypeError(
            f"{public_name(function)} does not take virtual arrays: {USE_APPLY}, "
            "or call dask.array's function of that name, if it has one, inside x.map(f)"
        )
    implementation = FUNCTIONS[function]
    positional, named = calls.without_masks(calls.bind(function, args, options))
    named = calls.honoured(function, named)
    if implementation.virtual is not None:
        fixed = {name: value for name, value in named.items() if name not in implementation.virtual}
        # A column of particles has no constant form, so it may stand wherever a constant does.
        if not isinstance(positional[0], ArrayBase) or not all(x.ragged for x in virtual_among(fixed)):
            allowed = "".join(f" and `{name}`" for name in implementation.virtual)
            raise TypeError(
                f"only the first argument{allowed} of {public_name(function)} can be virtual: "
                "pass several virtual arrays to plain NumPy code with x.apply(f, y, shape=..., dtype=...)"
            )
    arrays = virtual_among([positional, named])
    with_labels = partial(nested.apply, partial(alignment.with_labels, other=arrays[0]))
    if implementation.virtual is None and function is not np.polyval:  # Its coefficients meet no axis.
        positional, named = with_labels((positional, named))
    else:
        named |= {name: with_labels(named[name]) for name in implementation.virtual or () if name in named}
    if function not in _AXES_OF_SEVERAL_ARRAYS:
        named |= {name: arrays[0].axis_numbers(named[name]) for name in _AXIS_PARAMETERS if name in named}
    return _with_units(function, arrays, implementation.run(function, *positional, **named))


def call_ufunc(ufunc: np.ufunc, method: str, inputs: Sequence[Any], options: dict[str, Any]) -> Any:
    calls.refuse_writing(options.get("out"))
    if method != "__call__":
        function = _UFUNC_METHODS.get((ufunc, method))
        given = {name: value for name, value in options.items() if name == "axis" or value is not None}
        if function is None or not given.keys() <= calls.signature_of(function).parameters.keys():
            raise TypeError(f"this call of np.{ufunc.__name__}.{method} takes no virtual arrays: {USE_APPLY}")
        return call_function(function, inputs, {"axis": 0, **given})
    if ufunc.signature:
        return call_function(ufunc, inputs, options)
    refuse_where(options.pop("where", True))
    function = partial(ufunc, **options) if options else ufunc
    if ufunc.nout > 1:
        return tuple(apply_elementwise(partial(_nth, function, n), *inputs) for n in range(ufunc.nout))
    return _with_units(ufunc, virtual_among(inputs), apply_elementwise(function, *inputs))


def index_by_lists(x: ArrayBase, key: Any) -> Any:
    return FUNCTIONS[np.ndarray.__getitem__].run(None, x, key)


def refuse_where(where: Any) -> None:
    if where is not True:
        raise TypeError("`where` would leave elements unset: write np.where(condition, value, otherwise)")


def virtual_among(value: Any) -> list[Any]:
    return nested.split(value, ArrayBase)[1]


def _nth(function: Callable[..., Any], n: int, *args: Any) -> Any:
    return function(*args)[n]


def _with_units(function: Any, operands: Sequence[ArrayBase], result: Any) -> Any:
    """Gives the result its operands' common unit, if the function keeps units. Booleans are ignored."""
    if not isinstance(result, ArrayBase):
        return result
    units = {x.units for x in operands if x.dtype != bool}
    return result.altered(units=units.pop() if function in labelling.KEEP_UNITS and len(units) == 1 else None)


def apply_elementwise(function: Callable[..., Any], *operands: Any) -> Any:
    """Broadcasts as NumPy does, once the axes are aligned. One number a step goes with any shape."""
    arrays = [x for x in operands if isinstance(x, ArrayBase)]
    if columns := [x for x in virtual_among(arrays) if x.ragged]:
        return columns[0].on_rows(function, operands)
    if any(x.picked for x in arrays):
        return _on_whole_values(function, operands)
    timeline = combine([x.timeline for x in arrays])
    given = [_operand(alignment.with_labels(x, arrays[0])) for x in operands]
    if ndim := max((len(x.axes) for x in arrays if not x.static), default=0):
        given = [x[0, ...] if _stands_for_every_step(x, ndim) else x for x in given]
    aligned = alignment.broadcast(given)
    ndims = {x.ndim - 1 for x in aligned if has_time(x)} - {0}
    if ndims and any(np.ndim(x) - has_time(x) > min(ndims) for x in aligned):
        shapes = " and ".join(str(np.shape(x)) for x in aligned if np.ndim(x))
        raise ValueError(
            f"the shapes {shapes} would line time up with another axis: "
            "reduce with keepdims=True, or add axes as in x[:, None]"
        )
    step = operations.elementwise(function, [getattr(x, "expression", x) for x in aligned])
    labelled = [(x, alignment.is_constant(x)) for x in aligned if isinstance(x, ArrayBase)]
    axes = []
    for n in range(-len(step.shape), 0):
        meeting = [(x.axes[n], x.shape[n], is_constant) for x, is_constant in labelled if len(x.axes) >= -n]
        axes.append(labelling.of_result(meeting, step.shape[n]))
    frames = [x.axes for x, _ in labelled if len(x.axes) == len(step.shape)]
    return type(arrays[0])(step, timeline, labelling.without_doubtful(axes, step.shape, frames))


def _stands_for_every_step(x: Any, ndim: int) -> bool:
    """Whether it lacks a time axis, but has a nameless one of length 1 where `ndim` axes have time."""
    if has_time(x) or np.ndim(x) != ndim + 1 or np.shape(x)[0] != 1:
        return False
    return not isinstance(x, ArrayBase) or x.dims[0] is None


def _operand(x: Any) -> Any:
    if isinstance(x, ArrayBase):
        x.expression  # noqa: B018 (It raises for a Python object, which has no elements.)
        return x
    if isinstance(x, LAZY):
        raise TypeError(f"a virtual array met a Dask collection: {PASS_IT}")
    return x if x is None or np.isscalar(x) else calls.constant(x)


def _on_whole_values(function: Callable[..., Any], operands: Sequence[Any]) -> Any:
    """Maths on a field of a Python object, such as a PCA's. Its shape is known only on the workers."""
    given, picked = [*operands], [x for x in operands if isinstance(x, ArrayBase) and x.picked]
    known = [n for n, x in enumerate(operands) if not (isinstance(x, ArrayBase) and x.picked)]
    arrays = [x for n in known if isinstance(x := given[n], ArrayBase)] or picked
    labelled = [_operand(alignment.with_labels(given[n], arrays[0])) for n in known]
    aligned = alignment.broadcast(labelled) if labelled else []
    aligned, axes = alignment.beside_picked([x.picked_axes for x in picked], aligned)
    for n, x in zip(known, aligned, strict=True):
        given[n] = x
    skeleton, (first, *others) = nested.split(given, ArrayBase)
    result = first.map(delayed(partial(_call, function, skeleton)), *others)
    return result.altered(picked=True, picked_axes=axes)


def _call(function: Callable[..., Any], skeleton: Any, *values: Any) -> Any:
    return function(*nested.fill(skeleton, *values))
