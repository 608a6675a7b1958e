"""What `put` returns."""

import threading
from math import isnan
from typing import Literal, Protocol, TypeAlias

PutStatus: TypeAlias = Literal["accepted", "skipped", "pending"]
FOREVER_S = 1e9
"""A longer timeout sets no limit. A lock cannot wait for much longer."""


def limit_s(timeout: float | None) -> float | None:
    """A caller's timeout as a lock takes it: not negative, and None if it sets no limit."""
    if timeout is not None and isnan(timeout):
        raise ValueError("a timeout must be a number of seconds, not NaN")
    return None if timeout is None or timeout >= FOREVER_S else max(0.0, float(timeout))


class VerdictSource(Protocol):
    """What a pending receipt may ask of its rank. Neither call waits."""

    def hurry(self, step: int) -> None:
        """Asks for the quickest way to the step's verdict, which costs a second transfer."""

    def poll(self) -> None:
        """Asks for the verdicts that the worker holds back during a standing vote."""


class Receipt:
    """One step on one rank. A pending status turns into the step's verdict in the background."""

    __slots__ = ("_settled", "_was_read", "distinct_bytes", "nbytes", "source", "step", "verdict")

    def __init__(self, step: int, status: PutStatus, nbytes: int = 0, distinct_bytes: int = 0) -> None:
        self.step = step
        self.verdict = status
        """The status, for the bridge's own use."""
        self.nbytes = nbytes
        """The bytes of elements and summaries that the step sends. 0 once it is known to be skipped."""
        self.distinct_bytes = distinct_bytes
        """The same without the second copies that some pipelines get, so just what the contracts ask for."""
        self.source: VerdictSource | None = None
        self._was_read = False
        self._settled = threading.Lock()  # Held while pending: far cheaper than an Event.
        if status == "pending":
            self._settled.acquire()

    @property
    def status(self) -> PutStatus:
        """A simulation that reads a pending one again is waiting for it to change."""
        if self._was_read and (source := self.source) and self.verdict == "pending":
            source.poll()
        self._was_read = True
        return self.verdict

    def wait(self, timeout: float | None = None) -> PutStatus:
        """The verdict, or "pending" if none came within `timeout` seconds."""
        timeout = limit_s(timeout)
        if self.verdict == "pending" and (source := self.source):
            if timeout == 0:
                source.poll()
            else:
                source.hurry(self.step)
        if self.verdict == "pending" and self._settled.acquire(timeout=-1 if timeout is None else timeout):
            self._settled.release()
        return self.verdict

    def settle(self, status: PutStatus) -> None:
        if status == "skipped":
            self.nbytes = self.distinct_bytes = 0
        self.verdict, self.source = status, None
        self._settled.release()

    def reopen(self) -> None:
        """Makes `wait` wait again, after the receipt was settled as pending."""
        self._settled.acquire()

    def __repr__(self) -> str:
        return f"Receipt(step={self.step}, status={self.verdict!r}, nbytes={self.nbytes})"
