"""A large chunk of state that a built-in analysis carries as an older value and a log of the steps since.

Such a state changes in every element on every step, and has more bytes than the step has. Sending it to the
standby each time would cost more than computing it. So it is saved only every few steps. The saved value and
the log's steps are all blobs (see `protocol.wire.states`), so only the newest step travels. The executor
updates a value of its own in place, and one that takes over replays the log. So does the standby's executor
when the value is saved again, which then need not travel either.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any, TypeAlias

import numpy as np

from tailrace.executor.kernels.reducers import Array
from tailrace.executor.kernels.scanning import Pending
from tailrace.executor.packing import Cached, read_only
from tailrace.executor.program import light

SMALL_BYTES = 1 << 20
"""A chunk of up to this size keeps no log. Such a state may lie on another worker than its update does."""

Update: TypeAlias = Callable[[Array, Array, Sequence[Array], Sequence[Any]], Pending | None]
"""`update(out, value, steps, notes)` writes into `out` what becomes of the value, and `out` may be `value`.

The value has taken in `steps[0]`. Each later step has a note, which is something small, such as its weight.
It must give the same bits whether the steps come together or one at a time, and pickle by its name.
It may return its last native pass in place of running it.
"""


@dataclass
class Logged(Cached):
    """Stands for the value that `replay` returns. Its cache is that very value."""

    update: Update
    saved: Array
    steps: tuple[Array, ...]
    """The last step that `saved` has taken in, and each step since."""
    notes: tuple[Any, ...]
    length: int
    """The value is saved again once the log has this many notes."""

    def extended(self, step: Array, note: Any) -> "Logged":
        return Logged(self.update, self.saved, (*self.steps, step), (*self.notes, note), self.length)

    def replay(self, memory: memoryview | None = None) -> Array:
        """A log without notes has nothing to compute, and takes no memory."""
        if not self.notes:
            return self.saved
        out = _empty(self.saved, self.steps[-1], memory)
        last = self.update(out, self.saved, self.steps, self.notes)
        return last.run() if last else out


def _empty(value: Array, step: Array, memory: memoryview | None = None) -> Array:
    """Room for a new value, which has the step's order in memory."""
    return np.ndarray(value.shape, value.dtype, memory, order="F" if step.flags.fnc else "C")


def log_length(value_bytes: int, step_bytes: int) -> int:
    """The longest that takes no more memory than the plan has room for.

    A state and what a step adds to it must not exceed two plain states. An executor has room for what a step
    adds, and keeps its own value on all but one of a log's steps.
    """
    return max(1, 2 * value_bytes // max(step_bytes, value_bytes - step_bytes))


def updated(
    update: Update, value: Array | Logged, previous: Array, step: Array, note: Any
) -> Array | Pending:
    """The value after the step."""
    # Sums round differently in the other order, so a cache must have the one that a replay would give.
    if isinstance(value, Logged) and value.cache is not None and value.cache.flags.fnc == step.flags.fnc:
        out, value.cache = value.cache, None
        return update(out, out, (previous, step), (note,)) or out
    log = _log(update, value, previous, 1).extended(step, note)
    out = _empty(log.saved, step)
    return update(out, log.saved, log.steps, log.notes) or out


@light
def carried(
    update: Update,
    length: int,
    turn: int,
    after: Array,
    value: Array | Logged,
    previous: Array,
    step: Array,
    note: Any,
) -> Array | Logged:
    """What the state keeps for `after`, which `updated` has returned for the remaining arguments.

    A chunk's first log is shorter by its `turn`, so that the chunks do not all save their values together.
    """
    if after.nbytes <= SMALL_BYTES:
        return read_only(after)
    log = _log(update, value, previous, length - turn).extended(step, note)
    if len(log.notes) == log.length:  # A blob must not change, so it is no cache.
        emptied = Logged(update, read_only(after), (step,), (), length)
        emptied.origin = after, log
        return emptied
    log.cache = after
    return log


def _log(update: Update, value: Array | Logged, previous: Array, length: int) -> Logged:
    """A state that is new, or has come from an earlier run, has a plain value. This starts a log for it."""
    if isinstance(value, Logged):
        return value
    return Logged(update, read_only(value), (read_only(previous),), (), length)
