"""How much memory a scan's state takes, and how much of it each step replaces."""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from tailrace.executor.program import APPLY, CALL, RECALL, SAVE, evaluate
from tailrace.graph.ir.tasks import Task


@dataclass(frozen=True)
class _Turnover:
    function: Callable[..., Any]
    renewed: float
    held: float

    def __call__(self, *args: Any) -> Any:
        return self.function(*args)


def with_turnover(function: Callable[..., Any], *, renewed: float, held: float = 1.0) -> Callable[..., Any]:
    """Marks a function for `map_chunks` that gives read-only chunks of a scan's state, and seldom new ones.

    `renewed` is the share of the chunks that are new on a step, and `held` the share that take any memory.
    Workers reserve memory by these shares, so the chunks must take turns evenly.
    """
    if not 0 <= renewed <= held <= 1:
        raise ValueError(f"the shares must be 0 <= renewed <= held <= 1, not {renewed} and {held}")
    return _Turnover(function, renewed, held)


def state_sizes(tasks: list[Task]) -> tuple[dict[int, int], dict[int, int]]:
    """`AnalysisSpec.state_bytes` and `renewed_bytes`."""
    saves = [task for task in tasks if task.kind == SAVE]
    marks = {
        slot: mark
        for task in saves
        for (slot, _), update in zip(task.details, task.inputs, strict=False)
        if (mark := _mark(update))
    }
    held = Counter({task.partition: 0 for task in saves if task.partition is not None})
    renewed = held.copy()
    for task in tasks:
        if task.kind == RECALL and task.partition is not None:
            mark, nbytes = marks.get(task.details[0]), task.nbytes or 0
            held[task.partition] += round(nbytes * mark.held) if mark else nbytes
            renewed[task.partition] += round(nbytes * mark.renewed) if mark else nbytes
    return dict(held), dict(renewed) if marks else {}


def _mark(update: Task) -> _Turnover | None:
    """Returns an update's `with_turnover` mark, if it has one and runs without copying its arguments."""
    match update.details:
        case (run, (kind, _Turnover() as mark, *_)) if (update.kind, run, kind) == (CALL, evaluate, APPLY):
            return mark
    return None
