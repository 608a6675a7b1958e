"""Getting placements and documents to every worker, at a cost that does not grow with their number.

Both grow with the ranks, so the scheduler sends them to a few workers only. Each of the others is redirected
to a worker nearer the top of a tree, and asks the scheduler itself if that one does not answer.
"""

from collections.abc import Mapping, Sequence

from tailrace.protocol.control.placement import Placement
from tailrace.protocol.state_machine import Link, Machine, Message, Payload
from tailrace.protocol.wire.messages import Fetched, Install, Pull, Redirect

FAN_OUT = 16


def sources(placement: Placement) -> dict[str, str]:
    """Returns, by the id of each worker that is redirected, the address of the worker that it asks.

    The root of the relay tree is never redirected, since every run state would wait behind its download.
    """
    members = placement.members[placement.root :] + placement.members[: placement.root]
    return {member.id: members[place // FAN_OUT].address for place, member in enumerate(members[FAN_OUT:])}


class Broadcast:
    def __init__(self, machine: Machine, documents: Mapping[str, Payload], install: Install) -> None:
        """Serves one epoch, which begins with these documents and this placement."""
        self._machine = machine
        self._sources = sources(install.placement)
        self._items: dict[str, tuple[Message, Payload]] = {install.name: (install, b"")}
        """By name, the messages that a redirected worker may still ask for."""
        self.add(documents)

    def add(self, documents: Mapping[str, Payload]) -> None:
        self._items |= {name: (Fetched(name), payload) for name, payload in documents.items()}

    def send(self, link: Link, worker: str, names: Sequence[str]) -> None:
        """Has the worker get these items before any later message on its link."""
        if names and worker in self._sources:
            self._machine.send(link, Redirect(self._sources[worker], list(names)))
        else:
            self.answer(link, Pull(list(names)))

    def answer(self, link: Link, pull: Pull) -> None:
        for name in pull.names:
            if name in self._items:
                self._machine.send(link, *self._items[name])

    def clear(self) -> None:
        """Drops the items, once every worker has shown that it has them."""
        self._items.clear()
