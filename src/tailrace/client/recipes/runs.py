"""A job as its analyst sees it: one job, however many programs the cluster has made of it."""

import time
from contextlib import suppress
from typing import TYPE_CHECKING

from tailrace.client import deadlines
from tailrace.client.captures.handle import Capture
from tailrace.client.directory import Directory
from tailrace.client.feed import listings
from tailrace.client.feed.listings import Listing
from tailrace.client.feed.shell import POLL_S, OpenedPrograms, ask_scheduler
from tailrace.client.job import Job
from tailrace.client.run_job import RunJob
from tailrace.errors import CaptureLost, ClusterError
from tailrace.net import loops
from tailrace.net.waiting import Waiting
from tailrace.protocol.arrays.labels import Labels
from tailrace.protocol.control.endings import EndReason
from tailrace.protocol.state.legs import Leg

if TYPE_CHECKING:
    from tailrace.graph import Contract


class SubmittedJob(Job):
    """All that it says of legs and runs comes from its listing. See `client/feed`."""

    def __init__(self, directory: Directory, listing: Listing) -> None:
        super().__init__(directory, listing.name, listing.id)
        self.programs = OpenedPrograms(directory)
        self._first_listing = listing

    def listing(self) -> Listing:
        """As the scheduler gave it last. It asks only if that did not list the job."""
        if listing := listings.find(self._directory.placement, self.id):
            return listing
        if self._first_listing.is_one_program:
            return self._first_listing  # The calls of its program say that the cluster has forgotten it.
        loops.call(ask_scheduler(self._directory))
        if listing := listings.find(self._directory.placement, self.id):
            return listing
        raise ClusterError(f"the cluster no longer retains job {self.name!r}")

    def present_listing(self) -> Listing:
        """Asks the scheduler, unless the job is still one program."""
        if not self.listing().is_one_program:
            loops.call(ask_scheduler(self._directory))
        return self.listing()

    def refresh(self) -> None:
        """Asks the scheduler once, unless the job is still one program."""
        listing = listings.find(self._directory.placement, self.id) or self._first_listing
        if not (listing.is_one_program or self._directory.caller.is_closed):
            loops.call(self._directory.refresh())

    def await_news(self, waiting: Waiting, timeout_s: float | None) -> None:
        """Pauses for a moment and asks the scheduler again, unless the caller's deadline has passed."""
        run = self.listing().unserved_run
        if deadlines.left_s() <= 0:
            lack = f"did not start in run {run}" if run else "had no new run"
            raise TimeoutError(
                f"job {self.name!r} {lack}" + (f" within {timeout_s:g} s" if timeout_s else "")
            )
        waiting.note(f"job {self.name!r} to start" if run else "a run")
        time.sleep(POLL_S)
        loops.call(ask_scheduler(self._directory))

    def runs(self) -> list[Job]:
        """The job's program for each run or leg that the cluster retains, oldest first."""
        self.present_listing()
        return [*self.known_runs()]

    def known_runs(self) -> list[RunJob]:
        """As `runs`, from what the scheduler said last."""
        return [self.programs.open(program) for program in self.listing().programs.values()]

    def retains(self, program: Job) -> bool:
        return program.id in self.listing().programs

    def program_with(self, analysis: str, run: Leg | None = None) -> RunJob | None:
        program = self.listing().program_with(analysis, run)
        return self.programs.open(program) if program else None

    def latest(self, timeout: float | None = None) -> Job:
        """The job's program for the present run, or else for the last. Waits if it has had no run yet."""
        with deadlines.within(timeout):
            listing, waiting = self.present_listing(), Waiting()
            while listing.may_grow and (listing.compiling_for or not listing.has_had_run):
                self.await_news(waiting, timeout)
                listing = self.listing()
        if not (run := listing.latest_run):
            raise ClusterError(f"job {self.name!r} has had no run")
        if programs := listing.programs_in(run):
            return self.programs.open(programs[-1])
        if listing.refusal:
            raise listing.refusal.error(self.name)
        raise ClusterError(f"the cluster no longer retains run {run} of job {self.name!r}")

    def end_reason(self) -> EndReason | None:
        self.refresh()
        while True:
            last = (listing := self.listing()).last_program
            program = self.programs.open(last) if last else None
            try:
                reason = listing.end_reason(program.end_reason() if program else None)
            except ClusterError:
                if program and self.retains(program):
                    raise
                continue  # This client has just learnt that the program is forgotten.
            # A worker that tells of a leg's end makes this client learn of the next leg.
            if reason is None or self.listing().has_same_runs_as(listing):
                return reason

    @property
    def contract(self) -> "Contract":
        loops.call(self._directory.present_placement())
        return self.latest().contract

    def labels(self, analysis: str) -> dict[str, Labels]:
        self.present_listing()
        while program := self.program_with(analysis):
            try:
                return program.labels(analysis)
            except ClusterError:  # The cluster may have forgotten that program since this client last asked.
                loops.call(self._directory.describe_once())
                if self.retains(program):
                    raise
        return {}

    def first_labels(self, analysis: str) -> dict[str, Labels]:
        """A dict's analysis that could not be built again has labels only in its earlier programs."""
        for program in self.known_runs() if self.listing().is_dict else ():
            with suppress(ClusterError):  # The cluster may just have forgotten it.
                return program.labels(analysis)
        return {}

    def captures(self, timeout: float | None = None) -> dict[str, list[Capture]]:
        found: dict[str, list[Capture]] = {}
        asked: set[int] = set()
        with deadlines.within(timeout):
            self.present_listing()
            while program := next((job for job in self.known_runs() if job.id not in asked), None):
                asked.add(program.id)
                for name, captures in self._captures_of(program).items():
                    found.setdefault(name, []).extend(captures)
        return found

    def _captures_of(self, program: RunJob) -> dict[str, list[Capture]]:
        try:
            return program.captures()
        except (CaptureLost, ClusterError):  # The cluster may have forgotten it since this client last asked.
            loops.call(self._directory.describe_once())
            if self.retains(program) or not self.known_runs():
                raise
            return {}
