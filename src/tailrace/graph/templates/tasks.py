"""The tasks of one step, as templates.

A template stands for all the tasks that do the same thing to different blocks. So the number of templates
follows what the analyst wrote, and not the number of ranks. A task is no Python object, but a number: its
row in the graph's arrays.
"""

import gc
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from functools import cached_property
from typing import Any, Literal, TypeAlias

import numpy as np

from tailrace.executor.kernels import elementwise
from tailrace.executor.program import CALL, LITERAL, RECALL, STEPS
from tailrace.executor.templates import Varying
from tailrace.graph.templates.by_region import TasksByRegion
from tailrace.graph.templates.draws import Draws
from tailrace.graph.templates.groups import Groups, Inputs, Tasks, length_of, side_by_side
from tailrace.graph.templates.homes import ANYWHERE, NOWHERE, Homes
from tailrace.graph.templates.regions import Regions
from tailrace.graph.templates.template import Template
from tailrace.protocol.arrays.integers import Integers, in_runs, number_rows
from tailrace.protocol.control.jobs import COORDINATOR

FAN_IN = 16
"""The most partial results that one task of a reduction's tree merges."""
SMALL_BYTES = 1 << 20
"""State in one chunk lives at the coordinator up to this size."""
Initials: TypeAlias = tuple[Any, Inputs]
"""The formula of some slots' first values, as details of a template, and that formula's inputs."""


@contextmanager
def without_collecting() -> Iterator[None]:
    """Turns the garbage collector off, which would walk a growing graph again and again and free nothing."""
    enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if enabled:
            gc.enable()


@dataclass(eq=False)
class Slots:
    """Chunks of carried state, one for each of some regions of a field.

    A slot is left as it was on a step where one of its gates is ABSENT.
    """

    kind: Literal["value", "lag", "window"]
    """Whether they hold a scan's state, or the field's earlier values."""
    field: Any
    regions: Regions
    numbers: Integers
    recalls: Tasks
    """The tasks that give their values before the step."""
    gates: Sequence[Tasks]
    find_updates: Callable[[], Tasks]
    lengths: Integers
    """For a lag or a window: how many steps each holds."""

    @cached_property
    def updates(self) -> Tasks:
        """The tasks that give their values after the step. Making those can add further slots."""
        return self.find_updates()


class Graph:
    """Templates in an order where each comes after its inputs."""

    def __init__(self, stride: int, read_bytes: float) -> None:
        self.stride = stride
        """The difference between the numbers of the analysis' neighbouring steps."""
        self.read_bytes = read_bytes
        """About how much of the simulation's data it reads on each step."""
        self.leased_lag = 1
        """Values up to this lag are computed again from leased pieces, whatever their size."""
        self.is_resumable = False
        """Whether small earlier values are always carried as state, so that they can go with a checkpoint."""
        self.is_saved = False
        """Whether those values may be saved in files, and so must keep the form of earlier releases."""
        self.scanned_lags: dict[Hashable, float] = {}
        """By `Field.identity`: up to which lag scans take a field in, if any of them looks back in time.

        Those steps are carried whatever their size, since a scan must not miss one at a restart.
        """
        self.pacer: Any = None
        """The gate of a hopping window that feeds a scan, with which the other windows fall in step."""
        self.templates: list[Template] = []
        self.homes = Homes()
        self.slots: list[Slots] = []
        self.probes: dict[int, int] = {}
        """For each recall that only finds out whether a slot has a value: that slot's own recall."""
        self.draws = Draws()
        self.uncopied: list[int] = []
        """The calls of an analyst's functions that are marked `without_copies`."""
        self.known: dict[Hashable, Tasks] = {}
        """Single tasks that several fields share."""
        self.traced: dict[Hashable, dict[Hashable, int]] = defaultdict(dict)
        """For each trace and lag: the tasks by Dask's keys."""
        self.substitutes: dict[Any, Any] = {}
        """For a field: another with the same values, which is computed in its place."""
        self.narrowed: dict[str, str] = {}
        """For a simulation array: the narrower type in which its pieces are read."""
        self.index_lists: dict[str, bytes] = {}
        """By digest: the lists that pieces are read by."""
        self.sum_programs: dict[str, bytes] = {}
        self.unsummed: dict[str, dict[str, None]] = defaultdict(dict)
        """These two are as in `AnalysisSpec`."""
        self.calls: dict[Hashable, Callable[..., Tasks]] = {}
        """What makes each expression's tasks."""
        self._made: dict[Hashable, TasksByRegion] = defaultdict(TasksByRegion)

    @property
    def replayed_lag(self) -> int:
        """Up to this lag even small values are computed again. None is if a scan might need it as state."""
        return 0 if self.scanned_lags else self.leased_lag

    def __len__(self) -> int:
        """The number of tasks."""
        return self.templates[-1].rows.stop if self.templates else 0

    def add(
        self,
        kind: int,
        details: Any,
        inputs: Inputs = (),
        nbytes: Integers | int = 0,
        partitions: Integers | int = NOWHERE,
        turns: Integers | int = 0,
        workspace_bytes: Integers | None = None,
    ) -> Tasks:
        """Adds a template, with one task for each entry of its longest argument.

        `nbytes` are the sizes of the tasks' values, or 0 where they are unknown. A task that is given no
        partition goes where its inputs are.
        """
        count = max(np.size(nbytes), np.size(partitions), *map(length_of, inputs))
        rows = slice(len(self), len(self) + count)
        template = Template(kind, details, side_by_side(inputs, count), rows, turns, workspace_bytes)
        self.templates.append(template)
        self.homes.add(template, nbytes, partitions)
        return template.tasks

    def template_of(self, task: int) -> Template:
        return self.templates[bisect_right(self.templates, task, key=lambda template: template.rows.stop)]

    def once(self, key: Hashable, regions: Regions, make: Callable[[Regions], Tasks]) -> Tasks:
        """A task for each region. `make` is asked only for those that have none under this key yet."""
        made, (regions, positions) = self._made[key], regions.distinct()
        tasks = made.find(regions)
        if len(missing := (tasks < 0).nonzero()[0]):
            wanted = regions if len(missing) == len(regions) else regions.take(missing)
            tasks[missing] = make(wanted)
            made.add(wanted, tasks[missing])
        return tasks[positions]

    def carry(
        self,
        kind: Literal["value", "lag", "window"],
        field: Any,
        regions: Regions,
        find_updates: Callable[[], Tasks],
        *,
        nbytes: Integers,
        initial: Initials = ((LITERAL, None), ()),
        gates: Sequence[Tasks] = (),
        length: int = 0,
    ) -> Slots:
        """Makes a slot for each region.

        Small state in one chunk lives at the coordinator. `place_state` puts the rest beside the data.
        """
        first = int(self.slots[-1].numbers[-1]) + 1 if self.slots else 0
        numbers, (formula, inputs) = first + np.arange(len(regions)), initial
        # A lone record is no part of a field, whatever its size. On a rank it would draw its users there.
        partitions = np.where(
            field.chunked | (nbytes > max(SMALL_BYTES, field.dtype.itemsize)), NOWHERE, COORDINATOR
        )
        details = (Varying.listed(numbers.tolist()), formula)
        recalls = self.add(RECALL, details, [*inputs, *gates], nbytes, partitions)
        lengths = np.full(len(regions), length)
        self.slots.append(Slots(kind, field, regions, numbers, recalls, gates, find_updates, lengths))
        return self.slots[-1]

    def step_numbers(self, lag: int) -> Tasks:
        if (STEPS, lag) not in self.known:
            self.known[STEPS, lag] = self.add(STEPS, (lag,), (), 0, ANYWHERE)
        return self.known[STEPS, lag]

    def narrow(self, merge: Callable[..., Any], partials: Groups, nbytes: Integers | int) -> Groups:
        """In each group, merges the values of consecutive ranks until few are left.

        Those ranks mostly share a worker. `nbytes` is the size of a merged value, or of each group's.
        """
        tasks, sizes, owners = partials.tasks, partials.sizes, partials.owners
        nbytes, partitions = np.broadcast_to(nbytes, sizes.shape), self.homes.partitions[tasks]
        places = np.where(partitions == NOWHERE, in_runs(0, sizes), np.maximum(partitions, 0))
        while (is_wide := sizes > FAN_IN).any():
            places = np.where(is_wide[owners], places // FAN_IN, in_runs(0, sizes))
            firsts, numbers = number_rows([owners, places], len(tasks))
            neighbours = Groups.by_number(tasks, numbers)
            tasks, owners, places = tasks[firsts], owners[firsts], places[firsts]
            if len(merged := (neighbours.sizes > 1).nonzero()[0]):
                tasks[merged] = self.add(CALL, (merge,), [neighbours.take(merged)], nbytes[owners[merged]])
            sizes = np.bincount(owners)
        return Groups(tasks, sizes)

    def waiting_for(self, tasks: Tasks) -> Tasks:
        """A few tasks that follow from all of these."""
        return self.narrow(elementwise.nothing, Groups.of_all(tasks), 0).tasks

    def all_inputs(self) -> Groups:
        """A group for each task."""
        return Groups.end_to_end(template.inputs for template in self.templates)

    def mask(self, *tasks: Tasks) -> Integers:
        """True for these tasks, and false for the graph's others."""
        mask = np.zeros(len(self), bool)
        for some in tasks:
            mask[some] = True
        return mask

    def having(self, mask: Integers, *kinds: int) -> list[Template]:
        """The templates of these kinds that have a task of the mask."""
        return [
            template for template in self.templates if template.kind in kinds and mask[template.rows].any()
        ]

    def behind(self, mask: Integers) -> Integers:
        """The mask of those tasks and of all that they depend on."""
        mask = mask.copy()
        for template in reversed(self.templates):
            mask[template.inputs.tasks[template.inputs.spread(mask[template.rows])]] = True
        return mask

    def after(self, mask: Integers) -> Integers:
        """The mask of those tasks and of all that depend on them."""
        mask = mask.copy()
        for template in self.templates:
            mask[template.rows] |= template.inputs.reduce(np.logical_or, mask[template.inputs.tasks])
        return mask
