"""The edges of a finished graph, and the memory of the values that wait on them."""

from typing import NamedTuple

import numpy as np

from tailrace.executor.kernels import elementwise
from tailrace.executor.program import CALL, RECALL
from tailrace.graph.ir.fields import JOIN_BYTES
from tailrace.graph.templates.groups import Tasks
from tailrace.graph.templates.homes import ANYWHERE
from tailrace.graph.templates.tasks import Graph
from tailrace.protocol.arrays.integers import Integers, distinct, number_rows
from tailrace.protocol.control.by_partition import Amounts
from tailrace.protocol.control.jobs import COORDINATOR


class Uses(NamedTuple):
    """An entry for each input of each task that is needed."""

    sources: Tasks
    users: Tasks
    origins: Integers
    places: Integers
    """The partitions of the sources, and those of the users."""


def uses_of(graph: Graph, is_needed: Integers) -> Uses:
    inputs = graph.all_inputs()
    sources, users, partitions = inputs.tasks, inputs.owners, graph.homes.partitions
    if not is_needed.all():
        sources, users = sources[counts := is_needed[users]], users[counts]
    return Uses(sources, users, partitions[sources], partitions[users])


def scratch_bytes(graph: Graph, is_needed: Integers, uses: Uses) -> Amounts:
    """Estimates, by partition, the memory of the intermediate values that wait during a step.

    A value waits if it is combined with one that takes more exchanges between partitions to make. The rest
    are used at once.
    A join is held beside the chunks that it is made of, so a large one needs room for twice its size.
    """
    homes, (sources, users, origins, places) = graph.homes, uses
    exchanges, owners, is_join = _count_exchanges(graph), np.arange(len(graph)), graph.mask()
    for template in graph.templates:
        is_join[template.rows] = template.calls(elementwise.join)
        if template.calls(elementwise.pick):  # Its value lies in the memory of its input.
            owners[template.rows] = owners[template.inputs.tasks]
    is_remote = (origins != places) & (origins != ANYWHERE)
    early = ((origins == places) & (exchanges[sources] < exchanges[users])).nonzero()[0]
    early = early[homes.kinds[owners[sources[early]]] == CALL]
    values = np.concatenate([sources[is_remote], owners[sources[early]]])
    places = np.concatenate([places[is_remote], places[early]])
    firsts, _ = number_rows([values, places - COORDINATOR], len(values))
    # The coordinator's entry is the last.
    scratch = np.zeros(max(0, homes.partitions[: len(graph)].max()) + 2, int)
    np.add.at(scratch, places[firsts], homes.nbytes[values[firsts]])
    joins = (is_join & is_needed & (homes.nbytes[: len(graph)] > JOIN_BYTES)).nonzero()[0]
    np.maximum.at(scratch, homes.partitions[joins], 2 * homes.nbytes[joins])
    partitions = distinct(np.concatenate([places, homes.partitions[joins]]) - COORDINATOR)[0] + COORDINATOR
    return Amounts.totals(partitions, scratch[partitions])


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
