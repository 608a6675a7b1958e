"""Shows a recording, with no cluster. Numbers are held in memory, and arrays are read when wanted."""

import dataclasses
import logging
import threading
import time
from functools import lru_cache
from pathlib import Path
from typing import TYPE_CHECKING, Any

import numpy as np

from tailrace.analyses.values import PCA, Alert
from tailrace.dashboard import plots
from tailrace.dashboard.alerts import AlertLog
from tailrace.dashboard.axes import Legend
from tailrace.dashboard.conditions import Condition
from tailrace.dashboard.history import Frame, Series, Span, evenly
from tailrace.dashboard.sheets import Sheet, Viewpoint, compose
from tailrace.dashboard.snapshots import (
    STRIP_STEPS,
    BoardSnapshot,
    PanelView,
    StepCounts,
    Strip,
    latest_stretches,
)
from tailrace.dashboard.values import counted
from tailrace.protocol.labels import Labels
from tailrace.recording import manifest, open_results

if TYPE_CHECKING:
    import xarray as xr

RELOAD_S = 2.0
"""The least time between two looks at a recording that may be growing."""
RELOAD_SHARE = 0.1
"""The most of its time that the server spends on reading a growing recording again."""

log = logging.getLogger("tailrace")


class _DiskReel:
    """The frames of one analysis, read from its store."""

    def __init__(self, data: "xr.Dataset", legend: Legend) -> None:
        self._data, self._legend = data.isel(step=data["status"].values == "ok"), legend
        self.steps = self._data["step"].values
        self.across = lru_cache(maxsize=2)(self._across)

    def at(self, step: int) -> Frame | None:
        row = int(np.searchsorted(self.steps, step, "right")) - 1
        return self._frames([row])[0] if row >= 0 else None

    def _across(self, span: Span, most: int) -> list[Frame]:
        rows = np.flatnonzero((span.first <= self.steps) & (self.steps <= span.last))
        curves = [
            name for name, variable in self._data.items() if np.greater(variable.shape[1:], 1).sum() == 1
        ]
        return self._frames(rows[evenly(self.steps[rows], most)].tolist(), curves)

    def _frames(self, rows: list[int], only: list[Any] | None = None) -> list[Frame]:
        data = self._data.isel(step=rows)
        columns = {str(name): data[name].values for name in only or data.data_vars}
        frames = []
        for row, (step, moment) in enumerate(
            zip(data["step"].values.tolist(), data["time"].values.tolist(), strict=True)
        ):
            value = _rebuilt({name: column[row] for name, column in columns.items()})
            if self._legend.captures:
                value = value[""] or None
            fired = value if isinstance(value, Alert) and value.fired else None
            frames.append(Frame(step, moment, plots.draw(value, self._legend), fired))
        return frames


class _Analysis:
    def __init__(self, job: str, analysis: str, data: "xr.Dataset") -> None:
        self.job, self.analysis = job, analysis
        # Reading these once is quicker than a read for each of their uses.
        for name, variable in data.variables.items():
            if variable.ndim == 1 or _holds(Alert, data.data_vars):
                data.variables[name].load()
        self.data = data
        labels = {_member(str(name)): _labels(data[name]) for name in data.data_vars}
        self.legend = Legend(labels, captures=_holds_captures(data))
        self.reel = _DiskReel(data, self.legend)
        runs = data["run"].values
        self.restarts: list[int] = data["step"].values[1:][runs[1:] != runs[:-1]].tolist()
        self.alerts = self._read_alerts() if _holds(Alert, data.data_vars) else None
        self.latest = self.reel.at(Span().last)
        self.series = self._read_series()

    def view(self, version: int) -> PanelView:
        steps, statuses = self.data["step"].values, self.data["status"].values
        failures = np.flatnonzero((statuses == "failed") | (statuses == "lost"))[-1:]
        missed = steps[statuses == "missed"]
        return PanelView(
            key=f"recorded {self.analysis}",
            version=version,
            job=self.job,
            analysis=self.analysis,
            condition=Condition("recorded", "neutral"),
            step=int(steps[-1]) if len(steps) else None,
            status=str(statuses[-1]) if len(steps) else "waiting",
            problem="".join(
                f"Step {steps[row]} {statuses[row]}: {self.data['reason'].values[row]}" for row in failures
            ),
            known_from=int(missed[-1]) + 1 if len(missed) else 0,
            fired_steps=self.alerts.fired_steps if self.alerts else None,
            summary=self.latest.drawing.summary if self.latest else "",
        )

    def _read_series(self) -> dict[str, Series]:
        if _holds(PCA, self.data.data_vars):
            return {}
        statuses = self.data["status"].values
        shown = (statuses != "skipped") & (statuses != "warmup")
        steps, times = self.data["step"].values[shown], self.data["time"].values[shown]
        fired = self.data["fired"].values[shown] if self.alerts else np.zeros(len(steps))
        if self.legend.captures:
            triggered = np.where(statuses == "ok", self.data["value"].values != "", np.nan)
            return {plots.TRIGGERED: Series.of(steps, times, triggered[shown], fired)}
        series: dict[str, Series] = {}
        for name in ["peak"] if self.alerts else map(str, self.data.data_vars):
            variable = self.data[name]
            if (
                variable.size == len(statuses)
                and variable.dtype.kind in "biufc"
                and len(series) < plots.MOST_NUMBERS
            ):
                title, values = plots.real(_member(name), variable.values.ravel())
                series[title] = Series.of(
                    steps, times, np.where(statuses == "ok", values, np.nan)[shown], fired
                )
        return series

    def _read_alerts(self) -> AlertLog:
        alerts = AlertLog(self.job, self.analysis)
        columns = {str(name): variable.values for name, variable in self.data.items()}
        steps, statuses = self.data["step"].values, self.data["status"].values
        rows = np.flatnonzero((statuses == "ok") | (statuses == "missed"))
        fired = columns["fired"][rows]
        # A quiet step matters only where it ends a stretch.
        for place in np.flatnonzero(fired | np.roll(fired, 1)):
            row = rows[place]
            if fired[place]:
                alert = _rebuilt({name: column[row] for name, column in columns.items()})
                alerts.record(int(steps[row]), alert, bool(place and statuses[rows[place - 1]] == "missed"))
            else:
                alerts.close()
        return alerts


class Recording:
    """What `Monitor` is for a cluster. It follows a recording that grows."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._closed = threading.Event()
        self._load()

    def __enter__(self) -> "Recording":
        threading.Thread(target=self._follow, name="tailrace-recording", daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        self._closed.set()

    def snapshot(self) -> BoardSnapshot:
        return self._snapshot

    def sheet(self, key: str, view: Viewpoint) -> Sheet:
        analyses = self._analyses
        return compose(analyses[key], view, [each for each in analyses.values() if each.alerts])

    def _follow(self) -> None:
        wait_s = RELOAD_S
        while not self._closed.wait(wait_s):
            started = time.monotonic()
            try:
                if self._written_ns() != self._loaded_ns:
                    self._load()
            except (OSError, ValueError) as error:
                log.warning("Cannot read the recording again: %s", error)
            wait_s = max(RELOAD_S, (time.monotonic() - started) / RELOAD_SHARE)

    def _written_ns(self) -> int:
        """A store's `zarr.json` is written last whenever rows are added."""
        files = self._directory.glob("*.zarr/zarr.json")
        return max((file.stat().st_mtime_ns for file in files), default=0)

    def _load(self) -> None:
        written_ns, about = self._written_ns(), manifest.read(self._directory)
        job = about.job or self._directory.resolve().name
        analyses = [_Analysis(job, name, data) for name, data in open_results(self._directory).items()]
        views = [each.view(written_ns // 1000) for each in analyses]
        self._analyses = {view.key: each for view, each in zip(views, analyses, strict=True)}
        self._snapshot = _snapshot(analyses, views, len(about.runs), self._directory)
        self._loaded_ns = written_ns


def _snapshot(analyses: list[_Analysis], views: list[PanelView], runs: int, directory: Path) -> BoardSnapshot:
    strip = Strip()
    every, accepted = set[int](), set[int]()
    for each in analyses:
        steps, statuses, reasons = (each.data[name].values for name in ("step", "status", "reason"))
        every.update(steps[statuses != "missed"].tolist())
        accepted.update(steps[(statuses != "skipped") & (statuses != "missed")].tolist())
        for row in np.flatnonzero(statuses != "missed")[-STRIP_STEPS:]:
            strip.record(int(steps[row]), statuses[row], reasons[row])
    held = [int(step) for each in analyses for step in (*each.reel.steps[:1], *each.reel.steps[-1:])]
    return BoardSnapshot(
        recorded=True,
        cluster=Condition("none", "neutral", "This is a recording"),
        run=Condition("recorded", "neutral", counted(runs, "run")),
        banner=Condition("Recorded results", "neutral", f"from {directory}. This page watches no alert."),
        counts=StepCounts(len(every), len(accepted), len(every - accepted)),
        verdicts=strip.verdicts,
        skip_reason=strip.skip_reason,
        held=(min(held), max(held)) if held else None,
        alerts=latest_stretches(each.alerts for each in analyses),
        panels=views,
    )


def _member(variable: str) -> str:
    """The name that a recorded variable has in the result."""
    return "" if variable == "value" else variable


def _labels(variable: "xr.DataArray") -> Labels:
    """An axis that had no name was given one by the recorder, which ends in `_dim_` and a number."""
    dims = [str(dim) for dim in variable.dims[1:]]
    coords = {dim: variable[dim] for dim in dims if dim in variable.coords}
    return Labels(
        tuple(None if dim.rstrip("0123456789").endswith("_dim_") else dim for dim in dims),
        {dim: tuple(values.values.tolist()) for dim, values in coords.items()},
        variable.attrs.get("units"),
        {dim: values.attrs["units"] for dim, values in coords.items() if "units" in values.attrs},
    )


def _holds(kind: type[Alert] | type[PCA], names: Any) -> bool:
    """Whether variables of these names came from a value of that type. A PCA may lack its arrays."""
    required = {field.name for field in dataclasses.fields(kind) if field.default is dataclasses.MISSING}
    return required - {"components", "mean", "coords"} <= set(names)


def _holds_captures(data: "xr.Dataset") -> bool:
    """A recording has a capture as the text of its handle, and no text on the other steps."""
    if list(data.data_vars) != ["value"] or data["value"].dtype.kind != "T":
        return False
    return bool(np.char.startswith(data["value"].values, "Capture(step=").any())


def _rebuilt(cells: dict[str, Any]) -> Any:
    """The value that one row of a recording came from. xarray gives its integers as floats."""
    if _holds(Alert, cells):
        index, is_global = tuple(map(int, cells["index"])), tuple(map(bool, cells.get("is_global", ())))
        fired, count, peak = bool(cells["fired"]), int(cells["count"]), float(cells["peak"])
        coords = {
            name.removeprefix("coords."): np.asarray(cell).item()
            for name, cell in cells.items()
            if name.startswith("coords.")
        }
        return Alert(fired, count, peak, index, is_global, float(cells.get("excess", 0)), coords)
    if _holds(PCA, cells):
        whole: dict[str, Any] = {
            "feature_shape": tuple(map(int, cells["feature_shape"])),
            "n_samples": int(cells["n_samples"]),
        }
        fields: dict[str, Any] = {field.name: cells.get(field.name) for field in dataclasses.fields(PCA)}
        return PCA(**fields | whole)
    return {_member(name): cell for name, cell in cells.items()}
