"""Lags and windows that go with a checkpoint.

They go all together or not at all. A gate that had its past beside a value that lacked it would make a scan
count a step that it never took in. So none may rest on leased pieces, which do not outlive their run.
"""

from collections.abc import Iterable, Sequence
from typing import cast

from msgspec.structs import replace

from tailrace.executor.program import PIECE, TIMESTAMP
from tailrace.graph.dask.scans import describe, scans_behind
from tailrace.graph.ir.expressions import Expression, Field
from tailrace.graph.ir.fields import TIME
from tailrace.graph.ir.history import longest_leased_lag
from tailrace.graph.ir.indices import IndexList
from tailrace.graph.ir.subexpressions import inputs_of
from tailrace.graph.ir.tasks import Graph, Task
from tailrace.graph.ir.warmup import together
from tailrace.protocol.arrays import boxes
from tailrace.protocol.control.jobs import StateMap, StateSlot

MOST_BYTES = 64 << 20
"""An analysis whose lags and windows hold more than this warms up again in each run."""


def make_resumable(graph: Graph) -> None:
    graph.is_resumable, graph.leased_lag = True, 0


def has_small_past(expressions: Sequence[Expression]) -> bool:
    """Whether the expressions look back in time, and can do so without leasing a piece for a lag."""
    trial = Graph(1, max((x.read_bytes for x in expressions), default=0))
    make_resumable(trial)
    warmup = together(x.warmup for x in expressions)
    return bool(warmup.first or warmup.windowed) and not longest_leased_lag(trial, expressions)


def with_history(
    states: StateMap, graph: Graph, tasks: Sequence[Task], expressions: Sequence[Expression]
) -> StateMap:
    """Adds the slots of the lags and windows to the map, if all of them can go with a checkpoint."""
    slots = [(slot, slot.past_of) for slot in graph.slots if slot.past_of]
    before = _fields_behind(graph, (x for scan in scans_behind(expressions) for x in scan.arguments))
    with_past = {past.field for _, past in slots}
    fields = [field for field in before | _fields_behind(graph, expressions) if field in with_past]
    if (
        any(task.details[-1] for task in tasks if task.kind in (PIECE, TIMESTAMP))
        or sum(slot.recall.nbytes or 0 for slot, _ in slots) > MOST_BYTES
        or any(past.field.opaque and past.kind != "value" for _, past in slots)
        or any(isinstance(axis, IndexList) for _, past in slots for axis in past.region)
        or len(fields) < len(with_past)
    ):
        return states
    names = {
        field: f"{n} {describe([e[-1] for e in field.edges], field.dtype)}" for n, field in enumerate(fields)
    }
    history = []
    for slot, past in slots:
        assert slot.recall.partition is not None
        name = f"{past.kind} {past.lag} of {names[past.field]}"
        box = tuple(boxes.span(cast(range, axis)) for axis in past.region)
        length = 0 if past.kind == "value" else slot.find_update().details[1]
        history.append(StateSlot(slot.recall.details[0], slot.recall.partition, name, box, past.kind, length))
    return replace(states, history=history, history_feeds_scans=with_past <= before.keys())


def _fields_behind(graph: Graph, expressions: Iterable[Expression]) -> dict[Field, None]:
    """The fields and gates behind the expressions, in an order that does not depend on the decomposition."""
    found: dict[Field, None] = {TIME: None}
    stack = [view.field for x in expressions for view in x.views]
    while stack:
        field = stack.pop()
        if (field := graph.substitutes.get(field, field)) not in found:
            found[field] = None
            stack += [*inputs_of(field), *(gate.field for gate in field.warmup.gates if gate.field)]
    return found
