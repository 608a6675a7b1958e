"""The past of one analysis, over a campaign of any length, in bounded memory.

All stores here follow one rule. When they are full, the newest part stays whole, and the rest is thinned
evenly over its steps. So the start of a campaign is as well covered as its middle.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Collection
from operator import attrgetter
from typing import Any, NamedTuple, Self

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from tailrace.analyses.values import Alert, most_urgent
from tailrace.client import Result
from tailrace.dashboard.views import plots, thinning
from tailrace.dashboard.views.axes import PlotAxis

SERIES_ROWS = 65_536
SHOWN_POINTS = 1500
WATERFALL_COLUMNS = 4096
SHOWN_COLUMNS = 320
MOST_FRAMES = 4096
FRAME_OVERHEAD_BYTES = 2000
"""What a frame's Python objects take, roughly."""

_step_of = attrgetter("step")


class StepRange(NamedTuple):
    """The steps that a viewer looks at, both ends included."""

    first: int = 0
    last: int = np.iinfo(np.int64).max


class _RowsByStep:
    """Rows in the order of their steps, with room for `most_rows`."""

    def __init__(self, most_rows: int, *fields: tuple[Any, ...]) -> None:
        self._most_rows = most_rows
        self._room = np.empty(64, [("step", np.int64), ("time", np.float64), *fields])
        self._count = 0
        self._thinned_to = -1
        """Rows up to this step have been thinned to make room."""

    def __len__(self) -> int:
        return self._count

    @property
    def _rows(self) -> NDArray[np.void]:
        return self._room[: self._count]

    def _append(self, step: int, time: float | None, *cells: Any) -> None:
        if self._count == len(self._room):
            rows = self._rows
            if self._count >= self._most_rows:
                older, newer = np.array_split(rows, 2)
                self._thinned_to = int(older["step"][-1])
                rows = np.concatenate([self._thinned(older, self._most_rows // 4), newer])
            self._room, self._count = np.empty(min(2 * len(rows), self._most_rows), rows.dtype), len(rows)
            self._room[: len(rows)] = rows
        self._room[self._count] = step, np.nan if time is None else time, *cells
        self._count += 1

    def _within(self, span: StepRange) -> NDArray[np.void]:
        steps = self._rows["step"]
        return self._rows[np.searchsorted(steps, span.first) : np.searchsorted(steps, span.last, "right")]

    def _thinned(self, rows: NDArray[np.void], most_rows: int) -> NDArray[np.void]:
        raise NotImplementedError


class Series(_RowsByStep):
    """One number over the steps. NaN leaves a gap."""

    def __init__(self, capacity: int = 1) -> None:
        """`capacity` multiplies the usual limit."""
        fields = ("value", np.float64), ("fired", np.float32), ("error", np.float64)
        super().__init__(capacity * SERIES_ROWS, *fields)

    def append(
        self, step: int, time: float | None, value: float, fired: bool = False, error: float = np.nan
    ) -> None:
        self._append(step, time, value, fired, error)

    def count_fired_from(self, step: int) -> int:
        return int(self._within(StepRange(step))["fired"].sum())

    def forget_from(self, step: int) -> None:
        self._count = int(np.searchsorted(self._rows["step"], step))
        self._thinned_to = min(self._thinned_to, step - 1)

    def plot(self, title: str, span: StepRange, whole: bool = False) -> plots.Lines:
        """With `whole`, every row that is still held. Otherwise as many as a screen can show."""
        held = self._within(span)
        rows = held.copy() if whole or len(held) <= SHOWN_POINTS else self._thinned(held, 3 * SHOWN_POINTS)
        is_thinned = len(rows) < len(held) or span.first <= self._thinned_to
        turns = np.flatnonzero(np.diff(rows["fired"], prepend=0, append=0))
        fired = list(
            zip(rows["step"][turns[::2]].tolist(), rows["step"][turns[1::2] - 1].tolist(), strict=True)
        )
        x = PlotAxis("step", rows["step"], times=rows["time"])
        errors = None if np.isnan(rows["error"]).all() else rows["error"]
        lines, thinned = [plots.Line("", rows["value"], errors)], "some steps are left out" * is_thinned
        return plots.Lines("series", title, x, lines, fired=fired, thinned=thinned)

    def _thinned(self, rows: NDArray[np.void], most_rows: int) -> NDArray[np.void]:
        """Keeps up to five rows of each stretch: the extremes of `value` and `fired`, and the first NaN."""
        return rows[thinning.extremes(rows["step"], [rows["value"], rows["fired"]], most_rows // 6)]


class Waterfall(_RowsByStep):
    """One curve over the steps. Where a column stands for several steps, it keeps what stands out."""

    def __init__(self, first: plots.Band, first_step: int, follows_other: bool, capacity: int = 1) -> None:
        """`capacity` multiplies the usual limit."""
        values = ("values", first.values.dtype, first.values.shape)
        super().__init__(capacity * WATERFALL_COLUMNS, ("last", np.int64), ("count", np.int64), values)
        self._first, self.first_step = first, first_step
        self.follows_other = follows_other
        """Earlier steps had a curve with another axis or title."""

    def fits(self, band: plots.Band) -> bool:
        first = self._first
        return band.values.dtype == first.values.dtype and (
            band.axis is first.axis or np.array_equal(band.y.values, first.y.values)
        )

    def append(self, step: int, time: float | None, band: plots.Band | None) -> None:
        """A step without a band leaves a gap."""
        self._append(step, time, step, band is not None, np.nan if band is None else band.values)

    def forget_from(self, step: int) -> None:
        self._count = int(np.searchsorted(self._rows["last"], step))

    def plot(self, curve: plots.Lines, span: StepRange, whole: bool = False) -> plots.WaterfallImage:
        """With `whole`, every column that is still held. Otherwise as many as a screen can show."""
        rows, y = self._within(span), self._first.y
        rows = rows.copy() if whole or len(rows) <= SHOWN_COLUMNS else self._thinned(rows, SHOWN_COLUMNS)
        return plots.WaterfallImage(
            kind="waterfall",
            title=curve.title,
            y=structs.replace(y, name=f"{y.name} less its shift") if curve.x.is_shifted else y,
            x=PlotAxis("step", rows["step"], times=rows["time"]),
            values=rows["values"].T,
            block=(self._first.length, 1),
            logarithmic=curve.logarithmic,
            thinned=plots.extremes_of(self._first.length, int(rows["count"].max(initial=1))),
            last_steps=rows["last"],
            counts=rows["count"],
        )

    def _thinned(self, rows: NDArray[np.void], most_rows: int) -> NDArray[np.void]:
        starts = thinning.stretch_starts(rows["step"], most_rows)
        pooled = rows[starts]
        pooled["last"] = np.maximum.reduceat(rows["last"], starts)
        pooled["count"] = np.add.reduceat(rows["count"], starts)
        if (filled := np.flatnonzero(rows["count"])).size:
            columns = pooled["count"] > 0
            firsts = np.searchsorted(filled, starts[columns])
            curves = rows["values"] if len(filled) == len(rows) else rows["values"][filled]  # That copies.
            pooled["values"][columns] = thinning.bursts(curves, firsts)
        return pooled


class Frame(NamedTuple):
    """What one step's value looked like."""

    step: int
    time: float | None
    drawing: plots.Drawing
    fired: Alert | None = None
    """The alert in the value, if that fired."""
    since: int | None = None
    """As in `Result`."""

    @classmethod
    def of(cls, result: Result, drawing: plots.Drawing) -> Self:
        fired = alert if (alert := most_urgent(result.value)) and alert.fired else None
        return cls(result.step, result.time, drawing.of_one_step(result.shift), fired, result.since)

    @property
    def size_bytes(self) -> int:
        return FRAME_OVERHEAD_BYTES + self.drawing.size_bytes


class Reel:
    """The frames of earlier steps, to go back to."""

    def __init__(self) -> None:
        self.frames: list[Frame] = []
        self.size_bytes = 0

    def __deepcopy__(self, _: object) -> "Reel":
        """A frame never changes, so the copy shares them."""
        duplicate = Reel()
        duplicate._keep(list(self.frames))
        return duplicate

    def add(self, result: Result, drawing: plots.Drawing) -> None:
        self.frames.append(frame := Frame.of(result, drawing))
        self.size_bytes += frame.size_bytes

    def forget_from(self, step: int) -> None:
        self._keep(self.frames[: bisect_left(self.frames, step, key=_step_of)])

    def thin(self, favoured: Collection[int]) -> None:
        """Drops a quarter of the frames or more. Those of the latest `favoured` steps stay."""
        quarter = len(self.frames) // 4
        older, newer = self.frames[: -max(1, quarter)], self.frames[-max(1, quarter) :]
        kept = {frame.step: frame for frame in _spread(older, quarter)}
        wanted = [frame for frame in reversed(older) if frame.step in favoured]
        kept |= {frame.step: frame for frame in wanted[:quarter]}
        self._keep(sorted(kept.values(), key=_step_of) + newer)

    def at(self, step: int) -> Frame | None:
        """The frame of that step, or else the nearest before it that is held."""
        place = bisect_right(self.frames, step, key=_step_of)
        return self.frames[place - 1] if place else None

    def _keep(self, frames: list[Frame]) -> None:
        self.frames = frames
        self.size_bytes = sum(frame.size_bytes for frame in frames)


def _spread(frames: list[Frame], most: int) -> list[Frame]:
    """Up to `most` of the frames, as evenly spaced as their steps allow."""
    if len(frames) <= most:
        return frames
    steps = [frame.step for frame in frames]
    return [
        frames[place] for place in np.unique(np.searchsorted(steps, np.linspace(steps[0], steps[-1], most)))
    ]
