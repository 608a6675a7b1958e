"""Which workers cannot load which pipelines, and whether the worker or the pipeline gives way.

The worker is benched as long as another is left that may be able to load the pipeline, so that no accepted
step fails. It is tried again after a term, since the missing module may have been installed. All such workers
share one term, because each try interrupts the others' work.
"""

from collections.abc import Iterable, Mapping, Sequence, Set

from tailrace.scheduler.membership.blocklist import Blocklist

_ALL = "all unfit workers"


class Fitness:
    def __init__(self) -> None:
        self.terms = Blocklist()
        """When the unfit workers are tried again."""
        self._errors: dict[str, dict[int, str]] = {}
        """By worker and pipeline: why it cannot load the program."""
        self._serving: Set[str] = set()
        self._failing: Set[int] = set()
        """The pipelines that no worker could load when this epoch began."""

    def note_error(self, worker: str, pipeline: int, error: str) -> bool:
        """Returns whether that is news."""
        is_news = pipeline not in self._errors.setdefault(worker, {})
        self._errors[worker].setdefault(pipeline, error)
        return is_news

    def errors(self, workers: Iterable[str]) -> dict[int, str]:
        """Returns, by pipeline, why one of these workers cannot load its program."""
        return {
            pipeline: error for worker in workers for pipeline, error in self._errors.get(worker, {}).items()
        }

    def fit(self, workers: Sequence[str], priorities: Mapping[int, int], ticks: int) -> Sequence[str]:
        """Returns those of the workers that may serve. `priorities` has each running pipeline's priority.

        If a pipeline below the top priority is failing already, it benches nobody. The higher ones would
        otherwise be crowded onto whichever worker joins next.
        """
        errors, top = self._standing_errors(ticks), max(priorities.values(), default=0)
        troubled = {pipeline for each in errors.values() for pipeline in each} & priorities.keys()
        for pipeline in sorted(troubled, key=lambda each: (-priorities[each], each)):
            unfit = {worker for worker in workers if pipeline in errors.get(worker, ())}
            if priorities[pipeline] == top or pipeline not in self._failing:
                workers = [worker for worker in workers if worker not in unfit] or workers
        return workers

    def install(self, serving: Set[str], pipelines: Set[int], ticks: int) -> None:
        """Notes who serves in a new epoch, and begins a term if it benches an unfit worker."""
        self._errors = {
            worker: own
            for worker, errors in self._standing_errors(ticks).items()
            if (own := {pipeline: error for pipeline, error in errors.items() if pipeline in pipelines})
        }
        if self._errors.keys() & self._serving - serving:
            self.terms.bench(_ALL, ticks)
        self._serving, self._failing = serving, self.errors(serving).keys()

    def _standing_errors(self, ticks: int) -> dict[str, dict[int, str]]:
        """Leaves out the errors of the benched workers, once their term is over."""
        if self.terms.avoided(ticks):
            return self._errors
        return {worker: errors for worker, errors in self._errors.items() if worker in self._serving}
