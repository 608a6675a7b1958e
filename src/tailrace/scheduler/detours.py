"""Keeping the ranks of a machine away from the workers that they cannot reach.

Nobody is evicted on a rank's word. The ranks that complain are moved, and come back when the term is over.
"""

from collections.abc import Sequence

from tailrace.protocol.placement import Member, Placement
from tailrace.scheduler.penalties import Penalties


class Detours:
    def __init__(self) -> None:
        self._terms = Penalties[tuple[str, str]]()
        """The detours that have been imposed, keyed by the ranks' machine and the id of the avoided worker.
        """
        self._applied: set[tuple[str, str]] = set()

    def bar(self, placement: Placement, machine: str, primary: int, witness: int | None, ticks: int) -> None:
        """Keeps a machine's ranks away from a primary that they cannot reach.

        If they do reach a `witness` on another machine, they avoid the primary's whole machine.
        """
        members, home = placement.members, placement.members[primary].machine
        whole = witness is not None and members[witness].machine != home
        workers = {each.id for each in members if each.machine == home} if whole else {members[primary].id}
        barred = {worker for its, worker in self._terms.in_force(ticks) if its == machine}
        # Ranks that reach hardly any worker are themselves cut off, and moving them again would not help.
        if (2 * len(barred) < len(members) or witness is not None) and len(barred | workers) < len(members):
            for worker in sorted(workers - barred):
                self._terms.impose((machine, worker), ticks)

    def have_begun(self, ticks: int) -> bool:
        return bool(self._terms.in_force(ticks) - self._applied)

    def have_ended(self, ticks: int) -> bool:
        return bool(self._applied - self._terms.in_force(ticks))

    def apply(self, members: Sequence[Member], ticks: int) -> dict[str, set[int]]:
        """By the ranks' machine: the places of the workers that they must avoid in the next epoch."""
        self._applied = self._terms.in_force(ticks)
        places = {member.id: place for place, member in enumerate(members)}
        barred: dict[str, set[int]] = {}
        for machine, worker in self._applied:
            if worker in places:
                barred.setdefault(machine, set()).add(places[worker])
        return barred
