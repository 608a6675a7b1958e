"""The static arrays that a run leaves to the process' next, as when a program appends to its output."""

from dataclasses import replace
from typing import NamedTuple

from tailrace.datasets.openpmd_standard import Grid
from tailrace.native.engine.settings import Settings, matches
from tailrace.native.engine.steps import Step, Variable


class LeftStatics(NamedTuple):
    fields: dict[str, Variable]
    grids: dict[str, Grid]
    shapes: dict[str, tuple[int, ...]]
    """The global shapes of the other arrays of which this rank had blocks."""

    def added_to(self, first: Step, settings: Settings) -> Step:
        """A run's first step, with the static arrays that the program has not put again.

        A missing array or another shape shows a new simulation, or a rank whose blocks have gone to others.
        """
        shapes = {name: field.shape for name, field in first.fields.items()}
        if not self.shapes.items() <= shapes.items():
            return first
        fields = {
            name: field
            for name, field in self.fields.items()
            if matches(name, settings.static) and not matches(name, settings.ignore)
        }
        grids = {name: grid for name, grid in self.grids.items() if name in fields}
        return replace(first, fields=fields | first.fields, grids=grids | first.grids)
