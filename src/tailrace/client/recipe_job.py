"""A submitted recipe, which has a job for each run, and the stream of an analysis' results across those."""

import os
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Any

from msgspec.structs import replace

from tailrace.campaign import files
from tailrace.client import saving
from tailrace.client.captures.handle import Capture
from tailrace.client.directory import Directory
from tailrace.client.job import Job, Result, Results
from tailrace.client.run_job import RunJob
from tailrace.errors import ClusterError, JobRefused, ResultsMissed
from tailrace.net import loops
from tailrace.net.waiting import Waiting, logger
from tailrace.protocol.arrays.labels import Labels
from tailrace.protocol.control.jobs import JobSpec, Steps
from tailrace.protocol.control.placement import Attempt, Campaign, JobEntry, Placement
from tailrace.protocol.state import snapshots
from tailrace.protocol.state_machine import TICK_S
from tailrace.protocol.wire import messages as m
from tailrace.protocol.wire.campaign_messages import Propose

if TYPE_CHECKING:
    from tailrace.graph import Contract

POLL_S = 2 * TICK_S


def propose(
    directory: Directory, request: Propose, recipe: Callable[..., Any], resume: str | os.PathLike[str] | None
) -> "RecipeJob":
    from tailrace.campaign import recipes  # Reading results needs no Dask.

    pickled = recipes.pack(recipe)
    if resume is not None:
        path = Path(resume).expanduser().resolve()
        if not files.has_history(path):
            raise FileNotFoundError(
                f"{resume} has no {files.MANIFEST}: resume takes a path given to job.save"
            )
        latest = next((each.run for each in reversed(files.read_history(path).segments)), "")
        request = replace(request, resume=str(path), resumed_run=latest)
    answer, _ = loops.call(directory.ask(request, m.Answer, pickled, directory.timeout_s))
    if answer.refusal:
        raise JobRefused(f"job {request.name!r} is refused: {answer.refusal}")
    loops.call(directory.describe())
    job = RecipeJob(directory, next(c for c in directory.placement.campaigns if c.id == request.campaign))
    job.wait_for_start()
    return job


class RecipeJob(Job):
    """A submitted recipe, which has one job for each run.

    Its `run`, `analyses`, `contract` and `labels` are those of the latest run that it was compiled for.
    """

    def __init__(self, directory: Directory, campaign: Campaign) -> None:
        super().__init__(directory, campaign.name, campaign.id)
        self._jobs: dict[int, Job] = {}

    @property
    def directory(self) -> Directory:
        return self._directory

    @property
    def run(self) -> str:
        return next((job.run for job in reversed(self.runs())), "")

    @property
    def analyses(self) -> list[str]:
        return next((job.analyses for job in reversed(self.runs())), [])

    @property
    def aborted(self) -> str:
        return next((job.aborted for job in reversed(self._jobs.values())), "")

    @property
    def contract(self) -> "Contract":
        return self.latest().contract

    @property
    def spec(self) -> JobSpec:
        return self.latest().spec

    def labels(self, analysis: str) -> dict[str, Labels]:
        return next((job.labels(analysis) for job in reversed(self.runs()) if analysis in job.analyses), {})

    def captures(self) -> dict[str, list[Capture]]:
        found: dict[str, list[Capture]] = {}
        for name, captures in (item for job in self.runs() for item in job.captures().items()):
            found.setdefault(name, []).extend(captures)
        return found

    def runs(self) -> list[Job]:
        """Its job for each run that the cluster retains, oldest first. Each ends with its run."""
        return [job for attempt in self.campaign().attempts if (job := self.job_of(attempt))]

    def latest(self, timeout: float | None = None) -> Job:
        """Its job for the present run, or else for the last. Waits if it has had no run yet."""
        attempt = next(reversed(self.campaign().attempts), None)
        if attempt is None or self.is_compiling():
            attempt = self.next_attempt(attempt, timeout) or attempt
        if attempt and (job := self.job_of(attempt)):
            return job
        raise self.refusal(attempt) if attempt else ClusterError(f"job {self.name!r} has had no run")

    def results(self, analysis: str, start: int | None = None, timeout: float | None = None) -> Results:
        """Each step that the analysis asked for, run after run, until the job is cancelled or replaced.

        A negative `start` counts back from the latest result. `timeout` bounds the wait for each one.
        """
        known = [name for job in self.runs() for name in job.analyses]
        if known and analysis not in known:
            raise KeyError(f"job {self.name!r} has no analysis {analysis!r}; it has {self.analyses}")
        return RecipeResults(self, analysis, start or 0, timeout)

    def save(self, path: str | os.PathLike[str], keep_bytes: int | None = None) -> None:
        place = Path(path).expanduser().resolve()
        loops.call(saving.save(self._directory, self.id, self.name, place, keep_bytes))

    def __repr__(self) -> str:
        return f"Job({self.name!r}, a recipe)"

    def campaign(self) -> Campaign:
        """Returns the campaign's present entry in the scheduler's placement."""
        deadline = time.monotonic() + self._directory.timeout_s
        while not (placement := self._placement()).epoch and time.monotonic() < deadline:
            time.sleep(TICK_S)
        if campaign := next((each for each in placement.campaigns if each.id == self.id), None):
            return campaign
        raise ClusterError(f"the cluster no longer retains job {self.name!r}")

    def is_compiling(self) -> bool:
        """Whether a run is open that it has yet to be compiled for."""
        run = loops.call(self._directory.describe()).open_run
        return bool(run) and self.campaign().awaits(run)

    def wait_for_start(self) -> None:
        """While a run is open, waits until the recipe is compiled and loaded, and raises its refusal.

        It gives up waiting after the client's timeout, since a silent rank can put off the start for ever.
        """
        deadline = time.monotonic() + self._directory.timeout_s
        while time.monotonic() < deadline:
            is_compiling, attempts = self.is_compiling(), self.campaign().attempts
            if attempts and attempts[-1].error:
                raise self.refusal(attempts[-1])
            is_loading = bool(attempts) and loops.call(self._is_loading(attempts[-1].job))
            if not (is_compiling or is_loading):
                return
            time.sleep(TICK_S)
        logger.warning("Job %r has yet to start, and may still be refused: see `tailrace status`.", self.name)

    async def _is_loading(self, job_id: int) -> bool:
        placement = self._directory.placement
        job = next((each for each in placement.fed() if each.id == job_id), None)
        try:
            run_state = (await self._directory.probe_root()).run_state
        except ClusterError:
            return True
        return job is not None and job.pipelines[0].id not in run_state.cursors and not run_state.has_ended

    def job_of(self, attempt: Attempt) -> Job | None:
        """Returns the attempt's job, or None if the recipe was refused or the job is no longer retained."""
        entry = next((job for job in self._directory.placement.jobs if job.id == attempt.job), None)
        if entry and attempt.job not in self._jobs:
            self._jobs[attempt.job] = RunJob(self._directory, entry)
            _warn_of_gaps(entry)
        return self._jobs[attempt.job] if entry else None

    def refusal(self, attempt: Attempt) -> ClusterError:
        if attempt.error:
            return JobRefused(f"job {self.name!r} is refused for run {attempt.run}: {attempt.error}")
        return ClusterError(f"the cluster no longer retains run {attempt.run} of job {self.name!r}")

    def late_refusal(self, attempt: Attempt) -> ClusterError | None:
        """Returns the refusal of a job that was listed at first and then failed to load, or None."""
        failed = (each for each in self.campaign().attempts if each.run == attempt.run and each.error)
        return next(map(self.refusal, failed), None)

    def next_attempt(
        self, after: Attempt | None, timeout_s: float | None, wait: bool = True
    ) -> Attempt | None:
        """Returns the attempt that follows `after`, or the first if that is None.

        It returns None if there will be no more, or, without `wait`, if there is none yet.
        """
        began, waiting = time.monotonic(), Waiting()
        while True:
            campaign = self.campaign()
            if later := _attempts_after(campaign, after):
                return later[0]
            if not wait or not campaign.is_active:
                return None
            if timeout_s is not None and time.monotonic() - began >= timeout_s:
                raise TimeoutError(f"job {self.name!r} had no new run within {timeout_s:g} s")
            waiting.note("a run")
            time.sleep(POLL_S)

    def _placement(self) -> Placement:
        return loops.call(self._directory.describe()).placement or self._directory.placement


class RecipeResults(Results):
    """Reads one run's results after another. It can also go on after a JobRefused, with the next run."""

    _job: RecipeJob

    def __init__(self, job: RecipeJob, analysis: str, start: int, timeout_s: float | None) -> None:
        super().__init__(job, analysis)
        self._start, self._timeout_s = start, timeout_s
        self._attempt: Attempt | None = None
        self._current: Results | None = None
        self._next_step = 0
        """In the run that it is reading."""
        if start < 0:
            self._attempt = next(iter(job.campaign().attempts[-2:-1]), None)

    def __next__(self) -> Result:
        while self._current or self._open_next(wait=True):
            if result := self._read():
                return result
            self._current = None
        raise StopIteration

    def so_far(self) -> Iterator[Result]:
        return self._up_to_latest_run(wait=False)

    def _rows(self, wait: bool) -> Iterator[Result]:
        """Yields a table's rows, leaving out the results that a later run has superseded.

        With `wait`, it reads to the end of the latest run.
        """
        self._tabulated.extend(self._up_to_latest_run(wait))
        segments = self._job.campaign().history.segments
        served = [
            place
            for place, segment in enumerate(segments)
            if self._attempt and segment.run == self._attempt.run
        ]
        stops = snapshots.surviving(segments[: served[0] + 1] if served else segments)
        yield from (row for row in self._tabulated if row.step < stops.get(row.run, 0))

    def _up_to_latest_run(self, wait: bool) -> Iterator[Result]:
        """Yields the unread results up to the latest run.

        A run's refusal is raised only if no later run has followed it.
        """
        while True:
            if self._current:
                is_latest = self._job.next_attempt(self._attempt, None, wait=False) is None
                if is_latest and not wait:
                    yield from self._current.so_far()
                    return
                while result := self._read():
                    yield result
                self._current = None
            try:
                if not self._open_next(wait=wait and (self._attempt is None or self._job.is_compiling())):
                    return
            except JobRefused:
                if self._job.next_attempt(self._attempt, None, wait=False) is None:
                    raise

    def _read(self) -> Result | None:
        assert self._current
        try:
            result = next(self._current, None)
        except ResultsMissed as missed:
            self._next_step = missed.steps[-1] + 1
            raise
        except ClusterError:
            assert self._attempt
            if refusal := self._job.late_refusal(self._attempt):
                self._current = None
                raise refusal from None
            if self._job.job_of(self._attempt):
                raise
            self._current = None
            if all(job.run != self._attempt.run for job in self._job.runs()):
                self._raise_missed([self._attempt.run], self._next_step)
            return None
        self._next_step = result.step + 1 if result else self._next_step
        return result

    def _open_next(self, wait: bool) -> bool:
        """Goes on to the next run. Returns whether there is one."""
        while attempt := self._job.next_attempt(self._attempt, self._timeout_s, wait):
            if forgotten := self._runs_before(attempt):
                self._attempt = Attempt(forgotten[-1], 0)
                self._raise_missed(forgotten, self._start)
            self._attempt, start = attempt, self._start
            self._start = self._next_step = max(0, start)
            if attempt.error:
                raise self._job.refusal(attempt)
            if job := self._job.job_of(attempt):
                self._current = job.results(self._analysis, start, self._timeout_s)
                return True
            self._raise_missed([attempt.run], self._start)
        return False

    def _runs_before(self, attempt: Attempt) -> list[str]:
        """The unread runs before the attempt's that the recipe has served, and that it no longer lists."""
        campaign = self._job.campaign()
        runs = [
            each.run for each in campaign.history.segments if not each.unserved or each.run == attempt.run
        ]
        listed = [each.run for each in campaign.attempts]
        if attempt.run not in runs or (self._attempt.run if self._attempt else campaign.first_run) in listed:
            return []
        if self._attempt:
            first = runs.index(self._attempt.run) + 1 if self._attempt.run in runs else 0
        else:
            first = runs.index(campaign.first_run) if campaign.first_run in runs else 0
        return runs[first : runs.index(attempt.run)]

    def _raise_missed(self, runs: list[str], start: int) -> None:
        """Raises ResultsMissed if these runs, whose jobs are gone, had steps from `start` on."""
        if segments := [each for each in self._job.campaign().history.segments if each.run in runs]:
            specs = [job.spec.by_name() for job in self._job.runs()[-1:] if self._analysis in job.analyses]
            asked = specs[0][self._analysis].steps if specs else Steps()
            first, end = min(each.first_step for each in segments), max(each.end for each in segments)
            if steps := asked.between(max(first, start), end):
                raise ResultsMissed(self._analysis, steps)


def _attempts_after(campaign: Campaign, after: Attempt | None) -> list[Attempt]:
    """A job that never started may be withdrawn, and compiled again for the same run under another id."""
    jobs = [attempt.job for attempt in campaign.attempts]
    if after and after.job in jobs:
        return campaign.attempts[jobs.index(after.job) + 1 :]
    runs = [segment.run for segment in campaign.history.segments]
    earlier = runs[: runs.index(after.run)] if after and after.run in runs else []
    return [attempt for attempt in campaign.attempts if attempt.run not in earlier]


def _warn_of_gaps(job: JobEntry) -> None:
    for pipeline in job.pipelines:
        if pipeline.past and not pipeline.past.is_whole:
            logger.warning(
                "In run %s, analysis %r of job %r %s.", job.run, pipeline.name, job.name, pipeline.past.note
            )
