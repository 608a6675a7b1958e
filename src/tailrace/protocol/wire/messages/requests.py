"""Between an analyst and the scheduler."""

from typing import Annotated, TypeAlias

from msgspec import Meta, Struct

from tailrace.protocol.control.placement import Placement
from tailrace.protocol.control.run_state import RunState
from tailrace.protocol.control.status import SchedulerStatistics, Silence
from tailrace.protocol.control.steering import Numbers
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state_machine import Message
from tailrace.protocol.wire.messages.bounds import JobId

MAX_READERS = 1024


class Describe(Message):
    """Asks the scheduler for an `Overview`."""

    version: tuple[int, int] | None = None
    """The version of the placement that the asker already has."""
    with_run_state: bool = False
    """The asker has found no worker to give it the run state."""


class Overview(Message):
    placement: Placement | None
    """None if the asker should keep its own. That saves sending it again, as it grows with the cluster."""
    open_run: Leg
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
    missing_readers: dict[int, list[int]] = {}
    """By the `job` of each `Submit` that waits for a stream's other readers: their numbers."""


class AskCounts(Message):
    """Asks for the scheduler's statistics. The answer is `Counted`."""


class Counted(Message):
    statistics: SchedulerStatistics


class ReaderSeat(Struct, frozen=True):
    """Which of a stream's readers a client is."""

    stream: str
    run: Leg
    reader: int
    readers: Annotated[int, Meta(ge=1, le=MAX_READERS)]
    digest: str
    """It stands for what the client has asked for, on which all readers must agree."""


class Submit(Message):
    """Payload: the job's document. Sending it again does no harm."""

    job: JobId
    priority: Annotated[int, Meta(ge=-(1 << 31), lt=1 << 31)] = 0
    replace: bool = False
    seat: ReaderSeat | None = None
    """Every reader of a stream submits it. Once all have, the job of reader 0 is taken on for them all."""


class Cancel(Message):
    job: int
    keeps_states: bool = False
    """Only halts a recipe, so that its last states can be saved before it is cancelled."""


class Hold(Message):
    """Keeps the job of a peek or a stream for a while. Without `keep`, it is answered once that has ended."""

    job: int
    keep: bool
    reader: int = 0
    finished: int = 0
    """The latest job of the stream that the reader has read to its end. `job` is the stream's first."""


class Steer(Message):
    """A steering value by hand. It is answered once rank 0's primary has it."""

    run: Leg
    name: str
    numbers: Numbers


class GiveUp(Message):
    """From an operator: a silent worker, or the run's silent ranks if it is None, will not come back."""

    worker: str | None


class Stop(Message):
    """From an operator, and then from the scheduler to each worker and client: the cluster ends."""

    jobs: dict[int, str] = {}
    """For a client, which may have missed some: the name of each retained job, by its id."""
    if_version: tuple[int, int] | None = None
    """If it is given, the scheduler refuses unless that is still the version of its placement."""


class Reply(Message):
    """The scheduler's answer to a request. An empty `refusal` means that it was granted."""

    refusal: str = ""
    last_step: int | None = None
    """For `Cancel`: the last step that may include the job."""
    job: int | None = None
    """For the `Submit` of a stream: the job that its readers share. For a `Propose`: one that it repeats."""


AboutRequests: TypeAlias = (
    Describe | Overview | AskCounts | Counted | Submit | Cancel | Hold | Steer | GiveUp | Stop | Reply
)
