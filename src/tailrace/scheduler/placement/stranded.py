"""Second copies for the steps that their ranks have left on one worker.

The plan keeps memory back for the loss of a worker, and for the next run. Those steps are copied into it
while it is unused. Nobody is told that they are safe, so the room can be taken back once it is needed.
"""

from functools import cached_property
from itertools import groupby

import numpy as np

from tailrace.protocol.control.placement import Backlog, Pipeline, Placement
from tailrace.protocol.control.run_state import RunState
from tailrace.scheduler.placement import memory_plan
from tailrace.scheduler.placement.demand import Bytes, Demand


def backlog_of(pipeline: Pipeline, run_state: RunState, demand: Demand, state_bytes: int = 0) -> Backlog:
    """What a pipeline of the present run holds once its ranks have left."""
    leased = [step for step in run_state.cursors[pipeline.id].leased if step < run_state.end]
    pieces = tuple((int(size), len([*alike])) for size, alike in groupby(demand.pinned[pipeline.id].tolist()))
    single = tuple(step for step in leased if step in run_state.schedule.unreplicated)
    return Backlog(pieces, len(leased), state_bytes, single)


class SpareRoom:
    """The memory that the plan leaves unused under one placement."""

    def __init__(self, placement: Placement, demand: Demand) -> None:
        self._placement, self._demand = placement, demand

    def single_steps(self, run_state: RunState, steps: float, copy_cost: float) -> dict[int, list[int]]:
        """By pipeline whose ranks are leaving or gone: the leased steps that have no room for a second copy.

        An open run keeps the room for this many `steps`, in the units of a budget with this `copy_cost`.
        The oldest steps are copied first, because the later ones may lag to them.
        """
        backlogs = [(pipeline, backlog.without_optional()) for pipeline, backlog in self._backlogs(run_state)]
        if not any(backlog.single for _, backlog in backlogs):
            return {}
        now = self._present
        free = now.room
        if not run_state.has_backups:
            free = free - now.lagged - steps * np.maximum(now.first, now.both / (1 + copy_cost))
        single: dict[int, list[int]] = {}
        second_copies: dict[int, Bytes] = {}
        for pipeline, backlog in backlogs:
            leased = run_state.cursors[pipeline.id].leased
            own = single[pipeline.id] = [step for step in leased if step in backlog.single]
            left = backlog._replace(steps=len(leased), single=tuple(own))
            held, second_copies[pipeline.id] = memory_plan.backlog_loads(self._placement, left)
            free = free - held
        for number, copy in second_copies.items():
            while single[number] and (copy <= free)[copy > 0].all():
                free = free - copy
                del single[number][0]
        return single

    @cached_property
    def _present(self) -> memory_plan.PresentLoads:
        return memory_plan.present_loads(self._placement, self._demand)

    def _backlogs(self, run_state: RunState) -> list[tuple[Pipeline, Backlog]]:
        """Those of the pipelines whose ranks are leaving or gone, with the highest priority first."""
        jobs = sorted(self._placement.running(), key=lambda job: -job.priority)
        return [
            (each, each.draining.backlog if each.draining else backlog_of(each, run_state, self._demand))
            for job in jobs
            for each in job.pipelines
            if each.id in run_state.cursors and (each.draining or run_state.has_backups)
        ]
