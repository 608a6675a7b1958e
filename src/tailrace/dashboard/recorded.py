"""Shows a recording, with no cluster, by passing its results to the same panels that a cluster's would reach.

Numbers and curves are read once, for the plots over time. A step's whole value is read when it is wanted.
"""

import logging
import threading
import time
from collections.abc import Iterator
from functools import cache, lru_cache
from itertools import groupby
from pathlib import Path

import numpy as np

from tailrace import storage
from tailrace.client import Result
from tailrace.dashboard.model.conditions import Condition
from tailrace.dashboard.model.history import Frame, Reel
from tailrace.dashboard.model.panel import HeldCapture, Panel
from tailrace.dashboard.replay import RecordedResults
from tailrace.dashboard.views import plots
from tailrace.dashboard.views.axes import Legend
from tailrace.dashboard.views.sheets import Sheet, Viewpoint, compose
from tailrace.dashboard.views.snapshots import (
    STRIP_STEPS,
    BoardSnapshot,
    PanelView,
    StepCounts,
    Strip,
    listed_stretches,
)
from tailrace.dashboard.views.values import counted
from tailrace.protocol.state import legs
from tailrace.recording import manifest, schemas, stores
from tailrace.recording.captures import FOLDER as CAPTURES
from tailrace.recording.reading import read_datasets

RELOAD_S = 2.0
"""The least time between two looks at a recording that may be growing."""
RELOAD_SHARE = 0.1
"""The most of its time that the server spends on opening a growing recording again."""

log = logging.getLogger("tailrace")


class _DiskReel(Reel):
    """The frames of one analysis' results. It keeps none, since the recording has them all."""

    def __init__(self, results: RecordedResults) -> None:
        super().__init__()
        self.results = results
        self.read_rows = 0
        """The panel has had the rows before this one."""
        self._frame = lru_cache(maxsize=4)(self._read_frame)

    def add(self, result: Result, drawing: plots.Drawing) -> None:
        pass

    def at(self, step: int) -> Frame | None:
        rows = self.results.rows_with_value
        rows = rows[: np.searchsorted(rows, self.read_rows)]
        place = np.searchsorted(self.results.steps[rows], step, "right")
        return self._frame(int(rows[place - 1])) if place else None

    def _read_frame(self, row: int) -> Frame:
        ((result, legend),) = self.results.read(range(row, row + 1), whole=True)
        return Frame.of(result, plots.draw(result.value, legend))


class _RecordedPanel(Panel):
    capacity = 16

    def __init__(self, job: str, analysis: str, results: RecordedResults) -> None:
        super().__init__(f"recorded {analysis}", job, analysis)
        self.disk = self.past.reel = _DiskReel(results)

    @property
    def unread_rows(self) -> range:
        return range(self.disk.read_rows, len(self.disk.results.steps))

    def replay(self, strip: Strip) -> None:
        """Records the next batch of results."""
        rows = self.unread_rows[: self.disk.results.batch_rows]
        batch = self.disk.results.read(rows, whole=False)
        first_in_strip = int(self.disk.results.steps[-STRIP_STEPS:][0])
        for (is_missed, run), group in groupby(
            batch, lambda row: (row[0].status == manifest.MISSED, row[0].run)
        ):
            if is_missed:
                steps = [result.step for result, _ in group]
                self.miss(run, range(steps[0], steps[-1] + 1))
                continue
            for result, self.legend in group:
                is_ok = result.status == "ok"
                self.record(result, plots.draw(result.value, self.legend, whole=False) if is_ok else None)
                if result.step >= first_in_strip:
                    strip.record(result.step, result.status, result.reason)
        self.disk.read_rows, self.version = rows.stop, time.time_ns() // 1000


class Recording:
    """What `Monitor` is for a cluster. It follows a recording that grows."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._closed = threading.Event()
        self._lock = threading.Lock()
        """It guards the panels. One thread writes them, and the server's threads draw them."""
        self._panels: list[_RecordedPanel] = []
        self._strip = Strip()
        self._open()
        self._replay()

    def __enter__(self) -> "Recording":
        threading.Thread(target=self._follow, name="tailrace-recording", daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        self._closed.set()

    def snapshot(self) -> BoardSnapshot:
        return self._snapshot

    def sheet(self, key: str, view: Viewpoint) -> Sheet:
        with self._lock:
            panels = {panel.key: panel for panel in self._panels}
            return compose(panels[key], view, [panel for panel in self._panels if panel.alerts])

    def read_rest(self) -> None:
        while any(panel.unread_rows for panel in self._panels) and not self._closed.wait(0.01):
            self._replay()

    def _follow(self) -> None:
        wait_s = 0.0
        while not self._closed.wait(wait_s):
            wait_s = RELOAD_S
            try:
                if dates_ns(self._directory) != self._opened_ns:
                    started = time.monotonic()
                    self._open()
                    wait_s = max(RELOAD_S, (time.monotonic() - started) / RELOAD_SHARE)
                    self._replay()
                self.read_rest()
            except (OSError, ValueError) as error:
                log.warning("Cannot read the recording again: %s", error)

    def _open(self) -> None:
        """The panels go on if rows have only been added. After a restart they begin again."""
        written_ns, about = dates_ns(self._directory), manifest.read(self._directory)
        datasets = read_datasets(self._directory, gaps_as_nan=False)
        paths = stores.by_analysis(self._directory)
        results = {name: RecordedResults(data, schemas.read(paths[name])) for name, data in datasets.items()}
        job = about.job or self._directory.resolve().name
        captures = {name: _saved_captures(self._directory, name) for name in results}
        with self._lock:
            panels = {panel.analysis: panel for panel in self._panels}
            if not all(
                name in results and panel.job == job and results[name].extends(panel.disk.results)
                for name, panel in panels.items()
            ):
                panels, self._strip = {}, Strip()
            self._panels = [
                panels.get(name) or _RecordedPanel(job, name, dataset) for name, dataset in results.items()
            ]
            for panel in self._panels:
                panel.disk.results, panel.captures = results[panel.analysis], captures[panel.analysis]
        self._runs, self._counts, self._opened_ns = (
            len({legs.whole_run(run.id) for run in about.runs}),
            _counts(list(results.values())),
            written_ns,
        )

    def _replay(self) -> None:
        """Gives each panel a batch of results, and shows how far that has come."""
        for panel in self._panels:
            if panel.unread_rows:
                with self._lock:
                    panel.replay(self._strip)
        with self._lock:
            self._snapshot = self._describe()

    def _describe(self) -> BoardSnapshot:
        panels, directory = self._panels, self._directory
        banner = Condition("Recorded results", "neutral", f"from {directory}. This page watches no alert.")
        if unread := sum(len(panel.unread_rows) for panel in panels):
            banner = Condition("Still reading", "warning", f"{counted(unread, 'more result')} of {directory}")
        held = [
            panel.disk.results.steps[panel.disk.results.rows_with_value] for panel in panels if panel.latest
        ]
        return BoardSnapshot(
            recorded=True,
            cluster=Condition("none", "neutral", "This is a recording"),
            run=Condition("recorded", "neutral", counted(self._runs, "run")),
            banner=banner,
            counts=self._counts,
            verdicts=self._strip.verdicts,
            skip_reason=self._strip.skip_reason,
            held=(int(min(steps[0] for steps in held)), int(max(steps[-1] for steps in held)))
            if held
            else None,
            alerts=listed_stretches(panels),
            panels=[PanelView.of(panel, Condition("recorded", "neutral")) for panel in panels],
        )


def recorded_rows(directory: Path, analysis: str) -> Iterator[tuple[Result, Legend]]:
    """The results that no later run has superseded, with the members that are drawn over time."""
    if not (directory / manifest.FILE_NAME).exists():
        return
    for data in read_datasets(directory, gaps_as_nan=False, only=analysis).values():
        results = RecordedResults(data, schemas.read(stores.by_analysis(directory)[analysis]))
        for first in range(0, len(results.steps), results.batch_rows):
            batch = results.read(range(len(results.steps))[first : first + results.batch_rows], whole=False)
            yield from (row for row in batch if row[0].status != manifest.MISSED)


def dates_ns(directory: Path) -> dict[Path, int]:
    """A store's `zarr.json` is written last whenever rows are added, and a capture changes its folder."""
    files = [*directory.glob("*.zarr/zarr.json"), *directory.glob(f"{CAPTURES}/*")]
    return {file: file.stat().st_ctime_ns for file in files}


def _saved_captures(directory: Path, analysis: str) -> list[HeldCapture]:
    found = []
    for path in (directory.resolve() / CAPTURES / storage.file_name(analysis)).glob("step-*.zarr"):
        try:
            found.append(_saved_capture(path))
        except (OSError, ValueError, RuntimeError) as error:
            log.warning("%s is damaged, and is left out: %s", path, error)
    return found


@cache
def _saved_capture(path: Path) -> HeldCapture:
    """A saved capture never changes. Its name has the step that triggered it, and the run."""
    import xarray as xr
    from zarr.storage import LocalStore

    capture = xr.open_zarr(LocalStore(path, read_only=True), chunks=None)
    steps, nbytes = capture["step"], sum(values.nbytes for values in capture.data_vars.values())
    (first, last), (_, step, run) = np.asarray(steps)[[0, -1]].tolist(), path.stem.split("-", 2)
    return HeldCapture("", run, int(step), first, last, nbytes, str(path))


def _counts(analyses: list[RecordedResults]) -> StepCounts:
    every, accepted = set[int](), set[int]()
    for analysis in analyses:
        known = analysis.statuses != manifest.MISSED
        every.update(analysis.steps[known].tolist())
        accepted.update(analysis.steps[known & (analysis.statuses != "skipped")].tolist())
    return StepCounts(max(every, default=None), len(accepted), len(every - accepted))
