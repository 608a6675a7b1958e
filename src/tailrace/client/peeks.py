"""One value of a virtual array, from a job that exists for that alone."""

import asyncio
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any

from tailrace.client.captures import Capture
from tailrace.client.directory import Directory
from tailrace.client.job import Job
from tailrace.errors import ClusterError
from tailrace.net import loops
from tailrace.protocol import messages as m
from tailrace.protocol.machine import SCHEDULER

RENEW_S = 1.0


@contextmanager
def holding(directory: Directory, job_id: int) -> Iterator[None]:
    """Keeps the job alive, and then has it forgotten. Without this client, the scheduler soon does that."""

    async def renew() -> None:
        while True:
            await asyncio.sleep(RENEW_S)
            with suppress(ClusterError):
                await directory.caller.ask(SCHEDULER, m.Hold(job_id, keep=True), m.Answer)

    renewing = asyncio.run_coroutine_threadsafe(renew(), loops.background())
    try:
        yield
    finally:
        renewing.cancel()
        with suppress(ClusterError):
            loops.call(directory.caller.ask(SCHEDULER, m.Hold(job_id, keep=False), m.Answer))


def first_value(job: Job, timeout_s: float | None) -> Any:
    """Passes over the steps that are skipped, lost or in warm-up."""
    began, reason = time.monotonic(), "no step has come"
    with suppress(TimeoutError):
        for result in job.results(job.analyses[0], timeout=timeout_s):
            if result.status == "failed":
                raise ClusterError(f"the peek failed on step {result.step}: {result.reason}")
            if result.status == "ok" and isinstance(result.value, Capture):
                job.cancel()  # Its frames stay, and no more steps are sent for it while they are read.
                return result.value.read()[0]
            if result.status == "ok":
                return result.value
            reason = f"step {result.step} was {result.status}{': ' * bool(result.reason)}{result.reason}"
            if timeout_s is not None and time.monotonic() - began > timeout_s:
                break
        else:
            raise ClusterError(f"the run or the array's steps ended before the peek had a value: {reason}")
    raise TimeoutError(f"the peek had no value within {timeout_s:g} s: {reason}")
