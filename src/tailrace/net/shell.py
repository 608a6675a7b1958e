"""Runs a state machine on real sockets and a real clock."""

import asyncio
import logging
import threading
import time
from collections.abc import Coroutine, Sequence
from contextlib import AbstractContextManager
from functools import partial
from itertools import count
from typing import Any, Generic, TypeVar

from tailrace.errors import ClusterError
from tailrace.net import channel, connection, frames
from tailrace.net.connection import Connection
from tailrace.net.contact import Contact
from tailrace.net.locator import LONGEST_PAUSE_S, Locator
from tailrace.net.pulses import PulseCounter, PulseSender
from tailrace.net.pump import Pump
from tailrace.net.stream import tls
from tailrace.protocol.state_machine import (
    SCHEDULER,
    TICK_S,
    Action,
    DeferredTask,
    Dial,
    Ending,
    Hangup,
    Link,
    Machine,
    Message,
    Payload,
    Pulse,
    Send,
    Use,
)
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire.messages import Unanswered

logger = logging.getLogger("tailrace")
M = TypeVar("M", bound=Machine)


class Shell(Generic[M]):
    """Drives a machine from one event loop. Other threads may touch the machine while they hold `lock`."""

    longest_pause_s = LONGEST_PAUSE_S
    """The longest time between two reads of the contact file, while the scheduler is away."""

    def __init__(
        self,
        machine: M,
        *,
        scheduler: str = "",
        token: str = "",
        lock: AbstractContextManager[Any] | None = None,
    ) -> None:
        self.machine = machine
        self.token = token
        self.names: Sequence[str] = ()
        """What those who dial this process may call it in the handshake."""
        self.trouble = ""
        """Why the scheduler could not be reached the last time, if it could not."""
        self.connections: dict[Link, Connection] = {}
        self.pump: Pump | None = None
        """Set it to have the links' large payloads received in threads."""
        self.pulse_counter: PulseCounter | None = None
        """Set it to have the machine told of the pulses and excuses that come."""
        self._scheduler = scheduler
        self._locator = Locator(scheduler, self.longest_pause_s)
        self._scheduler_link: Link | None = None
        self._contact: Contact | None = None
        """Where that link leads, once it has been looked up."""
        self._unproven: set[Link] = set()
        """The links to the scheduler that have not passed the handshake."""
        self._lock = lock or threading.RLock()
        self._log = logger
        self._logged_refusals: set[str] = set()
        self._watched_link: Link | None = None
        """A worker's latest link to the scheduler."""
        self._unanswered: dict[Link, bool] = {}
        """The links whose peers' machines are watched, each with its state at the last check."""
        self._damaged_on_closed_links = 0
        self._accepted = count(1)
        self._tasks: set[asyncio.Task[object]] = set()
        self._pulses = PulseSender()
        self._pulse_aim: tuple[Pulse, Contact | None] | None = None
        self._flush_due = False
        self._timer: asyncio.TimerHandle | None = None

    @property
    def damaged_frames(self) -> int:
        """How often bytes have been damaged on their way to or from this process."""
        on_open_links = sum(made.damaged_frames for made in self.connections.values())
        return self._damaged_on_closed_links + on_open_links

    def start(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._tick()

    def stop(self) -> None:
        if self._timer:
            self._timer.cancel()
            self._timer = None
        for opened in self.connections.values():
            opened.close()
        self.connections.clear()
        self._pulses.close()
        if self.pulse_counter:
            self.pulse_counter.close()

    def accept(self) -> Connection:
        return self.connect(next(self._accepted), self.token, dialled=False)

    def connect(self, link: Link, token: str | None, *, dialled: bool) -> Connection:
        made = Connection(
            _Listener(self, link), token, dialled=dialled, allocate=partial(self.allocate, link)
        )
        made.names, made.pump = self.names, self.pump
        self.connections[link] = made
        return made

    def follow_contact(self) -> None:
        """Leaves a scheduler once the contact file names another, even if it may still be alive."""
        self._locator.watch()
        link, dialled, known = self._scheduler_link, self._contact, self._locator.known
        is_replaced = dialled and known and known != dialled and not known.is_unrelated_to(dialled)
        if is_replaced and link is not None and link in self.connections:
            self._unproven.discard(link)
            self.connections[link].fail("another scheduler has taken its place")

    def watch_peers_machine(self, link: Link) -> None:
        """From now on, the state machine gets `Unanswered` when the peer's kernel falls silent or returns."""
        self.connections[link].keep_probing()
        self._unanswered.setdefault(link, False)

    def allocate(self, link: Link, message: Message, size_bytes: int) -> memoryview:
        return frames.allocate(message, size_bytes)

    def received(self, link: Link, message: Message, payload: Payload) -> None:
        if link == self._scheduler_link:
            self.trouble = ""
        with self._lock:
            self.machine.deliver(link, message, payload)
        self.flush_soon()

    def opened(self, link: Link) -> None:
        if link in self._unproven:
            self._unproven.remove(link)
            self._locator.reached()
        with self._lock:
            self.machine.opened(link)
        self.flush_soon()

    def accepted(self, link: Link) -> None:
        """A peer that has dialled this process has proved itself, and has yet to send a message."""

    def lost(self, link: Link, reason: str, ending: Ending) -> None:
        if link in self._unproven:
            reason = self._locator.explain(reason)
        self._reread_contact(link)
        if link < 0 and reason == connection.REJECTED:  # A restarted scheduler may have changed the token.
            self._locator.failed()
        if link >= 0 and reason.startswith(tls.HANDSHAKE_FAILED) and reason not in self._logged_refusals:
            self._logged_refusals.add(reason)
            self._log.warning("a peer cannot connect: %s", reason)
        is_news = reason != self.trouble and (not self.trouble or self._locator.is_given(self._contact))
        if link == self._scheduler_link and is_news:
            self.trouble = reason
            self._log.info("waiting for the scheduler at %s: %s", self._scheduler, reason)
        self._close(link)
        with self._lock:
            self.machine.lose(link, ending)
        self.flush_soon()

    def dial(self, link: Link, address: str, use: Use) -> None:
        token = self._locator.known.token if self._locator.known else self.token
        kind = channel.Channel if use in channel.USES else Connection
        made = kind(
            _Listener(self, link), token, dialled=True, use=use, allocate=partial(self.allocate, link)
        )
        self.connections[link], made.pump = made, self.pump
        if use is Use.SCHEDULER_LINK:
            self._watched_link = link
        if address == SCHEDULER:
            self._scheduler_link, self._contact = link, None
            self._unproven.add(link)
            self.spawn(self._open_scheduler(made))
        else:
            self.spawn(made.open(address))

    def send(self, link: Link, to: Connection, message: Message, payload: Payload) -> None:
        to.send(message, payload)

    def drain(self, link: Link, to: Connection) -> None:
        to.drain()

    def hangup(self, link: Link) -> None:
        self._reread_contact(link)
        # Its scheduler may have been replaced while it was cut off, and still answer.
        if link == self._watched_link:
            self._locator.failed()
        self._close(link)

    def spawn(self, work: Coroutine[Any, Any, object]) -> None:
        task = self._loop.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    def flush_soon(self) -> None:
        if not self._flush_due:
            self._flush_due = True
            self._loop.call_soon(self.flush)

    def flush(self) -> None:
        self._flush_due = False
        if self._timer is None:
            return
        with self._lock:
            actions = self.machine.flush(time.monotonic())
        self.carry_out(actions)

    def carry_out(self, actions: list[Action]) -> None:
        """The machine counts on every action, so an error from the system costs only the link that met it."""
        written: dict[Link, Connection] = {}
        for action in actions:
            try:
                if type(action) is Send:
                    if to := self.connections.get(action.link):
                        self.send(action.link, to, action.message, action.payload)
                        written[action.link] = to
                elif type(action) is Dial:
                    self.dial(*action)
                elif type(action) is Hangup:
                    self.hangup(action.link)
            except OSError as error:
                self._log.warning("a connection is given up: %s", error)
                if isinstance(action, Send | Dial):
                    self._fail(action.link, str(error))
        for link, to in written.items():
            self.drain(link, to)
        for action in actions:
            if type(action) is DeferredTask:
                self.run_deferred(action)

    def run_deferred(self, task: DeferredTask) -> None:
        task.work()
        self.flush_soon()

    def tick(self) -> None:
        heard = {link for link, connection in self.connections.items() if connection.heard}
        for link in heard:
            self.connections[link].heard = False
        if self.pulse_counter:
            self.machine.pulse_counts, self.machine.excuses = self.pulse_counter.take()
        with self._lock:
            self.machine.tick(heard)
        if self.machine.pulse.sender:
            self._keep_pulse()
        if self._unanswered and self.machine.ticks % TIMEOUTS.uneasy == 0:
            self._report_unanswered()

    def schedule_tick(self) -> None:
        self._timer = self._loop.call_later(self.tick_delay_s(), self._tick)

    def tick_delay_s(self) -> float:
        return TICK_S

    def _keep_pulse(self) -> None:
        self._pulses.note_tick()
        if self._pulse_aim != (aim := (self.machine.pulse, self._contact)):
            pulse, scheduler = self._pulse_aim = aim
            excused_to = (*pulse.excused_to, scheduler.address) if scheduler else pulse.excused_to
            self._pulses.pulse = pulse._replace(excused_to=excused_to)
            self.spawn(self._pulses.follow())

    def _close(self, link: Link) -> None:
        if closing := self.connections.pop(link, None):
            self._damaged_on_closed_links += closing.damaged_frames
            closing.close()

    def _fail(self, link: Link, reason: str) -> None:
        if link in self.connections:
            self.connections[link].fail(reason)
        else:
            self.lost(link, reason, Ending.UNKNOWN)

    def _tick(self) -> None:
        self.schedule_tick()
        self.tick()
        self.flush()

    def _report_unanswered(self) -> None:
        for link, was_unanswered in list(self._unanswered.items()):
            if link not in self.connections:
                del self._unanswered[link]
            elif self.connections[link].is_unanswered != was_unanswered:
                self._unanswered[link] = not was_unanswered
                self.received(link, Unanswered(not was_unanswered), b"")

    async def _open_scheduler(self, made: Connection) -> None:
        try:
            found = await self._locator.find()
        except ClusterError as error:
            made.fail(str(error))
        else:
            self._contact = found
            self.token = made.token = found.token
            await made.open(found.address, found.name)

    def _reread_contact(self, link: Link) -> None:
        """Rereads the contact file after a dial that never reached the scheduler, which may have moved."""
        if link in self._unproven:
            self._unproven.remove(link)
            self._locator.pass_over(self._contact)
            self._locator.failed()


class _Listener:
    def __init__(self, shell: Shell[Any], link: Link) -> None:
        self._shell, self._link = shell, link

    def received(self, message: Message, payload: Payload) -> None:
        self._shell.received(self._link, message, payload)

    def opened(self) -> None:
        if self._link < 0:  # The machine dialled it.
            self._shell.opened(self._link)
        else:
            self._shell.accepted(self._link)

    def lost(self, reason: str, ending: Ending) -> None:
        self._shell.lost(self._link, reason, ending)
