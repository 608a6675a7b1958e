"""Between an analyst and a worker."""

from math import inf
from typing import Annotated, TypeAlias

from msgspec import Meta

from tailrace.protocol.control.endings import NO_REASON, EndReason
from tailrace.protocol.control.jobs import FOREVER
from tailrace.protocol.control.run_state import RunState
from tailrace.protocol.state.legs import NO_LEG, Leg
from tailrace.protocol.state_machine import Message
from tailrace.protocol.wire.messages.copies import (
    AnyCopy,
    Key,
    Record,
)


class Poll(Message):
    """Asks for an analysis' records from `step` on. A negative step counts back from the latest."""

    pipeline: int
    step: int
    offset: Annotated[int, Meta(ge=0)] = 0
    """How many bytes of the step's value the reader has, if that value comes in slices."""
    wait: bool = True
    """False asks for an answer at once, even one without news."""


class Records(Message):
    """Answers `Poll` as soon as there is a record, and within a second."""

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
    aborted: EndReason = NO_REASON
    """With `end`: why the job's run was cut short, if it was."""
    epoch: int = 0
    """The worker's own, if there are records."""
    has_next_leg: bool = False
    """With `end`: the ranks have redistributed since, so the job's chain may go on in this `epoch`."""
    is_from_coordinator: bool = False
    """Whether the worker is the pipeline's coordinator, and not its standby."""
    is_hung: bool = False
    """As in the pipeline's `Cursor`."""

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
    """Asks for an item's payload from `offset` up to `stop`."""

    key: Key
    offset: Annotated[int, Meta(ge=0)] = 0
    stop: Annotated[int, Meta(ge=0)] = FOREVER
    epoch: int | None = None
    """For an item that may be uncommitted: the worker waits for it, and gives it only in this epoch."""


class Slice(Message):
    """Answers `Take` within a second. Payload: the next part of the item's own."""

    copy: AnyCopy | None
    """None if the worker does not have the item."""
    size_bytes: int = 0
    complete_in: int = 0
    """The worker's epoch, if every copy that still exists is in its place."""


class Probe(Message):
    """Asks a worker for its `WorkerStats`. Any answer also shows that the worker can be reached."""

    epoch: int = 0
    member: str = ""
    scheduler: str = ""
    """From a scheduler that misses a worker: its epoch, that worker's id, and its own address."""
    with_run_state: bool = True


class WorkerStats(Message):
    running: bool
    run_state: RunState | None
    """None if the probe has asked for none."""
    stall_s: float
    received_bytes: int
    memory_bytes: int
    cpu_s: float
    member: str = ""
    version: tuple[int, int] = (0, 0)
    """The version of the worker's placement."""
    stale: bool = False
    """It has no link to the scheduler."""
    silent_ranks: dict[int, float] = {}
    """For each of its ranks that it has not heard lately: for how many seconds."""
    garbled_ranks: list[int] = []
    """Those whose piece has come damaged on every try."""
    checkpoint: int | None = None
    """The latest step of this run that is known to be a checkpoint."""
    ending_run: Leg = NO_LEG
    """Its run, once one of its own ranks has left that."""
    damaged_frames: int = 0
    cores: float = 0.0
    received_bytes_per_s: float = 0.0
    receiving_share: float = 0.0
    """These three are as in `WorkerStatus`."""
    link_bytes_per_s: float = inf
    """What its link can carry. It is infinite until the link has been tested."""
    period_s: float = 0.0
    """The usual time between the run's latest steps, or 0 until that is known."""
    executors: bytes = b""
    """As from `executor_stats.pack`."""
    heard_leader: str = ""
    """The id of the scheduler whose heartbeats it gets, if it gets any."""
    hears_ranks: bool = False
    """As in `Report`."""
    has_open_run: bool = False
    is_leaving: bool = False
    """Whether it has been told to retire."""
    schedulers: list[str] = []
    """As in its placement."""
    doubted: list[str] = []
    """The ids of the workers whose pulses it misses."""
    waiting_simulations: list[str] = []
    """As in `Status`, for the ranks that wait at this worker."""


class ProbeGroup(Message):
    """Asks a worker to probe these workers, and to pass their answers on."""

    addresses: list[str]


class GroupStats(Message):
    """Answers `ProbeGroup` within a second, without the workers that are slower."""

    answers: dict[str, WorkerStats]
    """By address. Only the first that was asked for has its run state."""


AboutReading: TypeAlias = (
    Poll | Records | Upload | Uploaded | Take | Slice | Probe | WorkerStats | ProbeGroup | GroupStats
)
