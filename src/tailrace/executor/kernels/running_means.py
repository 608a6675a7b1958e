"""The update of one chunk of a time average."""

from collections.abc import Sequence
from functools import cache

import numpy as np

from tailrace.executor.kernels.chains import DOUBLE, Chain, KernelProgram, Step
from tailrace.executor.kernels.reducers import Array
from tailrace.executor.kernels.scanning import Pending

MOST_AT_ONCE = 4
"""One pass takes in up to this many intervals."""


def add_intervals(
    out: Array, mean: Array, steps: Sequence[Array], shares: Sequence[float | None]
) -> Pending | None:
    """The `logs.Update` of a mean. A share is that of an interval in all the time up to its end.

    It is None while no time has passed, and the mean is then the latest step.
    """
    whole, last = out, None
    if out.dtype.kind == "c":
        out, mean, *steps = map(_as_pairs, (out, mean, *steps))
    first = 0
    for number, share in enumerate(shares):
        if share is None:
            first, mean = number + 1, steps[number + 1]
        elif share == 1:  # The mean before it has the weight 0, which would turn an infinity into NaN.
            first, mean = number, np.zeros(())
    if first == len(shares):
        out[...] = mean
    for start in range(first, len(shares), MOST_AT_ONCE):
        some = [share for share in shares[start : start + MOST_AT_ONCE] if share is not None]
        weights = [weight for share in some for weight in (share / 2, 1 - share)]
        if last:
            last.run()
        operands = [*reversed(steps[start : start + len(some) + 1]), mean, *weights]
        last, mean = Pending.of(whole, _trapezoids(len(some)), operands, out), out
    return last


def _as_pairs(values: Array) -> Array:
    """A view with the real and the imaginary part along a new last axis."""
    return np.asarray(values)[..., None].view(values.real.dtype)


@cache
def _trapezoids(count: int) -> KernelProgram:
    """The program that does `mean = (previous + step) * a + mean * b` this many times, in one pass.

    Its operands are the steps, latest first, then the first mean, and then `a` and `b` of each update.
    """
    operands, mean = 3 * count + 2, count + 1
    operations: list[Step] = []
    for update in range(count):
        previous, a, result = count - update, count + 2 + 2 * update, operands + len(operations)
        operations += [
            (np.add, (previous, previous - 1)),
            (np.multiply, (result, a)),
            (np.multiply, (mean, a + 1)),
            (np.add, (result + 1, result + 2)),
        ]
        mean = result + 3
    return Chain(operands, tuple(operations), DOUBLE).program()
