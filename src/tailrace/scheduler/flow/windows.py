"""How many steps each priority may hold, and how far ahead. The bytes are the ledger's business.

A priority's window has the steps that its pipelines were offered, and have yet to commit. Ranks keep the
steps of the top level, so their slots are its window. Levels that are sent only summaries take no slots, so
the top level is the first that is sent elements. The others' steps are handed over to the workers when a slot
is needed. So are the top level's, if it has a time window, or if its slots are few only because a lower
level's pieces are large. So are the steps that only a lingering pipeline holds, which may turn out to hang.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import NamedTuple, TypeAlias

from tailrace.protocol.control.jobs import MOST_STEPS
from tailrace.protocol.control.placement import JobEntry, Pipeline
from tailrace.protocol.control.run_state import Cursor, RunState
from tailrace.scheduler.flow.rate import MIN_AHEAD
from tailrace.scheduler.placement.memory_plan import Budget

ByPriority: TypeAlias = Mapping[int, list[Pipeline]]


class Level(NamedTuple):
    """The pipelines of one priority, which are offered each step together."""

    priority: int
    pipelines: list[Pipeline]
    limit: int
    """The most steps in its window."""
    ahead: int
    """How many coming steps it may be promised."""
    gives_way: bool
    """As in `Offer`."""
    slots: int
    """How many of its steps a rank can hold at once, which is all that it takes in a row on slow links."""

    @property
    def near(self) -> int:
        """How many coming steps it needs to be sure of skipping none. The rest only bridge an outage."""
        return min(self.ahead, max(MIN_AHEAD, self.ahead // 2))


def levels(
    run_state: RunState, jobs: Sequence[JobEntry], budget: Budget, ahead: int, behind: int
) -> list[Level]:
    """The levels from the highest down. `ahead` and `behind` are the steps that the pace calls for."""
    active = _active_pipelines(run_state, [job for job in jobs if run_state.has_started(job)])
    bulky, on_ranks = _bulky(active, budget), _kept_on_ranks(active, budget)
    found: list[Level] = []
    for priority, pipelines in active.items():
        slots = budget.slots if priority in bulky else MOST_STEPS
        limit = min(MOST_STEPS, ahead + behind)
        if priority == (bulky or [*active])[0]:
            own_slots = budget.own_slots.get(priority, slots) if bulky else slots
            limit = min(
                limit,
                own_slots - _kept_lags(pipelines, budget) + len(_left_behind(run_state, pipelines, budget)),
            )
        # Promises take buffers too. They leave half to the steps that other levels have in progress.
        is_alone = priority == on_ranks and len(bulky or active) == 1
        own_ahead = min(ahead, limit, slots if is_alone else max(MIN_AHEAD, slots // 2))
        if priority in bulky and budget.credits < MOST_STEPS:  # They also leave memory for a job that comes.
            own_ahead = min(own_ahead, max(MIN_AHEAD + 1, budget.credits // 2))
        if (span := max(pipeline.span for pipeline in pipelines)) > 1:
            limit = max(limit, span + own_ahead)
        gives_way = bool(found) and priority in bulky and priority != on_ranks
        found.append(Level(priority, pipelines, limit, own_ahead, gives_way, slots))
    return found


def kept_steps(run_state: RunState, jobs: Sequence[JobEntry], budget: Budget) -> list[int]:
    """The steps whose second copy stays on the ranks: the top level's open ones, and its latest lags."""
    active = _active_pipelines(run_state, jobs)
    if (priority := _kept_on_ranks(active, budget)) is None:
        return []
    # A job that has yet to start counts too, since it needs the slots for its first offers.
    cursors = [*filter(None, (run_state.cursors.get(pipeline.id) for pipeline in active[priority]))]
    in_progress = {step for cursor in cursors for step in cursor.uncommitted()}
    lagged = sorted({step for cursor in cursors for step in cursor.leased} - in_progress, reverse=True)
    in_progress -= _left_behind(run_state, active[priority], budget)
    return sorted([*in_progress, *lagged[: _kept_lags(active[priority], budget)]])


def used_before(cursors: Mapping[int, Cursor], budget: Budget) -> int:
    """How far the quickest of these pipelines has come, among those that have to wait for elements."""
    waiting = cursors.keys() - budget.summaries_suffice
    return max((cursors[pipeline].watermark.step for pipeline in waiting), default=0)


def _left_behind(run_state: RunState, pipelines: Sequence[Pipeline], budget: Budget) -> set[int]:
    """The steps that only lingering pipelines have yet to commit.

    Another must have used their elements. Else the links may be too slow, and copies would slow them more.
    """
    cursors = {
        pipeline.id: cursor for pipeline in pipelines if (cursor := run_state.cursors.get(pipeline.id))
    }
    used = used_before(cursors, budget)
    steps = {
        step for cursor in cursors.values() if cursor.lingers for step in cursor.uncommitted() if step < used
    }
    return steps.difference(
        *(cursor.uncommitted() for cursor in cursors.values() if steps and not cursor.lingers)
    )


def _active_pipelines(run_state: RunState, jobs: Sequence[JobEntry]) -> ByPriority:
    """By priority, highest first: the pipelines that are neither suspended nor at their end."""
    active: dict[int, list[Pipeline]] = defaultdict(list)
    for job in sorted(jobs, key=lambda job: -job.priority):
        for pipeline in job.pipelines:
            cursor = run_state.cursors.get(pipeline.id)
            if not (cursor and (cursor.suspended or cursor.watermark.step >= run_state.end_of(pipeline))):
                active[job.priority].append(pipeline)
    return active


def _bulky(active: ByPriority, budget: Budget) -> list[int]:
    """The priorities that are sent elements."""
    return [
        priority
        for priority, pipelines in active.items()
        if any(pipeline.id not in budget.summarised for pipeline in pipelines)
    ]


def _kept_on_ranks(active: ByPriority, budget: Budget) -> int | None:
    """The top level's priority, unless it may have more steps than the ranks can keep."""
    top = next(iter(_bulky(active, budget) or active), None)
    if top is None or top in budget.own_slots or any(pipeline.span > 1 for pipeline in active[top]):
        return None
    return top


def _kept_lags(pipelines: Sequence[Pipeline], budget: Budget) -> int:
    """How many committed steps a rank keeps for these pipelines' lags, rather than having them forwarded."""
    return min(budget.slots // 4, max(pipeline.depth for pipeline in pipelines))
