"""One rank's step: as the program wrote it, and as Tailrace's arrays."""

import re
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tailrace.bridge.particles.declaration import Particles
from tailrace.datasets.openpmd_standard import Grid, in_si
from tailrace.native.engine.messages import GLOBAL_ARRAY, Attributes
from tailrace.protocol.arrays.row_tallies import RowTally, tally_of


class Chunk(NamedTuple):
    """What one call of `Put` gave."""

    start: tuple[int, ...]
    values: NDArray[Any]


@dataclass
class AdiosVariable:
    kind: str
    dtype: np.dtype[Any]
    shape: tuple[int, ...]
    chunks: list[Chunk]
    """What this rank has put, sorted by start."""
    units: str | None = None
    unit_si: float = 1

    def values(self) -> list[NDArray[Any]]:
        return [in_si(chunk.values, self.unit_si) for chunk in self.chunks]


class AdiosStep(NamedTuple):
    """A step in ADIOS2's terms."""

    variables: dict[str, AdiosVariable]
    """All that are defined and hold numbers, whether or not this rank has put them."""
    attributes: Attributes
    unreadable: dict[str, str]
    """By variable: why its values are only a placeholder."""


class Species(NamedTuple):
    declaration: Particles
    table: Callable[[], Mapping[str, NDArray[Any]]]
    """It joins this rank's chunks, so it is called only if a job wants them."""
    tally: RowTally | None
    """It is None if the columns have no global shape."""


@dataclass
class SortedStep:
    fields: dict[str, AdiosVariable] = field(default_factory=dict)
    """The fields of which this rank has a block."""
    particles: dict[str, Species] = field(default_factory=dict)
    grids: dict[str, Grid] = field(default_factory=dict)
    """The grids of all meshes, since the rank may later get a block of any."""
    arrays: dict[str, str] = field(default_factory=dict)
    """Each variable's field or species, even if that is ignored. The keys are `without_iteration`."""
    time: float | None = None
    iteration: int | None = None
    """The program's own number for the step, if it tells one."""
    faults: dict[str, str] = field(default_factory=dict)
    """Why some fields and species are not among the others."""
    unsure_files: int = 0
    """As in `Join`. A new count needs a new leg, in which the cluster compares the ranks' counts."""

    def leave_out(self, name: str, fault: str) -> None:
        self.faults.setdefault(name, fault)
        for by_name in self.fields, self.particles, self.grids:
            by_name.pop(name, None)

    @contextmanager
    def left_out_on_error(self, name: str) -> Iterator[None]:
        try:
            yield
        except (ValueError, TypeError) as error:
            self.leave_out(name, str(error))


def without_iteration(variable: str) -> str:
    """With a file for each step, openPMD has the iteration's number in the name of every variable."""
    return re.sub(r"^/data/\d+/", "/data/", variable)


def count_rows(species: str, columns: Mapping[str, AdiosVariable]) -> int:
    """This rank's number of particles. It must have put the same rows of every column."""
    for name, variable in columns.items():
        if any(chunk.values.ndim != 1 for chunk in variable.chunks):
            raise ValueError(
                f"'{species}/{name}' is no flat array, so it cannot be a column: name it in Ignore"
            )
    spans = {name: _spans(variable) for name, variable in columns.items()}
    first = next(iter(spans.values()), [])
    if any(other != first for other in spans.values()):
        raise ValueError(
            f"a rank must put the same rows of each column of {species!r}, but put {spans}"[:1000]
        )
    return sum(stop - start for start, stop in first)


def tally_rows(columns: Iterable[AdiosVariable]) -> RowTally | None:
    """This rank's share in the global shape, for columns that have passed `count_rows`."""
    if not (shaped := [column for column in columns if column.kind == GLOBAL_ARRAY]):
        return None
    return tally_of(_spans(shaped[0]), max(column.shape[0] for column in shaped))


def _spans(column: AdiosVariable) -> list[tuple[int, int]]:
    """The runs of consecutive rows. The chunks of a local array have no start, and follow each other."""
    spans: list[tuple[int, int]] = []
    stop = 0
    for chunk in column.chunks:
        start = chunk.start[0] if chunk.start else stop
        stop = start + len(chunk.values)
        spans.append((spans.pop()[0] if spans and spans[-1][1] == start else start, stop))
    return spans


def joined(column: AdiosVariable) -> NDArray[Any]:
    parts = [chunk.values for chunk in column.chunks]
    return parts[0] if len(parts) == 1 else np.concatenate([np.empty(0, column.dtype), *parts])
