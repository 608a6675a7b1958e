"""`--notify`: a thread looks at the cluster's status, and runs the user's command for each notice."""

import math
import subprocess
import sys
import threading
import time
from collections import deque
from collections.abc import Callable, Collection, Hashable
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
from tailrace.net.system.memfd import memfd
from tailrace.protocol.control.endings import EndReason
from tailrace.protocol.control.placement import Placement
from tailrace.protocol.control.status import JobStatus, RunStatus
from tailrace.protocol.state import legs

LOOK_S = 1.0
"""Between two looks at the status."""


class Notify(NamedTuple):
    """`--notify` and `--quiet-for`."""

    command: str
    quiet_s: float
    analyses: Collection[str] = ()
    """Those that are watched, if not all are."""


class WatchedMember(NamedTuple):
    name: str
    last_run: Callable[[], RunStatus | None]
    """Gives the run after which the pool has ended the member's cluster, once it has."""


class Notifier:
    """Tells of one simulation's job while it is entered. Its owner gives it the results."""

    def __init__(
        self,
        notify: Notify,
        address: str,
        job: str,
        member: WatchedMember | None = None,
        *,
        has_history: bool = True,
    ) -> None:
        self._command, self._address, self._job, self._member = notify.command, address, job, member
        self._notices = Notices(
            job, notify.quiet_s, time.monotonic(), has_history=has_history, analyses=notify.analyses
        )
        self._lock, self._is_leaving, self._resources = threading.Lock(), threading.Event(), ExitStack()
        self._client: Client | None = None
        self._running: list[subprocess.Popen[bytes]] = []
        self._unsent: deque[Notice] = deque()
        """Those whose commands have yet to start."""
        self._obstacle = ""
        """Why the first of those commands could not be started."""
        self._error: Exception | None = None
        """What has ended its thread."""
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
        while self._unsent and time.monotonic() < deadline:
            time.sleep(LOOK_S)
            self._send([])
        self._send([])
        if error is None:
            self.check()
            if self._unsent:
                raise ChildProcessError(f"{len(self._unsent)} of the notices were not sent: {self._obstacle}")

    def check(self) -> None:
        """Raises the error that has kept it from looking at the cluster any longer, if there is one."""
        if self._error:
            raise self._error

    def has_served(self, run: str) -> bool:
        """Whether the job has had a program in this whole run, and so owes results for it."""
        versions = self._versions_in(self._client.directory.placement) if self._client else []
        return any(listing.programs_in(legs.Leg.named(run)) for listing in versions[-1:])

    @property
    def endings(self) -> dict[str, EndReason]:
        """By run, for those whose end it has told: the reason."""
        with self._lock:
            return dict(self._notices.endings)

    @property
    def refusal(self) -> RunRefusal | None:
        """Why the job has served nothing of its latest run, if it was refused and that run's end was told."""
        for listing in self._versions_in(self._client.directory.placement)[-1:] if self._client else ():
            if (refusal := listing.refusal) and not listing.programs_in(refusal.run):
                return refusal if refusal.run.whole_run in self._notices.endings else None
        return None

    def see_result(self, analysis: str, result: Result, begun: Collection[Hashable]) -> None:
        self._see(lambda now: self._notices.see_result(analysis, result, begun, now))

    def see_missed(self, analysis: str, run: str, steps: range) -> None:
        self._see(lambda now: self._notices.see_missed(analysis, run, steps, now))

    def see_blindness(self, reason: str, run: str = "") -> None:
        self._see(lambda now: self._notices.see_blindness(reason, now, run))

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
        try:
            while not self._is_leaving.wait(LOOK_S):
                self.look()
        except Exception as error:
            self._error = error

    def look(self) -> str:
        """Returns why the cluster has given no status, if it has not."""
        asked_at = time.monotonic()
        try:
            self._client = self._client or self._resources.enter_context(Client(self._address, LOOK_S))
            status = self._client.status()
        except (ClusterError, OSError) as error:
            if self._was_ended_by_pool():
                self._see(lambda now: None)
                return ""
            reason = str(error)
            self._see(lambda now: self._notices.see_silence(reason, now, now - asked_at))
            return reason
        self.job_status = job = latest_jobs(status).get(self._job)
        earlier = self._endings_in(self._client.directory.placement)
        self._see(lambda now: self._notices.see_status(status, job, earlier, now, now - asked_at))
        return ""

    def _was_ended_by_pool(self) -> bool:
        """A pool stops a member's cluster once the run has ended and its results are safe."""
        try:
            run = self._member and self._member.last_run()
        except OSError:
            return False
        if run and run.state != "running":
            self.see_end(legs.whole_run(run.id), run.end_reason)
            return not self._notices.has_open_run
        return False

    def _versions_in(self, placement: Placement) -> list[Listing]:
        return [listing for listing in listings.submitted(placement) if listing.name == self._job]

    def _endings_in(self, placement: Placement) -> dict[str, EndReason]:
        versions = self._versions_in(placement)
        return {run: reason for listing in versions for run, reason in listing.run_endings.items()}

    def _send(self, notices: list[Notice]) -> None:
        """A notice stays until its command has started, so each look at the cluster tries it again."""
        self._unsent += notices
        try:
            while self._unsent:
                self._running.append(self._start_command(self._unsent[0]))
                self._unsent.popleft()
            self._obstacle = ""
        except OSError as error:
            if self._obstacle != (obstacle := str(error)):
                self._obstacle = obstacle
                note(f"The --notify command could not be started, and is tried again: {obstacle}")
        for process in [process for process in self._running if process.poll() is not None]:
            self._running.remove(process)
            if process.returncode:
                note(f"The --notify command ended with exit code {process.returncode}.")

    def _start_command(self, notice: Notice) -> subprocess.Popen[bytes]:
        """A command reads its event from a file in memory, so one that does not read it holds up nothing."""
        with open(memfd("notice"), "w+b") as event:
            member = {"member": self._member.name} if self._member else {}
            event.writelines([*to_json(notice | member), b"\n"])
            event.seek(0)
            return subprocess.Popen(self._command, shell=True, stdin=event, stdout=sys.stderr)
