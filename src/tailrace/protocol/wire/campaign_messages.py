"""The messages of campaigns: about recipes, and about states that outlive their run.

A helper process is forked as an executor is. It does one thing that may run an analyst's code or touch a
disk: it compiles a recipe, cuts an earlier state into a new run's chunks, or writes states to files.
"""

from typing import Annotated, TypeAlias

from msgspec import Meta

from tailrace.protocol.control.job_records import KeptTranscript
from tailrace.protocol.state.legs import NO_LEG, Leg
from tailrace.protocol.state.snapshots import History, Segment, Snapshot
from tailrace.protocol.state_machine import Message

HELPER = "helper"
"""An address that a worker's shell resolves to a new helper process."""

# An analyst and the scheduler.


class Propose(Message):
    """Submits a recipe. Payload: `recipes.pack` of it. Sending it again does no harm."""

    campaign: Annotated[int, Meta(gt=0, le=1 << 61)]
    name: str
    priority: Annotated[int, Meta(ge=-(1 << 31), lt=1 << 31)] = 0
    replace: bool = False
    deadline_s: float | None = None
    resume: str = ""
    resumed_runs: list[Leg] = []
    """The runs that are noted in that directory, oldest first."""
    adopt: dict[str, str] = {}
    """As in `JobVersion`."""
    digest: str = ""
    """A digest of the code that the recipe runs, with its variables and the version of its Python."""


class Pin(Message):
    """Has the workers keep a campaign's present states for a moment, so that all can save the same ones."""

    campaign: int
    saved: str = ""
    """If set, nothing is pinned: a save has ended, and later runs can find states in this directory."""
    keeps: bool = False
    """That directory is a recorder's, so a save to any other is only a backup."""
    run: Leg = NO_LEG
    """The latest run that it lists."""
    states: list[tuple[int, int]] = []
    """The ids of the states that it has, or has thinned out."""


class Pinned(Message):
    history: History
    refusal: str = ""


class Forget(Message):
    """Nobody will restart from a run of the campaign. The `Forgotten` comes once the workers know."""

    campaign: int
    run: str
    """The id of the run, or of its bridges."""


class Forgotten(Message):
    is_known: bool = False
    """Whether the cluster lists the run. One that it does not may still be in the job's directory."""
    refusal: str = ""


class Follow(Message):
    """A recorder begins or ends. It counts for the campaign's active recipe, which may be a later one."""

    campaign: int
    recipes: list[int]
    """The recipes whose results it records. There are none once it ends on purpose."""
    recorder: str = ""
    written: list[int] = []
    """The jobs that are over, and whose results and captures it has all written."""


# A recorder and a coordinator.


class Recorded(Message):
    """How far a recorder, or a reader of a stream, has come. The worker sends an empty `Reply`."""

    positions: dict[int, tuple[int, int]]
    """By pipeline: the steps before which its results, and its captures, are on disk."""
    ended: str = ""
    """The recorder, if it ends while the scheduler is away. It then tells every worker."""
    reader: int = 0
    """Which of a stream's readers it is."""


# An analyst and a worker, which passes the order on to a helper process.


class Write(Message):
    """Saves the worker's share of each state in its folder. It is asked again until `Written.is_done`."""

    attempt: str
    snapshots: list[Snapshot]
    avoided: list[str] = []
    """The ids of the workers whose writes have hung, the latest last.

    Of a state's holders, the first that is not among them writes it, or else the one that hung longest ago.
    """


class Written(Message):
    is_done: bool
    partitions: list[list[int]] = []
    """For each state: the partitions that are in this worker's file."""
    file: str = ""
    error: str = ""
    complete_in: int = 0
    """The epoch in which it looked for the states, if every copy was in its place then."""
    is_disk_fault: bool = False
    """Whether the error is that of a disk that is full or fails."""
    is_hung: bool = False
    """It is not done, and has made no progress for a long time."""


# A store and its helper process, which gets one order. The store answers each of its questions.


class Compile(Message):
    campaign: int
    name: str
    run: Leg
    deadline_s: float | None
    saved: str
    room_bytes: int
    """What all workers together have for the job's checkpoint states."""
    cluster: int
    """As in `JobVersion`."""
    earlier: list[Snapshot] = []
    """The campaign's states in the workers' memory, oldest first."""
    adopt: dict[str, str] = {}
    is_dict: bool = False
    """These two are as in `JobVersion`."""
    runs: list[Segment] = []
    """The campaign's runs, of which `earlier` has the states."""
    goes_on: bool = False
    """As `JobVersion.goes_on_in`."""
    transcript: KeptTranscript | None = None
    """What it is compiled from in a later leg. Without one, the recipe is traced."""


class Fragment(Message):
    """Payload: the next fragment of a large program. The store passes it on once the job has coordinators."""

    analysis: int
    """Its place in the job."""


class Compiled(Message):
    """From the helper process, and on to the scheduler. Payload: the job's document."""

    campaign: int
    run: Leg
    saved: History = History()
    error: str = ""
    to_adopt: list[Snapshot] = []
    """The saved states that `adopt` names, which may be in other directories."""
    directory: str = ""
    """As `Compile.saved`. If the job has another by now, it is compiled again."""


class Resume(Message):
    job: int
    pipeline: int
    partitions: list[int]
    origin: Snapshot
    with_history: bool = False
    failed_steps: int | None = 0
    """These two are as in `RestoreSource`."""


class Recall(Message):
    """Looks up which states of an analysis its job's directory has, since the workers have lost theirs."""

    job: int
    pipeline: int
    analysis: str
    saved: str


class Recalled(Message):
    """From the helper process, and on to the scheduler. It has no states if the directory cannot be read."""

    pipeline: int
    saved: History = History()
    error: str = ""


class Unreadable(Message):
    """To the scheduler: a pipeline cannot start, since its saved state cannot be read."""

    pipeline: int
    error: str


class Dump(Message):
    """The order behind a `Write`."""

    snapshots: list[Snapshot]
    partitions: list[list[int]]
    file: str


class AskState(Message):
    """Asks for a partition's part of a snapshot. A store that lacks it passes this on to its holder."""

    pipeline: int
    state_version: int
    partition: int
    asker: int = 0
    """The worker whose helper process is asking."""
    helper: int = 0
    """The helper process's link on that worker."""
    part: int = 0
    """0 for the state's packed part, and from 1 on for its blobs."""
    is_transcript: bool = False
    """Whether it asks for a fragment of a transcript instead, whose number is `state_version`."""


class GiveState(Message):
    """Payload: that part of the state, or nothing if no copy is left."""

    helper: int


class Seed(Message):
    """Payload: the state that a partition of a resumed analysis starts from."""

    partition: int


class Done(Message):
    error: str = ""
    is_disk_fault: bool = False


Order: TypeAlias = Compile | Resume | Recall | Dump
Wire: TypeAlias = (
    Propose
    | Pin
    | Pinned
    | Forget
    | Forgotten
    | Follow
    | Recorded
    | Write
    | Written
    | Order
    | Fragment
    | Compiled
    | Recalled
    | Unreadable
    | AskState
    | GiveState
    | Seed
    | Done
)
