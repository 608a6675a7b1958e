"""A worker's links to other workers, and its suspicions of them.

A link belongs to one epoch, and nothing is ever resent within an epoch: a link that breaks or a
peer that goes silent is a suspicion, and the next epoch repeats whatever was lost. Large payloads use a
second link, so that no heartbeat or small message waits behind one, or shares its TCP back-off.
"""

from collections.abc import Iterator, Set

from tailrace.protocol.machine import (
    BEAT_TICKS,
    DOUBT_TICKS,
    STALL_TICKS,
    SUSPECT_TICKS,
    Link,
    Machine,
    Message,
    Payload,
)
from tailrace.protocol.messages import Beat, Hello
from tailrace.worker.view import View

INSTALL_PATIENCE_TICKS = 50
"""How long a worker vouches for itself to a peer that has the next placement before it does."""
BULK_BYTES = 256 << 10
DIAL_TICKS = 10
"""Extra time for a new epoch's first word from a peer that was heard until then. A lost SYN costs this."""


class Peers:
    def __init__(self, machine: Machine) -> None:
        self.workers: dict[Link, int] = {}
        self._machine = machine
        self._view: View | None = None
        self._links: dict[tuple[int, bool], Link] = {}
        self._silent: dict[Link, int] = {}
        self._unheard: dict[str, int] = {}
        """By member: the ticks since any link to it was heard. Frequent epochs must not hide a cut."""
        self._graced: set[str] = set()
        """Those that have not been heard since they got `DIAL_TICKS`."""
        self._broken: set[int] = set()
        self._early: dict[Link, tuple[int, list[tuple[Message, Payload]]]] = {}

    def seal(self) -> None:
        for link in self.workers:
            self._machine.hangup(link)
        self._view = None
        self.workers, self._links, self._silent, self._broken = {}, {}, {}, set()

    def install(self, view: View, before: View) -> None:
        self._view = view
        earlier = {member.id for member in before.placement.members if before.serving}
        staying = earlier & {member.id for member in view.placement.members}
        if view.placement.members != before.placement.members:  # One eviction must not set off the next.
            self._unheard, self._graced = {}, set()
        self._unheard = {name: min(DOUBT_TICKS, self._unheard.get(name, 0)) for name in staying}
        for name in staying - self._graced:
            if self._unheard[name] <= BEAT_TICKS:
                self._unheard[name] = -DIAL_TICKS
        self._graced = staying

    def early(self) -> Iterator[tuple[Link, Message, Payload]]:
        """What arrived ahead of the placement."""
        early, self._early = self._early, {}
        return ((link, *each) for link, (_, held) in early.items() for each in held)

    def link(self, worker: int, payload: Payload = b"") -> Link:
        """The one that suits the payload."""
        if (worker, bulk := len(payload) >= BULK_BYTES) not in self._links:
            assert self._view
            if bulk:
                self.link(worker)
            link = self._machine.dial(self._view.workers[worker].address)
            self._machine.send(link, Hello(self._view.epoch, self._view.me, bulk))
            self._add(link, worker, bulk)
        return self._links[worker, bulk]

    def greet(self, link: Link, hello: Hello, sealed: int) -> None:
        if self._view and hello.epoch == self._view.epoch:
            self._add(link, hello.worker, hello.bulk)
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
        self._graced -= alive
        if ticks % BEAT_TICKS == 0:
            recent = [link for link, (at, _) in self._early.items() if ticks - at < INSTALL_PATIENCE_TICKS]
            for link in (*self.workers, *recent):
                self._machine.send(link, Beat())
        return [link for link in self._silent_for(SUSPECT_TICKS) if not self._serves(self.workers[link])]

    def suspects(self, silent_ticks: int = SUSPECT_TICKS, *, broken: bool = True) -> list[str]:
        if self._view is None:
            return []
        found = {self.workers[link] for link in self._silent_for(STALL_TICKS)}
        silent_ticks *= self._view.placement.patience
        found |= {w for w in self.workers.values() if self._unheard.get(self._name(w), 0) >= silent_ticks}
        found |= self._broken if broken else set()
        return [self._name(worker) for worker in sorted(found) if self._serves(worker)]

    def _silent_for(self, ticks: int) -> list[Link]:
        ticks *= self._view.placement.patience if self._view else 1
        return [link for link, count in self._silent.items() if count >= ticks]

    def _name(self, worker: int) -> str:
        assert self._view
        return self._view.workers[worker].id

    def _serves(self, worker: int) -> bool:
        return self._view is not None and worker < len(self._view.placement.members)

    def _add(self, link: Link, worker: int, bulk: bool) -> None:
        self._links.setdefault((worker, bulk), link)
        self.workers[link], self._silent[link] = worker, 0
