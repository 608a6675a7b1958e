"""Puts together the plots of one analysis, for the step and the span that a viewer looks at."""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
from msgspec import Struct, structs

from tailrace.analyses.values import Alert
from tailrace.dashboard.model.history import StepRange
from tailrace.dashboard.model.panel import Panel
from tailrace.dashboard.views import plots
from tailrace.dashboard.views.axes import Legend, PlotAxis


class Viewpoint(NamedTuple):
    step: int = StepRange().last
    """The value of this step is drawn, or else the nearest before it."""
    span: StepRange = StepRange()
    """The steps of the series and the waterfalls."""
    whole: bool = False
    """Series and waterfalls have every step that is held, and not just as many as a screen can show."""


class Sheet(Struct, frozen=True):
    """`step` and `time` are those of the drawn value, which need not be the latest."""

    plots: list[plots.Plot]
    step: int | None = None
    time: float | None = None
    since: int | None = None
    """The first step that the drawn value covers, if its analysis has state."""
    note: str = ""
    """The latest reason that came with a value, up to the drawn one."""
    summary: str = ""
    left_out: str = ""
    restarts: list[int] = []


def compose(panel: Panel, view: Viewpoint, alerts: Iterable[Panel]) -> Sheet:
    """Each of the `alerts` that fired on a picture's step gets a mark in it."""
    past = panel.past
    drawn: list[plots.Plot] = [
        series.plot(title, view.span, view.whole) for title, series in past.series.items()
    ]
    if not (frame := past.reel.at(view.step)):
        return Sheet(drawn, restarts=list(past.restarts))
    drawing, left_out = frame.drawing, [frame.drawing.left_out]
    fired = [
        (other, found.fired)
        for other in alerts
        if (found := other.reel.at(frame.step)) and found.step == frame.step and found.fired
    ]
    for plot in drawing.plots:
        if isinstance(plot, plots.Image):
            marks = (_mark(plot, panel.legend, other, alert) for other, alert in fired)
            plot = structs.replace(plot, marks=list(filter(None, marks)))
        drawn.append(plot)
        if isinstance(plot, plots.Lines) and (waterfall := past.waterfall_at(plot.title, frame.step)):
            drawn.append(waterfall.plot(plot, view.span, view.whole))
            if waterfall.follows_other:
                left_out.append(
                    f"Not shown over time: the steps before {waterfall.first_step}, "
                    "which had another axis or unit. Go back to one to see them."
                )
    return Sheet(
        plots=drawn,
        step=frame.step,
        time=frame.time,
        since=frame.since,
        note=past.note_at(frame.step),
        summary=drawing.summary,
        left_out=" ".join(dict.fromkeys(left_out)).strip(),
        restarts=list(past.restarts),
    )


def _mark(picture: plots.Image, legend: Legend, watcher: Panel, alert: Alert) -> plots.Mark | None:
    """None unless the alert's place is certain along all axes, and lies within the picture and its plane."""
    # An index that lacks a reduced axis does not say which of the grid's axes its entries belong to.
    axes = max(map(len, legend.grids | watcher.legend.grids), default=0)
    has_all_axes = len(alert.index) == axes and all(alert.is_global)
    shares_grid = has_all_axes and any(len(grid) == axes for grid in legend.grids & watcher.legend.grids)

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
    if x is None or y is None or None in map(along, picture.plane):
        return None
    return plots.Mark(watcher.analysis, x, y)
