"""Checks with the other ranks that a put which passed for a second try was not the next step.

A put with a refused put's time is the next step if the simulation's clock stood still there. The other ranks
have then put two steps at that time. So the rank sends no later step until they have all come that far.
"""

from tailrace.protocol.control.run_state import Repeats


class SecondTries:
    """The simulation's thread calls `note` and sets `first_repeat`. The shell does the rest."""

    def __init__(self) -> None:
        self.first_repeat: int | None = None
        """The first step whose time the step after it had too."""
        self.mistaken: int | None = None
        """The refused step since which the rank does not know which step the simulation is at."""
        self._tried = range(0)
        self._cleared_before = 0

    @property
    def unchecked(self) -> range:
        """The steps from the first to the last second try that the other ranks have yet to confirm."""
        tried = self._tried
        return range(max(tried.start, self._cleared_before), tried.stop)

    def note(self, step: int) -> None:
        self._tried = range(min(self.unchecked[:1], default=step), step + 1)

    def withholds(self, step: int) -> bool:
        return any(first < step for first in self.unchecked[:1])

    def hear(self, repeats: Repeats) -> None:
        unchecked = self.unchecked
        if repeated := [step for step in repeats.steps if step in unchecked]:
            self.mistaken = min(repeated)
        else:
            self._cleared_before = max(self._cleared_before, min(repeats.put_before - 1, unchecked.stop))
