"""A submitted dict of analyses. Once its ranks have redistributed, the cluster runs it as a recipe."""

from tailrace.client.directory import Directory
from tailrace.client.feed.listings import Listing
from tailrace.client.job import Results
from tailrace.client.recipes.results import JobResults
from tailrace.client.recipes.runs import SubmittedJob
from tailrace.protocol.arrays.labels import Labels
from tailrace.protocol.control.jobs import JobSpec


class DictJob(SubmittedJob):
    """It needs no scheduler until a worker says that its ranks have redistributed."""

    def __init__(self, directory: Directory, listing: Listing) -> None:
        super().__init__(directory, listing)
        self._first = self.programs.open(next(iter(listing.programs.values())))

    @property
    def run(self) -> str:
        return self._first.run

    @property
    def analyses(self) -> list[str]:
        return self._first.analyses

    @property
    def spec(self) -> JobSpec:
        return next(reversed(self.known_runs()), self._first).spec

    def labels(self, analysis: str) -> dict[str, Labels]:
        return super().labels(self._known(analysis))

    def results(self, analysis: str, start: int | None = None, timeout: float | None = None) -> Results:
        return JobResults(self, self._known(analysis), start or 0, timeout)

    def __repr__(self) -> str:
        return repr(self._first)
