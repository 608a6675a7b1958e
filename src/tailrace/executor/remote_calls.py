"""The calls of `apply(concurrent=N)`, which several workers' executors take turns at.

Such a task belongs to the coordinator's partition. Once it has its inputs, the coordinator's executor sends
them to the least busy *caller*, and goes on with other steps until the value comes back. A caller is a second
executor that runs nothing else, so a long call holds up no other step's tasks on its worker.

Calls travel as any other intermediate value does, and so are made again after a crash or in a new epoch.
"""

from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import Any


def call(most: int, function: Callable[..., Any], *arguments: Any) -> Any:
    """Marks a task that up to `most` callers may run for different steps at once."""
    return function(*arguments)


def in_order(function: Callable[..., Any], *arguments: Any) -> Any:
    """Marks the task of an `apply` that has no callers. Its function gets the steps in their order."""
    return function(*arguments)


def is_in_order(details: Sequence[Any]) -> bool:
    return any(detail is in_order for detail in details[:2])


def most_callers(details: Sequence[Any]) -> int:
    """How many callers a task with these details may have, or 0 if it is an ordinary task."""
    return next((details[place + 1] for place, detail in enumerate(details[:2]) if detail is call), 0)


@dataclass(slots=True)
class RemoteCalls:
    """One step's calls, as the coordinator's executor sees them. They are made one after another."""

    caller: int | None = None
    """The worker that is making one now."""
    waiting: list[int] = field(default_factory=list)
    """The numbers of the tasks that have their inputs, and wait for that call's end."""
    returned: dict[int, Any] = field(default_factory=dict)
    """By task: the values that have come back."""


def least_busy(callers: Sequence[int], under_way: Iterable[RemoteCalls], turn: int) -> int:
    """The caller with the fewest calls. Those that tie take turns."""
    counts, first = Counter(calls.caller for calls in under_way), turn % len(callers)
    return min([*callers[first:], *callers[:first]], key=counts.__getitem__)
