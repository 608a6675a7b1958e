"""Submits a compiled job: its document to the scheduler, and its large programs to their coordinators."""

import asyncio
import time
from functools import partial

from tailrace.client.directory import Directory
from tailrace.client.feed import listings
from tailrace.client.feed.listings import Listing
from tailrace.errors import ClusterError, JobRefused
from tailrace.net import loops
from tailrace.net.waiting import Waiting
from tailrace.protocol.control.jobs import JobSpec
from tailrace.protocol.state_machine import TICK_S
from tailrace.protocol.wire import documents
from tailrace.protocol.wire import messages as m
from tailrace.protocol.wire.fragments import split


async def start(directory: Directory, request: m.Submit, spec: JobSpec) -> Listing:
    """Returns the job as the placement lists it, once it runs."""
    spec, apart = await loops.in_daemon_thread(partial(split, spec))
    packed = await loops.in_daemon_thread(partial(documents.pack, spec))
    deadline = time.monotonic() + directory.timeout_s
    while True:
        answer = await submit(directory, request, packed, apart)
        if answer.refusal:
            raise JobRefused(f"job {spec.name!r} is refused: {answer.refusal}")
        placement, job_id = await directory.present_placement(), answer.job or request.job
        if listed := listings.find(placement, job_id):
            return listed
        # Another scheduler has taken over from the one that answered. Submitting again does no harm.
        if time.monotonic() >= deadline:
            raise ClusterError(f"job {spec.name!r} was taken, but the scheduler does not list it")
        await asyncio.sleep(TICK_S)


async def submit(
    directory: Directory, request: m.Submit, packed: bytes, fragments: list[list[bytes]]
) -> m.Reply:
    """Submits a job and uploads each analysis' `fragments`, and returns the scheduler's answer.

    The two go on together, because the scheduler answers only once the job runs, which needs the fragments.
    """
    asking = asyncio.create_task(directory.ask(request, m.Reply, packed, directory.timeout_s))
    waiting = Waiting()
    try:
        while any(fragments) and not (await asyncio.wait([asking], timeout=TICK_S))[0]:
            try:
                await directory.describe_once()
                for pipeline, parts in enumerate(fragments, request.job):
                    await _upload(directory, pipeline, parts)
            except ClusterError as error:  # If a coordinator has failed, the next round finds its successor.
                waiting.note(f"the upload of the job's program: {error}")
        return (await asking)[0]
    finally:
        asking.cancel()


async def _upload(directory: Directory, pipeline: int, fragments: list[bytes]) -> None:
    placement = directory.placement
    if fragments and (placed := placement.pipelines().get(pipeline)):
        coordinator = placement.members[placed.coordinators[0]].address
        answer, _ = await directory.caller.ask(coordinator, m.Upload(pipeline), m.Uploaded)
        for number in answer.missing or ():
            await directory.caller.ask(
                coordinator, m.Upload(pipeline, number), m.Uploaded, fragments[number], directory.timeout_s
            )
