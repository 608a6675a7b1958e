"""The credit windows: which pipelines a step may be offered to.

Each priority level has a window of the steps that its pipelines were offered, and have yet to commit.
A step goes to the levels from the top down, as far as the first whose window or memory is full. So pipelines
of one priority share their verdicts. The ledger says whether there is memory.

Ranks keep the steps of the top level, so their slots are its window. Levels that are sent only summaries take
neither slots nor memory, and so the top level is the first that is sent elements. Some levels may have more
steps than there are slots: one with a time window, those below the top, and a top level whose slots are few
only because a lower one's pieces are large. Ranks hand those steps over to the workers. While the links are
too slow for that, a step with elements needs a free slot, unless it is for the highest level.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from enum import Enum, auto
from typing import NamedTuple

from tailrace.protocol.control.placement import JobEntry, Pipeline
from tailrace.protocol.control.progress_report import ProgressReport
from tailrace.protocol.control.run_state import RunState
from tailrace.protocol.wire.documents import LEAST_SLOTS
from tailrace.scheduler.flow.books import Books
from tailrace.scheduler.placement.memory_plan import MAX_CREDITS, Budget


class Cause(Enum):
    """Why a pipeline does not get a step that it asks for."""

    SLOW_ANALYSIS = auto()
    SLOW_RANK = auto()
    MEMORY = auto()
    SUSPENDED = auto()
    UNREADY = auto()


class Refusal(NamedTuple):
    cause: Cause
    reason: str
    """The same in words, for the result of the skipped step."""


SUSPENDED = Refusal(
    Cause.SUSPENDED,
    "suspended: one of its tasks has gone on for so long that other analyses would have to skip",
)
UNRECORDED = Refusal(
    Cause.SUSPENDED,
    "suspended: its results wait for the recorder. Run `tailrace submit --keep` again, or see to its disk.",
)
UNREADY = Refusal(
    Cause.UNREADY,
    "late offer: the simulation began before the recipe was ready. "
    "wait_for_analysis waits for the recipes of the highest priority.",
)
NO_SLOT = Refusal(Cause.SLOW_ANALYSIS, "overload: earlier steps still take up the ranks' buffers")
CROWDED_OUT = Refusal(
    Cause.SUSPENDED, "suspended: the hung analyses of its job hold all of the job's memory. Cancel the job."
)
RESTART_WINDOWS, RESTART_SHARE = 2, 3 / 4
"""After a skip, a level with a time window waits for the credits to fill that window this many times.

It makes do with this share of all its credits, as long as those fill the window once.
"""


class Grant(NamedTuple):
    """Who gets one step."""

    pipelines: list[int]
    """The pipelines that get it. One that is still loading is not listed, as it may not start in time."""
    withheld: dict[int, Refusal]
    """The other pipelines that ask for the step, or will once they have loaded."""
    refused: int | None
    """The highest priority that had no room for it."""

    @property
    def is_offered(self) -> bool:
        """Ranks may be told `accepted` only if some pipeline gets the step, or if none is left without it."""
        return bool(self.pipelines) or not self.withheld


class Level(NamedTuple):
    priority: int
    pipelines: list[Pipeline]
    """The pipelines of this priority that are neither suspended nor at their end."""
    window: set[int]
    limit: int
    """The most steps in the window."""


def kept_lags(pipelines: Sequence[Pipeline], budget: Budget) -> int:
    """How many committed steps a rank keeps for these pipelines' lags, rather than having them forwarded."""
    return min(budget.slots // 4, max((pipeline.depth for pipeline in pipelines), default=0))


def active_pipelines(run_state: RunState, jobs: Sequence[JobEntry]) -> dict[int, list[Pipeline]]:
    """By priority, highest first: the pipelines that are neither suspended nor at their end."""
    levels: dict[int, list[Pipeline]] = defaultdict(list)
    for job in sorted(jobs, key=lambda job: -job.priority):
        for pipeline in job.pipelines:
            cursor = run_state.cursors.get(pipeline.id)
            if cursor is None or not (
                cursor.suspended or cursor.watermark.step >= run_state.end_of(pipeline)
            ):
                levels[job.priority].append(pipeline)
    return dict(levels)


def top_pipelines(active: Mapping[int, list[Pipeline]], budget: Budget) -> list[Pipeline]:
    """The level whose steps the ranks keep. If all are sent only summaries, it is the highest."""
    bulky = (
        pipelines
        for pipelines in active.values()
        if any(pipeline.id not in budget.summarised for pipeline in pipelines)
    )
    return next(bulky, None) or next(iter(active.values()), [])


def outgrows_slots(top: list[Pipeline], active: Mapping[int, list[Pipeline]], budget: Budget) -> bool:
    """Whether the top level may have more steps than the ranks can keep."""
    is_displaced = any(active.get(priority) == top for priority in budget.own_slots)
    return is_displaced or any(pipeline.stretch > 1 for pipeline in top)


class Credit:
    def __init__(
        self,
        run_state: RunState,
        jobs: Sequence[JobEntry],
        budget: Budget,
        most_steps: int,
        books: Books,
    ) -> None:
        """`most_steps` limits a window whatever the memory, so that results stay live."""
        self._books = books
        self.full: set[int] = set()
        """The priorities whose own windows or memory have kept a step from them."""
        self._run_state, self._budget = run_state, budget
        self._jobs = {pipeline.id: job for job in jobs for pipeline in job.pipelines}
        self._pipelines = [pipeline for job in jobs for pipeline in job.pipelines]
        self._held = {pipeline.id: set(self._open_steps(pipeline)) for pipeline in self._pipelines}
        self._levels: list[Level] = []
        active = active_pipelines(run_state, jobs)
        self._top = {pipeline.id for pipeline in top_pipelines(active, budget)}
        for priority, pipelines in active.items():
            limit = min(MAX_CREDITS, most_steps)
            if pipelines[0].id in self._top:
                limit = min(limit, self._top_window(priority))
            if (stretch := max(pipeline.stretch for pipeline in pipelines)) > 1:
                limit = max(limit, stretch + budget.ahead)
            window = set().union(*(self._held[pipeline.id] for pipeline in pipelines))
            self._levels.append(Level(priority, pipelines, window, limit))

    def taken_slots(self, progress: ProgressReport, late_before: int) -> int:
        """How many slots the steps that have been offered will take up on some rank.

        Ranks whose links keep up free a slot in time, though their last reports may not show it. So slots are
        counted only while a rank holds a step before `late_before` that has yet to be committed, or if there
        are too few to notice that in time.
        """
        run_state, budget = self._run_state, self._budget
        bulky = self._held.keys() - budget.summarised
        needed = {step for pipeline in bulky for step in self._held[pipeline]}
        if budget.slots >= LEAST_SLOTS and not any(step < late_before for step in needed & progress.in_slots):
            return 0
        for pipeline in bulky & run_state.cursors.keys():
            needed.update(run_state.cursors[pipeline].leased)
        return sum(step >= progress.low or step in progress.in_slots for step in needed)

    def grant(self, step: int, slowest_rank: int | None, *, taken_slots: int = 0) -> Grant:
        """Takes the credits of the pipelines that get the step.

        `slowest_rank` is that rank's next step, or None while some rank has yet to say where it is.
        """
        run_state, cursors = self._run_state, self._run_state.cursors
        asking = {pipeline.id for pipeline in self._pipelines if self._asks(pipeline, step)}
        withheld = {
            n: UNRECORDED if cursors[n].is_held_up else SUSPENDED
            for n in asking & cursors.keys()
            if cursors[n].suspended
        }
        withheld |= {n: UNREADY for n in asking & cursors.keys() if step < cursors[n].since}
        withheld |= dict.fromkeys(asking - self._books.holders.keys(), UNREADY)
        granted: list[int] = []
        refused, refusal = None, None
        for level in self._levels:
            pipelines = [
                pipeline
                for pipeline in level.pipelines
                if pipeline.id in asking and pipeline.id not in withheld
            ]
            if pipelines and refusal is None:
                sharing = {pipeline.id for pipeline in pipelines} - self._books.crowded_out
                if not self._has_credits(level, pipelines, step):
                    refusal = self._explain(level, slowest_rank)
                elif not self._has_slot(level, pipelines, taken_slots):
                    refusal = NO_SLOT
                elif not self._books.lend(step, sharing, self._needed(level, pipelines, step) - 1):
                    refusal = self._explain(level, slowest_rank)
                if refusal:
                    self.full.add(refused := level.priority)
            for pipeline in pipelines:
                if refusal:
                    withheld[pipeline.id] = refusal
                elif pipeline.id in self._books.crowded_out and not self._books.lend(step, [pipeline.id]):
                    withheld[pipeline.id] = CROWDED_OUT
                else:
                    level.window.add(step)
                    self._held[pipeline.id].add(step)
                    if run_state.gives(pipeline, step):
                        granted.append(pipeline.id)
        return Grant(granted, withheld, refused)

    def _top_window(self, priority: int) -> int:
        """The top level's window is the slots that it would have without the lower levels."""
        budget = self._budget
        if self._top <= budget.summarised:
            top = [pipeline for pipeline in self._pipelines if pipeline.id in self._top]
            return MAX_CREDITS - kept_lags(top, budget)
        return self._free_slots() + budget.own_slots.get(priority, budget.slots) - budget.slots

    def _has_slot(self, level: Level, asking: list[Pipeline], taken_slots: int) -> bool:
        """A level below the top leaves a quarter of the slots to those above it."""
        if level is self._levels[0] or all(each.id in self._budget.summarised for each in asking):
            return True
        slots = self._budget.slots
        return taken_slots < (slots if asking[0].id in self._top else slots - slots // 4)

    def _free_slots(self) -> int:
        """How many of the top level's steps the ranks can keep beside lags."""
        top = [pipeline for pipeline in self._pipelines if pipeline.id in self._top]
        return self._budget.slots - kept_lags(top, self._budget)

    def _asks(self, pipeline: Pipeline, step: int) -> bool:
        """Whether the pipeline needs a credit for the step.

        One that is still loading does too, because it may start before the step comes.
        """
        return (
            self._run_state.asks(pipeline, step)
            if pipeline.id in self._run_state.cursors
            else pipeline.may_get(step)
        )

    def _open_steps(self, pipeline: Pipeline) -> list[int]:
        run_state, schedule = self._run_state, self._run_state.schedule
        if cursor := run_state.cursors.get(pipeline.id):
            offered = [step for step in schedule.offers if run_state.gives(pipeline, step)]
            # Steps that were promised beyond the run's end never come.
            return [step for step in offered + cursor.uncommitted() if step < run_state.end]
        # A pipeline that has yet to start will get the promised steps that no rank has put.
        coming = (step for step in schedule.offers + schedule.admitted if step >= schedule.reached)
        return [
            step
            for step in coming
            if pipeline.may_get(step) and pipeline.id not in schedule.withheld.get(step, ())
        ]

    def _has_credits(self, level: Level, asking: list[Pipeline], step: int) -> bool:
        return len(level.window) + self._needed(level, asking, step) <= level.limit

    def _needed(self, level: Level, asking: list[Pipeline], step: int) -> int:
        # Pipelines of fewer steps each have a credit kept for them, or skips could hit all of theirs.
        rarest = max(pipeline.steps.stride for pipeline in asking)
        rarer = len({pipeline.steps.stride for pipeline in level.pipelines if pipeline.steps.stride > rarest})
        needed = 1 + max(0, min(rarer, level.limit - 1, self._budget.credits - 1))
        if level.window and (stretch := self._stretch_to_begin(level, asking, step)):
            needed = max(needed, stretch, min(RESTART_WINDOWS * stretch, int(RESTART_SHARE * level.limit)))
        return needed

    def _stretch_to_begin(self, level: Level, asking: list[Pipeline], step: int) -> int:
        """The longest time window that would begin to fill again with this step, or 0 if none would.

        Evenly spread skips would never let it fill. It is the whole level's backlog that has to shrink first,
        since the window's own pipeline may be the quickest there.
        """
        run_state = self._run_state
        return max(
            (
                pipeline.stretch
                for pipeline in asking
                if pipeline.stretch > 1 and run_state.asks(pipeline, before := step - pipeline.steps.stride)
                if before not in level.window and not self._was_given(pipeline, before)
            ),
            default=0,
        )

    def _was_given(self, pipeline: Pipeline, step: int) -> bool:
        return step in self._run_state.schedule.admitted and self._run_state.gives(pipeline, step)

    def _explain(self, level: Level, slowest_rank: int | None) -> Refusal:
        reached = self._run_state.schedule.reached
        backlogs = {
            pipeline.id: [step for step in self._held[pipeline.id] if step < reached]
            for pipeline in level.pipelines
        }
        behind = max(level.pipelines, key=lambda pipeline: len(backlogs[pipeline.id]))
        if not backlogs[behind.id]:
            return Refusal(Cause.MEMORY, "overload: the workers' memory is taken up by other steps")
        # Ranks that keep together are one step apart while they put.
        if slowest_rank is not None and slowest_rank <= min(*backlogs[behind.id], reached - 2):
            return Refusal(Cause.SLOW_RANK, f"overload: the slowest rank is only at step {slowest_rank}")
        analysis = f"analysis {behind.name!r} of job {self._jobs[behind.id].name!r}"
        if (cursor := self._run_state.cursors.get(behind.id)) and cursor.is_held_up:
            return Refusal(Cause.MEMORY, f"overload: {analysis} waits for its recorder")
        return Refusal(Cause.SLOW_ANALYSIS, f"overload: {analysis} is behind")
