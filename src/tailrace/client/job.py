"""What analysts get from `submit`: a job, and the stream of each analysis' results.

`run_job` implements them for a dict of analyses, and `recipes` for a recipe.
"""

import os
from abc import ABC, abstractmethod
from collections.abc import Iterator
from contextlib import suppress
from typing import TYPE_CHECKING, Self

from tailrace.client import tables
from tailrace.client.captures.handle import Capture
from tailrace.client.directory import Directory
from tailrace.client.result import Result
from tailrace.errors import ClusterError
from tailrace.net import loops
from tailrace.protocol.arrays.labels import Labels
from tailrace.protocol.control import endings
from tailrace.protocol.control.endings import EndReason
from tailrace.protocol.control.jobs import JobSpec
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state.schemas import ResultSchema
from tailrace.protocol.wire import messages as m

if TYPE_CHECKING:
    import pandas as pd
    import xarray as xr

    from tailrace.graph import Contract


class Job(ABC):
    def __init__(self, directory: Directory, name: str, job_id: int) -> None:
        self._directory, self.name, self.id = directory, name, job_id

    @property
    def directory(self) -> Directory:
        return self._directory

    @property
    @abstractmethod
    def run(self) -> str:
        """The id of the simulation's run that it serves."""

    @property
    @abstractmethod
    def analyses(self) -> list[str]:
        """The names of its analyses."""

    @property
    def ending(self) -> endings.RunEnding | None:
        """How the job's run ended, or None so far. A job that was over before its run counts as `closed`."""
        reason = self.end_reason()
        return None if reason is None else reason.ending

    @property
    def aborted(self) -> str:
        """Why `ending` is `aborted` or `unconfirmed`. Otherwise it is empty."""
        return str(self.end_reason() or "")

    @abstractmethod
    def end_reason(self) -> EndReason | None:
        """As `aborted`, but None while the job may still get steps."""

    @property
    @abstractmethod
    def contract(self) -> "Contract":
        """What the job reads from each array."""

    @property
    @abstractmethod
    def spec(self) -> JobSpec:
        """The compiled job, as the cluster has it."""

    def runs(self) -> list["Job"]:
        """A job for each run that the cluster retains, oldest first. A dict's job gives only itself."""
        return [self]

    @abstractmethod
    def labels(self, analysis: str) -> dict[str, Labels]:
        """The labels of the arrays in the analysis' values, by key or field. The value's own are under ""."""

    @abstractmethod
    def results(self, analysis: str, start: int | None = None, timeout: float | None = None) -> "Results":
        """Each step that the analysis asked for, in order, until the job ends.

        A negative `start` counts back from the latest result. `timeout` bounds the wait for each one.
        """

    @abstractmethod
    def captures(self, timeout: float | None = None) -> dict[str, list[Capture]]:
        """For each analysis that captures: those that the cluster holds now, oldest first.

        `timeout` bounds the wait for workers that are away.
        """

    def save(self, path: str | os.PathLike[str], keep_bytes: int | None = None) -> None:
        """Adds a recipe's states at the last two checkpoints, and its latest, to the directory `path`.

        Beyond `keep_bytes`, or by default 100 checkpoints or 50 GB, the older ones there are thinned out.
        """
        raise TypeError(
            f"job {self.name!r} ends with its run, so it has no state to save: "
            "submit a function that returns the dict of analyses"
        )

    def forget(self, run: str) -> None:
        """Says that nobody will restart from a run of a recipe, given its id or its `Bridge.id`.

        Restarts then no longer take it for a candidate, and its states leave memory, except those that
        other runs have gone on from. Nothing on disk is deleted.
        """
        raise TypeError(
            f"job {self.name!r} serves only one run, so it has none to forget: "
            "call this on the job that `submit` returns for a recipe"
        )

    def schema(self, analysis: str) -> ResultSchema:
        """What the dashboard needs to draw the analysis' values. A recording keeps it too."""
        spec = self.spec.by_name()[self._known(analysis)]
        names, grids = {form.array for form in spec.reads.forms}, set()
        with suppress(ClusterError):  # A job's results can outlast the description of its run.
            layouts = loops.call(self._directory.run(Leg.named(self.run))).layouts
            grids = {layouts[name].shape for name in names}
        return ResultSchema(spec.labels, spec.origin, frozenset(grids), spec.shards is not None)

    def definition(self, analysis: str) -> str:
        """A digest that changes whenever a recipe's analysis computes something else. Empty for a dict's."""
        return self.spec.by_name()[self._known(analysis)].definition

    def cancel(self) -> int | None:
        """Ends the job. What it has published stays readable.

        Returns the last step that ranks may send, or have accepted, for its sake. None if there was none.
        """
        directory = self._directory
        answer, _ = loops.call(directory.ask(m.Cancel(self.id), m.Reply, patience_s=directory.timeout_s))
        return answer.last_step

    def _known(self, analysis: str) -> str:
        if analysis not in self.analyses:
            raise KeyError(f"job {self.name!r} has no analysis {analysis!r}; it has {self.analyses}")
        return analysis


class ResultIterator(ABC):
    """An iterator that can go on after a TimeoutError, a ResultsMissed, Ctrl-C or a cancellation."""

    def __init__(self) -> None:
        self._fetched: list[Result] = []
        """A result that came after `async for` was cancelled, and so is still unread."""
        self._reading: loops.Interruptible | None = None
        """The read that `async for` has begun. It goes on after a cancellation, or a poll might never end."""

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Result:
        return self._take_fetched() or self._read_next()

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Result:
        if self._reading:
            await self._reading.wait()
        if result := self._take_fetched():
            return result
        self._reading = loops.Interruptible(self._fetch)
        await self._reading.wait()
        if error := self._stop_reading():
            raise error
        if not self._fetched:
            raise StopAsyncIteration
        return self._fetched.pop()

    def _fetch(self) -> None:
        with suppress(StopIteration):
            self._fetched.append(self._read_next())

    def _take_fetched(self) -> Result | None:
        """Ends a cancelled read, and gives what it has got. Its timeout does not count for a later call."""
        if (error := self._stop_reading()) and not isinstance(error, TimeoutError):
            raise error
        return self._fetched.pop() if self._fetched else None

    def _stop_reading(self) -> BaseException | None:
        error, self._reading = self._reading.stop() if self._reading else None, None
        return error

    @abstractmethod
    def _read_next(self) -> Result: ...


class Results(ResultIterator):
    """The results of one analysis."""

    def __init__(self, job: Job, analysis: str, timeout_s: float | None) -> None:
        super().__init__()
        self._job, self._analysis, self._timeout_s = job, analysis, timeout_s
        self._tabulated: list[Result] = []
        self.is_strict = True
        """If not, a value that cannot be loaded in this process gives a `failed` result, and no error."""

    def so_far(self) -> Iterator[Result]:
        """The unread results that are published by now. It waits for no later step."""
        if result := self._take_fetched():
            yield result
        yield from self._read_so_far()

    def to_pandas(self, wait: bool = True) -> "pd.DataFrame":
        """Reads to the end, or with `wait=False` the results so far. Later calls have these rows too."""
        return tables.to_pandas(self._rows(wait))

    def to_xarray(self, wait: bool = True) -> "xr.Dataset":
        """Reads as `to_pandas` does."""
        rows = list(self._rows(wait))
        labels = {run: self._labels_in(run) for run in {row.run for row in rows}}
        return tables.to_xarray(rows, labels_by_run=labels)

    @abstractmethod
    def _read_so_far(self) -> Iterator[Result]: ...

    @abstractmethod
    def _labels_in(self, run: str) -> dict[str, Labels]:
        """The labels of the results that have been read of this run."""

    @abstractmethod
    def _rows(self, wait: bool) -> Iterator[Result]:
        """Adds the unread results to `_tabulated`, and yields those of it that belong in a table."""
