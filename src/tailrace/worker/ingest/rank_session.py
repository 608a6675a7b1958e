"""What a primary knows of each of its ranks, and the progress report that adds up to."""

from collections.abc import Mapping
from dataclasses import dataclass, field

from tailrace.protocol.control.jobs import FOREVER
from tailrace.protocol.control.progress_report import NO_REVISION, ProgressReport, RankSummary, some_ranks
from tailrace.protocol.state_machine import Link
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import messages as m


@dataclass(slots=True)
class RankSession:
    link: Link | None = None
    """The control link on which the rank has its assignment."""
    silent_ticks: int = 0
    disconnected: bool = False
    """Whether the rank has no control link here, and its machine has closed one."""
    dead_ticks: int = 0
    """For how many ticks the rank has been disconnected while no other worker has reported a
    control link to it.
    """
    rank_status: m.RankStatus | None = None
    """The rank's latest status in this epoch."""
    end_marker: m.EndMarkerCopy | None = None
    gone: bool = False
    """The run is being ended without it, so whatever it brings now comes too late."""
    reached: int = 0
    """The number of steps that the rank must have put, judging by its copies here.

    This is known even after a new epoch or the rank's death.
    """
    to_replicate: set[m.Key] = field(default_factory=set)
    received: list[m.Key] = field(default_factory=list)
    """The copies that it has yet to be told of. That goes with the next message, to spare it a wake-up."""

    @property
    def has_left(self) -> bool:
        return self.end_marker is not None or self.gone

    def cannot_supply(self, step: int) -> bool:
        rank_status = self.rank_status
        return self.has_left or bool(
            rank_status and 0 <= step < rank_status.position and step not in rank_status.holding
        )


def is_news(
    sessions: Mapping[int, RankSession], before: m.RankStatus | None, rank_status: m.RankStatus
) -> bool:
    """Whether a rank's new status could change the progress report in a way that cannot wait for the next
    tick.

    Of a worker's ranks, only the first to put a step and the last to vote for one bring such news.
    """
    if before is None or (before.adopted, before.phase) != (rank_status.adopted, rank_status.phase):
        return True
    if rank_status.no - before.no or rank_status.phase is not m.RankPhase.PUTTING:
        return True
    others = [
        session.rank_status
        for session in sessions.values()
        if session.rank_status and session.rank_status is not rank_status
    ]
    if rank_status.position > before.position and all(
        each.position < rank_status.position for each in others
    ):
        return True
    return any(all(step in each.yes for each in others) for step in rank_status.yes - before.yes)


def count_votes(
    sessions: Mapping[int, RankSession], offers: frozenset[int], admitted: frozenset[int]
) -> ProgressReport:
    """A worker without ranks votes too, so that every worker knows of each step that may be admitted.

    `admitted` has the steps that the worker itself knows an earlier scheduler to have admitted.
    """
    yes, no = offers, frozenset[int]()
    reached, low, since, stall_s, answered, adopted = 0, FOREVER, 0, 0.0, FOREVER, FOREVER
    putting = active = left = False
    failure = ""
    for session in sessions.values():
        rank_status, reached = session.rank_status, max(reached, session.reached)
        if rank_status:
            reached, stall_s = max(reached, rank_status.position), max(stall_s, rank_status.stall_s)
            failure, admitted = failure or rank_status.failure, admitted | rank_status.admitted
        if session.end_marker:
            reached, failure = (
                max(reached, session.end_marker.key.step),
                failure or session.end_marker.failure,
            )
        if session.has_left:
            yes, left = frozenset(), True
            continue
        active = True
        own = rank_status.adopted if rank_status and session.link is not None else NO_REVISION
        adopted = min(adopted, own)
        if session.silent_ticks < TIMEOUTS.failover:
            answered = min(answered, own)
        if rank_status:
            yes, no, low = yes & rank_status.yes, no | rank_status.no, min(low, rank_status.low)
            since = max(since, rank_status.since)
            putting = putting or rank_status.phase is m.RankPhase.PUTTING
            left = left or rank_status.phase is m.RankPhase.OVERDUE
        else:
            yes, low, putting = frozenset(), 0, True
    missing = {rank: session for rank, session in sessions.items() if session.end_marker is None}
    disconnected = some_ranks({rank for rank, session in missing.items() if session.disconnected})
    gone = some_ranks({rank for rank, session in missing.items() if session.gone})
    return ProgressReport(
        reached=reached,
        low=low,
        yes=yes,
        no=no & offers,
        admitted=admitted & offers,
        answered=answered,
        adopted=adopted,
        since=since,
        ranks=RankSummary(putting, active, left, disconnected, gone, failure),
        stall_s=stall_s,
    )
