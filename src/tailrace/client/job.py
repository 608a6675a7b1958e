"""A submitted job, and the stream of each analysis' results."""

import os
import pickle
from collections import deque
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property
from typing import TYPE_CHECKING, Any, Self

from tailrace.client import tables
from tailrace.client.captures.handle import Capture
from tailrace.client.captures.remote import RemoteShards
from tailrace.client.directory import Directory
from tailrace.client.poller import Poller
from tailrace.errors import ClusterError, ResultsMissed
from tailrace.net import loops
from tailrace.net.waiting import logger
from tailrace.protocol.arrays.labels import Labels
from tailrace.protocol.control.jobs import FOREVER, JobSpec, ResultStatus
from tailrace.protocol.control.placement import JobEntry, Pipeline
from tailrace.protocol.state.captures import ShardPlan
from tailrace.protocol.state.schemas import ResultSchema
from tailrace.protocol.state_machine import Payload
from tailrace.protocol.wire import messages as m

if TYPE_CHECKING:
    import pandas as pd
    import xarray as xr

    from tailrace.graph import Contract


@dataclass(frozen=True, slots=True)
class Result:
    step: int
    time: float | None
    """The simulation time that rank 0 gave the step. A skipped step sends nothing, so it has none."""
    status: ResultStatus
    value: Any = None
    reason: str = ""
    """Why the step was skipped, failed or lost. Or that the value's state began afresh or lacks steps."""
    run: str = ""
    """The id of the simulation's run that the step belongs to."""
    since: int | None = None
    """For the value of an analysis with state: the first step that it covers."""


class Job:
    def __init__(self, directory: Directory, entry: JobEntry) -> None:
        self.name = entry.name
        self.id = entry.id
        self.run = entry.run
        self.analyses = list(entry.by_name())
        self.aborted = ""
        """Why the job's run was cut short. It is known once one of the job's analyses is read to its end."""
        self._directory, self._entry = directory, entry

    @cached_property
    def contract(self) -> "Contract":
        """What the job reads from each array."""
        from tailrace.graph import Contract  # Reading results needs no Dask.

        return Contract(self.spec, loops.call(self._directory.run(self.run)).layouts)

    @cached_property
    def spec(self) -> JobSpec:
        """The compiled job, as the cluster has it."""
        return loops.call(self._directory.fetch(self._entry.document, JobSpec))

    def labels(self, analysis: str) -> dict[str, Labels]:
        """The labels of the arrays in the analysis' values, by key or field. The value's own are under ""."""
        return self.spec.by_name()[self._known(analysis)].labels

    def schema(self, analysis: str) -> ResultSchema:
        """What the dashboard needs to draw the analysis' values. A recording keeps it too."""
        spec = self.spec.by_name()[self._known(analysis)]
        names, grids = {each.array for reads in spec.reads.values() for each in reads}, set()
        with suppress(ClusterError):  # A job's results can outlast the description of its run.
            layouts = loops.call(self._directory.run(self.run)).layouts
            grids = {layouts[name].shape for name in names}
        return ResultSchema(spec.labels, spec.origin, frozenset(grids), spec.shards is not None)

    def definition(self, analysis: str) -> str:
        """A digest that changes whenever a recipe's analysis computes something else. Empty for a dict's."""
        return self.spec.by_name()[self._known(analysis)].definition

    def results(self, analysis: str, start: int | None = None, timeout: float | None = None) -> "Results":
        """Each step that the analysis asked for, in order, until the run or the job ends.

        A negative `start` counts back from the latest result. `timeout` bounds the wait for each one.
        """
        pipeline = self._entry.by_name()[self._known(analysis)]
        return Results(
            self, pipeline, start or 0, Poller(self._directory, pipeline, timeout, self._explain_end)
        )

    def captures(self) -> dict[str, list[Capture]]:
        """For each analysis that captures: those that the cluster holds now, oldest first."""
        sources = {
            pipeline.name: self.shards_of(pipeline) for pipeline in self._entry.pipelines if pipeline.room
        }
        return {
            name: [Capture(event, source) for event in source.events()] for name, source in sources.items()
        }

    def shards_of(self, pipeline: Pipeline) -> RemoteShards:
        def find_plan() -> ShardPlan:
            plan = self.spec.analyses[self._entry.pipelines.index(pipeline)].shards
            assert plan
            return plan

        return RemoteShards(self._directory, pipeline, find_plan)

    def cancel(self) -> int | None:
        """Ends the job. What it has published stays readable.

        Returns the last step that ranks may send, or have accepted, for its sake. None if there was none.
        """
        directory = self._directory
        answer, _ = loops.call(directory.ask(m.Cancel(self.id), m.Answer, patience_s=directory.timeout_s))
        return answer.last_step

    def save(self, path: str | os.PathLike[str], keep_bytes: int | None = None) -> None:
        """Adds a recipe's states at the last two checkpoints, and its latest, to the directory `path`.

        Beyond `keep_bytes`, or by default 100 checkpoints or 50 GB, the older ones there are thinned out.
        """
        raise TypeError(
            f"job {self.name!r} ends with its run, so it has no state to save: "
            "submit a function that returns the dict of analyses"
        )

    def __repr__(self) -> str:
        return f"Job({self.name!r}, analyses={self.analyses})"

    def _known(self, analysis: str) -> str:
        if analysis not in self.analyses:
            raise KeyError(f"job {self.name!r} has no analysis {analysis!r}; it has {self.analyses}")
        return analysis

    async def _explain_end(self, coordinator: str, end: int) -> None:
        """Sets `aborted` and logs a warning if the run was aborted.

        Its results would otherwise look like those of a complete run.
        """
        with suppress(ClusterError):
            run_state = (await self._directory.caller.ask(coordinator, m.Probe(), m.WorkerStats))[0].run_state
            await self._directory.describe_once()
            placement = self._directory.placement
            aborted = next((job.aborted for job in placement.jobs if job.id == self.id), "")
            if placement.run == self.run and end >= run_state.end:  # The job's entry may not say so yet.
                aborted = run_state.schedule.aborted
            if aborted and not self.aborted:
                self.aborted = aborted
                logger.warning("The run of job %r was aborted: %s", self.name, aborted)


class Results:
    """An iterator that can go on after a TimeoutError, a ResultsMissed or a KeyboardInterrupt.

    `_step` alone says how far it has come, and moves last, so an interrupt anywhere loses no result.
    """

    def __init__(self, job: Job, pipeline: Pipeline, step: int, poller: Poller) -> None:
        self._job, self._pipeline, self._step, self._poller = job, pipeline, int(step), poller
        self._ready: deque[tuple[m.Record, Payload]] = deque()
        self._tabulated: list[Result] = []
        self._ended = False

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Result:
        if (result := self._next_before(FOREVER)) is None:
            raise StopIteration
        return result

    def so_far(self) -> Iterator[Result]:
        """The unread results that are published by now. It waits for no later step."""
        latest = loops.call(self._poller.latest())
        while (result := self._next_before(latest)) is not None:
            yield result

    def to_pandas(self, wait: bool = True) -> "pd.DataFrame":
        """Reads to the end, or with `wait=False` the results so far. Later calls have these rows too."""
        return tables.to_pandas(self._rows(wait))

    def to_xarray(self, wait: bool = True) -> "xr.Dataset":
        """Reads as `to_pandas` does."""
        rows = list(self._rows(wait))
        return tables.to_xarray(rows, self._labels())

    def _labels(self) -> dict[str, Labels]:
        return self._job.labels(self._pipeline.name)

    def _rows(self, wait: bool) -> Iterator[Result]:
        self._tabulated.extend(self if wait else self.so_far())
        yield from self._tabulated

    def _next_before(self, stop: int) -> Result | None:
        """The next result, or None if the analysis has none left before the step `stop`."""
        self._poller.restart_timeout()
        while True:
            while self._ready:
                record, value = self._ready[0]
                if steps := self._pipeline.steps.between(
                    max(self._step, record.start), record.watermark.step
                ):
                    return self._give(steps, record, value)
                self._step = max(self._step, record.watermark.step)
                self._ready.popleft()
            if self._ended or (stop != FOREVER and not self._pipeline.steps.between(self._step, stop)):
                return None
            self._take(*loops.call(self._poller.records(self._step)))

    def _give(self, steps: range, record: m.Record, value: Payload) -> Result:
        if record.status is None:
            self._step = record.watermark.step
            raise ResultsMissed(self._pipeline.name, steps)
        status, reason = record.status, record.reason
        try:
            if status == "ok" and self._pipeline.sharers:
                status, reason, value = pickle.loads(value)[self._pipeline.sharers.index(self._pipeline.name)]
            loaded = pickle.loads(value) if status == "ok" else None
        except Exception:  # A value that cannot be loaded here must not bar the way to later ones.
            self._step = steps[0] + 1
            raise
        if record.watermark.capture_index and record.status == "ok":
            event = record.watermark.capture_index.event_at(steps[0])
            loaded = event and Capture(event, self._job.shards_of(self._pipeline))
        since = record.watermark.since if status == "ok" else None
        result = Result(steps[0], record.time, status, loaded, reason, self._job.run, since)
        self._step = steps[0] + 1
        return result

    def _take(self, answer: m.Records, values: Payload) -> None:
        if 0 <= answer.step < answer.oldest:
            missed = self._pipeline.steps.between(answer.step, answer.oldest)
            self._step = answer.oldest
            if missed:
                raise ResultsMissed(self._pipeline.name, missed)
            return
        self._step, used = answer.step, 0
        for record, size in zip(answer.records, answer.sizes, strict=True):
            self._ready.append((record, values[used : used + size]))
            used += size
        self._ended = answer.ended
