"""The tasks that put regions together from their parts."""

from typing import Any

import numpy as np

from tailrace.executor import templates
from tailrace.executor.kernels import elementwise
from tailrace.executor.program import CALL
from tailrace.executor.templates import Several, Slices, Varying, start_of
from tailrace.graph.templates.groups import Groups, Tasks
from tailrace.graph.templates.homes import NOWHERE
from tailrace.graph.templates.indices import Indices
from tailrace.graph.templates.regions import Parts, Ranges, Regions, has_lists, positions_between
from tailrace.graph.templates.tasks import Graph
from tailrace.protocol.arrays.integers import Integers, number_rows


def join(
    graph: Graph,
    regions: Regions,
    parts: Parts,
    tasks: Tasks,
    dtype: np.dtype[Any],
    partition: int = NOWHERE,
    turns: Integers | int = 0,
) -> Tasks:
    """One array for each region, made of the tasks for its parts. A region in one part needs no new task."""
    if len(tasks) == len(regions):
        return tasks
    chunks, several = Groups(tasks, parts.counts), (parts.counts > 1).nonzero()[0]
    places = Several.of(parts.counts, places_in(regions.repeat(parts.counts), parts.regions))
    details = templates.take((elementwise.join, regions.shapes(), places), several)
    nbytes, turns = regions.sizes() * dtype.itemsize, np.broadcast_to(turns, len(regions))
    joined = chunks.firsts
    joined[several] = graph.add(
        CALL, details, [chunks.take(several)], nbytes[several], partition, turns[several]
    )
    return joined


def places_in(wholes: Regions, parts: Regions) -> tuple[Varying[slice], ...]:
    """As details of a template: the index of each part in an array of the region that it was cut from."""
    return tuple(map(_places, wholes.axes, parts.axes))


def _places(wholes: Varying[Any], parts: Varying[Any]) -> Varying[slice]:
    if has_lists(wholes):
        return wholes.beside(parts).map(_place)
    firsts = Ranges.of(wholes).count_below(parts.integers(start_of))
    rows, codes = number_rows([firsts, lengths := parts.integers(len)], len(firsts))
    return Varying(Slices(np.column_stack([firsts[rows], firsts[rows] + lengths[rows]])), codes)


def _place(pair: tuple[Indices, Indices]) -> slice:
    whole, part = pair
    first = positions_between(whole, part).start
    return slice(first, first + len(part))
