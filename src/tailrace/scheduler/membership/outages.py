"""Flap damping, as in routing protocols: what fails again soon after its return stays out twice as long.

A probe shows whether a path works now, but not whether it will last. Every return costs an epoch, which
starts the work in progress again. The waits have no upper limit, so that a step of any length can end.
"""

from collections import Counter
from collections.abc import Mapping, Sequence, Set
from typing import NamedTuple

from msgspec.structs import replace

from tailrace.protocol.control.placement import NO_SPEED, Member, Placement
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire.messages import Reach


class Outage(NamedTuple):
    """The latest loss of a worker, or of the path to it from one machine's ranks."""

    began_at: int = 0
    hold_ticks: int = 0
    false_starts: int = 0
    """How many times in a row it was lost before all copies had reached their places."""

    @property
    def ends_at(self) -> int:
        return self.began_at + self.hold_ticks

    def holds(self, ticks: int) -> bool:
        return ticks < self.ends_at

    def is_recent(self, ticks: int) -> bool:
        return self.holds(ticks - TIMEOUTS.relapse)

    def again(self, ticks: int, *, had_worked: bool = False) -> "Outage":
        before = self if self.is_recent(ticks) else Outage()
        false_starts = 0 if had_worked else before.false_starts + 1
        return Outage(ticks, max(TIMEOUTS.hold_down, 2 * before.hold_ticks), false_starts)


class Outages:
    """The workers' recent outages. Those of one machine end together, so that one epoch recalls them all."""

    def __init__(self) -> None:
        self._latest: dict[str, tuple[Member, Outage]] = {}

    def of(self, member_id: str) -> Outage:
        return self._latest[member_id][1] if member_id in self._latest else Outage()

    def held(self, ticks: int) -> set[str]:
        return {name for name, (_, outage) in self._latest.items() if outage.holds(ticks)}

    def on_return(self, member: Member, ticks: int) -> Member:
        lost, outage = self._latest.get(member.id, (member, Outage()))
        return replace(member, first_speed=lost.first_speed) if outage.is_recent(ticks) else member

    def add(
        self, lost: Sequence[Member], speeds: Mapping[str, float], ticks: int, *, had_worked: bool
    ) -> None:
        """`speeds` has those with which the workers that were serving are to return."""
        self._latest = {name: own for name, own in self._latest.items() if own[1].is_recent(ticks)}
        for member in lost:
            speed = speeds.get(member.id, self.on_return(member, ticks).first_speed)
            outage = self.of(member.id).again(ticks, had_worked=had_worked)
            self._latest[member.id] = replace(member, first_speed=speed), outage
        for machine in {member.machine for member in lost}:
            together = self._held_on(machine, ticks)
            ends_at = max(outage.ends_at for _, outage in together)
            for member, outage in together:
                self._latest[member.id] = member, outage._replace(hold_ticks=ends_at - outage.began_at)

    def recall(self, returned: Set[str], ticks: int) -> None:
        """Ends the holds of the other workers of a machine, if some of it have had to return early."""
        for machine in {self._latest[name][0].machine for name in returned & self.held(ticks)}:
            for member, outage in self._held_on(machine, ticks):
                if member.id not in returned:
                    self._latest[member.id] = member, outage._replace(began_at=ticks - outage.hold_ticks)

    def put_off(self, lost_ticks: Mapping[str, int], ticks: int) -> None:
        """A hold does not run in the ticks that its worker loses while it is much later than the others."""
        held = sorted((name for name in lost_ticks if self.of(name).holds(ticks)), key=lost_ticks.__getitem__)
        for machine, most_ticks in {self._latest[name][0].machine: lost_ticks[name] for name in held}.items():
            for member, outage in self._held_on(machine, ticks):
                self._latest[member.id] = member, outage._replace(began_at=outage.began_at + most_ticks)

    def _held_on(self, machine: str, ticks: int) -> list[tuple[Member, Outage]]:
        return [own for own in self._latest.values() if own[0].machine == machine and own[1].holds(ticks)]


def speeds_on_return(before: Placement, benched: Mapping[str, Reach]) -> dict[str, float]:
    """A worker returns with the speed that it had, but with none if it is `benched` with a slow link.

    That shows as long round trips, or as several workers that miss only some of the other machines. Probes
    pass such a link once it is idle. So the workers come back without ranks, and test it before they get any.
    Full cores show in the same way, but on many machines, and taking ranks from those only fills the others.
    So a link is blamed only while no other machine is slow or without ranks.
    """
    machines = {member.id: member.machine for member in before.members}
    counts = Counter(machines[name] for name in benched)
    slow = {
        own
        for name, reach in benched.items()
        for own in [machines[name]]
        if reach.round_trip_ticks
        or (counts[own] > 1 and any(machines.get(n, own) != own for n in reach.heard))
    }
    speeds = dict(zip(machines, before.speeds, strict=False))
    idle = set(machines.values()) - {machines[name] for name, speed in speeds.items() if speed > NO_SPEED}
    blamed = slow if len(slow | idle) == 1 else set()
    return speeds | {name: NO_SPEED for name in benched if machines[name] in blamed}
