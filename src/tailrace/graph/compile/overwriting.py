"""Keeps an analyst's function under `without_copies` from overwriting what another task also reads."""

from collections import Counter
from collections.abc import Sequence, Set

from tailrace.executor.kernels import guards
from tailrace.executor.program import APPLY, CALL, INPUT, Formula
from tailrace.graph.ir.tasks import Graph, Task


def copy_shared_arguments(graph: Graph, tasks: Sequence[Task]) -> None:
    """Makes each such call copy those of its arguments that are not its own."""
    if not graph.uncopied:
        return
    users = Counter(source for task in tasks for source in task.inputs)
    shared: set[Task] = set()
    for task in tasks:
        places = {place for place, source in enumerate(task.inputs) if source in shared}
        if task in graph.uncopied and places:
            task.details = (task.details[0], _copying(task.details[1], places))
        # A value may be a view of its one input, as a slice or a checked chunk is.
        may_be_view = task.kind == CALL and len(task.inputs) == 1 and task not in graph.uncopied
        if users[task] > 1 or (may_be_view and places):
            shared.add(task)


def _copying(formula: Formula, places: Set[int]) -> Formula:
    if formula[0] == INPUT and formula[1] in places:
        return APPLY, guards.own_copy, [formula], {}
    if formula[0] != APPLY:
        return formula
    _, function, args, keywords = formula
    named = {name: _copying(arg, places) for name, arg in keywords.items()}
    return APPLY, function, [_copying(arg, places) for arg in args], named
