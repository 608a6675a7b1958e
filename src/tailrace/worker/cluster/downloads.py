"""A worker's part in the scheduler's broadcasts: it gets large messages from a peer, and passes them on.

To the rest of the worker, they seem to come from the scheduler, in their place among its other messages.
Only run states overtake them, since those name no job that some worker has yet to hear of.
"""

from collections import deque
from collections.abc import Callable, Set

from tailrace.protocol.control.run_state import RunState
from tailrace.protocol.state_machine import Link, Machine, Message, Payload, Use
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire.messages import Difference, Fetched, Pull, Redirect, Seal
from tailrace.worker.cluster.scheduler_link import SchedulerLink


class Downloads:
    def __init__(
        self,
        machine: Machine,
        scheduler_link: SchedulerLink,
        deliver: Callable[[Message, Payload], None],
        find: Callable[[str], tuple[Message, Payload] | None],
    ) -> None:
        """`deliver` takes the scheduler's messages, and `find` looks up one that this worker has had."""
        self.link: Link | None = None
        """The link to the peer that this worker is downloading from."""
        self._machine, self._scheduler_link, self._deliver, self._find = (
            machine,
            scheduler_link,
            deliver,
            find,
        )
        self._missing: list[str] = []
        self._is_from_scheduler = False
        self._silent_ticks = 0
        self._has_message = False
        """Whether a whole message has come since the last tick."""
        self._queued: deque[tuple[Message, Payload]] = deque()
        """The scheduler's messages that came after a redirect, and wait for its download."""
        self._requests: dict[Link, Pull] = {}
        """The requests of peers for something that this worker has yet to get."""

    def receive(self, message: Message, payload: Payload) -> None:
        """Takes a message from the scheduler, or from the peer that it has redirected this worker to."""
        if isinstance(message, RunState) and self._missing:
            self._deliver(message, payload)
            return
        self._has_message = True
        # A seal waits for no peer. It does wait for the scheduler's document, which the next epoch needs too.
        if isinstance(message, Seal) and not (self._missing and self._is_from_scheduler):
            self.abandon()
        if isinstance(message, Fetched | Difference) and message.name in self._missing:
            self._missing.remove(message.name)
            self._deliver(message, payload)
        else:
            self._queued.append((message, payload))
        while not self._missing:
            self._hang_up()
            if not self._queued:
                break
            message, payload = self._queued.popleft()
            if isinstance(message, Redirect):
                self._missing, self._silent_ticks = list(message.names), 0
                self._is_from_scheduler = message.is_to_scheduler
                self.link = self._machine.dial(
                    message.source, Use.ANALYST if message.is_to_scheduler else Use.PLAIN
                )
                self._machine.send(self.link, Pull(message.names))
            else:
                self._deliver(message, payload)
        self._answer()

    def request(self, link: Link, pull: Pull) -> None:
        self._requests[link] = pull
        self._answer()

    def closed(self, link: Link) -> None:
        self._requests.pop(link, None)
        if link == self.link:
            self.link = None
            self._scheduler_link.tell(Pull(list(self._missing)))

    def watch(self, heard: Set[Link]) -> None:
        if (self.link in heard or self._scheduler_link.link in heard) and not self._has_message:
            self._scheduler_link.note_download()
        self._has_message = False
        self._silent_ticks = 0 if self.link in heard else self._silent_ticks + 1
        if self.link is not None and self._silent_ticks > TIMEOUTS.download:
            self._machine.hangup(self.link)
            self.closed(self.link)

    def abandon(self) -> None:
        """Forgets the messages that have yet to be delivered, as if the scheduler's link had lost them."""
        self._hang_up()
        self._missing.clear()
        self._queued.clear()

    def _hang_up(self) -> None:
        if self.link is not None:
            self._machine.hangup(self.link)
            self.link = None

    def _answer(self) -> None:
        for link, pull in list(self._requests.items()):
            found = [item for name in pull.names if (item := self._find(name))]
            if len(found) == len(pull.names):
                del self._requests[link]
                for item in found:
                    self._machine.send(link, *item)
