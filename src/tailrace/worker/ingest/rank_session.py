"""What a primary knows of each of its ranks, and the progress report that it makes of that."""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field

from tailrace.protocol.control import endings
from tailrace.protocol.control.jobs import FOREVER, MOST_STEPS
from tailrace.protocol.control.progress_report import (
    NO_REVISION,
    ContractSummary,
    ProgressReport,
    RankSummary,
    Votes,
    some_ranks,
)
from tailrace.protocol.control.run_state import RunState
from tailrace.protocol.state_machine import Link
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import messages as m


@dataclass(slots=True)
class RankSession:
    link: Link | None = None
    """The control link on which the rank has its assignment."""
    silent_ticks: int = 0
    unmatched_beats: dict[int, int] = field(default_factory=lambda: {0: 0})
    """By lane: the heartbeats that have come on its control link since anything came on that bulk link."""
    disconnected: bool = False
    """Whether the rank has no control link here, and its machine has closed one."""
    was_cut_off: bool = False
    """Whether its machine had stopped answering before that, so that its last words may be lost."""
    dead_ticks: int = 0
    """For how many ticks the rank has been disconnected, with no control link to another worker either."""
    status: m.RankStatus | None = None
    """The rank's latest status in this epoch."""
    end_marker: m.EndMarkerCopy | None = None
    gone: bool = False
    """The run is being ended without it, so whatever it brings now comes too late."""
    reached: int = 0
    """The number of steps that the rank must have put, judging by its copies here.

    This is known even after a new epoch or the rank's death.
    """
    proven_votes: frozenset[int] = frozenset()
    """The open offers that its replicated copies show it to have voted for. They count if it cannot speak."""
    to_replicate: set[m.Key] = field(default_factory=set)
    received: list[m.Key] = field(default_factory=list)
    """The copies that are yet to be confirmed. Their `Got` goes with the next message, to save a wake-up."""

    def in_next_epoch(self) -> "RankSession":
        """The counts go on, or epochs in quick succession would hide a dead rank or link for good."""
        return RankSession(
            silent_ticks=self.silent_ticks, unmatched_beats=self.unmatched_beats, dead_ticks=self.dead_ticks
        )

    @property
    def has_left(self) -> bool:
        return self.end_marker is not None or self.gone

    @property
    def is_bulk_silent(self) -> bool:
        """It goes by the rank's own clock, which stands still while a solver holds the GIL."""
        return max(self.unmatched_beats.values()) * TIMEOUTS.beat >= TIMEOUTS.stall - TIMEOUTS.suspect

    def cannot_supply(self, step: int) -> bool:
        status = self.status
        return self.has_left or bool(status and 0 <= step < status.position and step not in status.holding)


def is_news(sessions: dict[int, RankSession], before: m.RankStatus | None, status: m.RankStatus) -> bool:
    """Whether a rank's new status calls for a progress report now, and not on the next tick.

    Of a worker's ranks, only the first to put a step, and the last to adopt a contract or to vote for a step,
    bring such news.
    """

    def others() -> Iterator[m.RankStatus]:
        """Ranks tend to report in their order, so one that has yet to is found soonest from the end."""
        statuses = (session.status for session in reversed(sessions.values()))
        return (other for other in statuses if other and other is not status)

    if status.phase is not m.RankPhase.PUTTING or status.no.difference(before.no if before else ()):
        return True
    if before is None:
        return all(session.status or session.has_left for session in reversed(sessions.values()))
    if status.adopted != before.adopted and all(other.adopted >= status.adopted for other in others()):
        return True
    if status.position > before.position and all(other.position < status.position for other in others()):
        return True
    return any(all(offer in other.yes for other in others()) for offer in status.yes - before.yes)


def count_votes(
    sessions: Mapping[int, RankSession], run_state: RunState, admitted: frozenset[int]
) -> ProgressReport:
    """Merges the ranks' statuses into this worker's progress report.

    A worker without ranks votes too, so that every worker knows of each step that may be admitted. `admitted`
    has the steps that the worker itself knows an earlier scheduler to have admitted.
    """
    offers = frozenset(offer.id for offer in run_state.schedule.offers)
    yes, no = offers, frozenset[int]()
    reached, low, since, stall_s, answered, adopted = 0, FOREVER, 0, 0.0, FOREVER, FOREVER
    putting = active = left = False
    failure = ""
    for session in sessions.values():
        status, reached = session.status, max(reached, session.reached)
        if status:
            reached, stall_s = max(reached, status.position), max(stall_s, status.stall_s)
            failure, admitted = endings.graver(failure, status.failure), admitted | status.admitted
        if session.end_marker:
            reached = max(reached, session.end_marker.key.step)
            failure = endings.graver(failure, session.end_marker.failure)
        if session.has_left:
            yes, left = yes & session.proven_votes, True
            continue
        active = True
        own = status.adopted if status and session.link is not None else NO_REVISION
        adopted = min(adopted, own)
        if session.silent_ticks < TIMEOUTS.failover:
            answered = min(answered, own)
        if status:
            yes, no, low = yes & status.yes, no | status.no, min(low, status.low)
            since = max(since, status.since)
            putting = putting or status.phase is m.RankPhase.PUTTING
            left = left or status.phase is m.RankPhase.OVERDUE
        else:
            yes, low, putting = yes & session.proven_votes, 0, True
    missing = {rank: session for rank, session in sessions.items() if session.end_marker is None}
    disconnected = some_ranks({rank for rank, session in missing.items() if session.disconnected})
    gone = some_ranks({rank for rank, session in missing.items() if session.gone})
    crashed = any(session.disconnected and not session.was_cut_off for session in missing.values())
    admitted = admitted.intersection(offer.step for offer in run_state.schedule.offers)
    slots = (session.status.slots for session in missing.values() if session.status)
    return ProgressReport(
        reached=reached,
        low=low,
        votes=Votes(yes, no & offers, admitted),
        contracts=ContractSummary(answered, adopted, since, min(slots, default=MOST_STEPS)),
        ranks=RankSummary(putting, active, left, disconnected, gone, failure, crashed),
        stall_s=stall_s,
    )
