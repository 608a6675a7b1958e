"""The past of one analysis, over a campaign of any length, in bounded memory.

Both stores here follow one rule. When they are full, the newest part stays whole, and the rest is thinned
evenly over its steps. So the start of a campaign is as well covered as its middle.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Collection
from operator import attrgetter
from typing import Any, NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from tailrace.analyses.values import Alert
from tailrace.dashboard import plots, thinning
from tailrace.dashboard.axes import PlotAxis

SERIES_ROWS = 65_536
SHOWN_POINTS = 1500
MOST_FRAMES = 4096
FRAME_OVERHEAD_BYTES = 2000
"""What a frame's Python objects take, roughly."""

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

    @classmethod
    def of(cls, *columns: NDArray[Any]) -> Self:
        """A finished series of any length, from its steps, times, values and whether an alert fired."""
        series = cls()
        series._room, series._count = np.asarray(np.rec.fromarrays(columns, _ROW)), len(columns[0])
        return series

    def append(self, step: int, time: float | None, value: float, fired: bool = False) -> None:
        if self._count == SERIES_ROWS:
            older, newer = np.split(self._room, 2)
            self._replace(np.concatenate([_thinned(older, SERIES_ROWS // 24), newer]))
        elif self._count == len(self._room):
            self._replace(self._room)
        self._room[self._count] = step, np.nan if time is None else time, value, fired
        self._count += 1

    def count_fired_from(self, step: int) -> int:
        return int(self._rows["fired"][self._rows["step"] >= step].sum())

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
        x = PlotAxis("step", rows["step"], times=rows["time"])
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
    fired: Alert | None = None
    """The value, if it is an alert that fired."""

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
        kept = {frame.step: frame for frame in _spread(older, quarter)}
        wanted = [frame for frame in reversed(older) if frame.step in favoured]
        kept |= {frame.step: frame for frame in wanted[:quarter]}
        self._keep(sorted(kept.values(), key=_step_of) + newer)

    def at(self, step: int) -> Frame | None:
        """The frame of that step, or else the nearest before it that is held."""
        place = bisect_right(self.frames, step, key=_step_of)
        return self.frames[place - 1] if place else None

    def across(self, span: Span, most: int) -> list[Frame]:
        first = bisect_left(self.frames, span.first, key=_step_of)
        return _spread(self.frames[first : bisect_right(self.frames, span.last, key=_step_of)], most)

    def _keep(self, frames: list[Frame]) -> None:
        self.frames = frames
        self.size_bytes = sum(frame.size_bytes for frame in frames)


def _spread(frames: list[Frame], most: int) -> list[Frame]:
    return [frames[place] for place in evenly(np.array([frame.step for frame in frames]), most)]


def evenly(steps: NDArray[np.int64], most: int) -> NDArray[np.intp]:
    """The places of up to `most` of these rising steps, as evenly spaced as they allow."""
    if len(steps) <= most:
        return np.arange(len(steps))
    return np.unique(np.searchsorted(steps, np.linspace(steps[0], steps[-1], most)))
