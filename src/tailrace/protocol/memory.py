"""How a worker's memory limit is divided. The scheduler plans by it, and the worker enforces it."""

from typing import NamedTuple

BASE_BYTES = 100 << 20
"""The interpreters and libraries of the store and of the process that executors are forked from."""
EXECUTOR_BASE_BYTES = 6 << 20
"""What an executor copies of that process before it has run anything."""
DATA_SHARE = 0.65
TASK_SHARE = 0.3
RESULT_SHARE = 0.05


class Shares(NamedTuple):
    data_bytes: int
    """Pieces and carried state."""
    task_bytes: int
    """All executors together."""
    result_bytes: int


def divide(limit_bytes: int | None) -> Shares:
    usable_bytes = max(0, (limit_bytes or 0) - BASE_BYTES)
    return Shares(*(int(share * usable_bytes) for share in (DATA_SHARE, TASK_SHARE, RESULT_SHARE)))
