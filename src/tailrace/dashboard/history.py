"""The past of one analysis, over a campaign of any length, in bounded memory.

Both stores here follow one rule. When they are full, the newest part stays whole, and the rest is thinned
evenly over its steps. So the start of a campaign is as well covered as its middle.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Collection
from operator import attrgetter
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from tailrace.dashboard import plots, thinning

SERIES_ROWS = 65_536
SHOWN_POINTS = 1500
MOST_FRAMES = 4096
FRAME_OVERHEAD_BYTES = 2000
"""What a frame's Python objects take, roughly."""
WATERFALL_COLUMNS = 320

_ROW = np.dtype([("step", np.int64), ("time", np.float64), ("value", np.float64), ("fired", np.float32)])
_step_of = attrgetter("step")


class Span(NamedTuple):
    """The steps that a viewer looks at, both ends included."""

    first: int = 0
    last: int = np.iinfo(np.int64).max


class Series:
    """One number over the steps. NaN leaves a gap."""

    def __init__(self) -> None:
        self._room = np.empty(64, _ROW)
        self._count = 0

    def append(self, step: int, time: float | None, value: float, fired: bool = False) -> None:
        if self._count == SERIES_ROWS:
            older, newer = np.split(self._room, 2)
            self._replace(np.concatenate([_thinned(older, SERIES_ROWS // 24), newer]))
        elif self._count == len(self._room):
            self._replace(self._room)
        self._room[self._count] = step, np.nan if time is None else time, value, fired
        self._count += 1

    def forget_from(self, step: int) -> None:
        self._count = int(np.searchsorted(self._rows["step"], step))

    def plot(self, title: str, span: Span, whole: bool = False) -> plots.Lines:
        """With `whole`, every row that is still held. Otherwise as many as a screen can show."""
        steps = self._rows["step"]
        rows = self._rows[np.searchsorted(steps, span.first) : np.searchsorted(steps, span.last, "right")]
        rows = rows.copy() if whole or len(rows) <= SHOWN_POINTS else _thinned(rows, SHOWN_POINTS // 2)
        turns = np.flatnonzero(np.diff(rows["fired"], prepend=0, append=0))
        fired = list(
            zip(rows["step"][turns[::2]].tolist(), rows["step"][turns[1::2] - 1].tolist(), strict=True)
        )
        x = plots.Axis("step", rows["step"], times=rows["time"])
        return plots.Lines("series", title, x, [plots.Line("", rows["value"])], fired=fired)

    @property
    def _rows(self) -> NDArray[np.void]:
        return self._room[: self._count]

    def _replace(self, rows: NDArray[np.void]) -> None:
        self._room = np.empty(min(2 * len(rows), SERIES_ROWS), _ROW)
        self._room[: len(rows)] = rows
        self._count = len(rows)


def _thinned(rows: NDArray[np.void], stretches: int) -> NDArray[np.void]:
    return rows[thinning.extremes(rows["step"], [rows["value"], rows["fired"]], stretches)]


class Frame(NamedTuple):
    """What one step's value looked like."""

    step: int
    time: float | None
    drawing: plots.Drawing
    fired_at: tuple[int | None, ...] | None = None
    """The place of an alert's peak, if the value is an alert that fired."""

    @property
    def size_bytes(self) -> int:
        return FRAME_OVERHEAD_BYTES + self.drawing.size_bytes


class Reel:
    """The frames of earlier steps, to go back to."""

    def __init__(self) -> None:
        self.frames: list[Frame] = []
        self.size_bytes = 0

    def append(self, frame: Frame) -> None:
        self.frames.append(frame)
        self.size_bytes += frame.size_bytes

    def forget_from(self, step: int) -> None:
        self._keep(self.frames[: bisect_left(self.frames, step, key=_step_of)])

    def thin(self, favoured: Collection[int]) -> None:
        """Drops a quarter of the frames or more. Those of the latest `favoured` steps stay."""
        quarter = len(self.frames) // 4
        older, newer = self.frames[: -max(1, quarter)], self.frames[-max(1, quarter) :]
        kept = {frame.step: frame for frame in _evenly(older, quarter)}
        wanted = [frame for frame in reversed(older) if frame.step in favoured]
        kept |= {frame.step: frame for frame in wanted[:quarter]}
        self._keep(sorted(kept.values(), key=_step_of) + newer)

    def at(self, step: int) -> Frame | None:
        """The frame of that step, or else the nearest before it that is held."""
        place = bisect_right(self.frames, step, key=_step_of)
        return self.frames[place - 1] if place else None

    def waterfall(self, curve: plots.Lines, band: plots.Band, span: Span) -> plots.Image:
        """The curve's earlier values side by side, as far as they have the length of `band`."""
        first = bisect_left(self.frames, span.first, key=_step_of)
        within = self.frames[first : bisect_right(self.frames, span.last, key=_step_of)]
        frames = [
            frame
            for frame in _evenly(within, WATERFALL_COLUMNS)
            if (own := frame.drawing.bands.get(curve.title)) and len(own.values) == len(band.values)
        ]
        columns = np.array([frame.drawing.bands[curve.title].values for frame in frames])
        times = np.array([frame.time for frame in frames], np.float64)
        x = plots.Axis("step", np.array([frame.step for frame in frames]), times=times)
        values = columns.reshape(len(frames), len(band.values)).T
        return plots.Image("waterfall", curve.title, band.y, x, values, (band.length, 1), curve.logarithmic)

    def _keep(self, frames: list[Frame]) -> None:
        self.frames = frames
        self.size_bytes = sum(frame.size_bytes for frame in frames)


def _evenly(frames: list[Frame], most: int) -> list[Frame]:
    if len(frames) <= most:
        return frames
    steps = np.array([frame.step for frame in frames])
    return [
        frames[place] for place in np.unique(np.searchsorted(steps, np.linspace(steps[0], steps[-1], most)))
    ]
