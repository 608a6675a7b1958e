from collections.abc import Sized

from tailrace.bridge.receipt import Receipt

class Shortcut:
    steps: tuple[tuple[object, ...], ...]
    """What is `Ready` for the first steps of a rest. The background thread sets it."""
    is_open: bool
    """Whether the simulation has done nothing since its last put that the next must allow for."""
    began_at: float
    """When the latest put that took the shortcut began, by `perf_counter`."""
    worst_stall_s: float
    latest_time: float
    """On the first rank: the last finite time that a put was given. A time behind it is left to Python."""

    def __new__(cls, handoff: object, postponed: Sized, /) -> Shortcut: ...
    def put(self, arrays: object, time: object, wait: object, step: object, /) -> Receipt | None:
        """Makes the whole put, or does nothing and returns None."""

hosts: dict[int, tuple[object, ...]]
"""By the handle of a bridge in C or Fortran: its latest `HostPut`, if the next may repeat it."""

def in_front_of(put: int, /) -> int:
    """Returns the address of a `tailrace_put` that tries the shortcut, and else calls the one at `put`."""
