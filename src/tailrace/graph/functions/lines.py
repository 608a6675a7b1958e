"""Functions that need whole lines: transforms, sorting and quantiles."""

from collections.abc import Sequence
from functools import partial
from inspect import signature
from typing import Any

import numpy as np

from tailrace.graph.array import VirtualArray
from tailrace.graph.fields import Along, joins_at_once
from tailrace.graph.functions.registry import by_name, implements


@implements(np.fft.fft, np.fft.ifft, np.fft.rfft, np.fft.irfft, np.fft.hfft, np.fft.ihfft)
@implements(np.fft.fft2, np.fft.ifft2, np.fft.rfft2, np.fft.irfft2)
@implements(np.fft.fftn, np.fft.ifftn, np.fft.rfftn, np.fft.irfftn, np.sort, np.argsort, np.unwrap)
@implements(np.median, np.nanmedian, np.percentile, np.nanpercentile, np.quantile, np.nanquantile)
def _on_whole_lines(function: Any, *args: Any, **options: Any) -> Any:
    x, named = by_name(function, args, options)
    parameters = signature(function).parameters
    keyword = "axes" if "axes" in parameters else "axis"
    axes = x.spatial_axes(named.get(keyword, parameters[keyword].default), function.__name__)
    if np.ndim(named.get("q", 0)):
        raise ValueError(
            f"several levels would put their axis before time: np.stack one {function.__name__} for each"
        )
    named[keyword] = axes[0] if keyword == "axis" and len(axes) == 1 else axes
    if "s" in parameters and not joins_at_once(x.expression, axes):
        return _in_pencils(function.__name__[:-1], x, **named)
    keepdims = True
    if "keepdims" in parameters:
        keepdims, named["keepdims"] = named.get("keepdims", False), True
    reduces = "keepdims" in parameters and named.get("weights") is None
    lines = Along(x.expression, partial(function, **named), axes, reduces=reduces)
    return x.without(lines.view(), axes, keepdims)


def _in_pencils(name: str, x: VirtualArray, axes: Sequence[int], s: Any = None, norm: Any = None) -> Any:
    """A transform of several axes as one for each, in NumPy's order. `name` is that of the last axis'."""
    names = [*[name.replace("r", "")] * (len(axes) - 1), name]
    stages = list(zip(names, axes, [None] * len(axes) if s is None else s, strict=True))
    step = x.expression
    while stages:
        stage, axis, length = stages.pop(0 if name == "irfft" else -1)
        function = partial(getattr(np.fft, stage), n=length, axis=axis, norm=norm)
        step = Along(step, function, [axis], [later for _, later, _ in stages]).view()
    return x.derive(step)
