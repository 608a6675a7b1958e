"""The results of one analysis in one run or leg, and how far a reader has come in them."""

import pickle
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Self, TypeAlias

from tailrace.client.feed.listings import RunRefusal
from tailrace.client.result import Result
from tailrace.errors import CaptureLost
from tailrace.protocol.control.endings import NO_REASON, EndReason
from tailrace.protocol.control.jobs import FOREVER, ResultStatus, Steps
from tailrace.protocol.control.placement import JobEntry, Pipeline, Placement, Watermark
from tailrace.protocol.state.captures import Event
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state_machine import Payload
from tailrace.protocol.wire import messages as m

ValueOf: TypeAlias = Callable[["Section", Event], object]
"""Gives the value of a result that has triggered a capture. The value itself stays on the workers."""


@dataclass(eq=False)
class Section:
    """What one source gives of one analysis. Each section advances by itself, so a hung one hides no other.

    The source is usually a program, whose coordinator is polled. The feed itself fills a section whose steps
    had no program, and so are `skipped`, or whose program the cluster has forgotten, so that they are missed.
    """

    job: int
    analysis: str
    run: Leg
    steps: Steps
    """The steps that the analysis asks for."""
    program: JobEntry | None = None
    """The program that gives the results. If none does, one that describes them, if need be another run's."""
    pipeline: Pipeline | None = None
    """The one to poll, if a program gives the results."""
    step: int = 0
    """The next step to give. It moves last, so that an interrupt anywhere loses no result.

    A negative one counts back from the program's latest result.
    """
    first: int = 0
    end: int = FOREVER
    """`first` and `end` bound the steps that the section owes. They are exact once the end is known."""
    why_skipped: str = ""
    """Why its steps had no program, if so."""
    refusal: RunRefusal | None = None
    """If set, the section has no steps, and stands for the job's refusal at its place among the results."""
    number: int = 0
    """Orders the sections of one job."""
    is_complete: bool = False
    """Whether nothing is left to fetch."""
    is_idle: bool = False
    """Whether its last poll has come to nothing. The sections of later runs are then read beside it."""
    is_hung: bool = False
    """Whether the cluster has then called it hung. The later sections of its own run are read too."""
    is_late: bool = False
    """Whether a later section of its analysis has already given something."""
    backlog_end: int | None = None
    """The step before which its results were already published when its coordinator first answered."""
    aborted: EndReason = NO_REASON
    """Why its run was cut short, if its coordinator has said so."""
    _ready: deque[tuple[m.Record, Payload]] = field(default_factory=deque, init=False, repr=False)

    @classmethod
    def of_program(cls, program: JobEntry, pipeline: Pipeline, step: int) -> Self:
        job = program.version
        return cls(job, pipeline.name, program.run, pipeline.steps, program, pipeline, step)

    @property
    def fetched(self) -> int:
        """The step to poll for."""
        return max(self.step, self._ready[-1][0].watermark.step) if self._ready else self.step

    @property
    def is_done(self) -> bool:
        return self.is_complete and not self.at_hand()

    @property
    def has_backlog(self) -> bool:
        """Whether it may still have results that were published before it was first read."""
        if self.is_complete:
            return not self.is_done
        if self.backlog_end is None:
            return not self.is_idle
        return bool(self.steps.between(self.step, self.backlog_end))

    def hear(self, answer: m.Records, values: Payload) -> None:
        """Takes the answer to a poll for the step `fetched`, with the whole of its values."""
        if self.is_complete:
            return
        self.is_idle = not answer.is_news(self.fetched)
        self.is_hung = self.is_idle and answer.is_hung
        self.step = max(self.step, answer.step)
        self.backlog_end = answer.latest if self.backlog_end is None else self.backlog_end
        if 0 <= answer.step < answer.oldest:
            self.add(answer.step, answer.oldest, None)
            return
        used = 0
        for record, size in zip(answer.records, answer.sizes, strict=True):
            self._ready.append((record, values[used : used + size]))
            used += size
        if answer.ended:
            self.aborted, self.is_complete = answer.aborted, True

    def note_idle(self, is_hung: bool) -> None:
        self.is_idle, self.is_hung = True, is_hung

    def add(self, start: int, stop: int, status: ResultStatus | None, reason: str = "") -> None:
        """Adds steps that no coordinator has a record of. Without a status they are missed."""
        self._ready.append((m.Record(start, Watermark(stop), status, reason), b""))

    def at_hand(self) -> range:
        """The steps of the next record that it has fetched. There are none if it has given them all."""
        while self._ready:
            record = self._ready[0][0]
            if steps := self.steps.between(max(self.step, record.start), record.watermark.step):
                return steps
            self.step = max(self.step, record.watermark.step)
            self._ready.popleft()
        return range(0)

    def take(self, value_of: ValueOf, is_strict: bool = True) -> Result | range | None:
        """The next result, or the next steps that are no longer retained, or None if nothing is at hand.

        A value that cannot be loaded raises its error once. Unless `is_strict`, it gives a `failed` result.
        """
        if not (steps := self.at_hand()):
            return None
        (record, value), sharers = self._ready[0], self.pipeline.sharers if self.pipeline else []
        if record.status is None:
            self.step = record.watermark.step
            return steps
        status, reason = record.status, record.reason
        try:
            if status == "ok" and sharers:
                status, own_reason, value = pickle.loads(value)[sharers.index(self.analysis)]
                reason = own_reason or reason
            loaded = pickle.loads(value) if status == "ok" else None
        except Exception as error:  # A value that cannot be loaded here must not bar the way to later ones.
            if is_strict:
                self.step = steps[0] + 1
                raise
            status, loaded, reason = "failed", None, f"its value cannot be loaded here: {error!r}"
        if record.watermark.capture_index and record.status == "ok":
            event = record.watermark.capture_index.event_at(steps[0])
            try:
                loaded = event and value_of(self, event)
            except CaptureLost as error:
                status, loaded, reason = "lost", None, str(error)
        since = record.watermark.first_covered if status == "ok" else None
        result = Result(
            steps[0], record.time, status, loaded, reason, str(self.run), since, dict(record.shift)
        )
        self.step = steps[0] + 1
        return result


def lacks_next_leg(placement: Placement, pipeline: Pipeline, answer: m.Records) -> bool:
    """Whether the answer tells of a redistribution that the placement does not know.

    The answer must then wait for a newer placement, or the leg's end would pass for the run's.
    """
    if not (answer.has_next_leg and placement.epoch < answer.epoch and pipeline.id in placement.pipelines()):
        return False
    return placement.job_with(pipeline).run == placement.run
