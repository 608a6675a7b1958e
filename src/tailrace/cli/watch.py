"""`tailrace watch`."""

import threading
import time
from collections.abc import Collection, Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from typing import Literal, TypeAlias

from tailrace.cli.json_lines import print_json
from tailrace.cli.notify.notifier import Notifier
from tailrace.cli.on_alert import AlertCommand, Firings
from tailrace.cli.text import note, say
from tailrace.client import Client, Job, Result
from tailrace.client.feed import events, listings
from tailrace.client.feed.shell import FeedShell
from tailrace.client.feed.state_machine import JobFeed
from tailrace.client.poller import Poller
from tailrace.client.recipes.job import RecipeJob
from tailrace.dashboard.views.figures import latest_jobs
from tailrace.dashboard.views.values import summary
from tailrace.errors import ClusterError
from tailrace.net import loops
from tailrace.net.calls import ClusterStopped
from tailrace.net.waiting import Waiting
from tailrace.protocol.control import endings
from tailrace.protocol.control.endings import NO_REASON, EndReason
from tailrace.protocol.control.jobs import FOREVER
from tailrace.protocol.control.status import JobStatus
from tailrace.protocol.state import legs
from tailrace.protocol.state.legs import Leg

Form: TypeAlias = Literal["text", "json"] | None
"""How results are printed, if they are."""

POLL_S = 0.25
JSON_FIELDS = ("step", "time", "status", "value", "reason", "run", "since")


class Printer:
    """Prints one simulation's results, and hands them to `--on-alert` and `--notify`."""

    _printing = threading.Lock()

    def __init__(
        self, form: Form, on_alert: str | None, notifier: Notifier | None, member: str | None = None
    ) -> None:
        self.member, self.notifier, self._form, self._on_alert = member, notifier, form, on_alert
        self._firings = Firings()
        self._live_from: dict[tuple[str, str], int] | None = None
        """The first step that is news, by run and analysis. Earlier alerts are history."""
        self.next_steps: dict[tuple[str, str], int] = {}
        """By run and analysis. A member's results may be read twice, and are printed once."""
        self.finished_runs: set[str] = set()
        """The whole runs that have ended, and whose results have all been shown."""
        self.finished_run = ""
        """The latest run or leg, once that holds for it and for all before it."""
        self.recorded: Mapping[tuple[str, str], int] | None = None
        """How far an earlier command had recorded the job, if one had. It is by whole run and analysis."""
        self.missed_rows: Collection[tuple[str, str, int]] = ()
        """The earlier results that it had yet to get, as in `Recorder.missed_rows`."""
        self._command: AlertCommand | None = None

    def begin(self, analyses: Iterable[str], live_from: dict[tuple[str, str], int]) -> None:
        if self._live_from is None:
            if self.recorded is not None:
                live_from = {
                    (run, analysis): min(step, self.recorded.get((legs.whole_run(run), analysis), 0))
                    for (run, analysis), step in live_from.items()
                }
            self._live_from = live_from
            self._command = AlertCommand(self._on_alert, analyses) if self._on_alert else None

    def note(self, text: str) -> None:
        if self._form:
            with self._printing:
                note(f"{self.member}: {text}" if self.member else text)

    def show(self, job: str, analysis: str, result: Result, previous_step: int) -> None:
        """`previous_step` is the one that the analysis asks for before this result's."""
        details: dict[str, object] = {"job": job, "analysis": analysis}
        series = legs.whole_run(result.run), analysis
        if self.member:
            if result.step < self.next_steps.get(series, 0):
                return
            details = {"member": self.member} | details
        details |= {key: getattr(result, key) for key in JSON_FIELDS}
        details |= {"shift": result.shift} if result.shift else {}
        self.begin([], {})
        is_live = result.step >= (self._live_from or {}).get((result.run, analysis), 0)
        if is_live or (result.run, analysis, result.step) in self.missed_rows:
            begun = self._firings.begun(analysis, result, previous_step)
            if self._command:
                self._command.see(analysis, result, bool(begun), details)
            if self.notifier:
                self.notifier.see_result(analysis, result, begun)
        self.next_steps[series] = result.step + 1
        with self._printing:
            if self._form == "json":
                print_json(details)
            elif self._form:
                say((f"{self.member:<12} " if self.member else "") + _line(analysis, result))

    def miss(self, analysis: str, run: str, steps: range) -> None:
        """The cluster has dropped these results. That is news unless they are history, or have been shown."""
        self.note(f"{analysis}: steps {steps[0]} to {steps[-1]} are no longer retained")
        shown = self.next_steps.get((legs.whole_run(run), analysis), 0) if self.member else 0
        if self.notifier and steps[-1] >= max(shown, (self._live_from or {}).get((run, analysis), 0)):
            self.notifier.see_missed(analysis, run, steps)

    def finish(self) -> int:
        """Waits for the alerts' commands, and returns how many of them failed."""
        return self._command.finish() if self._command else 0


def print_results(client: Client, name: str, analyses: list[str], start: int | None, output: Printer) -> None:
    end_reason = follow(client, name, analyses, start, output)
    if failures := output.finish():
        raise ChildProcessError(f"the --on-alert command failed for {failures} of the alerts")
    if end_reason:
        raise ClusterError(end_reason.warning(name))


def follow(client: Client, name: str, analyses: list[str], start: int | None, output: Printer) -> EndReason:
    """Shows a job's results until it ends. Returns why its last run counts as aborted, if it does."""
    job, status, was_there = _await_analyses(client, name)
    if unknown := set(analyses) - set(job.analyses):
        raise ValueError(f"job {name!r} has no analysis {min(unknown)!r}; it has {_listed(job.analyses)}")
    reading = sorted(set(analyses or job.analyses))
    has_history = was_there and start is None
    live_from = _published(client, job, status) if has_history else {}
    if status.state in ("finished", "cancelled"):
        output.note(f"Job {name!r} is already {status.state}. These are its retained results.")
    else:
        output.note(f"Waiting for results of {_listed(reading)}")
    watch = _Watch(job, analyses, output)
    feed = JobFeed(analyses, max(0, start or 0), follows_name=True, is_strict=False)
    feed.follow(job.id)
    # The alerts that have come before the cluster is stopped still get their command.
    with suppress(ClusterStopped), FeedShell(client.directory, feed) as shell:
        shell.look()
        for section in [section for section in feed.sections if section.analysis not in ("", *reading)]:
            if section.run in watch.earlier_runs or not section.pipeline:
                feed.finish(section)
        for section in feed.sections if has_history else ():
            if (
                not section.pipeline
            ):  # Its steps are over, and no program that the cluster knows has had them.
                series = str(section.run), section.analysis
                live_from[series] = max(live_from.get(series, 0), section.end)
        output.begin(reading, live_from)
        for analysis in reading if start and start < 0 else ():
            shell.count_back(analysis, -(start or 0))
        latest_run = ""
        while not feed.has_ended:
            watch.see(event := shell.next_event())
            if isinstance(event, events.Began):
                latest_run = str(event.run)
            elif isinstance(event, events.Restored) and output.notifier and latest_run:
                output.notifier.see_loss("a new cluster has taken its place", legs.whole_run(latest_run))
            elif not event:
                output.finished_runs |= feed.finished_runs
                if not feed.sections:
                    output.finished_run = latest_run
            if output.notifier:
                output.notifier.check()
    if output.notifier and not output.member and client.directory.caller.has_ended:
        output.notifier.see_stop(client.directory.placement)
    return watch.end_reason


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

    def __init__(self, job: Job, analyses: list[str], output: Printer) -> None:
        self._name, self._analyses, self._output = job.name, analyses, output
        self.earlier_runs = {Leg.named(program.run) for program in job.runs()[:-1]}
        """Of these it prints only the analyses that the job still has."""
        self._reading = {job.id: set(analyses or job.analyses)}
        """By job, from the first to its latest replacement: the analyses that have been announced."""
        self._latest = job.id
        """The latest of those jobs that has given a result."""
        self._end_reasons: dict[int, EndReason] = {}

    @property
    def end_reason(self) -> EndReason:
        return self._end_reasons.get(self._latest, NO_REASON)

    def see(self, event: events.FeedEvent | None) -> None:
        match event:
            case events.Published(section, result):
                self._latest = max(self._latest, section.job, key=[*self._reading].index)
                self._output.show(self._name, section.analysis, result, result.step - section.steps.stride)
            case events.Missed(section, steps):
                self._output.miss(section.analysis, str(section.run), steps)
            case events.Began(job, run, analyses) if run not in self.earlier_runs or not self._reading[job]:
                self._announce(job, analyses)
            case events.Refused(_, run, reason):
                self._output.note(f"Job {self._name!r} is refused for run {run}: {reason}")
            case events.Replaced(_, successor):
                self._reading[successor] = set()
            case events.Restored():
                self._output.note(endings.of_replaced_cluster(self._name))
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
            self._output.note(
                f"Job {self._name!r} is being replaced. Waiting for results of {_listed(added)}"
            )
        elif added:
            self._output.note(f"Waiting for results of {_listed(added)} too")
        reading.update(added)


def _published(client: Client, job: Job, status: JobStatus) -> dict[tuple[str, str], int]:
    """By run and analysis: the step before which the results are there already.

    The status has only the latest run or leg, and an earlier one may still be working off its steps.
    """
    listing = listings.find(client.directory.placement, job.id)
    programs = [*listing.programs.values()] if listing else []
    runs = [str(program.run) for program in programs]
    ends = {
        (str(program.run), analysis): (
            FOREVER if pipeline.ended else loops.call(Poller(client.directory, pipeline, None).latest())
        )
        for program in (programs[: runs.index(status.run)] if status.run in runs else [])
        for analysis, pipeline in program.by_name().items()
    }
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
