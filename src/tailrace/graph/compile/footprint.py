"""Estimates the memory that a finished graph's intermediate values take during one step."""

from typing import NamedTuple

import numpy as np

from tailrace.executor import remote_calls
from tailrace.executor.kernels import elementwise
from tailrace.executor.program import CALL, PIECE, RECALL
from tailrace.graph.templates.groups import Tasks
from tailrace.graph.templates.homes import ANYWHERE
from tailrace.graph.templates.tasks import Graph
from tailrace.graph.templates.template import Template
from tailrace.graph.templates.uses import Uses
from tailrace.protocol.arrays.integers import Integers, number_rows
from tailrace.protocol.arrays.summaries import PACKED
from tailrace.protocol.control.by_partition import Amounts
from tailrace.protocol.control.jobs import COORDINATOR

REDUCTION = 16
"""A task counts as a reduction if its largest input is more than this many times its value."""
COPIES_FOR_A_CALLER = 3
"""The inputs and the value of a concurrent call are packed, pass through a store, and are unpacked."""


class Footprint(NamedTuple):
    """`AnalysisSpec` explains the fields."""

    scratch_bytes: Amounts
    sent_bytes: Amounts
    received_bytes: Amounts
    working_bytes: int


def footprint_of(graph: Graph, is_needed: Integers, uses: Uses) -> Footprint:
    """A value waits if it comes from another partition, or is combined with one that takes more exchanges.

    The rest are used at once, so an executor holds those of only one chunk at a time.
    """
    (sources, users, origins, places), exchanges = uses, _count_exchanges(graph)
    owners, is_allocated = np.arange(len(graph)), graph.homes.kinds[: len(graph)] == CALL
    for template in graph.templates:
        if template.calls(elementwise.pick):  # Its value lies in the memory of its input.
            owners[template.rows] = owners[template.inputs.tasks]
        elif template.kind == PIECE:  # A piece is read in place, unless it has to be unpacked.
            _, _, _, narrowed, *_ = template.details
            is_allocated[template.rows] = narrowed == PACKED
    remote = ((origins != places) & (origins != ANYWHERE)).nonzero()[0]
    early = ((origins == places) & (exchanges[sources] < exchanges[users])).nonzero()[0]
    early = early[is_allocated[owners[sources[early]]]]
    is_fleeting = is_needed & is_allocated & (owners == np.arange(len(graph)))
    is_fleeting[owners[sources[early]]] = False
    waiting = np.concatenate([sources[remote], owners[sources[early]]])
    return Footprint(
        _totals(graph, waiting, np.concatenate([places[remote], places[early]])),
        _totals(graph, sources[remote], places[remote], by_origin=True),
        _totals(graph, sources[remote], places[remote]),
        _working_bytes(graph, is_needed, graph.homes.nbytes[: len(graph)] * is_fleeting, sources),
    )


def _totals(graph: Graph, values: Tasks, places: Integers, *, by_origin: bool = False) -> Amounts:
    """By partition: the size of these values, each of which counts once for each of its places."""
    firsts, _ = number_rows([values, places - COORDINATOR], len(values))
    partitions = graph.homes.partitions[values[firsts]] if by_origin else places[firsts]
    return Amounts.totals(partitions, graph.homes.nbytes[values[firsts]])


def _working_bytes(graph: Graph, is_needed: Integers, sizes: Integers, sources: Tasks) -> int:
    """The most that any task takes with those that lead up to it in its partition, in their worst order.

    `sizes` has those of the values that are used at once, and 0 for the others.
    """
    nbytes, partitions = graph.homes.nbytes, graph.homes.partitions[: len(graph)]
    is_shared = np.bincount(sources, minlength=len(graph)) > 1
    # A value with several users is counted on each path, so all of a partition's values are a limit.
    numbers = partitions - partitions.min()
    totals = np.bincount(numbers, sizes)[numbers]
    # By task: the most that is held until it has run, and what is then still held for other tasks.
    peaks, kept, most_workspace = np.zeros(len(graph)), np.zeros(len(graph)), 0
    for template in graph.having(is_needed, CALL):
        inputs, rows = template.inputs, template.rows
        tasks = inputs.tasks
        is_local = partitions[tasks] == inputs.spread(partitions[rows])
        held = (sizes[tasks] + kept[tasks]) * is_local
        all_held = inputs.reduce(np.add, held)
        on_the_way = inputs.reduce(np.maximum, peaks[tasks] * is_local - held)
        workspace = _workspace_bytes(template, nbytes) * is_needed[rows]
        most_workspace = max(most_workspace, workspace.max())
        worst = all_held + np.maximum(on_the_way, sizes[rows] + workspace)
        peaks[rows] = np.minimum(worst, totals[rows] + most_workspace)
        for_others = (sizes[tasks] * is_shared[tasks] + kept[tasks]) * is_local
        kept[rows] = np.minimum(totals[rows], inputs.reduce(np.add, for_others))
        # After a reduction, the chunk's other tasks run before any other chunk's.
        kept[rows] *= nbytes[rows] * REDUCTION >= inputs.reduce(np.maximum, nbytes[tasks])
    return int(peaks.max(where=is_needed, initial=0))


def _workspace_bytes(template: Template, nbytes: Integers) -> Integers | int:
    if template.workspace_bytes is not None:
        return template.workspace_bytes
    if template.calls(elementwise.pick) or template.calls(elementwise.join):
        return 0
    if template.calls(remote_calls.call):
        passed: Integers = (
            template.inputs.reduce(np.add, nbytes[template.inputs.tasks]) + nbytes[template.rows]
        )
        return COPIES_FOR_A_CALLER * passed
    largest: Integers = template.inputs.reduce(np.maximum, nbytes[template.inputs.tasks])
    return largest.clip(min=nbytes[template.rows])


def _count_exchanges(graph: Graph) -> Integers:
    """For each task, the most exchanges between partitions on a path to it. A recall counts as one."""
    partitions, exchanges = graph.homes.partitions, np.zeros(len(graph), int)
    for template in graph.templates:
        inputs, rows = template.inputs, template.rows
        origins = partitions[inputs.tasks]
        arrivals = exchanges[inputs.tasks] + (origins != inputs.spread(partitions[rows]))
        latest = inputs.reduce(np.maximum, np.where(origins == ANYWHERE, -1, arrivals), initial=-1)
        exchanges[rows] = np.where(latest < 0, template.kind == RECALL, latest)
    return exchanges
