"""Keeps a rank in step with the others after one of its puts was refused.

Such a put uses up no step, so that the simulation can correct it. But the simulation may instead go on to
its next time step. That must not get the number which the other ranks have given to the one before.
"""

from collections.abc import Callable
from math import isnan, nan
from typing import Any

import numpy as np

from tailrace.bridge.arrays.arguments import PutArguments
from tailrace.bridge.state_machine import Rank


class Refusals:
    def __init__(self, machine: Rank, give_up_step: Callable[[bool], None]) -> None:
        self._machine, self._give_up_step = machine, give_up_step
        self._latest = (-1, nan, False)
        """The step, time and checkpoint of the latest put that raised."""
        self._outline: Any = None
        """The names, shapes and types of that put's arrays."""
        self._closed_time: float | None = None
        """The time of a step that a redistribution has given up, until the next put."""
        self.good_time = nan
        """The time of the latest put that did not raise."""

    @property
    def is_pending(self) -> bool:
        """Whether the next put may be either another try at a refused step, or the step after it."""
        return self._latest[0] == self._machine.handoff.position and self._machine.join.size > 1

    def note(self, step: int, time: Any, checkpoint: bool, arrays: Any = None) -> None:
        latest = (step, _number(time), checkpoint)
        if arrays is not None or latest != self._latest:  # A put from C is noted again, without its arrays.
            self._latest, self._outline = latest, _outline(arrays)

    def leave_blocks(self, old: PutArguments, new: PutArguments) -> None:
        """Gives up a refused step, unless its put was meant for the new blocks and only came too early."""
        step, time, checkpoint = self._latest
        if not self.is_pending or isnan(time) or time <= self.good_time:
            return
        put = (self._outline, step, self._machine.promise.unwanted)
        if old.fits(*put) or not new.fits(*put):
            self._give_up_step(checkpoint)
            new.give_up(step)
            self.good_time = self._closed_time = time

    def move_on(self, time: Any) -> bool:
        """Gives up the next step if it was refused, and its time has passed. Returns whether it did."""
        if self._closed_time is not None:
            closed_time, self._closed_time = self._closed_time, None
            if _number(time) == closed_time:
                raise ValueError(
                    f"the step at time {time} was given up: correct a refused put before redistribute"
                )
        if not self.is_pending:
            return False
        _, refused_time, checkpoint = self._latest
        before, after = refused_time - self.good_time, _number(time) - refused_time
        # A time that does not lie between its neighbours was not that of a step.
        if has_moved_on := abs(after) > 0 and not before * after <= 0:
            self._give_up_step(checkpoint)
        return has_moved_on


def _outline(given: Any) -> Any:
    """A put's argument without the memory of its NumPy arrays."""
    if isinstance(given, np.ndarray):
        return np.broadcast_to(np.zeros((), given.dtype), given.shape)
    if isinstance(given, dict):
        return {name: _outline(values) for name, values in given.items()}
    return [*map(_outline, given)] if isinstance(given, list | tuple) else given


def _number(time: Any) -> float:
    """It is NaN if the put gave no time that could tell two steps apart."""
    try:
        return float(time)
    except (TypeError, ValueError):
        return nan
