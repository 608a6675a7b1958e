"""`tailrace watch`."""

import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress

from tailrace.cli.json_lines import print_json
from tailrace.cli.on_alert import AlertCommand
from tailrace.cli.text import note, say
from tailrace.client import Client, Job, Result
from tailrace.client.feed import events
from tailrace.client.feed.shell import FeedShell
from tailrace.client.feed.state_machine import JobFeed
from tailrace.client.recipes.job import RecipeJob
from tailrace.dashboard.views.figures import latest_jobs
from tailrace.dashboard.views.values import summary
from tailrace.errors import ClusterError
from tailrace.net.calls import ClusterStopped
from tailrace.net.waiting import Waiting
from tailrace.protocol.control import endings
from tailrace.protocol.control.jobs import FOREVER
from tailrace.protocol.control.status import JobStatus

POLL_S = 0.25
JSON_FIELDS = ("step", "time", "status", "value", "reason", "run", "since")


def print_results(
    client: Client, name: str, analyses: list[str], start: int | None, as_json: bool, on_alert: str | None
) -> None:
    job, status, was_there = _await_analyses(client, name)
    if unknown := set(analyses) - set(job.analyses):
        raise ValueError(f"job {name!r} has no analysis {min(unknown)!r}; it has {_listed(job.analyses)}")
    reading = sorted(set(analyses or job.analyses))
    if status.state in ("finished", "cancelled"):
        note(f"Job {name!r} is already {status.state}. These are its retained results.")
    else:
        note(f"Waiting for results of {_listed(reading)}")
    history = _published(job, status) if was_there and start is None else {}
    command = AlertCommand(on_alert, reading, history) if on_alert else None
    watch, feed = (
        _Watch(job, analyses, command, as_json),
        JobFeed(analyses, max(0, start or 0), follows_name=True),
    )
    feed.follow(job.id)
    # The alerts that have come before the cluster is stopped still get their command.
    with suppress(ClusterStopped), FeedShell(client.directory, feed) as shell:
        shell.look()
        for section in [section for section in feed.sections if section.analysis not in ("", *reading)]:
            if section.run in watch.earlier_runs or not section.pipeline:
                feed.finish(section)
        for analysis in reading if start and start < 0 else ():
            shell.count_back(analysis, -(start or 0))
        while not feed.has_ended:
            watch.see(shell.next_event())
    if command and (failures := command.finish()):
        raise ChildProcessError(f"the --on-alert command failed for {failures} of the alerts")
    if watch.end_reason:
        raise ClusterError(endings.warn_of_results(name, watch.end_reason))


@contextmanager
def ending_with_cluster(client: Client) -> Iterator[None]:
    """Leaves the block without an error once an operator has stopped the cluster."""
    client.directory.caller.ends_with_cluster = True
    with suppress(ClusterStopped):
        yield
    if client.directory.caller.has_ended:
        note("The cluster was stopped.")


class _Watch:
    """Prints the events of a job's feed."""

    def __init__(self, job: Job, analyses: list[str], command: AlertCommand | None, as_json: bool) -> None:
        self._name, self._analyses, self._command, self._as_json = job.name, analyses, command, as_json
        self.earlier_runs = {run.run for run in job.runs()[:-1]}
        """Of these it prints only the analyses that the job still has."""
        self._reading = {job.id: set(analyses or job.analyses)}
        """By job, from the first to its latest replacement: the analyses that have been announced."""
        self._latest = job.id
        """The latest of those jobs that has given a result."""
        self._end_reasons: dict[int, str] = {}

    @property
    def end_reason(self) -> str:
        return self._end_reasons.get(self._latest, "")

    def see(self, event: events.FeedEvent | None) -> None:
        match event:
            case events.Published(section, result):
                self._latest = max(self._latest, section.job, key=[*self._reading].index)
                details: dict[str, object] = {"job": self._name, "analysis": section.analysis}
                details |= {key: getattr(result, key) for key in JSON_FIELDS}
                details |= {"shift": result.shift} if result.shift else {}
                if self._command:
                    self._command.see(
                        section if section.is_late else section.job, section.analysis, result, details
                    )
                if self._as_json:
                    print_json(details)
                else:
                    say(_line(section.analysis, result))
            case events.Missed(section, steps):
                note(f"{section.analysis}: steps {steps[0]} to {steps[-1]} are no longer retained")
            case events.Began(job, run, analyses) if run not in self.earlier_runs or not self._reading[job]:
                self._announce(job, analyses)
            case events.Refused(_, run, reason):
                note(f"Job {self._name!r} is refused for run {run}: {reason}")
            case events.Replaced(_, successor):
                self._reading[successor] = set()
            case events.JobEnded(is_forgotten=True):
                raise ClusterError(f"the cluster no longer retains job {self._name!r}")
            case events.JobEnded(job, reason):
                self._end_reasons[job] = reason

    def _announce(self, job: int, analyses: tuple[str, ...]) -> None:
        reading = self._reading[job]
        added = sorted(set(self._analyses or analyses).intersection(analyses) - reading)
        if not (reading or added):
            raise ValueError(f"job {self._name!r} was replaced by one that has only {_listed(analyses)}")
        if not reading:
            note(f"Job {self._name!r} is being replaced. Waiting for results of {_listed(added)}")
        elif added:
            note(f"Waiting for results of {_listed(added)} too")
        reading.update(added)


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


def _await_analyses(client: Client, name: str) -> tuple[Job, JobStatus, bool]:
    """The job of that name, its status, and whether it was there from the start.

    A recipe has no analyses until it has had a run. Meanwhile it may be replaced, or be refused as a
    replacement, and the name then stands for another job.
    """
    is_successor = False
    while True:
        (status, was_there), job = _await_job(client, name), client.job(name)
        try:
            if isinstance(job, RecipeJob):
                job.latest()
            return job, status, was_there and not is_successor
        except ClusterError:
            if client.job(name).id == job.id:
                raise
            is_successor = isinstance(job, RecipeJob) and job.listing().is_replaced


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
