"""Workers come and go by machines and racks, and one epoch should serve all that do so together.

Nothing tells the scheduler how many more are on their way, since each machine is started by itself. So while
an epoch would hold steps up, a batch stays open until the workers have stopped coming.
"""

from dataclasses import dataclass, field

from tailrace.protocol.timeouts import TIMEOUTS


@dataclass
class Batch:
    """The workers that have come, have asked to leave, or have left, since the placement was worked out."""

    _workers: set[str] = field(default_factory=set)
    _first_at: int = 0
    _last_at: int = 0
    has_leavers: bool = False
    """Whether one has asked to leave. Its batch system may kill it soon, so it waits for no step to end."""

    @property
    def is_open(self) -> bool:
        return bool(self._workers)

    def add(self, member_id: str, ticks: int, *, is_leaver: bool = False) -> None:
        self._first_at, self._last_at = self._first_at if self._workers else ticks, ticks
        self._workers.add(member_id)
        self.has_leavers |= is_leaver

    def discard(self, member_id: str) -> None:
        self._workers.discard(member_id)

    def is_complete(self, ticks: int, *, has_steps: bool) -> bool:
        quiet_at = min(self._last_at + TIMEOUTS.suspect, self._first_at + TIMEOUTS.stall)
        return ticks >= (quiet_at if has_steps else self._first_at + TIMEOUTS.regroup)
