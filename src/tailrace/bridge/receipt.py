"""What `put` returns."""

import threading
from collections.abc import Callable
from typing import Literal, TypeAlias

PutStatus: TypeAlias = Literal["accepted", "skipped", "pending"]


class Receipt:
    """One step on one rank. A pending status turns into the step's verdict in the background."""

    __slots__ = ("_settled", "hurry", "nbytes", "status", "step")

    def __init__(self, step: int, status: PutStatus, nbytes: int = 0) -> None:
        self.step = step
        self.status = status
        self.nbytes = nbytes
        """The contracted bytes, counted once. 0 once the step is known to be skipped."""
        self.hurry: Callable[[int], None] | None = None
        """Asks for the quickest way to the step's verdict, which costs a second transfer."""
        self._settled = threading.Lock()  # Held while pending: far cheaper than an Event.
        if status == "pending":
            self._settled.acquire()

    def wait(self, timeout: float | None = None) -> PutStatus:
        """The verdict, or "pending" if none came within `timeout` seconds."""
        if self.status == "pending" and self.hurry and timeout != 0:
            self.hurry(self.step)
        if self.status == "pending" and self._settled.acquire(
            timeout=-1 if timeout is None else max(0, timeout)
        ):
            self._settled.release()
        return self.status

    def settle(self, status: PutStatus) -> None:
        if status == "skipped":
            self.nbytes = 0
        self.status, self.hurry = status, None
        self._settled.release()

    def reopen(self) -> None:
        """Makes `wait` wait again, after the receipt was settled as pending."""
        self._settled.acquire()

    def __repr__(self) -> str:
        return f"Receipt(step={self.step}, status={self.status!r}, nbytes={self.nbytes})"
