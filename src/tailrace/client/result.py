"""What an analysis gives for one step."""

from dataclasses import dataclass, field
from typing import Any

from tailrace.protocol.control.jobs import ResultStatus


@dataclass(frozen=True, slots=True)
class Result:
    step: int
    time: float | None
    """The simulation time that rank 0 gave the step. A skipped step sends nothing, so it has none."""
    status: ResultStatus
    value: Any = None
    reason: str = ""
    """Why the step was skipped, failed or lost. Or that the value's state began afresh or lacks steps."""
    run: str = ""
    """The id of the simulation's run that the step belongs to."""
    since: int | None = None
    """For the value of an analysis with state: the first step that it covers."""
    shift: dict[str, float] = field(default_factory=dict, repr=False, hash=False)
    """By axis: how far the simulation's window has moved from its declared coordinates on this step."""


def _unpickle_result(result: Result, values: list[Any]) -> None:
    """A result that was pickled by an earlier release lacks the last fields, which get their defaults."""
    Result.__init__(result, *values)


# The `dataclass` of an early Python 3.11 would overwrite a method of this name.
Result.__setstate__ = _unpickle_result  # type: ignore[attr-defined]
