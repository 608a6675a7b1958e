"""Which workers cannot load which pipelines, and whether the worker or the pipeline gives way.

The worker is benched as long as another is left that may be able to load the pipeline, so that no accepted
step fails. It is tried again after a term, since the missing module may have been installed.
"""

from collections.abc import Iterable, Mapping, Sequence, Set

from tailrace.scheduler.membership.blocklist import Blocklist


class Fitness:
    def __init__(self) -> None:
        self.terms = Blocklist()
        """When each unfit worker is tried again."""
        self._errors: dict[str, dict[int, str]] = {}
        """By worker and pipeline: why it cannot load the program."""
        self._serving: Set[str] = set()
        self._founders: dict[int, Set[str]] = {}
        """By pipeline: the workers that served when it started, or when it was last made to fail."""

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

        A pipeline below the top priority does not take from the higher ones several of the workers that they
        had when it came. Its steps fail instead, as do those of a pipeline that no worker can load.
        """
        errors, top = self._standing_errors(ticks), max(priorities.values(), default=0)
        failing = {pipeline for each in errors.values() for pipeline in each} & priorities.keys()
        for pipeline in sorted(failing, key=lambda each: (-priorities[each], each)):
            unfit = {worker for worker in workers if pipeline in errors.get(worker, ())}
            if priorities[pipeline] == top or len(unfit & self._founders.get(pipeline, self._serving)) < 2:
                workers = [worker for worker in workers if worker not in unfit] or workers
        return workers

    def install(self, serving: Set[str], pipelines: Set[int], ticks: int) -> None:
        """Notes who serves in a new epoch, and begins the terms of the unfit workers that it benches."""
        self._errors = {
            worker: own
            for worker, errors in self._standing_errors(ticks).items()
            if (own := {pipeline: error for pipeline, error in errors.items() if pipeline in pipelines})
        }
        for worker in sorted(self._errors.keys() & self._serving - serving):
            self.terms.bench(worker, ticks)
        failing = self.errors(serving)
        self._founders = {
            pipeline: serving if pipeline in failing else self._founders.get(pipeline, self._serving)
            for pipeline in pipelines
        }
        self._serving = serving

    def _standing_errors(self, ticks: int) -> dict[str, dict[int, str]]:
        """Leaves out the errors of the benched workers whose terms are over."""
        standing = self._serving | self.terms.avoided(ticks)
        return {worker: errors for worker, errors in self._errors.items() if worker in standing}
