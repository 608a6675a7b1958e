"""Divides a finished graph into the pages of its program. `executor.program` describes those."""

from collections import defaultdict
from itertools import pairwise
from typing import Any

import numpy as np

from tailrace.executor import outcomes, program, templates
from tailrace.executor.program import CALL, PIECE
from tailrace.graph.templates.groups import Groups, Tasks
from tailrace.graph.templates.homes import ANYWHERE
from tailrace.graph.templates.tasks import Graph
from tailrace.graph.templates.template import Template
from tailrace.graph.templates.uses import Uses
from tailrace.protocol.arrays.integers import Integers, in_runs, runs_of
from tailrace.protocol.control.jobs import COORDINATOR, Program

MOST_PAGES = 64
"""Each page costs the compiler some time for each template, however few tasks it has."""
SIZE_BITS = 2
"""The size of a value that stays in its partition only decides when a batch of tasks ends.

So it is cut to this many binary digits, which compress far better than the sizes of uneven blocks.
"""


def write_program(graph: Graph, is_needed: Integers, uses: Uses, is_shared: bool, name: str) -> Program:
    """In a pipeline that `is_shared`, a call that raises fails only the analyses that need its value."""
    tasks, partitions, exports = _instances(graph, is_needed, uses)
    width = max(0, int(partitions.max())) // MOST_PAGES + 1
    order = (page_numbers := (partitions // width).astype(np.int8)).argsort(kind="stable")
    tasks, partitions = tasks[order], partitions[order]
    sources, places = exports[
        :, (graph.homes.partitions[exports[0]] // width).astype(np.int8).argsort(kind="stable")
    ]
    targets = Groups(places, np.bincount(sources, minlength=len(graph))[tasks])
    inputs, nbytes = graph.all_inputs().take(tasks), graph.homes.nbytes[tasks]
    dropped_bits = np.maximum(np.frexp(nbytes)[1] - SIZE_BITS, 0) * (targets.sizes == 0)
    nbytes = nbytes >> dropped_bits << dropped_bits
    by_page = dict(runs_of(page_numbers[order]))
    excerpts, pages = _excerpts(graph, tasks, by_page, is_shared), {}
    for (page, rows), own_inputs, own_targets in zip(
        by_page.items(), inputs.split(by_page.values()), targets.split(by_page.values()), strict=True
    ):
        pages[page] = program.Page(
            excerpts[page],
            tasks[rows],
            partitions[rows],
            nbytes[rows],
            own_inputs.sizes,
            own_inputs.tasks,
            own_targets.sizes,
            own_targets.tasks,
        )
    return program.dump(pages, width, f"analysis {name!r}")


def _excerpts(
    graph: Graph, tasks: Tasks, by_page: dict[int, slice], is_shared: bool
) -> dict[int, list[tuple[int, Any, int]]]:
    """`Page.templates` for each page, whose tasks are a slice of the given ones."""
    pages, excerpts = np.array([*by_page]), defaultdict[int, list[Any]](list)
    starts = np.array([*(template.rows.start for template in graph.templates), len(graph)])
    bounds = np.array([rows.start + tasks[rows].searchsorted(starts) for rows in by_page.values()]).T
    for template, (firsts, stops) in zip(graph.templates, pairwise(bounds), strict=True):
        if not len(filled := (firsts < stops).nonzero()[0]):
            continue
        details, counts = _details_of(template, is_shared), (stops - firsts)[filled]
        if templates.varies(details):
            details = templates.take(details, tasks[in_runs(firsts[filled], counts)] - template.rows.start)
        parts = templates.split(details, counts) if len(counts) > 1 else [details]
        for page, excerpt, count in zip(pages[filled].tolist(), parts, counts.tolist(), strict=True):
            excerpts[page].append((template.kind, excerpt, count))
    return excerpts


def _details_of(template: Template, is_shared: bool) -> Any:
    if is_shared and template.kind == PIECE:  # `pieces.reader` takes all of the details but the last.
        return templates.simplified((*template.details[:-1], is_shared, template.details[-1]))
    details = templates.simplified(template.details)
    return (outcomes.attempt, *details) if is_shared and template.kind == CALL else details


def _instances(graph: Graph, is_needed: Integers, uses: Uses) -> tuple[Tasks, Integers, Integers]:
    """The needed tasks in order, their partitions, and the exports.

    An export is a pair of a task and another partition that uses it.
    A task that can run ANYWHERE is listed once for each partition that uses it.
    """
    homes = graph.homes.partitions[: len(graph)]
    crosses, width = (uses.origins != uses.places).nonzero()[0], homes.max() + 1 - COORDINATOR
    pairs = np.sort(uses.sources[crosses] * width + uses.places[crosses] - COORDINATOR)
    pairs = pairs[np.diff(pairs, prepend=-1) > 0]
    sources = pairs // width
    places = pairs - sources * width + COORDINATOR
    counts = np.bincount(sources, minlength=len(graph))
    tasks = np.arange(len(graph)).repeat(np.where(homes == ANYWHERE, counts, is_needed))
    partitions, is_repeated = homes[tasks], homes[sources] == ANYWHERE
    partitions[partitions == ANYWHERE] = places[is_repeated]
    return tasks, partitions, np.array([sources[~is_repeated], places[~is_repeated]])
