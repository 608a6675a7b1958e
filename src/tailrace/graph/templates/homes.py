"""The partitions that tasks run at."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from tailrace.graph.templates.groups import Groups, Tasks
from tailrace.graph.templates.template import Template
from tailrace.protocol.arrays.integers import Integers, number_rows, starts_of
from tailrace.protocol.control.jobs import COORDINATOR

ANYWHERE = -2
"""The partition of a task with no inputs that every worker can run for itself: a time or a constant."""
NOWHERE = -3
"""The home of a task which nothing draws to a partition yet."""
NEAR_TIE = 0.75
"""Partitions that pull with this share of the strongest pull take turns at the tasks that join chunks."""
LEAST_PULL = 1e-9


class Homes:
    """Each array has an entry for every task of a graph, and spare room after those."""

    def __init__(self) -> None:
        self.kinds = np.zeros(0, np.int8)
        self.partitions = np.zeros(0, int)
        self.nbytes = np.zeros(0, int)
        """The estimated size of a task's value, or 0 if it is unknown."""
        self.is_pinned = np.zeros(0, bool)
        self._pulls: NDArray[Any] = np.zeros(0)
        """How strongly a task's value draws the tasks that use it to its partition.

        It is the size of the simulation's data behind the value, but no more than the value's own size, and
        it thins out where several partitions' values merge. So a piece outweighs a global mean of any size.
        """

    def add(self, template: Template, nbytes: Integers | int, partitions: Integers | int) -> None:
        rows = template.rows
        if rows.stop > len(self.kinds):
            for name, filled in vars(self).items():
                vars(self)[name] = np.zeros(4 * rows.stop, filled.dtype)
                vars(self)[name][: rows.start] = filled[: rows.start]
        self.kinds[rows], self.nbytes[rows], self.partitions[rows] = template.kind, nbytes, partitions
        if len(pinned := (self.partitions[rows] != NOWHERE).nonzero()[0] + rows.start):
            self.pin(pinned, self.partitions[pinned])
        if len(pinned) < rows.stop - rows.start:
            self.follow_inputs(template)

    def pin(self, tasks: Tasks, partitions: Integers | int) -> None:
        self.partitions[tasks], self.is_pinned[tasks] = partitions, True
        self._pulls[tasks] = np.where(
            partitions == COORDINATOR, LEAST_PULL, np.maximum(self.nbytes[tasks], 1)
        )

    def where_pinned(self, tasks: Tasks) -> Integers:
        """The partitions of those tasks that are pinned, and NOWHERE for the others."""
        return np.where(self.is_pinned[tasks], self.partitions[tasks], NOWHERE)

    def follow_moved(self, templates: Sequence[Template], has_moved: Integers) -> None:
        """Lets the tasks that depend on those of the mask follow them, and adds them to it."""
        for template in templates:
            if has_moved[template.inputs.tasks].any():
                rows = template.rows
                partitions, pulls = self.partitions[rows].copy(), self._pulls[rows].copy()
                self.follow_inputs(template)
                has_moved[rows] |= (self.partitions[rows] != partitions) | (self._pulls[rows] != pulls)

    def follow_inputs(self, template: Template) -> None:
        """Moves each task that is not pinned to the partition whose inputs pull it most."""
        inputs, users = template.inputs.tasks, template.inputs.spread(template.tasks)
        counts = (self.partitions[inputs] >= COORDINATOR) & ~self.is_pinned[users]
        if not counts.all():
            inputs, users = inputs[rows := counts.nonzero()[0]], users[rows]
        partitions, pulls, shares = self.partitions[inputs], self._pulls[inputs], 1.0
        if (users[1:] == users[:-1]).any():
            firsts, numbers = number_rows([users, partitions - COORDINATOR], len(users))
            users, partitions, pulls = users[firsts], partitions[firsts], np.bincount(numbers, pulls)
            rows = users - template.rows.start
            chosen = self._choose(template, rows, pulls)
            shares = pulls[chosen] / np.bincount(rows, pulls)[rows[chosen]]
            users, partitions, pulls = users[chosen], partitions[chosen], pulls[chosen]
        nbytes = self.nbytes[users]
        pulls = np.where(nbytes, np.minimum(pulls, nbytes), pulls)
        self.partitions[users], self._pulls[users] = partitions, np.maximum(pulls * shares, LEAST_PULL)

    def _choose(self, template: Template, rows: Integers, pulls: Integers) -> Integers:
        """Picks one of each task's candidates. Those are given by the task's row and their pull on it."""
        candidates = Groups(np.arange(len(rows)), np.bincount(rows, minlength=len(template.inputs.sizes)))
        joins = self.joins(template)
        enough = candidates.reduce(np.maximum, pulls) * np.where(joins, NEAR_TIE, 1)
        equals = (pulls >= enough[rows]).nonzero()[0]
        counts = np.bincount(rows[equals], minlength=len(joins))
        places = starts_of(counts) + template.turns * joins % np.maximum(counts, 1)
        chosen: Integers = equals[places[counts > 0]]
        return chosen

    def joins(self, template: Template) -> Integers:
        """For each task, whether its value is larger than any input, as when chunks are joined."""
        inputs = template.inputs
        is_larger: Integers = self.nbytes[template.rows] > inputs.reduce(
            np.maximum, self.nbytes[inputs.tasks]
        )
        return is_larger
