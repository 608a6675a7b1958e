"""A sealed worker probing another on the scheduler's behalf, as in the SWIM protocol.

A scheduler that misses half of the workers cannot tell whether its own links are at fault, unless a worker
misses them too. A sealed worker has closed its links to its peers, so it notices no further silence unless
it is asked to look.
"""

from tailrace.protocol.state_machine import Link, Machine
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import messages as m


class IndirectProbe:
    def __init__(self, machine: Machine) -> None:
        self.link: Link | None = None
        self._machine = machine
        self._accusation: m.Accuse | None = None
        self._dialled_at = 0

    def begin(self, request: m.LookFor) -> None:
        self.end()
        self._accusation = m.Accuse(request.epoch, [request.member.id])
        self.link, self._dialled_at = self._machine.dial(request.member.address), self._machine.ticks
        self._machine.send(self.link, m.Probe())

    def end(self) -> None:
        """Call it when the other worker answers, or the link closes."""
        if self.link is not None:
            self._machine.hangup(self.link)
        self.link = None

    def watch(self, timeout_factor: int) -> m.Accuse | None:
        """Returns the accusation for the scheduler, once the probe has gone unanswered for long enough."""
        if self.link is None or self._machine.ticks - self._dialled_at < TIMEOUTS.uneasy * timeout_factor:
            return None
        self.end()
        return self._accusation
