"""What a primary knows of each of its ranks, and the tally that adds up to."""

from collections.abc import Mapping
from dataclasses import dataclass, field

from tailrace.protocol.control.jobs import FOREVER
from tailrace.protocol.control.progress_report import NO_REVISION, Attendance, Tally, some_ranks
from tailrace.protocol.state_machine import Link
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import messages as m


@dataclass(slots=True)
class Seat:
    link: Link | None = None
    """The lifeline on which the rank has its assignment."""
    silent_ticks: int = 0
    severed: bool = False
    """Whether the rank has no lifeline here, and its machine has closed one."""
    dead_ticks: int = 0
    """For how many ticks the rank has been severed while no other worker has reported a lifeline to it."""
    standing: m.Standing | None = None
    """The rank's latest standing in this epoch."""
    farewell: m.FarewellCopy | None = None
    gone: bool = False
    """The run is being ended without it, so whatever it brings now comes too late."""
    reached: int = 0
    """The number of steps that the rank must have put, judging by its copies here.

    This is known even after a new epoch or the rank's death.
    """
    to_secure: set[m.Key] = field(default_factory=set)
    received: list[m.Key] = field(default_factory=list)
    """The copies that it has yet to be told of. That goes with the next message, to spare it a wake-up."""

    @property
    def has_left(self) -> bool:
        return self.farewell is not None or self.gone

    def cannot_supply(self, step: int) -> bool:
        standing = self.standing
        return self.has_left or bool(
            standing and 0 <= step < standing.position and step not in standing.holding
        )


def is_news(seats: Mapping[int, Seat], before: m.Standing | None, standing: m.Standing) -> bool:
    """Whether a rank's new standing could change the tally in a way that cannot wait for the next tick.

    Of a worker's ranks, only the first to put a step and the last to vote for one bring such news.
    """
    if before is None or (before.adopted, before.phase) != (standing.adopted, standing.phase):
        return True
    if standing.no - before.no or standing.phase is not m.RankPhase.PUTTING:
        return True
    others = [seat.standing for seat in seats.values() if seat.standing and seat.standing is not standing]
    if standing.position > before.position and all(each.position < standing.position for each in others):
        return True
    return any(all(step in each.yes for each in others) for step in standing.yes - before.yes)


def count_votes(seats: Mapping[int, Seat], offers: frozenset[int], admitted: frozenset[int]) -> Tally:
    """A worker without ranks votes too, so that every worker knows of each step that may be admitted.

    `admitted` has the steps that the worker itself knows an earlier scheduler to have admitted.
    """
    yes, no = offers, frozenset[int]()
    reached, low, since, stall_s, answered, adopted = 0, FOREVER, 0, 0.0, FOREVER, FOREVER
    putting = active = left = False
    failure = ""
    for seat in seats.values():
        standing, reached = seat.standing, max(reached, seat.reached)
        if standing:
            reached, stall_s = max(reached, standing.position), max(stall_s, standing.stall_s)
            failure, admitted = failure or standing.failure, admitted | standing.admitted
        if seat.farewell:
            reached, failure = max(reached, seat.farewell.key.step), failure or seat.farewell.failure
        if seat.has_left:
            yes, left = frozenset(), True
            continue
        active = True
        own = standing.adopted if standing and seat.link is not None else NO_REVISION
        adopted = min(adopted, own)
        if seat.silent_ticks < TIMEOUTS.failover:
            answered = min(answered, own)
        if standing:
            yes, no, low = yes & standing.yes, no | standing.no, min(low, standing.low)
            since = max(since, standing.since)
            putting = putting or standing.phase is m.RankPhase.PUTTING
            left = left or standing.phase is m.RankPhase.OVERDUE
        else:
            yes, low, putting = frozenset(), 0, True
    missing = {rank: seat for rank, seat in seats.items() if seat.farewell is None}
    severed = some_ranks({rank for rank, seat in missing.items() if seat.severed})
    gone = some_ranks({rank for rank, seat in missing.items() if seat.gone})
    return Tally(
        reached=reached,
        low=low,
        yes=yes,
        no=no & offers,
        admitted=admitted & offers,
        answered=answered,
        adopted=adopted,
        since=since,
        ranks=Attendance(putting, active, left, severed, gone, failure),
        stall_s=stall_s,
    )
