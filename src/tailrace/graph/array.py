"""The virtual array: a simulation field with an unbounded time axis in front, and no data."""

from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import partial, partialmethod
from html import escape
from inspect import signature
from itertools import zip_longest
from math import inf, prod
from operator import index
from typing import Any, NoReturn, TypeAlias

import dask.array as da
import numpy as np
from dask.delayed import delayed
from numpy.lib.array_utils import normalize_axis_tuple
from numpy.lib.mixins import NDArrayOperatorsMixin

from tailrace.executor import guards, nested
from tailrace.graph import foreign, indexing, operations, precision, trials
from tailrace.graph.expressions import Expression
from tailrace.graph.fields import TIME, Source
from tailrace.graph.origins import Origin
from tailrace.graph.scans import trace_scan
from tailrace.graph.timeline import USE_LAG, Timeline, combine
from tailrace.graph.tracing import LAZY, trace_map
from tailrace.protocol.arrays import Layout
from tailrace.protocol.jobs import FOREVER

Axes: TypeAlias = int | Sequence[int] | None

FUNCTIONS: dict[Callable[..., Any], Callable[..., Any]] = {}
"""What stands for each NumPy function. `tailrace.graph.functions` fills it."""

_PASS_IT = "to use a second virtual array inside a function, pass it in, as in x.map(f, y)"


class VirtualArray(NDArrayOperatorsMixin):
    """Behaves like a NumPy array whose first axis is the simulation's steps. A static one lacks that axis."""

    def __init__(self, step: Any, timeline: Timeline) -> None:
        self.step = step
        """The expression of one step, or a dict, tuple or dataclass that holds expressions."""
        self.timeline = timeline

    @property
    def static(self) -> bool:
        return self.timeline.window is None

    @property
    def opaque(self) -> bool:
        """Whether each step's value is some Python object rather than an array."""
        return not isinstance(self.step, Expression) or self.step.opaque

    @property
    def expression(self) -> Expression:
        if self.opaque:
            raise TypeError(
                "each step of this is a Python object, not an array: publish it, pass it to map or scan, "
                "or take an array out of it by its key"
            )
        expression: Expression = self.step
        return expression

    @property
    def shape(self) -> tuple[Any, ...]:
        spatial = () if self.opaque else self.expression.shape
        return spatial if self.static else (inf, *spatial)

    @property
    def ndim(self) -> int:
        return len(self.shape)

    @property
    def dtype(self) -> np.dtype[Any]:
        return np.dtype(object) if self.opaque else self.expression.dtype

    @property
    def origin(self) -> Origin | None:
        """The way back to global indices, if the elements are those of a simulation array."""
        return None if self.opaque else self.expression.origin

    @property
    def time(self) -> "VirtualArray":
        """Each step's simulation time. Like a Python float, it leaves a float32 array float32."""
        self._require_time("time")
        return self.derive(TIME.view())

    def derive(self, step: Any) -> "VirtualArray":
        return VirtualArray(step, self.timeline)

    def lag(self, k: int = 1) -> "VirtualArray":
        """The value `k` steps back, among the steps that the analysis used."""
        self._require_time("lag")
        if index(k) < 0:
            raise ValueError(f"lag({k}) would look into the future: lag the other operand instead")
        skeleton, expressions = nested.split(self.step, Expression)
        return self.derive(
            nested.fill(skeleton, *(expression.lagged(index(k)) for expression in expressions))
        )

    def map(self, f: Callable[..., Any], *others: Any, elementwise: bool = False) -> "VirtualArray":
        """Calls `f` once, now, with a Dask array of one step for this and each other virtual array.

        With `elementwise`, `f` is a NumPy function that treats each element apart. It runs on the workers,
        on any matching parts of its arguments, and slices pass through it.
        """
        if elementwise:
            safe = partial(guards.call_on_copies, foreign.frozen(f)) if foreign.is_foreign(f) else f
            result = apply_elementwise(safe, self, *others)
            return result.derive(trials.checked(result.expression))
        steps, timeline = _unwrap([self, *others])
        return VirtualArray(trace_map(f, steps), timeline)

    def map_blocks(self, f: Callable[..., Any], *others: Any, **options: Any) -> "VirtualArray":
        """Runs a NumPy function on each piece of one step, with the options of `dask.array.map_blocks`."""

        def blockwise(*args: Any) -> Any:
            arrays = [arg for arg in args if isinstance(arg, da.Array)]
            lengths = zip_longest(*(array.shape[::-1] for array in arrays), fillvalue=1)
            if all(len(set(axis) - {1}) <= 1 for axis in lengths):
                labelled = [item for array in arrays for item in (array, tuple(range(-array.ndim, 0)))]
                unified = iter(da.unify_chunks(*labelled)[1])
                args = tuple(next(unified) if isinstance(arg, da.Array) else arg for arg in args)
            return da.map_blocks(f, *args, **options)

        return self.map(blockwise, *others)

    def __getitem__(self, key: Any) -> "VirtualArray":
        if (items := nested.children(self.step)) is not None and isinstance(key, str | int):
            if key not in items:
                raise KeyError(f"{key!r} is not among the items {list(items)}")
            return self.derive(items[key])
        if self.opaque and isinstance(key, str):
            return self.map(delayed(partial(nested.item, key)))
        if listed := indexing.take_out_list(key, self.shape):
            basic, axis, indices = listed
            taken: VirtualArray = FUNCTIONS[np.take](self[basic], indices, axis)
            return taken
        spatial = indexing.spell_out(key, self.ndim)
        timeline = self.timeline if self.static else self._slice_time(spatial.pop(0))
        if self.opaque and not spatial:
            return VirtualArray(self.step, timeline)
        return VirtualArray(indexing.take(self.expression, spatial, not self.static), timeline)

    def _slice_time(self, key: Any) -> Timeline:
        if key is None:
            raise IndexError("time must stay the first axis: add the new one after it, as in x[:, None]")
        if not isinstance(key, slice):
            raise IndexError(
                f"the first axis is time, and cannot be dropped: x[n:n + 1] is step n alone, "
                f"and x[:, {key}] indexes the first spatial axis; {USE_LAG}"
            )
        timeline = self.timeline[key]
        before, after = self.timeline.steps, timeline.steps
        if (before.start, before.stride) != (after.start, after.stride) and any(
            view.field.stateful for x in nested.split(self.step, Expression)[1] for view in x.views
        ):
            raise IndexError(
                f"a scan publishes every step that it sees, so using only {timeline} would change what it "
                "sums up: slice the time axis of its input instead"
            )
        return timeline

    def _require_time(self, wanted: str) -> None:
        if self.static:
            raise TypeError(f"a static array has no time axis, and so no {wanted}")

    def spatial_axes(self, axis: Axes, action: str) -> tuple[int, ...]:
        """Numbers the axes as in one step. `action` is named in the error if time is among them."""
        axes = tuple(range(self.ndim)) if axis is None else normalize_axis_tuple(axis, self.ndim)
        if self.static:
            return axes
        if 0 in axes:
            spatial = f"name spatial axes, as in axis={tuple(range(1, self.ndim))}, or " * (self.ndim > 1)
            raise ValueError(
                f"{action} would run over the time axis, which has no end: {spatial}use x.lag(k) "
                "for earlier steps and tailrace.scan for a running value"
            )
        return tuple(n - 1 for n in axes)

    def without(self, kept: Expression, axes: Sequence[int], keepdims: bool = False) -> "VirtualArray":
        """Wraps the result of a reduction that kept its axes."""
        return self.derive(
            kept if keepdims else kept.arrange([n for n in range(len(kept.shape)) if n not in axes])
        )

    def reduce(
        self,
        name: str,
        axis: Axes = None,
        dtype: Any = None,
        *,
        out: None = None,
        keepdims: bool = False,
        ddof: float = 0,
        **others: Any,
    ) -> "VirtualArray":
        refuse_writing(out)
        if others:
            raise TypeError(
                f"{name} on a virtual array has no {', '.join(others)} argument: "
                "leave elements out with np.where, or use x.map(f)"
            )
        axes = self.spatial_axes(axis, name)
        return self.without(operations.reduce(self.expression, name, axes, dtype, ddof), axes, keepdims)

    sum = partialmethod(reduce, "sum")
    prod = partialmethod(reduce, "prod")
    mean = partialmethod(reduce, "mean")
    var = partialmethod(reduce, "var")
    min = partialmethod(reduce, "min")
    max = partialmethod(reduce, "max")
    any = partialmethod(reduce, "any")
    all = partialmethod(reduce, "all")

    def std(self, axis: Axes = None, dtype: Any = None, **options: Any) -> "VirtualArray":
        self.spatial_axes(axis, "std")
        operations.require_inexact("std", self.dtype, dtype)
        root = apply_elementwise(np.sqrt, self.var(axis, **options))
        return root if dtype is None else root.astype(dtype)

    def astype(self, dtype: Any, *, copy: bool = True) -> "VirtualArray":
        return self.derive(precision.cast(self.expression, dtype))

    @property
    def real(self) -> "VirtualArray":
        return apply_elementwise(np.real, self)

    @property
    def imag(self) -> "VirtualArray":
        return apply_elementwise(np.imag, self)

    def conj(self) -> "VirtualArray":
        return apply_elementwise(np.conjugate, self)

    def transpose(self, *axes: Any) -> "VirtualArray":
        given = axes[0] if len(axes) == 1 and not isinstance(axes[0], int) else axes
        order = normalize_axis_tuple(
            range(self.ndim)[::-1] if given is None or not len(given) else given, self.ndim
        )
        if len(order) != self.ndim:
            raise ValueError(f"transpose needs all {self.ndim} axes, but got {order}")
        if not self.static and order[0] != 0:
            raise ValueError(
                f"time must stay the first axis, as in x.transpose{(0, *range(self.ndim - 1, 0, -1))}"
            )
        return self.derive(self.expression.arrange(order if self.static else [n - 1 for n in order[1:]]))

    T = property(transpose)

    def __getattr__(self, name: str) -> Any:
        """The other methods of a NumPy array are the functions of the same names."""
        if hasattr(np.ndarray, name) and name != "sort" and (function := vars(np).get(name)) in FUNCTIONS:
            return partial(FUNCTIONS[function], self)
        raise AttributeError(
            f"a virtual array has no {name!r}; x.map(f) runs any dask.array code on each step"
        )

    def __array_ufunc__(self, ufunc: np.ufunc, method: str, *inputs: Any, **options: Any) -> Any:
        refuse_writing(options.get("out"))
        if method == "__call__" and options.pop("where", True) is not True:
            raise TypeError("`where` would leave elements unset: write np.where(condition, value, otherwise)")
        names = {fold: name for name, fold in reversed(operations.FOLDS.items())}
        if method == "reduce" and ufunc in names:
            return self.reduce(names[ufunc], **{"axis": 0, **options})
        if method != "__call__" or ufunc.signature:
            return self.__array_function__(
                ufunc if method == "__call__" else getattr(ufunc, method), (), inputs, options
            )
        function = partial(ufunc, **options) if options else ufunc
        if ufunc.nout == 1:
            return apply_elementwise(function, *inputs)
        return tuple(apply_elementwise(partial(_nth, function, n), *inputs) for n in range(ufunc.nout))

    def __array_function__(self, function: Any, types: Any, args: Any, options: dict[str, Any]) -> Any:
        if function not in FUNCTIONS:
            raise TypeError(
                f"numpy's {function.__name__} does not take virtual arrays: call it, or its dask.array "
                "twin, on one step inside x.map(f)"
            )
        try:
            signature(FUNCTIONS[function]).bind(*args, **options)
        except TypeError as error:
            raise TypeError(
                f"{function.__name__} on a virtual array {error}: leave that out, or use x.map(f)"
            ) from None
        return FUNCTIONS[function](*args, **options)

    def __setitem__(self, key: Any, value: Any) -> None:
        refuse_writing(self)

    def _rebind(self, other: Any) -> Any:
        """Makes Python read `x += y` as `x = x + y`."""
        return NotImplemented

    __iadd__ = __isub__ = __imul__ = __itruediv__ = __ifloordiv__ = __imod__ = __ipow__ = _rebind
    __iand__ = __ior__ = __ixor__ = __ilshift__ = __irshift__ = __imatmul__ = _rebind

    def _no_data(self, *_: Any, **__: Any) -> NoReturn:
        raise TypeError(
            "a virtual array holds no data: submit it with client.submit and read the job's results; "
            "for a condition use np.where, & and |"
        )

    __array__ = __bool__ = __float__ = __int__ = __iter__ = _no_data

    def __reduce__(self) -> NoReturn:
        raise TypeError(f"a virtual array cannot be pickled: {_PASS_IT}")

    def _facts(self) -> dict[str, str]:
        facts = {"shape": str(self.shape), "dtype": str(self.dtype), "steps": str(self.timeline)}
        if not self.opaque:
            facts["chunks"] = f"{prod(len(edges) - 1 for edges in self.expression.edges):,}"
        return facts

    def __repr__(self) -> str:
        return f"<VirtualArray {'; '.join(f'{name}: {fact}' for name, fact in self._facts().items())}>"

    def _repr_html_(self) -> str:
        rows = (f"<tr><th>{name}</th><td>{escape(fact)}</td></tr>" for name, fact in self._facts().items())
        return f"<table><caption>VirtualArray</caption>{''.join(rows)}</table>"


def refuse_writing(target: Any) -> None:
    if target is not None:
        raise TypeError(
            "a virtual array cannot be written to, or into a NumPy array: name the result instead, "
            "as in x = np.where(x < 0, 0, x)"
        )


def common_timeline(arrays: Sequence[VirtualArray]) -> Timeline:
    return combine([x.timeline for x in arrays])


def _nth(function: Callable[..., Any], n: int, *args: Any) -> Any:
    return function(*args)[n]


def _unwrap(value: Any) -> tuple[Any, Timeline]:
    skeleton, arrays = nested.split(value, VirtualArray)
    if not arrays:
        raise TypeError(f"expected a virtual array, or a tuple of them, but got a {type(value).__name__}")
    return nested.fill(skeleton, *(x.step for x in arrays)), common_timeline(arrays)


def apply_elementwise(function: Callable[..., Any], *operands: Any) -> VirtualArray:
    """Broadcasts as NumPy does, except that one number a step goes with an array of any shape."""
    arrays = [x for x in operands if isinstance(x, VirtualArray)]
    timeline = common_timeline(arrays)
    ndims = {x.ndim - 1 for x in arrays if not x.static}
    steps = [_operand(x) for x in operands]
    if max(ndims, default=0):
        ndim = max(ndims)
        for n, (x, step) in enumerate(zip(operands, steps, strict=True)):
            shape = getattr(step, "shape", ())
            if getattr(x, "static", True) and shape[: len(shape) - ndim] == (1,) and len(shape) > ndim:
                steps[n] = _operand(step[0, ...] if isinstance(step, np.ndarray) else x[0])
            elif len(shape) > ndim or len(ndims - {0}) > 1:
                shapes = " and ".join(str(np.shape(x)) for x in operands if np.ndim(x))
                raise ValueError(
                    f"the shapes {shapes} would line time up with another axis: "
                    "reduce with keepdims=True, or add axes as in x[:, None]"
                )
    return VirtualArray(operations.elementwise(function, steps), timeline)


def _operand(x: Any) -> Any:
    if isinstance(x, VirtualArray):
        return x.expression
    if isinstance(x, LAZY):
        raise TypeError(f"a virtual array met a Dask collection: {_PASS_IT}")
    if x is None or np.isscalar(x):
        return x
    if np.ma.is_masked(x):
        raise TypeError("a virtual array has no mask: use mine.filled(np.nan), and reduce with np.nanmean")
    return np.asarray(x)


def source(run: str, layout: Layout) -> VirtualArray:
    window = None if layout.static else range(FOREVER)
    return VirtualArray(Source(layout).view(), Timeline(run, window, layout.every))


def scan(f: Callable[[Any, Any], tuple[Any, Any]], initial: Any, x: Any) -> VirtualArray:
    """Carries state through the steps: `state, output = f(state, step)`, traced now with Dask objects.

    `x` is a virtual array or a tuple of them. `initial` is a number, an array, any other object, a tuple or
    dict of those, or a function of one step that returns it, such as `dask.array.zeros_like`.
    """
    step, timeline = _unwrap(x)
    if timeline.window is None:
        timeline = replace(timeline, window=range(FOREVER))
    return VirtualArray(trace_scan(f, initial, step), timeline)
