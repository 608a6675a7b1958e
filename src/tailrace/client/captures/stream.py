"""Whole steps for an outside program, read straight from the workers that hold their shards."""

import asyncio
import threading
import time
import weakref
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from tailrace.client import deadlines
from tailrace.client.captures.remote import RemoteShards
from tailrace.client.captures.shards import chunk_of, parts_within, slices_of
from tailrace.client.captures.subscription import Subscription, UnservedSteps
from tailrace.client.feed.sections import Section
from tailrace.client.job import ResultIterator
from tailrace.client.result import Result
from tailrace.client.run_job import RunJob, RunResults
from tailrace.errors import ClusterError, JobRefused
from tailrace.net import loops
from tailrace.net.system import pages
from tailrace.net.system.pool import BufferPool
from tailrace.protocol.control.job_records import NO_PROGRAM
from tailrace.protocol.control.jobs import FOREVER, Part, Timestamp
from tailrace.protocol.control.placement import JobEntry
from tailrace.protocol.scopes import Closable
from tailrace.protocol.state.captures import Event
from tailrace.protocol.state.legs import NO_LEG, Leg
from tailrace.protocol.state_machine import TICK_S, Message, Payload
from tailrace.protocol.wire import messages as m


class Stream(ResultIterator, Closable):
    """What `Client.stream` returns. Closing it, or dropping it, ends its job for all of its readers."""

    def __init__(
        self,
        subscription: Subscription,
        subscribe_after: Callable[[Leg], Subscription | None],
        timeout_s: float | None,
    ) -> None:
        """`subscribe_after` compiles the stream again if the ranks have redistributed since a given leg."""
        super().__init__()
        self.name, self._subscribe_after, self._timeout_s = subscription.name, subscribe_after, timeout_s
        self._steps: _Steps | None = None
        """The results of the job that it reads. The stream has one for each leg of its run."""
        self._missed = UnservedSteps(NO_LEG, range(0))
        """The steps before those, in legs that have passed without a job."""
        self._has_no_more_jobs = False
        self._is_left, self._joining = False, threading.RLock()
        with self._joining:
            self._join(subscription)

    def _join(self, subscription: Subscription) -> None:
        """Returns once the job runs, or the scheduler waits for other readers."""
        weakref.finalize(self, loops.background().call_soon_threadsafe, subscription.leave)
        with self._leg_may_end(subscription):
            try:
                loops.call(subscription.join())
            finally:
                self._subscription = subscription
            # The program may be waiting for another shard of this stream, which needs this one to start.
            rejoin = partial(_join_again, weakref.ref(self), subscription)
            loops.call(subscription.when_refused(threading.Thread(target=rejoin, daemon=True).start))

    @contextmanager
    def _leg_may_end(self, subscription: Subscription) -> Iterator[None]:
        try:
            yield
        except JobRefused:
            if not self._join_after(subscription):
                raise

    def _join_after(self, refused: Subscription) -> bool:
        """The first job is refused if its leg ends before it has started. Returns whether it is renewed."""
        with self._joining:
            if self._subscription is not refused:
                return True
            if (
                refused.has_left
                or refused.finished
                or (renewed := self._subscribe_after(refused.first_leg)) is None
            ):
                return False
            self._join(renewed)
            if self._is_left or refused.has_left:  # The stream or its client was closed meanwhile.
                self._subscription.close()
            return True

    def close(self) -> None:
        self._is_left = True
        self._stop_reading()
        self._subscription.close()
        self._steps = None

    def __repr__(self) -> str:
        return f"Stream({self.name!r}, arrays={list(self._subscription.share)})"

    def _read_next(self) -> Result:
        while not self._subscription.has_left:
            run, missed = self._missed
            if missed:
                self._missed = UnservedSteps(run, missed[1:])
                return Result(missed[0], None, "skipped", reason=NO_PROGRAM, run=str(run))
            if self._has_no_more_jobs:
                self._subscription.close()
            elif self._steps is None:
                with self._leg_may_end(self._subscription), deadlines.within(self._timeout_s):
                    self._open_next_job()
            elif result := next(self._steps, None):
                return result
            else:
                self._steps = None
        raise StopIteration

    def _open_next_job(self) -> None:
        match loops.call(self._subscription.next_part()):
            case JobEntry() as job:
                self._steps = _Steps(self._subscription, job, self._timeout_s)
            case UnservedSteps() as gap:
                self._missed = gap
            case None:
                self._has_no_more_jobs = True


def _join_again(stream: "weakref.ref[Stream]", refused: Subscription) -> None:
    with suppress(Exception):  # The next read tries again, and raises the error.
        if living := stream():
            living._join_after(refused)


class _Buffers:
    """An array's memory is used again once the program has let go of it and of all its views."""

    def __init__(self, subscription: Subscription) -> None:
        self.spans = subscription.plan.spans[subscription.number]
        self.span_pool = BufferPool(max(stop - start for start, stop in self.spans.values()), pages.allocate)
        self._expressions = {name: x.expression for name, x in subscription.share.items()}
        self._pools = {name: BufferPool(x.nbytes, pages.allocate) for name, x in self._expressions.items()}

    def take_arrays(self) -> dict[str, NDArray[Any]]:
        return {
            name: np.frombuffer(self._pools[name].take(x.nbytes), x.dtype).reshape(x.shape)
            for name, x in self._expressions.items()
        }


class _Assembly:
    """One attempt to read a step. Each has its own arrays, so one that is given up changes no other's."""

    def __init__(self, buffers: _Buffers) -> None:
        self._buffers = buffers
        self.arrays: dict[str, Any] = buffers.take_arrays()

    def place_for_span(self, answer: Message, size_bytes: int) -> memoryview:
        """A span that is one contiguous stretch of an array is received right there."""
        assert isinstance(answer, m.Slice) and isinstance(answer.copy, m.ShardCopy)
        part, *others = parts_within(answer.copy.parts, *self._buffers.spans[answer.copy.key.partition])
        target: NDArray[Any] = self.arrays[part.array][*slices_of(part), ...]
        if not others and part.order == "C" and target.flags.c_contiguous:
            return target.reshape(-1).view(np.uint8).data
        return self._buffers.span_pool.take(size_bytes)

    def fill(self, timestamp: Timestamp, parts: list[Part], payload: Payload) -> None:
        for part in parts:  # NumPy copies nothing if the chunk was received in its place.
            array = self.arrays[part.array]
            array[slices_of(part)] = chunk_of(part, payload, array.dtype)


class _EarlyRead:
    """Reads a step while the workers are still making its second copy, and so before it is committed."""

    def __init__(self, shards: RemoteShards, buffers: _Buffers, step: int) -> None:
        self._step, self._assembly, self._committed = step, _Assembly(buffers), threading.Event()
        reading = shards.deliver_early(
            step, self._assembly.fill, self._assembly.place_for_span, self._committed.is_set
        )
        self._epoch = loops.start(reading)

    async def arrays_of(self, step: int, epoch: int) -> dict[str, NDArray[Any]] | None:
        """Returns its arrays, if they are those of this step as it was committed in this epoch."""
        self._committed.set()
        is_valid = step == self._step and epoch == await asyncio.wrap_future(self._epoch)
        return self._assembly.arrays if is_valid else None

    def cancel(self) -> None:
        self._epoch.cancel()


class _Steps(RunResults):
    """The job's results, with the reader's share of each step as its value."""

    def __init__(self, subscription: Subscription, job: JobEntry, timeout_s: float | None) -> None:
        (pipeline,) = job.pipelines
        super().__init__(RunJob(subscription.directory, job), Section.of_program(job, pipeline, 0), timeout_s)
        self._subscription, self._buffers = subscription, _Buffers(subscription)
        self._shards = RemoteShards(
            subscription.directory, pipeline, lambda: subscription.plan, subscription.number
        )
        self._early_read: _EarlyRead | None = None
        self._was_ok = False
        """Whether the last result was. Waiting early for a skipped step costs the links that waited."""
        self._epoch = 0
        """The epoch of the coordinator that gave the latest records."""

    def _read_next(self) -> Result:
        try:
            if self._was_ok and (coming := self._section.steps.between(self._section.step)):
                self._early_read = _EarlyRead(self._shards, self._buffers, coming[0])
            result = self._next_before(FOREVER)
        except ClusterError:
            if self._subscription.listed(self._job.id):
                raise
            result = None
        finally:
            if self._early_read:
                self._early_read.cancel()
                self._early_read = None
        if result is None:
            self._await_end()
            raise StopIteration
        loops.background().call_soon_threadsafe(self._subscription.move_to, result.step + 1)
        self._was_ok = result.status == "ok"
        return result

    def _await_end(self) -> None:
        """Leaving before the scheduler knows of the job's end would cancel it for the other readers."""
        while True:
            loops.call(self._job.directory.present_placement())
            if (job := self._subscription.listed(self._job.id)) is None:
                return
            if job.is_over:
                loops.call(self._subscription.finish(job))
                return
            time.sleep(TICK_S / 2)

    def _hear(self, answer: m.Records, values: Payload) -> None:
        self._epoch = answer.epoch
        super()._hear(answer, values)

    def _value_of(self, section: Section, event: Event) -> dict[str, NDArray[Any]]:
        if self._epoch > self._job.directory.placement.epoch:
            loops.call(self._job.directory.refresh())
        elif self._early_read and (arrays := loops.call(self._early_read.arrays_of(event.step, self._epoch))):
            return arrays
        assembly = _Assembly(self._buffers)
        self._shards.deliver(event, event.steps, assembly.fill, self._timeout_s, assembly.place_for_span)
        return assembly.arrays
