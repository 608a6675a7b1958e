"""One reader's dealings with the cluster, which go on in the background while its program computes.

It tells the stream's coordinators how far it has come, as a recorder does, and they commit no step that would
displace an unread one. It holds the job at the scheduler, as a peek's client does, so that the job ends with
its readers.
"""

import asyncio
import atexit
import os
from contextlib import suppress
from numbers import Integral
from typing import TYPE_CHECKING

from msgspec.structs import replace

from tailrace.client import deadlines, submission
from tailrace.client.captures.handle import require_memory
from tailrace.client.directory import Directory
from tailrace.client.peeks import renew_hold
from tailrace.errors import ClusterError, JobRefused
from tailrace.net import loops
from tailrace.net.waiting import Waiting
from tailrace.protocol.control.placement import JobEntry
from tailrace.protocol.state_machine import SCHEDULER, TICK_S
from tailrace.protocol.wire import messages as m
from tailrace.protocol.wire.campaign_messages import Recorded

if TYPE_CHECKING:
    from tailrace.graph.api.reactions import Streaming

REPEAT_S = 0.5
"""A reader says again after this long how far it has come, since a coordinator may be new."""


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
        from tailrace.client.captures.agreement import digest_of
        from tailrace.graph import compile_job

        self.directory, self.number, self.share = directory, number, analysis.shares[number]
        size_bytes = sum(x.expression.nbytes for x in self.share.values())
        require_memory(
            size_bytes, "one step of this", "stream a slice, or share it among readers with shard="
        )
        spec = compile_job(name, {"steps": analysis}, None)
        (compiled,) = spec.analyses
        assert compiled.shards
        self.plan = compiled.shards
        readers = len(analysis.shares)
        seat = m.Seat(
            name, spec.run, number, readers, digest_of(spec, request.priority) if readers > 1 else ""
        )
        self._request, self._spec = replace(request, seat=seat), spec
        self.name, self.run, self.has_left, self._pid = name, spec.run, False, os.getpid()
        self._first_unread = 0
        self._has_moved = asyncio.Event()
        self._missing = ""
        """Names the readers that the scheduler waits for, if it does."""
        self._job: asyncio.Task[JobEntry]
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

    async def job(self) -> JobEntry:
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

    async def _start(self) -> JobEntry:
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
            hold = m.Hold(job_id, keep=True, reader=self.number)
            try:
                await asyncio.gather(renew_hold(self.directory, hold), self._confirm(job_id))
            finally:
                await self.directory.caller.ask(SCHEDULER, replace(hold, keep=False), m.Answer)

    async def _confirm(self, pipeline_id: int) -> None:
        while True:
            self._has_moved.clear()
            placement, step = self.directory.placement, self._first_unread
            message = Recorded({pipeline_id: (step, step)}, reader=self.number)
            pipeline = placement.pipelines().get(pipeline_id)
            for worker in pipeline.coordinators if pipeline else ():
                with suppress(ClusterError):
                    await self.directory.caller.ask(placement.members[worker].address, message, m.Answer)
            try:
                async with asyncio.timeout(REPEAT_S):
                    await self._has_moved.wait()
            except TimeoutError:
                with suppress(ClusterError):
                    await self.directory.describe_once()
