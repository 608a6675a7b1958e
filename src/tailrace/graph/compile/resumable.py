"""Lags and windows that go with a checkpoint.

Leased pieces do not outlive their run, so these are carried as state. Those that feed a scan always go with a
checkpoint, or the scan would miss steps at each restart. Others go only if all of the analysis' are small.
"""

import hashlib
from collections import Counter
from collections.abc import Iterable, Sequence
from math import inf
from numbers import Number

from msgspec.structs import replace

from tailrace.executor.kernels import histories
from tailrace.executor.program import ALWAYS, CALL, PIECE, RECALL, TIMESTAMP, as_bits
from tailrace.graph.dask.scans import describe, scans_behind
from tailrace.graph.ir.expressions import Elementwise, Expression, Field, in_order
from tailrace.graph.ir.fields import TIME, Derived, Drawn, Source
from tailrace.graph.ir.history import Window, lagged_views, longest_leased_lag
from tailrace.graph.ir.indices import IndexList
from tailrace.graph.ir.subexpressions import fields_behind, inputs_of
from tailrace.graph.ir.tasks import Graph, Slot, Task
from tailrace.protocol.arrays import boxes
from tailrace.protocol.control.jobs import IN_RANGE, NO_ROLE, StateMap, StateSlot

MOST_BYTES = 64 << 20
"""An analysis whose lags and windows hold more than this, and feed no scan, warms up again in each run."""


def make_resumable(graph: Graph, expressions: Sequence[Expression]) -> None:
    graph.is_resumable, graph.leased_lag = True, 0
    if not _looks_back(inputs := _inputs_of_scans(expressions)):
        return
    graph.scanned_lags[TIME] = inf
    for view, lag in lagged_views(graph, inputs):
        graph.scanned_lags[view.field.identity] = max(lag, graph.scanned_lags.get(view.field.identity, 0))
    pacers = (each for each in _fields_behind(graph, inputs) if isinstance(each, Window) and each.sets_pace)
    graph.pacer = max(pacers, key=lambda gate: gate.warmup.period, default=None)


def has_past_to_keep(expressions: Sequence[Expression]) -> bool:
    """Whether the expressions look back in time for a scan, or can do so without leasing a piece."""
    trial = Graph(1, max((x.read_bytes for x in expressions), default=0))
    make_resumable(trial, expressions)
    return _looks_back(expressions) and bool(trial.scanned_lags or not longest_leased_lag(trial, expressions))


def _looks_back(expressions: Iterable[Expression]) -> bool:
    return any(x.warmup.first or x.warmup.windowed for x in expressions)


def _inputs_of_scans(expressions: Sequence[Expression]) -> list[Expression]:
    return [x for scan in scans_behind(expressions) for x in scan.arguments]


def with_blocks(states: StateMap, expressions: Sequence[Expression]) -> StateMap:
    """Notes the blocks that a state was made on, in case it cannot fill those of a later run."""
    if not states.slots:
        return states
    sources = [
        field for field in fields_behind(expressions) if isinstance(field, Source) and not field.column
    ]
    return replace(states, blocks={source.layout.name: [*map(list, source.edges)] for source in sources})


def with_observed_tasks(states: StateMap, graph: Graph, tasks: Sequence[Task]) -> StateMap:
    """Marks the tasks whose reads belong to the state's definition: all but those that only follow its scans.

    A task beside the scans counts too, since a library may keep what that has read, for the others.
    """
    slots = [graph.slots[slot.number] for slot in states.slots]
    after, before = {slot.recall for slot in slots}, {slot.find_update() for slot in slots}
    for task in tasks:
        if not after.isdisjoint(task.inputs):
            after.add(task)
    for task in reversed(tasks):
        if task in before:
            before.update(task.inputs)
    calls = (task for task in tasks if task.kind in (CALL, ALWAYS, RECALL))
    observed = [task.number for task in calls if task in before or task not in after]
    return replace(states, observed_tasks=as_bits(observed))


def with_history(
    states: StateMap, graph: Graph, tasks: Sequence[Task], expressions: Sequence[Expression]
) -> StateMap:
    """Adds the slots of the lags and windows to the map, if they can go with a checkpoint."""
    states = replace(states, lags_feed_scans=bool(graph.scanned_lags))
    slots = [(slot, slot.past_of) for slot in graph.slots if slot.past_of]
    behind = _fields_behind(graph, _inputs_of_scans(expressions)) | _fields_behind(graph, expressions)
    with_past = {_original(graph, past.field) for _, past in slots}
    feeds, scanned = _behind_scans(graph.slots)
    fields = [field for field in behind if field in with_past]
    sizes = [slot.recall.nbytes or 0 for slot, _ in slots]
    needed = scanned if states.lags_feed_scans else tasks
    if (
        any(task.details[-1] for task in needed if task.kind in (PIECE, TIMESTAMP))
        or (sum(sizes) > MOST_BYTES and not states.lags_feed_scans)
        or len(fields) < len(with_past)
    ):
        return states
    numbers = {field: n for n, field in enumerate(fields)}
    roles = _roles(fields, {_original(graph, past.field) for slot, past in slots if slot.recall in feeds})
    history = []
    for slot, (kind, field, region) in slots:
        assert slot.recall.partition is not None
        original = _original(graph, field)
        lists = tuple(axis.packed if isinstance(axis, IndexList) else b"" for axis in region)
        history.append(
            StateSlot(
                slot.recall.details[0],
                slot.recall.partition,
                f"{kind} 0 of {numbers[original]} {_kind(field)}{IN_RANGE * field.rounds_as_original}",
                tuple(boxes.span(x if isinstance(x, range) else range(x.start, x.stop)) for x in region),
                kind,
                slot.find_update().details[1],
                feeds.get(slot.recall, 0),
                f"{kind} of {roles[original]}" if original in roles else NO_ROLE,
                lists if any(lists) else (),
            )
        )
    return replace(states, history=history)


def _original(graph: Graph, field: Field) -> Field:
    """The field itself, or the one whose float64 twin it is. The two share their number and their role."""
    original: Field = graph.substitutes.get(field.original, field.original) or field
    return original


def _kind(field: Field) -> str:
    """Tailrace 0.5.0 saved the input of a `Drawn` field, and a window's results in the place of an operand.

    Those must not pass for these fields' values.
    """
    is_operand = isinstance(field, Window) and field.holds_operand
    mark = " drawn" * isinstance(field, Drawn) + " operand" * is_operand
    return describe([edges[-1] for edges in field.edges], field.dtype) + mark


def _roles(fields: Sequence[Field], feeding: set[Field]) -> dict[Field, str]:
    """Names for the fields' pasts, which no edit after the scans can change."""
    computed = [field for field in fields if field in feeding and field.stage]
    roles = {field: f"input {n}: {_kind(field)}" for n, field in enumerate(computed)}
    # Two pasts of one kind could pass for each other if an edit changes their order.
    kinds = Counter(map(_kind, computed))
    if alike := [field for field in computed if kinds[_kind(field)] > 1]:
        outlines = _outlines(fields_behind(field.view() for field in alike))
        roles |= {field: f"{roles[field]} #{outlines[field]}" for field in alike}
    roles |= {x: f"array {x.layout.name}: {_kind(x)}" for x in fields if isinstance(x, Source)}
    return roles | {TIME: "time"}


def _outlines(fields: Sequence[Field]) -> dict[Field, str]:
    """A rough digest of how each is computed. They must come after those that they are computed from."""
    found: dict[Field, str] = {}
    for field in fields:
        parts: list[object] = [type(field).__name__, field.identity if isinstance(field, Source) else ""]
        for x in field.arguments if isinstance(field, Derived) else ():
            steps = in_order(x) if isinstance(x, Elementwise) else []
            parts += [(found[view.field], view.ranges, view.lag) for view in x.views]
            parts += [getattr(each.function, "__name__", "") for each in steps]
            parts += [n for each in steps for n in each.operands if isinstance(n, Number)]
        parts += [getattr(each, "ufunc", type(each).__name__) for each in field.form or ()]
        found[field] = hashlib.sha256(repr(parts).encode()).hexdigest()[:8]
    return found


def _behind_scans(slots: Sequence[Slot]) -> tuple[dict[Task, int], set[Task]]:
    """How many steps the scans' states need of each lag or window, by its recall, and all that they need."""
    feeds: dict[Task, int] = {}
    stack = [task for slot in slots if not slot.past_of for task in (slot.recall, slot.find_update())]
    seen = set(stack)
    while stack:
        task = stack.pop()
        inputs = list(task.inputs)
        if task.details[0] is histories.look_back:
            feeds[inputs[0]] = max(feeds.get(inputs[0], 0), task.details[1])
        elif task.kind == RECALL and (slot := slots[task.details[0]]).past_of:
            inputs.append(update := slot.find_update())
            if slot.past_of.kind == "window":
                feeds[task] = update.details[1]
        stack += [each for each in inputs if each not in seen]
        seen.update(inputs)
    return feeds, seen


def _fields_behind(graph: Graph, expressions: Iterable[Expression]) -> dict[Field, None]:
    """The fields and gates behind the expressions, in an order that does not depend on the decomposition."""
    found: dict[Field, None] = {TIME: None}
    stack = [view.field for x in expressions for view in x.views]
    while stack:
        field = stack.pop()
        if (field := graph.substitutes.get(field, field)) not in found:
            found[field] = None
            stack += [*inputs_of(field), *(gate.field for gate in field.warmup.gates if gate.field)]
    return dict.fromkeys(_original(graph, field) for field in found)
