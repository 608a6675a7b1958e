"""Tells apart the pipelines that share one link between a store and an executor. It does no I/O."""

from collections.abc import Callable
from typing import Generic, Protocol, TypeVar

from tailrace.protocol.control.jobs import Part
from tailrace.protocol.state_machine import Payload
from tailrace.protocol.wire import tasks


class Receiver(Protocol):
    def receive(self, message: tasks.Input, payload: Payload) -> None: ...


Occupant = TypeVar("Occupant", bound=Receiver)


class Seats(Generic[Occupant]):
    def __init__(self, make: Callable[[int], Occupant]) -> None:
        """`make` gives the occupant of a seat, once the store first speaks to that."""
        self.occupants: dict[int, Occupant] = {}
        self._make, self.addressed, self._speaking = make, tasks.ONLY_SEAT, tasks.ONLY_SEAT
        self._parts: dict[tuple[int, int], list[Part]] = {}
        """By rank and tile. An occupant that gets the same object again need not compare its contents."""

    def receive(self, message: tasks.Input | tasks.AboutSeats, payload: Payload) -> None:
        if type(message) is tasks.Arrived and message.seats:
            step, rank, parts, tile = message.step, message.rank, message.parts, message.tile
            if self._parts.get((rank, tile)) != parts:
                self._parts[rank, tile] = parts
            parts = self._parts[rank, tile]
            for seat, tiles in message.seats:
                self.occupants[seat].receive(tasks.Arrived(step, rank, parts, tile, tiles), payload)
        elif isinstance(message, tasks.Seat):
            self.addressed = message.number
        elif isinstance(message, tasks.Leave):
            self.occupants.pop(self.addressed, None)
        else:
            if self.addressed not in self.occupants:
                self.occupants[self.addressed] = self._make(self.addressed)
            self.occupants[self.addressed].receive(message, payload)

    def announce(self, seat: int) -> list[tuple[tasks.Seat, Payload]]:
        """Returns what has to go to the store ahead of this seat's next outputs."""
        before, self._speaking = self._speaking, seat
        return [] if seat == before else [(tasks.Seat(seat), b"")]
