"""A submitted recipe, which has a job for each run."""

import os
import time
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any, TypeAlias

from msgspec.structs import replace

from tailrace.campaign import files
from tailrace.client import deadlines, forgetting, saving
from tailrace.client.directory import Directory
from tailrace.client.feed import listings, progress
from tailrace.client.job import Results
from tailrace.client.recipes.results import JobResults
from tailrace.client.recipes.runs import SubmittedJob
from tailrace.errors import ClusterError, JobRefused
from tailrace.net import loops
from tailrace.net.waiting import logger
from tailrace.protocol import paths
from tailrace.protocol.control.jobs import FOREVER, JobSpec
from tailrace.protocol.control.placement import JobEntry
from tailrace.protocol.restarts import adoption
from tailrace.protocol.state.snapshots import History
from tailrace.protocol.state_machine import TICK_S
from tailrace.protocol.wire import messages as m
from tailrace.protocol.wire.campaign_messages import Propose

Adopt: TypeAlias = Mapping[str, str | os.PathLike[str]]


def propose(
    directory: Directory,
    request: Propose,
    recipe: Callable[..., Any],
    resume: str | os.PathLike[str] | None,
    adopt: Adopt | None,
) -> "RecipeJob":
    from tailrace.campaign import submitted  # Reading results needs no copies of code.

    copied = submitted.of(recipe)
    pickled, request = submitted.pack(copied), replace(request, digest=copied.digest())
    if resume is not None:
        path = Path(resume).expanduser().resolve()
        files.check_guarded(path, directory.timeout_s)
        runs = [segment.run for segment in files.await_history(path, directory.timeout_s).segments]
        if not (runs or files.has_history(path)):
            raise FileNotFoundError(
                f"{resume} has no {files.MANIFEST}: resume takes a path given to job.save"
            )
        request = replace(request, resume=paths.text_of(path), resumed_runs=runs)
    if adopt is not None:
        request = replace(request, adopt=state_names(adopt))
        _check_states_exist(directory, request)
    answer, _ = loops.call(directory.ask(request, m.Reply, pickled, directory.timeout_s))
    if answer.refusal:
        raise JobRefused(f"job {request.name!r} is refused: {answer.refusal}")
    placement = loops.call(directory.present_placement())
    if (listing := listings.find(placement, answer.job or request.campaign)) is None:
        raise ClusterError(
            f"the cluster that took job {request.name!r} has since been replaced: submit it again"
        )
    job = RecipeJob(directory, listing)
    job.wait_for_start()
    return job


def state_names(adopt: Adopt) -> dict[str, str]:
    """Each state as a worker can find it: by its bare name, or by an absolute path."""
    if not isinstance(adopt, Mapping) or not all(isinstance(analysis, str) for analysis in adopt):
        raise TypeError(
            'adopt takes a dict of states by analysis, such as {"modes": "step-199-3f2a9c0d41be"}'
        )
    given = {analysis: Path(state) for analysis, state in adopt.items()}
    return {
        analysis: paths.text_of(path.expanduser().resolve() if len(path.parts) > 1 else path)
        for analysis, path in given.items()
    }


def _check_states_exist(directory: Directory, request: Propose) -> None:
    """A mistyped name must not wait for the run. A state that was adopted long ago may be gone."""
    saved = files.await_history(Path(request.resume), directory.timeout_s) if request.resume else History()
    recipes = listings.recipes(loops.call(directory.present_placement()))
    for recipe in (recipe for recipe in recipes if recipe.is_active and recipe.name == request.name):
        if any(program.state_holders for program in recipe.programs.values()):
            return  # Only the scheduler knows the states of a running job.
        if recipe.saved and not (request.resume or recipe.is_dormant):
            saved = files.await_history(paths.path_of(recipe.saved), directory.timeout_s)
        held = recipe.history
        saved = History([*held.segments, *saved.segments], [*held.snapshots, *saved.snapshots])
    for analysis, name in request.adopt.items():
        if adoption.has_later_state(saved.snapshots, analysis, name, FOREVER) or adoption.find(
            saved.snapshots, name
        ):
            continue
        if not (Path(name).is_absolute() and files.find_state(Path(name), directory.timeout_s)):
            raise ValueError(adoption.not_found(saved, analysis, name))
        files.check_guarded(Path(name).parent, directory.timeout_s)


class RecipeJob(SubmittedJob):
    """A submitted recipe, which has one job for each run.

    Its `run`, `analyses`, `contract` and `labels` are those of the latest run that it was compiled for.
    """

    @property
    def run(self) -> str:
        return next((job.run for job in reversed(self.runs())), "")

    @property
    def analyses(self) -> list[str]:
        return next((job.analyses for job in reversed(self.runs())), [])

    @property
    def spec(self) -> JobSpec:
        return self.latest().spec

    def results(self, analysis: str, start: int | None = None, timeout: float | None = None) -> Results:
        """Each step that the analysis asked for, run after run, until the job is cancelled or replaced.

        A negative `start` counts back from the latest result. `timeout` bounds the wait for each one.
        """
        if all(analysis not in job.analyses for job in self.known_runs()):
            with deadlines.within(timeout):
                known = [name for job in self.runs() for name in job.analyses]
            if known and analysis not in known:
                raise KeyError(f"job {self.name!r} has no analysis {analysis!r}; it has {self.analyses}")
        return JobResults(self, analysis, start or 0, timeout)

    def save(self, path: str | os.PathLike[str], keep_bytes: int | None = None) -> None:
        if self.listing().is_dict:
            super().save(path)  # It says why it cannot.
        place = Path(path).expanduser().resolve()
        loops.call(saving.save(self._directory, self.id, self.name, place, keep_bytes))

    def forget(self, run: str) -> None:
        if self.listing().is_dict:
            super().forget(run)  # It says why it cannot.
        if not isinstance(run, str):
            raise TypeError(f"forget takes a run's id, such as `result.run` or `bridge.id`, and not {run!r}")
        forgetting.on_cluster(self._directory, self.present_listing(), run)

    def __repr__(self) -> str:
        return f"Job({self.name!r}, a recipe)"

    def wait_for_start(self) -> None:
        """While a run is open, waits until the recipe is compiled and loaded, and raises its refusal.

        It gives up waiting after the client's timeout, since a silent rank can put off the start for ever.
        """
        deadline = time.monotonic() + self._directory.timeout_s
        while time.monotonic() < deadline:
            listing = self.present_listing()
            if listing.refusal and listing.is_refused_now:
                raise listing.refusal.error(self.name)
            program = listing.present_program
            if not (listing.compiling_for or (program and loops.call(self._is_loading(program)))):
                return
            time.sleep(TICK_S)
        logger.warning("Job %r has yet to start, and may still be refused: see `tailrace status`.", self.name)

    async def _is_loading(self, program: JobEntry) -> bool:
        placement = self._directory.placement
        try:
            return progress.is_loading(placement, await self._directory.probe_root(), program)
        except ClusterError:
            return True
