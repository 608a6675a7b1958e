"""`tailrace watch`."""

import time
from collections.abc import Iterable, Iterator

from tailrace.cli.json_lines import print_json
from tailrace.cli.on_alert import AlertCommand
from tailrace.cli.text import note, say
from tailrace.client import Client, Job, Result
from tailrace.client.recipe_job import RecipeJob
from tailrace.client.streams import merged, with_gaps
from tailrace.dashboard.views.figures import latest_jobs
from tailrace.dashboard.views.values import summary
from tailrace.errors import ClusterError, JobRefused, ResultsMissed
from tailrace.net.waiting import Waiting
from tailrace.protocol.control.jobs import FOREVER
from tailrace.protocol.control.status import JobStatus

POLL_S = 0.25
JSON_FIELDS = ("step", "time", "status", "value", "reason", "run")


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
    for analysis, result in merged({each: _past_refusals(job, each, start) for each in reading}):
        if isinstance(result, ResultsMissed):
            note(f"{analysis}: steps {result.steps[0]} to {result.steps[-1]} are no longer retained")
            continue
        details = {"job": name, "analysis": analysis} | {key: getattr(result, key) for key in JSON_FIELDS}
        if command:
            command.see(analysis, result, details)
        if as_json:
            print_json(details)
        else:
            say(_line(analysis, result))
    if command and (failures := command.finish()):
        raise ChildProcessError(f"the --on-alert command failed for {failures} of the alerts")
    fail_if_aborted(job)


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
        raise ClusterError(f"the results of job {job.name!r} stop short, because its run was aborted")


def _published(job: Job, status: JobStatus) -> dict[tuple[str, str], int]:
    """By run and analysis: the step before which the results were there when the status was taken."""
    runs = [each.run for each in job.runs()] if isinstance(job, RecipeJob) else []
    earlier = runs[: runs.index(status.run)] if status.run in runs else []
    ends = {(run, analysis): FOREVER for run in earlier for analysis in job.analyses}
    return ends | {(status.run, each.name): each.committed for each in status.analyses}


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
