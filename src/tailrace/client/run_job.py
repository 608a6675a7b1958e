"""The job of one run, and the stream of an analysis' results in that run."""

from collections.abc import Iterator
from functools import cached_property
from typing import TYPE_CHECKING

from tailrace.client import deadlines
from tailrace.client.captures.handle import Capture
from tailrace.client.captures.remote import RemoteShards
from tailrace.client.directory import Directory
from tailrace.client.feed.sections import Section
from tailrace.client.job import Job, Results
from tailrace.client.poller import Poller
from tailrace.client.result import Result
from tailrace.errors import ClusterError, ResultsMissed
from tailrace.net import loops
from tailrace.net.waiting import logger
from tailrace.protocol.arrays.labels import Labels
from tailrace.protocol.control import endings
from tailrace.protocol.control.endings import NO_REASON, EndReason
from tailrace.protocol.control.jobs import FOREVER, JobSpec
from tailrace.protocol.control.placement import JobEntry, Pipeline
from tailrace.protocol.state.captures import Event, ShardPlan
from tailrace.protocol.state_machine import Payload
from tailrace.protocol.wire import messages as m

if TYPE_CHECKING:
    from tailrace.graph import Contract


class RunJob(Job):
    """What a dict or a recipe was compiled to for one run, or for one leg of that. It ends with the leg."""

    def __init__(self, directory: Directory, entry: JobEntry) -> None:
        super().__init__(directory, entry.name, entry.id)
        self._entry, self._aborted = entry, NO_REASON
        self._unended = set(entry.by_name())
        """The analyses that the run's end may still cut short, as far as their readers have seen."""

    @property
    def run(self) -> str:
        return str(self._entry.run)

    @property
    def analyses(self) -> list[str]:
        return list(self._entry.by_name())

    def end_reason(self) -> EndReason | None:
        if (entry := self._directory.placement.job(self.id) or self._entry).is_over:
            return endings.graver(self._aborted, entry.aborted)
        if self._aborted or not self._unended:
            return self._aborted
        longest = max(entry.pipelines, key=lambda pipeline: pipeline.steps.stop)
        poller = Poller(self._directory, longest, self._directory.timeout_s)
        try:
            answer = loops.call(poller.look(FOREVER))
        except TimeoutError:
            raise ClusterError(f"no worker says whether the run of job {self.name!r} was aborted") from None
        has_ended = answer.end < longest.steps.stop or answer.latest == answer.end
        return answer.aborted if has_ended else None

    @property
    def contract(self) -> "Contract":
        from tailrace.graph import Contract  # Reading results needs no Dask.
        from tailrace.graph.compile.traffic import ReadingPipeline, readers_of

        # The other jobs decide whether an alert gets a summary, and which analyses get copies of their own.
        fed = [job for job in loops.call(self._directory.present_placement()).fed() if not job.is_peek]
        running: list[ReadingPipeline] = []
        for job in fed if any(job.id == self.id for job in fed) else ():
            spec = self.spec if job.id == self.id else loops.call(self._directory.fetch(job.outline, JobSpec))
            running += readers_of(spec.analyses, job.id, job.priority)
        return Contract(self.spec, loops.call(self._directory.run(self._entry.run)).layouts, self.id, running)

    @cached_property
    def spec(self) -> JobSpec:
        return loops.call(self._directory.fetch(self._entry.outline, JobSpec))

    def labels(self, analysis: str) -> dict[str, Labels]:
        return self.spec.by_name()[self._known(analysis)].labels

    def results(self, analysis: str, start: int | None = None, timeout: float | None = None) -> Results:
        pipeline = self._entry.by_name()[self._known(analysis)]
        return RunResults(self, Section.of_program(self._entry, pipeline, int(start or 0)), timeout)

    def captures(self, timeout: float | None = None) -> dict[str, list[Capture]]:
        sources = {
            pipeline.name: self.shards_of(pipeline)
            for pipeline in self._entry.pipelines
            if pipeline.room and not pipeline.readers
        }
        with deadlines.within(timeout):
            return {
                name: [Capture(event, source) for event in source.events()]
                for name, source in sources.items()
            }

    def shards_of(self, pipeline: Pipeline) -> RemoteShards:
        def find_plan() -> ShardPlan:
            plan = self.spec.analyses[pipeline.id - self.id].shards
            assert plan
            return plan

        return RemoteShards(self._directory, pipeline, find_plan)

    def __repr__(self) -> str:
        return f"Job({self.name!r}, analyses={self.analyses})"

    def capture_of(self, section: Section, event: Event) -> Capture | None:
        """Only a stream's own readers get its steps. Whoever else follows its job sees their statuses."""
        assert section.pipeline
        return None if section.pipeline.readers else Capture(event, self.shards_of(section.pipeline))

    def note_end(self, analysis: str, answer: m.Records) -> None:
        """Logs a warning if the run was aborted, whose results would otherwise look like a complete run's."""
        if answer.aborted and not self._aborted:
            self._aborted = answer.aborted
            logger.warning("The run of job %r %s", self.name, answer.aborted.description)
        is_end_of_job = answer.end < self._entry.by_name()[analysis].steps.stop
        self._unended = set() if is_end_of_job else self._unended - {analysis}


class RunResults(Results):
    """Reads one section of a feed in the caller's thread. `job` is its program, if it has one."""

    def __init__(self, job: Job, section: Section, timeout_s: float | None) -> None:
        super().__init__(job, section.analysis, timeout_s)
        self._section = section
        self._poller = section.pipeline and Poller(job.directory, section.pipeline, timeout_s)

    def _read_next(self) -> Result:
        if (result := self._next_before(FOREVER)) is None:
            raise StopIteration
        return result

    def _read_so_far(self) -> Iterator[Result]:
        latest = (
            loops.call(self._poller.latest()) if self._poller and not self._section.is_complete else FOREVER
        )
        while (result := self._next_before(latest)) is not None:
            yield result

    def _rows(self, wait: bool) -> Iterator[Result]:
        self._tabulated.extend(self if wait else self.so_far())
        yield from self._tabulated

    def _labels_in(self, run: str) -> dict[str, Labels]:
        with deadlines.within(self._timeout_s):
            return self._job.labels(self._analysis)

    def _next_before(self, stop: int) -> Result | None:
        """The next result, or None if the analysis has none left before the step `stop`."""
        section, poller = self._section, self._poller
        if poller:
            poller.restart_timeout()
        while (taken := section.take(self._value_of, self.is_strict)) is None:
            if (
                section.is_complete
                or not poller
                or (stop != FOREVER and not section.steps.between(section.step, stop))
            ):
                return None
            self._hear(*loops.call(poller.records(section.step)))
        if isinstance(taken, range):
            raise ResultsMissed(section.analysis, taken)
        return taken

    def _value_of(self, section: Section, event: Event) -> object:
        assert isinstance(self._job, RunJob)
        return self._job.capture_of(section, event)

    def _hear(self, answer: m.Records, values: Payload) -> None:
        assert isinstance(self._job, RunJob)
        self._section.hear(answer, values)
        if self._section.is_complete:
            self._job.note_end(self._analysis, answer)
