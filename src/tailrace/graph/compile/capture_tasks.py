"""The tasks that give the store an array's shards, for a capture."""

import numpy as np

from tailrace.executor.program import SHARD
from tailrace.executor.templates import Several
from tailrace.graph.api.reactions import Capturing
from tailrace.graph.ir.expressions import widest
from tailrace.graph.ir.fields import TIME
from tailrace.graph.ir.history import gates
from tailrace.graph.ir.lowering import compute
from tailrace.graph.templates.groups import Groups, Tasks
from tailrace.graph.templates.regions import SCALAR
from tailrace.graph.templates.tasks import Graph
from tailrace.protocol.arrays import boxes
from tailrace.protocol.arrays.integers import distinct
from tailrace.protocol.control.by_partition import Amounts
from tailrace.protocol.control.jobs import COORDINATOR
from tailrace.protocol.state.captures import ShardPlan


class Sharding:
    """Divides each step of a captured array into shards: one for each partition that has chunks of it."""

    def __init__(self, graph: Graph, capturing: Capturing) -> None:
        """Adds the tasks for the array's chunks. Their partitions are known only once the state is placed."""
        self._graph, self._capturing = graph, capturing
        x = capturing.array.expression
        self._parts = x.all_parts()
        self._chunks = compute(graph, x, self._parts, 0)
        self._gates = gates(graph, x.warmup)

    def finish(self) -> tuple[ShardPlan, Tasks]:
        """Returns what is captured, and a few tasks by which the result can wait for every shard."""
        graph, (array, before, after) = self._graph, self._capturing
        x, time = array.expression, TIME.chunks(graph, SCALAR, 0)
        owners = np.maximum(graph.homes.partitions[self._chunks], COORDINATOR)
        partitions, numbers = distinct(owners - COORDINATOR)
        order, counts = Groups.by_number(np.arange(len(owners)), numbers)
        details = (x.dtype.name, Several.of(counts, self._parts.take(order).per_axis(boxes.span)))
        shards = graph.add(
            SHARD, details, [time, Groups(self._chunks[order], counts)], 0, partitions + COORDINATOR
        )
        sizes = Amounts.totals(owners, self._parts.sizes() * x.dtype.itemsize).unpacked()
        plan = ShardPlan(before, after, x.shape, x.dtype.name, array.labels, (*map(widest, x.edges),), sizes)
        return plan, graph.waiting_for(np.concatenate([shards, *self._gates]))
