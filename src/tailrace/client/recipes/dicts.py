"""A submitted dict of analyses. Once its ranks have redistributed, the cluster runs it as a recipe."""

import os

from tailrace.client.directory import Directory
from tailrace.client.job import Results
from tailrace.client.recipes.results import ChainResults
from tailrace.client.recipes.runs import ChainedJob
from tailrace.client.run_job import RunJob
from tailrace.protocol.arrays.labels import Labels
from tailrace.protocol.control import chains
from tailrace.protocol.control.jobs import JobSpec
from tailrace.protocol.control.placement import JobEntry


class DictJob(ChainedJob):
    """It needs no scheduler until a worker says that its ranks have redistributed."""

    def __init__(self, directory: Directory, entry: JobEntry) -> None:
        super().__init__(directory, entry.name, entry.id)
        self._first = self._programs[entry.id] = RunJob(directory, entry)

    @property
    def run(self) -> str:
        return self._first.run

    @property
    def analyses(self) -> list[str]:
        return self._first.analyses

    @property
    def spec(self) -> JobSpec:
        return next(reversed(self.known_runs()), self._first).spec

    def known_chain(self) -> chains.Chain:
        return chains.chain(self._directory.placement, self.id) or chains.of_one_program(self.run, self.id)

    def program(self, job_id: int) -> RunJob | None:
        """A job that the cluster has forgotten altogether keeps its first program, whose calls say so."""
        return super().program(job_id) if self._has_campaign() else self._first

    def labels(self, analysis: str) -> dict[str, Labels]:
        return super().labels(self._known(analysis))

    def results(self, analysis: str, start: int | None = None, timeout: float | None = None) -> Results:
        return ChainResults(self, self._known(analysis), start or 0, timeout)

    def save(self, path: str | os.PathLike[str], keep_bytes: int | None = None) -> None:
        self._first.save(path)  # It says why it cannot.

    def __repr__(self) -> str:
        return repr(self._first)

    def _has_campaign(self) -> bool:
        return self._directory.placement.campaign(self.id) is not None
