"""A submitted dict of analyses. Once its ranks have redistributed, the cluster runs it as a recipe."""

from collections.abc import Iterator
from functools import cached_property
from typing import TYPE_CHECKING

from tailrace.client import deadlines
from tailrace.client.captures.handle import Capture
from tailrace.client.job import Job, Results
from tailrace.client.recipes.job import RecipeJob
from tailrace.client.recipes.results import RecipeResults
from tailrace.client.result import Result
from tailrace.client.run_job import RunJob, RunResults
from tailrace.errors import ClusterError, ResultsMissed
from tailrace.net import loops

if TYPE_CHECKING:
    from tailrace.graph import Contract


class DictJob(RunJob):
    """It serves its first leg itself, and leaves the later ones to the recipe that has its id."""

    _recipe: RecipeJob | None = None

    def recipe(self) -> RecipeJob | None:
        """It asks nobody, since any poll of a worker brings the placement up to date if there is one."""
        if self._recipe is None and (campaign := self._directory.placement.campaign(self.id)):
            self._recipe = RecipeJob(self._directory, campaign)
        return self._recipe

    def end_reason(self) -> str | None:
        reason = None if self.recipe() else super().end_reason()
        return recipe.end_reason() if (recipe := self.recipe()) else reason

    @property
    def contract(self) -> "Contract":
        loops.call(self._directory.present_placement())
        return recipe.contract if (recipe := self.recipe()) else super().contract

    def runs(self) -> list[Job]:
        return recipe.runs() if (recipe := self.recipe()) else [self._first_leg]

    @cached_property
    def _first_leg(self) -> RunJob:
        return RunJob(self._directory, self._entry)

    def results(self, analysis: str, start: int | None = None, timeout: float | None = None) -> Results:
        return _DictResults(self, self._entry.by_name()[self._known(analysis)], start or 0, timeout)

    def captures(self, timeout: float | None = None) -> dict[str, list[Capture]]:
        with deadlines.within(timeout):
            own = {} if self.recipe() else super().captures()
            return recipe.captures() if (recipe := self.recipe()) else own


class _DictResults(RunResults):
    _job: DictJob
    _later: RecipeResults | None = None

    def _read_next(self) -> Result:
        if result := next(self._of_first_leg(iter(super()._read_next, None)), None):
            return result
        return next(self._later_legs() or iter(()))

    def _read_so_far(self) -> Iterator[Result]:
        yield from self._of_first_leg(super()._read_so_far())
        if later := self._later_legs():
            yield from later.so_far()

    def _of_first_leg(self, results: Iterator[Result]) -> Iterator[Result]:
        try:
            if self._step < 0:  # It counts back from the latest leg.
                loops.call(self._poller.latest())
            yield from () if self._later_legs() else results
        except ResultsMissed:
            raise
        except ClusterError:  # The cluster may have dropped that leg, in which case the recipe says so.
            if not self._job.recipe():
                raise

    def _later_legs(self) -> RecipeResults | None:
        if self._later is None and (recipe := self._job.recipe()):
            self._later = RecipeResults(recipe, self._analysis, self._step, self._timeout_s)
        return self._later
