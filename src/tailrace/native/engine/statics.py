"""The static arrays that a run leaves to the process' next, if the program appends to its output."""

from dataclasses import replace
from typing import NamedTuple

from tailrace.datasets.openpmd_standard import Grid
from tailrace.native.engine.settings import Settings, matches
from tailrace.native.engine.steps import Step, Variable


class LeftStatics(NamedTuple):
    fields: dict[str, Variable]
    grids: dict[str, Grid]
    layouts: dict[str, object]
    """The `layout_of` each other array of which this rank had blocks."""

    def added_to(self, first: Step, settings: Settings) -> Step:
        """A run's first step, with the static arrays that the program has not put again.

        If this rank's other blocks have moved, its static ones may now be another rank's, and so are dropped.
        """
        layouts = {name: layout_of(field) for name, field in first.fields.items()}
        if not self.layouts.items() <= layouts.items():
            return first
        fields = {
            name: field
            for name, field in self.fields.items()
            if matches(name, settings.static) and not matches(name, settings.ignore)
        }
        grids = {name: grid for name, grid in self.grids.items() if name in fields}
        return replace(first, fields=fields | first.fields, grids=grids | first.grids)


def layout_of(field: Variable) -> object:
    return field.shape, [(start, values.shape) for start, values in field.chunks]
