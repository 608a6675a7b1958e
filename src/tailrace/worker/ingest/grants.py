"""Granting the bytes that ranks may send, so that a full link's queue stays short. This module does no I/O.

Left alone, hundreds of ranks fill the queue of the slowest hop, where summaries and heartbeats then wait or
are dropped. So a worker grants only as much as keeps the path full (`budget.py`), highest priority first,
and then earliest step. A rank asks by sending a body's header, and its native sender obeys the grant in the
latest header that has come back.

A **calm** link needs none of this, and its ranks may send without limit. A link is calm while it brings a
step in quickly, or is so fast that TCP's windows can keep its queue short. A new worker does not assume that.
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from math import inf
from time import time
from typing import Protocol

from tailrace.net.pump import Turn
from tailrace.net.sockets import LEAST_WINDOW_BYTES, QUEUE_S, ROUND_TRIPS
from tailrace.net.stream.segments import UNLIMITED
from tailrace.protocol.state_machine import TICK_S
from tailrace.worker.ingest.budget import LEAST_GRANT_BYTES, PathBudget

CALM_S = 0.25
"""The longest that a calm link takes over a step. It has to halve that to become calm again."""
POLL_S = QUEUE_S / 4
"""Between two looks at the links, while any waits for a grant or uses one."""
WINDOWS_SHARE = 1 / 4
"""TCP's windows suffice if the least windows of all links come to at most this share of the rate's window."""


class Sender(Protocol):
    """A rank's bulk link. Its counts are of the bytes in all of its bodies so far."""

    turn: Turn
    heard: bool

    @property
    def is_hopeless(self) -> bool: ...

    @property
    def asked_bytes(self) -> int: ...

    @property
    def taken_bytes(self) -> int: ...

    @property
    def round_trip_s(self) -> float: ...

    def grant(self, total_bytes: int) -> None: ...


@dataclass(slots=True)
class _Request:
    taken_bytes: int
    granted_bytes: int
    moved_at: float
    """When it was last granted something, or used some of that."""
    timed: tuple[int, float] | None = None
    """The first byte of one grant that it has yet to use, and that grant's time."""


class Grants:
    def __init__(
        self,
        clock: Callable[[], float],
        working_s: Callable[[], float],
        wall_clock: Callable[[], float] = time,
    ) -> None:
        """`working_s` totals the time in which bytes waited for this worker, and not for the network."""
        self.is_calm = False
        self.budget = PathBudget(wall_clock)
        self._clock, self._working_s = clock, working_s
        self._senders: set[Sender] = set()
        self._requests: dict[Sender, _Request] = {}
        """Those of the links that are in the middle of a body, the oldest first. A calm link makes none."""
        self._step_bytes = self._backlog_bytes = 0
        """What a step is planned to bring, and what has come since the links were last idle."""
        self._backlog_s = 0.0
        """For how long the worker has waited for the network since then."""
        self._heard_at = self._answered_up_to = -inf
        """When any bytes last came, and the time of the latest grant that is known to have been used."""
        self._looked_at: tuple[float, float] | None = None
        """By the clock and by `working_s`: the latest look, if any link had a grant to use after it."""
        self._full_s = 0.0
        """For how long a calm link has been bringing pieces without a break."""

    @property
    def is_busy(self) -> bool:
        """Whether `advance` is due every `POLL_S`."""
        return bool(self._requests)

    def waiting(self) -> Iterable[Sender]:
        """The links that are silent only because they lack a grant."""
        return [sender for sender, own in self._requests.items() if own.taken_bytes >= own.granted_bytes]

    def add(self, sender: Sender) -> None:
        self._senders.add(sender)
        others_s = self.budget.least_round_trip_s if len(self._senders) > 1 else inf
        self.budget.least_round_trip_s = min(others_s, sender.round_trip_s)
        if not self.is_calm:
            sender.grant(sender.taken_bytes)
            self.ask(sender)

    def keep(self, senders: Iterable[object]) -> None:
        """Forgets the links that have closed."""
        self._senders.intersection_update(senders)
        for sender in self._requests.keys() - self._senders:
            del self._requests[sender]

    def expect(self, step_bytes: int) -> None:
        before_bytes, self._step_bytes = self._step_bytes, step_bytes
        if not self.is_calm:
            self._calm_down()
        elif step_bytes > max(before_bytes, CALM_S * self.budget.bytes_per_s):
            self._take_control()

    def ask(self, sender: Sender) -> None:
        if not self.is_calm and sender not in self._requests and sender.asked_bytes > sender.taken_bytes:
            self._requests[sender] = _Request(sender.taken_bytes, 0, self._clock())

    def watch_calm(self, size_bytes: float, waited_s: float) -> None:
        """In the last tick, the network has taken this long to bring these bytes of pieces."""
        self._full_s = self._full_s + TICK_S if size_bytes and waited_s > TICK_S / 2 else 0.0
        if self.is_calm and size_bytes:
            bytes_per_s = size_bytes / max(waited_s, POLL_S)
            self.budget.bytes_per_s = (
                bytes_per_s if self._full_s > CALM_S else max(bytes_per_s, self.budget.bytes_per_s / 2)
            )
            if self._full_s > CALM_S:
                self._take_control()

    def advance(self, at_once: int) -> None:
        """Grants what the budget allows. It is divided among the first `at_once` bodies, if they need it."""
        now, outstanding_bytes, size_bytes, able = self._clock(), 0, 0, []
        patience_s = TICK_S + ROUND_TRIPS * self.budget.round_trip_s
        # A paused rank holds nobody up. But one is not paused while it merely waits in a queue with the rest.
        paused_before = (now if now - self._heard_at > patience_s else self._answered_up_to) - patience_s
        for sender, own in list(self._requests.items()):
            if (taken_bytes := sender.taken_bytes) != own.taken_bytes:
                size_bytes += max(0, taken_bytes - own.taken_bytes)  # Damage takes some back.
                self._note_progress(own, taken_bytes, now)
            unused_bytes = max(0, own.granted_bytes - taken_bytes)
            if sender.asked_bytes <= taken_bytes:
                del self._requests[sender]
            elif not unused_bytes or own.moved_at > paused_before:
                outstanding_bytes += unused_bytes
                able.append(sender)
        self._backlog_bytes += size_bytes
        if self._looked_at:
            seconds, working_s = now - self._looked_at[0], self._working_s() - self._looked_at[1]
            self.budget.note_bytes(size_bytes, seconds, patience_s)
            self._backlog_s += max(0.0, seconds - working_s)
        self._looked_at = (now, self._working_s()) if able else None
        self._calm_down()
        if able and not self.is_calm:
            able.sort(key=lambda sender: (-sender.turn.priority, sender.turn.step))
            equals = sum(sender.turn.priority == able[0].turn.priority for sender in able)
            self._hand_out(able, outstanding_bytes, min(at_once, equals), now)

    def _note_progress(self, own: _Request, taken_bytes: int, now: float) -> None:
        own.taken_bytes, own.moved_at, self._heard_at = taken_bytes, now, now
        if own.timed and taken_bytes > own.timed[0]:
            self._answered_up_to = max(self._answered_up_to, own.timed[1])
            self.budget.note_answer(now - own.timed[1])
            own.timed = None

    def _hand_out(self, senders: list[Sender], outstanding_bytes: int, shares: int, now: float) -> None:
        budget_bytes = self.budget.size_bytes
        free_bytes = budget_bytes - outstanding_bytes
        share_bytes = max(LEAST_GRANT_BYTES, budget_bytes // shares)
        for sender in senders:
            own = self._requests[sender]
            start = max(own.granted_bytes, own.taken_bytes)
            missing_bytes = sender.asked_bytes - start
            size_bytes = min(missing_bytes, own.taken_bytes + share_bytes - start)
            least_bytes = min(missing_bytes, max(LEAST_GRANT_BYTES, share_bytes // 4))
            if size_bytes < max(1, least_bytes):
                continue
            if free_bytes < least_bytes:
                return
            free_bytes -= (size_bytes := min(size_bytes, free_bytes))
            own.granted_bytes, own.moved_at, own.timed = start + size_bytes, now, own.timed or (start, now)
            sender.grant(own.granted_bytes)

    def _windows_suffice(self, margin: float) -> bool:
        """The windows hold `window_s` of the rate, so they would starve a path with a longer round trip."""
        window_s = QUEUE_S + ROUND_TRIPS * self.budget.least_round_trip_s
        room_bytes = WINDOWS_SHARE * self.budget.bytes_per_s * window_s
        is_near = self.budget.round_trip_s <= window_s
        return is_near and margin * len(self._senders) * LEAST_WINDOW_BYTES <= room_bytes

    def _take_control(self) -> None:
        if self._senders and self._windows_suffice(1):
            return
        self.is_calm = False
        for sender in self._senders:
            sender.grant(sender.taken_bytes)
            self.ask(sender)

    def _calm_down(self) -> None:
        waited_bytes_per_s = self._backlog_bytes / max(self._backlog_s, POLL_S)
        bytes_per_s = max(self.budget.bytes_per_s, waited_bytes_per_s)
        is_quick = 2 * max(self._step_bytes, self._backlog_bytes) <= CALM_S * bytes_per_s
        if not self._requests:
            self._backlog_bytes, self._backlog_s = 0, 0.0
            self.budget.note_idle()
        if (is_quick and not self._requests) or (self._senders and self._windows_suffice(2)):
            self.is_calm, self._full_s, self._looked_at = True, 0.0, None
            self._backlog_bytes, self._backlog_s = 0, 0.0
            self._requests.clear()
            for sender in self._senders:
                sender.grant(UNLIMITED)
