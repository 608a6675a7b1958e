"""Lists of tasks, one for each task of a template: its inputs."""

from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple, TypeAlias

import numpy as np

from tailrace.protocol.arrays.integers import Integers, in_runs, starts_of

Tasks: TypeAlias = Integers
"""The numbers of some tasks of a graph, as a flat array. One task alone is an array of length 1."""


class Groups(NamedTuple):
    tasks: Tasks
    """The tasks of the first group, then those of the second, and so on."""
    sizes: Integers

    @staticmethod
    def of_all(tasks: Tasks) -> "Groups":
        """One group."""
        return Groups(tasks, np.array([len(tasks)]))

    @staticmethod
    def by_number(tasks: Tasks, numbers: Integers) -> "Groups":
        """Puts each task into the group with its number."""
        return Groups(tasks[numbers.argsort(kind="stable")], np.bincount(numbers))

    @staticmethod
    def end_to_end(several: Iterable["Groups"]) -> "Groups":
        return Groups(*map(np.concatenate, zip(*several, strict=True)))

    @property
    def owners(self) -> Integers:
        """For each of the tasks, the number of its group."""
        return self.spread(np.arange(len(self.sizes)))

    @property
    def are_single(self) -> bool:
        """Whether each group has one task."""
        return len(self.tasks) == len(self.sizes) == np.count_nonzero(self.sizes)

    def spread(self, values: Integers) -> Integers:
        """Takes a value for each group, and returns one for each of the tasks. That may be a view."""
        if not len(self.tasks) or self.are_single:
            return values[: len(self.tasks)]
        return values.repeat(self.sizes)

    @property
    def firsts(self) -> Tasks:
        return self.tasks[starts_of(self.sizes)]

    def take(self, rows: Integers) -> "Groups":
        sizes = self.sizes[rows]
        return Groups(self.tasks[in_runs(starts_of(self.sizes)[rows], sizes)], sizes)

    def split(self, runs: Iterable[slice]) -> Iterator["Groups"]:
        """Divides the groups into runs, which must lie end to end."""
        stop = 0
        for sizes in map(self.sizes.__getitem__, runs):
            start, stop = stop, stop + sizes.sum()
            yield Groups(self.tasks[start:stop], sizes)

    def reduce(self, ufunc: np.ufunc, values: Integers, initial: int = 0) -> Integers:
        """Reduces the values, one for each of the tasks, within each group."""
        totals = np.full(len(self.sizes), initial, values.dtype)
        if self.are_single:
            ufunc(totals, values, out=totals)
        else:
            ufunc.at(totals, self.owners, values)
        return totals


Inputs: TypeAlias = Sequence[Tasks | Groups]
"""The arguments of a template in their order. Each gives every task one input, or a group of them.

An argument of length 1 gives all tasks the same.
"""


def length_of(argument: Tasks | Groups) -> int:
    return len(argument.sizes if isinstance(argument, Groups) else argument)


def side_by_side(inputs: Inputs, count: int) -> Groups:
    """Joins the arguments into one group for each of `count` tasks."""
    if len(inputs) == 1 and isinstance(only := inputs[0], Groups):
        return only
    if not any(isinstance(argument, Groups) for argument in inputs):
        table = np.empty((count, len(inputs)), int)
        for place, argument in enumerate(inputs):
            table[:, place] = argument
        return Groups(table.ravel(), np.full(count, len(inputs)))
    sizes = np.asarray(sum(argument.sizes if isinstance(argument, Groups) else 1 for argument in inputs))
    tasks, places = np.empty(sizes.sum(), int), starts_of(sizes)
    for argument in inputs:
        if isinstance(argument, Groups):
            tasks[in_runs(places, argument.sizes)] = argument.tasks
            places += argument.sizes
        else:
            tasks[places] = argument
            places += 1
    return Groups(tasks, sizes)
