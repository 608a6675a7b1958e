"""`tailrace submit --notify`: the command watches its own job, without printing the results."""

import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import TYPE_CHECKING

from tailrace.cli.notify.notices import SILENT_S
from tailrace.cli.notify.notifier import Notifier, Notify
from tailrace.cli.watch import POLL_S, Printer, follow
from tailrace.client import Client
from tailrace.errors import ClusterError, JobRefused
from tailrace.net.calls import ClusterStopped
from tailrace.net.waiting import Waiting
from tailrace.protocol.control.endings import NO_REASON
from tailrace.protocol.control.status import JobStatus
from tailrace.protocol.state import legs
from tailrace.recording import Until

if TYPE_CHECKING:
    from tailrace.recording.recorder import Recorder


class SilentWatch(threading.Thread):
    def __init__(self, address: str, job: str, timeout_s: float, notifier: Notifier) -> None:
        super().__init__(daemon=True)
        self._address, self._job, self._timeout_s, self._notifier = address, job, timeout_s, notifier
        self._output = Printer(None, None, notifier)
        self._earlier = notifier.job_status
        """The job that had the name before the submit."""
        self.error: Exception | None = None
        """What has ended the thread before the job's end."""

    def start_after(self, recorder: "Recorder") -> None:
        """If the directory has recorded the job before, then every result that it lacks is news."""
        if self._earlier and self._earlier.id == recorder.manifest.job_id:
            ends = recorder.row_ends()
            self._output.recorded = {(legs.whole_run(run), analysis): end for run, analysis, end in ends}
            self._output.missed_rows = recorder.missed_rows()
        self.start()

    def run(self) -> None:
        try:
            with suppress(ClusterStopped), Client(self._address, self._timeout_s) as client:
                client.directory.caller.ends_with_cluster = True
                while not self._follow(client):
                    self._notifier.check()
                    time.sleep(POLL_S)
        except ClusterError as error:
            self.error = error
        except Exception as error:
            self.error = RuntimeError(f"--notify can no longer watch the job: {error!r}")
            self._notifier.see_blindness(str(self.error))

    def _follow(self, client: Client) -> bool:
        """Returns False if there is no job to follow yet. All alerts of a new job are news."""
        if (job := self._own_job()) is None:
            return False
        was_there = self._earlier is not None and job.id == self._earlier.id
        try:
            follow(client, self._job, [], None if was_there else 0, self._output)
        except JobRefused:  # It may serve the next run.
            return False
        return True

    def stay(self, until: Until) -> None:
        """Returns or raises when a recorder would, except that a refusal counts only once its run is over."""
        waiting = Waiting()
        while self.is_alive():
            endings = self._notifier.endings if until != "cancelled" else {}
            unread = {
                run for run in endings.keys() - self._output.finished_runs if self._notifier.has_served(run)
            }
            waiting.note(f"the last results of job {self._job!r}" if unread else "")
            reasons = [reason for run, reason in endings.items() if run not in unread]
            if reasons and (refusal := self._notifier.refusal):
                raise refusal.error(self._job)
            if NO_REASON in reasons or (reasons and until == "stopped"):
                return
            if reasons and until == "ended":
                raise ClusterError(reasons[0].warning(self._job))
            self.join(POLL_S)
        if self.error:
            raise self.error

    def catch_up(self) -> None:
        """Waits for the results that are published, since the last of them may begin an alert."""
        self._notifier.look()
        job, deadline = self._own_job(), time.monotonic() + SILENT_S
        for analysis in job.analyses if job else ():
            series = legs.whole_run(job.run if job else ""), analysis.name
            while self.is_alive() and time.monotonic() < deadline:
                if not analysis.steps.between(self._output.next_steps.get(series, 0), analysis.committed):
                    break
                self.join(POLL_S / 10)

    def _own_job(self) -> JobStatus | None:
        job = self._notifier.job_status
        is_over = job and job.state in ("finished", "cancelled")
        return None if job and is_over and self._earlier and job.id == self._earlier.id else job


@contextmanager
def notifying(notify: Notify, address: str, job: str, timeout_s: float) -> Iterator[SilentWatch]:
    """Enter it and start the watch before the submit, so that a run which ends at once is still told of."""
    with Notifier(notify, address, job) as notifier:
        watch = SilentWatch(address, job, timeout_s, notifier)
        try:
            yield watch
        except ClusterError:
            watch.catch_up()
            raise
        watch.catch_up()
        # A recorder goes on without its watch, since results and states would be lost otherwise.
        if watch.error and not isinstance(watch.error, ClusterError):
            raise watch.error
