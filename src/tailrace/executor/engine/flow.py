"""The tables by which native code takes one step's values from task to task.

Each value has a *slot*. Those of a runner's own tasks come first, and then those that other workers send.
Once a task lacks nothing, its *rule* says what becomes of it:

| None | It is ready for a turn in Python. |
| An array | Its value is a copy of that. |
| True | Its value is its one input, if that is contiguous. |
| A `PassRule` | It waits for a scan, if its inputs fit. |
"""

from collections.abc import Callable, Hashable, Sequence
from itertools import accumulate, chain
from typing import Any, Generic, NamedTuple, TypeVar

import numpy as np
from numpy.lib.array_utils import byte_bounds
from numpy.typing import NDArray

from tailrace.executor.copies.tables import address_of
from tailrace.protocol.state_machine import Payload

Task = TypeVar("Task")


class PassRule(NamedTuple):
    layouts: bytes
    key: Hashable
    """Passes with the same key have the same single numbers in one step."""
    numbers: Callable[[list[Any]], list[Any] | None]
    """It takes the inputs. None sends the task to its turn."""
    partition: int
    binding: Any


class ViewRule(NamedTuple):
    """How to make a task's view of the next piece that has the same parts."""

    slot: int
    dtype: np.dtype[Any]
    place: bytes

    @staticmethod
    def of(slot: int, view: NDArray[Any], payloads: list[Payload], order: str = "") -> "ViewRule":
        """With an `order`, which is "C" or "F", the task gets a copy."""
        start, end = byte_bounds(view)
        origins = [*map(address_of, payloads)]
        tile = next(n for n, origin in enumerate(origins) if origin <= start < origin + len(payloads[n]))
        head = tile, view.ctypes.data - origins[tile], end - origins[tile], " CF".index(order or " ") - 1
        return ViewRule(slot, view.dtype, np.array([*head, view.ndim, *view.shape, *view.strides]).tobytes())


class Tables(NamedTuple):
    """Those of one step, in the order of `Flow` in `flow.c`."""

    links: bytes
    counts: bytearray
    """How many tasks are unfinished, how many things each slot lacks, and how often each is still read."""
    tasks: list[Any]
    rules: list[Any]
    values: list[Any]
    ready: list[Any]
    waiting: dict[int, Any]
    numbers: dict[Hashable, Any]


class Wiring(Generic[Task]):
    """What all steps share."""

    def __init__(self, tasks: list[Task], inputs: Sequence[Sequence[int]], arrivals: Sequence[int]) -> None:
        """For each task, `inputs` has slots, and `arrivals` says whether it also waits for an arrival."""
        self.tasks, self.rules = tasks, list[Any]([None] * len(tasks))
        self._slots = max(len(tasks), 1 + max(chain(*inputs), default=0))
        self.users: list[list[int]] = [[] for _ in range(self._slots)]
        for user, own in enumerate(inputs):
            for slot in own:
                self.users[slot].append(user)
        others = self._slots - len(tasks)
        lists = [*chain(*zip([*inputs, *[()] * others], self.users, strict=True))]
        starts = accumulate(map(len, lists), initial=len(lists) + 1)
        self._links = np.array([*starts, *chain(*lists)], np.int32).tobytes()
        missing = [len(own) + waits for own, waits in zip(inputs, arrivals, strict=True)]
        self._counts = np.array(
            [len(tasks), *missing, *[0] * others, *map(len, self.users)], np.int32
        ).tobytes()

    def tables(self) -> Tables:
        return Tables(
            self._links, bytearray(self._counts), self.tasks, self.rules, [None] * self._slots, [], {}, {}
        )
