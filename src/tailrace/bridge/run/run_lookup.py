"""A rank's question to the scheduler: which run it belongs to, and where its holders are.

The link stays open until the rank has reached its primary. A living rank is therefore always connected to the
scheduler or to a worker, however long its thread goes without running.
"""

from tailrace.protocol.state_machine import SCHEDULER, Link, Machine, Use
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire.messages import Join


class RunLookup:
    def __init__(self, machine: Machine) -> None:
        self.link: Link | None = None
        self.failed = False
        """Whether the latest attempt ended without an answer."""
        self._machine = machine
        self._answered = False
        self._asked: Join | None = None
        """The question, until the scheduler has sent directions."""
        self._heard_at = self._retry_at = 0
        self._pause_ticks = TIMEOUTS.retry

    @property
    def is_due(self) -> bool:
        return self._asked is None and self._machine.ticks >= self._retry_at

    @property
    def is_fresh(self) -> bool:
        """Whether it has only just asked, so that a few round trips should bring an answer."""
        return (
            self.link is not None
            and not self._answered
            and self._machine.ticks - self._heard_at < TIMEOUTS.retry
        )

    def ask(self, join: Join) -> None:
        if self.link is None:
            self.link = self._machine.dial(SCHEDULER, Use.LOOKUP)
        self._answered, self._asked, self._heard_at = False, join, self._machine.ticks
        self._machine.send(self.link, join)

    def heard(self) -> None:
        self._heard_at, self._answered, self.failed = self._machine.ticks, True, False

    def watch(self) -> None:
        """Hangs up after a long silence.

        A scheduler sends reminders to waiting ranks, so silence means that the link is dead.
        """
        if self.link is not None and self._machine.ticks - self._heard_at > TIMEOUTS.lookup:
            self._hang_up()
            self.pause()

    def closed(self) -> None:
        self.link, self._asked, self.failed = None, None, True
        self._retry_at = self._machine.ticks + min(self._pause_ticks, TIMEOUTS.beat)
        self._pause_ticks = min(TIMEOUTS.reminder, 2 * self._pause_ticks)

    def pause(self) -> None:
        """Ends the question. Each further one waits longer, until the rank has found a primary."""
        self._asked, self._retry_at = None, self._machine.ticks + self._pause_ticks
        self._pause_ticks = min(TIMEOUTS.reminder, 2 * self._pause_ticks)

    def succeeded(self) -> None:
        self._hang_up()
        self._asked, self.failed, self._retry_at, self._pause_ticks = None, False, 0, TIMEOUTS.retry

    def _hang_up(self) -> None:
        if self.link is not None:
            self._machine.hangup(self.link)
            self.link = None
