"""What a worker's executors cost, as a table. A status may have a row for each of a hundred thousand."""

from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray


class ExecutorStats(NamedTuple):
    """What one pipeline costs one worker. The first three are means over its latest steps."""

    step_s: float = 0.0
    """The time that the executor spends on a step, without its waits for inputs."""
    cpu_s: float = 0.0
    core_wait_s: float = 0.0
    last_step_s: float = 0.0
    unfinished_s: float = 0.0
    """How long the step that it is working on has taken so far."""
    memory_bytes: int = 0
    step_bytes: int = 0
    ranks: int = 0
    """How many of the worker's ranks the pipeline reads."""


_TYPES = {float: "<f4", int: "<i8"}
ROW = np.dtype(
    [("pipeline", "<i8"), *((name, _TYPES[kind]) for name, kind in ExecutorStats.__annotations__.items())]
)


def pack(by_pipeline: Mapping[int, ExecutorStats]) -> bytes:
    return np.array([(pipeline, *stats) for pipeline, stats in by_pipeline.items()], ROW).tobytes()


def unpack(packed: bytes) -> dict[int, ExecutorStats]:
    rows = np.frombuffer(packed, ROW)
    return dict(zip(rows["pipeline"].tolist(), listed(rows), strict=True))


def listed(rows: NDArray[Any]) -> list[ExecutorStats]:
    return [ExecutorStats._make(row[1:]) for row in rows.tolist()]
