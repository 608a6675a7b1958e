"""Making whole the axes that ranks divide, without piling a step onto one worker."""

import math
from itertools import pairwise

import dask.array as da
import numpy as np

MIN_SHARE_BYTES = 4 << 20
MAX_SLICES = 1 << 16
"""Each share takes one more task on every chunk, and more than this would slow `submit` down."""


def regroup(step: da.Array, whole_axes: tuple[int, ...]) -> da.Array:
    """Join the chunks along some axes. Each such line of chunks is shared out along one other axis.

    The ranks of a line take consecutive shares in turn. Dask's automatic chunks would cut several axes,
    and give some ranks several shares and others none.
    """
    members = math.prod(step.numblocks[axis] for axis in whole_axes)
    if members == 1:
        return step
    lengths = [1 if axis in whole_axes else int(length) for axis, length in enumerate(map(max, step.chunks))]
    cut = int(np.argmax(lengths))
    line_bytes = math.prod(lengths) * math.prod(step.shape[axis] for axis in whole_axes) * step.dtype.itemsize
    shares = int(max(1, min(members, MAX_SLICES // math.prod(step.numblocks), line_bytes // MIN_SHARE_BYTES)))
    widths = (
        stop - start
        for width in map(int, step.chunks[cut])
        for start, stop in pairwise(sorted({width * share // shares for share in range(shares + 1)}))
    )
    sliced = step.rechunk({cut: tuple(widths)}, method="tasks")
    joined: da.Array = sliced.rechunk(dict.fromkeys(whole_axes, -1), method="tasks")
    return joined
