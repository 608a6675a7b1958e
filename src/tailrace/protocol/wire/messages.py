"""Every message that crosses the network, by the roles that exchange it."""

from enum import IntEnum
from typing import Annotated, TypeAlias

from msgspec import Meta, Struct
from msgspec.structs import replace

from tailrace.protocol.arrays.declaration import Block
from tailrace.protocol.control.jobs import FOREVER, Part, ResultStatus, Timestamp
from tailrace.protocol.control.placement import Campaign, JobEntry, Member, Placement, Watermark
from tailrace.protocol.control.progress_report import ProgressReport
from tailrace.protocol.control.run_state import RunState, Schedule
from tailrace.protocol.control.status import SchedulerStatistics, Silence
from tailrace.protocol.control.steering import Numbers
from tailrace.protocol.state_machine import Message
from tailrace.protocol.wire import campaign_messages, tasks
from tailrace.protocol.wire.blobs import BlobId
from tailrace.protocol.wire.places import Place
from tailrace.protocol.wire.tiles import Term

MAX_RANKS = 1 << 20
MAX_STEP = 1 << 60
SIMULATION_VARIABLE = "TAILRACE_SIMULATION"
"""The environment variable with which a user sets `Join.simulation`."""

Step: TypeAlias = Annotated[int, Meta(ge=0, le=MAX_STEP)]
RankNumber: TypeAlias = Annotated[int, Meta(ge=0, lt=MAX_RANKS)]
JobId: TypeAlias = Annotated[int, Meta(gt=0, le=1 << 61)]

# Copies, from a rank to its primary or from one worker to another.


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


class Copy(Message):
    """One item on its way. The kinds of item that need more than a key and a payload have a subclass."""

    key: Key


class TileCopy(Copy):
    """Payload: a tile of a piece."""

    parts: list[Part]
    tile: int
    """Tells the tiles of one piece apart."""
    counts: list[int]
    """For each of the tile's readers: how many of the piece's tiles it reads."""

    @property
    def is_summary(self) -> bool:
        """Whether it has only summaries, which are tiny and must not wait behind elements."""
        return bool(self.parts) and all(part.summary for part in self.parts)


class TimestampCopy(Copy):
    time: float
    checkpoints: tuple[int, ...] = ()
    """The last two steps up to this one that were put as checkpoints."""


class EndMarkerCopy(Copy):
    failure: str = ""
    """The error that made the rank close."""


class StateCopy(Copy):
    """Payload: a partition's carried state."""

    blobs: list[BlobId] = []
    """Its blobs, which are part of the item."""


class ResultCopy(Copy):
    """Payload: the result's value, or a page of results."""

    record: Record


class ShardCopy(Copy):
    """Payload: the parts, end to end."""

    parts: list[Part]
    time: float


AnyCopy: TypeAlias = Copy | TileCopy | TimestampCopy | EndMarkerCopy | StateCopy | ResultCopy | ShardCopy


class Have(Message):
    """The sender holds these items. The receiver answers with `Want` or `Got`."""

    keys: list[Key]
    is_spare: bool = False
    """From a rank's former primary: these need no second copy on the workers, as the rank should have one."""


class Want(Message):
    """Asks for a `Copy` of each of these items."""

    keys: list[Key]


class Lack(Message):
    """Answers `Want`: the sender has dropped these since it offered them."""

    keys: list[Key]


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


# A rank and the scheduler.


class Join(Message):
    instance: str
    cohort: str
    """The rank's latest run. Only ranks that come from the same run form a new one together."""
    rank: RankNumber
    size: Annotated[int, Meta(gt=0, le=MAX_RANKS)]
    blocks: dict[str, Block | list[Block]]
    buffer_bytes: int | None
    put_timeout_s: float
    machine: str = ""
    first_step: Step = 0
    unreachable: str = ""
    """The address of a primary that the rank has not heard for a long time."""
    hears_holder: bool = False
    """A worker of its latest run still answers it, though that worker may have lost its scheduler."""
    simulation: str = ""
    """Only ranks with the same name form a run together."""
    epoch: int = 0
    """The epoch of its latest assignment in that run."""
    place: Place = Place()


class Directions(Message):
    """Answers `Join`: the rank's run, and the workers that it should connect to."""

    run: str
    epoch: int
    holders: list[str]
    """The addresses of the rank's primary and of its standby."""


class Wait(Message):
    """From the scheduler: why a rank or a worker cannot be taken on yet."""

    reason: str
    fatal: bool = False
    """Whether the cause is a mistake, such as clashing declarations, so that waiting will not help."""

    @property
    def awaited(self) -> str:
        """The words that follow "waiting for"."""
        return f"a mistake to be mended: {self.reason}" if self.fatal else self.reason


# A rank and its holders. It has a control link to each, and a bulk link to its primary for pieces.


class Attach(Message):
    """A rank's first message on a control link or a bulk link."""

    run: str
    epoch: int
    rank: RankNumber
    bulk: bool = False


class Detach(Message):
    """The rank no longer needs this control link. It may not close it itself, so it asks the worker to."""

    epoch: int
    """The epoch in which it has other holders."""


class Ping(Message):
    """From a worker that tells the rank of a new epoch only once the rank has sent this back."""


class Route(Message):
    """The addresses of a rank's holders in an epoch, the primary first. None means that its run is over."""

    epoch: int
    holders: list[str] | None
    replaced: bool = False
    """Another run has taken the place of the rank's own."""


class Assignment(Message):
    """From the primary, after its `Route`: the rank's contract under a revision of the placement."""

    epoch: int
    revision: int
    terms: list[Term]
    small: bool = False
    """The run is so small that a default `put` may have its piece forwarded, and wait for that."""
    intake_s: float = 0.0
    """As in `Beat`, for the steps that come before the first."""


class Complaint(Message):
    """To the standby, which answers with a `Beat`: the rank does not hear its primary."""

    primary: str
    firm: bool
    """Whether congestion is ruled out, because the link has closed or the silence is too long."""


class RankPhase(IntEnum):
    PUTTING = 0
    CLOSING = 1
    """It will put no more. Its end marker follows once it has handed over what it holds."""
    OVERDUE = 2
    """It has been closing for long enough. Open offers should go, or it would wait for another's vote."""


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
    failure: str = ""
    stall_s: float = 0.0
    admitted: frozenset[int] = frozenset()
    in_slots: frozenset[int] = frozenset()
    released: frozenset[int] = frozenset()
    last_withdrawal: tuple[int, int] = (0, 0)

    def is_news_after(self, told: "RankStatus") -> bool:
        """Whether this status is worth sending after `told`.

        A vote that drops out of the sets after its verdict does not count as a change.
        """
        if self.yes - told.yes or self.no - told.no or self.admitted - told.admitted:
            return True
        return any(
            getattr(self, name) != getattr(told, name)
            for name in ("position", "low", "adopted", "phase", "in_slots", "released", "last_withdrawal")
        )

    def only_skips_after(self, told: "RankStatus") -> bool:
        """Whether the only news since `told` is that the rank has passed steps that it did not vote for."""
        passed = range(told.position, self.position)
        if not passed or any(step in passed for step in told.yes):
            return False
        return not replace(self, position=told.position, low=told.low).is_news_after(told)


class Replicate(Message):
    """Asks the primary to have its standby hold these too."""

    keys: list[Key]


class Replicated(Message):
    """Two workers hold these, or nobody needs them any more."""

    keys: list[Key]


class BackUp(Message):
    """The rank is about to leave these pending. It waits only for the backups that there is room for."""

    keys: list[Key]


class BackedUp(Message):
    """Each of these is on two workers for now, or the scheduler has found no room for that."""

    keys: list[Key]


# Workers among themselves. A link lives for one epoch.


class Channel(IntEnum):
    """What a link between two workers carries. Each has a link of its own, so none waits behind another."""

    CONTROL = 0
    """Small messages."""
    RESULTS = 1
    """The large things that a commit waits for, such as partial results and states."""
    TILES = 2
    """The second copies of the simulation's elements."""


class Hello(Message):
    """A worker's first message on a link to another worker."""

    epoch: int
    worker: int
    channel: Channel


class LinkReport(Message):
    """To a primary: its ranks that have a control link to the sender, and those whose machines closed one."""

    open: frozenset[int]
    closed: frozenset[int]
    unanswered: frozenset[int] = frozenset()
    """Those of `open` whose machines have stopped answering, and those of `closed` whose machines had."""


class Padding(Message):
    """Asks for padding to test a link with. The answer has that as its payload."""


class Alive(Message):
    """Answers `LinkReport`: the primary has heard these ranks since their control links were closed."""

    ranks: frozenset[int]


class Routed(Message):
    """Payload: a `tasks.Value` for the receiver's executor."""

    pipeline: int
    step: int


class Saved(Message):
    """To the coordinator: a partition's state after the step is on two workers, or its shard of a capture."""

    pipeline: int
    step: int
    partition: int
    shard: bool = False


class Ended(Message):
    """To the coordinator: how a step came out. Payload: its value, if ok."""

    pipeline: int
    step: int
    status: ResultStatus
    reason: str = ""
    restart: bool = False
    """The carried state is lost too."""
    numbers: Numbers | None = None
    state_time: float | None = None
    """These two are as in `tasks.Outcome`."""


class NextState(Message):
    """From the coordinator: which state the next step starts from."""

    pipeline: int
    watermark: Watermark


class Committed(Message):
    """Down the relay tree, from a root that has lost the scheduler: how far each pipeline has committed."""

    watermarks: dict[int, Watermark]


# A worker and the scheduler.


class Register(Message):
    """A worker introduces itself to the scheduler, or says that it wants to leave."""

    member: Member
    epoch: int
    leaving: bool
    cluster: str = ""
    """The cluster of its placement, if it has had one."""
    cluster_in_file: str = ""
    """The cluster that its contact file named when it was last read. The shell fills it in."""


class Dismissed(Message):
    """Answers `Register`: the worker's cluster has ended, so it may only join this one empty."""


class Seal(Message):
    """Has a worker stop work under its placement and send a `Report`, to prepare for this epoch."""

    epoch: int
    known: list[tuple[int, int]] = []
    """The versions of the placements that the scheduler has, and that a report can therefore leave out."""
    contact_file: str = ""
    first_epoch: int = 0
    """The scheduler's contact file and the epoch in it, for those given `tcp://`. The shell fills them in."""


class Report(Message):
    """Answers `Seal`. The worker does nothing more under its old placement."""

    epoch: int
    placement: Placement
    """If the scheduler knows it, it is empty but for its version."""
    run_state: RunState
    watermarks: dict[int, Watermark]
    documents: list[str]
    suspects: list[str]
    timestamps: list[Timestamp] = []
    """The timestamps that it holds, for jobs that drain beside the next run."""
    delivered: frozenset[int] = frozenset()
    """The steps of which it holds a replicated copy. A worker that is then benched can say so only here."""
    copied: frozenset[int] = frozenset()
    """Those of them with a replicated piece, which shows that a scheduler allowed their second copies."""
    closed: frozenset[int] = frozenset()
    """The ranks whose machines have closed their control links to it."""
    in_touch: list[str] = []
    """Some of the workers that it still heard, which shows the sides of a cut."""
    is_cut_off: bool = False
    """Whether it has sent `CutOff`, to this scheduler or an earlier one, and no `Healed` since."""
    hears_ranks: bool = False
    """Whether it has lately heard from any rank."""


class CheckEpoch(Message):
    """From a new scheduler, by way of the sealed workers: has the rank worked under a later placement?

    A rank that has not promises to follow no epoch before this one, so its answer stays true.
    """

    epoch: int
    latest_known: int
    """The epoch of the latest placement that the scheduler knows of."""


class EpochChecked(Message):
    """A rank's answer to `CheckEpoch`."""

    check: CheckEpoch
    stayed: bool


class CheckedRanks(Message):
    """A worker's answer to `CheckEpoch`. It leaves out the ranks that have never dialled it."""

    check: CheckEpoch
    stayed: frozenset[int]
    closed: frozenset[int]
    """The ranks that ended while they still had a control link to this worker."""
    silent: frozenset[int]
    """The ranks that have a control link to this worker, and have yet to answer."""
    moved_on: bool
    """Whether some rank has said that it has worked under a later placement."""


class Install(Message):
    """Starts a new epoch on a worker."""

    placement: Placement
    run_state: RunState
    closed: frozenset[int] = frozenset()
    """As in the reports. The workers that saw these ranks die may be about to leave."""

    @property
    def name(self) -> str:
        """What a `Pull` calls it."""
        return f"epoch {self.placement.epoch}"


class Redirect(Message):
    """Stands for these documents or this `Install`, which the worker is to pull from a peer."""

    source: str
    """The peer's address."""
    names: list[str]


class Pull(Message):
    """Asks for what a `Redirect` stands for. The answer is those messages, in order."""

    names: list[str]


class Amend(Message):
    """A planned change of the jobs. The epoch goes on, and no work is voided."""

    epoch: int
    revision: int
    jobs: list[JobEntry]
    campaigns: list[Campaign] = []


class Accuse(Message):
    """The sender has lost touch with these workers."""

    epoch: int
    suspects: list[str]
    is_heard: bool = False
    """Whether a suspect is still heard, so that only one of its links is at fault."""


class Unreachable(Message):
    """From a standby: the ranks of these machines reach it, but not their primary."""

    epoch: int
    primary: int
    machines: list[str]


class Unfit(Message):
    """The sender cannot load a pipeline's program."""

    pipeline: int
    error: str


class Drained(Message):
    """Others hold everything that a benched worker held.

    The worker says so and the scheduler repeats it, or the scheduler tells one whose handover has stalled.
    """

    epoch: int


class CutOff(Message):
    """From a benched worker: a serving worker does not answer its probes."""

    epoch: int


class Healed(Message):
    """From a benched worker: a serving worker was out of its reach, and now answers."""

    epoch: int


class Stalled(Message):
    """From a benched worker that wants to leave: it has lost touch with a worker that is to take its data."""

    epoch: int


class Fetch(Message):
    """Asks for a document by its name."""

    name: str


class Fetched(Message):
    """Payload: the document, or nothing if it is unknown. Workers get new ones ahead of their placement."""

    name: str


# An analyst and the scheduler.


class Describe(Message):
    """Asks the scheduler for an `Overview`."""

    version: tuple[int, int] | None = None
    """The version of the placement that the asker already has."""
    with_run_state: bool = False
    """The asker has found no worker to give it the run state."""


class Overview(Message):
    placement: Placement | None
    """None if the asker should keep its own. That saves sending it again, as it grows with the cluster."""
    open_run: str
    """The run that takes new jobs, if there is one."""
    waiting_for: str
    rejected: str
    """What is wrong with the declarations of the ranks that want to form a run."""
    absent: list[Silence] = []
    """The former workers that are neither back nor known to be dead."""
    run_state: RunState | None = None
    """The latest that the workers were sent, if it was asked for."""
    is_learning: bool = False
    """The scheduler has yet to learn the jobs from its workers, so the asker's placement may be outdated."""


class Count(Message):
    """Asks for the scheduler's statistics. The answer is `Counted`."""


class Counted(Message):
    statistics: SchedulerStatistics


class Submit(Message):
    """Payload: the job's document. Sending it again does no harm."""

    job: JobId
    priority: Annotated[int, Meta(ge=-(1 << 31), lt=1 << 31)] = 0
    replace: bool = False


class Cancel(Message):
    job: int


class Hold(Message):
    """Keeps a peek's job for a few more seconds. Without `keep`, it is answered once the job is forgotten."""

    job: int
    keep: bool


class Steer(Message):
    """A steering value by hand. It is answered once rank 0's primary has it."""

    run: str
    name: str
    numbers: Numbers


class GiveUp(Message):
    """From an operator: a silent worker, or the run's silent ranks if it is None, will not come back."""

    worker: str | None


class Answer(Message):
    """The scheduler's answer to a request. An empty `refusal` means that it was granted."""

    refusal: str = ""
    last_step: int | None = None
    """For `Cancel`: the last step that may include the job."""


# An analyst and a worker.


class Poll(Message):
    """Asks for an analysis' records from `step` on. A negative step counts back from the latest."""

    pipeline: int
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
    """The sizes of the records' values, which follow one another in the payload.

    A large value comes alone, and in slices.
    """
    oldest: int = 0
    ended: bool = False
    ask_elsewhere: bool = False
    """This worker may be out of date, so the reader should ask the scheduler who keeps the results now."""
    latest: int | None = None
    """The results before this step are written. None from a worker that cannot tell at the moment."""
    end: int = FOREVER
    """The step at which the results end, once that is known."""
    aborted: str = ""
    """With `end`: why the job's run was cut short, if it was."""

    def is_news(self, asked: int) -> bool:
        return bool(self.records) or self.ended or self.step != asked or self.oldest > self.step >= 0


class Upload(Message):
    """To a pipeline's coordinator. Payload: a fragment of its program. No number asks what is missing."""

    pipeline: int
    number: int | None = None


class Uploaded(Message):
    missing: list[int] | None
    """None from a worker that is not the pipeline's coordinator at the moment."""


class Take(Message):
    """Asks for an item's payload from `offset` on."""

    key: Key
    offset: Annotated[int, Meta(ge=0)] = 0


class Slice(Message):
    """Answers `Take` at once. Payload: the next part of the item's own."""

    copy: AnyCopy | None
    """None if the worker does not have the item."""
    size_bytes: int = 0
    complete_in: int = 0
    """The worker's epoch, if every copy that still exists is in its place."""


class Probe(Message):
    """Asks a worker for its `WorkerStats`. Any answer also shows that the worker can be reached."""

    epoch: int = 0
    """From a scheduler that misses the worker: its epoch."""


class WorkerStats(Message):
    running: bool
    run_state: RunState
    stall_s: float
    received_bytes: int
    memory_bytes: int
    cpu_s: float
    member: str = ""
    version: tuple[int, int] = (0, 0)
    """The version of the worker's placement."""
    stale: bool = False
    """It has no link to the scheduler."""
    leaving: bool = False
    silent_ranks: dict[int, float] = {}
    """For each of its ranks that it has not heard lately: for how many seconds."""
    checkpoint: int | None = None
    """The latest step of this run that is known to be a checkpoint."""
    ending_run: str = ""
    """Its run, once one of its own ranks has left that."""


class Stuck(Message):
    """From a worker's shell: whether an executor's task has gone on for `Timeouts.stuck`."""

    stuck: bool


class Unanswered(Message):
    """From a process' own shell: whether the machine at the other end of a link has stopped answering."""

    is_unanswered: bool


class Died(Message):
    """From a worker's shell, before it reports an executor's link closed."""

    step: int | None
    cause: str
    final: bool
    """The step overran its deadline, so it gets no second try."""


Wire: TypeAlias = (
    AnyCopy | Have | Want | Lack | Got | Beat
    | Join | Directions | Wait
    | Attach | Detach | Ping | Route | Assignment | Complaint | RankStatus | Schedule | Replicate | Replicated
    | BackUp | BackedUp
    | Hello | LinkReport | Alive | Padding | Routed | Saved | Ended | NextState | Committed
    | RunState | ProgressReport
    | Register | Dismissed | Seal | Report | Install | Redirect | Pull | Amend | Fetch | Fetched
    | Accuse | Unreachable | Unfit | Drained | CutOff | Healed | Stalled
    | CheckEpoch | EpochChecked | CheckedRanks
    | Describe | Overview | Count | Counted | Submit | Cancel | Hold | Steer | GiveUp | Answer
    | Poll | Records | Take | Slice | Upload | Uploaded | Probe | WorkerStats
    | campaign_messages.Wire | tasks.Input | tasks.Output
)  # fmt: skip
