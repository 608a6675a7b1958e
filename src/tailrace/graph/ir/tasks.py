"""The tasks of one step, and the partitions that they run at."""

import gc
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any, Literal, NamedTuple

from tailrace.executor.program import CALL, PIECE, RECALL, STEPS, Formula
from tailrace.graph.ir.draws import Draws
from tailrace.graph.ir.indices import Indices
from tailrace.protocol.control.jobs import COORDINATOR

ANYWHERE = -2
"""The partition of a task with no inputs that every worker can run for itself: a time or a constant."""
FAN_IN = 16
"""The most partial results that one task of a reduction's tree merges."""
SMALL_BYTES = 1 << 20
"""State in one chunk lives at the coordinator up to this size."""
COORDINATOR_BYTES = 4 << 20
"""How much input the tasks that move to the coordinator may have in all."""
NEAR_TIE = 0.75
"""Partitions that pull with this share of the strongest pull take turns at the tasks that join chunks."""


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


class Task:
    """One task of a step.

    `pull` is how strongly its value draws the tasks that use it to its partition.

    It is the size of the simulation's data behind the value, but no more than the value's own size, and
    it thins out where several partitions' values merge. So a piece outweighs a global mean of any size.
    """

    __slots__ = ("details", "inputs", "kind", "nbytes", "number", "partition", "pinned", "pull", "turn")

    def __init__(
        self, kind: int, details: tuple[Any, ...], inputs: Sequence["Task"], nbytes: int | None, number: int
    ) -> None:
        self.kind, self.details, self.inputs, self.nbytes, self.number = kind, details, inputs, nbytes, number
        self.partition: int | None = None
        self.pinned = False
        self.pull = 0.0
        self.turn = 0
        """Chooses among partitions that pull about equally, so that an all-to-all does not pile up at one."""

    def pin(self, partition: int) -> None:
        self.partition, self.pinned = partition, True
        self.pull = 1e-9 if partition == COORDINATOR else self.nbytes or 1

    @property
    def fixed_partition(self) -> int | None:
        return self.partition if self.pinned else None

    def follow_inputs(self) -> None:
        """Moves the task to the partition whose inputs pull it most."""
        if len(self.inputs) == 1:  # Most tasks have one, so this is worth a shortcut.
            (source,) = self.inputs
            if source.partition is not None and source.partition != ANYWHERE:
                self.partition = source.partition
                self.pull = max(1e-9, min(source.pull, self.nbytes or source.pull))
            return
        pulls: dict[int, float] = {}
        for task in self.inputs:
            if task.partition is not None and task.partition != ANYWHERE:
                pulls[task.partition] = pulls.get(task.partition, 0.0) + task.pull
        if pulls:
            self.partition = max(pulls, key=pulls.__getitem__)
            if len(pulls) > 1 and self._joins():
                equals = [
                    partition for partition, pull in pulls.items() if pull >= NEAR_TIE * pulls[self.partition]
                ]
                self.partition = equals[self.turn % len(equals)]
            pull = pulls[self.partition]
            self.pull = max(1e-9, min(pull, self.nbytes or pull) * pull / sum(pulls.values()))

    def _joins(self) -> bool:
        """Whether its value is larger than any input, as when chunks are joined."""
        return (self.nbytes or 0) > max(task.nbytes or 0 for task in self.inputs)

    def merges_peers(self) -> bool:
        """True of partial results from several partitions, and false of a chunk and its halos."""
        local = [task.nbytes or 0 for task in self.inputs if task.partition == self.partition]
        remote = [
            task.nbytes or 0
            for task in self.inputs
            if task.partition not in (self.partition, ANYWHERE, COORDINATOR, None)
        ]
        return bool(remote) and max(local, default=0) <= max(remote) and not self._joins()


class Past(NamedTuple):
    """The earlier values that a slot holds, if it is not a chunk of a scan's state."""

    kind: Literal["lag", "window"]
    field: Any
    region: tuple[Indices, ...]


@dataclass
class Slot:
    """One chunk of carried state. It is left as it was on a step where one of its gates is ABSENT."""

    recall: Task
    gates: Sequence[Task]
    find_update: Callable[[], Task]
    past_of: Past | None


class Graph:
    """Tasks in an order where each comes after its inputs."""

    def __init__(self, stride: int, read_bytes: float) -> None:
        self.stride = stride
        """The difference between the numbers of the analysis' neighbouring steps."""
        self.read_bytes = read_bytes
        """About how much of the simulation's data it reads on each step."""
        self.leased_lag = 1
        """Values up to this lag are computed again from leased pieces, whatever their size."""
        self.is_resumable = False
        """Whether small earlier values are always carried as state, so that they can go with a checkpoint."""
        self.scanned_lags: dict[Hashable, float] = {}
        """By `Field.identity`: up to which lag scans take a field in, if any of them looks back in time.

        Those steps are carried whatever their size, since a scan must not miss one at a restart.
        """
        self.pacer: Any = None
        """The gate of a hopping window that feeds a scan, with which the other windows fall in step."""
        self.tasks: list[Task] = []
        self.slots: list[Slot] = []
        self.probes: dict[Task, Task] = {}
        """For each recall that only finds out whether a slot has a value: that slot's own recall."""
        self.draws = Draws()
        self.uncopied: set[Task] = set()
        """The calls of an analyst's functions that are marked `without_copies`."""
        self.known: dict[Hashable, Task] = {}
        self.traced: dict[Hashable, dict[Hashable, Task]] = defaultdict(dict)
        """For each trace and lag: the tasks by Dask's keys."""
        self.substitutes: dict[Any, Any] = {}
        """For a field: another with the same values, which is computed in its place."""
        self.narrowed: dict[str, str] = {}
        """For a simulation array: the narrower type in which its pieces are read."""
        self.index_lists: dict[str, bytes] = {}
        """By digest: the lists that pieces are read by."""
        self.calls: dict[Hashable, Callable[..., Task]] = {}
        """What makes each expression's tasks."""

    @property
    def replayed_lag(self) -> int:
        """Up to this lag even small values are computed again. None is if a scan might need it as state."""
        return 0 if self.scanned_lags else self.leased_lag

    def add(
        self,
        kind: int,
        details: tuple[Any, ...],
        inputs: Sequence[Task] = (),
        nbytes: int | None = None,
        partition: int | None = None,
        turn: int = 0,
    ) -> Task:
        task = Task(kind, details, inputs, nbytes, len(self.tasks))
        task.turn = turn
        self.tasks.append(task)
        if partition is None:
            task.follow_inputs()
        else:
            task.pin(partition)
        return task

    def carry(
        self,
        initial: Formula,
        inputs: Sequence[Task],
        find_update: Callable[[], Task],
        *,
        gates: Sequence[Task],
        nbytes: int | None,
        chunked: bool,
        past_of: Past | None = None,
    ) -> Task:
        """The task that gives a new slot's value before the step.

        Small state in one chunk lives at the coordinator. `place_state` puts the rest beside the data.
        """
        partition = None if chunked or (nbytes or 0) > SMALL_BYTES else COORDINATOR
        recall = self.add(RECALL, (len(self.slots), initial), [*inputs, *gates], nbytes, partition)
        self.slots.append(Slot(recall, gates, find_update, past_of))
        return recall

    def step_numbers(self, lag: int) -> Task:
        if (STEPS, lag) not in self.known:
            self.known[STEPS, lag] = self.add(STEPS, (lag,), (), 0, ANYWHERE)
        return self.known[STEPS, lag]

    def narrow(self, merge: Callable[..., Any], tasks: list[Task], nbytes: int | None) -> list[Task]:
        """Merges the values of consecutive ranks, which mostly share a worker, until few are left."""
        placed = [
            (n if task.partition is None else max(task.partition, 0), task) for n, task in enumerate(tasks)
        ]
        while len(placed) > FAN_IN:
            groups = defaultdict(list)
            for place, task in placed:
                groups[place // FAN_IN].append(task)
            placed = [
                (place, self.add(CALL, (merge,), group, nbytes) if len(group) > 1 else group[0])
                for place, group in groups.items()
            ]
        return [task for _, task in placed]

    def place_state(self, updates: list[Task]) -> None:
        """Puts each slot where its update is computed, which can in turn settle other slots' updates."""
        unsettled = [(slot.recall, update) for slot, update in zip(self.slots, updates, strict=True)]
        while unsettled:
            for recall, update in unsettled:
                if not recall.pinned and update.partition is not None and update.partition >= 0:
                    recall.pin(update.partition)
            before, unsettled = unsettled, [pair for pair in unsettled if not pair[0].pinned]
            if len(unsettled) == len(before):
                self._place_by_use({recall for recall, _ in unsettled})
                unsettled = []
            for probe, recall in self.probes.items():
                if (partition := recall.fixed_partition) is not None:
                    probe.pin(partition)
            for task in self.tasks:
                if not task.pinned:
                    task.follow_inputs()

    def _place_by_use(self, recalls: set[Task]) -> None:
        partitions = {
            source: task.partition
            for task in reversed(self.tasks)
            if task.partition is not None
            for source in task.inputs
        }
        for recall in recalls:
            recall.pin(partitions.get(recall, COORDINATOR))

    def end_trees_at_coordinator(self) -> None:
        """Saves a hop: each small task that first joins every rank's share moves to the coordinator."""
        everyone = sum(
            {1 << task.partition for task in self.tasks if task.kind == PIECE and task.partition is not None}
        )
        behind = [0] * len(self.tasks)
        room, moved = COORDINATOR_BYTES, False
        for task in self.tasks:
            if moved and not task.pinned:
                task.follow_inputs()
            if task.partition is None or task.partition < 0:
                continue
            ranks = 1 << task.partition
            for source in task.inputs:
                ranks |= behind[source.number]
            if (
                len(task.inputs) > 1
                and ranks & everyone == everyone
                and not task.pinned
                and task.merges_peers()
            ):
                nbytes = sum(source.nbytes or 0 for source in task.inputs)
                if nbytes <= room:
                    task.pin(COORDINATOR)
                    ranks, room, moved = 0, room - nbytes, True
            behind[task.number] = ranks

    def needed_by(self, last: Task) -> list[Task]:
        """Returns the tasks that `last` depends on.

        A task without a partition, such as an array of zeros, gets the partition of one that uses it.
        """
        needed = {last}
        for task in reversed(self.tasks):
            if task in needed:
                needed.update(task.inputs)
                for source in task.inputs:
                    if source.partition is None:
                        source.partition = task.partition
        return [task for task in self.tasks if task in needed]
