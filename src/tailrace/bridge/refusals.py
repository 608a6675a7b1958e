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

    def note(self, step: int, time: Any, checkpoint: bool) -> None:
        self._latest = (step, _number(time), checkpoint)

    def move_on(self, time: Any) -> bool:
        """Gives up the next step if a put of it with another time was refused. Returns whether it did."""
        step, refused_time, checkpoint = self._latest
        if step != self._machine.handoff.position or self._machine.join.size == 1:
            return False
        if has_moved_on := abs(_number(time) - refused_time) > 0:
            self._give_up_step(checkpoint)
        return has_moved_on


def _number(time: Any) -> float:
    """It is NaN if the put gave no time that could tell two steps apart."""
    try:
        return float(time)
    except (TypeError, ValueError):
        return nan
