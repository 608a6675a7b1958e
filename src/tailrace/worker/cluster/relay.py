"""The relay tree: run states and timestamps go down it, and progress reports are merged on their way up."""

from collections import defaultdict
from functools import reduce
from operator import is_not

from msgspec.structs import replace

from tailrace.protocol.control.progress_report import ProgressReport
from tailrace.protocol.control.step_timings import TimingSummary
from tailrace.protocol.state_machine import Link, Machine, Message
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire.messages import Beat
from tailrace.worker.cluster.peers import Peers
from tailrace.worker.view import View

FAN_IN = 16
"""The most children that a worker has in the tree."""


class Relay:
    def __init__(self, machine: Machine, peers: Peers, view: View) -> None:
        self.own: ProgressReport | None = None
        """This worker's latest report."""
        self.merged: ProgressReport | None = None
        """None until every child has been heard in this epoch."""
        self.is_merged = True
        """False while `pass_up` has yet to look at a new report."""
        self.voted_before = 0
        """It has passed up no yes for an offer with this id or a higher one."""
        self._machine, self._view = machine, view
        count, root = len(view.placement.members), view.placement.root
        place = (view.me - root) % count
        below = range(place * FAN_IN + 1, min(count, (place + 1) * FAN_IN + 1))
        self._children = {(child + root) % count: peers.link((child + root) % count) for child in below}
        self._parent = peers.link(((place - 1) // FAN_IN + root) % count) if place else None
        self._progress_reports: dict[int, ProgressReport] = {}
        self._sent: ProgressReport | None = None
        self._sent_at = 0
        self._weighed: tuple[object, ...] = (None,)
        """What `_is_news` has last gone by."""
        self._timings: dict[int, TimingSummary] = {}
        """This worker's and its children's. They change seldom, so a report has them only when they do."""
        self._merged_timings: TimingSummary | None = None
        self._sent_timings = TimingSummary()

    def pass_down(self, message: Message) -> None:
        for link in self._children.values():
            self._machine.send(link, message)

    def hear(self, child: int, progress: ProgressReport) -> None:
        self._progress_reports[child], self.is_merged = self._without_timings(child, progress), False

    def report(self, own: ProgressReport) -> None:
        if (own := self._without_timings(self._view.me, own)) != self.own:
            self.own, self.is_merged = own, False

    def _without_timings(self, worker: int, progress: ProgressReport) -> ProgressReport:
        if progress.timings.stages and progress.timings is not self._timings.get(worker):
            self._timings[worker], self._merged_timings = progress.timings, None
        return replace(progress, timings=TimingSummary())

    def pass_up(self, scheduler: Link | None) -> None:
        if not self.is_merged and self.own and len(self._progress_reports) == len(self._children):
            self.merged = reduce(ProgressReport.merge, self._progress_reports.values(), self.own)
        self.is_merged = True
        link = scheduler if self._parent is None else self._parent
        if link is None:
            return
        quiet_ticks = self._machine.ticks - self._sent_at
        timings = self._new_timings() if quiet_ticks >= TIMEOUTS.beat else None
        if self.merged and (
            timings or (self.merged != self._sent and self._is_due(self.merged, quiet_ticks))
        ):
            self._sent, self._sent_at = self.merged, self._machine.ticks
            if yes := self.merged.votes.yes:
                self.voted_before = max(self.voted_before, max(yes) + 1)
            timings = self._new_timings()
            self._sent_timings = timings or self._sent_timings
            self._machine.send(link, replace(self.merged, timings=timings) if timings else self.merged)
        elif self._parent is None and quiet_ticks >= TIMEOUTS.root_beat:
            # Other workers watch the root too, so the scheduler can do with fewer heartbeats than they.
            self._sent_at = self._machine.ticks
            self._machine.send(link, Beat())

    def _new_timings(self) -> TimingSummary | None:
        if self._merged_timings is None:
            merged = reduce(TimingSummary.merge, self._timings.values(), TimingSummary())
            self._merged_timings = self._sent_timings if merged == self._sent_timings else merged
        return None if self._merged_timings is self._sent_timings else self._merged_timings

    def _is_due(self, progress: ProgressReport, quiet_ticks: int) -> bool:
        if quiet_ticks >= TIMEOUTS.beat or self._sent is None:
            return True
        before, self._weighed = self._weighed, (progress, self._view.run_state, self._view.placement)
        return any(map(is_not, before, self._weighed)) and self._is_news(progress, self._sent)

    def _is_news(self, progress: ProgressReport, sent: ProgressReport) -> bool:
        """Whether to send the report now. Commits that nobody awaits are left to a heartbeat."""
        if progress.adds_to(sent):
            return True
        if progress.low != sent.low and self._view.run and self._view.run.listener:
            return True  # The ranks of the ADIOS2 engine may be waiting for `Schedule.passed_by_all`.
        if progress.pipelines.watermarks == sent.pipelines.watermarks:
            return False
        return self._awaited(progress) != self._awaited(sent)

    def _awaited(self, progress: ProgressReport) -> dict[tuple[str, int], set[int]]:
        """The commits that the scheduler waits for.

        These are a step's last commit in each priority level, and every commit of a pipeline that is
        suspended or has room for few steps.
        """
        run_state, analyses = self._view.run_state, self._view.analyses
        awaited = defaultdict[tuple[str, int], set[int]](set)
        for number, watermark in progress.pipelines.watermarks.items():
            if (cursor := run_state.cursors.get(number)) and (analysis := analyses.get(number)):
                alone = cursor.suspended or analysis.pipeline.waits_for_commits
                steps = awaited[("pipeline", number) if alone else ("level", analysis.priority)]
                steps.update(cursor.uncommitted(watermark))
                if watermark.step < (end := run_state.end_of(analysis.pipeline)):
                    steps.add(end)
        return {group: steps for group, steps in awaited.items() if steps}
