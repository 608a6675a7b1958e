"""Settles the partitions that depend on the whole graph: those of state, and those of the ends of trees."""

import numpy as np

from tailrace.executor.program import PIECE
from tailrace.graph.templates.groups import Tasks
from tailrace.graph.templates.homes import NOWHERE, Homes
from tailrace.graph.templates.tasks import Graph
from tailrace.graph.templates.template import Template
from tailrace.protocol.arrays.integers import Integers
from tailrace.protocol.control.jobs import COORDINATOR

COORDINATOR_BYTES = 4 << 20
"""How much input the tasks that move to the coordinator may have in all."""


def place_state(graph: Graph, recalls: Tasks, updates: Tasks) -> None:
    """Puts each slot where its update is computed, which can in turn settle other slots' updates."""
    homes = graph.homes
    probes, probed = np.array([*graph.probes.items()], int).reshape(-1, 2).T
    while len(recalls):
        has_moved = graph.mask(recalls[~homes.is_pinned[recalls]], probes)
        settles = ~homes.is_pinned[recalls] & (homes.partitions[updates] >= 0)
        homes.pin(recalls[settles], homes.partitions[updates[settles]])
        if not homes.is_pinned[recalls].any():
            homes.pin(recalls, _first_uses(graph)[recalls])
        is_settled = homes.is_pinned[probed]
        homes.pin(probes[is_settled], homes.partitions[probed[is_settled]])
        homes.follow_moved(graph.templates, has_moved)
        is_left = ~homes.is_pinned[recalls]
        recalls, updates = recalls[is_left], updates[is_left]


def _first_uses(graph: Graph) -> Integers:
    """For each task, the partition of the first placed task that uses it, or else the coordinator."""
    partitions = np.full(len(graph), COORDINATOR)
    for template in reversed(graph.templates):
        users = template.inputs.spread(graph.homes.partitions[template.rows])
        partitions[template.inputs.tasks[users != NOWHERE][::-1]] = users[users != NOWHERE][::-1]
    return partitions


def end_trees_at_coordinator(graph: Graph) -> None:
    """Saves a hop: each small task that first joins every rank's share moves to the coordinator."""
    homes, room_bytes, has_moved = graph.homes, COORDINATOR_BYTES, graph.mask()
    reach = _Reach(graph)
    for template in graph.templates:
        homes.follow_moved([template], has_moved)
        if not (has_everyone := reach.extend(template)).any():
            continue
        inputs = template.inputs
        ends_tree = has_everyone & (inputs.sizes > 1) & ~homes.is_pinned[template.rows]
        nbytes = inputs.reduce(np.add, homes.nbytes[inputs.tasks])
        rows = (ends_tree & _merges_peers(homes, template) & (nbytes <= room_bytes)).nonzero()[0]
        rows = rows[nbytes[rows].cumsum() <= room_bytes]
        homes.pin(moved := template.tasks[rows], COORDINATOR)
        reach.forget(moved)
        has_moved[moved], room_bytes = True, room_bytes - nbytes[rows].sum()


class _Reach:
    """How many of the sending ranks lie behind each task.

    That is the sum over its inputs, but no more than there are between the lowest and the highest of them.
    """

    def __init__(self, graph: Graph) -> None:
        self._partitions = partitions = graph.homes.partitions[: len(graph)]
        sends = np.zeros(max(0, partitions.max()) + 1, int)
        sends[partitions[graph.homes.kinds[: len(graph)] == PIECE]] = 1
        self._senders_below = np.append(0, sends.cumsum())
        self._lowest, self._highest, self._counts = np.zeros((3, len(graph)), int)

    def extend(self, template: Template) -> Integers:
        """Takes in the next template. Returns for each of its tasks whether all senders are behind it."""
        inputs, rows = template.inputs, template.rows
        own, reached = np.maximum(self._partitions[rows], 0), self._counts[inputs.tasks]
        owners, sources = inputs.owners, inputs.tasks
        if not reached.all():
            owners, sources = owners[from_ranks := reached.nonzero()[0]], sources[from_ranks]
        lowest, highest = own, own.copy()
        np.minimum.at(lowest, owners, self._lowest[sources])
        np.maximum.at(highest, owners, self._highest[sources])
        between = self._senders_below[highest + 1] - self._senders_below[lowest]
        counts = np.minimum(np.maximum(inputs.reduce(np.add, reached), 1), between)
        counts *= self._partitions[rows] >= 0
        self._lowest[rows], self._highest[rows], self._counts[rows] = lowest, highest, counts
        has_everyone: Integers = counts >= max(1, self._senders_below[-1])
        return has_everyone

    def forget(self, tasks: Tasks) -> None:
        """What follows from a value at the coordinator begins a new tree."""
        self._counts[tasks] = 0


def _merges_peers(homes: Homes, template: Template) -> Integers:
    """For each task: true of partial results from several partitions, and false of a chunk and its halos."""
    inputs = template.inputs
    partitions, nbytes = homes.partitions[inputs.tasks], homes.nbytes[inputs.tasks]
    is_local = partitions == inputs.spread(homes.partitions[template.rows])
    local = inputs.reduce(np.maximum, nbytes * is_local)
    remote = inputs.reduce(np.maximum, np.where(~is_local & (partitions >= 0), nbytes, -1), initial=-1)
    merges: Integers = (local <= remote) & ~homes.joins(template)
    return merges


def place_the_rest(graph: Graph, is_needed: Integers) -> None:
    """A task without a partition, such as an array of zeros, gets that of a needed task which uses it."""
    partitions = graph.homes.partitions
    for template in reversed(graph.templates):
        inputs, users = template.inputs.tasks, template.inputs.spread(template.tasks)
        follows = (partitions[inputs] == NOWHERE) & is_needed[users]
        partitions[inputs[follows]] = partitions[users[follows]]
