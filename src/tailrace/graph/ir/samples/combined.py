"""A statistic of samples that lie on many ranks: a kernel on each rank's share, and a tree that combines."""

from collections.abc import Callable, Sequence
from functools import partial
from itertools import chain
from typing import Any, NamedTuple

import numpy as np

from tailrace.executor.kernels.samples import tallies
from tailrace.executor.kernels.samples.binning import Binning
from tailrace.executor.kernels.samples.rows import RowPass, padded_column
from tailrace.executor.kernels.samples.statistics import Histogram, Statistic, start_on_chunks
from tailrace.executor.program import CALL
from tailrace.graph.ir.expressions import Expression, Selection
from tailrace.graph.ir.fields import Derived
from tailrace.graph.ir.lowering import deferred, gather, whole
from tailrace.graph.ir.sums import decline
from tailrace.graph.templates.groups import Groups, Tasks
from tailrace.graph.templates.homes import ANYWHERE, NOWHERE
from tailrace.graph.templates.regions import Regions
from tailrace.graph.templates.tasks import Graph
from tailrace.protocol.arrays.row_tables import FOUND


class Answer(NamedTuple):
    """What a statistic gives: an array, or with the type `object` any Python object."""

    shape: tuple[int, ...]
    dtype: np.dtype[Any]
    partial_bytes: int = 0
    """The size of a partial result, if that differs from the answer's."""
    columns: tuple[tuple[str, "Answer"], ...] = ()
    """For a `RowTable`: the name and the form of each column, once it is padded."""


class Combined(Derived):
    """`start` gets the matching chunks of the `samples`, and then the whole `numbers` and `parameters`.

    The statistic merges what that returns for each cell, and concludes with the parameters.
    """

    in_whole_cells = True
    formulas: Sequence[Expression] = ()
    """For particles: the maths and the masks that `start` works out for each row."""
    count_rows: Callable[[], "Combined"] | None = None
    """For particles: makes the number of the rows that it is a statistic of."""

    def __init__(
        self,
        statistic: Statistic,
        answer: Answer,
        samples: Sequence[Expression],
        parameters: Sequence[Expression],
        numbers: Sequence[Expression] = (),
        start: Callable[..., Any] | None = None,
    ) -> None:
        super().__init__([*samples, *numbers, *parameters])
        self._samples, self._numbers, self._parameters = samples, numbers, parameters
        self._start = start or partial(start_on_chunks, statistic, len(samples))
        self._merge, self._conclude = statistic.merge, partial(statistic.conclude, len(parameters))
        self.edges, self.dtype = tuple((0, length) for length in answer.shape), answer.dtype
        self.opaque, self._partial_bytes = answer.dtype.hasobject, answer.partial_bytes
        self.columns = answer.columns
        types = [x.dtype for x in samples], [x.dtype for x in parameters]
        self._is_binning = not start and isinstance(statistic, Histogram) and statistic.is_plain(*types)

    @property
    def form(self) -> tuple[Any, ...]:
        return self.arguments, self._start

    def build(self, graph: Graph, regions: Regions, lag: int) -> Tasks:
        answer_bytes = int(self.nbytes(regions)[0])
        nbytes, parts = self._partial_bytes or answer_bytes, self._samples[0].all_parts()
        parameters = [whole(graph, x, lag) for x in self._parameters]
        shared = [*(whole(graph, x, lag) for x in self._numbers), *parameters]
        start, merge, conclude = self._start, self._merge, self._conclude
        if self._is_binning:
            views = [view for x in self._samples for view in x.views]
            decline(graph, views, "a histogram would cost put several times as much as the copy")
            kernels, inputs = zip(*[deferred(graph, x, parts, lag) for x in self._samples], strict=True)
            start, chunks = Binning(kernels, start, len(parameters)).run, [*chain(*inputs)]
        else:
            chunks = [gather(graph, x, parts, lag) for x in self._samples]
        # The size of a rank's particles is not known, so nothing else would keep the task beside them.
        # A constant or the time is known everywhere, and so gives the task no place.
        homes = graph.homes.where_pinned(chunks[0])
        homes[(homes == ANYWHERE) | (len(chunks) > len(self._samples))] = NOWHERE
        if isinstance(start, RowPass):
            start, merge = partial(tallies.start, start), partial(tallies.merge, merge)
            conclude = partial(tallies.conclude, conclude)
        partials = graph.add(CALL, (start,), [*chunks, *shared], nbytes, homes)
        merged = graph.narrow(merge, Groups.of_all(partials), nbytes)
        return graph.add(CALL, (conclude,), [*parameters, merged], answer_bytes or nbytes)


class TableColumn(Derived):
    """One column of a statistic whose answer is a `RowTable`, padded to the most rows that it may have."""

    in_whole_cells = True
    replayable = False

    def __init__(self, table: Expression, name: str, answer: Answer) -> None:
        super().__init__([table])
        self._details = (padded_column, name)
        self.edges, self.dtype = tuple((0, length) for length in answer.shape), answer.dtype

    def build(self, graph: Graph, regions: Regions, lag: int) -> Tasks:
        return graph.add(CALL, self._details, [whole(graph, self.arguments[0], lag)], self.nbytes(regions))


def as_arrays(step: Any) -> Any:
    """A table of rows as a dict of arrays of one fixed length. The value of any other step stays as it is."""
    if isinstance(step, Selection) and isinstance(step.field, Combined) and step.field.columns:
        if len(dict(step.field.columns)) < len(step.field.columns):
            raise ValueError(f"this adds a column {FOUND!r}, so leave the simulation's out, as in e[['x']]")
        return {name: TableColumn(step, name, answer).view() for name, answer in step.field.columns}
    return step
