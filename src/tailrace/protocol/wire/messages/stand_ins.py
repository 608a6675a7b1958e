"""From the scheduler to the workers that keep stand-ins, and from each of those to its own."""

from typing import TypeAlias

from tailrace.protocol.state_machine import Message


class Leading(Message):
    """The scheduler's heartbeat. A worker passes the first after a silence on to its stand-in."""

    leader: str
    """The id of its claim in the log."""
    epoch: int
    """The epoch of that claim, which orders the schedulers."""


class CouldLead(Message):
    """A stand-in's heartbeat to its worker, for as long as it can write the leadership log."""

    epoch: int
    """The latest in that log. A mere copy of the log stays behind the worker's."""


class Vacancy(Message):
    """The heartbeats have stopped. The worker repeats this for as long as it hears none."""

    leader: str
    """The id of the scheduler that was heard last."""
    has_ended: bool
    """Whether its machine closed the link, so that it is not merely paused or cut off."""
    epoch: int
    """The log must have this epoch, as the worker's placement shows."""
    is_abandoned: bool = False
    """Whether the worker has long been without its cluster, while ranks have been in touch with it."""
    is_early: bool = False
    """Whether only the scheduler's pulse shows it so far."""


AboutStandIns: TypeAlias = Leading | CouldLead | Vacancy
