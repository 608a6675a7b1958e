"""The shape of every role: a state machine that takes events and leaves actions, with no I/O.

A shell feeds it messages, closed links and ticks, and then calls `flush` and carries out the actions.
A link delivers in order until it closes, but an old link may deliver after a newer one to the same peer. So
only the newest link to a peer counts. Timeouts count ticks, not seconds, so a process that was itself paused
or starved does not blame its peers for the silence.
"""

from abc import ABC, abstractmethod
from collections.abc import Callable, Mapping, Set
from enum import Enum, auto
from itertools import count
from typing import NamedTuple, TypeAlias

from msgspec import Struct

TICK_S = 0.1

SCHEDULER = "scheduler"
EXECUTOR = "executor"
ENGINE = "engine"
STAND_IN = "stand-in"
"""Addresses that the shell resolves: the current scheduler, and a new executor, engine or stand-in."""

Link: TypeAlias = int
Payload: TypeAlias = bytes | memoryview


class Message(Struct, tag=True, array_like=True, gc=False):
    pass


class Use(Enum):
    """What a link is for, which decides how the shell treats its socket, and what it may carry."""

    PLAIN = auto()
    CONTROL_LINK = auto()
    """The dialler never closes it once it is open, so a close proves that its process has ended."""
    SCHEDULER_LINK = auto()
    """A worker's or a client's link to the scheduler. It ends in a long cut, so a new one is dialled."""
    BULK = auto()
    """It carries a rank's pieces, which go out even while the solver holds the GIL."""
    LOOKUP = auto()
    """A rank's link to a worker at which it looks up its run, or to the scheduler to find such a worker."""
    ANALYST = auto()
    """A client's link to a worker."""
    GATEWAY = auto()
    """A client's link to the scheduler's port, which is to be put through to a worker."""


class Ending(Enum):
    """How a link ended. Only what the peer's machine sent is evidence about the peer."""

    REFUSED = auto()
    """The peer's machine said that nothing listens at the address."""
    CLOSED = auto()
    """The peer's machine closed or reset an open link."""
    UNKNOWN = auto()
    """This side gave up, after a timeout for instance."""


class Pulse(NamedTuple):
    """A sign of life, which goes out as a datagram several times in each tick."""

    sender: str
    addresses: tuple[str, ...]
    excused_to: tuple[str, ...] = ()
    """These workers, and the sender's scheduler, are told of the ticks that it is too busy to run."""


class Dial(NamedTuple):
    link: Link
    address: str
    use: Use


class Send(NamedTuple):
    link: Link
    message: Message
    payload: Payload


class Hangup(NamedTuple):
    link: Link


class DeferredTask(NamedTuple):
    """Slow work, to be done once the other actions are, and without any lock. A flush follows it."""

    work: Callable[[], object]
    is_long: bool = False
    """The machine can run meanwhile. It asks for the task on each flush until that is done."""


Action: TypeAlias = Dial | Send | Hangup | DeferredTask


class Machine(ABC):
    def __init__(self) -> None:
        self.ticks = 0
        self.pulse = Pulse("", ())
        """The shell keeps sending it, also while the machine is busy."""
        self.pulse_counts: Mapping[str, int] = {}
        self.excuses: Mapping[str, int] = {}
        """By sender: the pulses, and the excused ticks, since the last tick. The shell sets both."""
        self._actions: list[Action] = []
        self._hung_up: set[Link] = set()
        self._dialled = count(-1, -1)  # The shell numbers accepted links from 1 upwards.

    @abstractmethod
    def receive(self, link: Link, message: Message, payload: Payload) -> None: ...

    @abstractmethod
    def closed(self, link: Link, ending: Ending) -> None:
        """The link broke or never opened. Not called after `hangup`."""

    def opened(self, link: Link) -> None:  # noqa: B027  # Most machines need not know.
        """A dialled link has passed its handshake, so the peer may now read what was sent on it."""

    @abstractmethod
    def watch(self, heard: Set[Link]) -> None:
        """Runs on each tick. `heard` has the links on which any byte came since the last."""

    @abstractmethod
    def advance(self, now: float) -> None:
        """Runs once after a batch of events, so that their consequences share messages."""

    def deliver(self, link: Link, message: Message, payload: Payload) -> None:
        """Until the shell has carried out a hangup, the link may still bring things that are out of date."""
        if link not in self._hung_up:
            self.receive(link, message, payload)

    def lose(self, link: Link, ending: Ending = Ending.UNKNOWN) -> None:
        if link not in self._hung_up:
            self.closed(link, ending)

    def tick(self, heard: Set[Link]) -> None:
        self.ticks += 1
        self.watch(heard)

    def flush(self, now: float) -> list[Action]:
        self.advance(now)
        return self.take_actions()

    def take_actions(self) -> list[Action]:
        actions, self._actions = self._actions, []
        self._hung_up.clear()
        return actions

    def dial(self, address: str, use: Use = Use.PLAIN) -> Link:
        link = next(self._dialled)
        self._actions.append(Dial(link, address, use))
        return link

    def send(self, link: Link, message: Message, payload: Payload = b"") -> None:
        self._actions.append(Send(link, message, payload))

    def delegate(self, work: Callable[[], object], *, is_long: bool = False) -> None:
        self._actions.append(DeferredTask(work, is_long))

    def ask_for_turn(self) -> None:
        """Has the shell run `advance` again, once it has seen to what else is waiting."""
        self.delegate(lambda: None)

    def hangup(self, link: Link) -> None:
        self._hung_up.add(link)
        self._actions.append(Hangup(link))
