"""What a placement says about one submitted job, be that a dict or a recipe.

Only this package reads the scheduler's records of a job on a reader's behalf. So those records can change
without any change to `job.results`, the commands, the recorder or the dashboard.
"""

from collections.abc import Sequence
from functools import cached_property
from itertools import pairwise, takewhile
from typing import NamedTuple

from tailrace.errors import JobRefused
from tailrace.protocol.control import endings
from tailrace.protocol.control.endings import EndReason
from tailrace.protocol.control.job_records import JobRecord, JobVersion, Span
from tailrace.protocol.control.jobs import FOREVER
from tailrace.protocol.control.placement import PEEK_PRIORITY, JobEntry, Pipeline, Placement
from tailrace.protocol.state import snapshots
from tailrace.protocol.state.legs import NO_LEG, Leg

RECENT_RUNS = 32
"""How many of a recipe's runs and legs a recorder takes up, unless more are waiting for it."""


class RunRefusal(NamedTuple):
    run: Leg
    reason: str
    workers_bytes: int = 0
    """If there was no room for the job: the memory that all workers had together."""
    is_retried: bool = False
    """As `Span.is_due`."""

    def error(self, job_name: str) -> JobRefused:
        return JobRefused(f"job {job_name!r} is refused for run {self.run}: {self.reason}")


class Listing:
    """One job in one placement. Its *programs* are what the cluster has compiled for its runs and legs."""

    def __init__(self, placement: Placement, record: JobRecord, version: JobVersion) -> None:
        self._placement, self._record, self._version = placement, record, version
        self.id, self.name, self.priority = version.id, version.name, version.priority
        self.spans, self.may_grow, self.is_dict = version.spans, version.may_grow, version.is_dict
        self.saved, self.adopt, self.line = version.saved, version.adopt, version.line
        self.recorder, self.recorded = version.recorder, version.recorded
        self.saved_run = version.saved_run
        self.restored_in, self.is_dormant = version.restored_in, version.is_dormant
        """All the attributes above are as in `JobVersion`."""
        self.is_one_program = version.is_one_program
        """Whether it is a dict whose ranks have not redistributed. Its readers need no scheduler."""
        self.history = record.history(version)
        """The runs of its line, and the states that the workers hold of its earlier programs."""

    @cached_property
    def programs(self) -> dict[int, JobEntry]:
        """By id, oldest first: those that the cluster retains."""
        listed = {job.id: job for job in self._placement.jobs if job.version == self.id}
        return {span.job: listed[span.job] for span in self.spans if span.job in listed}

    @cached_property
    def merged(self) -> set[int]:
        """The numbers of the spans that stand for several legs, and so no longer tell of any one of them."""
        numbers = [-1, *(span.number for span in self.spans)]
        after_a_jump = {number for before, number in pairwise(numbers) if number != before + 1}
        return after_a_jump - {span.number for span in self.spans if span.job in self.programs}

    @cached_property
    def pipelines(self) -> dict[int, dict[str, Pipeline]]:
        """By program and analysis."""
        return {program.id: program.by_name() for program in self.programs.values()}

    @property
    def analyses(self) -> list[str]:
        """The names of the analyses in any of the job's retained programs."""
        return [*{analysis: None for pipelines in self.pipelines.values() for analysis in pipelines}]

    def program_with(self, analysis: str, run: Leg | None = None) -> JobEntry | None:
        """The latest retained program that has the analysis, in any leg of that run or else in any run."""
        for program in reversed(self.programs.values()):
            if analysis in self.pipelines[program.id] and (not run or program.run.is_same_run(run)):
                return program
        return None

    def has_passed_by(self, run: Leg) -> bool:
        """Whether that run has ended before the job had a program or a refusal in any of its legs."""
        own = [span for span in self.spans if span.run.is_same_run(run)]
        has_ended = own[-1].ending is not None or own[-1] is not self.spans[-1]
        return has_ended and not any(span.is_compiled for span in own)

    def programs_in(self, run: Leg) -> list[JobEntry]:
        """The job's programs for all legs of that run."""
        return [program for program in self.programs.values() if program.run.is_same_run(run)]

    @property
    def is_active(self) -> bool:
        """Whether it is to serve further runs or legs."""
        return self.may_grow and self._record.is_latest(self._version)

    @property
    def is_replaced(self) -> bool:
        """Whether another job has been submitted in its place. That one may still be refused."""
        return self._record.is_replaced(self._version)

    @property
    def has_successor(self) -> bool:
        """Whether a job that was submitted later under its name has had a program."""
        later = takewhile(lambda version: version.id != self.id, reversed(self._record.versions))
        return any(span.job for version in later for span in version.spans)

    @property
    def was_stopped(self) -> bool:
        """Whether it was cancelled or replaced. A job that is one program says so itself."""
        return self._version.is_stopped and not self.is_one_program

    @property
    def has_had_run(self) -> bool:
        """Whether any run has been open since it was submitted."""
        return bool(self.spans)

    @property
    def whole_runs(self) -> set[str]:
        """The runs that have been open since it was submitted, as far as this cluster remembers them."""
        return {span.run.whole_run for span in self.spans}

    def has_same_runs_as(self, earlier: "Listing") -> bool:
        return self.spans[-1:] == earlier.spans[-1:]

    @property
    def latest_run(self) -> Leg:
        """The latest run or leg for which it has had a program or a refusal, if any."""
        return next((span.run for span in reversed(self.spans) if span.is_compiled), NO_LEG)

    @property
    def compiling_for(self) -> Leg:
        """The present run or leg, if the job has neither a program nor a refusal for it yet."""
        return next((span.run for span in self.spans[-1:] if span.is_awaited), NO_LEG)

    @property
    def unserved_run(self) -> Leg:
        """The present run or leg, if the job has no program for it, refused or not."""
        return next((span.run for span in self.spans[-1:] if not (span.is_closed or span.job)), NO_LEG)

    @property
    def present_program(self) -> JobEntry | None:
        """The job's program for the latest run or leg, if it has one."""
        return self.programs.get(self.spans[-1].job) if self.spans else None

    @property
    def refusal(self) -> RunRefusal | None:
        """Why it has no program for the latest run or leg in which it was compiled, if it was refused."""
        last = next((span for span in reversed(self.spans) if span.is_compiled), None)
        return RunRefusal(last.run, last.refusal) if last and last.refusal else None

    @property
    def is_refused_now(self) -> bool:
        return any(span.refusal for span in self.spans[-1:])

    @property
    def is_between_legs(self) -> bool:
        """Whether it has served the present run, and its program for the next leg is on its way."""
        last = self.spans[-1] if self.spans else None
        is_due = last and (last.is_closed or last.is_awaited) and self._version.may_get_more_of(last.run)
        return bool(last and is_due and self.programs_in(last.run))

    @property
    def last_program(self) -> JobEntry | None:
        """The program that can tell how the job's latest run has ended, if there is one."""
        return self.programs.get(self._last_served.job) if self._last_served else None

    def end_reason(self, of_program: EndReason | None) -> EndReason | None:
        """Why its latest run was cut short. It is false for a closed run, and None until the run's end.

        `of_program` is the same for `last_program`, whose coordinators know it before the placement does.
        """
        if (span := self._last_served) is None:
            return None
        if (reason := of_program if self.last_program else span.ending) is None:
            return None
        return (
            endings.graver(reason, endings.refused_from(span.first, span.refusal)) if span.refusal else reason
        )

    @property
    def run_endings(self) -> dict[str, EndReason]:
        """By whole run, the reasons of those that have ended. Stopping the job ends no run."""
        spans = self.spans[:-1] if self.was_stopped else self.spans
        last = {span.run.whole_run: span.ending for span in spans}
        return {run: reason for run, reason in last.items() if reason is not None}

    @cached_property
    def _last_served(self) -> Span | None:
        """The last span of the latest run in which the job has had a program."""
        served = next((span for span in reversed(self.spans) if span.job), None)
        own = [span for span in self.spans if served and span.run.is_same_run(served.run)]
        return own[-1] if own else None

    @property
    def compiled_runs(self) -> dict[Leg, RunRefusal | None]:
        """The latest runs and legs for which a recipe was compiled, each with its refusal if it had one.

        Older ones stay as long as a recorder has yet to write them.
        """
        spans, latest = [span for span in self.spans if span.is_compiled], self._record.latest
        programs = self.programs.values() if latest and self.id in latest.recorded else ()
        unrecorded = {program.id for program in programs if program.has_served and not program.is_recorded}
        return {
            span.run: RunRefusal(span.run, span.refusal, span.refused_at_bytes, span.is_due)
            if span.refusal
            else None
            for span in [
                *(old for old in spans[:-RECENT_RUNS] if old.job in unrecorded),
                *spans[-RECENT_RUNS:],
            ]
        }

    @property
    def last_compiled(self) -> JobEntry | None:
        """The program of the last of `compiled_runs`, unless it was refused there."""
        return self.programs.get(next((span.job for span in reversed(self.spans) if span.is_compiled), 0))

    @property
    def awaits_present_run(self) -> bool:
        """Whether it has yet to be compiled for the placement's run or leg, or is to be compiled again."""
        return bool(self._placement.run) and self._record.awaits(self._version, self._placement.run)

    def may_succeed(self, earlier: "Listing") -> bool:
        """Whether it is of that recipe's line, and did not end while that one was the latest."""
        since = earlier._version.revision if earlier._version.ending else earlier._placement.revision + 1
        return self.line == earlier.line and (self.is_active or self._version.revision >= since)

    def is_older_copy(self, runs: Sequence[Leg]) -> bool:
        """As `JobVersion.is_older_copy`."""
        return self._version.is_older_copy(self.history, runs)

    def surviving(self, run: Leg) -> dict[str, int]:
        """While that run is the latest: by whole run, the step from which a later run supersedes it."""
        segments = [] if self.is_dict else self.history.segments
        # The cluster forgets old legs, so each run's last leg speaks for them all.
        last_leg = next((segment.run for segment in reversed(segments) if segment.run.is_same_run(run)), run)
        by_leg = snapshots.surviving_in(segments, last_leg) or {run: FOREVER}
        return {leg.whole_run: stop for leg, stop in reversed(by_leg.items())}


def find(placement: Placement, job_id: int) -> Listing | None:
    """Returns None if the cluster does not list the job."""
    found = placement.record_with(job_id)
    return Listing(placement, *found) if found else None


def recipes(placement: Placement) -> list[Listing]:
    """The recipes, and the dicts whose ranks have redistributed. Namesakes come in the order of submits."""
    return [listing for listing in _all(placement) if not listing.is_one_program]


def submitted(placement: Placement, with_peeks: bool = False) -> list[Listing]:
    """What analysts have submitted. Those that have ended come first, so that the last of a name counts."""
    listed = (listing for listing in _all(placement) if with_peeks or listing.priority != PEEK_PRIORITY)
    return sorted(listed, key=lambda listing: (not listing._version.ending, listing._version.revision))


def _all(placement: Placement) -> list[Listing]:
    return [Listing(placement, record, own) for record in placement.records for own in record.versions]
