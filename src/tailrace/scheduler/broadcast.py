"""Getting placements and documents to every worker, at a cost that does not grow with their number.

A placement goes as its difference from the one before. That may still grow with the ranks, as documents do,
so the scheduler sends a large one to a few workers only. Each of the others is redirected to a worker nearer
the top of a tree, and asks the scheduler itself if that one does not answer. The workers that lack the
placement before need a whole one, and so have a tree of their own.

A new job's document never shares a link with the run states, or all jobs would wait while it is on its way.
So the root of the relay tree fetches it on a further link.
"""

from collections.abc import Mapping, Sequence

from tailrace.protocol.control.placement import Member, Placement
from tailrace.protocol.state_machine import Link, Machine, Message, Payload
from tailrace.protocol.wire import differences
from tailrace.protocol.wire.messages import Amend, Difference, Fetched, Install, Pull, Redirect, Report

FAN_OUT = 16
DIRECT_BYTES = 8 << 10
"""The scheduler sends this much to each worker itself. A peer would need a dial, and answer only once it has
installed the placement. See journal/an-epochs-second.md."""


def sources(members: Sequence[Member]) -> dict[str, str]:
    """Returns, by the id of each worker that is redirected, the address of the worker that it asks."""
    return {member.id: members[place // FAN_OUT].address for place, member in enumerate(members[FAN_OUT:])}


class Broadcast:
    def __init__(self, machine: Machine, address: str) -> None:
        """`address` is the scheduler's own."""
        self.placement = Placement()
        """The latest that the workers have, and so the base of the next difference."""
        self._encoded: Payload = b""
        """The message that brought it to them."""
        self._machine, self._address = machine, address
        self._links: dict[str, Link] = {}
        self._sources: dict[str, str] = {}
        self._items: dict[str, tuple[Message, Payload]] = {}
        """By name, the messages that a redirected worker may still ask for."""

    def inherit(self, encoded: Payload) -> None:
        """Takes the message in which an earlier scheduler sent its last placement."""
        self.placement, self._encoded = differences.decode(encoded).placement, encoded

    def install(
        self, install: Install, documents: Mapping[str, Payload], workers: Mapping[str, tuple[Link, Report]]
    ) -> None:
        """Begins an epoch on these workers, whose reports say what they have. They are given by id."""
        placement, latest, encoded = install.placement, self.placement.name, differences.encode(install)
        bases = {
            worker: latest if report.placement.name == latest else ""
            for worker, (_, report) in workers.items()
        }
        self._links, self._sources, self._items = {}, {}, {}
        self._add(documents)
        # The root of the relay tree comes first, since every run state would wait behind its download.
        members = placement.members[placement.root :] + placement.members[: placement.root]
        needed = {base: Difference(placement.name, base) for base in set(bases.values())}
        for base, message in needed.items():
            self._items[message.name] = message, differences.between(self._encoded if base else b"", encoded)
            self._sources |= sources([member for member in members if bases[member.id] == base])
        self.placement, self._encoded, names = placement, encoded, placement.documents()
        for worker, (link, report) in workers.items():
            self._links[worker] = link
            self._send(worker, [*sorted(names.difference(report.documents)), needed[bases[worker]].name])

    def amend(self, placement: Placement, documents: Mapping[str, Payload]) -> None:
        """Tells the epoch's workers of a change of the jobs. Its difference is small at any size."""
        new, encoded = (
            sorted(placement.documents() - self.placement.documents()),
            differences.encode(Amend(placement)),
        )
        message = Difference(placement.name, self.placement.name)
        difference = differences.between(self._encoded, encoded)
        self.placement, self._encoded = placement, encoded
        self._add(documents)
        for worker, link in self._links.items():
            if new and worker == placement.members[placement.root].id:
                self._machine.send(link, Redirect(self._address, new, is_to_scheduler=True))
            else:
                self._send(worker, new)
            self._machine.send(link, message, difference)

    def answer(self, link: Link, pull: Pull) -> None:
        for name in pull.names:
            if name in self._items:
                self._machine.send(link, *self._items[name])

    def clear(self) -> None:
        """Drops the items, once every worker has shown that it has them."""
        self._items.clear()

    def _add(self, documents: Mapping[str, Payload]) -> None:
        self._items |= {name: (Fetched(name), payload) for name, payload in documents.items()}

    def _send(self, worker: str, names: list[str]) -> None:
        """Has the worker get these items before any later message on its link."""
        if worker in self._sources and sum(len(self._items[name][1]) for name in names) > DIRECT_BYTES:
            self._machine.send(self._links[worker], Redirect(self._sources[worker], names))
        else:
            self.answer(self._links[worker], Pull(names))
