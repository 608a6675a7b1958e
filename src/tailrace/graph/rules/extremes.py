"""A minimum or maximum of float32 arithmetic that keeps NumPy's type, and yet has the range of float64.

Comparisons with Python numbers and saved states depend on that type. So the extreme is found in float64 and
then rounded. A sum, an alert and the analyst see the unrounded value wherever that is out of range.
"""

from dataclasses import replace
from typing import Any

import numpy as np

from tailrace.executor.program import CALL
from tailrace.graph.ir.expressions import Expression, Field, Selection
from tailrace.graph.ir.fields import Derived
from tailrace.graph.ir.precision import double, has_double_extremes, multiplies
from tailrace.graph.templates.groups import Tasks
from tailrace.graph.templates.regions import Regions
from tailrace.graph.templates.tasks import Graph


class Rounded(Derived):
    """An extreme in a narrower type. The one that it is rounded from is its twin."""

    hides_products = True

    def __init__(self, wide: Derived, dtype: np.dtype[Any]) -> None:
        super().__init__(wide.arguments)
        self._wide, self.dtype, self.edges, self.places = wide, dtype, wide.edges, wide.places
        self.blocks, self.replayable, self.repeats = wide.blocks, wide.replayable, wide.repeats
        wide.original, wide.rounds_as_original = self, True

    @property
    def form(self) -> tuple[Any, ...] | None:
        return self._wide.form and (*self._wide.form, self.dtype)

    def widened(self) -> Field:
        return self._wide

    def in_range(self) -> Field:
        return self._wide

    def build(self, graph: Graph, regions: Regions, lag: int) -> Tasks:
        wide = graph.substitutes.get(self._wide, self._wide).chunks(graph, regions, lag)
        return graph.add(CALL, (_rounded, self.dtype), [wide], self.nbytes(regions))

    def view(self) -> Selection:
        return replace(self._wide.view(), field=self)


def in_published_type(extreme: Derived, of: Expression) -> Selection:
    """The extreme of these elements, which was found with float64's range, in the type that it is given."""
    return (Rounded(extreme, of.dtype) if multiplies(of) and not has_double_extremes(of) else extreme).view()


def _rounded(dtype: np.dtype[Any], values: Any) -> Any:
    return np.asarray(values, dtype)


def is_made_of_rounded(x: Expression) -> bool:
    """Whether it is narrow arithmetic in which all the arrays that change are rounded extremes."""
    fields = [view.field for view in x.views if not (view.field.static or view.weak)]
    is_narrow = multiplies(x) and x.dtype != double(x.dtype)
    return is_narrow and bool(fields) and all(isinstance(field, Rounded) for field in fields)
