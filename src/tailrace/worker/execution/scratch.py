"""Lends a worker's free memory to its executors, for the temporary values of a few tasks at a time.

No plan knows what an analyst's function allocates, so each executor measures its own peak. One that needs
more than its allowance asks before it runs them. Executors whose peaks would not fit together therefore take
turns, in place of being killed.

A step also takes memory between its batches, while its values travel or wait for others. So it has a claim
until it is committed, and later steps wait for earlier claims. Every worker puts the steps in the same order,
so two analyses never wait for each other.
"""

from collections.abc import Callable, Mapping
from typing import NamedTuple

from tailrace.protocol.control.memory import EXECUTOR_BASE_BYTES
from tailrace.protocol.state_machine import TICK_S, Link
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.worker.execution.executors import Executor

FIRST_STEP_PARTS = 16
"""A first step is taken to need this many equal parts, so hundreds of them still run in a few turns."""
GROWING_S = 0.5
"""A task has this long to take its memory before it is measured. Its waits for a core do not count."""
CLAIMED_PEAKS = 2
"""The store holds a copy of each value that enters or leaves an executor."""


class StepTurn(NamedTuple):
    """One step of one pipeline. These compare in the order in which they run."""

    step: int
    pipeline: int
    priority: int


class ScratchRequest(NamedTuple):
    turn: StepTurn
    size_bytes: int | None
    """None for an executor's first step, whose peak is not known."""
    waiting_bytes: int = 0
    """For a first step: the compiler's estimate of the values that it holds between its batches."""

    @property
    def claimed_bytes(self) -> int:
        """Values that are no larger than an idle executor are not worth a turn."""
        return self.size_bytes or (self.waiting_bytes if self.waiting_bytes > EXECUTOR_BASE_BYTES else 0)


class Scratch:
    def __init__(self, executors: Mapping[Link, Executor]) -> None:
        self._executors = executors
        self._waiting: dict[Link, ScratchRequest] = {}
        self._waited_ticks: dict[Link, int] = {}
        self._loans: dict[Link, ScratchRequest] = {}
        self._held_bytes: dict[Link, int] = {}
        """The memory of each executor, as last measured while it had no loan."""
        self._claimed_bytes: dict[Link, int] = {}
        """The peak of each executor that has a claim, or its `waiting_bytes` during its first step."""

    def allowance_bytes(self, allowed_bytes: int) -> int:
        """What each executor may take and keep without asking.

        The largest peak is lent whatever the others hold, so they have equal parts of what that leaves. A
        step that is no larger than an idle executor is not worth a turn.
        """
        count = len(self._executors)
        left_bytes = allowed_bytes - max(self._claimed_bytes.values(), default=0)
        return max(left_bytes // count, min(EXECUTOR_BASE_BYTES, allowed_bytes // count))

    def ask(self, link: Link, request: ScratchRequest) -> None:
        self._waiting[link], self._waited_ticks[link] = request, 0
        self.note_held(link, self._executors[link].own_bytes())

    def end_loan(self, link: Link, next_bytes: int | None = 0) -> None:
        """`next_bytes` is None during a first step."""
        loan = self._loans.pop(link, None)
        if next_bytes is None:
            next_bytes = loan.claimed_bytes if loan else 0
        self._claimed_bytes[link] = next_bytes
        self.note_held(link, self._executors[link].own_bytes())

    def note_held(self, link: Link, size_bytes: int) -> None:
        if link not in self._loans:
            self._held_bytes[link] = size_bytes

    def watch(self) -> None:
        """Forgets the dead, and counts a task that hangs for what it holds. It runs on each tick.

        A first step's loan is only a guess, so it gives way to the most that a long task is seen to take.
        """
        for table in (self._waiting, self._waited_ticks, self._loans, self._held_bytes, self._claimed_bytes):
            for link in table.keys() - self._executors.keys():
                del table[link]
        for link in self._waiting:
            self._waited_ticks[link] += 1
        for link, loan in list(self._loans.items()):
            executor = self._executors[link]
            if executor.stuck_s() >= TIMEOUTS.stuck * TICK_S:
                self.end_loan(link)
            elif executor.stuck_s() >= GROWING_S:
                grown_bytes = executor.own_bytes() - self._held_bytes[link]
                self._loans[link] = loan._replace(size_bytes=max(loan.size_bytes or 1, grown_bytes))

    def lend(
        self,
        measure_room_bytes: Callable[[], int],
        allowed_bytes: int,
        turns: Callable[[], Mapping[Link, StepTurn]],
        unreserved_bytes: int,
    ) -> list[Link]:
        """Returns the executors that may now run, by priority and then by turn.

        `turns` gives the step that each is to commit next.

        None waits for a lower priority, and one that would be alone runs whatever it needs. The rest must
        also fit in `unreserved_bytes`, which is the room of the tightest worker that their values may go to.
        """
        if not (self._waiting and self._executors):
            return []
        free_bytes, granted = min(unreserved_bytes, measure_room_bytes() - sum(self._held_bytes.values())), []
        guess_bytes = min(allowed_bytes, FIRST_STEP_PARTS * allowed_bytes // len(self._executors))
        known_turns = turns() if any(self._claimed_bytes.values()) else {}
        for link, request in sorted(
            self._waiting.items(), key=lambda item: (-item[1].turn.priority, item[1].turn)
        ):
            needed_bytes = request.size_bytes or guess_bytes
            loans = {
                other: loan.size_bytes or guess_bytes
                for other, loan in self._loans.items()
                if loan.turn.priority >= request.turn.priority
            }
            if loans and needed_bytes + sum(loans.values()) > free_bytes:
                break
            claims = self._claims_before(link, known_turns)
            claimed_bytes = CLAIMED_PEAKS * request.claimed_bytes + sum((loans | claims).values())
            if claims and request.claimed_bytes and claimed_bytes > free_bytes:
                if self._waited_ticks[link] >= TIMEOUTS.stuck:
                    # The first of those steps hangs on another worker. It claims again once it runs here.
                    self._claimed_bytes[min(claims, key=known_turns.__getitem__)] = 0
                    self._waited_ticks = dict.fromkeys(self._waiting, 0)
                continue
            self._loans[link] = self._waiting.pop(link)
            granted.append(link)
        return granted

    def promised_bytes(self) -> int:
        """What the executors hold, and what the loans with known peaks may add, there and in the store."""
        peaks = (loan.size_bytes or 0 for loan in self._loans.values())
        return sum(self._held_bytes.values()) + CLAIMED_PEAKS * sum(peaks)

    def _claims_before(self, link: Link, turns: Mapping[Link, StepTurn]) -> dict[Link, int]:
        if (own := turns.get(link)) is None:
            return {}
        earlier = (other for other, turn in turns.items() if turn < own and turn.priority >= own.priority)
        peaks = {other: self._claimed_bytes.get(other, 0) for other in earlier}
        return {other: CLAIMED_PEAKS * peak for other, peak in peaks.items() if peak}
