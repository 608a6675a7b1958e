"""The tree that joins a pipeline's workers to its coordinator.

Up it goes the news that a step's state is safe, or that the step has failed. A worker sends either once,
for its whole subtree. Small values for the coordinator's executor take the same way. Down the tree goes the
news of which state the next step starts from, and that a step's summaries have been dealt with.

Every pipeline has a tree of its own, and yet they share their links. A worker's place is read as digits, and
each hop sets one digit to the coordinator's. So among 4,096 workers, each has 45 neighbours in all trees
together, and no path has more than three hops.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterator

from tailrace.protocol.control.jobs import COORDINATOR, ResultStatus
from tailrace.protocol.state_machine import Message, Payload
from tailrace.protocol.wire.messages import (
    Concluded,
    Key,
    Kind,
    NextState,
    PeerChannel,
    Routed,
    Saved,
    StepEnded,
)
from tailrace.worker.cluster.peers import channel_for
from tailrace.worker.view import Analysis, View

BASE = 16


def parent_of(worker: int, root: int, count: int) -> int | None:
    """Sets the lowest digit that differs from the root's, unless no worker has the place that this gives."""
    for unit in _units(count):
        parent = _with_digit(worker, unit, root // unit % BASE)
        if parent != worker and parent < count:
            return parent
    return None


def children_of(worker: int, root: int, count: int) -> list[int]:
    neighbours = (_with_digit(worker, unit, digit) for unit in _units(count) for digit in range(BASE))
    return [other for other in neighbours if other < count and parent_of(other, root, count) == worker]


def _units(count: int) -> Iterator[int]:
    """What each digit of a worker's place is worth: 1, 16, 256 and so on."""
    unit = 1
    while unit < count:
        yield unit
        unit *= BASE


def _with_digit(worker: int, unit: int, digit: int) -> int:
    return worker + (digit - worker // unit % BASE) * unit


class _Heard:
    """What a worker has heard of one step."""

    def __init__(self) -> None:
        self.partitions: dict[Kind, set[int]] = defaultdict(set)
        self.children: dict[Kind, set[int]] = defaultdict(set)
        """The own partitions and the children whose states or shards are on two workers."""
        self.endings: set[tuple[ResultStatus, bool]] = set()
        """The `status` and `restart` of each `StepEnded` that has gone to the parent."""


class CommitTree:
    """One worker's node in one pipeline's tree, during one epoch."""

    def __init__(self, view: View, analysis: Analysis, tell: Callable[[int, Message, Payload], None]) -> None:
        self._view, self._pipeline, self._tell = view, analysis.pipeline, tell
        self._root, self._count = self._pipeline.coordinators[0], len(view.placement.members)
        self._parent = parent_of(view.me, self._root, self._count)
        spec = analysis.spec
        makers = {Kind.STATE: spec.state_bytes, Kind.SHARD: spec.shards.size_bytes if spec.shards else {}}
        own = [*view.ranks_of(self._pipeline), *[COORDINATOR] * (view.me == self._root)]
        self._partitions = {kind: set(filter(making.__contains__, own)) for kind, making in makers.items()}
        self._children = {kind: self._children_above(making) for kind, making in makers.items()}
        """For states and for shards: the own partitions that make any, and the children whose subtrees do."""
        self._steps: dict[int, _Heard] = defaultdict(_Heard)

    def is_saved(self, step: int, kind: Kind, taken_as_saved: Collection[int] = ()) -> bool:
        """Whether the step's states or shards are on two workers, in the whole subtree."""
        heard, own = self._steps[step], self._partitions[kind]
        if len(heard.partitions[kind]) + len(taken_as_saved) < len(own):
            return False
        are_own_saved = heard.partitions[kind].union(taken_as_saved) >= own
        return are_own_saved and heard.children[kind] >= self._children[kind]

    def note_replicated(self, key: Key) -> None:
        self._steps[key.step].partitions[key.kind].add(key.partition)
        self._report_if_saved(key.step, key.kind)

    def receive(self, message: Routed | Saved | StepEnded | NextState | Concluded, payload: Payload) -> None:
        """Passes on what a neighbour or this worker says, as far as it is news."""
        match message:
            case Routed(worker=worker) if worker != self._view.me:
                # A result may be gathered from every worker. Its size is limited, so few parts are large.
                goes_up = worker == self._root and channel_for(payload) is PeerChannel.CONTROL
                self._tell(self._parent if goes_up and self._parent is not None else worker, message, payload)
            case Saved(step=step, kind=kind, worker=child):
                self._steps[step].children[kind].add(child)
                self._report_if_saved(step, kind)
            case StepEnded(step=step, status=status, restart=restart):
                if self._parent is not None and (status, restart) not in self._steps[step].endings:
                    self._steps[step].endings.add((status, restart))
                    self._tell(self._parent, message, payload)
            case NextState():
                for child in sorted(self._children[Kind.STATE]):
                    self._tell(child, message, b"")
            case Concluded():
                for child in children_of(self._view.me, self._root, self._count):
                    self._tell(child, message, b"")

    def forget_committed(self) -> None:
        if cursor := self._view.cursor(self._pipeline.id):
            for step in [step for step in self._steps if step < cursor.watermark.step]:
                del self._steps[step]

    def _report_if_saved(self, step: int, kind: Kind) -> None:
        if self._parent is not None and self.is_saved(step, kind):
            self._tell(self._parent, Saved(self._pipeline.id, step, kind, self._view.me), b"")

    def _children_above(self, partitions: Collection[int]) -> set[int]:
        """The children through which the primaries of these partitions reach the coordinator."""
        if not (partitions and (children := children_of(self._view.me, self._root, self._count))):
            return set()
        primaries = self._view.placement.primaries_in_turn(self._pipeline.ranks)
        level = {primaries[rank % len(primaries)] for rank in partitions if rank != COORDINATOR}
        on_the_way: set[int] = set()
        while level:
            on_the_way |= level
            parents = (parent_of(worker, self._root, self._count) for worker in level)
            level = {parent for parent in parents if parent is not None} - on_the_way
        return on_the_way.intersection(children)
