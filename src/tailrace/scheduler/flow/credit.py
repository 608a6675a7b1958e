"""The credit windows: which pipelines a step may be offered to.

Each priority level has a window of the steps that its pipelines were offered, and have yet to commit.
A step goes to the levels from the top down, as far as the first whose window or memory is full. So pipelines
of one priority share their verdicts, and a lower level can hold only the memory that the higher ones can
spare.

Ranks keep the steps of the top level, so their slots are its window. Levels that are sent only summaries take
neither slots nor memory, and so the top level is the first that is sent elements. Some levels may have more
steps than there are slots: one with a time window, those below the top, and a top level whose slots are few
only because a lower one's pieces are large. Ranks hand those steps over to the workers. While the links are
too slow for that, a step with elements needs a free slot, unless it is for the highest level.

Under a lean budget the top level's steps are charged for one copy. A lower level's are charged for two, since
the ranks must be rid of them as soon as the top level is done.
"""

from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence, Set
from enum import Enum, auto
from math import inf
from typing import NamedTuple

from tailrace.protocol.control.placement import JobEntry, Pipeline
from tailrace.protocol.control.progress_report import ProgressReport
from tailrace.protocol.control.run_state import RunState
from tailrace.protocol.wire.documents import LEAST_SLOTS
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
AWAITS_STATICS = Refusal(
    Cause.MEMORY, "overload: other steps leave the workers no room for its static arrays"
)
ROUNDING = 1e-9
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
    room: float
    """The most memory that this level and the lower ones may hold together, in whole steps."""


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


def _spare_steps(room: float, pipelines: list[Pipeline]) -> int:
    """How many steps' worth of `room` to leave unused.

    A lone pipeline with room for just two steps needs both, to receive one while it analyses the other.
    """
    return max(1, int(room) // 4) if room >= (2 if len(pipelines) > 1 else 3) else 0


class Credit:
    def __init__(
        self,
        run_state: RunState,
        jobs: Sequence[JobEntry],
        budget: Budget,
        most_steps: int,
        earlier: Mapping[int, Budget] | None = None,
    ) -> None:
        """`most_steps` limits a window whatever the memory, so that results stay live.

        `earlier` has the budgets of the steps that were cut into tiles for other jobs than these.
        """
        self._earlier = earlier or {}
        self.full: set[int] = set()
        """The priorities whose own windows or memory have kept a step from them."""
        self._run_state, self._budget = run_state, budget
        self._jobs = {pipeline.id: job for job in jobs for pipeline in job.pipelines}
        self._pipelines = [pipeline for job in jobs for pipeline in job.pipelines]
        self._held = {pipeline.id: set(self._open_steps(pipeline)) for pipeline in self._pipelines}
        self._unreplicated = set(run_state.schedule.unreplicated)
        self._levels: list[Level] = []
        room, active = budget.room, active_pipelines(run_state, jobs)
        self._top = {pipeline.id for pipeline in top_pipelines(active, budget)}
        self._active = {pipeline.id for pipelines in active.values() for pipeline in pipelines}
        for pipeline in self._pipelines:
            self._held[pipeline.id].update(self._unreserved_lags(pipeline, active))
        for priority, pipelines in active.items():
            limit = min(MAX_CREDITS, most_steps)
            if pipelines[0].id in self._top:
                limit = min(limit, self._top_window(priority))
            if budget.result_room and (cost := self._step_cost(pipelines)):
                # Large results shorten each level's own window, so no level waits for another's to shrink.
                left = room - budget.result_room
                limit = min(limit, max(LEAST_SLOTS, int((left - _spare_steps(left, pipelines)) / cost)))
            if (stretch := max(pipeline.stretch for pipeline in pipelines)) > 1:
                limit = max(limit, stretch + budget.ahead)
            window = set().union(*(self._held[pipeline.id] for pipeline in pipelines))
            reserve = self._reserve(room, priority, pipelines)
            self._levels.append(Level(priority, pipelines, window, limit, room - reserve))
            if any(pipeline.id not in budget.summarised for pipeline in pipelines):  # Summaries take no room.
                room -= (budget.ahead + 1) * self._step_cost(pipelines) + (0 if budget.is_lean else 1)

    @property
    def in_use(self) -> float:
        """What the steps that are offered or in progress take, in whole steps."""
        return self._in_use(self._held)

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

    def grant(
        self, step: int, slowest_rank: int | None, *, taken_slots: int = 0, lowest_holder: float = inf
    ) -> Grant:
        """Takes the credits of the pipelines that get the step.

        `slowest_rank` is that rank's next step, or None while some rank has yet to say where it is.
        `lowest_holder` is the lowest priority that holds steps, where a hung pipeline is below all.
        """
        run_state, cursors = self._run_state, self._run_state.cursors
        asking = {pipeline.id for pipeline in self._pipelines if self._asks(pipeline, step)}
        withheld = {
            n: UNRECORDED if cursors[n].is_held_up else SUSPENDED
            for n in asking & cursors.keys()
            if cursors[n].suspended
        }
        withheld |= {n: UNREADY for n in asking & cursors.keys() if step < cursors[n].since}
        # A newcomer cannot have the room that a lower or hung job holds, but its equals need not wait too.
        for n in sorted(asking.difference(withheld)):
            if self._awaits_statics(job := self._jobs[n]) and job.priority > lowest_holder:
                withheld[n] = AWAITS_STATICS
                self.full.add(job.priority)
        if self._budget.is_lean:
            self._unreplicated.add(step)
        granted: list[int] = []
        refused, refusal = None, None
        for level in self._levels:
            pipelines = [
                pipeline
                for pipeline in level.pipelines
                if pipeline.id in asking and pipeline.id not in withheld
            ]
            if pipelines and refusal is None:
                if not self._has_room(level, pipelines, step):
                    refusal = self._explain(level, slowest_rank)
                elif not self._has_slot(level, pipelines, taken_slots):
                    refusal = NO_SLOT
                if refusal:
                    self.full.add(refused := level.priority)
            for pipeline in pipelines:
                if refusal:
                    withheld[pipeline.id] = refusal
                else:
                    level.window.add(step)
                    self._held[pipeline.id].add(step)
                    if run_state.gives(pipeline, step):
                        granted.append(pipeline.id)
        return Grant(granted, withheld, refused)

    def is_top_starved(self) -> bool:
        """Whether the top level has been refused a step although it holds none."""
        return any(
            n.priority in self.full and not n.window for n in self._levels if n.pipelines[0].id in self._top
        )

    def catch_up(self) -> bool:
        """Supposes that all but the suspended pipelines catch up. Returns whether a step would then fit."""
        for pipeline in self._active:
            self._held[pipeline].clear()
        self.admit_copies(is_ending=False)
        needed = self._in_use(self._held) + self._budget.cost(self._top)
        return self._free_slots() > 0 and needed <= self._budget.room

    def admit_copies(self, *, is_ending: bool) -> list[int]:
        """Takes the room for the second copies that are needed and fit. Returns the steps still without.

        A copy is needed once the ranks should no longer keep the step. The oldest go first, because a later
        step is not safe without them. Copies always leave room for one more step.
        """
        schedule, budget = self._run_state.schedule, self._budget
        if not budget.is_lean:  # Each step is charged for both copies, but a loss may have shrunk the room.
            fits = self._in_use(self._held) + 1 <= budget.room + ROUNDING
            return sorted(self._unreplicated.difference(schedule.leased if fits else ()))
        for step in sorted(self._unreplicated.intersection(schedule.leased)):
            if is_ending or step not in schedule.kept:
                before = self._in_use(self._held)
                self._unreplicated.remove(step)
                is_free = self._in_use(self._held) <= before + ROUNDING
                if not is_free and self._needed_with_copy(step, is_ending) > budget.room:
                    self._unreplicated.add(step)
        return sorted(self._unreplicated)

    def _needed_with_copy(self, step: int, is_ending: bool) -> float:
        """The memory that a second copy calls for: what is in use with it, and what it must leave free.

        A copy cannot be taken back, and that of a hung analysis stays for good. So it must leave room for the
        steps that follow, including those of a later job or of the next run.
        """
        in_use, free_slots = self._in_use(self._held), self._free_slots()
        below_top = self._in_use(
            {pipeline: steps for pipeline, steps in self._held.items() if pipeline not in self._top}
        )
        is_lower = any(step in self._held[pipeline] for pipeline in self._active - self._top)
        if is_ending and not is_lower:
            return in_use + 1 + self._budget.lag_cost
        if is_lower or (self._top and free_slots <= 1):  # The top level cannot go on without this buffer.
            return max(in_use, below_top + self._budget.cost(self._top))
        # A further buffer is of use only while the workers have room for a step in each.
        return max(in_use, below_top + max(1, free_slots))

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
        """How many of the top level's steps the ranks can keep, beside lags and steps that lack a copy."""
        schedule, budget = self._run_state.schedule, self._budget
        top = [pipeline for pipeline in self._pipelines if pipeline.id in self._top]
        stranded = self._unreplicated.intersection(schedule.leased).difference(schedule.kept)
        free = budget.slots - kept_lags(top, budget) - len(stranded)
        return min(free, LEAST_SLOTS) if budget.is_lean else free

    def _reserve(self, room: float, priority: int, pipelines: list[Pipeline]) -> float:
        """The memory that a level leaves unused, so that others can go on if one of its pipelines hangs."""
        own = {pipeline.id for level in self._levels for pipeline in level.pipelines} | {
            pipeline.id for pipeline in pipelines
        }
        others = {pipeline: steps for pipeline, steps in self._held.items() if pipeline not in own}
        budget = self._budget
        is_on_ranks = budget.is_lean and pipelines[0].id in self._top
        copies = 1 if is_on_ranks else 1 + budget.copy_cost
        # Lower levels live on the top level's reserve, since a lean budget has no other room for them.
        below = {n: steps for n, steps in others.items() if is_on_ranks and self._jobs[n].priority < priority}
        lower = self._cost_of(below)
        left = room - (self._cost_of(others) - lower)
        # The room for a lag is of use only beside a step of the hung pipeline and one of the others.
        lag = budget.suspended_lag_room({pipeline.id: pipeline.depth for pipeline in pipelines})
        reserve = min(lag, max(0.0, left - 2 * copies))
        if is_on_ranks:
            reserve += budget.forwarding_room(left - reserve)
        reserve += copies * _spare_steps((left - reserve) / copies, pipelines)
        return max(0.0, reserve - lower)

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

    def _unreserved_lags(self, pipeline: Pipeline, active: Mapping[int, list[Pipeline]]) -> list[int]:
        """The lagged steps of a suspended pipeline that have no room reserved for them.

        Pipelines of one priority share the room for their lags, but a suspended one lags to other steps.
        """
        if (cursor := self._run_state.cursors.get(pipeline.id)) is None or not cursor.suspended:
            return []
        depth = max((equal.depth for equal in active.get(self._jobs[pipeline.id].priority, ())), default=0)
        return [step for step in reversed(cursor.leased) if step < cursor.watermark.step][:depth]

    def _has_room(self, level: Level, asking: list[Pipeline], step: int) -> bool:
        if any(self._awaits_statics(self._jobs[pipeline.id]) for pipeline in asking):
            return False
        # Pipelines of fewer steps each have a credit kept for them, or skips could hit all of theirs.
        rarest = max(pipeline.steps.stride for pipeline in asking)
        rarer = len({pipeline.steps.stride for pipeline in level.pipelines if pipeline.steps.stride > rarest})
        needed = 1 + max(0, min(rarer, level.limit - 1, self._budget.credits - 1))
        if level.window and (stretch := self._stretch_to_begin(level, asking, step)):
            needed = max(needed, stretch, min(RESTART_WINDOWS * stretch, int(RESTART_SHARE * level.limit)))
        if not (cost := self._step_cost(asking)):
            return len(level.window) + needed <= level.limit
        if asking[0].id in self._top and not level.window and self._budget.is_lean:
            # A level that has just been displaced from the top is owed more copies than may ever fit.
            # The reserve gives way too, since it may be only this step that frees a lag's second copy.
            return self._in_use(self._held) + needed * cost <= self._budget.room and needed <= level.limit
        is_lower = any(self._jobs[pipeline].priority > level.priority for pipeline in self._top)
        return (
            len(level.window) + needed <= level.limit
            and self._memory(level.priority) + needed * cost <= level.room
            and (not is_lower or self._memory(None, but=step) + max(1, cost) <= self._budget.room)
        )

    def _awaits_statics(self, job: JobEntry) -> bool:
        is_due = job.static_step in self._run_state.schedule.statics_due
        return job.id in self._budget.static_bytes and not is_due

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

    def _memory(self, priority: int | None, but: int | None = None) -> float:
        """The memory of the suspended pipelines and those up to this priority. None stands for all."""
        return self._cost_of(
            {
                pipeline: steps - {but}
                for pipeline, steps in self._held.items()
                if priority is None
                or self._jobs[pipeline].priority <= priority
                or pipeline not in self._active
            }
        )

    def _step_cost(self, pipelines: list[Pipeline]) -> float:
        """What one more step takes for these pipelines of one level."""
        copies = 1 if pipelines[0].id in self._top else 1 + self._budget.copy_cost
        return copies * self._budget.cost([pipeline.id for pipeline in pipelines])

    def _cost_of(self, held: Mapping[int, Set[int]]) -> float:
        """What these pipelines' steps take, with the second copies that the lower levels are still owed."""
        return self._in_use(held, owed=self._active - self._top)

    def _in_use(self, held: Mapping[int, Set[int]], owed: Set[int] = frozenset()) -> float:
        """What these pipelines' steps take, with the second copies that have been admitted or are `owed`."""
        holders: dict[int, list[int]] = defaultdict(list)
        for pipeline, steps in held.items():
            for step in steps:
                holders[step].append(pipeline)
        if not self._budget.is_lean:
            return sum(self._first_copy(step, pipelines) for step, pipelines in holders.items())
        copied = defaultdict(set, {step: set(pipelines) for step, pipelines in holders.items()})
        for pipeline in self._budget.lagging & held.keys() & self._run_state.cursors.keys():
            cursor = self._run_state.cursors[pipeline]
            for step in [step for step in cursor.leased if step < cursor.watermark.step][-1:]:
                copied[step].add(pipeline)
        total, copy_cost = 0.0, self._budget.copy_cost
        for step, pipelines in copied.items():
            first = self._first_copy(step, holders[step])
            if step in self._unreplicated:
                lower = [pipeline for pipeline in holders[step] if pipeline in owed]
                total += max(first, (1 + copy_cost) * self._first_copy(step, lower))
            else:
                total += first + copy_cost * self._first_copy(step, pipelines)
        return total

    def _first_copy(self, step: int, pipelines: Collection[int]) -> float:
        then = self._earlier.get(step, self._budget)
        return then.cost(pipelines) * then.step_bytes / self._budget.step_bytes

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
