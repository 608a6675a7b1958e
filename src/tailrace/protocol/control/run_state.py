"""The state of a run as the scheduler sends it down the relay tree.

A run state is a whole snapshot, so the latest one makes up for any that were lost. Its size depends on the
analyses and their backlog, and not on the number of ranks or workers.
"""

from bisect import bisect_left
from collections.abc import Iterable
from enum import IntEnum
from typing import NamedTuple

from msgspec import Struct, field
from msgspec.structs import replace

from tailrace.protocol.control.endings import NO_REASON, EndReason
from tailrace.protocol.control.jobs import FOREVER
from tailrace.protocol.control.placement import JobEntry, Live, Pipeline, Watermark
from tailrace.protocol.control.steering import Numbers
from tailrace.protocol.state_machine import Message

RECENT_STEPS = 10
"""The cluster counts as overloaded until this many steps have passed without a skip."""
LATE_OFFER = "late offer: a rank reached the step before it had reserved a buffer for it"


class Skip(NamedTuple):
    """The reason for whichever steps were skipped from `start` up to `stop`."""

    start: int
    stop: int
    reason: str
    is_awaiting: bool = False
    """Whether the pipeline was suspended since it waited for workers."""


class GivenUp(IntEnum):
    """Which ranks are no longer waited for, besides those that are known to be dead."""

    NONE = 0
    UNREACHABLE = 1
    """The ranks whose machines answer no worker on a control link."""
    SILENT = 2
    """Also those that send nothing, as a rank does that is paused or holds the GIL."""


class Cursor(Struct, frozen=True, array_like=True):
    """A started pipeline's entry in the run state."""

    first: int
    watermark: Watermark
    """How far it has committed."""
    leased: list[int] = []
    """In order, the admitted steps whose pieces it needs: those it lags to, or has yet to commit."""
    end: int = FOREVER
    """The step from which it gets nothing, because its job is replaced or cancelled."""
    skips: list[Skip] = []
    """Why it did not get some of the steps that it has yet to commit."""
    suspended: bool = False
    held: list[int] = []
    """The versions of states that stay for a moment longer, because a save has begun."""
    is_draining: bool = False
    """Its steps are those of an earlier run."""
    is_held_up: bool = False
    """Its next result waits until a recorder has written earlier ones. Only a commit or a hang ends that."""
    lingers: bool = False
    """It has been on one step for so long that it may turn out to hang."""
    provisional: list[int] = []
    """The steps that it will skip after all, unless their particles find room. It begins none of them."""
    is_hung: bool = False
    """The scheduler counts it as hung, suspended or not. Its readers then stop waiting for it."""
    wanted: list[int] = []
    """The checkpoints whose states it keeps beside its last ones, until a recorder has saved them."""

    @property
    def firm(self) -> set[int]:
        return set(self.leased).difference(self.provisional)

    def uncommitted(self, watermark: Watermark | None = None) -> list[int]:
        """The leased steps from the cursor's watermark on, or from a newer `watermark`."""
        return self.leased[bisect_left(self.leased, (watermark or self.watermark).step) :]


class Offer(Struct, frozen=True, array_like=True, gc=False):
    """Asks every rank to promise a step to some pipelines of one priority. It never changes."""

    id: int
    """What the votes name. The offers by which a new job joins share an id, so they share their verdict."""
    step: int
    readers: tuple[int, ...] = ()
    """The pipelines that get the step if the offer is admitted, beside those of the step's earlier offers."""
    revision: int = 0
    """A contract of this revision or a later one has the readers' clauses."""
    gives_way: bool = False
    """Its pieces could fill buffers or links that a higher priority needs.

    So a rank does not vote for it while its link is behind, and sends nothing for it before the verdict.
    """


class Schedule(Message):
    """The run state as far as ranks need it. A step before `reached` that is not listed is skipped."""

    epoch: int = 0
    serial: int = 0
    reached: int = 0
    """The next step of the fastest rank."""
    offers: list[Offer] = []
    """The offers that await their verdicts, in the order of their steps and then of their ids."""
    admitted: list[int] = []
    """The admitted steps. Each is listed until every rank has heard its verdict and no pipeline leases it."""
    declined: dict[int, list[int]] = {}
    """For some admitted steps: the readers of a further offer, which not every rank has agreed to."""
    leased: list[int] = []
    """The admitted steps whose pieces some pipeline needs."""
    uncommitted: list[int] = []
    """The admitted steps that some pipeline has yet to commit."""
    stalled: list[int] = []
    """Those of them that only suspended pipelines have yet to commit."""
    kept: list[int] = []
    """The leased steps that will soon expire. A rank keeps their second copy, to save the traffic."""
    aborted: EndReason = NO_REASON
    """Why the run was aborted, or why its end is unconfirmed."""
    unknown_before: int = 0
    """The verdicts before this step were lost with the workers that knew them.

    A step there that is not listed may therefore have been admitted.
    """
    steering: dict[str, Numbers] = {}
    """The run's latest steering values. Of the ranks, only the first is sent them."""
    preparing: bool = False
    """A recipe is not ready for the first step yet, so `wait_for_analysis` waits a moment longer."""
    provisional: list[int] = []
    """The steps that no rank may accept yet, since all pipelines skip them if their particles lack room."""
    served_from: int = 0
    """The first step of any running job, or FOREVER while none has started.

    An earlier step can be admitted for a job that has since been cancelled.
    """
    has_backlog: bool = False
    """Steps of an earlier leg are still being analysed. Only the ranks of the ADIOS2 engine are told."""
    passed_by_all: int = 0
    """Every rank has put or skipped the steps before this one. Again only the engine's ranks are told."""

    @property
    def version(self) -> tuple[int, int]:
        return (self.epoch, self.serial)

    @property
    def decided(self) -> int:
        """Every step before this one has been reached, and has its verdict."""
        return min(self.reached, self.offers[0].step) if self.offers else self.reached

    @property
    def after_promised(self) -> int:
        """The step from which none has been reached, offered or admitted."""
        return max([self.reached - 1, *self.admitted, *(offer.step for offer in self.offers)]) + 1

    def for_rank(self, rank: int) -> "Schedule":
        return replace(self, steering={}) if rank and self.steering else self

    def matters_from(self, before: "Schedule") -> int:
        """The first step for which a rank that has the schedule `before` needs this one.

        That is 0, unless the only news is that coming steps have been admitted.
        """
        decided = {offer.step for offer in set(before.offers).difference(self.offers)}
        first = min(decided, default=FOREVER)
        only_admits = decided.issubset(self.admitted) and set(self.offers).issubset(before.offers)
        return first if only_admits and self._up_to(first) == before._up_to(first) else 0

    def _up_to(self, stop: int) -> "Schedule":
        """Leaves out the serial, the offers, and the admitted steps from `stop` on."""
        lists = {
            name: [step for step in getattr(self, name) if step < stop]
            for name in ("admitted", "leased", "uncommitted", "kept", "provisional")
        }
        return replace(self, serial=0, offers=[], **lists)

    def is_past(self, step: int) -> bool:
        """Whether the step has been reached and has its verdict, so that no new pipeline can get it."""
        return step < self.reached and all(offer.step != step for offer in self.offers)

    def is_expired(self, step: int) -> bool:
        """Whether nobody will ever read the step's pieces."""
        return self.is_past(step) and step not in self.leased


class RunState(Message):
    schedule: Schedule = field(default_factory=Schedule)
    revision: int = 0
    """Every serving worker knows the jobs of this revision of the placement."""
    cursors: dict[int, Cursor] = {}
    next_offer: int = 0
    """The id of the next offer."""
    doubted_before: int = 0
    """Offers with lower ids may have been agreed to by an earlier scheduler, with workers that are gone."""
    latest_skip: Skip | None = None
    """The latest skip of any running pipeline, which the status shows."""
    accepted: int = 0
    """How many steps before `reached` were admitted."""
    skipped: int = 0
    end: int = FOREVER
    """The step at which the run ends.

    It is set as soon as no rank will put any more, so that the last steps are not kept as lags for a step
    that never comes.
    """
    vacated: bool = False
    """Every rank has left too, so another run may take this one's place."""
    complete: bool = False
    """Every copy that still exists is in its place, so a missing one is lost."""
    awaits_workers: bool = False
    """Every copy within reach is in its place, but silent workers may have further ones."""
    rerouted: int = FOREVER
    """Every rank had reached its primary of this epoch before this step, or had lost its earlier links.

    No lost worker can therefore have published this step or a later one.
    """
    ranks_given_up: GivenUp = GivenUp.NONE
    is_retiring: bool = False
    """Every worker wants to leave, so no further step is offered until another joins."""
    is_covered: bool = True
    """The running jobs would still fit in the workers' memory after the loss of one more worker."""
    unreserved_bytes: int = FOREVER
    """What the tightest worker has beside its reservations and results. Values may be sent to any worker."""
    spread_before: int = 0
    """No rank will be moved to find room for the particles of a step before this one."""
    steered_at: dict[str, int] = {}
    """By steering name: the step of the latest value that an analysis has given it."""
    unloadable: frozenset[int] = frozenset()
    """The pipelines whose work cannot move off the workers that fail to load them. Their steps fail."""
    overdue: dict[int, int] = {}
    """By pipeline: the latest step that fails, and is not tried elsewhere, if it has overrun its deadline."""

    @property
    def has_ended(self) -> bool:
        return self.end != FOREVER

    @property
    def is_open(self) -> bool:
        """Whether the run has neither ended nor been aborted."""
        return not self.has_ended and not self.schedule.aborted

    @property
    def bottleneck(self) -> str:
        """The reason for the latest skip, while that is recent."""
        skip = self.latest_skip
        is_recent = skip and not self.has_ended and self.schedule.reached - skip.stop < RECENT_STEPS
        return skip.reason if skip and is_recent else ""

    def has_started(self, job: JobEntry) -> bool:
        return job.pipelines[0].id in self.cursors

    def asks(self, pipeline: Pipeline, step: int) -> bool:
        """Whether the pipeline has started, and owes its readers a result for the step."""
        cursor = self.cursors.get(pipeline.id)
        return cursor is not None and cursor.first <= step < cursor.end and step in pipeline.steps

    def steps_of(self, pipeline: int) -> list[int]:
        """The steps that the pipeline holds: those that it leases, and those that are on offer to it."""
        cursor = self.cursors.get(pipeline)
        return [*(cursor.leased if cursor else ()), *self.offered_to(pipeline)]

    def offered_to(self, pipeline: int) -> list[int]:
        return [offer.step for offer in self.schedule.offers if pipeline in offer.readers]

    def decided_for(self, pipeline: Pipeline) -> int:
        """The first step that the pipeline may yet get or lose. It begins only earlier ones."""
        cursor, end = self.cursors[pipeline.id], self.end_of(pipeline)
        coming, leased = pipeline.steps.between(max(cursor.first, self.schedule.reached)), set(cursor.leased)
        unpromised = next((step for step in coming if step not in leased), end)
        return min(end, unpromised, *self.offered_to(pipeline.id), *cursor.provisional)

    def why_skipped(self, step: int, pipeline: int) -> tuple[str, int]:
        """The reason, and the step up to which it holds. Of two entries for a step, the later counts."""
        until = FOREVER
        for skip in reversed(self.cursors[pipeline].skips):
            if skip.start <= step < skip.stop:
                return skip.reason, min(until, skip.stop)
            if step < skip.start:
                until = min(until, skip.start)
        return LATE_OFFER, until

    def first_of(self, pipeline: Pipeline) -> int | None:
        """The pipeline's first step, or None if it has yet to start."""
        cursor = self.cursors.get(pipeline.id)
        return pipeline.ended.first if pipeline.ended else cursor.first if cursor else None

    def watermark_of(self, pipeline: Pipeline) -> Watermark:
        """How far the pipeline is known to have committed."""
        cursor = self.cursors.get(pipeline.id)
        is_current = cursor and not pipeline.ended and cursor.watermark.step >= pipeline.resume.step
        return cursor.watermark if cursor and is_current else pipeline.resume

    def end_of(self, pipeline: Pipeline) -> int:
        """The step at which the pipeline's results end, as far as that is known."""
        if not isinstance(pipeline.phase, Live):
            return pipeline.phase.end
        cursor = self.cursors.get(pipeline.id)
        return min(self.end, pipeline.steps.stop, cursor.end if cursor else FOREVER)

    def seen_by(self, pipeline: Pipeline) -> "RunState":
        """Returns the run state as the pipeline should read it.

        A draining pipeline sees its own run, stopped at its end.
        """
        if (draining := pipeline.draining) is None:
            return self
        schedule = Schedule(reached=draining.end, unknown_before=draining.unknown_before)
        return RunState(schedule, self.revision, self.cursors, complete=self.complete)

    def is_needed(self, step: int, pipelines: Iterable[int]) -> bool:
        """Whether any of these pipelines may still read the step's pieces. Once false, it stays false."""
        if not self.schedule.is_past(step):
            return True
        return any(step in cursor.leased for cursor in filter(None, map(self.cursors.get, pipelines)))
