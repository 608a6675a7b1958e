"""Keeps an analyst's function under `without_copies` from overwriting what another task also reads."""

from collections.abc import Set

import numpy as np

from tailrace.executor.kernels import guards
from tailrace.executor.program import APPLY, CALL, IN_BLOCK, INPUT, Formula
from tailrace.graph.templates.tasks import Graph
from tailrace.graph.templates.uses import Uses
from tailrace.protocol.arrays.integers import starts_of


def copy_shared_arguments(graph: Graph, uses: Uses) -> None:
    """Makes each such call copy those of its arguments that are not its own."""
    if not graph.uncopied:
        return
    is_uncopied = graph.mask(np.array(graph.uncopied))
    is_shared = np.bincount(uses.sources, minlength=len(graph)) > 1
    for template in graph.templates:
        inputs, rows = template.inputs, template.rows
        gets_shared, starts = inputs.reduce(np.logical_or, is_shared[inputs.tasks]), starts_of(inputs.sizes)
        for row in (gets_shared & is_uncopied[rows]).nonzero()[0]:
            places = is_shared[inputs.tasks[starts[row] :][: inputs.sizes[row]]].nonzero()[0]
            formulas = template.details[1].values
            formulas[row] = _copying(formulas[row], set(places))
        # A value may be a view of its one input, as a slice or a checked chunk is.
        may_be_view = (template.kind == CALL) & (inputs.sizes == 1) & ~is_uncopied[rows]
        is_shared[rows] |= may_be_view & gets_shared


def _copying(formula: Formula, places: Set[int]) -> Formula:
    if formula[0] == INPUT and formula[1] in places:
        return APPLY, guards.own_copy, [formula], {}
    if formula[0] == IN_BLOCK:
        return *formula[:2], _copying(formula[2], places)
    if formula[0] != APPLY:
        return formula
    _, function, args, keywords = formula
    named = {name: _copying(arg, places) for name, arg in keywords.items()}
    return APPLY, function, [_copying(arg, places) for arg in args], named
