"""Workers that ask to join. A new one is called back first, and one of another cluster may be turned away."""

from tailrace.protocol.control.placement import Placement
from tailrace.protocol.state_machine import Ending, Link, Machine
from tailrace.protocol.wire.messages import Dismissed, Probe, Register, Wait
from tailrace.scheduler.leadership.entries import Entry


class Applicants:
    def __init__(self, machine: Machine) -> None:
        self.probes: dict[Link, tuple[Link, Register]] = {}
        """New workers, by the link on which the scheduler is checking that it can reach them."""
        self._machine = machine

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

    def leave(self, link: Link) -> None:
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
