"""The stream of an analysis' results along its job's chain, from leg to leg and from run to run."""

from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass

from tailrace.client import deadlines
from tailrace.client.job import Results
from tailrace.client.recipes.runs import ChainedJob
from tailrace.client.result import Result
from tailrace.client.run_job import RunJob
from tailrace.errors import ClusterError, JobRefused, ResultsMissed
from tailrace.net.waiting import Waiting
from tailrace.protocol.arrays.labels import Labels
from tailrace.protocol.control.jobs import FOREVER, Steps
from tailrace.protocol.control.placement import Span
from tailrace.protocol.state import legs, shown


@dataclass(eq=False)
class _Unread:
    """A span whose results have not been read to their end."""

    span: Span
    start: int
    """The first step that is still wanted of it. A negative one counts back from its program's latest."""
    results: Results | None = None
    """Those of its program, once that has been opened."""
    told: str = ""
    """The refusal that has been raised for it, if any."""


class ChainResults(Results):
    """Reads one span after another. It can also go on after a JobRefused."""

    _job: ChainedJob

    def __init__(self, job: ChainedJob, analysis: str, start: int, timeout_s: float | None) -> None:
        super().__init__(job, analysis, timeout_s)
        self._start = int(start)
        self._next_number = 0
        """That of the first span which it has yet to enter."""
        self._unread: list[_Unread] = []
        """Oldest first. There are several once `so_far` has gone past a program that is behind."""
        self._leg = ""
        """That of the latest program or refusal that it has come to."""
        self._passed: dict[str, int] = {}
        """By whole run: the step after the latest that it has given or missed."""
        self._opened: dict[str, RunJob] = {}
        """By whole run: the latest program that it has read. All legs of a run have the same labels."""
        self._refusal: JobRefused | None = None
        """One that a table has passed over, and that no program has followed since."""
        self._has_all_steps = False
        """Whether it is a dict's analysis, and has given the last step that it asks for."""

    def _read_next(self) -> Result:
        waiting = Waiting()
        while True:
            if self._unread and self._unread[0].results:
                result = self._read(self._unread[0])
            else:
                with deadlines.within(self._timeout_s):
                    while not (self._unread or self._enter_next()) or self._is_pending(self._unread[0]):
                        if not (self._unread or self._may_grow()):
                            raise StopIteration
                        self._job.await_news(waiting, self._timeout_s)
                    result = self._resolve(self._unread[0])
            if result:
                return result

    def _read_so_far(self) -> Iterator[Result]:
        return self._up_to_latest_run(wait=False)

    def _rows(self, wait: bool) -> Iterator[Result]:
        """Yields a table's rows, leaving out the results that a later run has superseded.

        With `wait`, it reads to the end of the latest run.
        """
        if fetched := self._take_fetched():
            self._tabulated.append(fetched)
        self._tabulated.extend(self._up_to_latest_run(wait))
        rows = self._tabulated
        if self._job.known_chain().is_dict:
            yield from sorted(rows, key=lambda row: row.step)
            return
        campaign = self._job.directory.placement.campaign(self._job.id) or self._job.campaign()
        ends = {legs.whole_run(row.run): row.step + 1 for row in rows if row.status not in shown.NO_RESULT}
        stops = shown.by_simulation(campaign.history.segments, self._leg, ends)
        placed = [(shown.place_of(stops, legs.whole_run(row.run), row.step), row) for row in rows]
        yield from (
            row for place, row in sorted(placed, key=lambda pair: (pair[0], pair[1].step)) if place >= 0
        )

    def _labels_in(self, run: str) -> dict[str, Labels]:
        with deadlines.within(self._timeout_s):
            program = self._opened.get(legs.whole_run(run)) or self._job.program_with(self._analysis, run)
            while program:
                try:
                    return program.labels(self._analysis) or self._first_labels()
                except ClusterError:
                    self._job.refresh()
                    if self._job.program(program.id):
                        raise
                program = self._job.program_with(self._analysis, run)
        return {}  # The labels have gone with the run's programs, and another run's may not be true.

    def _first_labels(self) -> dict[str, Labels]:
        """A dict's analysis that could not be built again has labels only in its earlier programs."""
        for program in self._job.known_runs() if self._job.known_chain().is_dict else ():
            with suppress(ClusterError):  # The cluster may just have forgotten it.
                return program.labels(self._analysis)
        return {}

    def _up_to_latest_run(self, wait: bool) -> Iterator[Result]:
        """Yields the unread results up to the latest run. It raises a refusal only if no program follows."""
        self._job.refresh()
        for unread in list(self._unread):
            yield from self._rest_of(unread, wait)
        waiting = Waiting()
        while True:
            with deadlines.within(self._timeout_s):
                while not (unread_next := self._enter_next()) and wait and not self._leg and self._may_grow():
                    self._job.await_news(waiting, self._timeout_s)
            if unread_next is None:
                break
            yield from self._rest_of(unread_next, wait)
        refusal, self._refusal = self._refusal, None
        if refusal:
            raise refusal

    def _rest_of(self, unread: _Unread, wait: bool) -> Iterator[Result]:
        """Without `wait` it stops at the latest result of a program that still runs, and so may hang."""
        job, waiting = self._job, Waiting()
        while unread in self._unread:
            result = None
            if unread.results is None:
                with deadlines.within(self._timeout_s):
                    while self._is_pending(unread):
                        # A job that is refused from the start of a run may never get a program in it.
                        if not wait or (
                            unread.told and not job.program_with(self._analysis, unread.span.run)
                        ):
                            return
                        job.await_news(waiting, self._timeout_s)
                    try:
                        result = self._resolve(unread)
                    except JobRefused as refusal:
                        self._refusal = refusal
            elif wait or all(entry.id != unread.span.job for entry in job.directory.placement.running()):
                result = self._read(unread)
            else:
                so_far = unread.results.so_far()
                while result := self._take(unread, so_far):
                    yield result
                if unread.results:
                    return
            if result:
                yield result

    def _read(self, unread: _Unread) -> Result | None:
        """The next result of the span's program. Returns None at its end, or if the program is gone."""
        assert unread.results
        if (result := self._take(unread, unread.results)) is None and unread.results:
            if self._was_void(unread):
                unread.results = None
                return None
            self._unread.remove(unread)
            program = self._opened[legs.whole_run(unread.span.run)]
            is_last = not program.steps_of(self._analysis).between(max(0, unread.start))
            self._has_all_steps = is_last and self._job.known_chain().is_dict
        return result

    def _was_void(self, unread: _Unread) -> bool:
        """Whether the span's program was cancelled before it started, so that its steps remain."""
        self._job.refresh()
        span = self._job.known_chain().from_number(unread.span.number)
        return span is not None and span.number == unread.span.number and span.job != unread.span.job

    def _take(self, unread: _Unread, source: Iterator[Result]) -> Result | None:
        assert unread.results
        unread.results.is_strict = self.is_strict
        try:
            result = next(source, None)
        except ResultsMissed as missed:
            self._pass(unread, missed.steps[-1] + 1)
            raise
        except ClusterError:
            if self._job.program(unread.span.job):
                raise
            unread.results = None  # It was withdrawn, refused or forgotten, and the span says which.
            return None
        if result:
            self._pass(unread, result.step + 1)
        return result

    def _pass(self, unread: _Unread, step: int) -> None:
        unread.start = self._passed[legs.whole_run(unread.span.run)] = step

    def _may_grow(self) -> bool:
        return not self._has_all_steps and self._job.known_chain().may_grow

    def _enter_next(self) -> _Unread | None:
        """Goes on to the next span, if the chain has one by now."""
        if self._has_all_steps:
            return None
        self._job.refresh()
        start = self._count_back() if self._start < 0 else self._start
        if (span := self._job.known_chain().from_number(self._next_number)) is None:
            return None
        self._unread.append(unread := _Unread(span, start))
        self._next_number, self._start = span.number + 1, max(0, self._start)
        return unread

    def _count_back(self) -> int:
        """Goes to the span in which the negative start lies, and returns where to start in that."""
        job, wanted = self._job, -self._start
        if job.known_chain().is_dict and (known := job.program_with(self._analysis)):
            with suppress(ClusterError):  # Any poll makes this client learn of later legs.
                known.count_published(self._analysis, self._timeout_s)
        for span in reversed(job.known_chain().spans):
            self._next_number = span.number
            if span.why_skipped:
                skipped = self._steps_in(span, 0) if span.is_closed else range(0)
                if len(skipped) >= wanted:
                    return skipped[-wanted]
                wanted -= len(skipped)
            elif (program := job.program(span.job)) is None:  # The spans after it are all there is.
                self._next_number += 1
                return 0
            elif self._analysis in program.analyses:
                count = program.count_published(self._analysis, self._timeout_s)
                if count >= wanted or span.number == 0:
                    return -wanted
                wanted -= count
        return 0

    def _is_pending(self, unread: _Unread) -> bool:
        """Brings the span up to date, and says whether it is too early to tell what its results will be."""
        chain = self._job.known_chain()
        span = unread.span = chain.from_number(unread.span.number) or unread.span
        if not span.why_skipped or span.refusal not in ("", unread.told):
            return False
        # Only a program can tell which steps the analysis asks for.
        lacks_steps = not self._job.program_with(self._analysis, span.run) and chain.goes_on_in(span.run)
        return not span.is_closed or (lacks_steps and not chain.spans[-1].refusal and not chain.spans[-1].job)

    def _resolve(self, unread: _Unread) -> Result | None:
        """Opens the span's program. Without one, it gives the span's next step as skipped, or leaves it."""
        span, analysis = unread.span, self._analysis
        self._next_number = max(self._next_number, span.number + 1)
        if (refusal := span.refusal) not in ("", unread.told):
            unread.told, self._leg = refusal, span.run
            raise self._job.refusal_in(span.run, refusal)
        if reason := span.why_skipped:
            for step in self._steps_in(span, self._first_wanted(unread))[:1]:
                self._pass(unread, step + 1)
                return Result(step, None, "skipped", reason=reason, run=span.run)
            self._unread.remove(unread)
        elif program := self._job.program(span.job):
            self._leg, self._refusal = span.run, None
            if analysis not in program.analyses:
                self._unread.remove(unread)
                if self._opened or self._job.program_with(analysis):
                    return None
            # This raises for a name that no run has had, and the reader can go on after that.
            unread.results = program.results(analysis, unread.start, self._timeout_s)
            self._opened[legs.whole_run(span.run)] = program
        else:
            asked = self._job.steps_of(analysis, span.run) or self._job.steps_of(analysis) or Steps()
            self._unread.remove(unread)
            if missed := asked.between(max(span.first, self._first_wanted(unread)), self._end_of_loss(span)):
                self._pass(unread, missed[-1] + 1)
                raise ResultsMissed(analysis, missed)
        return None

    def _end_of_loss(self, forgotten: Span) -> int:
        """Passes over the forgotten spans that continue this one, so that one error tells of them all."""
        end = forgotten.end if forgotten.end != FOREVER else forgotten.first
        while not self._unread and (span := self._job.known_chain().from_number(self._next_number)):
            if span.first != end or not (span.job and span.is_closed) or self._job.program(span.job):
                break
            end, self._next_number = span.end, span.number + 1
        return end

    def _first_wanted(self, unread: _Unread) -> int:
        """Spans that it has read may since have been merged into the one that it is at."""
        is_furthest = unread.span.number + 1 == self._next_number
        return max(unread.start, self._passed.get(legs.whole_run(unread.span.run), 0) if is_furthest else 0)

    def _steps_in(self, span: Span, start: int) -> range:
        """A run in which the job has had no program at all has no results."""
        steps = self._job.steps_of(self._analysis, span.run)
        return steps.between(max(span.first, start), span.end) if steps else range(0)
