"""A rank's question to the scheduler: which run it belongs to, and where its holders are."""

from msgspec.structs import replace

from tailrace.protocol.state_machine import SCHEDULER, Link, Machine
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
        self._heard_at = self._retry_at = 0
        self._pause_ticks = TIMEOUTS.retry

    @property
    def is_due(self) -> bool:
        return self.link is None and self._machine.ticks >= self._retry_at

    @property
    def is_fresh(self) -> bool:
        """Whether it has only just asked, so that a few round trips should bring an answer."""
        return (
            self.link is not None
            and not self._answered
            and self._machine.ticks - self._heard_at < TIMEOUTS.retry
        )

    def ask(self, join: Join) -> None:
        self.link, self._heard_at = self._machine.dial(SCHEDULER), self._machine.ticks
        self._answered, self._asked = False, join
        self._machine.send(self.link, join)

    def update(self, hears_holder: bool) -> None:
        """Corrects a question that is still open."""
        if self.link is not None and self._asked and self._asked.hears_holder != hears_holder:
            self._asked = replace(self._asked, hears_holder=hears_holder)
            self._machine.send(self.link, self._asked)

    def heard(self) -> None:
        self._heard_at, self._answered, self.failed = self._machine.ticks, True, False

    def watch(self) -> None:
        """Hangs up after a long silence.

        A scheduler sends reminders to waiting ranks, so silence means that the link is dead.
        """
        if self.link is not None and self._machine.ticks - self._heard_at > TIMEOUTS.end_marker:
            self.end()

    def closed(self) -> None:
        self.link, self.failed = None, True
        self._retry_at = self._machine.ticks + min(self._pause_ticks, TIMEOUTS.beat)
        self._pause_ticks = min(TIMEOUTS.failover, 2 * self._pause_ticks)

    def end(self) -> None:
        """Hangs up. Each further question waits longer, until the rank has found a primary."""
        if self.link is not None:
            self._machine.hangup(self.link)
            self.link, self._retry_at = None, self._machine.ticks + self._pause_ticks
            self._pause_ticks = min(TIMEOUTS.failover, 2 * self._pause_ticks)

    def succeeded(self) -> None:
        self.end()
        self.failed, self._retry_at, self._pause_ticks = False, 0, TIMEOUTS.retry
