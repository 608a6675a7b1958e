"""Every message that crosses the network, by the roles that exchange it."""

from enum import IntEnum
from typing import Annotated, TypeAlias

from msgspec import Meta, Struct

from tailrace.protocol import tasks
from tailrace.protocol.arrays import Block
from tailrace.protocol.jobs import FOREVER, Part, Read, ResultStatus, Steps
from tailrace.protocol.ledger import Ledger, Notice, Tally
from tailrace.protocol.machine import Message
from tailrace.protocol.placement import Head, Member, Placement
from tailrace.protocol.status import SchedulerStatistics

# Copies, from a rank to its primary or from one worker to another.


class Kind(IntEnum):
    PIECE = 0
    STAMP = 1
    """Rank 0's time for a step. It goes ahead of the piece, so that no task waits behind that."""
    FAREWELL = 2
    """A rank has closed, after `step` steps."""
    STATE = 3
    RESULT = 4


class Key(Struct, frozen=True, order=True, array_like=True, gc=False):
    kind: Kind
    step: int
    home: int
    lane: int = 0
    page: bool = False
    """The item holds several results, of which the last starts at `step`."""


class Record(Struct, frozen=True, array_like=True, gc=False):
    """An analysis' result for each step that it asks for from `start` up to `head.step`."""

    start: int
    head: Head
    status: ResultStatus | None
    """None if the steps were settled, but no copy is left that says how."""
    reason: str = ""
    time: float | None = None
    oldest: int = 0
    """Records before this step are no longer retained."""


class Copy(Message):
    """Payload: the piece, the state or the result's value."""

    key: Key
    parts: list[Part] = []
    time: float = 0.0
    record: Record | None = None


class Have(Message):
    keys: list[Key]


class Want(Message):
    keys: list[Key]


class Got(Message):
    """The sender holds these, or knows that nobody needs them any more."""

    keys: list[Key]


class Beat(Message):
    doubt: bool = False
    """From a worker that may have been replaced without knowing: ask the scheduler."""
    intake_s: float = 0.0
    """To a rank: how long this worker may take to receive a large piece."""


# A rank and the scheduler.


class Join(Message):
    instance: str
    cohort: str
    """The rank's latest run. Only ranks with the same past form a run together."""
    rank: int
    size: int
    blocks: dict[str, Block]
    buffer_bytes: int | None
    put_timeout_s: float
    suspect: str = ""
    """The address of a primary that has gone silent."""
    stalled: bool = False
    """It has been for `STALL_TICKS`."""


class Directions(Message):
    run: str
    epoch: int
    address: str


class Wait(Message):
    reason: str
    fatal: bool = False
    """The declarations are wrong, so waiting will not help."""

    @property
    def awaited(self) -> str:
        """The words that follow "waiting for"."""
        return f"a mistake to be mended: {self.reason}" if self.fatal else self.reason


# A rank and its primary.


class Attach(Message):
    run: str
    epoch: int
    rank: int
    machine: str


class Term(Struct, frozen=True, array_like=True):
    """What one analysis reads from one rank."""

    static_step: int
    steps: Steps
    reads: list[Read]


class Route(Message):
    """The rank's primary in an epoch, with its contract. No address: its run is over."""

    epoch: int
    address: str
    terms: list[Term] = []
    intake_s: float = 0.0
    """As in `Beat`, for the steps that come before the first."""


class Standing(Message):
    """A rank's whole state: see `Tally`. `holding` has the steps whose pieces it can still supply."""

    epoch: int
    position: int
    low: int
    yes: frozenset[int]
    no: frozenset[int]
    holding: frozenset[int]
    stall_s: float
    ready: bool
    """Every step from `position` on will be cut by the epoch's contract."""
    closing: bool
    """It will put no more. Its farewell follows once it has handed over what it holds."""
    impatient: bool
    """It has been closing for long enough. Open offers should go, or it would wait for another's vote."""


class Release(Message):
    """The rank needs these buffers back, so their second copy must move to the standby."""

    keys: list[Key]


class Released(Message):
    keys: list[Key]


# Workers among themselves. A link lives for one epoch.


class Hello(Message):
    epoch: int
    worker: int
    bulk: bool


class Routed(Message):
    """Payload: a `tasks.Value` for the receiver's executor."""

    lane: int
    step: int


class Saved(Message):
    """To the keeper: a home's state after the step is on two workers."""

    lane: int
    step: int
    home: int


class Ended(Message):
    """To the keeper: how a step came out. Payload: its value, if ok."""

    lane: int
    step: int
    status: ResultStatus
    reason: str = ""
    restart: bool = False
    """The carried state is lost too."""


class Turn(Message):
    """From the keeper: which state the next step starts from."""

    lane: int
    head: Head


# A worker and the scheduler.


class Enlist(Message):
    member: Member
    epoch: int
    leaving: bool


class Seal(Message):
    epoch: int


class Report(Message):
    """Answers `Seal`. The worker does nothing more under its old placement."""

    epoch: int
    placement: Placement
    ledger: Ledger
    heads: dict[int, Head]
    documents: list[str]
    suspects: list[str]
    deserted: bool
    """It hears none of its ranks."""


class Install(Message):
    placement: Placement
    ledger: Ledger
    documents: dict[str, bytes]
    """Those that the worker lacks."""


class Accuse(Message):
    epoch: int
    suspects: list[str]


class Fetch(Message):
    name: str


class Fetched(Message):
    """Payload: the document, or nothing if it is unknown."""

    name: str


# An analyst and the scheduler.


class Describe(Message):
    epoch: int | None = None
    """Of the placement that the asker has."""


class Overview(Message):
    placement: Placement | None
    """None if the asker has it, since it grows with the cluster."""
    open_run: str
    """The run that takes new jobs, if there is one."""
    waiting_for: str
    rejected: str
    """What is wrong with the declarations of the ranks that want to form a run."""


class Count(Message):
    pass


class Counted(Message):
    statistics: SchedulerStatistics


class Submit(Message):
    """Payload: the job's document. Sending it again does no harm."""

    job: int


class Cancel(Message):
    job: int


class Answer(Message):
    refusal: str = ""


# An analyst and a worker.


class Poll(Message):
    """Asks for an analysis' records from `step` on. A negative step counts back from the latest."""

    lane: int
    step: int
    offset: Annotated[int, Meta(ge=0)] = 0
    """How many bytes of the step's value the reader has, if that value comes in slices."""
    wait: bool = True
    """False asks for an answer at once, even one without news."""


class Records(Message):
    """Answers `Poll` as soon as there is a record, and after a heartbeat's time at the latest."""

    step: int
    """Where the reader stands, now that its step is resolved and the job's start is taken into account."""
    records: list[Record] = []
    sizes: list[int] = []
    """Of their values, which follow one another in the payload. A large value comes alone, and in slices."""
    oldest: int = 0
    ended: bool = False
    doubt: bool = False
    latest: int | None = None
    """The results before this step are written. None from a worker that cannot tell at the moment."""
    end: int = FOREVER
    """The step at which the results end, once that is known."""

    def is_news(self, asked: int) -> bool:
        return bool(self.records) or self.ended or self.step != asked or self.oldest > self.step >= 0


class Probe(Message):
    pass


class Vitals(Message):
    running: bool
    ledger: Ledger
    stall_s: float
    received_bytes: int
    memory_bytes: int
    cpu_s: float


class Died(Message):
    """From a worker's shell, before it reports an executor's link closed."""

    step: int | None
    cause: str
    final: bool
    """The step overran its deadline, so it gets no second try."""


Wire: TypeAlias = (
    Copy | Have | Want | Got | Beat
    | Join | Directions | Wait
    | Attach | Route | Standing | Notice | Release | Released
    | Hello | Routed | Saved | Ended | Turn | Ledger | Tally
    | Enlist | Seal | Report | Install | Accuse | Fetch | Fetched
    | Describe | Overview | Count | Counted | Submit | Cancel | Answer
    | Poll | Records | Probe | Vitals
    | tasks.Input | tasks.Output
)  # fmt: skip
