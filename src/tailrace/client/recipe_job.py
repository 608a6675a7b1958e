"""A submitted recipe, which has a job for each run."""

import os
import time
from collections.abc import Callable, Mapping
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeAlias

from msgspec.structs import replace

from tailrace import storage
from tailrace.campaign import files
from tailrace.client import deadlines, saving
from tailrace.client.captures.handle import Capture
from tailrace.client.directory import Directory
from tailrace.client.job import Job, Results
from tailrace.client.recipe_results import RecipeResults
from tailrace.client.run_job import RunJob
from tailrace.errors import ClusterError, JobRefused
from tailrace.net import loops
from tailrace.net.waiting import Waiting, logger
from tailrace.protocol.arrays.labels import Labels
from tailrace.protocol.control.jobs import FOREVER, JobSpec
from tailrace.protocol.control.placement import Attempt, Campaign, JobEntry, Placement
from tailrace.protocol.restarts import adoption
from tailrace.protocol.state.snapshots import History
from tailrace.protocol.state_machine import TICK_S
from tailrace.protocol.wire import messages as m
from tailrace.protocol.wire.campaign_messages import Propose

if TYPE_CHECKING:
    from tailrace.graph import Contract

POLL_S = 2 * TICK_S
Adopt: TypeAlias = Mapping[str, str | os.PathLike[str]]


def propose(
    directory: Directory,
    request: Propose,
    recipe: Callable[..., Any],
    resume: str | os.PathLike[str] | None,
    adopt: Adopt | None,
) -> "RecipeJob":
    from tailrace.campaign import submitted  # Reading results needs no copies of code.

    pickled = submitted.pack(recipe)
    if resume is not None:
        path = Path(resume).expanduser().resolve()
        runs = [each.run for each in files.await_history(path, directory.timeout_s).segments]
        if not (runs or files.has_history(path)):
            raise FileNotFoundError(
                f"{resume} has no {files.MANIFEST}: resume takes a path given to job.save"
            )
        request = replace(request, resume=storage.text_of(path), resumed_runs=runs)
    if adopt is not None:
        request = replace(request, adopt=state_names(adopt))
        _check_states_exist(directory, request)
    answer, _ = loops.call(directory.ask(request, m.Answer, pickled, directory.timeout_s))
    if answer.refusal:
        raise JobRefused(f"job {request.name!r} is refused: {answer.refusal}")
    campaigns = loops.call(directory.present_placement()).campaigns
    if (campaign := next((each for each in campaigns if each.id == request.campaign), None)) is None:
        raise ClusterError(
            f"the cluster that took job {request.name!r} has since been replaced: submit it again"
        )
    job = RecipeJob(directory, campaign)
    job.wait_for_start()
    return job


def state_names(adopt: Adopt) -> dict[str, str]:
    """Each state as a worker can find it: by its bare name, or by an absolute path."""
    if not isinstance(adopt, Mapping) or not all(isinstance(analysis, str) for analysis in adopt):
        raise TypeError(
            'adopt takes a dict of states by analysis, such as {"modes": "step-199-3f2a9c0d41be"}'
        )
    paths = {analysis: Path(state) for analysis, state in adopt.items()}
    return {
        analysis: storage.text_of(path.expanduser().resolve() if len(path.parts) > 1 else path)
        for analysis, path in paths.items()
    }


def _check_states_exist(directory: Directory, request: Propose) -> None:
    """A mistyped name must not wait for the run. A state that was adopted long ago may be gone."""
    saved = files.await_history(Path(request.resume), directory.timeout_s) if request.resume else History()
    campaigns = loops.call(directory.present_placement()).campaigns
    for campaign in (c for c in campaigns if c.is_active and c.name == request.name):
        if any(job.campaign == campaign.id and job.holds_states for job in directory.placement.jobs):
            return  # Only the scheduler knows the states of a running job.
        if campaign.saved and not request.resume:
            saved = files.await_history(storage.path_of(campaign.saved), directory.timeout_s)
        held = campaign.history
        saved = History([*held.segments, *saved.segments], [*held.snapshots, *saved.snapshots])
    for analysis, name in request.adopt.items():
        if adoption.is_spent(saved.snapshots, analysis, name, FOREVER) or adoption.find(
            saved.snapshots, name
        ):
            continue
        if not (Path(name).is_absolute() and files.find_state(Path(name), directory.timeout_s)):
            raise ValueError(adoption.not_found(saved, analysis, name))


class RecipeJob(Job):
    """A submitted recipe, which has one job for each run.

    Its `run`, `analyses`, `contract` and `labels` are those of the latest run that it was compiled for.
    """

    def __init__(self, directory: Directory, campaign: Campaign) -> None:
        super().__init__(directory, campaign.name, campaign.id)
        self._jobs: dict[int, RunJob] = {}

    @property
    def run(self) -> str:
        return next((job.run for job in reversed(self.runs())), "")

    @property
    def analyses(self) -> list[str]:
        return next((job.analyses for job in reversed(self.runs())), [])

    def end_reason(self) -> str | None:
        if not self._directory.caller.is_closed:
            self.refresh()
        return next((job.end_reason() for job in reversed(self.known_runs())), None)

    @property
    def contract(self) -> "Contract":
        return self.latest().contract

    @property
    def spec(self) -> JobSpec:
        return self.latest().spec

    def labels(self, analysis: str) -> dict[str, Labels]:
        return next((job.labels(analysis) for job in reversed(self.runs()) if analysis in job.analyses), {})

    def captures(self, timeout: float | None = None) -> dict[str, list[Capture]]:
        found: dict[str, list[Capture]] = {}
        with deadlines.within(timeout):
            for name, captures in (item for job in self.runs() for item in job.captures().items()):
                found.setdefault(name, []).extend(captures)
        return found

    def runs(self) -> list[Job]:
        """Its job for each run that the cluster retains, oldest first. Each ends with its run."""
        return [job for attempt in self.campaign().attempts if (job := self.job_of(attempt))]

    def known_runs(self) -> list[RunJob]:
        """As `runs`, from what the scheduler said last."""
        return [job for attempt in self.known_campaign().attempts if (job := self.job_of(attempt))]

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
        if all(analysis not in job.analyses for job in self.known_runs()):
            with deadlines.within(timeout):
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
            deadlines.raise_if_late("a new scheduler to learn the jobs from its workers")
            time.sleep(TICK_S)
        if campaign := self._entry_in(placement):
            return campaign
        raise ClusterError(f"the cluster no longer retains job {self.name!r}")

    def known_campaign(self) -> Campaign:
        """Returns its entry as the scheduler gave it last. It asks only if that did not list it."""
        return self._entry_in(self._directory.placement) or self.campaign()

    def has_older_copy(self, runs: list[str]) -> bool:
        """As `Campaign.is_older_copy`, from what the scheduler said last."""
        return self.known_campaign().is_older_copy(runs)

    def refresh(self) -> None:
        """Asks the scheduler once. While that is away, the workers still serve the runs that are known."""
        with suppress(ClusterError):
            loops.call(self._directory.describe_once())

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
        assert run_state
        return job is not None and job.pipelines[0].id not in run_state.cursors and not run_state.has_ended

    def job_of(self, attempt: Attempt) -> RunJob | None:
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
        waiting = Waiting()
        with deadlines.within(timeout_s):
            self.refresh()
            if later := _attempts_after(self.known_campaign(), after):
                return later[0]
            while not (later := _attempts_after(campaign := self.campaign(), after)):
                if not wait or not campaign.is_active:
                    return None
                if deadlines.left_s() <= 0:
                    raise TimeoutError(f"job {self.name!r} had no new run within {timeout_s:g} s")
                waiting.note("a run")
                time.sleep(POLL_S)
            return later[0]

    def _entry_in(self, placement: Placement) -> Campaign | None:
        return next((each for each in placement.campaigns if each.id == self.id), None)

    def _placement(self) -> Placement:
        return loops.call(self._directory.describe()).placement or self._directory.placement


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
        past = pipeline.past
        if past and not any(possible.is_whole for possible in (past, *past.by_predecessor.values())):
            logger.warning(
                "In run %s, analysis %r of job %r %s.", job.run, pipeline.name, job.name, past.note
            )
