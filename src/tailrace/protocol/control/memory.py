"""How a worker's memory limit is divided. The scheduler plans by it, and the worker enforces it."""

import re
from collections.abc import Iterable, Sequence
from typing import NamedTuple

BASE_BYTES = 100 << 20
"""The interpreters and libraries of the store and of the process that executors are forked from."""
STAND_IN_BYTES = 32 << 20
"""What an idle stand-in scheduler adds. Any worker may have to keep one."""
HELPER_BYTES = 40 << 20
"""What a process takes that compiles a small job, or its kernels. It may run beside a full store."""
EXECUTOR_BASE_BYTES = 6 << 20
"""What an executor copies of that process before it has run anything."""
EXECUTOR_COPIED_BYTES = 4 << 20
"""What it copies once it works. No cheap counter shows that, so it is counted beside the executors' share."""
DATA_SHARE = 0.92
TASK_SHARE = 0.3
"""The most that data and the executors may each take. Together they have what the results leave."""
RESULT_SHARE = 0.05
MARGIN_SHARE = 0.15
AMPLE_MARGIN_BYTES = 1_500_000_000
"""Data leaves the executors the smaller of these two, for the temporary values that no plan knows.

Such values grow with the ranks' blocks and not with the limit, so a large worker needs a smaller share.
"""
CHECKPOINT_SHARE = 1 / 3
"""The largest share of the room for data that one job may take to keep all of its checkpoints."""
PARTICLE_SHARE = 1 / 3
"""The share of the room for data that is set aside for the highest priority that reads particles."""
LEAST_MEMORY_BYTES = 10**6
_SIZE = re.compile(r"(\d+\.?\d*(?:e\d{1,2})?|\.\d+) *(?:([kmgt])(b|ib|i|)|b|)")


class Shares(NamedTuple):
    data_bytes: int
    """Pieces and carried state."""
    task_bytes: int
    """All executors together."""
    result_bytes: int
    common_bytes: int
    """Data and executors together, which is less than the sum of their shares."""


def parse_limit(text: str) -> int:
    """4GB is decimal and 4GiB binary. A bare 4G is binary too, as it is for Slurm."""
    match = _SIZE.fullmatch(text.strip().lower())
    if match is None:
        raise ValueError(f"{text!r} is not a size; write one like 4GB or 512MiB")
    number, prefix, suffix = match.groups()
    power = "kmgt".index(prefix) + 1 if prefix else 0
    size_bytes = int(float(number) * (1000 if suffix == "b" else 1024) ** power)
    if size_bytes < LEAST_MEMORY_BYTES:
        raise ValueError(f"{text!r} is only {size_bytes} bytes; write a size like 4GB or 512MiB")
    return size_bytes


def divide(limit_bytes: int | None) -> Shares:
    usable_bytes = max(0, (limit_bytes or 0) - BASE_BYTES)
    data_bytes, task_bytes, result_bytes, common_bytes = (
        int(share * usable_bytes) for share in (DATA_SHARE, TASK_SHARE, RESULT_SHARE, 1 - RESULT_SHARE)
    )
    margin_bytes = min(int(MARGIN_SHARE * usable_bytes), AMPLE_MARGIN_BYTES)
    return Shares(min(data_bytes, common_bytes - margin_bytes), task_bytes, result_bytes, common_bytes)


def particle_room(limit_bytes: int | None, priorities_above: int = 0) -> int:
    """The most that a worker has for one priority's particles, with second copies. See `particle_rooms`."""
    return int(PARTICLE_SHARE * divide(limit_bytes).data_bytes) >> priorities_above


def may_compile(limits: Sequence[int]) -> list[bool]:
    """For each worker's limit: whether it is large enough beside the others to be given recipes."""
    most_bytes = max(limits)
    return [2 * limit >= most_bytes for limit in limits]


def checkpoint_room(limits: Iterable[int]) -> int:
    """What workers with these limits have together for one job's checkpoint states."""
    return int(CHECKPOINT_SHARE * sum(divide(limit).data_bytes for limit in limits))


def limit_for(
    data_bytes: float,
    task_bytes: float,
    result_bytes: float = 0,
    overhead_bytes: float = 0,
    *,
    keeps_task_share: bool = False,
) -> float:
    """The least memory limit that has room for all of these. Results beyond their share count as data."""

    def usable_for(stored_bytes: float, result_share: float) -> float:
        """The inverse of `divide`, if this share is kept for results and the rest of theirs holds data."""
        common_share = 1 - result_share
        return max(
            stored_bytes / (DATA_SHARE + (RESULT_SHARE - result_share)),
            min(
                stored_bytes / (common_share - MARGIN_SHARE),
                (stored_bytes + AMPLE_MARGIN_BYTES) / common_share,
            ),
            (stored_bytes + overhead_bytes + task_bytes) / common_share,
            stored_bytes / (common_share - TASK_SHARE) * keeps_task_share,
        )

    return BASE_BYTES + max(
        task_bytes / TASK_SHARE,
        usable_for(data_bytes, RESULT_SHARE),
        usable_for(data_bytes + result_bytes, 0),
    )
