"""What `put` returns."""

import threading
from collections.abc import Callable
from math import isnan
from typing import Literal, TypeAlias

PutStatus: TypeAlias = Literal["accepted", "skipped", "pending"]
FOREVER_S = 1e9
"""A longer timeout sets no limit. A lock cannot wait for much longer."""


def limit_s(timeout: float | None) -> float | None:
    """A caller's timeout as a lock takes it: not negative, and None if it sets no limit."""
    if timeout is not None and isnan(timeout):
        raise ValueError("a timeout must be a number of seconds, not NaN")
    return None if timeout is None or timeout >= FOREVER_S else max(0.0, float(timeout))


class Receipt:
    """One step on one rank. A pending status turns into the step's verdict in the background."""

    __slots__ = ("_settled", "distinct_bytes", "hurry", "nbytes", "status", "step")

    def __init__(self, step: int, status: PutStatus, nbytes: int = 0, distinct_bytes: int = 0) -> None:
        self.step = step
        self.status = status
        self.nbytes = nbytes
        """The bytes of elements and summaries that the step sends. 0 once it is known to be skipped."""
        self.distinct_bytes = distinct_bytes
        """The same without the second copies that some pipelines get, so just what the contracts ask for."""
        self.hurry: Callable[[int], None] | None = None
        """Asks for the quickest way to the step's verdict, which costs a second transfer."""
        self._settled = threading.Lock()  # Held while pending: far cheaper than an Event.
        if status == "pending":
            self._settled.acquire()

    def wait(self, timeout: float | None = None) -> PutStatus:
        """The verdict, or "pending" if none came within `timeout` seconds."""
        timeout = limit_s(timeout)
        if self.status == "pending" and self.hurry and timeout != 0:
            self.hurry(self.step)
        if self.status == "pending" and self._settled.acquire(timeout=-1 if timeout is None else timeout):
            self._settled.release()
        return self.status

    def settle(self, status: PutStatus) -> None:
        if status == "skipped":
            self.nbytes = self.distinct_bytes = 0
        self.status, self.hurry = status, None
        self._settled.release()

    def reopen(self) -> None:
        """Makes `wait` wait again, after the receipt was settled as pending."""
        self._settled.acquire()

    def __repr__(self) -> str:
        return f"Receipt(step={self.step}, status={self.status!r}, nbytes={self.nbytes})"
