"""Keeping a job's work off the workers that cannot load it, as when they lack one of its packages.

Such a worker fails no step by itself. It reports that it is *unfit*, and is relieved like one that hangs: it
stays a member, and is tried again after a probation. Only if the others cannot take its work is the
pipeline declared *unloadable*, and its steps fail.
"""

from collections.abc import Callable
from typing import NamedTuple

from tailrace.protocol.control.placement import NO_SPEED, PEEK_PRIORITY, Placement
from tailrace.protocol.control.progress_report import PipelineSummary


class Fitness(NamedTuple):
    relieved: frozenset[int] = frozenset()
    """The workers that are to give up their work."""
    unloadable: frozenset[int] = frozenset()


def judge(
    summary: PipelineSummary,
    placement: Placement,
    can_spare: Callable[[frozenset[int]], bool],
) -> Fitness:
    """Takes the jobs from the highest priority down, since not every job's unfit workers may be spared."""
    relieved, unloadable = Fitness()
    for job in sorted(placement.running(), key=lambda job: -job.priority):
        for pipeline in job.pipelines:
            unfit = {worker for number, worker in summary.unfit if number == pipeline.id}
            if not unfit or pipeline.id in summary.untried:
                continue  # The others may turn out to be just as unfit.
            has_kept_work = any(placement.speeds[worker] == NO_SPEED for worker in unfit)
            if has_kept_work or job.priority == PEEK_PRIORITY or not can_spare(relieved | unfit):
                unloadable |= {pipeline.id}
            else:
                relieved |= unfit
    return Fitness(relieved, unloadable)
