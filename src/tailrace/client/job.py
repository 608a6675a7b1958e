"""A submitted job, and the stream of each analysis' results."""

import asyncio
import pickle
import time
from collections import deque
from collections.abc import Callable, Coroutine, Iterator
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property
from typing import TYPE_CHECKING, Any, Self

from tailrace.client import tables
from tailrace.client.directory import Directory
from tailrace.errors import ClusterError, ResultsMissed
from tailrace.net import loops
from tailrace.net.waiting import Waiting, logger
from tailrace.protocol import messages as m
from tailrace.protocol.jobs import JobSpec, ResultStatus
from tailrace.protocol.machine import BEAT_TICKS, TICK_S, Payload
from tailrace.protocol.placement import JobEntry, Lane

if TYPE_CHECKING:
    import pandas as pd
    import xarray as xr

    from tailrace.graph import Contract

OVERDUE_S = 2 * BEAT_TICKS * TICK_S
"""A keeper answers within a heartbeat, so after two it may have been replaced."""


@dataclass(frozen=True, slots=True)
class Result:
    step: int
    time: float | None
    """Rank 0's label. A skipped step sends nothing, so it has none."""
    status: ResultStatus
    value: Any = None
    reason: str = ""
    """Why the step was skipped, failed or lost."""


class Job:
    def __init__(self, directory: Directory, entry: JobEntry) -> None:
        self.name = entry.name
        self.analyses = [lane.name for lane in entry.lanes]
        self._directory, self._entry = directory, entry
        self._end_explained = False

    @cached_property
    def contract(self) -> "Contract":
        """What the job reads from each array."""
        from tailrace.graph import Contract  # Reading results needs no Dask.

        spec = loops.call(self._directory.fetch(self._entry.document, JobSpec))
        return Contract(spec, loops.call(self._directory.run(spec.run)).layouts)

    def results(self, analysis: str, start: int | None = None, timeout: float | None = None) -> "Results":
        """Each step that the analysis asked for, in order, until the run or the job ends.

        A negative `start` counts back from the latest result. `timeout` bounds the wait for each one.
        """
        if analysis not in self.analyses:
            raise KeyError(f"job {self.name!r} has no analysis {analysis!r}; it has {self.analyses}")
        lane = self._entry.lanes[self.analyses.index(analysis)]
        return Results(self._directory, lane, start or 0, timeout, self._explain_end)

    def cancel(self) -> None:
        """Ends the job. What it has published stays readable."""
        directory = self._directory
        loops.call(directory.ask(m.Cancel(self._entry.id), m.Answer, patience_s=directory.timeout_s))

    def __repr__(self) -> str:
        return f"Job({self.name!r}, analyses={self.analyses})"

    async def _explain_end(self, keeper: str) -> None:
        """The results of a simulation that crashed would otherwise pass for those of a whole run."""
        if self._end_explained:
            return
        self._end_explained = True
        with suppress(ClusterError):
            notice = (await self._directory.caller.ask(keeper, m.Probe(), m.Vitals))[0].ledger.notice
            if notice.aborted:
                await self._directory.describe_once()
                if self._directory.placement.run == self._entry.run:
                    logger.warning("The run of job %r was aborted: %s", self.name, notice.aborted)


class Results:
    """An iterator that can go on after a TimeoutError, a ResultsMissed or a KeyboardInterrupt.

    `_step` alone says how far it has come, and moves last, so an interrupt anywhere loses no result.
    """

    def __init__(
        self,
        directory: Directory,
        lane: Lane,
        step: int,
        timeout_s: float | None,
        at_end: Callable[[str], Coroutine[Any, Any, None]],
    ) -> None:
        self._directory, self._lane, self._step, self._timeout_s = directory, lane, int(step), timeout_s
        self._at_end = at_end
        self._ready: deque[tuple[m.Record, Payload]] = deque()
        self._tabulated: list[Result] = []
        self._ended = False
        self._waiting = Waiting()
        self._last_contact = time.monotonic()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Result:
        deadline = None if self._timeout_s is None else time.monotonic() + self._timeout_s
        self._last_contact = time.monotonic()
        while True:
            while self._ready:
                record, value = self._ready[0]
                if steps := self._lane.steps.between(max(self._step, record.start), record.head.step):
                    return self._give(steps, record, value)
                self._step = max(self._step, record.head.step)
                self._ready.popleft()
            if self._ended:
                raise StopIteration
            self._take(*loops.call(self._poll(deadline)))

    def to_pandas(self) -> "pd.DataFrame":
        """Reads to the end. After an error or an interrupt, the next call has the earlier rows too."""
        return tables.to_pandas(self._rows())

    def to_xarray(self) -> "xr.Dataset":
        """Reads to the end, as `to_pandas` does."""
        return tables.to_xarray(self._rows())

    def _rows(self) -> Iterator[Result]:
        self._tabulated.extend(self)
        yield from self._tabulated

    def _give(self, steps: range, record: m.Record, value: Payload) -> Result:
        if record.status is None:
            self._step = record.head.step
            raise ResultsMissed(self._lane.name, steps)
        try:
            loaded = pickle.loads(value) if record.status == "ok" else None
        except Exception:  # A value that cannot be loaded here must not bar the way to later ones.
            self._step = steps[0] + 1
            raise
        result = Result(steps[0], record.time, record.status, loaded, record.reason)
        self._step = steps[0] + 1
        return result

    def _take(self, answer: m.Records, values: Payload) -> None:
        if 0 <= answer.step < answer.oldest:
            missed = self._lane.steps.between(answer.step, answer.oldest)
            self._step = answer.oldest
            if missed:
                raise ResultsMissed(self._lane.name, missed)
            return
        self._step, used = answer.step, 0
        for record, size in zip(answer.records, answer.sizes, strict=True):
            self._ready.append((record, values[used : used + size]))
            used += size
        self._ended = answer.ended

    async def _poll(self, deadline: float | None) -> tuple[m.Records, Payload]:
        """Follows the analysis' keeper from worker to worker, until there is news."""
        doubt = False
        while True:
            keeper, patience_s, doubt = self._keeper(), TICK_S if doubt else OVERDUE_S, True
            asking = asyncio.create_task(
                self._directory.caller.ask(keeper, m.Poll(self._lane.id, self._step), m.Records)
            )
            try:
                await asyncio.wait([asking], timeout=patience_s)
                while not asking.done() and keeper == self._keeper():
                    await self._relocate()
                if asking.done() and not isinstance(asking.exception(), ClusterError):
                    answer, values = asking.result()
                    self._last_contact, doubt = time.monotonic(), answer.doubt
                    if not doubt:
                        self._waiting.note("")
                    if answer.ended:
                        await self._at_end(keeper)
                    if answer.is_news(self._step):
                        return answer, values
            finally:
                asking.cancel()
            if doubt and keeper == self._keeper():
                await self._relocate()
            if deadline is not None and time.monotonic() >= deadline:
                raise TimeoutError(f"{self._lane.name!r} had no result within {self._timeout_s:g} s")

    def _keeper(self) -> str:
        placement = self._directory.placement
        if (lane := placement.lanes().get(self._lane.id)) is None:
            raise ClusterError(f"the cluster no longer retains the job of {self._lane.name!r}")
        return placement.members[lane.keepers[0]].address

    async def _relocate(self) -> None:
        directory = self._directory
        epoch = directory.placement.epoch
        try:
            self._waiting.note((await directory.describe_once()).waiting_for)
            self._last_contact = time.monotonic()
        except ClusterError as error:
            if time.monotonic() - self._last_contact > directory.timeout_s:
                raise ClusterError(
                    f"the cluster has been silent for {directory.timeout_s:g} s: {error}"
                ) from None
            self._waiting.note(f"the scheduler: {error}")
        if directory.placement.epoch == epoch:
            await asyncio.sleep(TICK_S / 2)
