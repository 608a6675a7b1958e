"""Where the background thread leaves each step's buffer for `put`, which takes it without a lock.

A lock would make `put` wait for a thread that may have lost its core while it held the lock. The two threads
must still agree on what a step was copied into, since the rank's votes follow from that. So each step that
has begun has a list of claims. A thread that needs the answer appends what it has seen, and the first claim
counts. Appending to a list is atomic.
"""

from typing import Generic, TypeVar

T = TypeVar("T")


class Handoff(Generic[T]):
    """The simulation calls `take` and `uncollected`. The other methods need the bridge's lock.

    The shortcut takes a step by moving `position` alone, since nothing is placed while it is open.
    """

    def __init__(self, first_step: int) -> None:
        self.position = first_step
        """The next step to be put."""
        self.collected = first_step
        """The first step that the state machine has yet to take over. It moves this on itself."""
        self._placed: dict[int, T | None] = {}
        self._claims: dict[int, list[T | None]] = {}

    def take(self) -> tuple[int, T | None]:
        """Begins the next step. Returns its number, and what has been placed for it."""
        step = self.position
        claims = self._claims[step] = []
        self.position = step + 1
        claims.append(self._placed.get(step))
        return step, claims[0]

    def place(self, step: int, item: T | None) -> bool:
        """Sets what an uncollected step gets. Returns False if the step has begun with something else."""
        before = self._placed.get(step)
        self._placed[step] = item
        if step < self.position:  # Otherwise `take` has yet to look, and will find the item.
            self._claims.setdefault(step, []).append(before)
            self._placed[step] = self._claims[step][0]
        return self._placed[step] is item

    def taken(self, step: int) -> T | None:
        """What an uncollected step has begun with."""
        claims = self._claims.get(step, [])
        claims.append(self._placed.get(step))
        return claims[0]

    def forget_collected(self) -> None:
        for step in [step for step in {*self._claims, *self._placed} if step < self.collected]:
            self._placed.pop(step, None)
            self._claims.pop(step, None)

    def uncollected(self) -> dict[int, T]:
        """By step, what has been taken and not yet collected."""
        return {step: item for step, item in self._placed.copy().items() if item and step < self.position}
