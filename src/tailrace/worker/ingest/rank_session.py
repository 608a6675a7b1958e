"""What a primary knows of each of its ranks, and the progress report that it makes of that."""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from functools import reduce
from math import inf

from msgspec.structs import replace

from tailrace.protocol.control import endings, room_votes
from tailrace.protocol.control.endings import NO_REASON
from tailrace.protocol.control.jobs import FOREVER, MOST_STEPS
from tailrace.protocol.control.placement import Pipeline
from tailrace.protocol.control.progress_report import (
    NO_REVISION,
    ContractSummary,
    ProgressReport,
    RankSummary,
    Votes,
    some_ranks,
)
from tailrace.protocol.control.room_votes import NOT_OFFERED, RoomVotes
from tailrace.protocol.control.run_state import Offer, RunState, Schedule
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
    delivered_at: float = -inf
    """The tick on which a copy last came on one of its bulk links."""
    disconnected: bool = False
    """Whether the rank has no control link here, and its machine has closed one."""
    was_cut_off: bool = False
    """Whether its machine had stopped answering before that, so that its last words may be lost."""
    dead_ticks: int = 0
    """For how many ticks the rank has been disconnected, with no control link to another worker either."""
    status: m.RankStatus | None = None
    """The rank's latest status in this epoch."""
    adoption: tuple[Link, int] | None = None
    """The link on which that came, and the revision whose contract it names."""
    end_marker: m.EndMarkerCopy | None = None
    gone: bool = False
    """The run is being ended without it, so whatever it brings now comes too late."""
    reached: int = 0
    """The number of steps that the rank must have put, judging by its copies here.

    This is known even after a new epoch or the rank's death.
    """
    proven_votes: frozenset[int] = frozenset()
    """The open offers that its replicated copies show it to have voted for. They count if it cannot speak."""
    unheard_from: int = FOREVER
    """The first step for which the rank needs a later schedule than it has been sent."""
    told_serial: int = -1
    """That of the latest schedule of this epoch that the rank has been sent."""
    is_told_twice: bool = False
    cast: frozenset[int] = frozenset()
    """The offers that its standing vote has been cast for, and that its own statuses have yet to name."""
    held_since: int | None = None
    """The tick since which its standing vote has kept a schedule from it."""
    to_replicate: set[m.Key] = field(default_factory=set)
    received: list[m.Key] = field(default_factory=list)
    """The copies that are yet to be confirmed. Their `Got` goes with the next message, to save a wake-up."""
    is_got_put_off: bool = False
    """Whether a heartbeat has gone without that `Got`."""

    def in_next_epoch(self) -> "RankSession":
        """The counts go on, or epochs in quick succession would hide a dead rank or link for good."""
        return RankSession(
            silent_ticks=self.silent_ticks, unmatched_beats=self.unmatched_beats, dead_ticks=self.dead_ticks
        )

    @property
    def has_left(self) -> bool:
        return self.end_marker is not None or self.gone

    @property
    def standing(self) -> m.StandingVote | None:
        """Its standing vote, unless a later schedule has ended that."""
        vote = self.status and self.status.standing
        return vote if vote and vote.serial == self.told_serial and not self.is_told_twice else None

    @property
    def low(self) -> int:
        """As in its status. A rank with a standing vote sends none while it puts steps that it knows of."""
        assert self.status
        vote = self.status.standing
        return max(self.status.low, min(self.reached, vote.admitted_before) if vote else 0)

    def take(self, status: m.RankStatus) -> None:
        """A status may have crossed the schedule that tells of the votes cast in the rank's name."""
        self.cast -= status.yes
        self.status = replace(status, yes=status.yes | self.cast) if self.cast else status
        if vote := self.standing:  # If no offers come, it must hear so before it copies those steps.
            self.unheard_from = min(self.unheard_from, vote.start)

    def cast_standing_vote(self, offers: Sequence[Offer], revision: int) -> bool:
        """Votes for these new offers if the standing vote covers them all. Returns whether it does."""
        if (vote := self.standing) is None or vote.revision != revision or self.link is None:
            return False
        if offers:
            if not vote.start <= offers[0].step <= offers[-1].step < vote.stop:
                return False
            assert self.status
            ids = frozenset(offer.id for offer in offers)
            self.cast, self.status = self.cast | ids, replace(self.status, yes=self.status.yes | ids)
        self.unheard_from = min(self.unheard_from, vote.admitted_before)
        return True

    @property
    def is_bulk_silent(self) -> bool:
        """It goes by the rank's own clock, which stands still while a solver holds the GIL."""
        return max(self.unmatched_beats.values()) * TIMEOUTS.beat >= TIMEOUTS.stall - TIMEOUTS.suspect

    @property
    def is_silent(self) -> bool:
        return self.silent_ticks >= TIMEOUTS.suspect or self.is_bulk_silent

    def is_delivering(self, ticks: int) -> bool:
        return ticks - self.delivered_at < TIMEOUTS.failover and self.silent_ticks < TIMEOUTS.uneasy

    @property
    def room_votes(self) -> RoomVotes:
        """A rank that has left holds no verdict up. What it has neither refused nor delivered is lost."""
        if self.end_marker:
            return RoomVotes(refusals=self.end_marker.refusals)
        if self.status is None:
            return RoomVotes() if self.gone else RoomVotes(NOT_OFFERED, 0)
        votes = self.status.room or RoomVotes()
        return RoomVotes(refusals=votes.refusals) if self.gone else votes

    def may_put_off_got(self, schedule: Schedule) -> bool:
        """Whether the rank waits for no `Got`. One heartbeat then goes alone, which wakes no Python there."""
        status = self.status
        if self.held_since is not None:
            return True
        if not (status and self.received) or self.is_got_put_off or status.phase is not m.RankPhase.PUTTING:
            return False
        has_voted = all(offer.id in status.yes for offer in schedule.offers)
        return has_voted and all(key.step >= 0 and not key.particle_tile for key in self.received)

    def cannot_supply(self, step: int) -> bool:
        status = self.status
        return self.has_left or bool(status and 0 <= step < status.position and step not in status.holding)


def is_news(sessions: dict[int, RankSession], before: m.RankStatus | None, status: m.RankStatus) -> bool:
    """Whether a rank's new status calls for a progress report now, and not on the next tick.

    Of a worker's ranks, only the first to put a step, and the last to adopt a contract, to vote for a step
    or to measure one, bring such news.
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
    if status.room and before.room and status.room.adds_to(before.room):
        known_before = min(session.room_votes.measured_before for session in sessions.values())
        with_room = before.room.waiting - status.room.waiting
        if known_before > min([before.room.measured_before, *(step for step, _ in with_room)]):
            return True
    unopposed = status.yes - before.yes
    for other in others():
        if not (unopposed := unopposed & other.yes):
            break
    return bool(unopposed)


def routine_offers(before: Schedule, after: Schedule, pipelines: Sequence[Pipeline]) -> list[Offer] | None:
    """The new offers, if a rank with a standing vote need not hear of the change. Otherwise it is None.

    That is so if steps have only been offered to all that ask for them, admitted, reached and committed.
    """
    if after.declined or after.stalled or after.provisional or after.preparing or after.aborted:
        return None
    if (before.epoch, before.unknown_before) != (after.epoch, after.unknown_before):
        return None
    known, still_open = set(before.offers), set(after.offers)
    if any(offer.step not in after.admitted for offer in known - still_open):
        return None
    offers, start = [offer for offer in after.offers if offer not in known], before.after_promised
    if [offer for offer in offers if offer.gives_way or offer.step < start]:
        return None
    for step in {offer.step for offer in offers}:
        readers = {reader for offer in offers if offer.step == step for reader in offer.readers}
        if readers != {pipeline.id for pipeline in pipelines if step in pipeline.steps}:
            return None
    return offers


def _count_room_votes(sessions: Mapping[int, RankSession], run_state: RunState) -> RoomVotes:
    with_a_say = (own for own in sessions.values() if own.status is None or own.status.room or own.end_marker)
    votes, schedule = room_votes.merged(session.room_votes for session in with_a_say), run_state.schedule
    listed = (
        refusal
        for refusal in votes.refusals
        if refusal.step in schedule.admitted or not schedule.is_past(refusal.step)
    )
    return replace(votes, refusals=tuple(listed))


def count_votes(
    sessions: Mapping[int, RankSession], run_state: RunState, admitted: frozenset[int]
) -> ProgressReport:
    """Merges the ranks' statuses into this worker's progress report.

    A worker without ranks votes too, so that every worker knows of each step that may be admitted. `admitted`
    has the steps that the worker itself knows an earlier scheduler to have admitted.
    """
    offers = frozenset(offer.id for offer in run_state.schedule.offers)
    known = [session.status for session in sessions.values() if session.status]
    markers = [session.end_marker for session in sessions.values() if session.end_marker]
    active = [session for session in sessions.values() if not session.has_left]
    voters = [session.status for session in active if session.status]
    mute = [session for session in sessions.values() if session.status is None or session.has_left]
    is_any_unheard = len(voters) < len(active)

    # Most ranks say the same, so each set below has only a few members.
    yes = offers.intersection(*{status.yes for status in voters}, *{session.proven_votes for session in mute})
    no = frozenset[int]().union(*{status.no for status in voters})
    admitted = admitted.union(*{status.admitted for status in known})
    admitted = admitted.intersection(offer.step for offer in run_state.schedule.offers)
    positions = {session.reached for session in sessions.values()} | {status.position for status in known}
    unsent_from = {own.status.unsent_from if own.status else None for own in sessions.values()}
    phases = {status.phase for status in voters}
    adoptions = {
        (
            session.status.adopted if session.status and session.link is not None else NO_REVISION,
            session.silent_ticks,
        )
        for session in active
    }
    adopted = min((revision for revision, _ in adoptions), default=FOREVER)
    answered = min((revision for revision, ticks in adoptions if ticks < TIMEOUTS.failover), default=FOREVER)
    failures = [
        told.failure
        for session in sessions.values()
        for told in (session.status, session.end_marker)
        if told and told.failure
    ]

    missing = {rank: session for rank, session in sessions.items() if session.end_marker is None}
    disconnected = {rank for rank, session in missing.items() if session.disconnected}
    slots = min({session.status.slots for session in missing.values() if session.status}, default=MOST_STEPS)
    return ProgressReport(
        reached=max([0, *positions, *(marker.key.step for marker in markers)]),
        low=0 if is_any_unheard else min([FOREVER, *{session.low for session in active if session.status}]),
        votes=Votes(yes, no & offers, admitted),
        room=_count_room_votes(sessions, run_state),
        contracts=ContractSummary(
            answered, adopted, max({status.since for status in voters}, default=0), slots
        ),
        ranks=RankSummary(
            is_any_unheard or m.RankPhase.PUTTING in phases,
            bool(active),
            len(active) < len(sessions) or m.RankPhase.OVERDUE in phases,
            some_ranks(disconnected),
            some_ranks({rank for rank, session in missing.items() if session.gone}),
            reduce(endings.graver, failures, NO_REASON),
            any(not sessions[rank].was_cut_off for rank in disconnected),
        ),
        stall_s=max([0.0, *{status.stall_s for status in known}]),
        unsent_from=max([0, *(FOREVER if step is None else step for step in unsent_from)]),
    )
