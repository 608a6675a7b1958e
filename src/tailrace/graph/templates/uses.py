"""The edges of a finished graph."""

from typing import NamedTuple

from tailrace.graph.templates.groups import Tasks
from tailrace.graph.templates.tasks import Graph
from tailrace.protocol.arrays.integers import Integers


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
