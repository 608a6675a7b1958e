"""`--notify`: a thread looks at the cluster's status, and runs the user's command for each notice."""

import math
import os
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from typing import NamedTuple, Self

from tailrace.cli.json_lines import to_json
from tailrace.cli.notify.notices import SILENT_S, Notice, Notices
from tailrace.cli.text import note
from tailrace.client import Client, Result
from tailrace.client.feed import listings
from tailrace.client.feed.listings import Listing, RunRefusal
from tailrace.dashboard.views.figures import latest_jobs
from tailrace.errors import ClusterError
from tailrace.protocol.control.endings import EndReason
from tailrace.protocol.control.placement import Placement
from tailrace.protocol.control.status import JobStatus

LOOK_S = 1.0
"""Between two looks at the status."""


class Notify(NamedTuple):
    """`--notify` and `--quiet-for`."""

    command: str
    quiet_s: float


class Notifier:
    """Tells of one simulation's job while it is entered. Its owner gives it the results."""

    def __init__(
        self, notify: Notify, address: str, job: str, member: str | None = None, *, has_history: bool = True
    ) -> None:
        self._command, self._address, self._job, self._member = notify.command, address, job, member
        self._notices = Notices(job, notify.quiet_s, time.monotonic(), has_history=has_history)
        self._lock, self._is_leaving, self._resources = threading.Lock(), threading.Event(), ExitStack()
        self._client: Client | None = None
        self._running: list[subprocess.Popen[bytes]] = []
        self._thread = threading.Thread(target=self._keep_looking, daemon=True)
        self.job_status: JobStatus | None = None
        """As of the latest look."""

    def __enter__(self) -> Self:
        self.look()
        self._thread.start()
        return self

    def __exit__(self, kind: object, error: BaseException | None, traceback: object) -> None:
        """It leaves a command running that takes longer than a lost cluster may be silent."""
        self._is_leaving.set()
        self._thread.join()
        if (silence := self.look()) and isinstance(error, Exception):  # The command has given up on it.
            self.see_loss(silence)
        self._resources.close()
        self._send(self._notices.take(math.inf))
        deadline = time.monotonic() + SILENT_S
        for process in self._running:
            with suppress(subprocess.TimeoutExpired):
                process.wait(max(0.0, deadline - time.monotonic()))
        self._send([])

    @property
    def endings(self) -> list[EndReason]:
        """The reasons of the runs whose end it has told."""
        with self._lock:
            return [*self._notices.endings.values()]

    @property
    def refusal(self) -> RunRefusal | None:
        """Why the job has served nothing of its latest run, if it was refused and that run's end was told."""
        for listing in self._versions_in(self._client.directory.placement)[-1:] if self._client else ():
            if (refusal := listing.refusal) and not listing.programs_in(refusal.run):
                return refusal if refusal.run.whole_run in self._notices.endings else None
        return None

    def see_result(self, analysis: str, result: Result, has_fired: bool) -> None:
        self._see(lambda now: self._notices.see_result(analysis, result, has_fired, now))

    def see_end(self, run: str, reason: EndReason) -> None:
        self._see(lambda now: self._notices.see_end(run, reason, now))

    def see_stop(self, placement: Placement) -> None:
        """Takes the last placement of a cluster that was stopped, perhaps a moment after the run's end."""
        for run, reason in self._endings_in(placement).items():
            self.see_end(run, reason)
        self.see_loss("the cluster was stopped before the run was seen to end")

    def see_loss(self, reason: str, run: str = "") -> None:
        self._see(lambda now: self._notices.see_loss(reason, now, run))

    def _see(self, tell: Callable[[float], None]) -> None:
        with self._lock:
            tell(now := time.monotonic())
            self._send(self._notices.take(now))

    def _keep_looking(self) -> None:
        while not self._is_leaving.wait(LOOK_S):
            self.look()

    def look(self) -> str:
        """Returns why the cluster has given no status, if it has not."""
        try:
            self._client = self._client or self._resources.enter_context(Client(self._address, LOOK_S))
            status = self._client.status()
        except ClusterError as error:
            reason = str(error)
            self._see(lambda now: self._notices.see_silence(reason, now))
            return reason
        self.job_status = job = latest_jobs(status).get(self._job)
        earlier = self._endings_in(self._client.directory.placement)
        self._see(lambda now: self._notices.see_status(status, job, earlier, now))
        return ""

    def _versions_in(self, placement: Placement) -> list[Listing]:
        return [listing for listing in listings.submitted(placement) if listing.name == self._job]

    def _endings_in(self, placement: Placement) -> dict[str, EndReason]:
        versions = self._versions_in(placement)
        return {run: reason for listing in versions for run, reason in listing.run_endings.items()}

    def _send(self, notices: list[Notice]) -> None:
        """A command reads its event from a file in memory, so one that does not read it holds up nothing."""
        for notice in notices:
            with open(os.memfd_create("notice"), "w+b") as event:
                event.writelines(
                    [*to_json(notice | ({"member": self._member} if self._member else {})), b"\n"]
                )
                event.seek(0)
                self._running.append(
                    subprocess.Popen(self._command, shell=True, stdin=event, stdout=sys.stderr)
                )
        for process in [process for process in self._running if process.poll() is not None]:
            self._running.remove(process)
            if process.returncode:
                note(f"The --notify command ended with exit code {process.returncode}.")
