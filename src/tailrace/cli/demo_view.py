"""The demo's run in a terminal: a screen that is redrawn, or lines for a pipe."""

import time

import numpy as np
from rich.console import Group, RenderableType
from rich.table import Table
from rich.text import Text

from tailrace.cli.text import duration, plain, say
from tailrace.dashboard import plots
from tailrace.dashboard.board import Episode, PanelView, Snapshot

SPARK_WIDTH = 16
STRIP_WIDTH = 72
ALERT_LINES = 4
LOG_EVERY_S = 2.0
_BARS = "▁▂▃▄▅▆▇█"
_MARKS = {"accepted": ("■", "green"), "skipped": ("·", "yellow"), "lost": ("x", "red")}


def screen(snapshot: Snapshot) -> RenderableType:
    results = Table.grid(padding=(0, 2), expand=True)
    results.add_column(style="bold")
    results.add_column(style="cyan", width=SPARK_WIDTH)
    results.add_column(no_wrap=True, ratio=1)
    for panel in snapshot.panels:
        results.add_row(Text(plain(panel.analysis)), _spark(panel), Text(plain(_result(panel))))
    alerts = [
        Text(plain(_alert(episode)), "bold red" if episode.firing else "dim")
        for episode in snapshot.alerts[:ALERT_LINES]
    ]
    strip = Text.assemble(*(_MARKS[verdict] for _, verdict in snapshot.verdicts[-STRIP_WIDTH:]))
    return Group("", Text(plain(_progress(snapshot)), "bold"), strip, "", results, "", *alerts)


class Log:
    """Prints each alert as it begins, and the progress and the latest results now and then."""

    def __init__(self) -> None:
        self._announced = -1
        self._due = 0.0

    def show(self, snapshot: Snapshot) -> None:
        for episode in reversed(snapshot.alerts):
            if episode.first_step > self._announced:
                self._announced = episode.first_step
                say(_alert(episode))
        run = snapshot.status and snapshot.status.run
        if snapshot.verdicts and run and (time.monotonic() > self._due or run.state != "running"):
            self._due = time.monotonic() + LOG_EVERY_S
            say(_progress(snapshot))
            for panel in snapshot.panels:
                say(f"  {panel.analysis:<9} {_result(panel)}")


def _progress(snapshot: Snapshot) -> str:
    status = snapshot.status
    if snapshot.silent or status is None or status.run is None:
        return "Waiting for the workers to answer"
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


def _alert(episode: Episode) -> str:
    return (
        f"ALERT {episode.analysis} from step {episode.first_step}: peak {episode.peak} at {episode.index} "
        f"on step {episode.step}"
    )


def _spark(panel: PanelView) -> str:
    """The latest stretch of a series, or a curve or the middle row of an image from end to end."""
    match panel.plots:
        case [plots.Lines(kind="series") as plot, *_]:
            values = np.array(plot.lines[0].values[-SPARK_WIDTH:], float)
        case [*_, plots.Lines() as plot]:
            values = np.array(plot.lines[0].values, float)
        case [plots.Image() as image, *_]:
            values = np.frombuffer(image.pixels, np.uint8).reshape(image.rows, -1)[image.rows // 2] * 1.0
        case _:
            return ""
    values = values[np.isfinite(values)]
    if not values.size:
        return ""
    values = values[np.linspace(0, values.size - 1, min(values.size, SPARK_WIDTH)).astype(int)]
    heights = (values - values.min()) / (np.ptp(values) or 1) * (len(_BARS) - 1)
    return "".join(_BARS[round(height)] for height in heights)
