"""The `timeout` of one call, which also bounds each wait for a silent peer on that call's behalf.

It is kept in a context variable, which `loops.call` passes on to the background loop. Only a wait that has
come to nothing raises, so a peer that answers is heard even with a timeout of 0.
"""

import math
import time
from contextlib import AbstractContextManager
from contextvars import ContextVar

from tailrace.protocol.scopes import setting

_deadline = ContextVar("deadline", default=(math.inf, math.inf))
"""The monotonic time at which the call is late, and its timeout."""


def within(timeout_s: float | None) -> AbstractContextManager[object]:
    deadline = (math.inf, math.inf) if timeout_s is None else (time.monotonic() + timeout_s, timeout_s)
    return setting(_deadline, min(deadline, _deadline.get()))


def left_s() -> float:
    return _deadline.get()[0] - time.monotonic()


def raise_if_late(waiting_for: str) -> None:
    if left_s() <= 0:
        raise TimeoutError(f"still waiting for {waiting_for} after {_deadline.get()[1]:g} s")
