"""`tailrace watch`."""

import time
from queue import Queue
from threading import Thread

from tailrace.cli.json_lines import print_json
from tailrace.cli.text import note, say
from tailrace.client import Client, Job, Result
from tailrace.dashboard.plots import summary
from tailrace.errors import ResultsMissed

POLL_S = 0.25


def print_results(client: Client, name: str, analyses: list[str], start: int | None, as_json: bool) -> None:
    """Each analysis has its own reader, so that a slow one holds back no other."""
    job = _await_job(client, name)
    if unknown := set(analyses) - set(job.analyses):
        raise ValueError(f"job {name!r} has no analysis {min(unknown)!r}; it has {_listed(job.analyses)}")
    reading = set(analyses or job.analyses)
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


def _await_job(client: Client, name: str) -> Job:
    told = None
    while name not in (known := [job.name for job in client.status().jobs]):
        if known != told:
            note(f"Waiting for a job named {name!r}; the cluster has {_listed(known) or 'none'}")
            told = known
        time.sleep(POLL_S)
    return client.job(name)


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


def _listed(names: list[str]) -> str:
    return ", ".join(map(repr, names))
