"""Where the simulation's time has gone back. Only the first rank sees that for steps that are never sent."""

from bisect import bisect_right
from operator import attrgetter

from tailrace.protocol.control.jobs import Rise

_STEP = attrgetter("step")


class Reversals:
    """`put` calls `add` and `up_to` without the lock, so the list is only changed by atomic operations."""

    def __init__(self) -> None:
        self._rises: list[Rise] = []

    def add(self, rise: Rise) -> None:
        self._rises.append(rise)

    def up_to(self, step: int) -> Rise | None:
        """The latest rise that began at this step or before."""
        rises = self._rises.copy()
        place = bisect_right(rises, step, key=_STEP)
        return rises[place - 1] if place else None

    def keep_for(self, step: int) -> None:
        """Forgets those that `up_to` no longer gives for this step or a later one."""
        del self._rises[: max(0, bisect_right(self._rises, step, key=_STEP) - 1)]
