"""Granting the tiles that ranks and other workers may send to a worker. This module does no I/O.

Left alone, their senders fill the queue of the slowest hop, where summaries and heartbeats then wait or are
dropped. So a worker grants only as much as keeps the path full (`budget.py`), highest priority first, and
then earliest step. A sender asks by beginning a payload, and obeys the grant in the latest header that has
come back. Nothing else limits a link but TCP itself.

Copies that repair the cluster after a change of workers cannot wait for a higher priority, which may never
leave a gap. Until the repair is over, each link from a worker first gets as much as one such rank.

Ranks are **free** of grants while a whole step comes quickly, since asking would then only cost time.
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from math import exp, inf
from typing import Protocol

from tailrace.net.pump import Turn
from tailrace.net.stream.segments import UNLIMITED
from tailrace.protocol.state_machine import TICK_S
from tailrace.worker.ingest.budget import LEAST_GRANT_BYTES, LEAST_ROUND_TRIP_S, PathBudget

POLL_S = LEAST_ROUND_TRIP_S / 4
"""Between two looks at the links, while any waits for a grant or uses one."""
QUICK_S = 0.125
"""Ranks become free if a step comes within this time. They stop being so if one takes twice as long."""
SOCKET_BYTES = 4 << 20
"""The most that Linux lets a sender's socket hold, by default. Those bytes cannot be called back."""
FIRST_COPY_BYTES = 32 << 10
"""Another worker begins with this, since the budget says nothing of that one's link."""
AT_ONCE = 16
"""The budget is divided among this many ranks, so that a slow one leaves the rest to the others.

On a longer path it takes as many times more, since TCP then brings less on each link.
"""


class Sender(Protocol):
    """A link that obeys grants. Its counts are of the bytes in all of its bodies so far."""

    turn: Turn
    heard: bool

    @property
    def is_hopeless(self) -> bool: ...

    @property
    def asked_bytes(self) -> int: ...

    @property
    def taken_bytes(self) -> int: ...

    def grant(self, total_bytes: int) -> None: ...


@dataclass(slots=True)
class _Request:
    taken_bytes: int
    granted_bytes: int
    moved_at: float
    """When it was last granted something, or used some of that."""
    began_at: float = inf
    """When it was first granted something."""
    recent_bytes: float = 0.0
    """About what it has brought in the time that a whole budget takes."""
    timed: tuple[int, float] | None = None
    """The first byte of one grant that it has yet to use, and that grant's time."""


def _place(sender: Sender) -> tuple[bool, int, int]:
    """What is no tile goes first, since a commit or an alert may be waiting for it."""
    return sender.turn != Turn(), -sender.turn.priority, sender.turn.step


class Grants:
    def __init__(self, clock: Callable[[], float], working_s: Callable[[], float]) -> None:
        """`working_s` totals the time in which bytes waited for this worker, and not for the network."""
        self.is_free = False
        self.is_repairing = False
        self.budget = PathBudget(clock)
        self._clock, self._working_s = clock, working_s
        self._ranks: set[Sender] = set()
        self._workers: dict[Sender, _Request] = {}
        """The latest request on each link from another worker."""
        self._requests: dict[Sender, _Request] = {}
        """Those of the links that are in the middle of a payload, the oldest first. Free ranks make none."""
        self._step_bytes = self._backlog_bytes = 0
        """What a step is planned to bring, and what has come since the links were last idle."""
        self._backlog_s = 0.0
        """For how long the worker has waited for the network since then."""
        self._heard_at = self._answered_up_to = -inf
        """When any bytes last came, and the time of the latest grant that is known to have been used."""
        self._looked_at: tuple[float, float] | None = None
        """By the clock and by `working_s`: the latest look, if any link had a grant to use after it."""
        self._full_s = 0.0
        """For how long free ranks have been bringing pieces without a break."""

    @property
    def is_busy(self) -> bool:
        """Whether `advance` is due every `POLL_S`."""
        return bool(self._requests)

    def waiting(self, *, ranks: bool) -> set[Sender]:
        """The links of ranks, or else of workers, that are silent only because they lack a grant."""
        return {
            sender
            for sender, own in self._requests.items()
            if own.taken_bytes >= own.granted_bytes
            and (sender in self._ranks) == ranks
            and not sender.is_hopeless
        }

    def add_rank(self, sender: Sender) -> None:
        self._ranks.add(sender)
        if not self.is_free:
            sender.grant(sender.taken_bytes)
            self.ask(sender)

    def keep(self, senders: Iterable[object]) -> None:
        """Forgets the links that have closed."""
        for sender in (self._ranks | self._workers.keys()).difference(senders):
            self._ranks.discard(sender)
            self._workers.pop(sender, None)
            self._requests.pop(sender, None)

    def expect(self, step_bytes: int) -> None:
        before_bytes, self._step_bytes = self._step_bytes, step_bytes
        if step_bytes > before_bytes if self.is_free else not self._requests:
            self._set_free(step_bytes <= QUICK_S * self.budget.bytes_per_s)

    def ask(self, sender: Sender) -> None:
        if sender in self._requests or sender.asked_bytes <= sender.taken_bytes:
            return
        own = _Request(sender.taken_bytes, 0, self._clock())
        if sender not in self._ranks:
            before, self._workers[sender] = self._workers.get(sender, own), own
            own.granted_bytes, own.recent_bytes = before.granted_bytes, before.recent_bytes
        elif self.is_free:
            return
        self._requests[sender] = own

    def watch_free(self, size_bytes: float, waited_s: float) -> None:
        """In the last tick, the network has taken this long to bring these bytes of pieces."""
        self._full_s = self._full_s + TICK_S if size_bytes and waited_s > TICK_S / 2 else 0.0
        if self.is_free and size_bytes:
            self.budget.bytes_per_s = max(size_bytes / max(waited_s, POLL_S), self.budget.bytes_per_s / 2)
            if self._full_s > 2 * QUICK_S:
                self.take_control(size_bytes / waited_s)

    def take_control(self, bytes_per_s: float) -> None:
        """Ends the ranks' freedom, since their pieces have come at only this rate."""
        self.budget.bytes_per_s = bytes_per_s
        self._set_free(False)

    def advance(self) -> None:
        """Notes what has come, and grants what the budget then allows."""
        now, outstanding_bytes, size_bytes, able = self._clock(), 0, 0, []
        seconds = now - self._looked_at[0] if self._looked_at else 0.0
        kept = exp(-seconds * self.budget.bytes_per_s / self.budget.size_bytes)
        patience_s = self.budget.patience_s
        # A paused sender holds nobody up. But one is not paused while it merely waits in a queue with others.
        paused_before = (now if now - self._heard_at > patience_s else self._answered_up_to) - patience_s
        for sender, own in list(self._requests.items()):
            own.recent_bytes *= kept
            if (taken_bytes := sender.taken_bytes) != own.taken_bytes:
                size_bytes += self._note_progress(own, taken_bytes, now)
            unused_bytes = max(0, own.granted_bytes - taken_bytes)
            if sender.asked_bytes <= taken_bytes:
                self._end_request(sender)
            elif not unused_bytes or own.moved_at > paused_before:
                outstanding_bytes += unused_bytes
                able.append(sender)
        self._backlog_bytes += size_bytes
        if self._looked_at:
            self.budget.note_bytes(size_bytes, seconds, patience_s)
            self._backlog_s += max(0.0, seconds - (self._working_s() - self._looked_at[1]))
        self._looked_at = (now, self._working_s()) if able else None
        if able:
            self._hand_out(sorted(able, key=_place), outstanding_bytes, now, patience_s)
        elif not self._requests:
            self._note_idle()

    def _end_request(self, sender: Sender) -> None:
        """A worker keeps its share as a standing grant, so that a quick link's next payload need not wait."""
        own = self._requests.pop(sender)
        if sender in self._workers:
            own.granted_bytes = own.taken_bytes + FIRST_COPY_BYTES + int(own.recent_bytes)
            sender.grant(own.granted_bytes)

    def _note_idle(self) -> None:
        bytes_per_s = max(self.budget.bytes_per_s, self._backlog_bytes / max(self._backlog_s, POLL_S))
        if max(self._step_bytes, self._backlog_bytes) <= QUICK_S * bytes_per_s:
            self._set_free(True)
        self._backlog_bytes, self._backlog_s = 0, 0.0
        self.budget.note_idle()

    def _note_progress(self, own: _Request, taken_bytes: int, now: float) -> int:
        """Returns how many bytes are new."""
        size_bytes = max(0, taken_bytes - own.taken_bytes)  # Damage takes some back.
        own.recent_bytes += size_bytes
        own.taken_bytes, own.moved_at, self._heard_at = taken_bytes, now, now
        if own.timed and taken_bytes > own.timed[0]:
            self._answered_up_to = max(self._answered_up_to, own.timed[1])
            self.budget.note_answer(now - own.timed[1])
            own.timed = None
        return size_bytes

    def _hand_out(self, senders: list[Sender], outstanding_bytes: int, now: float, patience_s: float) -> None:
        """Ranks get equal shares, but that of one which is ahead in the order grows with what it brings.

        Later steps wait for a moment while it does. After that they get whatever a slow rank leaves.
        """
        budget_bytes, last, growing = self.budget.size_bytes, _place(senders[-1]), None
        free_bytes = budget_bytes - outstanding_bytes
        at_once = round(AT_ONCE * self.budget.round_trip_s / LEAST_ROUND_TRIP_S)
        equals = sum(sender.turn.priority == senders[0].turn.priority for sender in senders[:at_once])
        equal_bytes = max(LEAST_GRANT_BYTES, budget_bytes // equals)
        repairs = [sender for sender in senders if sender in self._workers] if self.is_repairing else []
        repair_bytes = max(LEAST_GRANT_BYTES, budget_bytes // (equals + len(repairs)))
        for number, sender in enumerate(repairs + senders):
            if growing and sender.turn.priority == growing.priority and sender.turn.step > growing.step >= 0:
                return
            own, wanted_bytes = self._requests[sender], sender.asked_bytes
            if (
                sender in self._workers
            ):  # It may have many payloads waiting, of which only the first has asked.
                share_bytes = FIRST_COPY_BYTES + int(own.recent_bytes)
                share_bytes = min(share_bytes, repair_bytes) if number < len(repairs) else share_bytes
                wanted_bytes += int(own.recent_bytes)
            else:
                share_bytes = equal_bytes + (int(2 * own.recent_bytes) if _place(sender) < last else 0)
            start = max(own.granted_bytes, own.taken_bytes)
            size_bytes = min(wanted_bytes, own.taken_bytes + share_bytes) - start
            least_bytes = min(
                wanted_bytes - start, max(LEAST_GRANT_BYTES, min(equal_bytes, share_bytes) // 4)
            )
            if size_bytes >= max(1, least_bytes):
                if free_bytes < least_bytes:
                    return
                free_bytes -= (size_bytes := min(size_bytes, free_bytes))
                own.granted_bytes, own.timed = start + size_bytes, own.timed or (start, now)
                own.moved_at, own.began_at = now, min(own.began_at, now)
                sender.grant(own.granted_bytes)
            is_growing = own.granted_bytes < sender.asked_bytes and now - own.began_at < patience_s
            if is_growing and number >= len(repairs):
                growing = sender.turn

    def _set_free(self, is_free: bool) -> None:
        """What free ranks may have put into their sockets counts as granted."""
        if is_free != self.is_free:
            self.is_free, self._full_s = is_free, 0.0
            for sender in self._ranks:
                self.ask(sender)
                granted_bytes = min(sender.asked_bytes, sender.taken_bytes + SOCKET_BYTES)
                if own := self._requests.get(sender):
                    own.granted_bytes = granted_bytes
                sender.grant(UNLIMITED if is_free else granted_bytes)
