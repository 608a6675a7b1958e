"""Naming the analysis and the worker behind an overload, from the workers' own measurements.

A step's pieces travel to the workers, and executors then work on them. An analysis falls behind once either
takes longer than the time between its steps, on any one worker. Advice is given only if the figures bear it
out: more workers help only with work that is spread over the ranks, and only until each has a single rank.
"""

from collections.abc import Callable, Mapping, Sequence
from math import floor, inf
from statistics import median_low
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tailrace.protocol.control.placement import JobEntry, Pipeline, Placement
from tailrace.protocol.control.run_state import RunState
from tailrace.protocol.control.status import Diagnosis
from tailrace.protocol.control.step_timings import FULL_SHARE
from tailrace.protocol.wire import executor_stats
from tailrace.protocol.wire.executor_stats import ExecutorStats
from tailrace.protocol.wire.messages.reading import WorkerStats

STEPS_UNDER_WAY = 3
"""An analysis that keeps up may have a step on the links, one in the executors and one at its coordinator."""
LEAST_DELAY_S = 2.0
"""Quick steps are committed in batches, so a shorter backlog than this means nothing."""
FILLED_SHARE = 0.5
"""A link that carries less than this share of its capacity is waiting for its senders."""
ALIKE_SHARE = 0.75
"""A time of at least this share of another may differ from it by chance."""
NO_CAUSE = "No worker has been slow on average, so the trouble may be over, or have only just begun."
ADD_WORKERS = "Add workers on further machines"


class _Cause(NamedTuple):
    worker: str
    finding: str
    advice: str = ""


def steps_behind(pipeline: Pipeline, run_state: RunState) -> int:
    """How many of the steps that it asks for have been put, and have no result yet."""
    run_state, first = run_state.seen_by(pipeline), run_state.first_of(pipeline)
    if first is None or pipeline.ended:
        return 0
    end = min(run_state.schedule.reached, run_state.end_of(pipeline))
    return len(pipeline.steps.between(max(first, run_state.watermark_of(pipeline).step), end))


class Measurements:
    """The answers of a placement's serving workers to one round of probes."""

    def __init__(self, placement: Placement, stats: Sequence[WorkerStats | None]) -> None:
        self._placement = placement
        self._workers = {
            member.name: report for member, report in zip(placement.members, stats, strict=False) if report
        }
        self._fed = [
            (job, pipeline) for job in placement.fed() if not job.is_peek for pipeline in job.pipelines
        ]
        self.period_s = median_low([own.period_s for own in self._workers.values() if own.period_s] or [0.0])
        tables = [report.executors for report in self._workers.values()]
        self._rows = np.frombuffer(b"".join(tables), executor_stats.ROW)
        self._pipelines = self._rows["pipeline"].copy()
        counts = np.array([len(table) // executor_stats.ROW.itemsize for table in tables], int)
        self._names = np.array(list(self._workers), object).repeat(counts)
        """Every executor's row, with its pipeline and its worker's name."""

    def rows_of(self, pipeline: Pipeline) -> tuple[NDArray[Any], NDArray[Any]]:
        """The names of the workers that have an executor for it, and a table of those executors' figures."""
        places = np.flatnonzero(self._pipelines == pipeline.id)
        return self._names[places], self._rows.take(places)

    def executors_of(self, pipeline: Pipeline) -> dict[str, ExecutorStats]:
        """By the worker's name."""
        names, rows = self.rows_of(pipeline)
        return dict(zip(names, executor_stats.listed(rows), strict=True))

    def diagnose(self, run_state: RunState) -> Diagnosis | None:
        """Of the analyses that are behind, explains the one whose steps take the most of their time."""
        behind = [
            (job, pipeline, steps)
            for job, pipeline in self._fed
            if (steps := steps_behind(pipeline, run_state)) > 1
            and steps * self._allowed_s(pipeline) >= LEAST_DELAY_S
        ]
        if not behind or not run_state.is_open:
            return None
        job, pipeline, steps = max(behind, key=lambda late: self._load(late[1]))
        if cause := self._damage() or self._slow_link(self._load(pipeline)):
            job, pipeline, steps = max(behind, key=lambda late: self._bytes_per_s(late[1]))
        else:
            cause = self._long_step(pipeline) or self._slow_tasks(pipeline) or self._slow_last_step(pipeline)
            cause = cause and self._beside_relieved_worker(pipeline, cause)
        if cause is None:
            job, pipeline, steps = max(behind, key=lambda late: late[2])
            if steps <= STEPS_UNDER_WAY or run_state.bottleneck:  # The reason for the skips says more.
                return None
            is_held_up = run_state.cursors[pipeline.id].is_held_up
            cause = _Cause("", f"It waits for its {pipeline.consumer}." if is_held_up else NO_CAUSE)
        others = f" ({len(behind)} analyses are behind)" if len(behind) > 1 else ""
        finding = f"{_name(job, pipeline)} is {steps} steps behind{others}. {cause.finding}"
        return Diagnosis(job.name, pipeline.name, cause.worker, finding, cause.advice)

    def _allowed_s(self, pipeline: Pipeline) -> float:
        """The time between the pipeline's steps."""
        return self.period_s * pipeline.steps.stride

    def _load(self, pipeline: Pipeline) -> float:
        _, rows = self.rows_of(pipeline)
        longest_s = max(rows[column].max(initial=0) for column in ("step_s", "last_step_s", "unfinished_s"))
        return float(longest_s) / self._allowed_s(pipeline)

    def _bytes_per_s(self, pipeline: Pipeline) -> float:
        return float(self.rows_of(pipeline)[1]["step_bytes"].sum()) / self._allowed_s(pipeline)

    def _beside_relieved_worker(self, pipeline: Pipeline, cause: _Cause) -> _Cause:
        """If most workers are full after taking over a slow one's ranks, that one is to blame."""
        executors, speeds = self.executors_of(pipeline), self._placement.speeds
        times_s = {name: max(row.step_s, row.last_step_s) for name, row in executors.items()}
        are_most_full = self._usual(times_s, cause.worker) >= FULL_SHARE * self._allowed_s(pipeline)
        if min(speeds, default=1) == 1 or not are_most_full:
            return cause
        worker = self._placement.members[speeds.index(min(speeds))].name
        finding = f"Worker {worker} was slow, and the others are full with its ranks. {cause.finding}"
        return _Cause(worker, finding, f"Check the cores and the link of worker {worker}, or replace it.")

    def _usual(self, figures: Mapping[str, float], worst: str) -> float:
        """The median over all workers but the worst. One without a figure has none of that work."""
        return median_low([figures.get(name, 0.0) for name in self._workers if name != worst] or [0.0])

    def _long_step(self, pipeline: Pipeline) -> _Cause | None:
        """A step's time is known only once it ends, which it may never do if it hangs or gets no core."""
        for worker, row in self.executors_of(pipeline).items():
            if row.unfinished_s > 2 * max(row.step_s, row.last_step_s, self._allowed_s(pipeline)):
                finding = f"One step has taken {row.unfinished_s:.0f} s so far on worker {worker}."
                return _Cause(
                    worker,
                    finding,
                    "If it hangs, cancel the job. If not, see what else runs on that machine.",
                )
        return None

    def _slow_tasks(self, pipeline: Pipeline) -> _Cause | None:
        executors, allowed_s = self.executors_of(pipeline), self._allowed_s(pipeline)
        times_s = {name: row.step_s for name, row in executors.items()}
        if max(times_s.values(), default=0.0) < FULL_SHARE * allowed_s:
            return None
        worker = _slowest(times_s, allowed_s)
        slowest, usual_s = executors[worker], self._usual(times_s, worker)
        finding = f"It gets a step every {_time(allowed_s)}, and takes {self._compared(times_s, worker)}."
        thin = f"thin the analysis to one step in {floor(slowest.step_s / self.period_s / FULL_SHARE) + 1}"
        if lacks_cores := slowest.step_s - slowest.core_wait_s < FULL_SHARE * allowed_s:
            costliest = self._greatest_on(worker, lambda executor: executor.cpu_s)
            finding += (
                f" It waits for a core for {_time(slowest.core_wait_s)} of that. The worker uses "
                f"{self._workers[worker].cores:.2f} cores, and the costliest there is {costliest}."
            )
        is_coordinator = worker == self._placement.members[pipeline.coordinators[0]].name
        is_gathered = is_coordinator and len(self._workers) > 1 and slowest.step_s - usual_s >= allowed_s
        if usual_s >= FULL_SHARE * allowed_s and slowest.ranks > 1 and (lacks_cores or not is_gathered):
            advice = f"{ADD_WORKERS}, or {thin}."
        elif lacks_cores:
            advice = f"Give that worker more cores, stop what else runs on them, or {thin}."
        elif slowest.ranks <= 1 or is_gathered:
            advice = f"More workers would not help, since that work lies on one. Speed it up, or {thin}."
        else:
            advice = f"Speed it up, or {thin}."
        return _Cause(worker, finding, advice)

    def _slow_last_step(self, pipeline: Pipeline) -> _Cause | None:
        """A mean takes many steps to show trouble that has just begun. One step is too little for advice."""
        times_s = {name: row.last_step_s for name, row in self.executors_of(pipeline).items()}
        if max(times_s.values(), default=0.0) <= (allowed_s := self._allowed_s(pipeline)):
            return None
        worker = _slowest(times_s, allowed_s)
        finding = (
            f"It gets a step every {_time(allowed_s)}, and the last took {self._compared(times_s, worker)}."
        )
        return _Cause(worker, finding)

    def _compared(self, times_s: Mapping[str, float], worker: str) -> str:
        others = f" ({_time(usual_s)} on most others)" if (usual_s := self._usual(times_s, worker)) else ""
        return f"{_time(times_s[worker])} on worker {worker}{others}"

    def _greatest_on(self, worker: str, cost_of_step: Callable[[ExecutorStats], float]) -> str:
        """Names the analysis that costs the worker the most, given how often each gets a step."""
        executors = executor_stats.unpack(self._workers[worker].executors)
        costs = {
            _name(job, pipeline): cost_of_step(executors[pipeline.id]) / pipeline.steps.stride
            for job, pipeline in self._fed
            if pipeline.id in executors
        }
        return max(costs, key=costs.__getitem__, default="")

    def _link_load(self, own: WorkerStats) -> float:
        """The share of the time for which the link would be busy, if its largest reader got every step."""
        executors = executor_stats.unpack(own.executors)
        needs_bytes_per_s = [
            executors[pipeline.id].step_bytes / self._allowed_s(pipeline)
            for _, pipeline in self._fed
            if pipeline.id in executors
        ]
        return own.receiving_share * max(
            1.0, max(needs_bytes_per_s, default=0) / max(1.0, own.received_bytes_per_s)
        )

    def _damage(self) -> _Cause | None:
        """A link that is busy with tries that all fail would otherwise pass for a slow one."""
        for worker, own in self._workers.items():
            if ranks := own.garbled_ranks:
                others = f" and {len(ranks) - 1} more" if len(ranks) > 1 else ""
                finding = f"The network damages every try from rank {ranks[0]}{others} to worker {worker}."
                return _Cause(
                    worker, finding, "Have the cables, cards and switch ports between them checked."
                )
        return None

    def _slow_link(self, tasks_load: float) -> _Cause | None:
        shares = {name: report.receiving_share for name, report in self._workers.items()}
        worker = max(shares, key=shares.__getitem__)
        own, usual = self._workers[worker], self._usual(shares, worker)
        if own.receiving_share < FULL_SHARE or self._link_load(own) <= tasks_load:
            return None
        finding = (
            f"The link of worker {worker} is busy {own.receiving_share:.0%} of the time, "
            f"at {own.received_bytes_per_s / 1e6:,.1f} MB/s"
        )
        finding += f" (most others: {usual:.0%})." if len(shares) > 1 else "."
        if reader := self._greatest_on(worker, lambda executor: executor.step_bytes):
            finding += f" Its largest reader is {reader}."
        if own.received_bytes_per_s < FILLED_SHARE * own.link_bytes_per_s < inf:
            advice = "It could carry more, so check the links of its ranks, or read less."
        elif usual < FULL_SHARE:
            advice = "Check that link, or read less."
        elif own.link_bytes_per_s < inf and len(self._placement.primaries) > len(shares):
            advice = f"{ADD_WORKERS}, or read less."
        else:
            advice = "Read less."
        return _Cause(worker, finding, advice)


def _slowest(times_s: Mapping[str, float], allowed_s: float) -> str:
    """Of several workers that are too slow by about as much, it is the first, so that the name stays."""
    most_s = max(times_s.values())
    least_s = min(most_s, max(allowed_s, ALIKE_SHARE * most_s))
    return next(worker for worker, time_s in times_s.items() if time_s >= least_s)


def _name(job: JobEntry, pipeline: Pipeline) -> str:
    """Analyses that share their work cannot be told apart, so all of them are named."""
    return f"analysis {' with '.join(map(repr, pipeline.analyses))} of job {job.name!r}"


def _time(seconds: float) -> str:
    return f"{seconds * 1000:.3g} ms" if seconds < 0.1 else f"{seconds:.2f} s"
