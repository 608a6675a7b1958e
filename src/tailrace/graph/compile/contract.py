"""What a job reads from the simulation, for people to look at."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from html import escape
from typing import NamedTuple

from rich.filesize import decimal

from tailrace.graph.rules.timeline import describe
from tailrace.protocol.arrays import boxes, index_lists
from tailrace.protocol.arrays.declaration import Layout
from tailrace.protocol.control.jobs import JobSpec, Read, Steps
from tailrace.protocol.wire import documents, pushdown


class Reading(NamedTuple):
    """What a job reads of one array, on a step that all its analyses use."""

    nbytes: int
    whole_bytes: int
    ranks: int
    region: str
    steps: str
    sent: str
    """What leaves the ranks: elements, in a narrower type or their own, and summaries."""

    @property
    def share(self) -> float:
        return self.nbytes / self.whole_bytes


class Contract:
    def __init__(self, spec: JobSpec, layouts: Mapping[str, Layout]) -> None:
        read: dict[str, dict[int, list[Read]]] = defaultdict(lambda: defaultdict(list))
        steps: dict[str, dict[Steps, None]] = defaultdict(dict)
        for analysis in pushdown.on_their_own(spec.analyses, layouts):
            for rank, reads in analysis.reads.items():
                for one in reads:
                    read[one.array][rank].append(one)
                    steps[one.array][analysis.steps] = None
        lists = {digest: packed for each in spec.analyses for digest, packed in each.index_lists.items()}
        self.name = spec.name
        self.arrays = {
            name: _reading(layouts[name], read[name], list(steps[name]), lists) for name in sorted(read)
        }
        self.nbytes = spec.read_bytes
        """The bytes that leave the ranks on a step that every analysis uses, static arrays included."""
        self.share = self.nbytes / (sum(layout.nbytes for layout in layouts.values()) or 1)
        """`nbytes` as a fraction of all the arrays that the simulation declares."""

    def _title(self) -> str:
        share = _percent(self.share)
        return f"Job {self.name!r} reads {decimal(self.nbytes)} a step, {share} of the output"

    def _rows(self) -> Sequence[Sequence[str]]:
        return [("array", "region", "steps", "sent", "ranks", "bytes", "share")] + [
            (name, x.region, x.steps, x.sent, f"{x.ranks:,}", decimal(x.nbytes), _percent(x.share))
            for name, x in self.arrays.items()
        ]

    def __repr__(self) -> str:
        rows = self._rows()
        widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
        return "\n".join([self._title(), *("  ".join(map(str.ljust, row, widths)).rstrip() for row in rows)])

    def _repr_html_(self) -> str:
        rows = (
            "".join(f"<{tag}>{escape(cell)}</{tag}>" for cell in row)
            for n, row in enumerate(self._rows())
            for tag in ["td" if n else "th"]
        )
        return f"<table><caption>{escape(self._title())}</caption><tr>{'</tr><tr>'.join(rows)}</tr></table>"


def _percent(share: float) -> str:
    return f"{100 * share:.3g}%"


def _reading(
    layout: Layout, by_rank: dict[int, list[Read]], steps: list[Steps], lists: index_lists.Table
) -> Reading:
    unlisted = ([read.box for read in reads if not read.lists] for reads in by_rank.values())
    count = sum(boxes.size(box) for own in unlisted for box in boxes.disjoint(own))
    hull = boxes.hull(index_lists.extent(x.box, x.lists, lists) for reads in by_rank.values() for x in reads)
    axes = map(_as_index, hull, layout.shape)
    region = f"{'part of ' * (count < boxes.size(hull))}[{', '.join(axes)}]"
    when = (
        "once" if layout.static else "every step" if Steps() in steps else " and ".join(map(describe, steps))
    )
    counted = [read for reads in by_rank.values() for read in pushdown.distinct(reads)]
    forms = sorted({read.narrowed or "elements" for read in counted if not read.summary})
    forms += ["summaries"] * any(read.summary for reads in by_rank.values() for read in reads)
    nbytes = sum(documents.sent_bytes(read, layout.dtype) for read in counted)
    return Reading(nbytes, layout.nbytes, len(by_rank), region, when, " and ".join(forms))


def _as_index(span: boxes.Span, length: int) -> str:
    start, stop, stride = span
    if stop - start == 1:
        return str(start)
    return f"{start or ''}:{stop if stop + stride <= length else ''}{f':{stride}' * (stride > 1)}"
