"""The scheduler's heartbeats to the workers that keep stand-ins.

They are a state machine of their own, which runs in another thread. A scheduler that takes seconds over a
large job is therefore not replaced, since its successor would be just as slow.

They go out on links that the scheduler dials, which may work although nobody can reach it. So they stop for
a worker that it has long been waiting for, whose stand-in can then take over.
"""

from collections.abc import Set
from typing import Protocol

from tailrace.protocol.state_machine import Ending, Link, Machine, Message, Payload, Pulse
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire.messages import Leading
from tailrace.scheduler.leadership.log import Log


class WatchedScheduler(Protocol):
    """What the heartbeats read of their scheduler."""

    ticks: int
    unheard_workers: frozenset[str]


class Heartbeats(Machine):
    def __init__(self, scheduler: WatchedScheduler, log: Log) -> None:
        """It only reads values that the scheduler replaces whole, and so needs no lock."""
        super().__init__()
        self._scheduler, self._log = scheduler, log
        self._leading = Leading(log.latest.leader.id, log.latest.epoch)
        self._links: dict[str, Link] = {}
        """By the address of each worker that keeps a stand-in."""
        self._scheduler_ticks = self._hung_ticks = 0

    def receive(self, link: Link, message: Message, payload: Payload) -> None:
        """Workers send nothing on these links."""

    def closed(self, link: Link, ending: Ending) -> None:
        self._links = {address: other for address, other in self._links.items() if other != link}

    def watch(self, heard: Set[Link]) -> None:
        ticks = self._scheduler.ticks
        self._hung_ticks = self._hung_ticks + 1 if ticks == self._scheduler_ticks else 0
        self._scheduler_ticks = ticks
        hosts = self._log.latest.roster.stand_in_hosts if self._hung_ticks < TIMEOUTS.hung_scheduler else []
        addresses = [host.address for host in hosts if host.id not in self._scheduler.unheard_workers]
        self.pulse = Pulse(self._leading.leader, tuple(addresses) if self._log.latest.roster.run else ())
        # An unheard worker's link stays open, or the worker would take its closing for a crash.
        for address in sorted(self._links.keys() - {host.address for host in hosts}):
            self.hangup(self._links.pop(address))
        for address in addresses:
            if is_new := address not in self._links:
                self._links[address] = self.dial(address)
            if is_new or self.ticks % TIMEOUTS.beat == 0:
                self.send(self._links[address], self._leading)

    def advance(self, now: float) -> None:
        """Everything happens on a tick."""
