"""Lends a worker's free memory to its executors, for the temporary values of one batch of tasks at a time.

No plan knows what an analyst's function allocates, so each executor measures its own peak. One that needs
more than an equal part of the executors' share asks before each batch. Executors whose peaks would not fit
together therefore take turns, in place of being killed.
"""

from collections.abc import Callable, Mapping
from typing import NamedTuple

from tailrace.protocol.state_machine import TICK_S, Link
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.worker.execution.executors import Executor

FIRST_STEP_PARTS = 16
"""A first step is taken to need this many equal parts, so hundreds of them still run in a few turns."""


class Request(NamedTuple):
    priority: int
    size_bytes: int | None
    """None for an executor's first step, whose peak is not known."""


class Scratch:
    def __init__(self, executors: Mapping[Link, Executor]) -> None:
        self._executors = executors
        self._waiting: dict[Link, Request] = {}
        self._loans: dict[Link, Request] = {}
        self._held_bytes: dict[Link, int] = {}
        """The memory of each executor, as last measured while it had no loan."""

    def ask(self, link: Link, request: Request) -> None:
        self._waiting[link] = request

    def end_loan(self, link: Link) -> None:
        self._loans.pop(link, None)
        self.note_held(link, self._executors[link].own_bytes())

    def note_held(self, link: Link, size_bytes: int) -> None:
        if link not in self._loans:
            self._held_bytes[link] = size_bytes

    def watch(self) -> None:
        """Forgets the dead, and counts a task that hangs for what it holds. It runs on each tick.

        A first step's loan is only a guess, so it shrinks to what a long task is seen to take.
        """
        for table in (self._waiting, self._loans, self._held_bytes):
            for link in table.keys() - self._executors.keys():
                del table[link]
        for link, loan in list(self._loans.items()):
            executor = self._executors[link]
            if executor.stuck_s() >= TIMEOUTS.stuck * TICK_S:
                self.end_loan(link)
            elif executor.stuck_s() and loan.size_bytes is None:
                grown_bytes = executor.own_bytes() - self._held_bytes[link]
                self._loans[link] = loan._replace(size_bytes=max(1, grown_bytes))

    def lend(self, measure_room_bytes: Callable[[], int], allowed_bytes: int) -> list[Link]:
        """Returns the executors that may now run, by priority and then in the order in which they asked.

        None waits for a lower priority, and one that would be alone runs whatever it needs.
        """
        if not (self._waiting and self._executors):
            return []
        free_bytes, granted = measure_room_bytes() - sum(self._held_bytes.values()), []
        guess_bytes = min(allowed_bytes, FIRST_STEP_PARTS * allowed_bytes // len(self._executors))
        for link, request in sorted(self._waiting.items(), key=lambda item: -item[1].priority):
            ahead = [loan for loan in self._loans.values() if loan.priority >= request.priority]
            if ahead and sum(loan.size_bytes or guess_bytes for loan in (*ahead, request)) > free_bytes:
                break
            self._loans[link] = self._waiting.pop(link)
            granted.append(link)
        return granted
