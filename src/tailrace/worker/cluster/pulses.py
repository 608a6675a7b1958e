"""Noticing within a few ticks that a worker or the scheduler has been paused, cut off or switched off.

A heartbeat may be late for a second merely because its sender is busy, or because TCP waits on a full link.
A pulse is a datagram from a thread that needs no GIL, so neither holds it up. Each worker sends its pulses to
the next few in a ring, in which neighbours lie in different failure groups.

The clock for a missing pulse is those that do come from other machines. So a queue in front of this worker,
or a cut around it, counts against nobody. A cluster of two machines has no third to go by. There the worker's
own ticks raise a doubt, which becomes a verdict once a rank has been heard in the meantime.

Only pulses that have come before can be missed, so where datagrams do not pass, faults are left to the
heartbeats. So they are for a while after a doubt has proved wrong.
"""

from collections.abc import Mapping
from itertools import count

from tailrace.protocol.control.failure_groups import FailureGroup, failure_groups
from tailrace.protocol.control.placement import Member
from tailrace.protocol.timeouts import DOUBTFUL_PULSES, PULSES_PER_TICK, STOPPED_PULSES, TIMEOUTS
from tailrace.worker.view import View

WATCHERS = 4


def ring_from(members: list[Member], first: int) -> list[Member]:
    """The other workers, in the order in which they follow this one."""
    groups = failure_groups(members)
    turns = {group: count() for group in dict.fromkeys(groups)}
    places: dict[tuple[int, FailureGroup], int] = {
        (next(turns[group]), group): worker for worker, group in enumerate(groups)
    }
    ring = [places[place] for place in sorted(places)]
    own = ring.index(first)
    return [members[worker] for worker in ring[own + 1 :] + ring[:own]]


class Pulses:
    def __init__(self, member: Member, view: View) -> None:
        self.view = view
        self.watchers: tuple[str, ...] = ()
        """The addresses of the workers that watch this one."""
        self._machine_name = member.machine
        self._near: set[str] = set()
        self._far: set[str] = set()
        """The ids of the workers that this one watches, on its own machine and on others."""
        self._has_two_machines = False
        self._lone_pulses, self._has_heard_rank = 0, False
        """With two machines: the pulses that the other owes, and whether a rank was heard meanwhile."""
        self._missed: dict[str, int] = {}
        """By the id of each sender that has been heard in this epoch: how many pulses it has missed since."""
        self._wary_ticks = 0
        """For how much longer it misses nobody, because a doubted pulse has come back."""
        self._complete_ticks = 0
        """For how long every copy has been in its place in this epoch."""

    def install(self, view: View) -> None:
        self.view = view
        ring = ring_from(view.placement.members, view.me) if view.serving and view.run else []
        self.watchers, watched = tuple(member.address for member in ring[:WATCHERS]), ring[-WATCHERS:]
        self._near = {member.id for member in watched if member.machine == self._machine_name}
        self._far, self._missed = {member.id for member in watched} - self._near, {}
        self._has_two_machines = len({member.machine for member in view.placement.members}) == 2
        self._complete_ticks = 0

    def watch(self, counts: Mapping[str, int], leader: str, *, has_rank_beat: bool = False) -> None:
        """`counts` has the pulses that have come since the last tick, by their senders' ids."""
        # A late tick counts for little more than one, so that a doubt always comes before a verdict.
        due = min(PULSES_PER_TICK + 1, max((counts.get(name, 0) for name in self._far), default=0))
        if self._has_two_machines and not due:
            due, self._lone_pulses = PULSES_PER_TICK, self._lone_pulses + PULSES_PER_TICK
            self._has_heard_rank |= has_rank_beat and self._lone_pulses >= DOUBTFUL_PULSES
        else:
            self._lone_pulses, self._has_heard_rank = 0, False
        self._wary_ticks = max(0, self._wary_ticks - 1)
        self._complete_ticks = self._complete_ticks + 1 if self.view.run_state.complete else 0
        for name in (*self._near, *self._far, leader):
            if counts.get(name):
                if name != leader and self._missed.get(name, 0) >= DOUBTFUL_PULSES:
                    self._wary_ticks = TIMEOUTS.abandon
                self._missed[name] = 0
            elif name in self._missed:
                self._missed[name] += PULSES_PER_TICK if name in self._near else due
                if self._missed[name] > TIMEOUTS.failover * PULSES_PER_TICK:  # The heartbeats know by now.
                    del self._missed[name]

    def missed(self, name: str) -> int:
        pulses = 0 if self._wary_ticks else self._missed.get(name, 0)
        may_be_deaf = self._lone_pulses and not self._has_heard_rank and name not in self._near
        return min(pulses, STOPPED_PULSES - 1) if may_be_deaf else pulses

    def doubted(self) -> dict[str, int]:
        """By id, the workers that have missed enough pulses for the scheduler to hear of it.

        Only pulses missed since every copy is in its place count, so one worker's loss never hastens that of
        the next. A worker that wakes may itself complete the copies, before its first pulse is counted.
        """
        due = self._complete_ticks * PULSES_PER_TICK
        missed = {name: min(due, self.missed(name)) for name in sorted(self._near | self._far)}
        return {name: pulses for name, pulses in missed.items() if pulses >= DOUBTFUL_PULSES}
