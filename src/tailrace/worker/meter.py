"""What a worker measures for the status: its own load, and what each analysis costs it.

A single `Probe` must be enough to tell what is slow, so the worker keeps the little history that rates need.
None of it goes to the scheduler.
"""

import time
from collections import defaultdict, deque
from collections.abc import Mapping
from itertools import chain, pairwise
from statistics import median_low
from typing import NamedTuple

from msgspec.structs import replace

from tailrace.protocol.control.jobs import AnalysisSpec
from tailrace.protocol.control.memory import EXECUTOR_BASE_BYTES
from tailrace.protocol.state.legs import NO_LEG
from tailrace.protocol.state_machine import Link
from tailrace.protocol.wire import executor_stats
from tailrace.protocol.wire.documents import bytes_by_form
from tailrace.protocol.wire.executor_stats import ExecutorStats
from tailrace.protocol.wire.messages import WorkerStats
from tailrace.worker.execution.executors import Executor
from tailrace.worker.execution.task_driver import TaskDriver
from tailrace.worker.ingest.intake import Intake
from tailrace.worker.state_machine import Store
from tailrace.worker.view import Analysis

SAMPLE_S, SAMPLES = 1.0, 10
"""Rates are taken over this many samples, which lie at least this far apart."""


class _Totals(NamedTuple):
    at: float
    cpu_s: float
    received_bytes: int
    receiving_s: float


class _Reached(NamedTuple):
    at: float
    reached: int


class Meter:
    def __init__(self, store: Store, intake: Intake, executors: Mapping[Link, Executor]) -> None:
        self._store, self._intake, self._executors = store, intake, executors
        self._cpu_s: dict[Link, float] = {}
        """By executor, with those that have ended."""
        self._totals = deque([self._read_totals()], SAMPLES)
        self._steps: deque[_Reached] = deque(maxlen=SAMPLES)
        self._run, self._reached = NO_LEG, 0
        self._shares: dict[int, tuple[int, int]] = {}
        """By pipeline: what `_share_of` has found under the placement `_shares_version`."""
        self._shares_version = store.view.placement.version

    def tick(self) -> None:
        now, view = time.monotonic(), self._store.view
        if now - self._totals[-1].at >= SAMPLE_S:
            self._totals.append(self._read_totals())
        run, reached = view.placement.run, view.run_state.schedule.reached
        if run != self._run or reached < self._reached:
            self._steps.clear()
        elif reached > self._reached and not (self._steps and now - self._steps[-1].at < SAMPLE_S):
            self._steps.append(_Reached(now, reached))
        self._run, self._reached = run, reached

    def fill_in(self, stats: WorkerStats) -> WorkerStats:
        start, end = self._totals[0], self._read_totals()
        span_s = end.at - start.at
        return replace(
            stats,
            cpu_s=end.cpu_s,
            cores=(end.cpu_s - start.cpu_s) / span_s,
            received_bytes_per_s=(end.received_bytes - start.received_bytes) / span_s,
            receiving_share=min(1.0, (end.receiving_s - start.receiving_s) / span_s),
            period_s=self._period_s(),
            executors=executor_stats.pack(self._stats_by_pipeline()),
        )

    def _stats_by_pipeline(self) -> dict[int, ExecutorStats]:
        drivers: dict[int, list[TaskDriver]] = defaultdict(list)
        for driver in self._store.pipelines.drivers.values():
            if driver.link in self._executors and driver.has_work:
                drivers[driver.analysis.pipeline.id].append(driver)
        running = drivers.keys() & self._store.view.analyses.keys()
        sizes_bytes = self._memory_by_driver()
        return {pipeline: self._executor_stats(drivers[pipeline], sizes_bytes) for pipeline in running}

    def _memory_by_driver(self) -> dict[TaskDriver, int]:
        """An engine's pipelines share its memory in proportion to what the compiler expects of each."""
        sizes_bytes: dict[TaskDriver, int] = {}
        for link, seats in self._store.pipelines.seated.items():
            own_bytes = self._executors[link].own_bytes() if link in self._executors else 0
            expected = {driver: _expected_bytes(driver.analysis.spec) for driver in seats.values()}
            total_bytes = sum(expected.values())
            sizes_bytes |= {driver: own_bytes * size // total_bytes for driver, size in expected.items()}
        return sizes_bytes

    def _read_totals(self) -> _Totals:
        for link, executor in self._executors.items():  # One that has just died reads as 0.
            self._cpu_s[link] = max(executor.cpu_s(), self._cpu_s.get(link, 0.0))
        return _Totals(
            time.monotonic(), time.process_time() + sum(self._cpu_s.values()), *self._intake.totals()
        )

    def _period_s(self) -> float:
        """It takes two samples or more, so that one pause of the simulation counts for nothing."""
        periods_s = [
            (end.at - start.at) / (end.reached - start.reached) for start, end in pairwise(self._steps)
        ]
        return median_low(periods_s) if len(periods_s) > 1 else 0.0

    def _executor_stats(self, drivers: list[TaskDriver], sizes_bytes: dict[TaskDriver, int]) -> ExecutorStats:
        """Adds up a pipeline's executors. A caller's times are spread over all the pipeline's steps."""
        times_s, size_bytes = [], 0
        for driver in drivers:
            seat = self._executors[driver.link].seat(driver.seat)
            own_s = *seat.account.step_times(), seat.account.cost_s(), seat.unfinished_s()
            times_s.append([time_s / driver.turns for time_s in own_s])
            size_bytes += sizes_bytes[driver]
        step_s, core_wait_s, last_step_s, cost_s, unfinished_s = map(sum, zip(*times_s, strict=True))
        ranks, step_bytes = self._share_of(drivers[0].analysis)
        # No contract knows how many particles there are, or whether other jobs turn sums into elements.
        if (spec := drivers[0].analysis.spec).reads_particles or spec.sum_programs:
            step_bytes = sum(drivers[0].tile_bytes.values())
        return ExecutorStats(
            step_s, cost_s, core_wait_s, last_step_s, unfinished_s, size_bytes, step_bytes, ranks
        )

    def _share_of(self, analysis: Analysis) -> tuple[int, int]:
        """How many of this worker's ranks the analysis reads, and how many bytes of theirs on a step."""
        view, pipeline = self._store.view, analysis.pipeline
        if self._shares_version != view.placement.version:
            self._shares, self._shares_version = {}, view.placement.version
        if pipeline.id not in self._shares:
            ranks = [rank for rank in view.ranks_of(pipeline) if rank in analysis.spec.reads]
            layouts, reads = view.run_of(pipeline).layouts, analysis.spec.reads
            by_form = chain.from_iterable(bytes_by_form(reads[rank], layouts, rank).items() for rank in ranks)
            sizes = [size_bytes for read, size_bytes in by_form if not layouts[read.array].static]
            self._shares[pipeline.id] = len(ranks), sum(sizes)
        return self._shares[pipeline.id]


def _expected_bytes(spec: AnalysisSpec) -> int:
    return EXECUTOR_BASE_BYTES + spec.state_bytes.largest + spec.scratch_bytes.largest
