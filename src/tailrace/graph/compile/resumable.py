"""Lags and windows that go with a checkpoint.

Leased pieces do not outlive their run, so these are carried as state. Those that feed a scan always go with a
checkpoint, or the scan would miss steps at each restart. Others go only if all of the analysis' are small.
"""

import hashlib
from collections import Counter
from collections.abc import Iterable, Sequence
from math import inf
from numbers import Number

import numpy as np
from msgspec.structs import replace

from tailrace.executor.program import ALWAYS, CALL, PIECE, RECALL, TIMESTAMP, as_bits
from tailrace.graph.blockwise.scans import scans_behind
from tailrace.graph.compile.states import describe, longest_looks_back
from tailrace.graph.ir.expressions import Elementwise, Expression, Field, in_order
from tailrace.graph.ir.fields import TIME, Derived, Drawn, Reduction, Source
from tailrace.graph.ir.history import Onset, Window, lagged_views, longest_leased_lag
from tailrace.graph.ir.moving_windows import Distance
from tailrace.graph.ir.subexpressions import fields_behind, inputs_of
from tailrace.graph.rules.extremes import Rounded
from tailrace.graph.templates.indices import IndexList
from tailrace.graph.templates.tasks import Graph, Slots
from tailrace.protocol.arrays import boxes
from tailrace.protocol.arrays.integers import Integers
from tailrace.protocol.control.jobs import (
    IN_RANGE,
    NO_ROLE,
    OPTIONAL,
    WIDENED,
    StateMap,
    StateSlot,
    StateSlots,
)

MOST_BYTES = 64 << 20
"""An analysis whose lags and windows hold more than this, and feed no scan, warms up again in each run."""


def make_resumable(graph: Graph, expressions: Sequence[Expression]) -> None:
    graph.is_resumable, graph.leased_lag = True, 0
    if not looks_back(inputs := _inputs_of_scans(expressions)):
        return
    graph.scanned_lags[TIME] = inf
    for view, lag in lagged_views(graph, inputs):
        graph.scanned_lags[view.field.identity] = max(lag, graph.scanned_lags.get(view.field.identity, 0))
    pacers = (
        window for window in _fields_behind(graph, inputs) if isinstance(window, Window) and window.sets_pace
    )
    graph.pacer = max(pacers, key=lambda gate: gate.warmup.period, default=None)


def has_past_to_keep(expressions: Sequence[Expression]) -> bool:
    """Whether the expressions look back in time for a scan, or can do so without leasing a piece."""
    trial = Graph(1, max((x.read_bytes for x in expressions), default=0))
    make_resumable(trial, expressions)
    return looks_back(expressions) and bool(trial.scanned_lags or not longest_leased_lag(trial, expressions))


def looks_back(expressions: Iterable[Expression]) -> bool:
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


def with_observed_tasks(states: StateMap, graph: Graph) -> StateMap:
    """Marks the tasks whose reads belong to the state's definition: all but those that only follow its scans.

    A task beside the scans counts too, since a library may keep what that has read, for the others.
    """
    numbers = states.slots.numbers
    after = graph.after(graph.mask(np.concatenate([slots.recalls for slots in graph.slots])[numbers]))
    before = graph.behind(graph.mask(np.concatenate([slots.updates for slots in graph.slots])[numbers]))
    is_call = np.isin(graph.homes.kinds[: len(graph)], (CALL, ALWAYS, RECALL))
    return replace(states, observed_tasks=as_bits(is_call & (before | ~after)))


def with_history(
    states: StateMap, graph: Graph, is_needed: Integers, expressions: Sequence[Expression]
) -> StateMap:
    """Adds the slots of the lags and windows to the map, if they can go with a checkpoint."""
    states = replace(states, lags_feed_scans=bool(graph.scanned_lags))
    pasts = [slots for slots in graph.slots if slots.kind != "value"]
    triggers = [slots for slots in pasts if isinstance(slots.field, Onset)]
    if not (graph.is_resumable or triggers):
        return states
    scanned = _inputs_of_scans(expressions)
    behind = _fields_behind(graph, scanned) | _fields_behind(graph, expressions)
    with_past = {_original(graph, slots.field) for slots in pasts}
    feeds, is_scanned = _behind_scans(graph, pasts)
    # The optional ones come last, so that the others have the numbers that earlier formats gave them.
    fields = sorted((field for field in behind if field in with_past), key=_is_optional)
    needed = graph.having(is_scanned if states.lags_feed_scans else is_needed, PIECE, TIMESTAMP)
    size_bytes = sum(graph.homes.nbytes[slots.recalls].sum() for slots in pasts)
    if (
        not graph.is_resumable
        or any(template.details[-1] for template in needed)
        or (size_bytes > MOST_BYTES and not states.lags_feed_scans)
        or len(fields) < len(with_past)
    ):
        pasts, fields = triggers, [slots.field for slots in triggers]
    series = _series(expressions)
    numbers = {field: f"{n}{series}" for n, field in enumerate(fields)}
    feeding = {_original(graph, slots.field) for slots in pasts if feeds[slots.recalls].any()}
    roles = _roles(fields, feeding, _series(scanned))
    history = []
    for slots in pasts:
        kind, field, original = slots.kind, slots.field, _original(graph, slots.field)
        name = f"{kind} 0 of {numbers[original]} {_kind(field)}{_mark_of_twin(field)}"
        role = f"{kind} of {roles[original]}" if original in roles else NO_ROLE
        figures = slots.numbers, graph.homes.partitions[slots.recalls], slots.lengths, feeds[slots.recalls]
        for region, (number, partition, length, fed) in zip(
            slots.regions, np.column_stack(figures).tolist(), strict=True
        ):
            box = tuple(boxes.span(x if isinstance(x, range) else range(x.start, x.stop)) for x in region)
            lists = tuple(axis.packed if isinstance(axis, IndexList) else b"" for axis in region)
            history.append(
                StateSlot(number, partition, name, box, kind, length, fed, role, lists if any(lists) else ())
            )
    return replace(states, history=StateSlots.of(history))


def _series(expressions: Sequence[Expression]) -> str:
    """A letter for the numbers of the expressions' pasts, if formats 1 to 5 gave those numbers to others.

    They carried the past of a reduction that `has_newer_static`, and not those of its operands.
    """
    reductions = (field for field in fields_behind(expressions) if isinstance(field, Reduction))
    return "b" * any(reduction.has_newer_static for reduction in reductions)


def _original(graph: Graph, field: Field) -> Field:
    """The field itself, or the one whose float64 twin it is. The two share their number and their role."""
    original: Field = graph.substitutes.get(field.original, field.original) or field
    return original


def _mark_of_twin(field: Field) -> str:
    if field.rounds_as_original:
        return IN_RANGE
    return WIDENED if field.original and field.original.dtype == field.dtype else ""


def _is_optional(field: Field) -> bool:
    return field.static or isinstance(field, Onset)


def _kind(field: Field) -> str:
    """Tailrace 0.5.0 saved the input of a `Drawn` field, and a window's results in the place of an operand.

    Those must not pass for these fields' values.
    """
    is_operand = isinstance(field, Window) and field.holds_operand
    mark = " drawn" * isinstance(field, Drawn) + " operand" * is_operand + OPTIONAL * _is_optional(field)
    return describe([edges[-1] for edges in field.edges], field.dtype) + mark


def _roles(fields: Sequence[Field], feeding: set[Field], series: str) -> dict[Field, str]:
    """Names for the fields' pasts, which no edit after the scans can change."""
    computed = [field for field in fields if field in feeding and field.stage]
    roles = {field: f"input {n}{series}: {_kind(field)}" for n, field in enumerate(computed)}
    # Two pasts of one kind could pass for each other if an edit changes their order.
    kinds = Counter(map(_kind, computed))
    if alike := [field for field in computed if kinds[_kind(field)] > 1]:
        outlines = _outlines(fields_behind(field.view() for field in alike))
        roles |= {field: f"{roles[field]} #{outlines[field]}" for field in alike}
    roles |= {x: f"array {x.identity}: {_kind(x)}" for x in fields if isinstance(x, Source)}
    roles |= {x: f"shift along {x.axis}" for x in fields if isinstance(x, Distance)}
    return roles | {TIME: "time"}


def _outlines(fields: Sequence[Field]) -> dict[Field, str]:
    """A rough digest of how each is computed. They must come after those that they are computed from."""
    found: dict[Field, str] = {}
    for field in fields:
        if field.saved_as:
            found[field] = _outlines(fields_behind([field.saved_as.view()]))[field.saved_as]
            continue
        parts: list[object] = [field.saved_name, field.identity if isinstance(field, Source) else ""]
        for x in field.arguments if isinstance(field, Derived) else ():
            steps = in_order(x) if isinstance(x, Elementwise) else []
            views = dict.fromkeys((view.field, view.ranges, view.axes, view.lag) for view in x.views)
            parts += [(found[viewed], ranges, lag) for viewed, ranges, _, lag in views]
            parts += [getattr(step.function, "__name__", "") for step in steps]
            parts += [n for step in steps for n in step.operands if isinstance(n, Number)]
        parts += [getattr(part, "ufunc", type(part).__name__) for part in field.form or ()]
        found[field] = hashlib.sha256(repr(parts).encode()).hexdigest()[:8]
    return found


def _behind_scans(graph: Graph, pasts: Sequence[Slots]) -> tuple[Integers, Integers]:
    """How many steps the scans' states need of each lag or window, by its recall, and all that they need."""
    scans = [slots for slots in graph.slots if slots.kind == "value"]
    is_scanned = graph.behind(
        graph.mask(*(tasks for slots in scans for tasks in (slots.recalls, slots.updates)))
    )
    while (
        more := graph.mask(*(slots.updates[is_scanned[slots.recalls]] for slots in pasts)) & ~is_scanned
    ).any():
        is_scanned |= graph.behind(more)
    feeds = longest_looks_back(graph, is_scanned)
    for slots in pasts:
        if slots.kind == "window":
            feeds[slots.recalls] = slots.lengths * is_scanned[slots.recalls]
    return feeds, is_scanned


def _fields_behind(graph: Graph, expressions: Iterable[Expression]) -> dict[Field, None]:
    """The fields and gates behind the expressions, in an order that does not depend on the decomposition."""
    found: dict[Field, None] = {TIME: None}
    stack = [view.field for x in expressions for view in x.views]
    while stack:
        field = stack.pop()
        if (field := graph.substitutes.get(field, field)) not in found:
            found[field] = None
            wide = graph.substitutes.get(field.in_range(), field) if isinstance(field, Rounded) else field
            stack += [*inputs_of(wide), *(gate.field for gate in field.warmup.gates if gate.field)]
    return dict.fromkeys(_original(graph, field) for field in found)
