"""Captures: the steps around an event, kept on the workers at full resolution.

An analysis that captures gives the store a *shard* for each partition on every step: that partition's part of
the array. A shard is on two workers before its step is committed. The analysis' *capture index* lists the
steps whose shards are still needed, and is their lease. It is part of the analysis' watermark, so it is
committed with each result, reaches every worker in the run state, and stays in the placement once the job is
over.

A stream is such an analysis, in which each step is a capture. One is dropped only once every reader has it.
"""

from bisect import bisect_left
from collections.abc import Iterable

from msgspec import Struct
from msgspec.structs import replace

from tailrace.protocol.arrays.labels import Labels

MAX_STEPS = 1024
MAX_EVENTS = 16
"""The most steps and events in a capture index, which every record and every run state carries."""
MAX_SMALL_EVENTS = 128
"""A recipe's small captures may be this many, since its recorder may be away for a while."""


class KeptArray(Struct, frozen=True):
    dtype: str
    labels: Labels


class ShardPlan(Struct, frozen=True):
    """What an analysis captures."""

    before: int
    after: int
    shape: tuple[int, ...]
    arrays: dict[str, KeptArray]
    """The columns of a table, or the arrays of a stream. A single captured array has the empty name."""
    cell: tuple[int, ...]
    """The shape of the array's largest chunk."""
    size_bytes: dict[int, int]
    """By partition: the size of its shard."""
    spans: list[dict[int, tuple[int, int]]] = []
    """For each reader of a stream, by partition: where the bytes that it reads start and stop in the shard.

    A stream's arrays may differ in shape. The shape and the cell are then those of the first.
    """

    @property
    def length(self) -> int:
        """How many steps a whole capture has."""
        return self.before + 1 + self.after


class Room(Struct, frozen=True, array_like=True):
    """What the scheduler has granted an analysis that captures."""

    quota: int
    """How many steps its captures may have together."""
    at_once: int
    """How many steps may be under way, each with its shards."""
    ranks: int
    """The size of the run that its partitions belong to."""
    events: int = MAX_EVENTS
    """How many captures it may hold."""
    is_tight: bool = False
    """Whether the quota is that of a single capture, so that the next leg's may not fit beside it."""
    tenants: tuple[tuple[int, int], ...] = ()
    """The pipeline and step of each capture from an earlier leg that lies here until a new one comes."""


class Event(Struct, frozen=True, array_like=True):
    """One capture."""

    step: int
    """The step at which the condition turned true."""
    steps: tuple[int, ...]
    owed: int
    """How many later steps it is still to get."""
    dropped: tuple[int, ...] = ()
    """The `step` of each earlier event that had to make room for it."""


class CaptureIndex(Struct, frozen=True, array_like=True):
    recent: tuple[int, ...] = ()
    """The latest steps, which the next event would begin with."""
    was_true: bool = False
    events: tuple[Event, ...] = ()
    """Oldest first."""

    def event_at(self, step: int) -> Event | None:
        return next((event for event in self.events if event.step == step), None)

    def has_captured(self, step: int) -> bool:
        """Events that overlap have the same steps there, so the first that reaches the step decides."""
        place = bisect_left(self.events, step, key=lambda event: event.steps[-1])
        return place < len(self.events) and step in self.events[place].steps

    def advanced(self, step: int, is_true: bool | None, shards: ShardPlan) -> "CaptureIndex":
        """The capture index after a step that has shards, given the condition's value on it, if any."""
        is_true = self.was_true if is_true is None else is_true
        events = [
            replace(event, steps=(*event.steps, step), owed=event.owed - 1) if event.owed else event
            for event in self.events
        ]
        recent = (*self.recent, step)
        if is_true and (shards.spans or not self.was_true):
            events.append(Event(step, recent, shards.after))
        return CaptureIndex(recent[max(0, len(recent) - shards.before) :], is_true, tuple(events))

    def displacing(self, room: Room) -> "CaptureIndex":
        """Notes in a program's first event, which must be its only one, that the tenants have to go."""
        dropped = tuple(step for _, step in room.tenants)
        return replace(self, events=tuple(replace(event, dropped=dropped) for event in self.events))

    def within(self, quota: int, most: int = MAX_EVENTS) -> "CaptureIndex":
        """Drops the oldest events until the newest has room for all of its steps, and notes that in it.

        A dropped event stays until the step after its last, so that a recorder can be waited for once it is
        whole. That fits any quota, since the events that are growing all lie within one capture's length.
        """
        if not self.events:
            return self
        newest = self.events[-1]
        dropped = {step for event in self.events for step in event.dropped}
        kept = [event for event in self.events if event.step not in dropped]
        while len(kept) > most or (len(kept) > 1 and count_steps(kept) + newest.owed > quota):
            newest = replace(newest, dropped=(*newest.dropped, kept.pop(0).step))
        earlier = (
            event
            for event in self.events[:-1]
            if event.step >= kept[0].step or event.steps[-1] == newest.steps[-1]
        )
        return replace(self, events=(*earlier, newest))


def count_steps(events: Iterable[Event]) -> int:
    """Counts the distinct steps of the events, since events that overlap share their shards."""
    return len({step for event in events for step in event.steps})


def explain_drops(event: Event, room: Room) -> str:
    """The reason that goes with an event's result."""
    if not event.dropped:
        return ""
    which = f"capture{'s' * (len(event.dropped) > 1)} of step {', '.join(map(str, event.dropped))}"
    quota = f"{room.quota} steps, in {room.events} captures at most"
    return f"dropped the {which} to make room: the quota is {quota}"
