"""One reader's dealings with the cluster, which go on in the background while its program computes.

It tells the stream's coordinators how far it has come, as a recorder does, and they commit no step that would
displace an unread one. It holds the job at the scheduler, as a peek's client does, so that the job ends with
its readers. After a redistribution the cluster makes the stream's next job, as it does for any dict, once
every reader has said that it has finished the last.
"""

import asyncio
import atexit
import os
from collections.abc import Callable
from contextlib import suppress
from numbers import Integral
from typing import TYPE_CHECKING, NamedTuple

from msgspec.structs import replace

from tailrace.client import deadlines, submission
from tailrace.client.captures.handle import require_memory
from tailrace.client.directory import Directory
from tailrace.client.feed import listings
from tailrace.client.feed.listings import Listing
from tailrace.client.peeks import renew_hold
from tailrace.errors import ClusterError, JobRefused
from tailrace.net import loops
from tailrace.net.waiting import Waiting
from tailrace.protocol.control import endings
from tailrace.protocol.control.jobs import JobSpec
from tailrace.protocol.control.placement import JobEntry
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state_machine import SCHEDULER, TICK_S
from tailrace.protocol.wire import messages as m
from tailrace.protocol.wire.campaign_messages import Recorded

if TYPE_CHECKING:
    from tailrace.graph.api.reactions import Streaming

REPEAT_S = 0.5
"""A reader says again after this long how far it has come, since a coordinator may be new."""


class UnservedSteps(NamedTuple):
    """A stream's steps in a leg that has passed without a program."""

    run: Leg
    steps: range


def checked_shard(shard: object, name: str | None) -> tuple[int, int]:
    """Returns the reader's number, and how many readers there are."""
    match (0, 1) if shard is None else shard:
        case (Integral() as reader, Integral() as readers) if (
            0 <= int(reader) < int(readers) <= m.MAX_READERS
        ):
            if int(readers) > 1 and name is None:
                raise ValueError(
                    "the shards of a stream find each other by its name: give all the same name="
                )
            return int(reader), int(readers)
    raise ValueError(f"shard must be two integers (i, k) with 0 <= i < k <= {m.MAX_READERS}, not {shard!r}")


class Subscription:
    def __init__(
        self, directory: Directory, request: m.Submit, name: str, analysis: "Streaming", number: int
    ) -> None:
        from tailrace.campaign.legs.transcripts import compile_dict
        from tailrace.client.captures.agreement import digest_of

        self.directory, self.number, self.share = directory, number, analysis.shares[number]
        size_bytes = sum(x.expression.nbytes for x in self.share.values())
        require_memory(
            size_bytes, "one step of this", "stream a slice, or share it among readers with shard="
        )
        spec = compile_dict(name, {"steps": analysis}, None)
        (compiled,) = spec.analyses
        assert compiled.shards
        self.plan = compiled.shards
        """The shards of the job that is being read."""
        readers = len(analysis.shares)
        digest = digest_of(spec, request.priority) if readers > 1 else ""
        seat = m.ReaderSeat(name, spec.run, number, readers, digest)
        self._request, self._spec = replace(request, seat=seat), spec
        self.name, self.first_leg, self.has_left, self._pid = name, spec.run, False, os.getpid()
        self._reading = 0
        """The id of the job that it reads, if that is a later leg's."""
        self.finished: JobEntry | None = None
        """The latest job that it has read to its end."""
        self._next_number = 0
        """The number of the span that is being read, or is to be read next."""
        self._first_unread = self._gaps_end = 0
        self._has_moved = asyncio.Event()
        self._missing = ""
        """Names the readers that the scheduler waits for, if it does."""
        self._job: asyncio.Task[Listing]
        self._attending: asyncio.Task[None]

    async def join(self) -> None:
        self._job = asyncio.create_task(self._start())
        self._attending = asyncio.create_task(self._attend())
        atexit.register(self.close)
        self._attending.add_done_callback(lambda _: atexit.unregister(self.close))
        while not (self._missing or self._job.done()):
            await asyncio.wait([self._job], timeout=TICK_S)
        if self._job.done():
            self._job.result()

    async def when_refused(self, react: Callable[[], None]) -> None:
        """Has the event loop call `react` if the first job is refused."""

        def look(job: asyncio.Task[Listing]) -> None:
            if not job.cancelled() and isinstance(job.exception(), JobRefused):
                react()

        self._job.add_done_callback(look)

    async def next_part(self) -> JobEntry | UnservedSteps | None:
        """Waits for what comes next in the stream. Returns None at its end."""
        job_id, waiting = (await self._first_job()).id, Waiting()
        while True:
            if (listing := self._listing()) is None or (listing.was_stopped and not listing.is_replaced):
                raise self._cancelled()
            # Old spans are merged, and then have the number of their last part.
            span = next((span for span in listing.spans if span.number >= self._next_number), None)
            if span and (job := listing.programs.get(span.job)):
                if job.id != job_id and not await self._turn_to(job):
                    continue
                self._next_number = span.number
                return job
            if span and (error := span.refusal):
                raise JobRefused(f"stream {self.name!r} is refused for the ranks' new blocks: {error}")
            if span and span.is_closed:
                self._next_number = span.number + 1
                first, self._gaps_end = max(span.first, self._first_unread, self._gaps_end), span.end
                return UnservedSteps(span.run, self._spec.analyses[0].steps.between(first, span.end))
            if not listing.may_grow:
                break
            waiting.note(awaited := f"stream {self.name!r} to go on after a redistribution")
            deadlines.raise_if_late(awaited)
            await asyncio.sleep(TICK_S)
            await self.directory.present_placement()
        if listing.was_stopped:
            raise self._cancelled()
        if self.finished and self.finished.aborted == endings.LEFT_BEHIND:
            raise JobRefused(
                f"the ranks redistributed their blocks while stream {self.name!r} was still on its way to "
                "the workers: open it again"
            )
        return None

    async def _turn_to(self, job: JobEntry) -> bool:
        """Takes up a later leg's program. Returns False if the cluster has withdrawn that meanwhile."""
        try:
            (compiled,) = (await self.directory.fetch(job.outline, JobSpec)).analyses
        except ClusterError:
            # The scheduler lets go of the document a moment before it shows the placement that lacks the job.
            deadlines.raise_if_late(f"stream {self.name!r} to go on after a redistribution")
            await asyncio.sleep(TICK_S)
            await self.directory.present_placement()
            return False
        assert compiled.shards
        self.plan, self._reading = compiled.shards, job.id
        return True

    async def finish(self, job: JobEntry) -> None:
        """Tells the scheduler that it has read the job to its end. Each later `Hold` says so again."""
        if self.finished is None or self.finished.id != job.id:
            self.finished, self._next_number = job, self._next_number + 1
        with suppress(ClusterError):
            await self.directory.caller.ask(SCHEDULER, self._hold(), m.Reply)

    def listed(self, job_id: int) -> JobEntry | None:
        """One of its jobs as last described, or None if the cluster has withdrawn that before it started."""
        job, listing = self.directory.placement.job(job_id), self._listing()
        if job.state not in ("running", "finished") if job else listing is None or listing.was_stopped:
            raise self._cancelled()
        return job

    def _listing(self) -> Listing | None:
        return listings.find(self.directory.placement, self._job.result().id)

    def _cancelled(self) -> ClusterError:
        """It is an error, so that no program takes the loss of a reader for the run's end."""
        return ClusterError(
            f"stream {self.name!r} has ended early: "
            "one of its readers has left or was silent for too long, or its job was cancelled"
        )

    async def _first_job(self) -> Listing:
        """Waits for the other readers."""
        waiting = Waiting()
        while not (await asyncio.wait([self._job], timeout=TICK_S))[0]:
            if self._missing:
                waiting.note(self._missing)
                deadlines.raise_if_late(self._missing)
        return self._job.result()

    def move_to(self, step: int) -> None:
        self._first_unread = step
        self._has_moved.set()

    def leave(self) -> None:
        if not self.has_left:
            self.has_left = True
            self._attending.cancel()

    def close(self) -> None:
        """Leaves, and waits until the scheduler knows. The program's threads call only this method."""
        if os.getpid() == self._pid:  # A forked child has no part in it.
            loops.call(self._leave_and_wait())

    async def _leave_and_wait(self) -> None:
        self.leave()
        await asyncio.wait([self._attending])

    async def _start(self) -> Listing:
        """A request that fails is made again if it has spent some of its time waiting for other readers."""
        while True:
            starting = asyncio.create_task(submission.start(self.directory, self._request, self._spec))
            has_waited = False
            try:
                while not (await asyncio.wait([starting], timeout=REPEAT_S if has_waited else TICK_S))[0]:
                    has_waited |= await self._lacks_readers()
            finally:
                starting.cancel()
            error = starting.exception()
            if not (has_waited and isinstance(error, ClusterError)) or isinstance(error, JobRefused):
                return starting.result()

    async def _lacks_readers(self) -> bool:
        """Whether the scheduler answers, and says so."""
        try:
            numbers = (await self.directory.describe_once()).missing_readers.get(self._request.job)
        except ClusterError:
            return False
        self._missing = f"the readers of the shards {numbers} of stream {self.name!r}" if numbers else ""
        return bool(numbers)

    async def _attend(self) -> None:
        with suppress(ClusterError, JobRefused):  # The program gets these from `join` or `job`.
            job_id = (await self._job).id
            try:
                await asyncio.gather(renew_hold(self.directory, self._hold), self._confirm(job_id))
            finally:
                await self.directory.caller.ask(SCHEDULER, replace(self._hold(), keep=False), m.Reply)

    def _hold(self) -> m.Hold:
        finished = self._latest_read_out() or (self.finished.id if self.finished else 0)
        return m.Hold(self._job.result().id, keep=True, reader=self.number, finished=finished)

    def _latest_read_out(self) -> int:
        """The last job that has no step left for it. The program may be awaiting another shard meanwhile."""
        listing = self._listing()
        for job in reversed(listing.programs.values()) if listing else ():
            if job.state == "finished" and (ended := job.pipelines[0].ended):
                unread = job.pipelines[0].steps.between(max(self._first_unread, ended.first), ended.end)
                if not unread or (self.finished and self.finished.id == job.id):
                    return job.id
        return 0

    async def _confirm(self, first_job: int) -> None:
        while True:
            self._has_moved.clear()
            placement, step = self.directory.placement, self._first_unread
            pipeline_id = self._reading or first_job
            message = Recorded({pipeline_id: (step, step)}, reader=self.number)
            pipeline = placement.pipelines().get(pipeline_id)
            for worker in pipeline.coordinators if pipeline else ():
                with suppress(ClusterError):
                    await self.directory.caller.ask(placement.members[worker].address, message, m.Reply)
            try:
                async with asyncio.timeout(REPEAT_S):
                    await self._has_moved.wait()
            except TimeoutError:
                await self.directory.refresh()
