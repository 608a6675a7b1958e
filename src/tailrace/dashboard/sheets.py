"""Puts together the plots of one analysis, for the step and the span that a viewer looks at."""

from collections.abc import Iterable, Mapping
from typing import NamedTuple, Protocol

import numpy as np
from msgspec import Struct, structs

from tailrace.analyses.values import Alert
from tailrace.dashboard import plots
from tailrace.dashboard.axes import Legend, PlotAxis
from tailrace.dashboard.history import Frame, Series, Span

WATERFALL_COLUMNS = 320


class Viewpoint(NamedTuple):
    step: int = Span().last
    """The value of this step is drawn, or else the nearest before it."""
    span: Span = Span()
    """The steps of the series and the waterfalls."""
    whole: bool = False
    """Series have every row that is held, and not just as many as a screen can show."""


class Sheet(Struct, frozen=True):
    """`step` and `time` are those of the drawn value, which need not be the latest."""

    plots: list[plots.Plot]
    step: int | None = None
    time: float | None = None
    summary: str = ""
    left_out: str = ""
    restarts: list[int] = []


class Frames(Protocol):
    def at(self, step: int) -> Frame | None:
        """The frame of that step, or else the nearest before it."""

    def across(self, span: Span, most: int) -> list[Frame]:
        """Frames that are evenly spread over the span."""


class AnalysisHistory(Protocol):
    """One analysis' results, from a cluster or from a recording."""

    analysis: str
    legend: Legend

    @property
    def series(self) -> Mapping[str, Series]: ...

    @property
    def reel(self) -> Frames: ...

    @property
    def restarts(self) -> Iterable[int]: ...


def compose(past: AnalysisHistory, view: Viewpoint, alerts: Iterable[AnalysisHistory]) -> Sheet:
    """Each of the `alerts` that fired on a picture's step gets a mark in it."""
    drawn: list[plots.Plot] = [
        series.plot(past.legend.title(name), view.span, view.whole) for name, series in past.series.items()
    ]
    if not (frame := past.reel.at(view.step)):
        return Sheet(drawn, restarts=list(past.restarts))
    drawing = frame.drawing
    earlier = past.reel.across(view.span, WATERFALL_COLUMNS) if drawing.bands else []
    fired = [
        (other, found.fired)
        for other in alerts
        if (found := other.reel.at(frame.step)) and found.step == frame.step and found.fired
    ]
    for plot in drawing.plots:
        if isinstance(plot, plots.Image):
            marks = (_mark(plot, past.legend, other, alert) for other, alert in fired)
            plot = structs.replace(plot, marks=list(filter(None, marks)))
        drawn.append(plot)
        if isinstance(plot, plots.Lines) and plot.title in drawing.bands:
            drawn.append(_waterfall(plot, drawing.bands[plot.title], earlier))
    return Sheet(drawn, frame.step, frame.time, drawing.summary, drawing.left_out, list(past.restarts))


def _waterfall(curve: plots.Lines, band: plots.Band, frames: list[Frame]) -> plots.Image:
    """The curve's earlier values side by side, as far as they have the length of `band`."""
    frames = [
        frame
        for frame in frames
        if (own := frame.drawing.bands.get(curve.title)) and len(own.values) == len(band.values)
    ]
    columns = np.array([frame.drawing.bands[curve.title].values for frame in frames])
    times = np.array([frame.time for frame in frames], np.float64)
    x = PlotAxis("step", np.array([frame.step for frame in frames]), times=times)
    values = columns.reshape(len(frames), len(band.values)).T
    return plots.Image("waterfall", curve.title, band.y, x, values, (band.length, 1), curve.logarithmic)


def _mark(picture: plots.Image, legend: Legend, watcher: AnalysisHistory, alert: Alert) -> plots.Mark | None:
    """None unless the alert's place is certain along both axes, and lies within the picture."""
    shares_grid = bool(legend.grids & watcher.legend.grids) and all(alert.is_global)

    def along(axis: PlotAxis) -> float | None:
        if not axis.is_index:
            place = alert.coords.get(axis.name)
        elif shares_grid and axis.global_axis is not None and axis.global_axis < len(alert.index):
            place = alert.index[axis.global_axis]
        else:
            return None
        if not isinstance(place, int | float):
            return None
        margin = np.diff(axis.values).max(initial=0) / 2
        return place if axis.values[0] - margin <= place <= axis.values[-1] + margin else None

    x, y = along(picture.x), along(picture.y)
    return None if x is None or y is None else plots.Mark(watcher.analysis, x, y)
