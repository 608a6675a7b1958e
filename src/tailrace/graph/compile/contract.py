"""What a job reads from the simulation, for people to look at."""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from html import escape

import numpy as np
from msgspec import Struct
from rich.filesize import decimal

from tailrace.graph.compile.traffic import Reader, Sent, Traffic, readers_of
from tailrace.graph.rules.timeline import describe
from tailrace.protocol.arrays import boxes, index_lists
from tailrace.protocol.arrays.declaration import Layout
from tailrace.protocol.arrays.integers import rows_by_number
from tailrace.protocol.control.jobs import AnalysisSpec, JobSpec, Read, Steps

HEADINGS = ("array", "region", "steps", "sent", "ranks", "bytes", "share")
_SIGNS = {
    "less": "<",
    "less_equal": "<=",
    "greater": ">",
    "greater_equal": ">=",
    "equal": "==",
    "not_equal": "!=",
}


class Reading(Struct, frozen=True):
    """What a job reads of one array, on a step that all its analyses use."""

    nbytes: int
    whole_bytes: int
    ranks: int
    region: str
    steps: str
    sent: str
    """What leaves the ranks: elements, in a narrower type or their own, and summaries."""
    row_bytes: int | None = None
    """For particles, whose number is not known: the size of the columns that are sent. `nbytes` is then 0."""

    @property
    def share(self) -> float:
        return (self.row_bytes or self.nbytes) / self.whole_bytes

    def cells(self) -> tuple[str, ...]:
        size = decimal(self.nbytes) if self.row_bytes is None else f"{decimal(self.row_bytes)} a row"
        figures = f"{self.ranks:,}", size, _percent(self.share)
        return self.region, self.steps, self.sent, *figures


class Contract:
    def __init__(
        self, spec: JobSpec, layouts: Mapping[str, Layout], job: int = 0, running: Sequence[Reader] = ()
    ) -> None:
        """`running` has all the pipelines that the ranks serve, if there are more than those of this job."""
        own = readers_of(spec.analyses, job)
        self.name = spec.name
        self.arrays = readings(Traffic(running or own, layouts), own)
        self.nbytes = sum(reading.nbytes for reading in self.arrays.values())
        """The bytes that leave the ranks on a step that every analysis uses, static arrays included.

        Particles are not counted.
        """
        self.share = self.nbytes / (
            sum(layout.nbytes for layout in layouts.values() if not layout.columns) or 1
        )
        """`nbytes` as a fraction of all the arrays that the simulation declares."""

    def _title(self) -> str:
        share = _percent(self.share)
        parts = [f"{decimal(self.nbytes)} a step, {share} of the output"]
        if any(reading.row_bytes is not None for reading in self.arrays.values()):
            parts = ["particles", *parts * bool(self.nbytes)]
        return f"Job {self.name!r} reads {' and '.join(parts)}"

    def _rows(self) -> Sequence[Sequence[str]]:
        return [HEADINGS, *((name, *reading.cells()) for name, reading in self.arrays.items())]

    def __repr__(self) -> str:
        return "\n".join([self._title(), *aligned(self._rows())])

    def _repr_html_(self) -> str:
        rows = (
            "".join(f"<{tag}>{escape(cell)}</{tag}>" for cell in row)
            for n, row in enumerate(self._rows())
            for tag in ["td" if n else "th"]
        )
        return f"<table><caption>{escape(self._title())}</caption><tr>{'</tr><tr>'.join(rows)}</tr></table>"


def aligned(rows: Sequence[Sequence[str]]) -> list[str]:
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    return ["  ".join(map(str.ljust, row, widths)).rstrip() for row in rows]


def readings(traffic: Traffic, readers: Sequence[Reader]) -> dict[str, Reading]:
    """By array: what these pipelines of one job read."""
    extents: dict[str, list[boxes.Box]] = defaultdict(list)
    steps: dict[str, dict[Steps, None]] = defaultdict(dict)
    for _, _, spec in readers:
        for array, extent in _extents(spec):
            extents[array].append(extent)
            steps[array][spec.steps] = None
    sent = traffic.sent_for(readers)
    return {
        name: _reading(traffic.layouts[name], boxes.hull(extents[name]), list(steps[name]), sent[name])
        for name in sorted(extents)
    }


def _extents(spec: AnalysisSpec) -> Iterator[tuple[str, boxes.Box]]:
    """A few boxes of each array that have the same hull as all that the pipeline reads of it."""
    table = spec.reads.table()
    for number, rows in rows_by_number(table.form_numbers):
        form, own = table.forms[number], table.take(rows)
        if form.lists:
            for _, read in own.placed():
                yield read.array, index_lists.extent(read.box, read.lists, spec.index_lists)
            continue
        starts, stops, strides = own.spans[: len(form.box)].transpose(1, 0, 2)
        firsts = starts.min(axis=1)
        distances = np.hstack([starts - firsts[:, None], strides * (stops - starts > 1)])
        hull = np.array([firsts, stops.max(axis=1), np.gcd.reduce(distances, axis=1).clip(1)])
        yield form.array, tuple(map(tuple, hull.T.tolist()))


def _percent(share: float) -> str:
    return f"{100 * share:.3g}%"


def _reading(layout: Layout, hull: boxes.Box, steps: list[Steps], sent: list[Sent]) -> Reading:
    when = (
        "once" if layout.static else "every step" if Steps() in steps else " and ".join(map(describe, steps))
    )
    if layout.columns:
        return _reading_of_particles(layout, when, sent)
    count = sum(
        total(Read(layout.name, box), boxes.size(box))
        for _, reads, total in sent
        for box in boxes.disjoint([read.box for read in reads if not read.lists])
    )
    axes = map(_as_index, hull, layout.shape)
    region = f"{'part of ' * (count < boxes.size(hull))}[{', '.join(axes)}]"
    every_read = [read for kind in sent for read in kind.reads]
    forms = sorted({read.narrowed or "elements" for read in every_read if not read.summary})
    forms += ["summaries"] * any(read.summary for read in every_read)
    senders, nbytes = sum(kind.ranks for kind in sent), sum(kind.size_bytes(layout.dtype) for kind in sent)
    return Reading(nbytes, layout.nbytes, senders, region, when, " and ".join(forms))


def _reading_of_particles(layout: Layout, when: str, sent: list[Sent]) -> Reading:
    columns = {read.column for kind in sent for read in kind.reads if read.column}
    filters = (
        " & ".join(f"{test.column} {_SIGNS[test.relation]} {test.number!s}" for test in where) or "all rows"
        for where in sorted({column.where for column in columns})
    )
    names = ", ".join(sorted({column.name for column in columns} - {""})) or "their number"
    row_bytes, whole_bytes = (
        sum(np.dtype(column.dtype).itemsize for column in chosen) for chosen in (columns, layout.columns)
    )
    return Reading(0, whole_bytes, len(layout.blocks), "; ".join(filters), when, names, row_bytes)


def _as_index(span: boxes.Span, length: int) -> str:
    start, stop, stride = span
    if stop - start == 1:
        return str(start)
    return f"{start or ''}:{stop if stop + stride <= length else ''}{f':{stride}' * (stride > 1)}"
