"""The background thread leaves the GIL to a `put` that is about to overrun its bound.

Python takes the GIL from a thread only if that has held it for a whole switch interval. One that serves many
bridges lets go of it at each system call, and has it back before a waiting thread has woken. So a `put` that
has once lost the GIL would wait until the background thread has nothing left to do.
"""

from math import inf
from time import perf_counter, sleep

HANDOVER_S = 0.001
"""Long enough for a thread to wake and take the GIL."""

late_from: dict[object, float] = {}
"""For each of this process' bridges that is in `put`: the time by which that should have returned."""


def give_way() -> None:
    """The background thread calls this between its pieces of work, while it holds no lock."""
    if late_from and perf_counter() > min(late_from.copy().values(), default=inf):
        sleep(HANDOVER_S)
