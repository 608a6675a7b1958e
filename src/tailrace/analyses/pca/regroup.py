"""Making whole the axes that ranks divide, without piling a step onto one worker."""

import math

import numpy as np

from tailrace.graph.blockwise.calls import regridded
from tailrace.graph.ir.expressions import Expression, widest
from tailrace.graph.templates.regions import subdivided, with_axis

MIN_SHARE_BYTES = 4 << 20
MAX_SLICES = 1 << 16
"""Each share takes one more task on every chunk, and more than this would slow each step down."""


def regroup(step: Expression, whole_axes: tuple[int, ...]) -> Expression:
    """Joins the chunks along some axes. Each such line of chunks is shared out along one other axis."""
    counts = [len(edges) - 1 for edges in step.edges]
    members = math.prod(counts[axis] for axis in whole_axes)
    if step.blocks.are_whole_along(whole_axes) if step.blocks else members == 1:
        return step
    lengths = [1 if axis in whole_axes else widest(edges) for axis, edges in enumerate(step.edges)]
    cut = int(np.argmax(lengths))
    line_bytes = math.prod(lengths) * math.prod(step.shape[axis] for axis in whole_axes) * step.dtype.itemsize
    shares = max(1, min(members, MAX_SLICES // math.prod(counts), line_bytes // MIN_SHARE_BYTES))
    edges = with_axis(step.edges, cut, subdivided(step.edges[cut], shares))
    return regridded(step, tuple((0, axis[-1]) if n in whole_axes else axis for n, axis in enumerate(edges)))
