"""The tasks that save a pipeline's state, how much memory that takes, and the map of its scans' slots."""

from collections import Counter
from collections.abc import Mapping, Sequence
from itertools import chain
from math import prod
from typing import Any

import numpy as np

from tailrace.executor import packing
from tailrace.executor.kernels import histories
from tailrace.executor.program import SAVE
from tailrace.executor.templates import Several, Varying
from tailrace.graph.blockwise.scans import State, scans_behind
from tailrace.graph.compile.placing import place_state
from tailrace.graph.ir.expressions import Expression
from tailrace.graph.templates.groups import Groups, Tasks, side_by_side
from tailrace.graph.templates.regions import as_table
from tailrace.graph.templates.tasks import Graph
from tailrace.protocol.arrays.integers import Integers, distinct, number_rows, starts_of
from tailrace.protocol.control.by_partition import NO_AMOUNTS, UNUSED_SPAN, Amounts, BoxTable
from tailrace.protocol.control.jobs import COORDINATOR, NO_SLOTS, OBJECT, StateMap, StateSlot, StateSlots
from tailrace.protocol.state.snapshots import REVISED


def save_state(graph: Graph) -> Tasks:
    """Places the slots, and returns a task for each partition that saves some."""
    # An update can recall further slots, which then join the list that is being walked.
    found = [slots.updates for slots in graph.slots]
    if not found:
        return np.zeros(0, int)
    recalls, updates = np.concatenate([slots.recalls for slots in graph.slots]), np.concatenate(found)
    _lengthen_lags(graph)
    place_state(graph, recalls, updates)
    partitions, owners = distinct(graph.homes.partitions[recalls] - COORDINATOR)
    numbers, counts = held = Groups.by_number(np.arange(len(recalls)), owners)
    gates, positions = _gates(graph, held)
    details = Several.of(counts, (Varying.listed(numbers.tolist()), positions))
    return graph.add(SAVE, details, [Groups(updates[numbers], counts), gates], 0, partitions + COORDINATOR)


def _gates(graph: Graph, held: Groups) -> tuple[Groups, Several]:
    """Takes the numbers of each partition's slots.

    Returns each partition's gates, and the positions of each slot's gates among the inputs of its SAVE.
    """
    by_slot = (side_by_side(slots.gates, len(slots.recalls)) for slots in graph.slots)
    gates, sizes = Groups.end_to_end(by_slot).take(held.tasks)
    owners = held.owners.repeat(sizes)
    firsts, numbers = number_rows([owners, gates], len(gates))
    counts = np.bincount(owners[firsts], minlength=len(held.sizes))
    positions = numbers + (held.sizes - starts_of(counts))[owners]
    return Groups(gates[firsts], counts), Several.of(sizes, Varying.of_integers(positions))


def longest_looks_back(graph: Graph, counts: Integers) -> Integers:
    """For each task that recalls a lag: how many steps the tasks of the mask look back in it, at most."""
    lags = np.zeros(len(graph), int)
    for template in graph.templates:
        if template.calls(histories.look_back):
            np.maximum.at(lags, template.inputs.firsts[counts[template.rows]], template.details[1])
    return lags


def _lengthen_lags(graph: Graph) -> None:
    lags, nbytes = longest_looks_back(graph, ~graph.mask()), graph.homes.nbytes
    for slots in graph.slots:
        if slots.kind == "lag":
            # The details of the slots' updates hold this very array.
            np.maximum(slots.lengths, lags[slots.recalls], out=slots.lengths)
            nbytes[slots.recalls] = nbytes[slots.updates] = slots.field.nbytes(slots.regions) * slots.lengths


def state_sizes(graph: Graph) -> tuple[Amounts, Amounts]:
    """`AnalysisSpec.state_bytes` and `renewed_bytes`."""
    shares, is_marked = np.ones((len(graph), 2)), False
    for slots in graph.slots:
        if slots.kind == "value" and slots.field.turnover:
            shares[slots.recalls], is_marked = slots.field.turnover, True
        elif slots.kind != "value" and not slots.field.opaque and slots.field.dtype.kind in "biufc":
            value_bytes = graph.homes.nbytes[slots.recalls] // slots.lengths
            if (are_blobs := value_bytes >= packing.APART_BYTES).any():
                # A step makes one segment, and the oldest stays until its last value has left.
                lengths = slots.lengths[are_blobs]
                new = histories.longest_segment(lengths, value_bytes[are_blobs])
                shares[slots.recalls[are_blobs]] = np.column_stack([new / lengths, 1 + (new - 1) / lengths])
                is_marked = True
    recalls = graph.mask(*(slots.recalls for slots in graph.slots)).nonzero()[0]
    renewed, held = (shares[recalls].T * graph.homes.nbytes[recalls]).round().astype(int)
    partitions = graph.homes.partitions[recalls]
    return Amounts.totals(partitions, held), Amounts.totals(partitions, renewed) if is_marked else NO_AMOUNTS


def restored_sizes(graph: Graph) -> Amounts:
    """`AnalysisSpec.restored_bytes`."""
    recalls = graph.mask(*(slots.recalls for slots in graph.slots)).nonzero()[0]
    return Amounts.totals(graph.homes.partitions[recalls], graph.homes.nbytes[recalls])


def map_state(graph: Graph, expressions: Sequence[Expression]) -> StateMap:
    """Names each array of state by the number of its scan and its own, and finds its chunks' slots.

    A scan whose arrays are all optional shares the number of the one before it.
    """
    carried = Counter[State]()
    for slots in graph.slots:
        carried[slots.field] += len(slots.numbers)

    def is_whole(state: State) -> bool:
        return carried[state] == _count_chunks(state)

    names: dict[State, str] = {}
    optional_scans: list[str] = []
    arrays, keys, is_complete, scan_number = {}, {}, True, -1
    for scan in (scans := scans_behind(expressions)):
        if scan.optional and len(scan.optional) == len(scan.states):
            optional_scans.append(scan.optional[scan.states[0]])
        else:
            scan_number += 1
        optional: dict[State, str] = {}
        for number, state in enumerate(scan.states):
            name, shape = f"{scan_number}.{number}", tuple(edges[-1] for edges in state.edges)
            kind = OBJECT if state.opaque else describe(shape, state.dtype)
            if state in scan.optional:
                optional[state] = f"{name} of {scan.optional[state]}: {kind}"
                continue
            names[state], arrays[name], keys[name] = name, kind, f"{scan_number}{scan.keys[number]}"
            is_complete &= is_whole(state)
        if scan.revised:
            arrays[f"{scan_number}.revised"] = f"{REVISED}{scan.revised};"
        # Where all of a scan is optional, a part of it would not fit the initial values of the rest.
        if len(optional) < len(scan.states) or all(map(is_whole, optional)):
            names |= optional
    timed = {state for scan in scans if scan.follows_clock for state in scan.states}
    has_others = any(slots.field not in timed for slots in graph.slots)
    clock_slots = [slots.numbers.tolist() for slots in graph.slots if has_others and slots.field in timed]
    return StateMap(
        arrays,
        _named_slots(graph, names),
        is_complete,
        optional=" and ".join(optional_scans),
        keys=keys,
        follows_clock=any(scan.follows_clock for scan in scans),
        clock_slots=[*chain(*clock_slots)],
        has_other_scans=not all(scan.follows_clock for scan in scans),
    )


def describe(shape: Sequence[int], dtype: Any) -> str:
    return f"{np.dtype(dtype)}{list(shape)}"


def _named_slots(graph: Graph, names: Mapping[State, str]) -> StateSlots:
    """The slots of those chunks of the states that are carried."""
    chosen = [slots for state in names for slots in graph.slots if slots.field is state]
    tables = []
    for slots in chosen:
        box, partitions = slots.regions.spans(), graph.homes.partitions[slots.recalls]
        form = StateSlot(0, 0, names[slots.field], (UNUSED_SPAN,) * len(box))
        tables.append(BoxTable([form], partitions, np.zeros_like(partitions), as_table(box, len(partitions))))
    numbers = [slots.numbers for slots in chosen]
    return StateSlots.of_table(np.concatenate(numbers), BoxTable.end_to_end(tables)) if chosen else NO_SLOTS


def _count_chunks(state: State) -> int:
    return len(state.blocks.regions) if state.blocks else prod(len(edges) - 1 for edges in state.edges)
