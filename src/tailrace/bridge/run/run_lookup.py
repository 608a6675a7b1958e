"""A rank's question: which run it belongs to, and where its holders are.

The rank asks any worker, which passes the question on to the scheduler. If the answer is late, the rank asks
another worker too, and keeps the link of the first that answers. That link stays open until the rank has
reached its primary. So a living rank is connected to a worker, however long its thread goes without running.
"""

from collections.abc import Collection, Sequence

from tailrace.bridge.run.worker_addresses import WorkerAddresses
from tailrace.protocol.state_machine import Link, Machine, Message, Use
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire.messages import Directions, Join, Wait, WorkerList


class RunLookup:
    def __init__(self, machine: Machine, rank: int, size: int) -> None:
        self.failed = False
        """Whether the scheduler could not be reached, and no answer has come since."""
        self._machine = machine
        self._addresses = WorkerAddresses(machine, rank, size)
        self._heard_at: dict[Link, int] = {}
        """The links to workers, each with the tick of its latest question or answer."""
        self._directing: Link | None = None
        """The link that has brought directions, on which the next question goes."""
        self._unanswering = ""
        """The first worker that has been dialled since the latest answer."""
        self._is_stuck = False
        """Whether a link has closed since then without an answer, or two answers are overdue."""
        self._seeks_room = False
        """Whether a crowded worker has sent it away since it last learned which workers there are."""
        self._fresh_until = self._retry_at = 0
        self._pause_ticks = TIMEOUTS.retry

    @property
    def is_idle(self) -> bool:
        return not self._heard_at and self._addresses.scheduler_link is None

    @property
    def is_due(self) -> bool:
        return bool(self._addresses.known) and self._machine.ticks >= self._retry_at

    @property
    def is_fresh(self) -> bool:
        """Whether it has only just asked, so that a few round trips should bring an answer."""
        return self._machine.ticks < self._fresh_until and not self.is_idle

    @property
    def needs_addresses(self) -> bool:
        return self._is_stuck or self._seeks_room or not self._addresses.known

    def owns(self, link: Link) -> bool:
        return link in self._heard_at or link == self._addresses.scheduler_link

    def learn(self, addresses: list[str]) -> None:
        if addresses and addresses != self._addresses.known:
            if self.needs_addresses:
                self._addresses.hang_up()
                self._unanswering, self._is_stuck = "", False
                self._retry_at, self._pause_ticks = 0, TIMEOUTS.retry
            self._addresses.learn(addresses)
        self._seeks_room = False

    def look_for_addresses(self, now: float) -> None:
        if self.needs_addresses and self._addresses.ask_in_turn(now):
            self._fresh_until = self._machine.ticks + TIMEOUTS.retry

    def ask(self, join: Join, heard: Sequence[str], silent: Collection[str]) -> None:
        """Asks the worker that answered last, or else one more. It chooses as `WorkerAddresses.take` does."""
        ticks, link, self._directing = self._machine.ticks, self._directing, None
        if link is None:
            address = self._addresses.take(heard, silent)
            self._unanswering = self._unanswering or address
            self._is_stuck |= len(self._heard_at) > 1
            link = self._machine.dial(address, Use.LOOKUP)
        self._heard_at[link], self._fresh_until = ticks, ticks + TIMEOUTS.retry
        self._retry_at = ticks + TIMEOUTS.uneasy * len(self._heard_at)
        self._machine.send(link, join)

    def hear(self, link: Link, message: Message) -> Wait | Directions | None:
        """Returns what the message means for the rank."""
        ticks, self.failed = self._machine.ticks, False
        if isinstance(message, WorkerList):
            self._addresses.hang_up()
            self.learn(message.addresses)
            if message.addresses and ticks < self._retry_at and not self._unanswering:
                return None  # A worker's answer still stands.
            is_listed = self._unanswering in message.addresses
            return Wait(f"the worker at {self._unanswering}" if is_listed else "a worker")
        if link not in self._heard_at or not isinstance(message, Wait | Directions):
            return None
        if isinstance(message, Wait) and message.is_crowded:  # It will ask the next worker, in a while.
            self._machine.hangup(link)
            self._forget(link)
            self._unanswering, self._is_stuck, self._seeks_room = "", False, True
            self._retry_at = ticks + TIMEOUTS.reminder
            return message
        del self._heard_at[link]
        self._end_search()
        self._heard_at[link] = ticks
        if isinstance(message, Wait):
            self._retry_at = ticks + TIMEOUTS.reminder + TIMEOUTS.uneasy
        else:
            self._directing, self._retry_at = link, ticks + self._next_pause_ticks()
        return message

    def watch(self) -> None:
        """Hangs up after a long silence. Waiting ranks get reminders, so that means that the link is dead."""
        self._addresses.watch()
        for link, heard_at in list(self._heard_at.items()):
            if self._machine.ticks - heard_at > TIMEOUTS.lookup:
                self._machine.hangup(link)
                self._forget(link)

    def closed(self, link: Link) -> None:
        if link == self._addresses.scheduler_link:
            self._addresses.scheduler_link, self.failed = None, True
            return
        self._forget(link)
        self._is_stuck = bool(self._unanswering)
        self._retry_at = self._machine.ticks + min(self._next_pause_ticks(), TIMEOUTS.beat)

    def succeeded(self) -> None:
        self._end_search()
        self.failed, self._retry_at, self._pause_ticks = False, 0, TIMEOUTS.retry

    def _next_pause_ticks(self) -> int:
        """Each further question waits longer, until the rank has found a primary."""
        pause_ticks, self._pause_ticks = self._pause_ticks, min(TIMEOUTS.reminder, 2 * self._pause_ticks)
        return pause_ticks

    def _forget(self, link: Link) -> None:
        del self._heard_at[link]
        self._directing = None

    def _end_search(self) -> None:
        self._addresses.end_search()
        for link in self._heard_at:
            self._machine.hangup(link)
        self._heard_at, self._directing, self._fresh_until = {}, None, 0
        self._unanswering, self._is_stuck, self._seeks_room = "", False, False
