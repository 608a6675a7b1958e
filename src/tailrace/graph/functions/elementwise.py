"""Functions that treat each element apart, and those that need no element."""

from collections.abc import Sequence
from functools import partial
from inspect import signature
from typing import Any

import numpy as np

from tailrace.executor import nested
from tailrace.graph.array import VirtualArray, apply_elementwise, refuse_writing
from tailrace.graph.functions.registry import by_name, implements


@implements(np.shape, np.ndim, np.real, np.imag)
def _attribute(function: Any, *args: Any, **options: Any) -> Any:
    x, _ = by_name(function, args, options)
    return getattr(x, function.__name__)


@implements(np.result_type, np.iscomplexobj, np.isrealobj)
def _of_types(function: Any, *args: Any) -> Any:
    return function(*(np.empty(0, x.dtype) if isinstance(x, VirtualArray) else x for x in args))


@implements(np.where)
def _where(_: Any, *args: Any) -> VirtualArray:
    if len(args) != 3:
        raise TypeError("np.where on a virtual array takes a condition and two values; use x.map(da.nonzero)")
    return apply_elementwise(np.where, *args)


@implements(np.select)
def _select(_: Any, condlist: Sequence[Any], choicelist: Sequence[Any], default: Any = 0) -> Any:
    for condition, choice in reversed(list(zip(condlist, choicelist, strict=True))):
        default = np.where(condition, choice, default)
    return default


@implements(np.polyval)
def _polyval(_: Any, p: Any, x: VirtualArray) -> VirtualArray:
    return apply_elementwise(partial(np.polyval, np.array(p)), x)


@implements(np.copy)
def _copy(_: Any, x: VirtualArray) -> VirtualArray:
    return x


def _call(function: Any, skeleton: Any, *arrays: Any) -> Any:
    args, options = nested.fill(skeleton, *arrays)
    return function(*args, **options)


@implements(np.clip, np.angle, np.round, np.around, np.nan_to_num, np.isclose)
@implements(np.sinc, np.i0, np.isposinf, np.isneginf, np.zeros_like, np.ones_like, np.full_like)
def _elementwise(function: Any, *args: Any, **options: Any) -> VirtualArray:
    named = signature(function).bind(*args, **options).arguments
    refuse_writing(named.get("out") if named.get("copy", True) else "in place")
    given = [*map(_as_array, args)], {name: _as_array(option) for name, option in options.items()}
    skeleton, arrays = nested.split(given, (VirtualArray, np.ndarray))
    return apply_elementwise(partial(_call, function, skeleton), *arrays)


def _as_array(value: Any) -> Any:
    return np.asarray(value) if isinstance(value, list | tuple) else value


@implements(np.interp, np.digitize, np.isin)
def _lookup(function: Any, *args: Any, **options: Any) -> VirtualArray:
    x, named = by_name(function, args, options)
    return apply_elementwise(partial(function, **named), x)
