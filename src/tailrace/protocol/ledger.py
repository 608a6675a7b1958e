"""The state of a run as it goes down the relay tree, and the workers' answer as it comes up.

Both are whole snapshots of bounded size, so the latest one makes up for any that were lost.
"""

from typing import TypeAlias

from msgspec import Struct, field

from tailrace.protocol.jobs import FOREVER
from tailrace.protocol.machine import Message
from tailrace.protocol.placement import Head, Lane

LATE_OFFER = "late offer: a rank reached the step before it had reserved a buffer for it"
UNKNOWN = "unknown"
"""In place of a reason: all who knew the verdicts are gone."""

Skip: TypeAlias = tuple[int, int, str]
"""The reason for whichever steps were skipped from a start to a stop."""


class Track(Struct, frozen=True, array_like=True):
    """A running analysis: the step where it began, and how far it has committed."""

    first: int
    head: Head


class Notice(Message):
    """The ledger as far as ranks need it. A step before `reached` that is not listed is skipped."""

    epoch: int = 0
    serial: int = 0
    reached: int = 0
    """How many steps the fastest rank has put."""
    offers: list[int] = []
    admitted: list[int] = []
    """Each stays here until every rank has heard, and no analysis needs it."""
    live: list[int] = []
    """The admitted steps whose pieces are still needed, lags included."""
    aborted: str = ""
    unknown_before: int = 0
    """All who knew the verdicts before this step are gone, so an unlisted one may have been admitted."""

    @property
    def version(self) -> tuple[int, int]:
        return (self.epoch, self.serial)

    @property
    def decided(self) -> int:
        """Every step before this one has its verdict."""
        step = self.reached
        while step in self.admitted:
            step += 1
        return min([step, *self.offers])

    def is_spent(self, step: int) -> bool:
        """True once nobody will ever read the step's pieces."""
        return step < self.reached and step not in self.live and step not in self.offers


class Ledger(Message):
    notice: Notice = field(default_factory=Notice)
    tracks: dict[int, Track] = {}
    skips: list[Skip] = []
    accepted: int = 0
    """How many steps before `reached` were admitted."""
    skipped: int = 0
    end: int = FOREVER
    """Known as soon as no rank will put any more, so that the last steps are not kept for a later one."""
    vacated: bool = False
    """Every rank has left too, so another run may take this one's place."""
    complete: bool = False
    """Every copy that still exists is in its place, so a missing one is lost."""
    contested: bool = False
    """Another simulation is ready to run, so a silent rank is no longer waited for."""
    lingering: bool = False
    """As in the tally: a rank that has not come to its primary may only be paused."""

    def why_skipped(self, step: int) -> tuple[str, int]:
        """The reason, and the step up to which it holds."""
        for start, stop, reason in self.skips:
            if step < stop:
                return (reason, stop) if start <= step else (LATE_OFFER, start)
        return LATE_OFFER, FOREVER

    def end_of(self, lane: Lane) -> int:
        return lane.span[1] if lane.span else min(self.end, lane.steps.stop)


class Tally(Message):
    """What a subtree of workers knows of its ranks and analyses. The default stands for nothing."""

    epoch: int = 0
    serial: int = 0
    """Of the sender's ledger, which shows the scheduler that it is being heard."""
    reached: int = 0
    low: int = FOREVER
    """Every rank has put the steps before this one, and has heard their verdicts."""
    yes: frozenset[int] | None = None
    """The offers that every rank voted for. None where there is no rank."""
    no: frozenset[int] = frozenset()
    present: bool = True
    """Each rank has either taken up this epoch's contract or left."""
    lingering: bool = False
    """Some rank is still connected to a former primary, and has yet to read that it must move."""
    putting: bool = False
    active: bool = False
    """Some rank has yet to leave, though it may be closing."""
    left: bool = False
    """Some rank has left, or is impatient to, so no more steps are admitted."""
    gone: frozenset[int] = frozenset()
    """Some of the ranks that left without closing."""
    heads: dict[int, Head] = {}
    loading: frozenset[int] = frozenset()
    broken: dict[int, str] = {}
    """Lanes whose program does not load."""
    settled: bool = True
    """All that had to move in this epoch has moved."""
    stall_s: float = 0.0
    severed: bool = False
    """Some rank's link has closed, and the run ends unless it is soon back or moved."""

    def merge(self, other: "Tally") -> "Tally":
        if self.yes is None or other.yes is None:
            yes = other.yes if self.yes is None else self.yes
        else:
            yes = self.yes & other.yes
        return Tally(
            epoch=self.epoch,
            serial=self.serial,
            reached=max(self.reached, other.reached),
            low=min(self.low, other.low),
            yes=yes,
            no=self.no | other.no,
            present=self.present and other.present,
            lingering=self.lingering or other.lingering,
            putting=self.putting or other.putting,
            active=self.active or other.active,
            left=self.left or other.left,
            gone=frozenset(sorted(self.gone | other.gone)[:8]),
            heads=self.heads | other.heads,
            loading=self.loading | other.loading,
            broken=self.broken | other.broken,
            settled=self.settled and other.settled,
            stall_s=max(self.stall_s, other.stall_s),
            severed=self.severed or other.severed,
        )

    def adds_to(self, sent: "Tally") -> bool:
        """Whether this is worth a message of its own. Smaller news waits for the next heartbeat."""
        new_votes: frozenset[int] = (self.yes or frozenset()) - (sent.yes or frozenset()) or self.no - sent.no
        return bool(new_votes) or self._news() != sent._news()

    def _news(self) -> tuple[object, ...]:
        ranks = (self.reached, self.present, self.putting, self.active, self.left, self.gone, self.severed)
        return (*ranks, self.heads, self.loading, self.broken, self.settled)
