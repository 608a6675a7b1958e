"""The captures of one analysis, as they lie on the cluster's workers."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Sequence
from functools import cached_property
from itertools import product
from typing import TypeAlias

from msgspec.structs import replace

from tailrace.client import deadlines
from tailrace.client.captures.shards import Sink, parts_within
from tailrace.client.directory import Directory
from tailrace.client.items import ItemLostError, ItemReader
from tailrace.client.poller import Poller
from tailrace.errors import CaptureLost, ClusterError
from tailrace.net import frames, loops
from tailrace.protocol.control.jobs import Timestamp
from tailrace.protocol.control.placement import Pipeline, Watermark
from tailrace.protocol.state.captures import Event, ShardPlan
from tailrace.protocol.state_machine import TICK_S
from tailrace.protocol.wire import messages as m

PARALLEL_READS = 4

_Shard: TypeAlias = tuple[m.ShardCopy, memoryview]


class RemoteShards:
    """The `ShardSource` of a job on a cluster."""

    def __init__(
        self,
        directory: Directory,
        pipeline: Pipeline,
        find_plan: Callable[[], ShardPlan],
        share: int | None = None,
    ) -> None:
        """With `share`, it delivers only the bytes for that reader of a stream."""
        self._directory, self._pipeline, self._find_plan = directory, pipeline, find_plan
        self._reader, self._share = ItemReader(directory), share
        self._watermark, self._ended = Watermark(), False
        """The latest watermark that it has seen, and whether that is the analysis' last."""

    @cached_property
    def plan(self) -> ShardPlan:
        return self._find_plan()

    @cached_property
    def _spans(self) -> dict[int, tuple[int, int]]:
        """By partition: the bytes to read of its shard."""
        if self._share is not None:
            return self.plan.spans[self._share]
        return {partition: (0, size_bytes) for partition, size_bytes in self.plan.size_bytes.items()}

    def events(self) -> list[Event]:
        """Returns the events whose captures the cluster holds now."""
        loops.call(self._catch_up())
        return list(self._watermark.capture_index.events) if self._watermark.capture_index else []

    def expected_steps(self, event: Event) -> list[int]:
        if self._is_open(event):
            loops.call(self._catch_up())
        event = self._latest(event)
        to_come = self._pipeline.steps.between(max(self._watermark.step, event.steps[-1] + 1))
        return [*event.steps, *([] if self._ended else to_come[: event.owed])]

    def final_steps(self, event: Event, timeout_s: float | None) -> list[int]:
        with deadlines.within(timeout_s):
            if self._is_open(event):
                loops.call(self._catch_up())
            left_s = None if timeout_s is None else deadlines.left_s()
        try:
            if self._is_open(event):
                loops.call(asyncio.wait_for(self._complete(event), left_s))
        except TimeoutError:
            owed = self._latest(event).owed
            raise TimeoutError(f"the capture still lacks {owed} later steps after {timeout_s:g} s") from None
        self._require_held(event)
        return list(self._latest(event).steps)

    def end_here(self) -> None:
        loops.call(self._catch_up())
        self._ended = True

    def deliver(
        self,
        event: Event,
        steps: Sequence[int],
        sink: Sink,
        timeout_s: float | None,
        allocate: frames.Allocate = frames.allocate,
    ) -> None:
        async def read(take: m.Take) -> _Shard:
            with deadlines.within(timeout_s):
                return await self._read(event, take, allocate)

        loops.call(self._deliver(steps, self._spans, sink, read))

    async def deliver_early(
        self, step: int, sink: Sink, allocate: frames.Allocate, is_committed: Callable[[], bool]
    ) -> int | None:
        """Delivers each of a step's shards as soon as it is made, which may be before the step's commit.

        Returns the epoch that they are all from, or None if some are missing. A later epoch may compute the
        step again, so they count only if a coordinator in that same epoch says that the step is committed.
        """
        placement = self._directory.placement

        async def read(take: m.Take) -> _Shard:
            while placement.epoch == self._directory.placement.epoch:
                holders = placement.holders(take.key.partition, self._placed_pipeline())
                first = min(holders, key=lambda n: placement.members[n].address in self._reader.silent)
                try:
                    found = await self._reader.read(replace(take, epoch=placement.epoch), [first], allocate)
                except ItemLostError:  # Until the commit, the shard may still be made.
                    if is_committed():
                        raise
                    continue
                match found:
                    case m.ShardCopy() as copy, payload:
                        return copy, payload
                break
            raise ItemLostError

        try:
            await self._deliver([step], self._spans, sink, read)
        except (ItemLostError, CaptureLost):
            return None
        return placement.epoch

    def _latest(self, event: Event) -> Event:
        return (self._watermark.capture_index and self._watermark.capture_index.event_at(event.step)) or event

    def _is_held(self, event: Event) -> bool:
        """Whether the cluster still holds the event, judging by the latest watermark that has been seen."""
        index = self._watermark.capture_index
        return self._watermark.step <= event.step or bool(index and index.event_at(event.step))

    def _is_open(self, event: Event) -> bool:
        return self._latest(event).owed > 0 and not self._ended and self._is_held(event)

    def _require_held(self, event: Event) -> None:
        if self._is_held(event):
            return
        cause = (
            "its analysis' quota needed the room for a later one. Read or save captures as they come, "
            "capture less, or give the workers more memory"
            if self._watermark.capture_index
            else "its job was over and a new job needed the memory, or both of its coordinators were lost"
        )
        raise CaptureLost(f"the capture of step {event.step} was dropped: {cause}")

    async def _catch_up(self) -> None:
        await self._directory.refresh()
        pipeline = self._placed_pipeline()
        if pipeline.ended:
            self._watermark, self._ended = pipeline.resume, True
            return
        poller = self._poller()
        latest = await poller.latest()
        step = max(latest - 1, self._watermark.step)
        while step < latest and not self._ended:
            step = await self._follow(poller, step)

    async def _complete(self, event: Event) -> None:
        poller, step = self._poller(), self._watermark.step
        while self._is_open(event):
            step = await self._follow(poller, step)

    async def _follow(self, poller: Poller, step: int) -> int:
        """Waits for the records from a step on. Returns the step to ask for next."""
        answer, _ = await poller.records(step)
        seen = [self._watermark, *(record.watermark for record in answer.records)]
        self._watermark = max(seen, key=lambda watermark: watermark.step)
        self._ended = self._ended or answer.ended
        return max(answer.step, answer.oldest, self._watermark.step)

    def _poller(self) -> Poller:
        return Poller(self._directory, self._pipeline, None)

    def _placed_pipeline(self) -> Pipeline:
        if (pipeline := self._directory.placement.pipelines().get(self._pipeline.id)) is None:
            raise CaptureLost(
                f"the cluster no longer retains the job of {self._pipeline.name!r}, or its captures"
            )
        return pipeline

    async def _deliver(
        self,
        steps: Sequence[int],
        spans: dict[int, tuple[int, int]],
        sink: Sink,
        read: Callable[[m.Take], Awaitable[_Shard]],
    ) -> None:
        places = product(steps, spans.items())

        async def take_turns() -> None:
            for step, (partition, span) in places:
                copy, payload = await read(
                    m.Take(m.Key(m.Kind.SHARD, step, partition, self._pipeline.id), *span)
                )
                timestamp = Timestamp(step, copy.time, shift=copy.shift)
                await asyncio.to_thread(sink, timestamp, parts_within(copy.parts, *span), payload)

        readers = [asyncio.create_task(take_turns()) for _ in range(PARALLEL_READS)]
        try:
            await asyncio.gather(*readers)
        finally:
            for reader in readers:
                reader.cancel()

    async def _read(self, event: Event, take: m.Take, allocate: frames.Allocate) -> _Shard:
        """Reads one shard, trying its new holders after a failover."""
        directory, began = self._directory, time.monotonic()
        while time.monotonic() - began < directory.timeout_s:
            try:
                holders = directory.placement.holders(take.key.partition, self._placed_pipeline())
                match await self._reader.read(take, holders, allocate):
                    case m.ShardCopy() as copy, payload:
                        return copy, payload
            except ItemLostError:
                await self._catch_up()
                self._require_held(event)
                raise CaptureLost(
                    f"the capture of step {event.step} was lost with both workers that held a part of it"
                ) from None
            deadlines.raise_if_late(f"the workers that hold the capture{self._silent_holders()}")
            await asyncio.sleep(TICK_S)
            await self._catch_up()
            self._require_held(event)
        late = f"no worker has given a part of the capture within {directory.timeout_s:g} s"
        raise ClusterError(late + self._silent_holders())

    def _silent_holders(self) -> str:
        return f" (no answer from {', '.join(sorted(self._reader.silent))})" if self._reader.silent else ""
