"""The workers at which a rank can look up its run.

The shell reads their addresses from beside the contact file. A rank that has none, or none that answers, gets
them from the scheduler. The ranks take turns at that, since one process cannot take all their links at once.
"""

from collections.abc import Collection, Sequence

from tailrace.protocol.state_machine import SCHEDULER, TICK_S, Link, Machine, Use
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire.messages import ListWorkers

TURN_S = 0.001
"""The time between two ranks' turns at the scheduler, which is a few times what a new link costs it."""


class WorkerAddresses:
    def __init__(self, machine: Machine, rank: int, size: int) -> None:
        self.known: list[str] = []
        self.scheduler_link: Link | None = None
        self._machine, self._rank, self._size = machine, rank, size
        self._untried: list[str] = []
        self._turn_at: float | None = None
        self._dialled_at = 0

    def learn(self, addresses: list[str]) -> None:
        self.known, self._untried = addresses, []

    def take(self, heard: Sequence[str], silent: Collection[str]) -> str:
        """The next one to try: those that are `heard`, then the others evenly spread, the `silent` last."""
        if not self._untried:
            own = self._rank * len(self.known) // self._size
            spread = sorted(self.known[own:] + self.known[:own], key=silent.__contains__)
            self._untried = [*dict.fromkeys([*heard, *spread])]
        return self._untried.pop(0)

    def ask_in_turn(self, now: float) -> bool:
        """Asks the scheduler if it is this rank's turn, and returns whether it did."""
        if self._turn_at is None:
            self._turn_at = now + self._rank * TURN_S
        if now < self._turn_at or self.scheduler_link is not None:
            return False
        self._turn_at = now + max(self._size * TURN_S, TIMEOUTS.retry * TICK_S)
        self.scheduler_link, self._dialled_at = self._machine.dial(SCHEDULER, Use.LOOKUP), self._machine.ticks
        self._machine.send(self.scheduler_link, ListWorkers())
        return True

    def watch(self) -> None:
        if self._machine.ticks - self._dialled_at > TIMEOUTS.lookup:
            self.hang_up()

    def hang_up(self) -> None:
        if self.scheduler_link is not None:
            self._machine.hangup(self.scheduler_link)
            self.scheduler_link = None

    def end_search(self) -> None:
        self.hang_up()
        self._turn_at, self._untried = None, []
