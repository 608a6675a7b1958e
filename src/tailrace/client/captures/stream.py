"""Whole steps for an outside program, read straight from the workers that hold their shards."""

import asyncio
import threading
import time
import weakref
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from contextlib import contextmanager, suppress
from typing import Any, Self

import numpy as np
from numpy.typing import NDArray

from tailrace.client import deadlines
from tailrace.client.captures.remote import RemoteShards
from tailrace.client.captures.shards import chunk_of, parts_within, slices_of
from tailrace.client.captures.subscription import Subscription
from tailrace.client.job import ResultIterator
from tailrace.client.result import Result
from tailrace.client.run_job import RunJob, RunResults
from tailrace.errors import ClusterError, JobRefused
from tailrace.net import loops
from tailrace.net.system import pages
from tailrace.net.system.pool import Pool
from tailrace.protocol.control.jobs import FOREVER, Part, Timestamp
from tailrace.protocol.control.placement import JobEntry, Placement
from tailrace.protocol.state import legs
from tailrace.protocol.state.captures import Event
from tailrace.protocol.state_machine import TICK_S, Message, Payload
from tailrace.protocol.wire import messages as m


class Stream(ResultIterator):
    """What `Client.stream` returns. Closing it, or dropping it, ends its job for all of its readers."""

    def __init__(self, subscribe: Callable[[str], Subscription], leg: str, timeout_s: float | None) -> None:
        """`subscribe` compiles the stream for a leg of the run. The analyst's arrays are those of `leg`."""
        super().__init__()
        self._subscribe, self._timeout_s = subscribe, timeout_s
        self._has_begun = False
        """Whether it has had a job in some leg."""
        self._join(leg)
        while self._is_left_behind:
            self._follow_run()

    def _join(self, leg: str) -> None:
        """Returns once the job runs, the scheduler waits for other readers, or the leg is over."""
        subscription = self._subscribe(leg)
        self.name, self._subscription, self._is_left_behind = subscription.name, subscription, False
        self._steps: _Steps | None = None
        weakref.finalize(self, loops.background().call_soon_threadsafe, subscription.leave)
        with self._leg_may_end():
            loops.call(subscription.join())

    @contextmanager
    def _leg_may_end(self) -> Iterator[None]:
        """The job is refused if its leg ends before it has started. That is no error of the stream's."""
        try:
            yield
        except JobRefused:
            own, present = self._subscription.run, self._open_leg()
            if present == own or not (self._has_begun or legs.is_same_run(present, own)):
                raise
            self._is_left_behind = True

    def _follow_run(self) -> None:
        """Leaves a leg that is over, and joins the present one unless the run has ended."""
        self._subscription.close()
        if legs.is_other_leg(present := self._open_leg(), self._subscription.run):
            self._join(present)
        else:
            self.close()

    def _open_leg(self) -> str:
        with deadlines.within(self._timeout_s):
            return loops.call(self._subscription.directory.present_overview()).open_run

    def close(self) -> None:
        self._subscription.close()
        self._steps, self._is_left_behind = None, False

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def __repr__(self) -> str:
        return f"Stream({self.name!r}, arrays={list(self._subscription.share)})"

    def _read_next(self) -> Result:
        while self._is_left_behind or not self._subscription.has_left:
            if self._is_left_behind:
                self._follow_run()
            elif (steps := self._steps) is None:
                with self._leg_may_end(), deadlines.within(self._timeout_s):
                    job = loops.call(self._subscription.job())
                    self._steps, self._has_begun = _Steps(self._subscription, job, self._timeout_s), True
            elif result := next(steps, None):
                return result
            elif steps.was_left_behind:
                self._steps, self._is_left_behind = None, True
            else:
                self.close()
        raise StopIteration


class _Buffers:
    """An array's memory is used again once the program has let go of it and of all its views."""

    def __init__(self, subscription: Subscription) -> None:
        self.spans = subscription.plan.spans[subscription.number]
        self.span_pool = Pool(max(stop - start for start, stop in self.spans.values()), pages.allocate)
        self._expressions = {name: x.expression for name, x in subscription.share.items()}
        self._pools = {name: Pool(x.nbytes, pages.allocate) for name, x in self._expressions.items()}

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
        self._epoch: Future[int | None] = asyncio.run_coroutine_threadsafe(reading, loops.background())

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
        super().__init__(RunJob(subscription.directory, job), pipeline, 0, timeout_s)
        self._subscription, self._buffers = subscription, _Buffers(subscription)
        self._shards = RemoteShards(
            subscription.directory, pipeline, lambda: subscription.plan, subscription.number
        )
        self._early_read: _EarlyRead | None = None
        self._was_ok = False
        """Whether the last result was. Waiting early for a skipped step costs the links that waited."""
        self._epoch = 0
        """That of the coordinator which gave the latest records."""

    def _read_next(self) -> Result:
        try:
            if self._was_ok and (coming := self._pipeline.steps.between(self._step)):
                self._early_read = _EarlyRead(self._shards, self._buffers, coming[0])
            result = self._next_before(FOREVER)
        except ClusterError:
            self._uncancelled_job(self._job.directory.placement)
            raise
        finally:
            if self._early_read:
                self._early_read.cancel()
                self._early_read = None
        if result is None:
            # Leaving before the scheduler knows of the end would cancel the job for the other readers.
            while not self._uncancelled_job(loops.call(self._job.directory.present_placement())).is_over:
                time.sleep(TICK_S / 2)
            raise StopIteration
        loops.background().call_soon_threadsafe(self._subscription.move_to, result.step + 1)
        self._was_ok = result.status == "ok"
        return result

    @property
    def was_left_behind(self) -> bool:
        """Whether it has ended at a redistribution, although it asks for later steps."""
        has_later_leg = legs.is_other_leg(self._job.directory.placement.run, self._job.run)
        return has_later_leg and bool(self._pipeline.steps.between(self._step))

    def _uncancelled_job(self, placement: Placement) -> JobEntry:
        """Raises if it was cancelled, so that no program takes the loss of a reader for the run's end."""
        for job in placement.jobs:
            if job.id == self._job.id and job.state in ("running", "finished"):
                return job
        raise ClusterError(
            f"stream {self._job.name!r} has ended early: "
            "one of its readers has left or was silent for too long, or its job was cancelled"
        )

    def _take(self, answer: m.Records, values: Payload) -> None:
        self._epoch = answer.epoch
        super()._take(answer, values)

    def _value_of(self, event: Event) -> dict[str, NDArray[Any]]:
        if self._epoch > self._job.directory.placement.epoch:
            with suppress(ClusterError):  # The workers serve a stream while the scheduler is away.
                loops.call(self._job.directory.describe_once())
        elif self._early_read and (arrays := loops.call(self._early_read.arrays_of(event.step, self._epoch))):
            return arrays
        assembly = _Assembly(self._buffers)
        self._shards.deliver(event, event.steps, assembly.fill, self._timeout_s, assembly.place_for_span)
        return assembly.arrays
