"""The tasks that give the store an array's shards, for a capture."""

from collections import defaultdict
from itertools import product

from tailrace.executor.kernels import elementwise
from tailrace.executor.program import SHARD
from tailrace.graph.api.reactions import Capturing
from tailrace.graph.ir.expressions import cells, count, widest
from tailrace.graph.ir.fields import TIME
from tailrace.graph.ir.history import gates
from tailrace.graph.ir.lowering import compute
from tailrace.graph.ir.tasks import ANYWHERE, Graph, Task
from tailrace.protocol.arrays import boxes
from tailrace.protocol.control.jobs import COORDINATOR
from tailrace.protocol.state.captures import ShardPlan


class Sharding:
    """Divides each step of a captured array into shards: one for each partition that has chunks of it."""

    def __init__(self, graph: Graph, capturing: Capturing) -> None:
        """Adds the tasks for the array's chunks. Their partitions are known only once the state is placed."""
        self._graph, self._capturing = graph, capturing
        x = capturing.array.expression
        self._chunks = {cell: compute(graph, x, cell, 0) for cell in product(*map(cells, x.edges))}
        self._gates = gates(graph, x.warmup)

    def finish(self) -> tuple[ShardPlan, list[Task]]:
        """Returns what is captured, and a few tasks by which the result can wait for every shard."""
        graph, (array, before, after) = self._graph, self._capturing
        x, time = array.expression, TIME.chunk(graph, (), 0)
        by_partition: dict[int, list[tuple[range, ...]]] = defaultdict(list)
        for cell, task in self._chunks.items():
            owner = COORDINATOR if task.partition is None or task.partition == ANYWHERE else task.partition
            by_partition[owner].append(cell)
        tasks, sizes = [], {}
        for partition, own in sorted(by_partition.items()):
            details = (x.dtype.name, [tuple(map(boxes.span, cell)) for cell in own])
            tasks.append(graph.add(SHARD, details, [time, *map(self._chunks.__getitem__, own)], 0, partition))
            sizes[partition] = sum(map(count, own)) * x.dtype.itemsize
        plan = ShardPlan(before, after, x.shape, x.dtype.name, array.labels, (*map(widest, x.edges),), sizes)
        return plan, graph.narrow(elementwise.nothing, [*tasks, *self._gates], 0)
