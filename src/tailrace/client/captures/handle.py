"""The handle of a capture: what an analyst can do with it, wherever its shards lie."""

from collections.abc import Sequence
from functools import partial
from math import prod
from os import PathLike
from pathlib import Path
from typing import Any

import numpy as np

from tailrace.client import deadlines
from tailrace.client.captures.shards import ShardSource, Sink, place
from tailrace.net.system import limits
from tailrace.protocol.control.jobs import Timestamp
from tailrace.protocol.state.captures import CaptureIndex, Event, ShardPlan
from tailrace.protocol.wire.tasks import ShardMade


class Capture:
    """The steps around an event. The data stays on the workers until it is read or saved."""

    def __init__(self, event: Event, source: ShardSource) -> None:
        self.step = event.step
        """The step at which the condition turned true."""
        self.dropped = list(event.dropped)
        """The `step` of each earlier capture that the quota dropped to make room for this one."""
        self._event, self._source = event, source

    @property
    def steps(self) -> list[int]:
        """The steps that `read` gives. Those that have yet to come may still be skipped, or never come."""
        return self._source.expected_steps(self._event)

    @property
    def nbytes(self) -> int:
        return _size_bytes(self._source.plan, len(self.steps))

    def read(self, timeout: float | None = None) -> Any:
        """The whole capture, with its steps on axis 0. Waits `timeout` seconds for steps or workers.

        That of a table is a dict of such arrays.
        """
        plan, steps = self._completed(timeout)
        require_memory(_size_bytes(plan, len(steps)), "the capture", "write it to a file with save(path)")
        values = {name: np.empty((len(steps), *plan.shape), kept.dtype) for name, kept in plan.arrays.items()}
        self._source.deliver(self._event, steps, partial(place, values, steps), timeout)
        return values.get("", values)

    def save(self, path: str | PathLike[str], timeout: float | None = None) -> None:
        """Writes a new Zarr store that `xarray.open_zarr` opens. It holds only a few chunks in memory."""
        from tailrace.client.captures.files import writing  # It needs the `tables` extra.

        plan, steps = self._completed(timeout)
        with writing(Path(path), plan, self.step, steps) as sink:
            self._source.deliver(self._event, steps, sink, timeout)

    def _completed(self, timeout_s: float | None) -> tuple[ShardPlan, list[int]]:
        with deadlines.within(timeout_s):
            plan = self._source.plan
        return plan, self._source.final_steps(self._event, timeout_s)

    def __repr__(self) -> str:
        return f"Capture(step={self.step})"


def await_steps(capture: Capture) -> None:
    """Waits until the capture is whole."""
    capture._source.final_steps(capture._event, None)


def end_here(capture: Capture) -> None:
    """Has this handle end with the steps that the capture has now."""
    capture._source.end_here()


class HeldShards:
    """The captures of an analysis that `evaluate` runs in this process. None of them is ever dropped."""

    def __init__(self, plan: ShardPlan) -> None:
        self.plan = plan
        self._index = CaptureIndex()
        self._events: dict[int, Event] = {}
        self._shards: dict[int, list[tuple[ShardMade, bytes]]] = {}

    def add(self, step: int, is_true: bool | None, shards: list[tuple[ShardMade, bytes]]) -> Capture | None:
        """Takes a step's shards. Returns the capture that begins there, if one does."""
        self._shards[step], leaving = shards, {*self._index.recent, step}
        self._index = index = self._index.advanced(step, is_true, self.plan)
        self._events |= {event.step: event for event in index.events}
        for gone in leaving.difference(index.recent):
            if not index.has_captured(gone):
                del self._shards[gone]
        return Capture(event, self) if (event := index.event_at(step)) else None

    def expected_steps(self, event: Event) -> list[int]:
        return list(self._events[event.step].steps)

    def final_steps(self, event: Event, timeout_s: float | None) -> list[int]:
        return self.expected_steps(event)

    def end_here(self) -> None:
        pass

    def deliver(self, event: Event, steps: Sequence[int], sink: Sink, timeout_s: float | None) -> None:
        for step in steps:
            for shard, payload in self._shards[step]:
                sink(Timestamp(step, shard.time, shift=shard.shift), shard.parts, payload)


def require_memory(size_bytes: int, what: str, way_out: str) -> None:
    if size_bytes > (free_bytes := limits.free_bytes()):
        raise MemoryError(
            f"{what} takes {size_bytes / 1e6:,.0f} MB, and this process has {free_bytes / 1e6:,.0f} MB of "
            f"memory free: {way_out}"
        )


def _size_bytes(plan: ShardPlan, steps: int) -> int:
    return steps * prod(plan.shape) * sum(np.dtype(kept.dtype).itemsize for kept in plan.arrays.values())
