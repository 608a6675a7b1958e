"""Reads one analysis' results and captures from the cluster, run after run."""

import logging
import threading
import time
from collections.abc import Callable, Iterable
from typing import TypeAlias

from tailrace.client import Client, Job, Result
from tailrace.client.feed import events
from tailrace.client.feed.sections import Section
from tailrace.client.feed.shell import FeedShell
from tailrace.client.feed.state_machine import JobFeed
from tailrace.dashboard.model.board import Board
from tailrace.dashboard.model.panel import HeldCapture, Panel
from tailrace.dashboard.views import plots
from tailrace.dashboard.views.axes import Legend
from tailrace.errors import CaptureLost, ClusterError
from tailrace.protocol.control.jobs import Steps
from tailrace.protocol.state import legs
from tailrace.protocol.state.legs import Leg

POLL_S = 0.25
RETRY_S = 1.0
CAPTURES_POLL_S = 2.0
TROUBLE = (ClusterError, OSError, LookupError, ValueError)

RecordedRows: TypeAlias = Callable[[str, str], Iterable[tuple[Result, Legend]]]
"""Gives the recorded results of a job's analysis, with the members that are drawn over time."""

log = logging.getLogger("tailrace")


class PanelReader:
    """Fills one panel. `lock` guards the board and its panels, and `closed` stops the reader."""

    def __init__(
        self,
        client: Client,
        panel: Panel,
        board: Board,
        lock: threading.Lock,
        closed: threading.Event,
        recorded: RecordedRows,
    ) -> None:
        self._recorded = recorded
        self._panel, self._board, self._lock, self._closed = panel, board, lock, closed
        self._directory = client.directory
        self._feed = JobFeed([panel.analysis], joins_jobs=True)
        self._shell = FeedShell(client.directory, self._feed, is_told=True)
        self._job_ids: list[int] = []
        self._programs: list[tuple[int, Job]] = []
        """The programs whose results the panel shows, each with the id of its job."""
        self._hidden_runs: set[tuple[int, Leg]] = set()
        """By job: the earlier runs of jobs that have only the name in common with the latest."""
        self._reading: Section | None = None
        self._backlog: list[Section] = []
        """The sections that were there at its start, until it has read what they had published by then."""
        self._last_read = 0, "", Steps()
        """Of the last program that it has read: the job's id, and the analysis' definition and steps."""
        self._lists_captures = False
        self._listing = threading.Lock()
        """Two threads list the captures, and an older list must not replace a newer one."""

    def follow(self) -> None:
        """Between runs it waits for the status to bring a new placement, and asks the scheduler nothing."""
        panel, event = self._panel, None
        with self._shell:
            while self._is_wanted():
                try:
                    if panel.job_ids != self._job_ids:
                        self._follow_jobs(panel.job_ids, Leg.named(panel.latest_run))
                    # An event stays until it is handled, since opening its program needs the scheduler.
                    event = event or self._next_event()
                    self._handle(event)
                    event = None
                    self._backlog = [section for section in self._backlog if section.has_backlog]
                    panel.has_backlog = bool(self._backlog)
                except TROUBLE as error:
                    log.debug("Cannot open job %r: %s", panel.job, error)
                    self._closed.wait(RETRY_S)
                    self._shell.look()

    def _next_event(self) -> events.FeedEvent | None:
        try:
            return self._shell.next_event()
        except Exception as error:  # Unpickling runs the analyst's code, which can raise anything.
            self._complain(error)
            self._closed.wait(POLL_S)
            return None

    def _follow_jobs(self, job_ids: list[int], run: Leg) -> None:
        """The panel shows this run, and the earlier ones of the latest job's line."""
        feed = self._feed
        for job_id in job_ids:
            feed.follow(job_id)
        self._shell.look()
        is_start, self._job_ids, latest = not self._job_ids, job_ids, feed.listing(job_ids[-1])
        others = {listing.id for listing in feed.listings if latest and listing.line != latest.line}
        for section in [section for section in feed.sections if section.job in others]:
            if not section.run.is_same_run(run):
                feed.finish(section)
        if is_start:
            self._backlog, self._panel.has_backlog = list(feed.sections), True
            self._recall({run for listing in feed.listings for run in listing.whole_runs})
        self._hidden_runs = {
            (listing.id, program.run)
            for listing in feed.listings
            for program in listing.programs.values()
            if listing.id in others and not program.run.is_same_run(run)
        }

    def _recall(self, own_runs: set[str]) -> None:
        """Shows what is recorded of other runs than the cluster's own, so that a restart hides no past."""
        panel = self._panel
        try:
            for result, legend in self._recorded(panel.job, panel.analysis):
                if legs.whole_run(result.run) in own_runs or not self._is_wanted():
                    break
                drawing = plots.draw(result.value, legend, whole=False) if result.status == "ok" else None
                with self._lock:
                    panel.legend = legend
                    self._board.recall(panel, result, drawing)
        except TROUBLE as error:
            self._complain(error)

    def _handle(self, event: events.FeedEvent | None) -> None:
        panel = self._panel
        match event:
            case events.Published(section, result) if section.is_late:
                with self._lock:  # The plots have gone on, but a firing must still be listed.
                    panel.record_late(result)
            case events.Published(section, result):
                if section is not self._reading and section.pipeline:
                    self._begin(section, result)
                self._record(result)
            case events.Missed(section, steps) if not section.is_late:
                with self._lock:
                    self._board.miss(panel, str(section.run), steps)
            case events.Overtaken(section, before) if section.pipeline:
                with self._lock:
                    first = panel.first_unread(str(section.run))
                    if first and (unread := section.steps.between(first, before)):
                        panel.miss(str(section.run), unread)
            case events.Superseded(section, stops):
                with self._lock:
                    self._board.expect_history(panel, str(section.run), stops)
            case events.Began():
                panel.finished_run = None  # A job that was refused for one leg goes on in the next.
                self._open_programs()
            case None:
                self._note_end()

    def _open_programs(self) -> None:
        panel = self._panel
        self._programs = [
            (listing.id, self._shell.programs.open(program))
            for listing in self._feed.listings
            for program in listing.programs.values()
            if panel.analysis in listing.pipelines[program.id]
            if (listing.id, program.run) not in self._hidden_runs
        ]
        if self._programs and not panel.latest:
            panel.may_be_alert = self._programs[-1][1].spec.by_name()[panel.analysis].has_objects

    def _begin(self, section: Section, first: Result) -> None:
        """A replacement may define the analysis otherwise, or follow a job that lacked it."""
        assert section.program
        panel, program = self._panel, self._shell.programs.open(section.program)
        try:
            legend, spec = Legend.of(program.schema(panel.analysis)), program.spec.by_name()[panel.analysis]
        except ClusterError:
            if (listing := self._feed.listing(section.job)) and program.id in listing.programs:
                raise
            return  # The cluster has just forgotten the program, so its last results keep the old legend.
        panel.legend, panel.may_be_alert, panel.has_new_job = legend, spec.has_objects, panel.step is not None
        if legend.captures and not self._lists_captures:
            self._lists_captures = True
            start(self._poll_captures)
        old_id, old_definition, old_steps = self._last_read
        self._reading, self._last_read = section, (section.job, spec.definition, spec.steps)
        if old_id == section.job or not (unread := panel.first_unread(str(first.run))):
            return
        with self._lock:
            if old_steps.between(unread, first.step) and (between := spec.steps.between(unread, first.step)):
                panel.leave_unwatched(between)
            elif panel.alerts and not (spec.definition and spec.definition == old_definition):
                panel.alerts.close()

    def _record(self, result: Result) -> None:
        panel = self._panel
        try:
            drawing = plots.draw(result.value, panel.legend) if result.status == "ok" else None
            with self._lock:
                self._board.record(panel, result, drawing, time.monotonic())
        except Exception as error:  # A value's own methods can raise anything.
            self._complain(error)

    def _complain(self, error: Exception) -> None:
        with self._lock:
            self._panel.complain(f"Cannot read a result: {type(error).__name__}: {error}")

    def _note_end(self) -> None:
        panel, feed = self._panel, self._feed
        run, job_ids = panel.latest_run, panel.job_ids
        self._shell.look()  # The placement is at least as new as the status that has named that run.
        is_unread = any(section.analysis and not section.is_late for section in feed.sections)
        goes_on = any(
            job.is_between_legs and job.program_with(panel.analysis, Leg.named(run)) for job in feed.listings
        )
        if panel.ended or is_unread or goes_on or feed.wants_placement or job_ids != self._job_ids:
            return
        if self._lists_captures:  # The panel must be complete once it has ended.
            self._list_captures()
        with self._lock:
            panel.finished_run = run if panel.job_ids == job_ids else None

    def _poll_captures(self) -> None:
        """No result says that a capture has grown, or has made room for another job, so it asks."""
        while self._is_wanted():
            self._list_captures()
            self._closed.wait(CAPTURES_POLL_S)

    def _list_captures(self) -> None:
        try:
            with self._listing:
                listed = {job.id for job in self._directory.placement.jobs}
                self._panel.captures = [
                    held
                    for job_id, program in self._programs
                    if program.id in listed
                    for held in self._captures_of(job_id, program)
                ]
        except TROUBLE as error:
            log.debug("Cannot list the captures of job %r: %s", self._panel.job, error)

    def _captures_of(self, job_id: int, job: Job) -> list[HeldCapture]:
        found = []
        try:
            for capture in job.captures().get(self._panel.analysis, []):
                steps = capture.steps
                found.append(
                    HeldCapture(str(job_id), job.run, capture.step, steps[0], steps[-1], capture.nbytes)
                )
        except CaptureLost:
            return []
        return found

    def _is_wanted(self) -> bool:
        return not (self._closed.is_set() or self._panel.dropped)


def start(work: Callable[[], None]) -> None:
    threading.Thread(target=work, name="tailrace-monitor", daemon=True).start()
