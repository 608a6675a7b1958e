"""A rank's rest, in which the native thread does its routine work, so that Python need not wake.

The thread answers the primary's heartbeats, and `put` hands it the frames that were prepared for the step.
It decides nothing: the state machine has said beforehand what it would send. A rest ends before the machine
takes any other event, and the machine then learns what was done.
"""

from __future__ import annotations

import struct
from collections.abc import Mapping
from dataclasses import dataclass
from math import pi
from typing import NamedTuple, cast

from tailrace.bridge.arrays.buffers import Reservation
from tailrace.bridge.arrays.cutting import Orders
from tailrace.bridge.shortcut import Forms, OutlinedCopy, Ready
from tailrace.bridge.state_machine import Rank
from tailrace.bridge.timing import LEAST_GIL_WAIT_S, MIN_QUIET_S
from tailrace.net import _sender, frames
from tailrace.net.channel import Channel
from tailrace.net.connection import Connection
from tailrace.protocol.arrays.shifts import Shift
from tailrace.protocol.state_machine import TICK_S, Link, Payload
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire.messages import Beat, Proceed, TileCopy
from tailrace.simd import _native

REST_TICKS = TIMEOUTS.beat + 1
"""A rest ends if no heartbeat has come for this long."""
TIME = struct.Struct(">d")
"""A float as MessagePack has it."""
_ANSWER, _PROCEED = frames.head(Beat(), 0), frames.head(Proceed(), 0)


@dataclass(slots=True)
class Habit:
    """How the latest step of some cut was put. Its orders and its forms are those of one and the same put."""

    orders: Orders
    pauses_s: tuple[float, float]
    """Between its copy and the sending of its summaries, and of its elements."""
    forms: Forms | None
    rehearsal: OutlinedCopy | None = None


class Prepared(NamedTuple):
    """A step's frames, which are right if `put` copies the step as it did the one before."""

    frames: _sender.Step
    reservation: Reservation
    orders: Orders
    tiles: list[tuple[TileCopy, memoryview]]
    time: memoryview | None
    """On the first rank: the place of the step's time in its frame."""


class Rest:
    def __init__(self, machine: Rank, connections: Mapping[Link, Connection]) -> None:
        assert machine.session and machine.session.links.primary
        self._machine, self._links = machine, machine.session.links
        self._channels = cast(Mapping[Link, Channel], connections)
        self._primary = self._channels[machine.session.links.primary]
        self._bulk = [self._channels[link] for link in self._links.open_bulk_links]
        self._queues = tuple(channel.queue for channel in (self._primary, *self._bulk))
        self.checkpoints, self._count = machine.checkpoints, machine.ticks // TIMEOUTS.beat
        self._rise = machine.reversals.up_to(machine.position)
        self._prepared: dict[int, Prepared] = {}

    @property
    def due(self) -> float:
        """When Python should wake. It needs no lock."""
        return _sender.due(self._primary.queue)

    def prepare(
        self, step: int, reservation: Reservation, orders: Orders, delays_s: tuple[float, float]
    ) -> None:
        """The delays are those of the control link and of the bulk links."""
        machine, time = self._machine, None
        tiles = reservation.tiles(orders, step, machine.join.rank)
        segments = []
        for copy, payload in machine.copies(step, pi, tiles, self.checkpoints):
            channel = self._channels[self._links.link_for(copy)]
            head: Payload = frames.head(copy, len(payload))
            if not isinstance(copy, TileCopy):
                time_at, head = bytes(head).index(TIME.pack(pi)), memoryview(bytearray(head))
                time = head[time_at:]
            segments += channel.segments(head, payload, delays_s[channel is not self._primary])
        self._prepared[step] = Prepared(
            _sender.prepare(self._queues, segments), reservation, orders, tiles, time
        )

    def ready(self, step: int, habit: Habit) -> Ready | None:
        """What the shortcut needs for a prepared step, if arrays of the habit's forms are all that is due."""
        frames, reservation, orders, _, time = self._prepared[step]
        if habit.forms is None or not dict(habit.forms[1]).keys() >= set(habit.forms[0].due(step)):
            return None
        if (plan := habit.rehearsal) is None:
            try:
                plan = habit.rehearsal = OutlinedCopy(reservation.cut, habit.forms)
            except Exception:  # Python can make any put, and raises in the caller's thread if it has to.
                habit.forms = None
                return None
        session, receipt = self._machine.session, reservation.entry.receipt
        assert session and receipt
        copy = (
            plan.outlines,
            plan.blocks,
            reservation.piece,
            reservation.cut.room_aside(reservation.piece, reservation.aside),
            plan.parts,
        )
        sums = (reservation.tasks, MIN_QUIET_S) if reservation.tasks else None
        terms = session.assignment.small, self._primary.queue, LEAST_GIL_WAIT_S
        return Ready(step, *copy, frames, sums, time, reservation, orders, receipt, *terms)

    def begin(self, heartbeat: bytes, alarm: int, alarm_at: float) -> None:
        """Each further heartbeat like this one puts off the alarm, which is a timer of the kernel."""
        primary, *others = self._queues
        period, patience_s = TIMEOUTS.bulk_beat // TIMEOUTS.beat, REST_TICKS * TICK_S
        known = heartbeat, _ANSWER, _PROCEED
        _sender.rest(primary, tuple(others), *known, period, self._count, alarm, patience_s, alarm_at)

    def launch(self, step: int, time: float, shift: Shift, reservation: Reservation, orders: Orders) -> bool:
        """`put` calls it without the lock. Returns whether the step is on its way."""
        prepared = self._prepared.get(step)
        if prepared is None or prepared.reservation is not reservation or prepared.orders != orders:
            return False
        if prepared.time is not None:
            machine = self._machine
            if shift or machine.checkpoints is not self.checkpoints or machine.irregular_step == step:
                return False
            if machine.reversals.up_to(step) != self._rise:
                return False
            TIME.pack_into(prepared.time, 0, time)
        if (is_launched := _sender.launch(prepared.frames)) and reservation.tasks:
            _native.start_tasks(reservation.tasks, MIN_QUIET_S)
        return is_launched

    def end(self) -> tuple[float, dict[int, list[tuple[TileCopy, memoryview]]]]:
        """Moves the machine's clock on. Returns the alarm's time, and the launched tiles by step."""
        count, alarm_at = _sender.wake(self._primary.queue)
        self._machine.ticks += (count - self._count) * TIMEOUTS.beat
        prepared, self._prepared = self._prepared, {}
        return alarm_at, {step: own.tiles for step, own in prepared.items() if _sender.withdraw(own.frames)}
