from typing import TypeAlias

class Handle:
    """The thread ends once nothing refers to this."""

Audience: TypeAlias = tuple[bytes, list[tuple[str, str]]]
"""A datagram, and the numeric hosts and ports that it goes to."""

def start(
    pulsed: Audience, excused: Audience, interval_s: float, excuse_s: float, hung_s: float, /
) -> Handle:
    """It speaks for the caller's thread. An excuse stands for `excuse_s`. A turn gets them for `hung_s`."""

def note_tick(handle: Handle, tick_s: float, /) -> None: ...
