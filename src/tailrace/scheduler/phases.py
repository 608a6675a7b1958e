"""The scheduler's phases, apart from `recovery.sealing.Sealing`."""

from collections.abc import Set
from dataclasses import dataclass, field

from tailrace.protocol.control.progress_report import ProgressReport
from tailrace.protocol.state_machine import Link
from tailrace.protocol.timeouts import TIMEOUTS, less_excused
from tailrace.protocol.wire.messages import Install, Report
from tailrace.scheduler.flow.admission import Admission
from tailrace.scheduler.membership.batches import Batch


@dataclass
class Running:
    root: Link
    silent_ticks: int = 0
    """The ticks since the root last sent anything."""
    deaf_ticks: int = 0
    """The ticks since the root last showed that it hears the scheduler."""
    lagging_ticks: int = 0
    """The ticks for which some worker has lacked a change of the jobs, and the workers have taken up none."""
    progress_reports: list[ProgressReport] = field(default_factory=list)
    batch: Batch = field(default_factory=Batch)
    stalled: set[Link] = field(default_factory=set)
    """The leaving workers whose handover has stalled. They may go once all copies are in their places."""
    complaints: dict[int, set[str]] = field(default_factory=dict)
    """By primary: the machines whose ranks have just told a lobby that they do not reach it."""
    awaits_log: bool = False
    """Whether a planned change ends the epoch as soon as the log has shown that it can take the next."""
    is_taking_on_jobs: bool = False
    """Whether the last turn has ended with a new job, of which the workers have yet to be told."""

    def watch(self, heard: Set[Link], admission: Admission, *, is_lagging: bool) -> None:
        self.silent_ticks = 0 if self.root in heard else self.silent_ticks + 1
        if admission.progress is None or admission.progress.own_serial == admission.serial:
            self.deaf_ticks = 0
        self.deaf_ticks += 1
        self.lagging_ticks = self.lagging_ticks + 1 if is_lagging else 0

    def excuse(self, root_ticks: int, any_ticks: int) -> None:
        """The root, and the busiest worker, have lost these ticks. Answers pass through every worker."""
        self.silent_ticks = less_excused(self.silent_ticks, root_ticks)
        self.deaf_ticks = less_excused(self.deaf_ticks, any_ticks)
        self.lagging_ticks = less_excused(self.lagging_ticks, any_ticks)

    def note_download(self, worker: Link) -> None:
        """The worker hears the scheduler, and a change of the jobs is on its way to it."""
        self.lagging_ticks = 0
        if worker == self.root:
            self.deaf_ticks = 0

    def has_lost_root(self, allowance_ticks: int) -> bool:
        """Whether the root of the relay tree is silent, or does not hear the scheduler."""
        late_ticks = max(self.silent_ticks - TIMEOUTS.root_beat, self.deaf_ticks)
        return late_ticks > TIMEOUTS.suspect + allowance_ticks

    def has_lost_amendment(self, allowance_ticks: int) -> bool:
        """Whether a change of the jobs does not arrive. It alone needs the link to every worker."""
        return self.lagging_ticks > TIMEOUTS.stall + allowance_ticks


@dataclass
class Appending:
    """The next placement is ready, and nobody hears of it until its workers are in the log."""

    install: Install
    running: Running
    workers: dict[str, tuple[Link, Report]]
    """By id: each worker's link, and its report on the seal."""
    is_outdated: bool = False
    """Whether the workers have changed meanwhile, so that another epoch must follow at once."""
