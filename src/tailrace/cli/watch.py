"""`tailrace watch`."""

import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from typing import TypeAlias

from tailrace.cli.json_lines import print_json
from tailrace.cli.on_alert import AlertCommand
from tailrace.cli.text import note, say
from tailrace.client import Client, Job, Result, deadlines
from tailrace.client.client import open_job
from tailrace.client.recipes.job import RecipeJob
from tailrace.client.streams import merged, with_gaps
from tailrace.dashboard.views.figures import latest_jobs
from tailrace.dashboard.views.values import summary
from tailrace.errors import ClusterError, JobRefused, ResultsMissed
from tailrace.net.calls import ClusterStopped
from tailrace.net.waiting import Waiting
from tailrace.protocol.control import endings
from tailrace.protocol.control.jobs import FOREVER
from tailrace.protocol.control.placement import Campaign, JobEntry
from tailrace.protocol.control.status import JobStatus
from tailrace.protocol.state import legs

POLL_S = 0.25
JSON_FIELDS = ("step", "time", "status", "value", "reason", "run", "since")

_Streams: TypeAlias = dict[tuple[Job, str], Iterator[Result | ResultsMissed]]
"""By job and analysis."""


def print_results(
    client: Client, name: str, analyses: list[str], start: int | None, as_json: bool, on_alert: str | None
) -> None:
    (status, was_there), job = _await_job(client, name), client.job(name)
    if isinstance(job, RecipeJob):
        job.latest()  # A recipe has no analyses until it has had a run.
    if unknown := set(analyses) - set(job.analyses):
        raise ValueError(f"job {name!r} has no analysis {min(unknown)!r}; it has {_listed(job.analyses)}")
    reading = sorted(set(analyses or job.analyses))
    if status.state in ("finished", "cancelled"):
        note(f"Job {name!r} is already {status.state}. These are its retained results.")
    else:
        note(f"Waiting for results of {_listed(reading)}")
    history = _published(job, status) if was_there and start is None else {}
    command = AlertCommand(on_alert, reading, history) if on_alert else None
    successors = _Successors(client, job, analyses, reading, start)
    results = merged(_streams(job, reading, start), successors.new_streams, successors.note_run)
    with suppress(ClusterStopped):  # The alerts that have come still get their command.
        for (source, analysis), result in results:
            if isinstance(result, ResultsMissed):
                note(f"{analysis}: steps {result.steps[0]} to {result.steps[-1]} are no longer retained")
                continue
            details = {"job": name, "analysis": analysis} | {key: getattr(result, key) for key in JSON_FIELDS}
            if result.shift:
                details["shift"] = result.shift
            if successors.followed.index(source) > successors.followed.index(job):
                job = source
            if command:
                command.see(source.id, analysis, result, details)
            if as_json:
                print_json(details)
            else:
                say(_line(analysis, result))
    if command and (failures := command.finish()):
        raise ChildProcessError(f"the --on-alert command failed for {failures} of the alerts")
    fail_if_aborted(job)


@contextmanager
def ending_with_cluster(client: Client) -> Iterator[None]:
    """Leaves the block without an error once an operator has stopped the cluster."""
    client.directory.caller.ends_with_cluster = True
    with suppress(ClusterStopped):
        yield
    if client.directory.caller.has_ended:
        note("The cluster was stopped.")


class _Successors:
    """Finds the jobs that replace the watched one, and the analyses that its later runs add.

    Each is read at once, since the old ones may hang.
    """

    def __init__(
        self, client: Client, job: Job, analyses: list[str], reading: list[str], start: int | None
    ) -> None:
        self._client, self._analyses, self._start = client, analyses, max(0, start or 0)
        self.followed = [job]
        self._seen = {job.id, *(job.id for job in self._namesakes() if not _is_coming(job))}
        self._reading = {job: set(reading)}
        self._earlier_runs = {run.run for run in job.runs()[:-1]}
        self._noted_runs: set[str] = set()

    def new_streams(self, wait: bool) -> _Streams:
        """With `wait`, it waits for a recipe that has yet to have a run, and so has no analyses."""
        while True:
            with suppress(TimeoutError), deadlines.within(0):  # Results come without the scheduler too.
                self._client.jobs()
            streams = {key: stream for job in self.followed for key, stream in self._added_to(job).items()}
            if streams or not self._is_replaced():
                return streams
            unseen = [job for job in self._namesakes() if job.id not in self._seen]
            streams = {key: stream for job in unseen for key, stream in self._follow(job).items()}
            if streams or not wait or not any(map(_is_coming, unseen)):
                return streams
            time.sleep(POLL_S)

    def _added_to(self, job: Job) -> _Streams:
        if not isinstance(job, RecipeJob):
            return {}
        names = {
            name for run in job.known_runs() if run.run not in self._earlier_runs for name in run.analyses
        }
        if added := sorted(names.intersection(self._analyses or names) - self._reading[job]):
            self._reading[job].update(added)
            note(f"Waiting for results of {_listed(added)} too")
        streams = _streams(job, added, self._start)
        return {key: filter(self._is_recent, stream) for key, stream in streams.items()}

    def _is_recent(self, result: Result | ResultsMissed) -> bool:
        return isinstance(result, ResultsMissed) or result.run not in self._earlier_runs

    def note_run(self, result: Result | ResultsMissed) -> bool:
        """Returns whether the result is the first of its run, which may have further analyses."""
        if isinstance(result, ResultsMissed) or legs.whole_run(result.run) in self._noted_runs:
            return False
        self._noted_runs.add(legs.whole_run(result.run))
        return True

    def _follow(self, entry: JobEntry | Campaign) -> _Streams:
        job = open_job(self._client.directory, entry)
        runs = job.known_runs() if isinstance(job, RecipeJob) else [job]
        if not runs:
            return {}
        self._seen.add(job.id)
        self.followed.append(job)
        own = runs[-1].analyses
        reading = sorted(set(self._analyses or own).intersection(own))
        if not reading:
            raise ValueError(f"job {job.name!r} was replaced by one that has only {_listed(own)}")
        note(f"Job {job.name!r} is being replaced. Waiting for results of {_listed(reading)}")
        self._reading[job] = set(reading)
        return _streams(job, reading, self._start)

    def _namesakes(self) -> list[JobEntry | Campaign]:
        return [job for job in self._client.directory.placement.listed() if job.name == self.followed[0].name]

    def _is_replaced(self) -> bool:
        placement = self._client.directory.placement
        replaced = {job.replaces for job in placement.jobs}
        replaced.update(campaign.id for campaign in placement.campaigns if campaign.state == "replaced")
        return any(job.id in replaced for job in self.followed)


def _is_coming(entry: JobEntry | Campaign) -> bool:
    return entry.is_active if isinstance(entry, Campaign) else False


def _streams(job: Job, analyses: list[str], start: int | None) -> _Streams:
    return {(job, analysis): _past_refusals(job, analysis, start) for analysis in analyses}


def _past_refusals(job: Job, analysis: str, start: int | None) -> Iterator[Result | ResultsMissed]:
    """A recipe that is refused for one run may serve the next."""
    results = job.results(analysis, start=start)
    while True:
        try:
            yield from with_gaps(results)
            return
        except JobRefused as refusal:
            note(f"{analysis}: {refusal}")


def fail_if_aborted(job: Job) -> None:
    if job.aborted:
        raise ClusterError(endings.warn_of_results(job.name, job.aborted))


def _published(job: Job, status: JobStatus) -> dict[tuple[str, str], int]:
    """By run and analysis: the step before which the results were there when the status was taken."""
    programs = job.runs()
    runs = [program.run for program in programs]
    earlier = programs[: runs.index(status.run)] if status.run in runs else []
    ends = {(program.run, analysis): FOREVER for program in earlier for analysis in program.analyses}
    return ends | {(status.run, analysis.name): analysis.committed for analysis in status.analyses}


def _line(analysis: str, result: Result) -> str:
    when = "" if result.time is None else f"t={result.time:.6g}"
    detail = summary(result.value) if result.status == "ok" else result.reason or ""
    return f"step {result.step:<6} {when:<12} {analysis:<12} {result.status:<8} {detail}".rstrip()


def _await_job(client: Client, name: str) -> tuple[JobStatus, bool]:
    """The job, and whether it was there from the start."""
    told, waiting = None, Waiting()
    while True:
        status = client.status()
        job = (known := latest_jobs(status)).get(name)
        # A cluster that is recovering may not know its jobs yet, or how far they have come.
        if job and (job.state != "starting" or status.state != "recovering"):
            return job, told is None
        if job is None and status.epoch and known.keys() != told:
            note(f"Waiting for a job named {name!r}; the cluster has {_listed(known) or 'none'}")
            told = known.keys()
        elif not status.epoch:
            waiting.note(status.waiting_for)
        time.sleep(POLL_S)


def _listed(names: Iterable[str]) -> str:
    return ", ".join(map(repr, names))
