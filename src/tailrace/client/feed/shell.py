"""Carries out a feed's I/O: it asks the scheduler for placements, and the coordinators for results."""

import asyncio
import time
from concurrent.futures import FIRST_COMPLETED, Future, wait
from typing import Any

from tailrace.client import deadlines
from tailrace.client.directory import Directory
from tailrace.client.feed.events import FeedEvent
from tailrace.client.feed.sections import Section
from tailrace.client.feed.state_machine import JobFeed
from tailrace.client.poller import Poller
from tailrace.client.run_job import RunJob
from tailrace.errors import ClusterError
from tailrace.net import loops
from tailrace.net.waiting import Waiting, logger
from tailrace.protocol.control.placement import JobEntry
from tailrace.protocol.scopes import Closable
from tailrace.protocol.state.captures import Event
from tailrace.protocol.state.side_states import NO_PLACE
from tailrace.protocol.state_machine import TICK_S, Payload
from tailrace.protocol.wire import messages as m

POLL_S = 2 * TICK_S
"""Between two questions to the scheduler, while a reader waits for a program."""
STEADY_POLL_S = 2.0
"""The pause while every analysis has a program. One may hang, and must not hide a replacement for long."""


async def ask_scheduler(directory: Directory) -> None:
    """Brings the directory's placement up to date. It waits for a new scheduler to learn the jobs."""
    deadline = time.monotonic() + directory.timeout_s
    await directory.describe()
    while not directory.placement.epoch:
        deadlines.raise_if_late("a new scheduler to learn the jobs from its workers")
        if time.monotonic() >= deadline:
            raise ClusterError("the cluster no longer retains any job")
        await asyncio.sleep(TICK_S)
        await directory.describe()


class OpenedPrograms:
    """Keeps one `RunJob` for each program, until the cluster has forgotten that."""

    def __init__(self, directory: Directory) -> None:
        self._directory = directory
        self._opened: dict[int, RunJob] = {}

    def open(self, entry: JobEntry) -> RunJob:
        if (program := self._opened.get(entry.id)) is None:
            program, opened = RunJob(self._directory, entry), self._opened
            listed = {job.id: opened[job.id] for job in self._directory.placement.jobs if job.id in opened}
            self._opened = listed | {entry.id: program}
            _warn_of_gaps(entry)
        return program


class FeedShell(Closable):
    """Gives one thread the events of a feed. Its questions run side by side, so none holds up another."""

    def __init__(self, directory: Directory, feed: JobFeed, *, is_told: bool = False) -> None:
        """`is_told` says that something else keeps the directory's placement up to date, as a status does.

        The shell then asks the scheduler only at the end of a leg, where no time is to be lost.
        """
        self._directory, self._feed, self._is_told = directory, feed, is_told
        self.programs = OpenedPrograms(directory)
        self._pollers: dict[Section, Poller] = {}
        self._polls: dict[Section, Future[tuple[m.Records, Payload]]] = {}
        self._asking: Future[None] | None = None
        self._answered_at = time.monotonic()
        self._waiting = Waiting()

    def close(self) -> None:
        for question in filter(None, [*self._polls.values(), self._asking]):
            question.cancel()

    def look(self) -> None:
        """Shows the feed the placement that this client has, without a question."""
        self._feed.see(self._directory.placement, is_answer=False)

    def next_event(self) -> FeedEvent | None:
        """Returns None if a moment has passed without an event. It can be called again after any error."""
        if event := self._feed.next_event(self._value_of):
            return event
        pause_s = POLL_S / 4 if self._is_told and self._is_between_legs() else POLL_S
        self._ask(pause_s)
        questions: list[Future[Any]] = [*self._polls.values(), *filter(None, [self._asking])]
        wait(questions or [Future()], pause_s, FIRST_COMPLETED)
        self.look()
        if self._asking and self._asking.done():
            asking, self._asking, self._answered_at = self._asking, None, time.monotonic()
            asking.result()
            self._feed.see(self._directory.placement)
        for section in [section for section, poll in self._polls.items() if poll.done()]:
            self._hear(section, self._polls.pop(section))
        return self._feed.next_event(self._value_of)

    def count_back(self, analysis: str, count: int, timeout_s: float | None = None) -> None:
        """Leaves the analysis only its last `count` results, through earlier legs and runs too."""
        published: dict[Section, int] = {}
        self.look()
        while section := self._feed.count_back(analysis, count, published):
            assert section.pipeline
            try:
                answer = loops.call(Poller(self._directory, section.pipeline, timeout_s).look(0))
                published[section] = len(section.steps.between(answer.step, answer.latest or 0))
            except ClusterError:
                self.look()
                if not section.is_complete:
                    raise
            self.look()  # Any poll may show that the ranks have redistributed.

    def _is_between_legs(self) -> bool:
        return any(listing.is_between_legs for listing in self._feed.listings)

    def _ask(self, pause_s: float) -> None:
        feed, directory = self._feed, self._directory
        for section in self._pollers.keys() - set(feed.sections):
            del self._pollers[section]
            if poll := self._polls.pop(section, None):
                poll.cancel()
        is_learning = not directory.placement.epoch  # A new scheduler does not know the coordinators yet.
        for section in (section for section in feed.to_poll() if not (section in self._polls or is_learning)):
            assert section.program and section.pipeline
            if section not in self._pollers:
                self.programs.open(section.program)
                self._pollers[section] = Poller(directory, section.pipeline, None)
            self._pollers[section].restart_timeout()
            records = self._pollers[section].records(section.fetched, section.note_idle)
            self._polls[section] = loops.start(records)
        if self._asking:
            return
        is_waiting = self._is_between_legs() if self._is_told else feed.awaits_program
        waited_s = time.monotonic() - self._answered_at
        if not self._is_told:
            self._waiting.note("a run" if not feed.sections and is_waiting else "")
        if is_learning and waited_s >= pause_s:
            asking = ask_scheduler(directory)
        elif feed.wants_placement or (not self._is_told and waited_s >= STEADY_POLL_S):
            asking = directory.refresh()
        elif is_waiting and waited_s >= pause_s:
            asking = directory.refresh() if feed.sections else ask_scheduler(directory)
        else:
            return
        self._asking = loops.start(asking)

    def _hear(self, section: Section, poll: Future[tuple[m.Records, Payload]]) -> None:
        assert section.program and section.pipeline
        try:
            answer, values = poll.result()
        except ClusterError:
            self.look()
            if self._directory.placement.epoch and not section.is_complete:  # Or the feed says what happened.
                section.is_idle = True
                raise
        else:
            self.look()
            self._feed.hear(section, answer, values)
            if answer.ended and section.is_complete:
                self.programs.open(section.program).note_end(section.analysis, answer)

    def _value_of(self, section: Section, event: Event) -> object:
        assert section.program
        return self.programs.open(section.program).capture_of(section, event)


def _warn_of_gaps(job: JobEntry) -> None:
    for pipeline in job.pipelines:
        past = pipeline.past
        if past and not any(possible.is_whole for possible in (past, *past.outcomes)):
            logger.warning(
                "In run %s, analysis %r of job %r %s.", job.run, pipeline.name, job.name, past.note
            )
        if pipeline.lacks_place and not job.run.is_later:
            logger.warning("In run %s, analysis %r of job %r %s.", job.run, pipeline.name, job.name, NO_PLACE)
