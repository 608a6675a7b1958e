"""Functions that treat each element apart, and those that need no element."""

from collections.abc import Sequence
from copy import deepcopy
from functools import partial
from math import prod
from typing import Any

import numpy as np

from tailrace.executor import nested
from tailrace.executor.kernels import slabs
from tailrace.graph.api.array import VirtualArray, apply_elementwise
from tailrace.graph.api.dispatch import refuse_where, virtual_among
from tailrace.graph.ir.precision import Choice, Polynomial
from tailrace.graph.rules.calls import USE_APPLY, constant, implements, refuse_argument, refuse_writing

_KEEP_THE_SHAPE = (np.zeros_like, np.ones_like, np.full_like, np.nan_to_num)


@implements(np.shape, np.ndim)
def _attribute(function: Any, x: VirtualArray) -> Any:
    return getattr(x, function.__name__)


@implements(np.size)
def _size(_: Any, x: VirtualArray, axis: Any = None) -> int:
    """Without an axis, the number of elements in one step."""
    shape = x.expression.shape
    return prod(shape if axis is None else [shape[n] for n in x.spatial_axes(axis, "size")])


@implements(np.result_type, np.iscomplexobj, np.isrealobj, virtual=None)
def _of_types(function: Any, *args: Any) -> Any:
    return function(*(np.empty(0, x.dtype) if isinstance(x, VirtualArray) else x for x in args))


@implements(np.real, np.imag, np.where, virtual=None)
def _by_position(function: Any, *args: Any) -> VirtualArray:
    if function is np.where and len(args) != 3:
        raise TypeError("np.where on a virtual array takes a condition and two values; use x.map(da.nonzero)")
    return apply_elementwise(function, *args)


@implements(np.select, virtual=None)
def _select(_: Any, condlist: Sequence[Any], choicelist: Sequence[Any], default: Any = 0) -> Any:
    if isinstance(condlist, VirtualArray) or isinstance(choicelist, VirtualArray):
        raise TypeError("np.select takes a list of conditions and a list of choices")
    return apply_elementwise(Choice(_selected, len(condlist)), *condlist, *choicelist, default)


def _selected(conditions: int, *operands: Any) -> Any:
    return np.select(operands[:conditions], operands[conditions:-1], operands[-1])


@implements(np.polyval, virtual=None)
def _polyval(_: Any, p: Any, x: VirtualArray) -> VirtualArray:
    if virtual_among(p) or (coefficients := constant(p)).ndim != 1:
        raise TypeError(f"np.polyval takes its coefficients as a flat list of numbers: {USE_APPLY}")
    return apply_elementwise(Polynomial(np.polyval, coefficients.copy()), x)


@implements(np.copy)
def _copy(_: Any, x: VirtualArray, order: Any = "K") -> VirtualArray:
    return x


@implements(np.clip, np.angle, np.round, np.around, np.nan_to_num, np.isclose, virtual=None)
@implements(np.sinc, np.i0, np.isposinf, np.isneginf, np.zeros_like, np.ones_like, np.full_like, virtual=None)
def _elementwise(function: Any, x: Any, **options: Any) -> VirtualArray:
    """NumPy's own function runs on the workers, and arrays among its options are broadcast against `x`."""
    refuse_writing(None if options.get("copy", True) else "in place")
    refuse_where(options.pop("where", True))
    if "shape" in options:
        refuse_argument(function, "shape")
    given = [_as_array(x), {name: _as_array(option) for name, option in options.items()}]
    skeleton, arrays = nested.split(given, (VirtualArray, np.ndarray))
    bind = Choice if function is np.clip else partial
    result = apply_elementwise(bind(_call, function, skeleton), *arrays)
    if function in _KEEP_THE_SHAPE and result.shape != np.shape(x):
        raise ValueError(f"values of the shape {result.shape} cannot fill the shape {np.shape(x)}")
    return result


def _call(function: Any, skeleton: Any, *arrays: Any) -> Any:
    x, options = nested.fill(skeleton, *arrays)
    return function(x, **options)


def _as_array(value: Any) -> Any:
    is_array = isinstance(value, list | tuple | range) or hasattr(type(value), "__array__")
    return constant(value) if is_array and not isinstance(value, VirtualArray | np.generic) else value


@implements(np.interp, np.digitize, np.isin)
def _lookup(function: Any, x: VirtualArray, **options: Any) -> VirtualArray:
    tables = {name: deepcopy(_as_array(option)) for name, option in options.items()}
    table = tables.get("test_elements")
    if isinstance(table, np.ndarray) and table.size > slabs.SLAB_ELEMENTS and not table.dtype.hasobject:
        # Sorted, each slab is as dense as the whole, and NumPy looks dense integers up far faster.
        function, tables["test_elements"] = slabs.isin, np.sort(table, axis=None)
    return apply_elementwise(partial(function, **tables), x)
