"""The scan behind `apply(state=)`, whose state is one Python object beside the coordinator."""

from collections.abc import Callable, Sequence
from functools import partial
from operator import itemgetter
from typing import Any

import numpy as np

from tailrace.executor.program import CALL, LITERAL
from tailrace.graph.blockwise.calls import OBJECT_CHUNKING, Chunking
from tailrace.graph.blockwise.scans import ScanCall, Scanned, State
from tailrace.graph.ir.expressions import Expression, Field
from tailrace.graph.ir.gather import whole_steps
from tailrace.graph.ir.history import Ticks
from tailrace.graph.ir.lowering import whole
from tailrace.graph.ir.warmup import Warmup
from tailrace.graph.templates.groups import Tasks
from tailrace.graph.templates.regions import Regions
from tailrace.graph.templates.tasks import Graph, Initials
from tailrace.protocol.control.jobs import COORDINATOR


class _ObjectState(State):
    def __init__(self, initial: Any, warmup: Warmup[Field]) -> None:
        super().__init__(OBJECT_CHUNKING, warmup)
        self._initial = initial

    def initials(self, graph: Graph, regions: Regions) -> Initials:
        return (LITERAL, self._initial), ()


class AppliedScan(Scanned):
    """The output of a function of whole steps that carries a state.

    The function is called as that of `Applied`, with the state before the steps. It returns the new state
    and the output. All of that stays on one worker, so the state is packed only once for each step.
    """

    def __init__(
        self,
        function: Callable[..., Any],
        initial: Any,
        arguments: Sequence[Expression],
        shape: Sequence[int],
        dtype: np.dtype[Any],
    ) -> None:
        ticks = Ticks(arguments)
        state, like = _ObjectState(initial, ticks.warmup), Chunking.of_rows(shape, dtype)

        def part(place: int, nbytes: int, graph: Graph) -> Tasks:
            if (key := (state, "call")) not in graph.known:
                joined, steps = whole_steps(graph, arguments, 0, COORDINATOR)
                inputs = [whole(graph, state.view(), 0), *steps]
                graph.known[key] = graph.add(CALL, (function, joined), inputs, 0, COORDINATOR)
            return graph.add(CALL, (itemgetter(place),), [graph.known[key]], nbytes, COORDINATOR)

        state.update = lambda graph, _, __: part(0, state.view().nbytes, graph)
        scan = ScanCall(arguments, [state], keys=[""])
        super().__init__(scan, ticks, like, lambda graph, _, __: part(1, self.view().nbytes, graph))
        self.construction = partial(AppliedScan, function, initial, arguments, shape, dtype)
