"""Keeps a rank in step with the others after one of its puts was refused.

Such a put uses up no step, so that the simulation can correct it. But the simulation may instead go on to
its next time step. That must not get the number which the other ranks have given to the one before.
Only the times of the puts tell the two apart. Where they do not, the rank aborts the run.
"""

from collections.abc import Callable
from math import isnan, nan
from typing import Any, NoReturn

from tailrace.bridge.state_machine import Rank
from tailrace.protocol.control import endings


class Refusals:
    def __init__(
        self, machine: Rank, give_up_step: Callable[[bool], None], abort: Callable[[str], None]
    ) -> None:
        self._machine, self._give_up_step, self._abort = machine, give_up_step, abort
        self._latest = (-1, nan, False)
        """The step, time and checkpoint of the latest put that raised."""
        self._closed_time: float | None = None
        """The time of a step that a redistribution has given up, until a put has another."""
        self._good_time = nan
        """The time of the latest step that was put or given up."""
        self._tries = machine.second_tries

    @property
    def is_pending(self) -> bool:
        """Whether the next put may be either another try at a refused step, or the step after it."""
        return self._latest[0] == self._machine.handoff.position and self._machine.join.size > 1

    def note_step(self, time: float) -> None:
        """A put has passed its checks."""
        if time == self._good_time:
            if self._tries.first_repeat is None:
                self._tries.first_repeat = self._machine.handoff.position - 1
            if self._latest[:2] == (self._machine.handoff.position - 1, time) and self._machine.join.size > 1:
                self._lose_count()  # The put before this one was taken for another try, by its equal time.
        self._good_time = time

    def note(self, step: int, time: Any, checkpoint: bool) -> None:
        if _number(time) != self._closed_time:
            self._latest = (step, _number(time), checkpoint)

    def leave_blocks(self) -> None:
        """Gives up a refused step, since a rank whose put was not refused has that step behind it."""
        _, time, checkpoint = self._latest
        if self.is_pending and not (isnan(time) or time <= self._good_time):
            self._give_up_step(checkpoint)
            self._good_time = self._closed_time = time

    def move_on(self, time: Any) -> bool:
        """Gives up the next step if it was refused, and its time has passed. Returns whether it did."""
        if self._tries.mistaken is not None:
            raise ValueError(endings.lost_count(self._tries.mistaken))
        if self._closed_time is not None:
            if self._is_another_try(self._closed_time, _number(time)):
                raise ValueError(
                    f"the step at time {time} was given up: correct a refused put before redistribute"
                )
            self._closed_time = None
        if not self.is_pending or self._machine.closing:
            return False
        _, refused_time, checkpoint = self._latest
        before, after = refused_time - self._good_time, _number(time) - refused_time
        if before == 0 or before * after < 0:  # It was either a step on an odd clock, or a stray call.
            self._lose_count()
        if self._is_another_try(refused_time, _number(time)):
            self._tries.note(self._latest[0])
            return False
        self._give_up_step(checkpoint)
        self._good_time = refused_time
        return True

    def _is_another_try(self, refused_time: float, time: float) -> bool:
        if isnan(time - refused_time) or (time == refused_time and self._tries.first_repeat is not None):
            self._lose_count()
        return time == refused_time

    def _lose_count(self) -> NoReturn:
        self._tries.mistaken = self._latest[0]
        self._abort(failure := endings.lost_count(self._latest[0]))
        raise ValueError(failure)


def _number(time: Any) -> float:
    """It is NaN if the put gave no time that could tell two steps apart."""
    try:
        return float(time)
    except (TypeError, ValueError):
        return nan
