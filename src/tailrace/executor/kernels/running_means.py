"""One chunk of a time average: its update, and the form in which the state carries it.

A mean changes in every element on every step, and has up to twice a step's bytes. Sending it to the standby
each time would cost more than computing it. So a large chunk's mean is saved only every few steps.
In between, the state has that saved mean and a log of the steps since. They are all blobs (see
`protocol.wire.blobs`), so only the newest step travels. The executor updates a mean of its own in place, and
one that takes over replays the log.

Replaying does the same operations in the same order as updating step by step, and so gives the same bits.
"""

from collections.abc import Iterable
from dataclasses import dataclass
from functools import cache
from math import lcm
from typing import Any

import numpy as np

from tailrace.executor.kernels.chains import DOUBLE, SINGLE, Chain, Step
from tailrace.executor.kernels.reducers import Array
from tailrace.executor.packing import Cached, read_only

LOG_LENGTHS: dict[np.dtype[Any], int] = {SINGLE: 4, DOUBLE: 2}
"""By the steps' type: after how many steps the mean is saved again.

With these lengths, a state and what a step adds to it take as much memory as two states without a log. A
longer log would send less, but take more memory and more reading. See journal/large-state-path.md.
"""
TURNS = lcm(*LOG_LENGTHS.values())
SMALL_MEAN_BYTES = 1 << 20
"""A chunk of up to this size keeps no log. Such a state may lie on another worker than its update does."""


@dataclass
class LoggedMean(Cached):
    """Stands for the mean that `replay` returns. Its cache is that very mean."""

    saved: Array
    steps: tuple[Array, ...]
    """The last step that `saved` has taken in, and each step since."""
    shares: tuple[float, ...] = ()
    """For each interval between those steps: its share of all the time up to its end."""
    length: int = 1
    """The mean is saved again once the log has this many intervals."""

    def extended(self, step: Array, share: float) -> "LoggedMean":
        return LoggedMean(self.saved, (*self.steps, step), (*self.shares, share), self.length)

    def replay(self) -> Array:
        if not self.shares:
            return self.saved
        return _trapezoids(len(self.shares))(*reversed(self.steps), self.saved, *_weights(self.shares))


def log_length(dtype: np.dtype[Any], elements: int) -> int:
    """That of a chunk whose steps have this type. It is 1 if the mean is saved on every step."""
    return LOG_LENGTHS.get(dtype, 1) if elements * DOUBLE.itemsize > SMALL_MEAN_BYTES else 1


def next_mean(mean: Array | LoggedMean, previous: Array, step: Array, share: float | None) -> Array:
    """The mean after the step. `share` is the last interval's share of all time, or None if none passed."""
    dtype = DOUBLE if isinstance(mean, LoggedMean) else mean.dtype
    if share is None:
        return np.array(step, dtype)
    mean = _unless_weightless(mean, share)
    # A replayed mean has the step's order in memory, and sums round differently in the other one.
    if isinstance(mean, LoggedMean) and mean.cache is not None and mean.cache.flags.fnc == step.flags.fnc:
        cached: Array = mean.cache
        mean.cache = None
        _trapezoids(1).fill(cached, step, previous, cached, *_weights([share]))
        return cached
    if isinstance(mean, LoggedMean) or dtype == DOUBLE:
        return _log(mean, previous).extended(step, share).replay()
    updated = np.add(previous, step, dtype=dtype)
    updated *= share / 2
    updated += (1 - share) * mean
    return np.asarray(updated)


def carried_mean(
    turn: int, updated: Array, mean: Array | LoggedMean, previous: Array, step: Array, share: float | None
) -> Array | LoggedMean:
    """What the state keeps for `updated`, which `next_mean` has returned for the remaining arguments.

    A chunk's first log is shorter by its `turn`, so that the chunks do not all save their means together.
    """
    if share is None or (length := log_length(step.dtype, step.size)) == 1:
        return read_only(updated)
    log = _log(_unless_weightless(mean, share), previous, length - turn % length).extended(step, share)
    if len(log.shares) == log.length:  # A blob must not change, so it is no cache.
        return LoggedMean(read_only(updated), (step,), length=length)
    log.cache = updated
    return log


def _unless_weightless(mean: Array | LoggedMean, share: float) -> Array | LoggedMean:
    """The mean before the first interval has the weight 0, which would turn an infinity into NaN."""
    return np.zeros_like(mean) if share == 1 and not isinstance(mean, LoggedMean) else mean


def _log(mean: Array | LoggedMean, previous: Array, length: int = 1) -> LoggedMean:
    """A state that is new, or has come from an earlier run, has a plain mean. This starts a log for it."""
    if isinstance(mean, LoggedMean):
        return mean
    return LoggedMean(read_only(mean), (read_only(previous),), length=length)


def _weights(shares: Iterable[float]) -> list[float]:
    return [weight for share in shares for weight in (share / 2, 1 - share)]


@cache
def _trapezoids(count: int) -> Chain:
    """The chain that does `mean = (previous + step) * a + mean * b` this many times, in one pass.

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
    return Chain(operands, tuple(operations), DOUBLE)
