"""Finds the job that a recipe has for each run, in what the scheduler says of its campaign."""

import time
from contextlib import suppress

from tailrace.client import deadlines
from tailrace.client.directory import Directory
from tailrace.client.job import Job
from tailrace.client.run_job import RunJob
from tailrace.errors import ClusterError, JobRefused
from tailrace.net import loops
from tailrace.net.waiting import Waiting, logger
from tailrace.protocol.control.placement import Attempt, Campaign, JobEntry, Placement
from tailrace.protocol.state_machine import TICK_S

POLL_S = 2 * TICK_S


class RecipeRuns(Job):
    """The part of a `RecipeJob` that its streams of results need in order to go from run to run."""

    def __init__(self, directory: Directory, campaign: Campaign) -> None:
        super().__init__(directory, campaign.name, campaign.id)
        self._jobs: dict[int, RunJob] = {}

    def runs(self) -> list[Job]:
        """Its job for each run that the cluster retains, oldest first. Each ends with its run."""
        return [job for attempt in self.campaign().attempts if (job := self.job_of(attempt))]

    def known_runs(self) -> list[RunJob]:
        """As `runs`, from what the scheduler said last."""
        return [job for attempt in self.known_campaign().attempts if (job := self.job_of(attempt))]

    def campaign(self) -> Campaign:
        """Returns the campaign's present entry in the scheduler's placement."""
        deadline = time.monotonic() + self._directory.timeout_s
        while not (placement := self._placement()).epoch and time.monotonic() < deadline:
            deadlines.raise_if_late("a new scheduler to learn the jobs from its workers")
            time.sleep(TICK_S)
        if campaign := placement.campaign(self.id):
            return campaign
        raise ClusterError(f"the cluster no longer retains job {self.name!r}")

    def known_campaign(self) -> Campaign:
        """Returns its entry as the scheduler gave it last. It asks only if that did not list it."""
        return self._directory.placement.campaign(self.id) or self.campaign()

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

    def job_of(self, attempt: Attempt) -> RunJob | None:
        """Returns the attempt's job, or None if the recipe was refused or the job is no longer retained."""
        entry = self._directory.placement.job(attempt.job)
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
        failed = (other for other in self.campaign().attempts if other.run == attempt.run and other.error)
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
