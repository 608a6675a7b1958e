"""Where a capture's shards come from, and where they go.

A shard is what one partition holds of one captured step. It has nothing to do with the shards of Zarr.
"""

from collections.abc import Callable, Mapping, Sequence
from typing import Any, Protocol, TypeAlias

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from tailrace.protocol.arrays import boxes
from tailrace.protocol.control.jobs import Part, Timestamp
from tailrace.protocol.state.captures import Event, ShardPlan
from tailrace.protocol.state_machine import Payload

Sink: TypeAlias = Callable[[Timestamp, list[Part], Payload], None]
"""Takes one shard: its step's timestamp, its parts and its bytes. Several threads may call it."""


class ShardSource(Protocol):
    """The shards of one analysis."""

    @property
    def plan(self) -> ShardPlan: ...

    def expected_steps(self, event: Event) -> list[int]:
        """The event's steps so far, and the earliest that it can still get."""

    def final_steps(self, event: Event, timeout_s: float | None) -> list[int]:
        """Waits until the event has all the steps that it will get."""

    def end_here(self) -> None:
        """From now on, no capture waits for a further step."""

    def deliver(self, event: Event, steps: Sequence[int], sink: Sink, timeout_s: float | None) -> None:
        """The timeout bounds the wait for each shard whose holders do not answer."""


def place(
    targets: Mapping[str, Any],
    steps: Sequence[int],
    timestamp: Timestamp,
    parts: list[Part],
    payload: Payload,
) -> None:
    """Writes a shard into NumPy or Zarr arrays that have `steps` on their first axis."""
    for part in parts:
        target = targets[part.array]
        target[steps.index(timestamp.step), *slices_of(part)] = chunk_of(part, payload, target.dtype)


def parts_within(parts: list[Part], start: int, stop: int) -> list[Part]:
    """The parts that begin in a span of a shard's bytes, with their offsets from the span's start."""
    return [replace(part, offset=part.offset - start) for part in parts if start <= part.offset < stop]


def slices_of(part: Part) -> tuple[slice, ...]:
    return tuple(slice(*span) for span in part.box)


def chunk_of(part: Part, payload: Payload, dtype: np.dtype[Any]) -> NDArray[Any]:
    flat = np.frombuffer(payload, dtype, boxes.size(part.box), part.offset)
    return flat.reshape(boxes.shape(part.box), order=part.order)
