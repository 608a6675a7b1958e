"""A job as its analyst sees it: one job, however many programs the cluster has made of it."""

import time
from abc import abstractmethod
from contextlib import suppress
from typing import TYPE_CHECKING

from tailrace.client import deadlines
from tailrace.client.captures.handle import Capture
from tailrace.client.directory import Directory
from tailrace.client.job import Job
from tailrace.client.run_job import RunJob
from tailrace.errors import CaptureLost, ClusterError, JobRefused
from tailrace.net import loops
from tailrace.net.waiting import Waiting, logger
from tailrace.protocol.arrays.labels import Labels
from tailrace.protocol.control import endings
from tailrace.protocol.control.chains import Chain
from tailrace.protocol.control.jobs import Steps
from tailrace.protocol.control.placement import Campaign, JobEntry, Span
from tailrace.protocol.state_machine import TICK_S

if TYPE_CHECKING:
    from tailrace.graph import Contract

POLL_S = 2 * TICK_S


class ChainedJob(Job):
    """All that it says of legs and runs comes from its chain. See `protocol/control/chains.py`."""

    def __init__(self, directory: Directory, name: str, job_id: int) -> None:
        super().__init__(directory, name, job_id)
        self._programs: dict[int, RunJob] = {}

    @abstractmethod
    def known_chain(self) -> Chain:
        """Its chain as the scheduler gave it last."""

    def chain(self) -> Chain:
        """Its present chain. A job that has no campaign yet has only its one program, and asks nobody."""
        if self._has_campaign():
            self.campaign()
        return self.known_chain()

    def campaign(self) -> Campaign:
        """Returns the campaign's present entry in the scheduler's placement."""
        directory, deadline = self._directory, time.monotonic() + self._directory.timeout_s
        loops.call(directory.describe())
        while not directory.placement.epoch and time.monotonic() < deadline:
            deadlines.raise_if_late("a new scheduler to learn the jobs from its workers")
            time.sleep(TICK_S)
            loops.call(directory.describe())
        if campaign := directory.placement.campaign(self.id):
            return campaign
        raise ClusterError(f"the cluster no longer retains job {self.name!r}")

    def refresh(self) -> None:
        """Asks the scheduler once. While that is away, the workers still serve the runs that are known."""
        if self._has_campaign() and not self._directory.caller.is_closed:
            with suppress(ClusterError):
                loops.call(self._directory.describe_once())

    def await_news(self, waiting: Waiting, timeout_s: float | None) -> None:
        """Pauses for a moment and asks the scheduler again, unless the caller's deadline has passed."""
        spans = self.known_chain().spans
        is_due = bool(spans) and not (spans[-1].is_closed or spans[-1].job)
        if deadlines.left_s() <= 0:
            lack = f"did not start in run {spans[-1].run}" if is_due else "had no new run"
            raise TimeoutError(
                f"job {self.name!r} {lack}" + (f" within {timeout_s:g} s" if timeout_s else "")
            )
        waiting.note(f"job {self.name!r} to start" if is_due else "a run")
        time.sleep(POLL_S)
        self.campaign()

    def runs(self) -> list[Job]:
        """Its program for each run or leg that the cluster retains, oldest first."""
        self.chain()
        return [*self.known_runs()]

    def known_runs(self) -> list[RunJob]:
        """As `runs`, from what the scheduler said last."""
        return [program for span in self.known_chain().spans if (program := self.program(span.job))]

    def program(self, job_id: int) -> RunJob | None:
        """Returns None if the cluster does not list it. What the cluster has forgotten is let go here too."""
        placement, programs = self._directory.placement, self._programs
        if (entry := placement.job(job_id)) is None:
            return None
        if job_id not in programs:
            listed = {job.id: programs[job.id] for job in placement.jobs if job.id in programs}
            programs = self._programs = listed | {job_id: RunJob(self._directory, entry)}
            _warn_of_gaps(entry)
        return programs[job_id]

    def program_with(self, analysis: str, leg: str | None = None) -> RunJob | None:
        """The latest retained program that has the analysis, in the run of that leg or else in any."""
        chain = self.known_chain()
        programs = (self.program(span.job) for span in reversed(chain.of_run(leg) if leg else chain.spans))
        return next((program for program in programs if program and analysis in program.analyses), None)

    def steps_of(self, analysis: str, leg: str | None = None) -> Steps | None:
        """The steps that the analysis asks for, as far as `program_with` can tell."""
        program = self.program_with(analysis, leg)
        return program.spec.by_name()[analysis].steps if program else None

    def refusal_in(self, run: str, reason: str) -> JobRefused:
        return JobRefused(f"job {self.name!r} is refused for run {run}: {reason}")

    def latest(self, timeout: float | None = None) -> Job:
        """Its program for the present run, or else for the last. Waits if it has had no run yet."""
        waiting = Waiting()
        with deadlines.within(timeout):
            chain = self.chain()
            while chain.may_grow and all(span.is_awaited for span in chain.spans[-1:]):
                self.await_news(waiting, timeout)
                chain = self.known_chain()
        if (last := next((span for span in reversed(chain.spans) if span.job or span.refusal), None)) is None:
            raise ClusterError(f"job {self.name!r} has had no run")
        for span in reversed(chain.of_run(last.run)):
            if program := self.program(span.job):
                return program
        if last.refusal:
            raise self.refusal_in(last.run, last.refusal)
        raise ClusterError(f"the cluster no longer retains run {last.run} of job {self.name!r}")

    def end_reason(self) -> str | None:
        self.refresh()
        while span := self._last_span():
            program = self.program(span.job)
            try:
                reason = program.end_reason() if program else span.ending
            except ClusterError:
                if self.program(span.job):
                    raise
                continue  # This client has just learnt that the program is forgotten.
            if reason is None:
                break
            # A worker that tells of a leg's end makes this client learn of the next leg.
            if span == self._last_span():
                return endings.graver(reason, span.refusal and endings.refused_from(span.first, span.refusal))
        return None

    @property
    def contract(self) -> "Contract":
        loops.call(self._directory.present_placement())
        return self.latest().contract

    def labels(self, analysis: str) -> dict[str, Labels]:
        self.chain()
        while program := self.program_with(analysis):
            try:
                return program.labels(analysis)
            except ClusterError:  # The cluster may have forgotten that program since this client last asked.
                loops.call(self._directory.describe_once())
                if self.program(program.id):
                    raise
        return {}

    def captures(self, timeout: float | None = None) -> dict[str, list[Capture]]:
        found: dict[str, list[Capture]] = {}
        asked: set[int] = set()
        with deadlines.within(timeout):
            self.chain()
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
            if self.program(program.id) or not self.known_runs():
                raise
            return {}

    def _has_campaign(self) -> bool:
        return True

    def _last_span(self) -> Span | None:
        """That of the latest run in which the job has had a program."""
        chain = self.known_chain()
        served = next((span for span in reversed(chain.spans) if span.job), None)
        return chain.of_run(served.run)[-1] if served else None


def _warn_of_gaps(job: JobEntry) -> None:
    for pipeline in job.pipelines:
        past = pipeline.past
        if past and not any(possible.is_whole for possible in (past, *past.outcomes)):
            logger.warning(
                "In run %s, analysis %r of job %r %s.", job.run, pipeline.name, job.name, past.note
            )
