from typing import NewType, TypeAlias

Queue = NewType("Queue", object)
Step = NewType("Step", object)
Segment: TypeAlias = tuple[Queue, bytes, bytes | memoryview, bool, float, *tuple[bytearray, ...]]
"""Its queue, its header unless that is a channel, its body, whether that is lent, and its delay.

The segments of a frame that has a gate end with that. See stream/gates.py.
"""

def use_openssl(table: bytes, /) -> bool:
    """Takes the functions that compute tags. Returns whether they work."""

def start() -> int:
    """Starts the thread if need be. Returns a descriptor that is readable when `news` has work."""

def gate_keeper() -> int:
    """Starts the thread if need be. Returns an eventfd, a write to which has it look at the gates."""

def news() -> bytes:
    """Lets go of the buffers that are done with. Returns the names of channels to `collect`, as C's longs."""

def release(queue: Queue, /) -> None:
    """Lets go of the buffers that are done with. If the queue is being written, there is news afterwards."""

def create(key: bytes, channel: tuple[bytes, bytes, int, int] = ..., /) -> Queue:
    """A queue with no socket yet.

    A channel also needs the peer's key, the link's mark, a name, and its grant until the peer's first header.
    """

def attach(queue: Queue, fd: int, early: bytes = ..., /) -> None:
    """Gives an open queue its socket, once. A channel first takes the bytes that have been read already."""

def own(fd: int, /) -> None:
    """Keeps a socket out of the children that are forked from now on."""

def forks() -> int:
    """How many times this process has forked."""

def push(segments: list[Segment], /) -> None:
    """Adds segments to their queue, which is the same for all. So is their gate."""

def hasten(queue: Queue, /) -> None:
    """Ends the delays of the queue's segments."""

def collect(channel: Queue, /) -> tuple[bytes, int]:
    """The bodies that have come, and -1 if more may. Otherwise that is an errno, or 0 at the stream's end."""

def unconfirmed(channel: Queue, /) -> list[memoryview]:
    """The lent bodies that the peer may not have read."""

def state(queue: Queue, /) -> tuple[int, int]:
    """The errno of the write that failed or 0, and how many of a channel's segments have been damaged."""

def close(queue: Queue, /) -> None:
    """Drops whatever is unwritten, without waiting."""

def rest(
    channel: Queue,
    others: tuple[Queue, ...],
    heartbeat: bytes,
    answer: bytes,
    proceed: bytes,
    period: int,
    count: int,
    alarm_fd: int,
    patience_s: float,
    alarm_at: float,
    /,
) -> None:
    """Has the thread answer heartbeats. See `Rest` in channel.h."""

def wake(channel: Queue, /) -> tuple[int, float]:
    """Ends the rest. Returns its count of heartbeats, and the time for which its alarm is set."""

def due(channel: Queue, /) -> float:
    """When Python should wake from its rest, by `perf_counter`. It takes no lock."""

def prepare(queues: tuple[Queue, ...], segments: list[Segment], /) -> Step:
    """Holds segments for these channels, whose bodies have yet to be filled."""

def launch(step: Step, /) -> bool:
    """Sends them, if Python rests on the first channel and has not withdrawn them. It takes no lock."""

def withdraw(step: Step, /) -> bool:
    """Lets go of them. Returns whether they have been launched."""
