"""What a job reads from the simulation, for people to look at."""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from html import escape

import numpy as np
from msgspec import Struct
from msgspec.structs import replace
from rich.filesize import decimal

from tailrace.graph.compile.traffic import ReadingPipeline, Sent, TileTraffic, readers_of
from tailrace.graph.rules.timeline import describe
from tailrace.protocol.arrays import boxes, index_lists
from tailrace.protocol.arrays.declaration import Layout
from tailrace.protocol.arrays.integers import rows_by_number
from tailrace.protocol.control.jobs import AnalysisSpec, JobSpec, Read, Steps
from tailrace.protocol.wire.sum_costs import Verdict

HEADINGS = ("array", "region", "steps", "sent", "ranks", "bytes", "share")
_SIGNS = {
    "less": "<",
    "less_equal": "<=",
    "greater": ">",
    "greater_equal": ">=",
    "equal": "==",
    "not_equal": "!=",
}


class ArrayReading(Struct, frozen=True):
    """What a job reads of one array, on a step that all its analyses use."""

    nbytes: int
    whole_bytes: int
    ranks: int
    region: str
    steps: str
    sent: str
    """What leaves the ranks: elements, in a narrower type or their own, summaries and sums."""
    row_bytes: int | None = None
    """For particles, whose number is not known: the size of the columns that are sent. `nbytes` is then 0."""
    why: tuple[str, ...] = ()
    """For the job's reductions of the array: whether the ranks make them or the workers, and why."""

    @property
    def share(self) -> float:
        return (self.row_bytes or self.nbytes) / self.whole_bytes

    def cells(self) -> tuple[str, ...]:
        size = decimal(self.nbytes) if self.row_bytes is None else f"{decimal(self.row_bytes)} a row"
        figures = f"{self.ranks:,}", size, _percent(self.share)
        return self.region, self.steps, self.sent, *figures


class Contract:
    def __init__(
        self,
        spec: JobSpec,
        layouts: Mapping[str, Layout],
        job: int = 0,
        running: Sequence[ReadingPipeline] = (),
    ) -> None:
        """`running` has all the pipelines that the ranks serve, if there are more than those of this job."""
        priority = next((reader.priority for reader in running if reader.pipeline == job), 0)
        own = readers_of(spec.analyses, job, priority)
        self.name = spec.name
        self.arrays = readings(TileTraffic(running or own, layouts), own)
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

    def _reasons(self) -> list[str]:
        return [f"{name}: {reason}" for name, reading in self.arrays.items() for reason in reading.why]

    def __repr__(self) -> str:
        return "\n".join([self._title(), *aligned(self._rows()), *self._reasons()])

    def _repr_html_(self) -> str:
        rows = (
            "".join(f"<{tag}>{escape(cell)}</{tag}>" for cell in row)
            for n, row in enumerate(self._rows())
            for tag in ["td" if n else "th"]
        )
        table = f"<table><caption>{escape(self._title())}</caption><tr>{'</tr><tr>'.join(rows)}</tr></table>"
        return table + "".join(f"<p>{escape(reason)}</p>" for reason in self._reasons())


def aligned(rows: Sequence[Sequence[str]]) -> list[str]:
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    return ["  ".join(map(str.ljust, row, widths)).rstrip() for row in rows]


def readings(traffic: TileTraffic, readers: Sequence[ReadingPipeline]) -> dict[str, ArrayReading]:
    """By array: what these pipelines of one job read."""
    extents: dict[str, list[boxes.Box]] = defaultdict(list)
    steps: dict[str, dict[Steps, None]] = defaultdict(dict)
    for _, _, spec in readers:
        for array, extent in _extents(spec):
            extents[array].append(extent)
            steps[array][spec.steps] = None
    sent, why = traffic.sent_for(readers), _reasons(traffic, readers)
    return {
        name: replace(
            _reading(traffic.layouts[name], boxes.hull(extents[name]), list(steps[name]), sent[name]),
            why=tuple(sorted(why[name])),
        )
        for name in sorted(extents)
    }


def _reasons(traffic: TileTraffic, readers: Sequence[ReadingPipeline]) -> dict[str, set[str]]:
    """Each array's `ArrayReading.why`. The dearest rank stands for all that share its outcome."""
    reasons: dict[str, set[str]] = defaultdict(set)
    found: dict[tuple[str, bool, bool], list[Verdict]] = defaultdict(list)
    for read, verdict in traffic.verdicts_for(readers):
        found[read.array, verdict.is_made, verdict.cost > 1].append(verdict)
    for (array, is_made, is_dear), verdicts in found.items():
        sums, cost, replaced = max(verdicts, key=lambda verdict: (verdict.cost, -verdict.replaced))
        together = f"the {sums} reductions" if sums > 1 else "the reduction"
        if is_made:
            reason = f"the ranks reduce it, since {together} should cost {cost:.0%} of sending it"
        elif is_dear:
            reason = f"the workers reduce it, since {together} would cost a rank {cost:.0%} of sending it"
        else:
            reason = f"the workers reduce it, since {1 - replaced:.0%} of those elements are needed anyway"
        reasons[array].add(reason)
    for _, _, spec in readers:
        for array, own in spec.unsummed.items():
            reasons[array].update(f"the workers make a reduction, since {reason}" for reason in own)
    return reasons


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


def _reading(layout: Layout, hull: boxes.Box, steps: list[Steps], sent: list[Sent]) -> ArrayReading:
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
    forms += sorted({"summaries" if read.is_tiny else "sums" for read in every_read if read.summary})
    senders, nbytes = sum(kind.ranks for kind in sent), sum(kind.size_bytes(layout.dtype) for kind in sent)
    return ArrayReading(nbytes, layout.nbytes, senders, region, when, " and ".join(forms) or "nothing")


def _reading_of_particles(layout: Layout, when: str, sent: list[Sent]) -> ArrayReading:
    columns = {read.column for kind in sent for read in kind.reads if read.column}
    filters = (
        " & ".join(f"{test.column} {_SIGNS[test.relation]} {test.number!s}" for test in where) or "all rows"
        for where in sorted({column.where for column in columns})
    )
    names = ", ".join(sorted({column.name for column in columns} - {""})) or "their number"
    row_bytes, whole_bytes = (
        sum(np.dtype(column.dtype).itemsize for column in chosen) for chosen in (columns, layout.columns)
    )
    return ArrayReading(0, whole_bytes, len(layout.blocks), "; ".join(filters), when, names, row_bytes)


def _as_index(span: boxes.Span, length: int) -> str:
    start, stop, stride = span
    if stop - start == 1:
        return str(start)
    return f"{start or ''}:{stop if stop + stride <= length else ''}{f':{stride}' * (stride > 1)}"
