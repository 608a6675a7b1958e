"""`job.results`: one analysis of a job's feed, in order, from leg to leg and from run to run."""

from collections.abc import Iterator

from tailrace.client import deadlines
from tailrace.client.feed.sections import Section
from tailrace.client.feed.shell import FeedShell
from tailrace.client.feed.state_machine import JobFeed
from tailrace.client.job import Results
from tailrace.client.recipes.runs import SubmittedJob
from tailrace.client.result import Result
from tailrace.client.run_job import RunJob, RunResults
from tailrace.errors import ClusterError, ResultsMissed
from tailrace.net.waiting import Waiting, logger
from tailrace.protocol.arrays.labels import Labels
from tailrace.protocol.control import endings
from tailrace.protocol.state import legs, shown
from tailrace.protocol.state.legs import Leg


class JobResults(Results):
    """Reads one section after another, in the caller's thread. It can also go on after a JobRefused."""

    _job: SubmittedJob

    def __init__(self, job: SubmittedJob, analysis: str, start: int, timeout_s: float | None) -> None:
        super().__init__(job, analysis, timeout_s)
        self._feed = JobFeed([analysis], max(0, int(start)))
        self._feed.follow(job.id)
        self._count_back = -int(start)
        """If it is positive, the reader has yet to find the place that lies so many results back."""
        self._readers: dict[Section, RunResults] = {}
        self._opened: dict[str, RunJob] = {}
        """By whole run: the latest program that it has read. All legs of a run have the same labels."""
        self._lacking_in = 0
        """The last program for which it has said that the job has no such analysis."""
        self._missed: list[tuple[Leg, ResultsMissed]] = []
        """What a table lacks of earlier runs. That is an error only if no later run has superseded it."""

    def _read_next(self) -> Result:
        waiting = Waiting()
        while True:
            if not self._feed.sections:
                with deadlines.within(self._timeout_s):
                    self._look()
                    while not self._feed.sections:
                        if self._feed.has_given_all(self._job.id):
                            raise StopIteration
                        self._job.await_news(waiting, self._timeout_s)
                        self._look(asks=False)
            if (section := self._feed.sections[0]).refusal:
                self._feed.finish(section)
                raise section.refusal.error(self._job.name)
            for result in self._read(section, wait=True):
                return result

    def _read_so_far(self) -> Iterator[Result]:
        return self._up_to_latest_run(wait=False)

    def _rows(self, wait: bool) -> Iterator[Result]:
        """Yields a table's rows, leaving out the results that a later run has superseded."""
        if fetched := self._take_fetched():
            self._tabulated.append(fetched)
        self._tabulated.extend(self._up_to_latest_run(wait, is_table=True))
        rows, listing = self._tabulated, self._feed.listing(self._job.id)
        if listing is None or listing.is_dict:
            yield from sorted(rows, key=lambda row: row.step)
            return
        ends = {legs.whole_run(row.run): row.step + 1 for row in rows if row.status not in shown.NO_RESULT}
        for run, error in self._missed:
            ends[run.whole_run] = max(ends.get(run.whole_run, 0), error.steps[-1] + 1)
        stops = shown.by_simulation(listing.history.segments, listing.latest_run, ends)
        for run, error in self._missed:
            if shown.place_of(stops, run.whole_run, error.steps[0]) >= 0:
                self._missed.remove((run, error))
                raise error
        placed = [(shown.place_of(stops, legs.whole_run(row.run), row.step), row) for row in rows]
        placed.sort(key=lambda pair: (pair[0], pair[1].step))
        yield from (row for place, row in placed if place >= 0)

    def _labels_in(self, run: str) -> dict[str, Labels]:
        leg = Leg.named(run)
        with deadlines.within(self._timeout_s):
            program = self._opened.get(leg.whole_run) or self._job.program_with(self._analysis, leg)
            while program:
                try:
                    return program.labels(self._analysis) or self._job.first_labels(self._analysis)
                except ClusterError:
                    self._job.refresh()
                    if self._job.retains(program):
                        raise
                program = self._job.program_with(self._analysis, leg)
        return {}  # The labels have gone with the run's programs, and another run's may not be true.

    def _up_to_latest_run(self, wait: bool, is_table: bool = False) -> Iterator[Result]:
        """Yields the unread results. With `wait`, it reads to the end of the latest run.

        Otherwise it goes past a program that is behind, which may hang, and a later call gives its rest.
        It raises a refusal only if no program follows.
        """
        feed, waiting, passed, refusal = self._feed, Waiting(), set[Section](), None
        while True:
            with deadlines.within(self._timeout_s):
                self._look()
                while wait and not feed.sections and self._is_program_due():
                    self._job.await_news(waiting, self._timeout_s)
                    self._look(asks=False)
            if passed.issuperset(feed.sections):
                break
            while section := next((section for section in feed.sections if section not in passed), None):
                passed.add(section)
                if section.refusal:
                    refusal = section.refusal
                    feed.finish(section)
                else:
                    yield from self._read(section, wait or not self._is_running(section), is_table)
        if refusal and (listing := feed.listing(self._job.id)) and listing.refusal:
            raise refusal.error(self._job.name)

    def _is_running(self, section: Section) -> bool:
        running = self._job.directory.placement.running()
        return bool(section.pipeline) and any(
            section.program and section.program.id == job.id for job in running
        )

    def _is_program_due(self) -> bool:
        """Whether a table must wait. A job that is refused at a run's start may never serve that run."""
        listing = self._feed.listing(self._job.id)
        if listing is None or self._feed.has_given_all(listing.id):
            return False
        if run := listing.unserved_run:
            return bool(listing.compiling_for or listing.programs_in(run))
        return not listing.latest_run

    def _look(self, asks: bool = True) -> None:
        job, feed = self._job, self._feed
        if asks:
            job.refresh()
        listing, before = job.listing(), feed.listing(job.id)
        if before and before.restored_in != listing.restored_in:
            logger.warning("%s", endings.of_replaced_cluster(job.name))
        feed.see(job.directory.placement)
        if feed.is_forgotten(job.id):
            raise ClusterError(f"the cluster no longer retains job {job.name!r}")
        if self._count_back > 0:
            FeedShell(job.directory, feed).count_back(self._analysis, self._count_back, self._timeout_s)
            self._count_back = 0
        latest = next(reversed(listing.programs), 0)
        if latest != self._lacking_in and not (self._opened or listing.program_with(self._analysis)):
            self._lacking_in = latest  # The name is probably misspelt, but a later run may have it.
            analyses = [*listing.pipelines.get(latest, ())]
            raise KeyError(f"job {job.name!r} has no analysis {self._analysis!r}; it has {analyses}")

    def _read(self, section: Section, wait: bool, is_table: bool = False) -> Iterator[Result]:
        """Yields the section's results up to its end, or without `wait` up to the latest one."""
        if (reader := self._readers.get(section)) is None:
            program = (
                self._job.programs.open(section.program) if section.program and section.pipeline else None
            )
            reader = self._readers[section] = RunResults(program or self._job, section, self._timeout_s)
            self._opened |= {section.run.whole_run: program} if program else {}
        reader.is_strict = self.is_strict
        while True:
            try:
                yield from reader if wait else reader.so_far()
                break
            except ResultsMissed as error:
                if not is_table or section.run.is_same_run(self._job.listing().latest_run):
                    raise
                self._missed.append((section.run, error))
            except ClusterError:
                is_learning = not self._job.directory.placement.epoch
                if is_learning:
                    self._job.await_news(Waiting(), self._timeout_s)
                self._look(asks=False)
                # A section is complete if its program is withdrawn or forgotten.
                if not (is_learning or section.is_complete):
                    raise
        if section.is_done:
            self._feed.finish(section)
            del self._readers[section]
