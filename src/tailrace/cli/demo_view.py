"""The demo's run in a terminal: a screen that is redrawn, or lines for a pipe."""

import time

import numpy as np
from rich.console import Group, RenderableType
from rich.table import Table
from rich.text import Text

from tailrace.cli.text import duration, plain, say
from tailrace.dashboard.model.alerts import FiringStretch
from tailrace.dashboard.monitor import Monitor
from tailrace.dashboard.views import plots
from tailrace.dashboard.views.sheets import Viewpoint
from tailrace.dashboard.views.snapshots import BoardSnapshot, PanelView
from tailrace.dashboard.views.values import peak_at

SPARK_WIDTH = 16
STRIP_WIDTH = 72
ALERT_LINES = 4
LOG_EVERY_S = 2.0
_BARS = "▁▂▃▄▅▆▇█"
_MARKS = {
    "accepted": ("■", "green"),
    "partly": ("▪", "yellow"),
    "skipped": ("·", "yellow"),
    "lost": ("x", "red"),
}


def screen(monitor: Monitor) -> RenderableType:
    snapshot = monitor.snapshot()
    results = Table.grid(padding=(0, 2), expand=True)
    results.add_column(style="bold")
    results.add_column(style="cyan", width=SPARK_WIDTH)
    results.add_column(no_wrap=True, ratio=1)
    for panel in snapshot.panels:
        spark = _spark(monitor.sheet(panel.key, Viewpoint()).plots)
        results.add_row(Text(plain(panel.analysis)), spark, Text(plain(_result(panel))))
    alerts = [
        Text(plain(_alert(stretch)), "bold red" if stretch.open else "dim")
        for stretch in snapshot.alerts[:ALERT_LINES]
    ]
    strip = Text.assemble(*(_MARKS[verdict] for _, verdict in snapshot.verdicts[-STRIP_WIDTH:]))
    return Group("", Text(plain(_progress(snapshot)), "bold"), strip, "", results, "", *alerts)


class PlainView:
    """Prints each alert as it begins, and the progress and the latest results now and then."""

    def __init__(self) -> None:
        self._announced: dict[str, int] = {}
        """By analysis, the first step of the latest alert that was printed."""
        self._due = 0.0

    def show(self, monitor: Monitor) -> None:
        snapshot = monitor.snapshot()
        for stretch in reversed(snapshot.alerts):
            if stretch.first_step > self._announced.get(stretch.analysis, -1):
                self._announced[stretch.analysis] = stretch.first_step
                say(_alert(stretch))
        run = snapshot.status and snapshot.status.run
        if snapshot.verdicts and run and (time.monotonic() > self._due or run.state != "running"):
            self._due = time.monotonic() + LOG_EVERY_S
            say(_progress(snapshot))
            for panel in snapshot.panels:
                say(f"  {panel.analysis:<11} {_result(panel)}")


def _progress(snapshot: BoardSnapshot) -> str:
    status = snapshot.status
    if not snapshot.up or status is None or status.run is None:
        return "Waiting for the cluster to answer"
    run = status.run
    waiting = f", waiting for {status.waiting_for}" if status.waiting_for and run.state == "running" else ""
    return (
        f"{run.step} steps: {run.accepted} accepted, {run.skipped} skipped, "
        f"stall {duration(run.stall_s)}, cluster {status.state}{waiting}"
    )


def _result(panel: PanelView) -> str:
    if panel.step is None:
        return panel.status
    detail = {"ok": panel.summary, "failed": panel.problem, "lost": panel.problem}
    return f"#{panel.step} {detail.get(panel.status, panel.status)}"


def _alert(stretch: FiringStretch) -> str:
    worst = stretch.worst
    found = peak_at(worst.peak, worst.place)
    return f"ALERT {stretch.analysis} from step {stretch.first_step}: {found} on step {worst.step}"


def _spark(drawn: list[plots.Plot]) -> str:
    """The latest stretch of a series, or a curve or the middle row of an image from end to end."""
    match drawn:
        case [plots.Lines(kind="series") as plot, *_]:
            values = plot.lines[0].values[-SPARK_WIDTH:]
        case [plots.Lines() as plot, *_] | [_, plots.Lines() as plot]:
            values = np.log(plot.lines[0].values + 1e-300) if plot.logarithmic else plot.lines[0].values
        case [plots.Image() as image, *_]:
            values = image.values[len(image.values) // 2]
        case _:
            return ""
    values = values[np.isfinite(values)]
    if not values.size:
        return ""
    values = values[np.linspace(0, values.size - 1, min(values.size, SPARK_WIDTH)).astype(int)]
    heights = (values - values.min()) / (np.ptp(values) or 1) * (len(_BARS) - 1)
    return "".join(_BARS[round(height)] for height in heights)
