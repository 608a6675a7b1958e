"""Whole steps for an outside program, read straight from the workers that hold their shards.

A stream is a job that captures every step. Each reader tells the coordinators how far it has come, as a
recorder does, and they commit no step that would displace an unread one. It also holds the job at the
scheduler, as a peek's client does, so that the job ends with its readers.
"""

import asyncio
import weakref
from contextlib import suppress
from numbers import Integral
from typing import TYPE_CHECKING, Any, Self

import numpy as np
from msgspec import msgpack
from msgspec.structs import replace
from numpy.typing import NDArray
from xxhash import xxh3_64_hexdigest

from tailrace.client import deadlines, submission
from tailrace.client.captures.handle import require_memory
from tailrace.client.captures.remote import RemoteShards
from tailrace.client.captures.shards import chunk_of, slices_of
from tailrace.client.directory import Directory
from tailrace.client.job import Result, ResultIterator
from tailrace.client.peeks import renew_hold
from tailrace.client.run_job import RunJob, RunResults
from tailrace.errors import ClusterError, JobRefused
from tailrace.net import loops
from tailrace.net.system import pages
from tailrace.net.system.pool import Pool
from tailrace.net.waiting import Waiting
from tailrace.protocol.control.jobs import FOREVER, Part
from tailrace.protocol.control.placement import JobEntry
from tailrace.protocol.state.captures import Event
from tailrace.protocol.state_machine import SCHEDULER, TICK_S, Payload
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


class Stream(ResultIterator):
    """What `Client.stream` returns. Closing it, or dropping it, ends its job for all of its readers."""

    def __init__(
        self,
        directory: Directory,
        request: m.Submit,
        name: str,
        analysis: "Streaming",
        reader: int,
        timeout_s: float | None,
    ) -> None:
        """Returns once the job runs, or the scheduler waits for other readers."""
        super().__init__()
        self.name, self._timeout_s = name, timeout_s
        self._reader = _Reader(directory, request, name, analysis, reader)
        self._steps: _Steps | None = None
        self._leave = weakref.finalize(self, loops.background().call_soon_threadsafe, self._reader.leave)
        loops.call(self._reader.join())

    def close(self) -> None:
        if self._leave():
            loops.call(self._reader.wait_until_left())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def __repr__(self) -> str:
        return f"Stream({self.name!r}, arrays={list(self._reader.share)})"

    def _read_next(self) -> Result:
        if not self._leave.alive:
            raise StopIteration
        if self._steps is None:
            with deadlines.within(self._timeout_s):
                self._steps = _Steps(self._reader, loops.call(self._reader.job()), self._timeout_s)
        if (result := next(self._steps, None)) is None:
            self.close()
            raise StopIteration
        return result


class _Reader:
    """A reader's dealings with the cluster. They go on in the background loop while the program computes."""

    def __init__(
        self, directory: Directory, request: m.Submit, name: str, analysis: "Streaming", number: int
    ) -> None:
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
        asked = (
            spec.run,
            request.priority,
            [*self.share],
            compiled.steps,
            compiled.reads.contents,
            self.plan,
        )
        seat = m.Seat(name, number, len(analysis.shares), xxh3_64_hexdigest(msgpack.encode(asked)))
        self._request, self._spec = replace(request, seat=seat), spec
        self._first_unread = 0
        self._has_moved = asyncio.Event()
        self._job: asyncio.Task[JobEntry]
        self._attending: asyncio.Task[None]

    async def join(self) -> None:
        self._job = asyncio.create_task(submission.start(self.directory, self._request, self._spec))
        self._attending = asyncio.create_task(self._attend())
        while not (await self._missing_readers() or self._job.done()):
            pass
        if self._job.done():
            self._job.result()

    async def job(self) -> JobEntry:
        """Waits for the other readers."""
        waiting = Waiting()
        while not self._job.done():
            if missing := await self._missing_readers():
                waiting.note(missing)
                deadlines.raise_if_late(missing)
        return self._job.result()

    def move_to(self, step: int) -> None:
        self._first_unread = step
        self._has_moved.set()

    def leave(self) -> None:
        self._attending.cancel()

    async def wait_until_left(self) -> None:
        await asyncio.wait([self._attending])

    async def _missing_readers(self) -> str:
        """Gives the job a moment to start. If it does not, names the readers that the scheduler waits for."""
        if (await asyncio.wait([self._job], timeout=TICK_S))[0]:
            return ""
        missing = (await self.directory.describe()).missing_readers.get(self._request.job)
        return f"the readers of the shards {missing} of stream {self._spec.name!r}" if missing else ""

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
            with suppress(TimeoutError):
                async with asyncio.timeout(REPEAT_S):
                    await self._has_moved.wait()


class _Steps(RunResults):
    """The job's results, with the reader's share of each step as its value."""

    def __init__(self, reader: _Reader, job: JobEntry, timeout_s: float | None) -> None:
        (pipeline,) = job.pipelines
        super().__init__(RunJob(reader.directory, job), pipeline, 0, timeout_s)
        self._reader = reader
        self._shards = RemoteShards(reader.directory, pipeline, lambda: reader.plan, reader.number)
        self._pools = {name: Pool(x.expression.nbytes, pages.allocate) for name, x in reader.share.items()}
        """An array's memory is used again once the program has let go of it and of all its views."""

    def _read_next(self) -> Result:
        if (result := self._next_before(FOREVER)) is None:
            self._raise_if_cancelled()
            raise StopIteration
        loops.background().call_soon_threadsafe(self._reader.move_to, result.step + 1)
        return result

    def _raise_if_cancelled(self) -> None:
        """A program must not take the loss of another reader for the end of the run."""
        jobs = loops.call(self._reader.directory.present_placement()).jobs
        if not any(job.id == self._job.id and job.state in ("running", "finished") for job in jobs):
            raise ClusterError(
                f"stream {self._job.name!r} has ended before its run: "
                "one of its readers has left or was silent for too long, or its job was cancelled"
            )

    def _value_of(self, event: Event) -> dict[str, NDArray[Any]]:
        arrays = {}
        for name, x in self._reader.share.items():
            buffer = self._pools[name].take(x.expression.nbytes)
            arrays[name] = np.frombuffer(buffer, x.dtype).reshape(x.expression.shape)

        def fill(step: int, time: float, parts: list[Part], payload: Payload) -> None:
            for part in parts:
                arrays[part.array][slices_of(part)] = chunk_of(part, payload, arrays[part.array].dtype)

        self._shards.deliver(event, event.steps, fill, self._timeout_s)
        return arrays
