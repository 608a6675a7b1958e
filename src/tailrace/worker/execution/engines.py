"""Which process runs each pipeline, and the links to those processes.

An *engine* is an executor that runs several pipelines, each on a *seat*. They have one priority, and no
analyst's code. Those that read only summaries have an engine of their own, so that an alert never waits for a
pass over elements. Any other pipeline runs *apart*, in an executor that has only one seat.

A pipeline that has left its engine stays apart for as long as its driver lives.
"""

from typing import NamedTuple

from tailrace.protocol.state_machine import ENGINE, EXECUTOR, Link, Machine, Message, Payload
from tailrace.protocol.wire import tasks
from tailrace.worker.view import Analysis


class Company(NamedTuple):
    """What the pipelines of one engine have in common."""

    priority: int
    deadline_s: float | None
    reads_elements: bool

    @staticmethod
    def of(analysis: Analysis) -> "Company | None":
        if not analysis.spec.program.is_built_in:
            return None
        return Company(analysis.priority, analysis.deadline_s, analysis.spec.reads_elements)


class ExecutorLink:
    """The store's end of the link to one executor. The process ends when its last seat is left."""

    def __init__(self, machine: Machine, *, is_engine: bool) -> None:
        self._machine, self.is_engine = machine, is_engine
        self.link: Link = machine.dial(ENGINE if is_engine else EXECUTOR)
        self.speaking = self._addressed = self._latest = tasks.ONLY_SEAT
        """The seat that the executor's messages now come from."""
        self._seats: set[int] = set()

    @property
    def has_room(self) -> bool:
        """No seat is used twice, so a late message is never taken for another pipeline's."""
        return bool(self._seats) and self._latest + 1 < tasks.MOST_SEATS

    def take_seat(self) -> int:
        self._latest += self.is_engine
        self._seats.add(self._latest)
        return self._latest

    def send(self, seat: int, message: Message, payload: Payload = b"") -> None:
        if seat not in self._seats:
            return
        if seat != self._addressed:
            self._addressed = seat
            self._machine.send(self.link, tasks.Seat(seat))
        self._machine.send(self.link, message, payload)

    def leave(self, seat: int) -> None:
        if self._seats == {seat}:
            self.hang_up()
        elif seat in self._seats:
            self.send(seat, tasks.Leave())
            self._seats.remove(seat)

    def hang_up(self) -> None:
        self._seats.clear()
        self._machine.hangup(self.link)

    def closed(self) -> None:
        self._seats.clear()


class Engines:
    def __init__(self, machine: Machine) -> None:
        self._machine = machine
        self._latest: dict[Company, ExecutorLink] = {}

    def executor_for(self, analysis: Analysis) -> ExecutorLink:
        """The engine that a new pipeline joins, or else a new executor for it alone."""
        if (company := Company.of(analysis)) is None:
            return ExecutorLink(self._machine, is_engine=False)
        self._latest = {kept: engine for kept, engine in self._latest.items() if engine.has_room}
        if company not in self._latest:
            self._latest[company] = ExecutorLink(self._machine, is_engine=True)
        return self._latest[company]
