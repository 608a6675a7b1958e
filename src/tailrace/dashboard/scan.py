"""Shows a pool, or the directory of a pool's job: its members, and one number of theirs side by side.

A member that has a cluster gets a `Monitor`. Any other is read from its recordings, and only its series stay.
"""

import hashlib
import os
import threading
import time
from collections.abc import Iterable
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple, Self

from msgspec import Struct
from numpy.typing import NDArray

from tailrace.bridge.pool_member import Parameters
from tailrace.client import Client, Result
from tailrace.dashboard.model.conditions import Condition
from tailrace.dashboard.monitor import Monitor
from tailrace.dashboard.readers import TROUBLE, start
from tailrace.dashboard.recorded import Recording, dates_ns, recorded_rows
from tailrace.dashboard.server import PageSource
from tailrace.dashboard.views.axes import Legend
from tailrace.dashboard.views.plots import Lines
from tailrace.dashboard.views.sheets import Viewpoint
from tailrace.dashboard.views.snapshots import BoardSnapshot
from tailrace.dashboard.views.values import counted
from tailrace.pool.api import STATUS_PATIENCE_S, Pool, PoolMember
from tailrace.pool.folder import PoolFolder
from tailrace.recording import manifest
from tailrace.recording.members import MemberRecordings, RecordedMember

REFRESH_S = 1.0
REFRESH_SHARE = 0.25
"""The most of its time that the server spends on looking at the members."""
MOST_POINTS = 200_000
"""The page gets about so many for all members together."""
OPEN_RECORDINGS = 4
_BLANK = Condition("", "neutral")
_UNREAD = Condition("still being read", "warning")


class MemberSeries(Struct, frozen=True):
    steps: NDArray[Any]
    times: NDArray[Any] | None
    values: NDArray[Any]
    latest: float | None


class MemberView(Struct, frozen=True):
    name: str
    state: str
    health: Condition
    parameters: Parameters
    remark: str
    alerts: Condition
    page: str | None
    """Its own page is at `member/PAGE/`."""
    series: MemberSeries | None


class ScanView(Struct, frozen=True):
    place: str
    trouble: str
    """Why the figures may be out of date."""
    names: list[str]
    """The names of all series."""
    chosen: str | None
    members: list[MemberView]


class _Summary(NamedTuple):
    """What a cluster or a recording has of one member."""

    page: str
    health: Condition
    alerts: Condition
    series: dict[str, MemberSeries]


class RecordedScan:
    def __init__(self, directory: Path) -> None:
        self._directory, self._closed, self._trouble = directory, threading.Event(), ""
        self._pool = None if MemberRecordings(directory).exists() else Pool(directory)
        self._members: list[tuple[PoolMember, list[_Summary]]] = []
        self._sources: dict[str, Monitor | Path] = {}
        """By page."""
        self._monitors: dict[str, tuple[Monitor, ExitStack]] = {}
        """By cluster."""
        self._recorded: dict[Path, tuple[object, _Summary]] = {}
        """Each has the dates of the files that it was read from."""
        self._reading_s = 0.0
        """In this refresh. Most of a large scan must wait for later ones, or the alerts would be stale."""
        self._opened: dict[Path, Recording] = {}
        """The recordings whose own pages were looked at last."""
        self._opening = threading.Lock()

    def __enter__(self) -> Self:
        start(self._follow)
        return self

    def __exit__(self, *_: object) -> None:
        self._closed.set()

    def overview(self, chosen: str | None) -> ScanView:
        members, views = self._members, []
        names = sorted({name for _, summaries in members for summary in summaries for name in summary.series})
        chosen = chosen if chosen in names else next(iter(names), None)
        for member, summaries in members:
            shown = next((own for own in summaries if chosen in own.series), next(iter(summaries), None))
            series = shown.series.get(chosen or "") if shown else None
            fired = [summary.alerts for summary in summaries if summary.alerts.tone == "bad"]
            run = member.run
            ending = f"its run {run.end_reason.description}" if run and run.reason else ""
            views.append(
                MemberView(
                    member.name,
                    member.state,
                    shown.health if shown else _BLANK,
                    member.parameters,
                    "; ".join(filter(None, [ending, member.remark])),
                    fired[0] if fired else shown.alerts if shown else _BLANK,
                    shown.page if shown else None,
                    series and _thinned(series, MOST_POINTS // len(members)),
                )
            )
        return ScanView(str(self._directory), self._trouble, names, chosen, views)

    def member(self, page: str) -> PageSource:
        if isinstance(source := self._sources[page], Monitor):
            return source
        with self._opening:
            is_open = source in self._opened
            self._opened[source] = self._opened.pop(source) if is_open else Recording(source).__enter__()
            for path in [*self._opened][:-OPEN_RECORDINGS]:
                self._opened.pop(path).__exit__()
            return self._opened[source]

    def _follow(self) -> None:
        pause_s = 0.0
        while not self._closed.wait(pause_s):
            started = time.monotonic()
            try:
                self._refresh()
                self._trouble = ""
            except TROUBLE as error:
                self._trouble = str(error)
            pause_s = max(REFRESH_S, (time.monotonic() - started) * (1 / REFRESH_SHARE - 1))
            if any(summary.alerts is _UNREAD for _, summaries in self._members for summary in summaries):
                pause_s = REFRESH_S
        for _, stack in self._monitors.values():
            stack.close()
        for recording in [*self._opened.values()]:
            recording.__exit__()

    def _refresh(self) -> None:
        if self._pool:
            # The monitors have the statuses, so a silent cluster keeps no other member's row waiting.
            monitors = self._watch_clusters()
            snapshots = {name: monitor.snapshot() for name, monitor in monitors.items()}
            members = self._pool.members_by(
                {name: own.status for name, own in snapshots.items() if own.up}.get
            )
            kept = [job.keep for job in PoolFolder(self._directory).jobs().values() if job.keep]
        else:
            members = [*map(_ended, MemberRecordings(self._directory).members())]
            monitors, kept = {}, [str(self._directory)]
        sources: dict[str, Monitor | Path] = {}
        summarised, self._reading_s = [], 0.0
        for member in members:
            # A page keeps its address when the member's cluster gives way to its recording.
            paths = [MemberRecordings(directory).recording(member.name) for directory in dict.fromkeys(kept)]
            names = [*map(os.fsencode, paths)] or [member.name.encode()]
            pages = [hashlib.sha256(name).hexdigest()[:16] for name in names]
            if monitor := monitors.get(member.name):
                sources |= dict.fromkeys(pages, monitor)
                summaries = [_summary(pages[0], monitor)]
            else:
                found = {page: path for page, path in zip(pages, paths, strict=False) if _is_recording(path)}
                sources |= found
                summaries = [self._read(page, path) for page, path in found.items()]
            summarised.append((member, summaries))
        self._sources, self._members = sources, summarised

    def _watch_clusters(self) -> dict[str, Monitor]:
        """Returns the monitors by the members' names."""
        pool, monitors = PoolFolder(self._directory), {}
        seats = {seat.cluster: key for key, seat in pool.plan().seats.items()}
        for cluster in self._monitors.keys() - seats.keys():
            self._monitors.pop(cluster)[1].close()
        for cluster, key in seats.items():
            contact_file = pool.clusters / cluster / "contact.json"
            if pool.member(key).contact_file.resolve() == contact_file and (own := pool.description(key)):
                if cluster not in self._monitors:
                    client = (stack := ExitStack()).enter_context(Client(contact_file, STATUS_PATIENCE_S))
                    monitor = Monitor(client, partial(self._recorded_rows, own.name))
                    self._monitors[cluster] = stack.enter_context(monitor), stack
                monitors[own.name] = self._monitors[cluster][0]
        return monitors

    def _recorded_rows(self, member: str, job: str, analysis: str) -> Iterable[tuple[Result, Legend]]:
        own = PoolFolder(self._directory).jobs().get(job)
        return (
            recorded_rows(MemberRecordings(own.keep).recording(member), analysis) if own and own.keep else ()
        )

    def _read(self, page: str, path: Path) -> _Summary:
        """One member's damaged recording hides no other's."""
        try:
            dates = dates_ns(path)
            if path not in self._recorded or self._recorded[path][0] != dates:
                if self._reading_s > 2 * REFRESH_S:
                    return _Summary(page, _BLANK, _UNREAD, {})
                started = time.monotonic()
                (recording := Recording(path)).read_rest()
                self._reading_s += time.monotonic() - started
                self._recorded[path] = dates, _summary(page, recording)
            return self._recorded[path][1]
        except TROUBLE as error:
            return _Summary(page, _BLANK, Condition("unreadable", "warning", str(error)), {})


def is_scan(directory: Path) -> bool:
    return MemberRecordings(directory).exists() or PoolFolder(directory).processes.is_dir()


def _ended(member: RecordedMember) -> PoolMember:
    parameters = member.in_run(next(reversed(member.runs), "")).parameters
    remark = f"its run {member.ending.description}" if member.ending else ""
    return PoolMember(member.name, "ended", parameters, [], None, remark, None)


def _is_recording(path: Path) -> bool:
    return (path / manifest.FILE_NAME).exists()


def _summary(page: str, source: PageSource) -> _Summary:
    snapshot, series = source.snapshot(), {}
    for panel in snapshot.panels:
        for plot in source.sheet(panel.key, Viewpoint()).plots:
            if isinstance(plot, Lines) and plot.kind == "series":
                name = " / ".join(filter(None, [panel.job, panel.analysis, plot.title]))
                latest = panel.numbers.get(plot.title)
                series[name] = MemberSeries(plot.x.values, plot.x.times, plot.lines[0].values, latest)
    if snapshot.recorded:
        return _Summary(page, _BLANK, _with_firings(_BLANK, snapshot), series)
    conditions = snapshot.cluster, snapshot.run
    health = next(
        (own for tone in ("bad", "warning") for own in conditions if own.tone == tone), conditions[0]
    )
    return _Summary(page, health, _with_firings(snapshot.banner, snapshot), series)


def _with_firings(banner: Condition, snapshot: BoardSnapshot) -> Condition:
    """A row has no table of firings beside it, so it stays red after an alert has gone quiet."""
    fired = [
        f"{panel.analysis} on {counted(steps, 'step')}"
        for panel in snapshot.panels
        if (steps := (panel.fired_steps or 0) - panel.superseded_firings) > 0
    ]
    if banner.tone == "bad" or not fired:
        return banner
    trouble = [f"{banner.state}: {banner.detail}"] * (banner.tone == "warning")
    return Condition("Fired", "bad", " · ".join([", ".join(fired), *trouble]))


def _thinned(series: MemberSeries, most_points: int) -> MemberSeries:
    """Takes every so many points, counted from the latest."""
    stride = 1 + len(series.steps) // max(1, most_points)
    taken = slice((len(series.steps) - 1) % stride, None, stride)
    times = None if series.times is None else series.times[taken]
    return MemberSeries(series.steps[taken], times, series.values[taken], series.latest)
