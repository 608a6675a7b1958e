"""The feed: it turns what the cluster says into a job's events, and does no I/O.

Its driver gives it placements (`see`), polls the coordinators of the sections that it names (`to_poll`),
hands it their answers (`hear`), and takes its events (`next_event`). It has no clock.

A job's spans (`protocol/control/job_records.py`) say which steps it owes in each run and leg. The feed makes
a `Section` of each analysis in each span, once it is known what gives those results. The sections of an
analysis form a *track*, and are read in order. A section that has become idle no longer holds back the later
runs of its track. Within a run, only one that the cluster calls hung is overtaken.
"""

from collections import deque
from collections.abc import Hashable, Iterable, Mapping
from dataclasses import dataclass, field

from msgspec.structs import replace

from tailrace.client.feed import events, listings
from tailrace.client.feed.events import FeedEvent
from tailrace.client.feed.listings import Listing, RunRefusal
from tailrace.client.feed.sections import Section, ValueOf, lacks_next_leg
from tailrace.protocol.control import endings
from tailrace.protocol.control.endings import NO_REASON, EndReason
from tailrace.protocol.control.job_records import Span
from tailrace.protocol.control.jobs import FOREVER, Steps
from tailrace.protocol.control.placement import Placement
from tailrace.protocol.state_machine import Payload
from tailrace.protocol.wire import messages as m

_NOTHING_TOLD = (-1, 0, "")


@dataclass
class _Followed:
    """What the feed knows of one job."""

    place: int
    """Orders the jobs. Each takes over from those before it."""
    listing: Listing | None = None
    """None until the feed has seen a placement, and once the cluster no longer lists the job."""
    latest: dict[str, Section] = field(default_factory=dict)
    """By analysis: the last section that has been made."""
    told: tuple[int, int, str] = _NOTHING_TOLD
    """The number, program and refusal of the last span whose `Began` or `Refused` has been made."""
    was_sought: bool = False
    """Whether it has been looked up in any placement."""
    is_forgotten: bool = False
    """As in `JobEnded`."""
    has_ended: bool = False


class JobFeed:
    def __init__(
        self,
        analyses: Iterable[str] = (),
        start: int = 0,
        *,
        follows_name: bool = False,
        joins_jobs: bool = False,
        is_strict: bool = True,
    ) -> None:
        """It reads those analyses, or else all, from the step `start` of each run.

        With `follows_name`, it also follows each job that replaces a followed one. With `joins_jobs`, the
        analyses of one name share a track, so a replacement's results come after those of the job before it.
        `is_strict` is as in `Section.take`.
        """
        self._analyses, self._start, self._is_strict = list(analyses), start, is_strict
        self._follows_name, self._joins_jobs = follows_name, joins_jobs
        self.sections: list[Section] = []
        """The sections that have yet to be read to their end, in the order of their steps."""
        self.wants_placement = False
        """A section has ended, and only a new placement can tell whether another follows it."""
        self._jobs: dict[int, _Followed] = {}
        self._placement: Placement | None = None
        self._is_current = False
        """Whether every followed job has been looked up in that placement."""
        self._earlier_jobs: set[int] | None = None
        """The jobs that were there before the feed, and so are nobody's successors."""
        self._runs: dict[str, int] = {}
        """The place of each whole run."""
        self._furthest: dict[Hashable, Section] = {}
        """By track: the latest section that has given something."""
        self._stops: dict[Hashable, tuple[Section, Placement | None, dict[str, int]]] = {}
        """By track: the section and placement that it last looked at, and the stops that they gave."""
        self._events: deque[FeedEvent] = deque()

    def follow(self, job_id: int) -> None:
        """The job's sections come with the next `see`."""
        if job_id not in self._jobs:
            self._jobs[job_id], self._is_current = _Followed(len(self._jobs)), False

    def listing(self, job_id: int) -> Listing | None:
        return self._jobs[job_id].listing

    @property
    def listings(self) -> list[Listing]:
        """The listings of the followed jobs that the cluster still has, the earliest first."""
        return [job.listing for job in self._jobs.values() if job.listing]

    @property
    def has_ended(self) -> bool:
        """Whether every event of every followed job has been taken."""
        return not self._events and all(job.has_ended for job in self._jobs.values())

    @property
    def finished_runs(self) -> set[str]:
        """The whole runs that have ended, and whose results have all been taken."""
        ended = {run for listing in self.listings for run in listing.run_endings}
        return ended - {section.run.whole_run for section in self.sections}

    @property
    def awaits_program(self) -> bool:
        """Whether some analysis can go on only once a placement names a further program."""
        polled = {(section.job, section.analysis) for section in self.sections}
        return any(
            not job.has_ended and not (names and all((job_id, name) in polled for name in names))
            for job_id, job in self._jobs.items()
            for names in [self._present_analyses(job)]
        )

    def see(self, placement: Placement, is_answer: bool = True) -> None:
        """Takes a placement. `is_answer` says that the scheduler has just been asked for it.

        One without an epoch says nothing, since its scheduler has yet to learn the jobs.
        """
        self.wants_placement &= not is_answer
        if not placement.epoch or (placement is self._placement and self._is_current):
            return
        self._placement, self._is_current = placement, False
        for job_id, job in self._jobs.items():
            listing = listings.find(placement, job_id)
            if listing is None and not job.is_forgotten:
                is_fetched = all(section.is_complete for section in self.sections if section.job == job_id)
                job.is_forgotten = not (is_fetched and self.has_given_all(job_id))
            if listing and job.listing and listing.restored_in != job.listing.restored_in:
                self._leave_cluster(job_id, job)
            job.listing, job.was_sought = listing, True
        if self._follows_name:
            self._follow_successors(placement)
        for span in (span for listing in self.listings for span in listing.spans):
            self._runs.setdefault(span.run.whole_run, len(self._runs))
        for section in self.sections:
            if section.pipeline and not section.is_complete:
                self._update(section)
        for job in self._jobs.values():
            if job.listing and not job.has_ended:
                self._announce(job, job.listing)
                for analysis in self._analyses or job.listing.analyses:
                    if not _has_all_steps(job, analysis):
                        self._add_sections(job, job.listing, analysis)
        self.sections.sort(key=self._order)
        self._is_current = True

    def to_poll(self) -> list[Section]:
        """Each one's coordinator is to be asked for `Poll(section.pipeline.id, section.fetched)`."""
        return [section for section in self._due() if not (section.is_complete or section.at_hand())]

    def hear(self, section: Section, answer: m.Records, values: Payload = b"") -> None:
        """Takes the answer to a poll. For a coordinator that does not answer, give one without records."""
        if self._placement and section.pipeline and lacks_next_leg(self._placement, section.pipeline, answer):
            self.wants_placement = True
        else:
            section.hear(answer, values)

    def finish(self, section: Section) -> None:
        """Ends a section whose results the reader has taken by itself, or does not want."""
        self.sections.remove(section)

    def hand_over(self) -> list[Section]:
        """Gives up the new sections, and all events, to a reader that reads each section by itself."""
        sections, self.sections = self.sections, []
        self._events.clear()
        return sections

    def count_back(self, analysis: str, count: int, published: Mapping[Section, int]) -> Section | None:
        """Leaves the analysis only its last `count` results, given how many each program has `published`.

        If it needs that number of a further section, it returns the section instead, and changes nothing.
        """
        earlier = [section for section in self.sections if section.analysis == analysis or section.refusal]
        while earlier and count > 0:
            section = earlier[-1]
            if section.pipeline and not section.is_complete:
                if section not in published:
                    return section
                if published[section] >= count:
                    section.step = -count
                count -= published[section]
            elif section.why_skipped:
                skipped = section.at_hand()
                section.step = skipped[-count] if len(skipped) >= count else section.step
                count -= len(skipped)
            elif not (section.is_done or section.refusal):
                break  # Its program is forgotten, so the sections after it are all there is.
            earlier.pop()
        self.sections = [section for section in self.sections if section not in earlier]
        return None

    def next_event(self, value_of: ValueOf = lambda _, event: event) -> FeedEvent | None:
        """Returns None if it needs an answer or a placement first. It raises as `Section.take` does."""
        while not self._events:
            section = next(
                (section for section in self._due() if section.is_complete or section.at_hand()), None
            )
            if section is None:
                fronts = {self._track(own): own for own in reversed(self.sections) if not own.is_late}
                for front in fronts.values():
                    self._note_history(front)
                self._end_jobs()
                break
            if section.is_done:
                self.sections.remove(section)
                if section.pipeline and section is self._jobs[section.job].latest.get(section.analysis):
                    self.wants_placement = True
                if section.refusal:
                    return events.Refused(section.job, section.run, section.refusal.reason)
                continue
            if not section.is_late:
                self._put_in_front(section)
            if not self._events and (taken := section.take(value_of, self._is_strict)):
                if isinstance(taken, range):
                    return events.Missed(section, taken)
                return events.Published(section, taken)
        return self._events.popleft() if self._events else None

    def has_given_all(self, job_id: int) -> bool:
        """Whether no further section of the job will come. A dict's analyses end with their last steps."""
        job = self._jobs[job_id]
        if job.listing is None:
            return job.was_sought
        if job.listing.is_dict and self._analyses and all(_has_all_steps(job, n) for n in self._analyses):
            return True
        return not (job.listing.may_grow or job.listing.unserved_run)

    def is_forgotten(self, job_id: int) -> bool:
        """As in `JobEnded`."""
        return self._jobs[job_id].is_forgotten

    def _track(self, section: Section) -> Hashable:
        return section.analysis if self._joins_jobs else (section.job, section.analysis)

    def _order(self, section: Section) -> tuple[int, int, int]:
        return self._runs[section.run.whole_run], self._jobs[section.job].place, section.number

    def _due(self) -> list[Section]:
        """The first section of each track, and each later program before which all programs are idle.

        A section without a program has its results at once, so it would overtake a slow program for no gain.
        The steps of one run keep their order, also once a later run has overtaken them.
        """
        due, begun, busy, awaited = [], set[Hashable](), set[Hashable](), set[Hashable]()
        for section in self.sections:
            track = self._track(section)
            if (stretch := (track, section.run.whole_run, section.is_late)) in awaited:
                continue
            if section.pipeline and (section.is_complete or not section.is_hung):
                awaited.add(stretch)
            if track not in begun or section.is_late or (section.pipeline and track not in busy):
                due.append(section)
            if not section.is_late:
                begun.add(track)
                if section.pipeline and (section.is_complete or section.at_hand() or not section.is_idle):
                    busy.add(track)
        return due

    def _put_in_front(self, section: Section) -> None:
        """Makes the events that must come before the section's next result."""
        track = self._track(section)
        if self._furthest.get(track) is not section:
            self._furthest[track] = section
            for earlier in self.sections[: self.sections.index(section)]:
                if self._track(earlier) == track and not earlier.is_late:
                    earlier.is_late = True
                    if not earlier.is_done:
                        self._events.append(events.Overtaken(earlier, section.at_hand()[0]))
        self._note_history(section)

    def _note_history(self, section: Section) -> None:
        """Tells which earlier results still count in the section's run, if that has changed."""
        track, listing = self._track(section), self.listing(section.job)
        checked, placement, before = self._stops.get(track, (None, None, None))
        if listing and (checked is not section or placement is not self._placement):
            stops = listing.surviving(section.run)
            self._stops[track] = section, self._placement, stops
            if stops != before:
                self._events.append(events.Superseded(section, stops))

    def _end_jobs(self) -> None:
        unread = {section.job for section in self.sections}
        for job_id, job in self._jobs.items():
            if not (job.has_ended or self.wants_placement or job_id in unread) and self.has_given_all(job_id):
                job.has_ended = True
                self._events.append(events.JobEnded(job_id, _end_reason(job), job.is_forgotten))

    def _leave_cluster(self, job_id: int, job: _Followed) -> None:
        """Ends the job's sections, since the cluster that has taken it on counts its spans anew."""
        job.listing, job.latest, job.told = None, {}, _NOTHING_TOLD
        for section in self.sections:
            if section.job == job_id and section.pipeline and not section.is_complete:
                self._update(section)
        self._events.append(events.Restored(job_id))

    def _follow_successors(self, placement: Placement) -> None:
        names = {listing.name for listing in self.listings}
        namesakes = [listing for listing in listings.submitted(placement) if listing.name in names]
        if self._earlier_jobs is None:
            self._earlier_jobs = {listing.id for listing in namesakes if not listing.is_active}
        replaced = [listing.id for listing in self.listings if listing.is_replaced]
        for listing in namesakes if replaced else ():
            if listing.id not in self._jobs and listing.id not in self._earlier_jobs:
                self._jobs[listing.id] = _Followed(len(self._jobs), listing, was_sought=True)
                self._events.append(events.Replaced(replaced[-1], listing.id))

    def _present_analyses(self, job: _Followed) -> list[str]:
        """The analyses of the job's latest program that the feed reads, and that ask for further steps."""
        pipelines = next(reversed(job.listing.pipelines.values()), {}) if job.listing else {}
        names = [name for name in self._analyses or pipelines if name in pipelines]
        return [name for name in names if not _has_all_steps(job, name)]

    def _update(self, section: Section) -> None:
        """Notes which steps a program owes, and ends its section if the program is withdrawn or forgotten."""
        assert section.program
        listing = self.listing(section.job)
        spans, merged = (listing.spans, listing.merged) if listing else ((), set())
        for span in (span for span in spans if span.number == section.number):
            if span.number in merged:
                section.end = span.end
            elif span.job == section.program.id:
                section.first, section.end = span.first, span.end
            else:  # The program never started, so another section gets its steps.
                section.end, section.is_complete = section.first, True
        if not (section.is_complete or (listing and section.program.id in listing.programs)):
            unread = max(section.first, section.fetched)
            # If its end is unknown, the span has been merged into a later one, whose section has the rest.
            section.end = unread if section.end == FOREVER else section.end
            section.add(unread, section.end, None)
            section.is_complete = True

    def _announce(self, job: _Followed, listing: Listing) -> None:
        """Tells of each new program and refusal. A refusal becomes a section, so that it keeps its place."""
        for span in listing.spans:
            if span.number >= job.told[0] and (span.number, span.job, span.refusal) != job.told:
                job.told = span.number, span.job, span.refusal
                if span.refusal:
                    section = Section(listing.id, "", span.run, Steps(), number=span.number, is_complete=True)
                    section.refusal = RunRefusal(span.run, span.refusal)
                    self.sections.append(section)
                elif span.job in listing.programs:
                    self._events.append(events.Began(listing.id, span.run, (*listing.pipelines[span.job],)))

    def _add_sections(self, job: _Followed, listing: Listing, analysis: str) -> None:
        added: list[Section] = []
        for span in listing.spans:
            last = job.latest.get(analysis)
            if _is_new(listing, span, last) and (section := self._section_of(listing, span, analysis, last)):
                if added and _is_missed(added[-1]) and _is_missed(section) and added[-1].end == section.first:
                    section.first = added.pop().first  # One error is to tell of all these steps.
                added.append(section)
                job.latest[analysis] = section
        for section in added:
            if not section.pipeline:
                reason = section.why_skipped
                section.add(section.first, section.end, "skipped" if reason else None, reason)
            furthest = self._furthest.get(self._track(section))
            section.is_late = furthest is not None and self._order(section) < self._order(furthest)
        self.sections += added

    def _section_of(
        self, listing: Listing, span: Span, analysis: str, last: Section | None
    ) -> Section | None:
        """Returns None if the span has no results of the analysis, or if it is too early to tell."""
        section = Section(
            listing.id, analysis, span.run, Steps(), None, None, self._start, span.first, span.end
        )
        section.number, section.why_skipped = (
            span.number,
            "" if span.number in listing.merged else span.why_skipped,
        )
        if span.job in listing.programs:
            if (pipeline := listing.pipelines[span.job].get(analysis)) is None:
                return None
            section.program, section.pipeline, section.steps = (
                listing.programs[span.job],
                pipeline,
                pipeline.steps,
            )
            return section
        # Only a program can tell which steps the analysis asks for: one of the same run, if it gets any.
        # An earlier program has started, whereas a later one may yet be withdrawn.
        earlier = last.program if last and last.program and last.program.id in listing.programs else None
        is_own = earlier and earlier.run.is_same_run(span.run)
        section.program = earlier if is_own else listing.program_with(analysis, span.run)
        if section.why_skipped and span.first < span.end and listing.has_passed_by(span.run):
            section.program = listing.program_with(analysis)
        section.is_complete = True
        if not span.is_closed or (section.why_skipped and not section.program):
            return None
        if example := section.program or listing.program_with(analysis):
            pipeline = listing.pipelines[example.id][analysis]
            section.steps = replace(pipeline.steps, start=pipeline.first_asked)
        if span.number in listing.merged and last and last.run.is_same_run(span.run):
            section.first = max(span.first, last.fetched if last.end == FOREVER else last.end)
        return section


def _is_new(listing: Listing, span: Span, last: Section | None) -> bool:
    """Whether the span comes after the last section, or has lost that section's program before it started."""
    if last is None or span.number != last.number:
        return last is None or span.number > last.number
    has_other_program = last.pipeline and last.program and last.program.id != span.job
    return bool(has_other_program) and span.number not in listing.merged


def _is_missed(section: Section) -> bool:
    return not (section.pipeline or section.why_skipped)


def _has_all_steps(job: _Followed, analysis: str) -> bool:
    """Whether it is a dict's analysis, and has been read up to the last step that it asks for."""
    section = job.latest.get(analysis)
    if not (section and section.pipeline and job.listing and job.listing.is_dict):
        return False
    return section.is_done and not section.steps.between(max(0, section.step))


def _end_reason(job: _Followed) -> EndReason:
    if job.listing is None:
        return NO_REASON
    program = job.listing.last_program
    reason = program.aborted if program else NO_REASON
    for section in job.latest.values():
        if program and section.program and section.program.id == program.id:
            reason = endings.graver(section.aborted, reason)
    return job.listing.end_reason(reason) or NO_REASON
