"""Keeps NumPy's meaning for a NumPy function that an analyst calls on a Dask array, in `map` or `scan`.

Dask answers such a call with its own function of that name. Some of those order their parameters
differently, have other defaults, or approximate. So the call is bound to NumPy's signature and passed
on by name, and the functions that would still differ are replaced.
"""

import warnings
from collections.abc import Callable, Sequence
from functools import partial, wraps
from inspect import Parameter, signature
from threading import get_ident
from typing import Any

import dask.array as da
import numpy as np

from tailrace.graph.dask import arguments, copies, lengths, lost_writes, noise, numpy_indexing, reductions
from tailrace.graph.dask.replacements import REPLACED
from tailrace.graph.rules.calls import (
    USE_APPLY,
    WITHOUT_EFFECT,
    bind,
    public_name,
    signature_of,
    without_masks,
)
from tailrace.graph.rules.operations import require_inexact

_SYNONYMS: dict[Any, Any] = {np.amin: np.min, np.amax: np.max}
_DASKS_OWN: Any = da.Array.__array_function__
_DASKS_MATMUL: Any = getattr(da.Array, "__matmul__", None)
_DASKS_UFUNC: Any = da.Array.__array_ufunc__
_DASKS_COPYING: dict[str, Any] = {name: getattr(da.Array, name, None) for name in copies.METHODS}
_WITH_OPERANDS = (
    *(f"__{side}{name}__" for name in (*lost_writes.OPERATORS, "divmod") for side in ("", "r")),
    *("__eq__", "__ne__", "__lt__", "__le__", "__gt__", "__ge__", "__getitem__", "__setitem__", "clip"),
)


def with_numpy_meanings(f: Callable[..., Any]) -> Callable[..., Any]:
    """Dask has no setting for this, so its class is changed while `f` runs, under the tracer's lock.

    The change acts only on the thread that runs `f`. The analyst's other threads get Dask's own answers.
    """

    @wraps(f)
    def traced(*args: Any) -> Any:
        array_class: Any = da.Array
        thread, writes = get_ident(), lost_writes.Writes()
        own: dict[str, Any] = {
            "__array_function__": _dispatch,
            "__array_ufunc__": _dispatch_ufunc,
            "__matmul__": _matmul,
            "dot": lambda array, other: REPLACED[np.dot](array, other),
            **{name: partial(copies.copying, method) for name, method in _DASKS_COPYING.items()},
            "__getitem__": numpy_indexing.get_item,
            "__setitem__": numpy_indexing.set_item,
        }
        for name in filter(partial(hasattr, array_class), _WITH_OPERANDS):
            own[name] = partial(arguments.with_copies, own.get(name) or getattr(array_class, name))
        own = writes.around(own)
        before = {name: getattr(array_class, name) for name in own if hasattr(array_class, name)}
        added = [name for name in own.keys() - before.keys() if name.startswith("__i")]
        sizes = {name: getattr(array_class, name) for name in ("shape", "size")}
        parts = {name: getattr(array_class, name) for name in ("real", "imag")}

        def part(get: Callable[[Any], Any], array: Any) -> Any:
            return writes.part(get, array) if get_ident() == thread else get(array)

        def on_this_thread(name: str) -> Callable[..., Any]:
            dasks = before.get(name, lambda *_: NotImplemented)
            return lambda *call, **options: (own[name] if get_ident() == thread else dasks)(*call, **options)

        for name in (*before, *added):
            setattr(array_class, name, on_this_thread(name))
        for name, dasks in sizes.items():
            setattr(array_class, name, property(partial(lengths.counted, dasks, thread)))
        for name, dasks in parts.items():
            setattr(array_class, name, property(partial(part, dasks.fget)))
        try:
            with noise.refusing_draws(f), reductions.corrected():
                writes.check(result := f(*args))
                return result
        finally:
            for name, method in (before | sizes | parts).items():
                setattr(array_class, name, method)
            for name in added:
                delattr(array_class, name)

    return traced


def _dispatch_ufunc(array: da.Array, ufunc: np.ufunc, method: str, *inputs: Any, **options: Any) -> Any:
    """NumPy casts the operands to a ufunc's `dtype`, and Dask only its result."""
    if method == "__call__" and options.get("dtype") is not None:
        given = [type(x) if type(x) in (int, float, complex) else da.asarray(x).dtype for x in inputs]
        wanted: Any = (*[None] * ufunc.nin, *[np.dtype(options["dtype"])] * ufunc.nout)
        kinds: Any = (*given, *[None] * ufunc.nout)
        types = ufunc.resolve_dtypes(kinds, signature=wanted, casting=options.get("casting", "same_kind"))
        inputs = tuple(
            x.astype(dtype) if hasattr(x, "astype") else x for x, dtype in zip(inputs, types, strict=False)
        )
    result = _DASKS_UFUNC(array, ufunc, method, *arguments.as_they_are(inputs), **options)
    return _in_type_of(inputs, result) if ufunc is np.matmul and result is not NotImplemented else result


def _matmul(a: da.Array, b: Any) -> Any:
    product = _DASKS_MATMUL(a, b)
    return product if product is NotImplemented else _in_type_of((a, b), product)


def _in_type_of(operands: Sequence[Any], total: Any) -> Any:
    """A sum of products of booleans or small integers keeps their type in NumPy."""
    dtype = np.result_type(*(da.asarray(x).dtype for x in operands))
    # Dask may declare that type while its chunks have a wider one, so `astype` would do nothing.
    return total.map_blocks(np.asarray, dtype, dtype=dtype) if dtype.kind in "biu" else total


def _dispatch(array: da.Array, function: Any, types: Any, args: Any, options: dict[str, Any]) -> Any:
    if function.__name__ not in copies.FUNCTIONS:
        return _call(array, function, types, args, options)
    return copies.copying(lambda *_, **__: _call(array, function, types, args, options), *args, **options)


def _call(array: da.Array, function: Any, types: Any, args: Any, options: dict[str, Any]) -> Any:
    args, options = arguments.as_they_are(without_masks((args, options)))
    in_dask: Any = da
    for name in public_name(_SYNONYMS.get(function, function)).split(".")[1:]:
        in_dask = getattr(in_dask, name, None)
    in_dask = REPLACED.get(function, in_dask)
    if in_dask is None or in_dask is function:
        try:  # Dask answers a few of these, and for the others it warns that it is about to compute.
            with warnings.catch_warnings(action="error", category=FutureWarning):
                return _DASKS_OWN(array, function, types, args, options)
        except FutureWarning:
            raise TypeError(f"Dask has no {public_name(function)} to run on pieces: {USE_APPLY}") from None
    positional, named = _for_dask(function, in_dask, args, options)
    result = in_dask(*positional, **named)
    if function is np.einsum and options.get("dtype") is None:
        return _in_type_of(args[1:] if isinstance(args[0], str) else args[:-1:2], result)
    return result


def _for_dask(function: Any, in_dask: Any, args: Any, options: dict[str, Any]) -> tuple[Any, Any]:
    """NumPy's arguments as Dask takes them. Required ones go by position, since their names differ."""
    if function is np.einsum and options.get("out") is not None:
        raise TypeError("Dask's np.einsum cannot honour `out`: assign its result")
    kinds = {parameter.kind for parameter in signature(in_dask).parameters.values()}
    if Parameter.VAR_POSITIONAL in kinds and function is not np.gradient:
        return args, options
    positional, named = bind(function, args, options)
    named = {name: value for name, value in named.items() if name not in WITHOUT_EFFECT}
    theirs = signature(in_dask).parameters
    for name, parameter in signature_of(function).parameters.items():
        if name in named and parameter.default is Parameter.empty:
            positional.append(named.pop(name))
        elif name in named and name not in theirs and (name == "out" or Parameter.VAR_KEYWORD not in kinds):
            raise TypeError(f"Dask's {public_name(function)} cannot honour `{name}`: {USE_APPLY}")
    if function in (np.var, np.std, np.nanvar, np.nanstd):
        require_inexact(function.__name__, positional[0].dtype, named.get("dtype"))
    if "s" in named and "axes" not in named and function.__name__.endswith("fftn"):
        named["axes"] = tuple(range(positional[0].ndim)[-len(named["s"]) :])
    return positional, named
