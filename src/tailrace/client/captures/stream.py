"""Whole steps for an outside program, read straight from the workers that hold their shards."""

import time
import weakref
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
from tailrace.errors import ClusterError
from tailrace.net import loops
from tailrace.net.system import pages
from tailrace.net.system.pool import Pool
from tailrace.protocol.control.jobs import FOREVER, Part
from tailrace.protocol.control.placement import JobEntry, Placement
from tailrace.protocol.state.captures import Event
from tailrace.protocol.state_machine import TICK_S, Message, Payload
from tailrace.protocol.wire import messages as m


class Stream(ResultIterator):
    """What `Client.stream` returns. Closing it, or dropping it, ends its job for all of its readers."""

    def __init__(self, subscription: Subscription, timeout_s: float | None) -> None:
        """Returns once the job runs, or the scheduler waits for other readers."""
        super().__init__()
        self.name, self._subscription, self._timeout_s = subscription.name, subscription, timeout_s
        self._steps: _Steps | None = None
        weakref.finalize(self, loops.background().call_soon_threadsafe, subscription.leave)
        loops.call(subscription.join())

    def close(self) -> None:
        self._subscription.close()
        self._steps = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def __repr__(self) -> str:
        return f"Stream({self.name!r}, arrays={list(self._subscription.share)})"

    def _read_next(self) -> Result:
        if self._subscription.has_left:
            raise StopIteration
        if self._steps is None:
            with deadlines.within(self._timeout_s):
                job = loops.call(self._subscription.job())
            self._steps = _Steps(self._subscription, job, self._timeout_s)
        if (result := next(self._steps, None)) is None:
            self.close()
            raise StopIteration
        return result


class _Steps(RunResults):
    """The job's results, with the reader's share of each step as its value."""

    def __init__(self, subscription: Subscription, job: JobEntry, timeout_s: float | None) -> None:
        (pipeline,) = job.pipelines
        super().__init__(RunJob(subscription.directory, job), pipeline, 0, timeout_s)
        self._subscription = subscription
        self._shards = RemoteShards(
            subscription.directory,
            pipeline,
            lambda: subscription.plan,
            subscription.number,
            self._place_for_span,
        )
        self._pools = {
            name: Pool(x.expression.nbytes, pages.allocate) for name, x in subscription.share.items()
        }
        """An array's memory is used again once the program has let go of it and of all its views."""
        self._spans = subscription.plan.spans[subscription.number]
        self._span_pool = Pool(max(stop - start for start, stop in self._spans.values()), pages.allocate)
        self._arrays: dict[str, NDArray[Any]] = {}
        """Those of the step that is being read."""

    def _read_next(self) -> Result:
        try:
            result = self._next_before(FOREVER)
        except ClusterError:
            self._uncancelled_job(self._job.directory.placement)
            raise
        if result is None:
            # Leaving before the scheduler knows of the end would cancel the job for the other readers.
            while not self._uncancelled_job(loops.call(self._job.directory.present_placement())).is_over:
                time.sleep(TICK_S / 2)
            raise StopIteration
        loops.background().call_soon_threadsafe(self._subscription.move_to, result.step + 1)
        return result

    def _uncancelled_job(self, placement: Placement) -> JobEntry:
        """Raises if it was cancelled, so that no program takes the loss of a reader for the run's end."""
        for job in placement.jobs:
            if job.id == self._job.id and job.state in ("running", "finished"):
                return job
        raise ClusterError(
            f"stream {self._job.name!r} has ended early: "
            "one of its readers has left or was silent for too long, or its job was cancelled"
        )

    def _value_of(self, event: Event) -> dict[str, NDArray[Any]]:
        self._arrays = arrays = {}
        for name, x in self._subscription.share.items():
            buffer = self._pools[name].take(x.expression.nbytes)
            arrays[name] = np.frombuffer(buffer, x.dtype).reshape(x.expression.shape)

        def fill(step: int, time: float, parts: list[Part], payload: Payload) -> None:
            for part in parts:  # NumPy copies nothing if the chunk was received in its place.
                arrays[part.array][slices_of(part)] = chunk_of(part, payload, arrays[part.array].dtype)

        self._shards.deliver(event, event.steps, fill, self._timeout_s)
        return arrays

    def _place_for_span(self, answer: Message, size_bytes: int) -> memoryview:
        """A span that is one contiguous stretch of an array is received right there."""
        assert isinstance(answer, m.Slice) and isinstance(answer.copy, m.ShardCopy)
        part, *others = parts_within(answer.copy.parts, *self._spans[answer.copy.key.partition])
        target = np.atleast_1d(self._arrays[part.array])[slices_of(part)]
        if not others and part.order == "C" and target.flags.c_contiguous:
            return target.reshape(-1).view(np.uint8).data
        return self._span_pool.take(size_bytes)
