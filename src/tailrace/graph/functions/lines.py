"""Functions that need whole lines: transforms, sorting and quantiles."""

from collections.abc import Sequence
from copy import deepcopy
from functools import partial
from typing import Any

import numpy as np

from tailrace.graph.api.array import VirtualArray
from tailrace.graph.functions.axes import one_spatial_axis
from tailrace.graph.ir.expressions import Expression
from tailrace.graph.ir.fields import Along, Transform, joins_at_once
from tailrace.graph.rules.calls import USE_APPLY, implements, signature_of


@implements(np.fft.fft, np.fft.ifft, np.fft.rfft, np.fft.irfft, np.fft.hfft, np.fft.ihfft)
@implements(np.sort, np.argsort, np.unwrap)
def _along_one_axis(function: Any, x: VirtualArray, axis: Any = -1, **options: Any) -> Any:
    x, spatial = one_spatial_axis(x, axis, function.__name__)
    kind = Transform if function.__name__.endswith("fft") else Along
    step = kind(x.expression, partial(function, axis=spatial, **deepcopy(options)), [spatial]).view()
    return x.derive(step, x.axes) if function is np.unwrap else x.without(step, [spatial], keepdims=True)


@implements(np.fft.fft2, np.fft.ifft2, np.fft.rfft2, np.fft.irfft2)
@implements(np.fft.fftn, np.fft.ifftn, np.fft.rfftn, np.fft.irfftn)
def _transform(function: Any, x: VirtualArray, s: Any = None, norm: Any = None, **options: Any) -> Any:
    given = options.get("axes", signature_of(function).parameters["axes"].default)
    axes = x.spatial_axes(range(-len(s), 0) if given is None and s is not None else given, function.__name__)
    if s is not None:
        if len(s) != len(axes):
            raise ValueError(f"`s` has {len(s)} lengths for {len(axes)} axes")
        s = [
            x.expression.shape[axis] if length == -1 else length for axis, length in zip(axes, s, strict=True)
        ]
    if joins_at_once(x.expression, axes):
        step: Expression = Transform(x.expression, partial(function, s=s, axes=axes, norm=norm), axes).view()
    else:
        step = _in_pencils(function.__name__[:-1], x.expression, axes, s, norm)
    return x.without(step, axes, keepdims=True)


def _in_pencils(name: str, step: Expression, axes: Sequence[int], s: Any, norm: Any) -> Expression:
    """A transform of several axes as one for each, in NumPy's order. `name` is that of the last axis'."""
    names = [*[name.replace("r", "")] * (len(axes) - 1), name]
    stages = list(zip(names, axes, [None] * len(axes) if s is None else s, strict=True))
    while stages:
        stage, axis, length = stages.pop(0 if name == "irfft" else -1)
        function = partial(getattr(np.fft, stage), n=length, axis=axis, norm=norm)
        step = Transform(step, function, [axis], [later for _, later, _ in stages]).view()
    return step


def reduce_lines(
    function: Any, x: VirtualArray, axis: Any = None, keepdims: bool = False, **options: Any
) -> Any:
    axes = x.spatial_axes(axis, function.__name__)
    if np.ndim(options.get("q", 0)):
        raise ValueError(
            f"several levels would put their axis before time: np.stack one {function.__name__} for each"
        )
    weighted = options.get("weights") is not None
    if weighted:
        options["weights"] = x.aligned(options["weights"], axes)
    if weighted and np.shape(options["weights"]) != tuple(x.expression.shape[n] for n in axes):
        raise ValueError(f"the `weights` must have the shape of the axes that are reduced: {USE_APPLY}")
    line = partial(function, axis=axes[0] if len(axes) == 1 else axes, keepdims=True, **deepcopy(options))
    return x.without(Along(x.expression, line, axes, reduces=not weighted).view(), axes, keepdims)
