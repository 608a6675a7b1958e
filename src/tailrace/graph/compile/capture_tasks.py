"""The tasks that give the store an array's shards, for a capture or a stream."""

from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from tailrace.executor.program import SHARD
from tailrace.executor.templates import Several
from tailrace.graph.api.array import VirtualArray
from tailrace.graph.api.reactions import Reaction
from tailrace.graph.ir.expressions import widest
from tailrace.graph.ir.fields import TIME
from tailrace.graph.ir.history import gates
from tailrace.graph.ir.lowering import compute
from tailrace.graph.ir.moving_windows import shift_task
from tailrace.graph.ir.warmup import together
from tailrace.graph.templates.groups import Groups, Tasks
from tailrace.graph.templates.regions import SCALAR, Regions
from tailrace.graph.templates.tasks import Graph
from tailrace.protocol.arrays import boxes
from tailrace.protocol.arrays.integers import Integers
from tailrace.protocol.control.jobs import COORDINATOR
from tailrace.protocol.state.captures import KeptArray, ShardPlan


class _Chunks(NamedTuple):
    """The chunks of one array, or of one reader's share of it."""

    reader: int
    name: str
    array: VirtualArray
    parts: Regions
    tasks: Tasks


class Sharding:
    """Divides each step of a capture or a stream into shards: one for each partition that has chunks of it.

    A stream's shard has the chunks of one reader after the other, so each reads a single span of it.
    """

    def __init__(self, graph: Graph, reaction: Reaction) -> None:
        """Adds the tasks for the chunks. Their partitions are known only once the state is placed."""
        self._graph, self._reaction = graph, reaction
        self._chunks: list[_Chunks] = []
        for reader, share in enumerate(reaction.kept):
            for name, array in share.items():
                parts = array.expression.all_parts()
                tasks = compute(graph, array.expression, parts, 0)
                self._chunks.append(_Chunks(reader, name, array, parts, tasks))
        self._gates = gates(graph, together(chunks.array.expression.warmup for chunks in self._chunks))

    def finish(self) -> tuple[ShardPlan, Tasks]:
        """Returns what is kept, and a few tasks by which the result can wait for every shard."""
        graph, time = self._graph, TIME.chunks(self._graph, SCALAR, 0)
        owners = [np.maximum(graph.homes.partitions[chunks.tasks], COORDINATOR) for chunks in self._chunks]
        partitions, details, inputs = np.unique(np.concatenate(owners)), [], []
        sizes = np.zeros((len(self._reaction.kept), len(partitions)), int)
        for (reader, name, array, parts, tasks), own in zip(self._chunks, owners, strict=True):
            places = partitions.searchsorted(own)
            order, counts = places.argsort(kind="stable"), np.bincount(places, minlength=len(partitions))
            its_boxes = Several.of(counts, parts.take(order).per_axis(boxes.span))
            details.append((name, array.dtype.name, its_boxes))
            inputs.append(Groups(tasks[order], counts))
            np.add.at(sizes[reader], places, parts.sizes() * array.dtype.itemsize)
        shards = graph.add(SHARD, tuple(details), [time, shift_task(graph, 0), *inputs], 0, partitions)
        return self._plan(partitions.tolist(), sizes), graph.waiting_for(
            np.concatenate([shards, *self._gates])
        )

    def _plan(self, partitions: list[int], sizes: Integers) -> ShardPlan:
        """`sizes` has the bytes of each reader in each partition's shard."""
        array, capturing = self._chunks[0].array, self._reaction.capturing
        x, totals = array.expression, dict(zip(partitions, sizes.sum(axis=0).tolist(), strict=True))
        kept = {name: KeptArray(own.dtype.name, own.labels) for name, own in self._reaction.kept[0].items()}
        plan = ShardPlan(0, 0, x.shape, kept, (*map(widest, x.edges),), totals)
        if capturing:
            return replace(plan, before=capturing.before, after=capturing.after)
        spans = [
            {
                partition: (stop - size, stop)
                for partition, size, stop in zip(partitions, own, stops, strict=True)
                if size
            }
            for own, stops in zip(sizes.tolist(), sizes.cumsum(axis=0).tolist(), strict=True)
        ]
        return replace(plan, spans=spans)
