"""Between an analyst and a worker."""

from math import inf
from typing import Annotated, TypeAlias

from msgspec import Meta, Struct

from tailrace.protocol.control.jobs import FOREVER
from tailrace.protocol.control.run_state import RunState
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
    member: str = ""
    scheduler: str = ""
    """From a scheduler that misses a worker: its epoch, that worker's id, and its own address."""


class ExecutorStats(Struct, frozen=True, array_like=True):
    """What one pipeline costs one worker. The first three are means over its latest steps."""

    step_s: float = 0.0
    """The time that the executor spends on a step, without its waits for inputs."""
    cpu_s: float = 0.0
    core_wait_s: float = 0.0
    unfinished_s: float = 0.0
    """How long the step that it is working on has taken so far."""
    memory_bytes: int = 0
    step_bytes: int = 0
    ranks: int = 0
    """How many of the worker's ranks the pipeline reads."""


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
    silent_ranks: dict[int, float] = {}
    """For each of its ranks that it has not heard lately: for how many seconds."""
    checkpoint: int | None = None
    """The latest step of this run that is known to be a checkpoint."""
    ending_run: str = ""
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
    executors: dict[int, ExecutorStats] = {}
    """By pipeline."""
    heard_leader: str = ""
    """The id of the scheduler whose heartbeats it gets, if it gets any."""
    hears_ranks: bool = False
    """As in `Report`."""


class ProbeGroup(Message):
    """Asks a worker to probe these workers, and to pass their answers on."""

    addresses: list[str]


class GroupStats(Message):
    """Answers `ProbeGroup` after a heartbeat's time at the latest, without the workers that are slower."""

    answers: dict[str, WorkerStats]
    """By address. Only the answer with the latest run state keeps that."""


AboutReading: TypeAlias = (
    Poll | Records | Upload | Uploaded | Take | Slice | Probe | WorkerStats | ProbeGroup | GroupStats
)
