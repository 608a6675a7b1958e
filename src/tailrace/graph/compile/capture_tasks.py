"""The tasks that give the store an array's portions, for a capture."""

from collections import defaultdict
from itertools import product

from tailrace.executor.kernels import elementwise
from tailrace.executor.program import PORTION
from tailrace.graph.api.reactions import Capturing
from tailrace.graph.compile.lowering import compute
from tailrace.graph.compile.tasks import ANYWHERE, Graph, Task
from tailrace.graph.ir.expressions import Region, cells, count, widest
from tailrace.graph.ir.fields import TIME
from tailrace.protocol.arrays import boxes
from tailrace.protocol.control.jobs import KEEPER
from tailrace.protocol.state.captures import Portions


class Portioning:
    def __init__(self, graph: Graph, capturing: Capturing) -> None:
        """Adds the tasks for the array's chunks. Their homes are known only once the state is placed."""
        self._graph, self._capturing = graph, capturing
        x = capturing.array.expression
        self._chunks = {cell: compute(graph, x, cell, 0) for cell in product(*map(cells, x.edges))}

    def finish(self) -> tuple[Portions, list[Task]]:
        """Returns what is captured, and a few tasks by which the result can wait for every portion."""
        graph, (array, before, after) = self._graph, self._capturing
        x, time = array.expression, TIME.chunk(graph, (), 0)
        by_home: dict[int, list[Region]] = defaultdict(list)
        for cell, task in self._chunks.items():
            by_home[KEEPER if task.home is None or task.home == ANYWHERE else task.home].append(cell)
        tasks, sizes = [], {}
        for home, own in sorted(by_home.items()):
            details = (x.dtype.name, [tuple(map(boxes.span, cell)) for cell in own])
            tasks.append(graph.add(PORTION, details, [time, *map(self._chunks.__getitem__, own)], 0, home))
            sizes[home] = sum(map(count, own)) * x.dtype.itemsize
        portions = Portions(
            before, after, x.shape, x.dtype.name, array.labels, (*map(widest, x.edges),), sizes
        )
        return portions, graph.narrow(elementwise.nothing, tasks, 0)
