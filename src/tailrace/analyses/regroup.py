"""Making whole the axes that ranks divide, without piling a step onto one worker."""

import math
from itertools import pairwise, product
from typing import Any
from uuid import uuid4

import dask.array as da
import numpy as np
from dask.task_spec import Task, TaskRef
from numpy.typing import NDArray

from tailrace.analyses.tree import layer_over

MIN_SHARE_BYTES = 4 << 20
MAX_SHARES = 16
"""Each share takes one more task on every chunk."""


def regroup(step: da.Array, whole_axes: tuple[int, ...]) -> da.Array:
    """Join the chunks along some axes. Each such line of chunks is shared out along another axis.

    A task runs beside the first of its largest inputs. With `rechunk` that is the same rank for all the
    shares of a line, so here each share lists the line's chunks from a different one on.
    """
    line = tuple(count if axis in whole_axes else 1 for axis, count in enumerate(step.numblocks))
    members = math.prod(line)
    if members == 1:
        return step
    lengths = [1 if axis in whole_axes else length for axis, length in enumerate(step.chunksize)]
    cut = int(np.argmax(lengths))
    line_bytes = math.prod(lengths) * math.prod(step.shape[axis] for axis in whole_axes) * step.itemsize
    shares = int(max(1, min(members, lengths[cut], MAX_SHARES, line_bytes // MIN_SHARE_BYTES)))
    widths = (
        stop - start
        for width in map(int, step.chunks[cut])
        for start, stop in pairwise(sorted({width * share // shares for share in range(shares + 1)}))
    )
    step = step.rechunk({cut: tuple(widths)}, method="tasks")

    name = f"regroup-{uuid4().hex}"
    chunks = [(sum(sizes),) if axis in whole_axes else sizes for axis, sizes in enumerate(step.chunks)]
    tasks = []
    for position in np.ndindex(*map(len, chunks)):
        cells = product(*(range(at, at + count) for at, count in zip(position, line, strict=True)))
        parts = [TaskRef((step.name, *cell)) for cell in cells]
        first = position[cut] % shares * members // shares
        tasks.append(Task((name, *position), _join, line, first, *parts[first:], *parts[:first]))
    return da.Array(layer_over(name, tasks, [step]), name, chunks, meta=step)


def _join(line: tuple[int, ...], first: int, *parts: NDArray[Any]) -> NDArray[Any]:
    grid = np.roll(np.fromiter(parts, object), first).reshape(line)
    return np.block(grid.tolist())
