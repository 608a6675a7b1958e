"""A worker's links to other workers, and its suspicions of them.

A link belongs to one epoch, and nothing is ever resent within an epoch: a link that breaks or a
peer that goes silent is a suspicion, and the next epoch repeats whatever was lost. Each `Channel` has its own
link, so that no heartbeat, small message or state waits behind a tile, or shares its TCP back-off.
"""

from collections.abc import Iterator, Set

from tailrace.protocol.state_machine import Link, Machine, Message, Payload
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire.messages import Beat, Channel, Hello
from tailrace.worker.view import View

BULK_BYTES = 256 << 10
WITNESSES = 4
"""A report names at most this many peers that are heard, so that it does not grow with the workers."""


def channel_for(payload: Payload) -> Channel:
    """Returns the channel of a message with this payload, which is not a tile."""
    return Channel.RESULTS if len(payload) >= BULK_BYTES else Channel.CONTROL


class Peers:
    def __init__(self, machine: Machine) -> None:
        self.workers: dict[Link, int] = {}
        self._machine = machine
        self._view: View | None = None
        self._links: dict[tuple[int, Channel], Link] = {}
        self._silent: dict[Link, int] = {}
        self._unheard: dict[str, int] = {}
        """By member: the ticks since it was last heard. A new epoch keeps the count, so that a cut shows."""
        self._dialling: set[str] = set()
        """Members that were heard in the last epoch, and not yet in this one.

        A lost SYN may be all that is wrong, so they may stay silent for `TIMEOUTS.uneasy` longer.
        """
        self._met: set[str] = set()
        """The members that have been heard in this epoch."""
        self._broken: set[int] = set()
        self._early: dict[Link, tuple[int, list[tuple[Message, Payload]]]] = {}

    def seal(self) -> None:
        for link in self.workers:
            self._machine.hangup(link)
        self._view = None
        self.workers, self._links, self._silent, self._broken = {}, {}, {}, set()
        self._met = set()

    def install(self, view: View, before: View) -> None:
        self._view = view
        earlier = {member.id for member in before.placement.members if before.serving}
        staying = earlier & {member.id for member in view.placement.members}
        if view.placement.members != before.placement.members:  # One eviction must not set off the next.
            self._unheard, self._dialling = {}, set()
        lately = {name for name in staying if self._unheard.get(name, 0) <= TIMEOUTS.beat}
        self._dialling = (self._dialling & staying) | lately
        self._unheard = {name: self._unheard.get(name, 0) for name in staying}
        for name, ticks in self._unheard.items():  # Each gets a few ticks to show up on its new link.
            self._unheard[name] = min(ticks, TIMEOUTS.uneasy + self._grace_ticks(name))

    def early(self) -> Iterator[tuple[Link, Message, Payload]]:
        """Returns and forgets the messages that arrived before this worker had their epoch's placement."""
        early, self._early = self._early, {}
        return ((link, *each) for link, (_, held) in early.items() for each in held)

    def link(self, worker: int, payload: Payload = b"") -> Link:
        """Returns the link for a message with this payload, which is not a tile."""
        return self.link_on(worker, channel_for(payload))

    def link_on(self, worker: int, channel: Channel) -> Link:
        """Returns the link to a worker on one channel, dialling it if need be."""
        if (worker, channel) not in self._links:
            assert self._view
            if channel is not Channel.CONTROL:
                self.link(worker)
            link = self._machine.dial(self._view.workers[worker].address)
            self._machine.send(link, Hello(self._view.epoch, self._view.me, channel))
            self._add(link, worker, channel)
        return self._links[worker, channel]

    def greet(self, link: Link, hello: Hello, sealed: int) -> None:
        if self._view and hello.epoch == self._view.epoch:
            self._add(link, hello.worker, hello.channel)
        elif hello.epoch >= sealed:
            self._early[link] = (self._machine.ticks, [(hello, b"")])
        else:
            self._machine.hangup(link)

    def holds_back(self, link: Link, message: Message, payload: Payload) -> bool:
        if link in self._early:
            self._early[link][1].append((message, payload))
        return link in self._early

    def closed(self, link: Link) -> None:
        self._early.pop(link, None)
        if link in self.workers:
            self._broken.add(self.workers.pop(link))
            del self._silent[link]

    def watch(self, heard: Set[Link]) -> list[Link]:
        """Returns the silent links of benched workers, for which nobody should wait."""
        ticks = self._machine.ticks
        for link in self._silent:
            self._silent[link] = 0 if link in heard else self._silent[link] + 1
        alive = {self._name(self.workers[link]) for link in self.workers.keys() & heard}
        for name in map(self._name, set(self.workers.values())):
            self._unheard[name] = 0 if name in alive else self._unheard.get(name, 0) + 1
        self._dialling -= alive
        self._met |= alive
        for worker in sorted(set(self.workers.values())):
            if self._unheard[self._name(worker)] == TIMEOUTS.witness and self._serves(worker):
                self._call_witness(worker)
        if ticks % TIMEOUTS.beat == 0:
            recent = [link for link, (at, _) in self._early.items() if ticks - at < TIMEOUTS.install]
            for link in (*self.workers, *recent):
                self._machine.send(link, Beat())
        return [link for link in self._silent_for(TIMEOUTS.suspect) if not self._serves(self.workers[link])]

    def suspects(self, silent_ticks: int = TIMEOUTS.suspect, *, broken: bool = True) -> list[str]:
        if self._view is None:
            return []
        found = {self.workers[link] for link in self._silent_for(TIMEOUTS.stall)}
        silent_ticks *= self._view.placement.timeout_factor
        for worker in self.workers.values():
            name = self._name(worker)
            if self._unheard.get(name, 0) >= silent_ticks + self._grace_ticks(name):
                found.add(worker)
        found |= self._broken if broken else set()
        return [self._name(worker) for worker in sorted(found) if self._serves(worker)]

    def hears_any(self, names: list[str]) -> bool:
        """Whether one of these members is still heard on some link."""
        return any(self._unheard.get(name, 0) < TIMEOUTS.uneasy for name in names)

    def in_touch(self) -> list[str]:
        """Returns some of the serving workers that it hears: those that follow it in the placement."""
        names = map(self._name, self._following())
        return [name for name in names if name in self._met and self.hears_any([name])][:WITNESSES]

    def _call_witness(self, silent: int) -> None:
        """Dials a third worker, best on a third machine, to show which of the two is cut off."""
        assert self._view
        workers = self._view.workers
        involved = {workers[self._view.me].machine, workers[silent].machine}
        if others := [worker for worker in self._following() if worker != silent]:
            self.link(min(others, key=lambda worker: workers[worker].machine in involved))

    def _following(self) -> list[int]:
        """The other serving workers, from the next one on. There are none unless this one serves."""
        if (view := self._view) is None or not view.serving:
            return []
        return [*range(view.me + 1, len(view.placement.members)), *range(view.me)]

    def _grace_ticks(self, name: str) -> int:
        return TIMEOUTS.uneasy if name in self._dialling else 0

    def _silent_for(self, ticks: int) -> list[Link]:
        ticks *= self._view.placement.timeout_factor if self._view else 1
        return [link for link, count in self._silent.items() if count >= ticks]

    def _name(self, worker: int) -> str:
        assert self._view
        return self._view.workers[worker].id

    def _serves(self, worker: int) -> bool:
        return self._view is not None and worker < len(self._view.placement.members)

    def _add(self, link: Link, worker: int, channel: Channel) -> None:
        self._links.setdefault((worker, channel), link)
        self.workers[link], self._silent[link] = worker, 0
