"""Where the simulation's time has gone back. Only the first rank sees that for steps that are never sent."""

from bisect import bisect_right


class Reversals:
    """`put` calls `add` and `up_to` without the lock, so the list is only changed by atomic operations."""

    def __init__(self) -> None:
        self._steps: list[int] = []

    def add(self, step: int) -> None:
        self._steps.append(step)

    def up_to(self, step: int) -> int | None:
        """The latest step, up to this one, whose time was behind the time before it."""
        steps = self._steps.copy()
        place = bisect_right(steps, step)
        return steps[place - 1] if place else None

    def keep_for(self, step: int) -> None:
        """Forgets those that `up_to` no longer gives for this step or a later one."""
        del self._steps[: max(0, bisect_right(self._steps, step) - 1)]
