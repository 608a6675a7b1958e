"""The stream of an analysis' results across the runs of a recipe."""

from collections.abc import Iterator
from dataclasses import dataclass

from tailrace.client import deadlines
from tailrace.client.job import Results
from tailrace.client.recipes.runs import RecipeRuns
from tailrace.client.result import Result
from tailrace.client.run_job import RunJob
from tailrace.errors import ClusterError, JobRefused, ResultsMissed
from tailrace.protocol.arrays.labels import Labels
from tailrace.protocol.control.jobs import Steps
from tailrace.protocol.control.placement import Attempt
from tailrace.protocol.state import legs, snapshots


@dataclass(eq=False)
class _OpenRun:
    """A run whose results have not been read to their end."""

    attempt: Attempt
    results: Results
    next_step: int


class RecipeResults(Results):
    """Reads one run's results after another. It can also go on after a JobRefused, with the next run."""

    _job: RecipeRuns

    def __init__(self, job: RecipeRuns, analysis: str, start: int, timeout_s: float | None) -> None:
        super().__init__(job, analysis, timeout_s)
        self._start = start
        self._attempt: Attempt | None = None
        """That of the last run that it has opened or passed over."""
        self._open: list[_OpenRun] = []
        """Oldest first. There are several once `so_far` has gone past a run whose analysis is behind."""
        self._opened: dict[str, RunJob] = {}
        """By run."""
        if start < 0:
            self._count_back()

    def _read_next(self) -> Result:
        while self._open or self._open_next(wait=True):
            if result := self._read(self._open[0]):
                return result
        raise StopIteration

    def _read_so_far(self) -> Iterator[Result]:
        return self._up_to_latest_run(wait=False)

    def _count_back(self) -> None:
        """Goes to the run in which a negative start lies, and counts from the end of that run."""
        with deadlines.within(self._timeout_s):
            attempts = self._job.campaign().attempts
        place = len(attempts) - 1
        while place > 0:
            job = self._job.job_of(attempts[place])
            if (
                job is None and not attempts[place].error
            ):  # It is gone, so the runs after it are all there is.
                self._attempt, self._start = attempts[place], 0
                return
            if job and self._analysis in job.analyses:
                if (count := job.count_published(self._analysis, self._timeout_s)) >= -self._start:
                    break
                self._start += count
            place -= 1
        self._attempt = attempts[place - 1] if place > 0 else None

    def _rows(self, wait: bool) -> Iterator[Result]:
        """Yields a table's rows, leaving out the results that a later run has superseded.

        With `wait`, it reads to the end of the latest run.
        """
        if self._fetched:
            self._tabulated.append(self._fetched.pop())
        self._tabulated.extend(self._up_to_latest_run(wait))
        segments = self._job.known_campaign().history.segments
        by_leg = snapshots.surviving_in(segments, self._attempt.run if self._attempt else "")
        # The cluster forgets old legs, so each run's last leg speaks for them all.
        stops = {legs.whole_run(leg): stop for leg, stop in reversed(by_leg.items())}
        rows = (row for row in self._tabulated if row.step < stops.get(legs.whole_run(row.run), 0))
        yield from sorted(rows, key=lambda row: row.step)

    def _labels_in(self, run: str) -> dict[str, Labels]:
        try:
            with deadlines.within(self._timeout_s):
                return self._opened[run].labels(self._analysis)
        except ClusterError:
            if self._opened[run] in self._job.known_runs():
                raise
            return {}  # The labels have gone with the run's job, and another run's may not be true.

    def _up_to_latest_run(self, wait: bool) -> Iterator[Result]:
        """Yields the unread results up to the latest run.

        A run's refusal is raised only if no later run has followed it.
        """
        self._job.refresh()
        for run in list(self._open):
            yield from self._rest_of(run, wait)
        while True:
            with deadlines.within(self._timeout_s):
                is_coming = wait and (self._attempt is None or self._job.is_compiling())
            try:
                if not self._open_next(wait=is_coming):
                    return
            except JobRefused:
                if self._job.next_attempt(self._attempt, self._timeout_s, wait=False) is None:
                    raise
            else:
                yield from self._rest_of(self._open[-1], wait)

    def _rest_of(self, run: _OpenRun, wait: bool) -> Iterator[Result]:
        """Without `wait` it stops at the latest result of a job that still runs, whose analysis may hang."""
        if not wait and any(job.id == run.attempt.job for job in self._job.directory.placement.running()):
            for result in run.results.so_far():
                run.next_step = result.step + 1
                yield result
        else:
            yield from iter(lambda: self._read(run), None)

    def _read(self, run: _OpenRun) -> Result | None:
        """The run's next result. At its end it closes the run, and returns None."""
        try:
            result = next(run.results, None)
        except ResultsMissed as missed:
            run.next_step = missed.steps[-1] + 1
            raise
        except ClusterError:
            if refusal := self._job.late_refusal(run.attempt):
                self._open.remove(run)
                raise refusal from None
            if self._job.job_of(run.attempt):
                raise
            self._open.remove(run)
            if all(job.run != run.attempt.run for job in self._job.known_runs()):
                self._raise_missed([run.attempt.run], run.next_step)
            return None
        if result:
            run.next_step = result.step + 1
        else:
            self._open.remove(run)
        return result

    def _open_next(self, wait: bool) -> bool:
        """Goes on to the next run. Returns whether there is one."""
        while attempt := self._job.next_attempt(self._attempt, self._timeout_s, wait):
            if self._start >= 0 and (forgotten := self._runs_before(attempt)):
                self._attempt = Attempt(forgotten[-1], 0)
                self._raise_missed(forgotten, self._start)
            self._attempt, start = attempt, self._start
            self._start = max(0, start)
            if attempt.error:
                raise self._job.refusal(attempt)
            if job := self._job.job_of(attempt):
                results = job.results(self._analysis, start, self._timeout_s)
                self._opened[job.run] = job
                self._open.append(_OpenRun(attempt, results, self._start))
                return True
            self._raise_missed([attempt.run], self._start)
        return False

    def _runs_before(self, attempt: Attempt) -> list[str]:
        """The unread runs before the attempt's that the recipe has served, and that it no longer lists."""
        campaign = self._job.known_campaign()
        runs = [
            segment.run
            for segment in campaign.history.segments
            if not segment.unserved or segment.run == attempt.run
        ]
        listed = [attempt.run for attempt in campaign.attempts]
        if attempt.run not in runs or (self._attempt.run if self._attempt else campaign.first_run) in listed:
            return []
        if self._attempt:
            first = runs.index(self._attempt.run) + 1 if self._attempt.run in runs else 0
        else:
            first = runs.index(campaign.first_run) if campaign.first_run in runs else 0
        return runs[first : runs.index(attempt.run)]

    def _raise_missed(self, runs: list[str], start: int) -> None:
        """Raises ResultsMissed if these runs, whose jobs are gone, had steps from `start` on."""
        if segments := [
            segment for segment in self._job.known_campaign().history.segments if segment.run in runs
        ]:
            specs = [
                job.spec.by_name() for job in self._job.known_runs()[-1:] if self._analysis in job.analyses
            ]
            asked = specs[0][self._analysis].steps if specs else Steps()
            first, end = (
                min(segment.first_step for segment in segments),
                max(segment.end for segment in segments),
            )
            if steps := asked.between(max(first, start), end):
                raise ResultsMissed(self._analysis, steps)
