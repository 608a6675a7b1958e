"""Keeps a rank in step with the others after one of its puts was refused.

Such a put uses up no step, so that the simulation can correct it. But the simulation may instead go on to
its next time step. That must not get the number which the other ranks have given to the one before.
"""

from collections.abc import Callable
from math import nan
from typing import Any

from tailrace.bridge.state_machine import Rank


class Refusals:
    def __init__(self, machine: Rank, give_up_step: Callable[[bool], None]) -> None:
        self._machine, self._give_up_step = machine, give_up_step
        self._latest = (-1, nan, False)
        """The step, time and checkpoint of the latest put that raised."""
        self.good_time = nan
        """The time of the latest put that did not."""

    def note(self, step: int, time: Any, checkpoint: bool) -> None:
        self._latest = (step, _number(time), checkpoint)

    def move_on(self, time: Any) -> bool:
        """Gives up the next step if it was refused, and its time has passed. Returns whether it did."""
        step, refused_time, checkpoint = self._latest
        if step != self._machine.handoff.position or self._machine.join.size == 1:
            return False
        before, after = refused_time - self.good_time, _number(time) - refused_time
        # A time that does not lie between its neighbours was not that of a step.
        if has_moved_on := abs(after) > 0 and not before * after <= 0:
            self._give_up_step(checkpoint)
        return has_moved_on


def _number(time: Any) -> float:
    """It is NaN if the put gave no time that could tell two steps apart."""
    try:
        return float(time)
    except (TypeError, ValueError):
        return nan
