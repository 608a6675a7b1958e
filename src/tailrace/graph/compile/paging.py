"""Divides a finished graph into the pages of its program. `executor.program` describes those."""

from typing import Any

import numpy as np

from tailrace.executor import outcomes, program, templates
from tailrace.executor.program import CALL
from tailrace.graph.compile.uses import Uses
from tailrace.graph.templates.groups import Groups, Tasks
from tailrace.graph.templates.homes import ANYWHERE
from tailrace.graph.templates.tasks import Graph
from tailrace.protocol.arrays.integers import (
    Integers,
    in_runs,
    number_rows,
    rows_by_number,
    runs_of,
    starts_of,
)
from tailrace.protocol.control.jobs import COORDINATOR, Program

MOST_PAGES = 64
"""Each page costs the compiler some time for each template, however few tasks it has."""
SIZE_BITS = 2
"""The size of a value that stays in its partition only decides when a batch of tasks ends.

So it is cut to this many binary digits, which compress far better than the sizes of uneven blocks.
"""


def write_program(graph: Graph, is_needed: Integers, uses: Uses, is_shared: bool, name: str) -> Program:
    """In a pipeline that `is_shared`, a call that raises fails only the analyses that need its value."""
    tasks, partitions, targets = _instances(graph, is_needed, uses)
    width = max(0, int(partitions.max())) // MOST_PAGES + 1
    inputs, nbytes = graph.all_inputs().take(tasks), graph.homes.nbytes[tasks]
    dropped_bits = np.maximum(np.frexp(nbytes)[1] - SIZE_BITS, 0) * (targets.sizes == 0)
    nbytes = nbytes >> dropped_bits << dropped_bits
    numbers = np.searchsorted([template.rows.stop for template in graph.templates], tasks, side="right")
    input_starts, target_starts = starts_of(inputs.sizes), starts_of(targets.sizes)
    varies = [templates.varies(template.details) for template in graph.templates]

    def excerpt(number: int, own: Tasks) -> tuple[int, Any, int]:
        template = graph.templates[number]
        details = (
            templates.take(template.details, own - template.rows.start)
            if varies[number]
            else template.details
        )
        is_attempt = is_shared and template.kind == CALL
        return template.kind, (outcomes.attempt, *details) if is_attempt else details, len(own)

    pages = {}
    for page, rows in rows_by_number((partitions // width).astype(np.int8)):
        own, input_counts, target_counts = tasks[rows], inputs.sizes[rows], targets.sizes[rows]
        pages[page] = program.Page(
            [excerpt(number, own[run]) for number, run in runs_of(numbers[rows])],
            own,
            partitions[rows],
            nbytes[rows],
            input_counts,
            inputs.tasks[in_runs(input_starts[rows], input_counts)],
            target_counts,
            targets.tasks[in_runs(target_starts[rows], target_counts)],
        )
    return program.dump(pages, width, f"analysis {name!r}")


def _instances(graph: Graph, is_needed: Integers, uses: Uses) -> tuple[Tasks, Integers, Groups]:
    """The needed tasks in order, their partitions, and for each the other partitions that use it.

    A task that can run ANYWHERE is listed once for each partition that uses it.
    """
    homes = graph.homes.partitions[: len(graph)]
    crosses = homes[uses.sources] != homes[uses.users]
    sources, places = uses.sources[crosses], homes[uses.users[crosses]]
    firsts, _ = number_rows([sources, places - COORDINATOR], len(sources))
    firsts = firsts[sources[firsts].argsort(kind="stable")]
    sources, places = sources[firsts], places[firsts]
    counts = np.bincount(sources, minlength=len(graph))
    tasks = np.arange(len(graph)).repeat(np.where(homes == ANYWHERE, counts, is_needed))
    partitions, is_repeated = homes[tasks], homes[sources] == ANYWHERE
    targets = Groups(places[~is_repeated], counts[tasks] * (partitions != ANYWHERE))
    partitions[partitions == ANYWHERE] = places[is_repeated]
    return tasks, partitions, targets
