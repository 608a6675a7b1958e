"""Ranks that cannot reach their primary get another. Their word alone never takes a worker out of service.

One fault cuts a machine's ranks off from one failure group at most. If they miss workers in several, the
likelier cause is their own link, on which one flow after another backs off. No move helps against that, and
each sends their pieces again. So their further complaints count only once they are firm.
"""

from tailrace.protocol.control.failure_groups import groups_by_id
from tailrace.protocol.control.placement import Placement
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.scheduler.membership.outages import Outage


class Detours:
    def __init__(self) -> None:
        self._outages: dict[tuple[str, str], Outage] = {}
        """By the ranks' machine and the worker's id."""
        self._applied: set[tuple[str, str]] = set()
        """The paths that the present placement avoids."""
        self._complained_at: dict[str, dict[str, int]] = {}
        """By the ranks' machine and the worker's id: the tick of the latest complaint."""

    def add(self, placement: Placement, machine: str, primary: int, witness: int | None, ticks: int) -> None:
        """If the ranks reach a `witness` on another machine, they avoid the primary's whole machine."""
        members, lost = placement.members, placement.members[primary]
        is_whole = witness is not None and members[witness].machine != lost.machine
        workers = {lost.id, *(member.id for member in members if is_whole and member.machine == lost.machine)}
        barred = {worker for source, worker in self._avoided(ticks) if source == machine}
        # Ranks that reach hardly any worker are themselves cut off, and moving them again would not help.
        if (2 * len(barred) < len(members) or witness is not None) and len(barred | workers) < len(members):
            for worker in workers - barred:
                self._outages[machine, worker] = self._outages.get((machine, worker), Outage()).again(ticks)

    def has_begun(self, ticks: int) -> bool:
        return bool(self._avoided(ticks) - self._applied)

    def has_ended(self, placement: Placement, ticks: int) -> bool:
        """Whether some ranks may go back to a serving worker."""
        workers = {worker for _, worker in self._applied - self._avoided(ticks)}
        return bool(workers) and any(member.id in workers for member in placement.members)

    def apply(self, ticks: int) -> set[tuple[str, str]]:
        """The paths that the next epoch must avoid. Each is the ranks' machine and a worker's id."""
        self._outages = {path: outage for path, outage in self._outages.items() if outage.is_recent(ticks)}
        self._applied = self._avoided(ticks)
        return self._applied

    def _avoided(self, ticks: int) -> set[tuple[str, str]]:
        return {path for path, outage in self._outages.items() if outage.holds(ticks)}

    def doubts(self, placement: Placement, machine: str, primary: int, ticks: int) -> bool:
        """Takes note of a complaint, and returns whether it counts only if it is firm."""
        worker, earlier = placement.members[primary].id, self._complained_at.get(machine, {})
        recent = {name: at for name, at in earlier.items() if ticks - at < TIMEOUTS.relapse}
        self._complained_at[machine] = recent | {worker: ticks}
        if (outage := self._outages.get((machine, worker))) and outage.is_recent(ticks):
            return False
        groups = groups_by_id(placement.members)
        return any(groups[name] != groups[worker] for name in recent.keys() & groups.keys())
