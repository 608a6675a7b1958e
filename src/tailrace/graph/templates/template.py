"""A template: many tasks of one kind, described together."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import numpy as np

from tailrace.executor.program import CALL
from tailrace.graph.templates.groups import Groups, Tasks
from tailrace.protocol.arrays.integers import Integers


@dataclass(eq=False, slots=True)
class Template:
    """Tasks with consecutive numbers, none of which is an input of another."""

    kind: int
    details: Any
    """As `executor.templates` describes them."""
    inputs: Groups
    rows: slice
    turns: Integers | int
    """They choose among partitions that pull about equally, so that an all-to-all does not pile up at one."""
    workspace_bytes: Integers | None = None
    """What each task allocates while it runs. By default that is a copy of its value or its largest input."""

    @property
    def tasks(self) -> Tasks:
        return np.arange(self.rows.start, self.rows.stop)

    def calls(self, function: Callable[..., Any]) -> bool:
        return self.kind == CALL and self.details[0] is function
