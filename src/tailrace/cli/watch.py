"""`tailrace watch`."""

import time
from collections.abc import Iterable
from queue import Queue
from threading import Thread

from tailrace.cli.json_lines import print_json
from tailrace.cli.text import note, say
from tailrace.client import Client, Job, Result
from tailrace.dashboard.figures import latest_jobs
from tailrace.dashboard.plots import summary
from tailrace.errors import ClusterError, ResultsMissed
from tailrace.protocol.status import JobStatus

POLL_S = 0.25


def print_results(client: Client, name: str, analyses: list[str], start: int | None, as_json: bool) -> None:
    """Each analysis has its own reader, so that a slow one holds back no other."""
    state, job = _await_job(client, name).state, client.job(name)
    if unknown := set(analyses) - set(job.analyses):
        raise ValueError(f"job {name!r} has no analysis {min(unknown)!r}; it has {_listed(job.analyses)}")
    reading = set(analyses or job.analyses)
    if state in ("finished", "cancelled"):
        note(f"Job {name!r} is already {state}. These are its retained results.")
    else:
        note(f"Waiting for results of {_listed(sorted(reading))}")
    arrivals: Queue[tuple[str, Result | Exception | None]] = Queue(maxsize=len(reading))
    for analysis in reading:
        Thread(target=_read, args=(job, analysis, start, arrivals), daemon=True).start()
    while reading:
        analysis, result = arrivals.get()
        if result is None:
            reading.remove(analysis)
        elif isinstance(result, ResultsMissed):
            note(f"{analysis}: steps {result.steps[0]} to {result.steps[-1]} are no longer retained")
        elif isinstance(result, Exception):
            raise result
        elif as_json:
            fields = {
                field: getattr(result, field) for field in ("step", "time", "status", "value", "reason")
            }
            print_json({"job": name, "analysis": analysis} | fields)
        else:
            when = "" if result.time is None else f"t={result.time:.6g}"
            detail = summary(result.value) if result.status == "ok" else result.reason or ""
            say(f"step {result.step:<6} {when:<12} {analysis:<12} {result.status:<8} {detail}".rstrip())
    if job.aborted:
        raise ClusterError(f"the results of job {name!r} stop short, because its run was aborted")


def _await_job(client: Client, name: str) -> JobStatus:
    told = None
    while name not in (known := latest_jobs(client.status())):
        if known.keys() != told:
            note(f"Waiting for a job named {name!r}; the cluster has {_listed(known) or 'none'}")
            told = known.keys()
        time.sleep(POLL_S)
    return known[name]


def _read(
    job: Job, analysis: str, start: int | None, arrivals: Queue[tuple[str, Result | Exception | None]]
) -> None:
    try:
        results = job.results(analysis, start=start)
        while True:
            try:
                arrivals.put((analysis, next(results)))
            except ResultsMissed as missed:
                arrivals.put((analysis, missed))
    except StopIteration:
        arrivals.put((analysis, None))
    except Exception as error:
        arrivals.put((analysis, error))


def _listed(names: Iterable[str]) -> str:
    return ", ".join(map(repr, names))
