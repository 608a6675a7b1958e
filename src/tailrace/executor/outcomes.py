"""A step's result as it is published, and the outcomes of several analyses that share a pipeline.

In such a pipeline a task that raises gives a `Failure` as its value, which passes on to all that is computed
from it. The pipeline's one result then holds each analysis' own status, reason and pickled value.
"""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import numpy as np

from tailrace.executor import failures, nested, packing, program
from tailrace.executor.program import ABSENT
from tailrace.protocol.control.jobs import MAX_RESULT_BYTES, SharedOutcome

FRAME_BYTES = 1 << 20
"""Room in a shared result for the statuses and the reasons."""


@dataclass(frozen=True)
class Failure(nested.Leaf):
    reason: str


def pickled(value: Any) -> bytes:
    payload = packing.pickled(nested.apply(_plain, value), "the result")
    if len(payload) > MAX_RESULT_BYTES:
        raise ValueError(program.too_large(len(payload)))
    return payload


def _plain(value: Any) -> Any:
    if not isinstance(value, np.ndarray):
        return value
    return value[()] if value.ndim == 0 else np.require(value, requirements="W")


def attempt(function: Callable[..., Any], *arguments: Any) -> Any:
    for argument in arguments:
        if type(argument) is Failure:
            return argument
    try:
        return function(*arguments)
    except (Exception, SystemExit) as error:
        return Failure(failures.explain(error))


def pickled_after(value: Any, *gates: Any) -> bytes:
    return pickled(value)


def bundle(*values: bytes | Failure | program.Absent) -> list[SharedOutcome]:
    """Returns each analysis' outcome. If the values are too large together, the largest ones fail."""
    room_bytes, fitting = MAX_RESULT_BYTES - FRAME_BYTES, list(values)
    for size_bytes, place in sorted((len(x), n) for n, x in enumerate(values) if isinstance(x, bytes)):
        room_bytes -= size_bytes
        if room_bytes < 0:
            fitting[place] = Failure(
                f"the result takes {size_bytes / 2**20:,.1f} MiB, which is too much beside those of the "
                "analyses that it shares work with: submit it in a job of its own"
            )
    return [_outcome(value) for value in fitting]


def _outcome(value: bytes | Failure | program.Absent) -> SharedOutcome:
    if value is ABSENT:
        return "warmup", "", b""
    return ("failed", value.reason, b"") if isinstance(value, Failure) else ("ok", "", value)
