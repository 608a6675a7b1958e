"""The workers that are avoided for a term, which is longer each time that it is imposed again soon.

A benched worker gets no work at all. On a detour, only the ranks of one machine keep away from it, because a
rank's complaint alone never evicts a worker.
"""

from collections.abc import Sequence
from typing import NamedTuple

from tailrace.protocol.control.placement import Member, Placement
from tailrace.protocol.timeouts import TIMEOUTS

GROWTH = 3


class _Entry(NamedTuple):
    worker: str
    machine: str | None
    """The machine whose ranks avoid the worker, or None if the worker is benched."""


class _Term(NamedTuple):
    ends_at: int
    length_ticks: int


class Blocklist:
    def __init__(self) -> None:
        self.backlog_age_ticks = 0
        """How long the oldest unfinished step has been in work.

        Each try of a worker makes that work start again, so terms go on growing until one is long enough.
        """
        self._terms: dict[_Entry, _Term] = {}
        self._applied: set[_Entry] = set()
        """The detours that the present placement was made with."""

    def bench(self, worker: str, ticks: int) -> None:
        self._impose(_Entry(worker, None), ticks)

    def shorten(self, worker: str, ticks: int) -> None:
        """Cuts a term that has just begun to that of a first one."""
        self._terms[_Entry(worker, None)] = _Term(ticks + TIMEOUTS.first_term, TIMEOUTS.first_term)

    def release(self, worker: str, ticks: int) -> None:
        """Ends a worker's term on the bench now, if it has one."""
        if worker in self.avoided(ticks):
            self._terms[_Entry(worker, None)] = self._terms[_Entry(worker, None)]._replace(ends_at=ticks)

    def avoided(self, ticks: int, by: str | None = None) -> set[str]:
        """The workers that a machine's ranks avoid, or without one, those that are benched."""
        return {entry.worker for entry in self._in_force(ticks) if entry.machine == by}

    def detour(
        self, placement: Placement, machine: str, primary: int, witness: int | None, ticks: int
    ) -> None:
        """Keeps a machine's ranks away from a primary that they cannot reach.

        If they do reach a `witness` on another machine, they avoid the primary's whole machine.
        """
        members, its_machine = placement.members, placement.members[primary].machine
        whole = witness is not None and members[witness].machine != its_machine
        workers = (
            {each.id for each in members if each.machine == its_machine} if whole else {members[primary].id}
        )
        barred = self.avoided(ticks, by=machine)
        # Ranks that reach hardly any worker are themselves cut off, and moving them again would not help.
        if (2 * len(barred) < len(members) or witness is not None) and len(barred | workers) < len(members):
            for worker in workers - barred:
                self._impose(_Entry(worker, machine), ticks)

    def has_detour_begun(self, ticks: int) -> bool:
        return bool(self._detours(ticks) - self._applied)

    def has_detour_ended(self, ticks: int) -> bool:
        return bool(self._applied - self._detours(ticks))

    def apply_detours(self, members: Sequence[Member], ticks: int) -> dict[str, set[int]]:
        """By the ranks' machine: the places of the workers that they must avoid in the next epoch."""
        self._applied = self._detours(ticks)
        places = {member.id: place for place, member in enumerate(members)}
        barred: dict[str, set[int]] = {}
        for worker, machine in self._applied:
            if machine is not None and worker in places:
                barred.setdefault(machine, set()).add(places[worker])
        return barred

    def _impose(self, entry: _Entry, ticks: int) -> None:
        longest = TIMEOUTS.longest_term
        self._terms = {each: term for each, term in self._terms.items() if ticks - term.ends_at < longest}
        before, longest = self._terms.get(entry), max(longest, self.backlog_age_ticks)
        length_ticks = min(longest, GROWTH * before.length_ticks) if before else TIMEOUTS.first_term
        self._terms[entry] = _Term(ticks + length_ticks, length_ticks)

    def _in_force(self, ticks: int) -> set[_Entry]:
        return {entry for entry, term in self._terms.items() if ticks < term.ends_at}

    def _detours(self, ticks: int) -> set[_Entry]:
        return {entry for entry in self._in_force(ticks) if entry.machine is not None}
