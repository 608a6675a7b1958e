"""Between a rank and its holders. It has a control link to each, and a bulk link to its primary."""

from enum import IntEnum
from typing import Annotated, TypeAlias

from msgspec import Meta, Struct
from msgspec.structs import replace

from tailrace.protocol.control.endings import NO_REASON, EndReason
from tailrace.protocol.control.jobs import MOST_STEPS
from tailrace.protocol.control.room_votes import RoomVotes
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state_machine import Message
from tailrace.protocol.wire.messages.bounds import (
    RankNumber,
    Step,
)
from tailrace.protocol.wire.messages.copies import (
    Key,
)
from tailrace.protocol.wire.tiles import Clause

LANES = 3
"""The most bulk links that a rank has. Those after the first carry only the tiles of higher priorities."""


class Attach(Message):
    """A rank's first message on a control link or a bulk link."""

    run: Leg
    epoch: int
    rank: RankNumber
    bulk: bool = False
    lane: Annotated[int, Meta(ge=0, lt=LANES)] = 0
    """Which of its bulk links it is. The worker answers with a `Beat` on each but the first."""


class Detach(Message):
    """The rank no longer needs this control link. It may not close it itself, so it asks the worker to."""

    epoch: int
    """The epoch in which it has other holders."""


class Ping(Message):
    """From the scheduler, by way of a sealed worker: is any rank in reach? The first to answer is echoed."""


class Route(Message):
    """The addresses of a rank's holders in an epoch, the primary first. None means that its run is over."""

    epoch: int
    holders: list[str] | None
    replaced: bool = False
    """Another run has taken the place of the rank's own."""
    schedulers: list[str] = []
    """As in `Placement`."""
    is_dismissal: bool = False
    """Whether the worker knows the rank's run, and that has ended or gone on without the rank."""


class Assignment(Message):
    """From the primary, after its `Route`: the rank's contract under a revision of the placement."""

    epoch: int
    revision: int
    clauses: list[Clause]
    small: bool = False
    """The run is so small that a default `put` may have its piece forwarded, and wait for that."""
    intake_s: float = 0.0
    """As in `Beat`, for the steps that come before the first."""
    block_bytes: tuple[float, float] = (0, 0)
    """What the rank's changing arrays have, and the most that those of any rank on its machine have."""
    is_unchanged: bool = False
    """The rank has said on this link that it has the same clauses already, so they are left out."""


class Complaint(Message):
    """To the standby: the rank does not hear its primary."""

    primary: str
    firm: bool = False
    """Whether congestion is ruled out, because the link has closed or the silence is too long."""
    is_witnessed: bool = False
    """Whether the rank has heard the standby during that silence. If not, that answers with a `Beat`.

    Only such a complaint counts against the primary. Any other may have waited in a link that was cut.
    """


class RankPhase(IntEnum):
    PUTTING = 0
    CLOSING = 1
    """It will put no more. Its end marker follows once it has handed over what it holds."""
    OVERDUE = 2
    """It has been closing for long enough. Open offers should go, or it would wait for another's vote."""


class StandingVote(Struct, frozen=True, array_like=True):
    """A yes to offers that have yet to be made, so that the rank need not hear of them one by one.

    It is for the steps from `start` up to `stop`, and for offers that give a step to all pipelines that ask
    for it. The primary casts it, and holds the rank's schedules back meanwhile. It ends with the next
    schedule that the rank is sent, even the same one again. So that lists all that it was cast for.
    """

    serial: int
    """The serial of the latest schedule that the rank has heard."""
    revision: int
    admitted_before: Step
    """The rank knows that it is to send all its coming steps before this one."""
    start: Step
    stop: Step


class RankStatus(Message):
    """A rank's whole state. `ProgressReport` explains the fields that the two have in common."""

    epoch: int
    position: Step
    low: Step
    yes: frozenset[int]
    no: frozenset[int]
    holding: frozenset[int]
    """The steps whose pieces it can still supply."""
    adopted: Annotated[int, Meta(ge=-1)]
    since: Step
    phase: RankPhase
    failure: EndReason = NO_REASON
    stall_s: float = 0.0
    admitted: frozenset[int] = frozenset()
    slots: Annotated[int, Meta(ge=1)] = MOST_STEPS
    room: RoomVotes | None = None
    """None if the rank declares no particles."""
    standing: StandingVote | None = None
    unsent_from: Step | None = None
    """None if it was still linked to a primary when this epoch came."""

    def is_news_after(self, told: "RankStatus") -> bool:
        """Whether this status is worth sending after `told`.

        A vote that drops out of the sets after its verdict does not count as a change.
        """
        if self.yes - told.yes or self.no - told.no or self.admitted - told.admitted:
            return True
        if told.standing and not self.standing:
            return True
        return any(
            getattr(self, name) != getattr(told, name)
            for name in ("position", "low", "adopted", "phase", "slots", "room")
        )

    def only_moves_on_from(self, told: "RankStatus") -> bool:
        """Whether the only news since `told` is that the rank has passed further steps."""
        if self.position == told.position:
            return False
        room = self.room
        if room and told.room and told.room.heard_before == told.room.measured_before == told.position:
            room = replace(room, measured_before=told.position, heard_before=told.position)
        return not replace(self, position=told.position, low=told.low, room=room).is_news_after(told)


class Proceed(Message):
    """From the primary: the readers of the rank's summaries are done, so its elements need wait no longer."""


class Replicate(Message):
    """Asks the primary to have its standby hold these too."""

    keys: list[Key]


class Replicated(Message):
    """Two workers hold these, or nobody needs them any more."""

    keys: list[Key]


AboutRanks: TypeAlias = (
    Attach | Detach | Ping | Route | Assignment | Complaint | RankStatus | Proceed | Replicate | Replicated
)
