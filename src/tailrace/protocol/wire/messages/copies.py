"""Copies, from a rank to its primary or from one worker to another."""

from enum import IntEnum
from typing import TypeAlias

from msgspec import Struct

from tailrace.protocol.arrays import particles
from tailrace.protocol.arrays.shifts import Shift
from tailrace.protocol.arrays.summaries import SummarySpec
from tailrace.protocol.control.endings import NO_REASON, EndReason
from tailrace.protocol.control.jobs import Part, ResultStatus, Rise
from tailrace.protocol.control.placement import Watermark
from tailrace.protocol.control.room_votes import Refusal
from tailrace.protocol.control.steering import Numbers
from tailrace.protocol.state_machine import Message


class Kind(IntEnum):
    PIECE = 0
    TIMESTAMP = 1
    """Rank 0's time for a step. It goes ahead of the piece, so that no task waits behind that."""
    END_MARKER = 2
    """A rank has closed, after `step` steps."""
    STATE = 3
    RESULT = 4
    DEATH = 5
    """A rank is known to be dead, or was given up."""
    PROGRAM = 6
    """A fragment of a large program, whose number is `step`."""
    SHARD = 7
    """A partition's part of a captured array, for one step."""
    EMPTY = 8
    """A rank has put an admitted step for which it has nothing to send."""


class Key(Struct, frozen=True, order=True, array_like=True, gc=False):
    kind: Kind
    step: int
    partition: int
    pipeline: int = 0
    page: bool = False
    """The item holds several results, of which the last starts at `step`."""
    readers: tuple[int, ...] = ()
    """For a tile of a piece: the pipelines that read it."""
    particle_tile: int = 0
    """For a tile of particles: 1 more than its number. After a `Split`, its readers may be another's too."""


class Record(Struct, frozen=True, array_like=True, gc=False):
    """An analysis' result for each step that it asks for from `start` up to `watermark.step`."""

    start: int
    watermark: Watermark
    status: ResultStatus | None
    """None if the steps were settled, but no copy is left that says how."""
    reason: str = ""
    time: float | None = None
    oldest: int = 0
    """Records before this step are no longer retained."""
    numbers: Numbers | None = None
    """The value, if it steers the simulation."""
    recorded: int = 0
    """A recorder has the results before this step on disk."""
    shift: Shift = ()


class ItemCopy(Message):
    """One item on its way. The kinds of item that need more than a key and a payload have a subclass."""

    key: Key


class TileCopy(ItemCopy):
    """Payload: a tile of a piece."""

    parts: list[Part]
    tile: int
    """Tells the tiles of one piece apart."""
    counts: list[int]
    """For each of the tile's readers: how many of the piece's tiles it reads."""

    @property
    def is_summary(self) -> bool:
        """Whether it has only summaries, which are tiny and must not wait behind elements."""
        return bool(self.parts) and all(type(part.summary) is SummarySpec for part in self.parts)

    @property
    def particle_bytes(self) -> int:
        return sum(part.column.size_bytes(part.rows) for part in self.parts if part.column)

    @property
    def excess_bytes(self) -> int:
        """Its size if it has more particles than its offer grants, and otherwise 0."""
        is_excess = self.key.particle_tile and any(part.rows > particles.GRANTED_ROWS for part in self.parts)
        return self.particle_bytes if is_excess else 0


class TimestampCopy(ItemCopy):
    time: float
    checkpoints: tuple[int, ...] = ()
    """The last two steps up to this one that were put as checkpoints."""
    shift: Shift = ()
    is_irregular: bool = False
    """Whether the step is the one of `Clock.irregular_step`."""
    rise: Rise | None = None


class EndMarkerCopy(ItemCopy):
    failure: EndReason = NO_REASON
    """The error that made the rank close."""
    refusals: tuple[Refusal, ...] = ()
    """The rank's latest ones, which go on counting after it has left."""
    rise: Rise | None = None
    """The first rank's last. It may have begun after the last step that had a timestamp."""


class ResultCopy(ItemCopy):
    """Payload: the result's value, or a page of results."""

    record: Record


class ShardCopy(ItemCopy):
    """Payload: the parts, end to end."""

    parts: list[Part]
    time: float
    shift: Shift = ()


AnyCopy: TypeAlias = ItemCopy | TileCopy | TimestampCopy | EndMarkerCopy | ResultCopy | ShardCopy


class Have(Message):
    """The sender holds these items. The receiver answers with `Want` or `Got`."""

    keys: list[Key]
    is_leftover: bool = False
    """From a rank's former primary: these need no second copy on the workers, as the rank should have one."""
    excess: list[tuple[Key, int]] = []
    """From a rank: further tiles, with their `excess_bytes`. They are answered only once there is room."""
    granted: list[tuple[Key, int]] = []
    """Likewise, the tiles that have had room before, and keep it. Another `Have` offers them."""


class Want(Message):
    """Asks for a `ItemCopy` of each of these items."""

    keys: list[Key]


class Lack(Message):
    """Answers `Want`: the sender has dropped these since it offered them."""

    keys: list[Key]


class Split(Message):
    """Answers `Have`: only some readers of this tile of particles have room for it.

    The rank offers it again as two tiles, one for these readers and one for the rest.
    """

    key: Key
    readers: list[int]


class NoRoom(Message):
    """Answers `Have`: this tile of particles will never have room. The rank sends the reason in its place."""

    key: Key
    reason: str
    suspended: list[int] = []
    """Those of its readers that are suspended, or whose room is held by pipelines that are."""


class Got(Message):
    """The sender holds these, or knows that nobody needs them any more."""

    keys: list[Key]


class Beat(Message):
    """A heartbeat."""

    stale: bool = False
    """From a worker that may have been replaced without knowing it, to a rank that should find out."""
    intake_s: float = 0.0
    """To a rank: how long this worker may take to receive a large piece."""
    is_halted: bool = False
    """To a rank: this worker is out of touch with the scheduler or a peer, so its steps may go no further."""
    sent_at: int | None = None
    """To a peer: the sender's tick."""
    echo: int | None = None
    """To a peer: its own latest `sent_at`, plus the ticks since that came. The rest is the round trip."""
    shared_s: float = 0.0
    """To a peer: the time by the clock on which workers agree for their lulls (`worker/ingest/budget.py`)."""
    holds_gil: bool = False
    """From a rank: its solver does, so it could dial again only in a later put. The shell fills it in."""


AboutCopies: TypeAlias = AnyCopy | Have | Want | Lack | Split | NoRoom | Got | Beat
