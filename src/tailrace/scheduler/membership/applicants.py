"""Workers that ask to join. A new one is called back first, and one of another cluster may be turned away.

A new worker also downloads large documents before it joins, while the others work on. Afterwards its epoch
would stand still until it had them, and it could answer no seal.
"""

from collections.abc import Mapping, Sequence
from itertools import count

from tailrace.protocol.control.placement import Placement
from tailrace.protocol.state_machine import Ending, Link, Machine, Message, Payload
from tailrace.protocol.wire.messages import Dismissed, Echo, Fetched, Probe, Pull, Redirect, Register, Wait
from tailrace.scheduler.leadership.entries import Entry

LARGE_BYTES = 1 << 20
"""Documents of less than this in all come with a worker's first placement."""


class Applicants:
    def __init__(self, machine: Machine) -> None:
        self.probes: dict[Link, tuple[Link, Register]] = {}
        """New workers, by the link on which the scheduler is checking that it can reach them."""
        self.downloading: dict[Link, Register] = {}
        """The new workers that have been reached, and are getting the documents."""
        self._machine, self._turns = machine, count()

    def call_back(self, link: Link, register: Register) -> None:
        probe = self._machine.dial(register.member.address)
        self.probes[probe] = (link, register)
        self._machine.send(probe, Probe())

    def answered(self, probe: Link) -> tuple[Link, Register]:
        self._machine.hangup(probe)
        return self.probes.pop(probe)

    def unanswered(self, probe: Link, ending: Ending) -> None:
        link, register = self.probes.pop(probe)
        reason = f"the scheduler cannot reach this worker at {register.member.address}"
        advice = "give it another --host or --interface"
        self._machine.send(link, Wait(f"{reason}: {advice}", fatal=ending is Ending.REFUSED))

    def start_download(
        self, link: Link, register: Register, documents: Mapping[str, Payload], sources: Sequence[str]
    ) -> bool:
        """Returns whether the worker must first get the documents, from one of these addresses."""
        if not sources or sum(map(len, documents.values())) < LARGE_BYTES:
            return False
        self.downloading[link] = register
        self._machine.send(link, Redirect(sources[next(self._turns) % len(sources)], sorted(documents)))
        self._machine.send(link, Echo())  # The worker comes to this only once its download has ended.
        return True

    def hear_downloader(
        self, link: Link, message: Message, documents: Mapping[str, Payload]
    ) -> Register | None:
        """Returns the worker's request to join, once it has the documents."""
        match message:
            case Pull(names):  # Its source has not answered.
                for name in names:
                    self._machine.send(link, Fetched(name), documents.get(name, b""))
            case Register():
                self.downloading[link] = message
            case Echo():
                return self.downloading.pop(link)
        return None

    def leave(self, link: Link) -> None:
        self.downloading.pop(link, None)
        self.probes = {probe: asked for probe, asked in self.probes.items() if asked[0] != link}


def refusal_of(register: Register, entry: Entry, placement: Placement) -> Wait | Dismissed | None:
    """Keeps out a worker of another cluster, unless its jobs are welcome because there are no others.

    That is so if this scheduler has started without any files, and so has ended no cluster on purpose.
    A later cluster's worker is never dismissed, since this scheduler has then started from an old backup.
    """
    if register.cluster in ("", entry.cluster):
        return None
    if any(
        member.id == register.member.id for member in placement.members + placement.benched + placement.absent
    ):
        return None
    if register.cluster_in_file not in ("", entry.cluster):
        return Wait("the scheduler at this address is not the one that wrote the contact file")
    if register.epoch > (entry.first_epoch or entry.epoch):
        return Wait("the contact file is an earlier cluster's") if placement.revision else None
    return Dismissed() if entry.has_ended_another or placement.revision else None
