"""`tailrace submit` and `tailrace cancel`."""

import hashlib
import logging
import runpy
import sys
import time
import traceback
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from importlib.util import find_spec
from itertools import dropwhile
from pathlib import Path
from threading import Event, Thread
from typing import TYPE_CHECKING, Literal, NamedTuple, TypeAlias

import cloudpickle

from tailrace import storage
from tailrace.campaign import files
from tailrace.cli.text import note, say
from tailrace.cli.watch import fail_if_aborted
from tailrace.client import Client, Job
from tailrace.client.recipe_job import RecipeJob
from tailrace.dashboard.views.figures import latest_jobs
from tailrace.errors import ClusterError

if TYPE_CHECKING:
    from tailrace.graph import Analysis, VirtualArray
    from tailrace.recording.manifest import Contents

Recipe: TypeAlias = Callable[[Mapping[str, "VirtualArray"]], Mapping[str, "Analysis"]]
Until: TypeAlias = Literal["closed", "ended", "stopped", "cancelled"]

logger = logging.getLogger("tailrace")

STATES = "states"
"""The folder of a `--keep` directory that has the analyses' states."""
LONGEST_RETRY_S = 60.0
"""A save that failed is tried again after a pause, which doubles up to this long."""


class Submission(NamedTuple):
    file: Path
    recipe: Recipe
    name: str
    priority: int
    replace: bool


class Keep(NamedTuple):
    """`--keep` and the options that go with it."""

    directory: Path
    until: Until
    states_bytes: int | None
    captures_bytes: int


def load_recipe(path: Path) -> Recipe:
    """Runs the file, whose imports can find its neighbours as a script's do, and returns its `analyses`."""
    folder, before = path.resolve().parent, set(sys.modules)
    sys.path.insert(0, str(folder))
    with _blaming(path):
        function: Recipe | None = runpy.run_path(str(path)).get("analyses")
    if not callable(function):
        raise ValueError(f"{path} must define a function `analyses(arrays)` that returns a dict of analyses")
    for name in sys.modules.keys() - before:  # The workers cannot import the neighbours, so they get copies.
        file = getattr(sys.modules[name], "__file__", None)
        if file and Path(file) in (folder / f"{name}.py", folder / name / "__init__.py"):
            cloudpickle.register_pickle_by_value(sys.modules[name])
    return function


def submit(client: Client, wanted: Submission, resume: Path | None = None) -> RecipeJob:
    """While a run is open, it waits to tell whether the recipe can serve that run."""
    name = wanted.name
    if _state(client, name) in ("waiting", "starting", "running") and not wanted.replace:
        raise ValueError(
            f"a job named {name!r} is running: pass --replace or another --name, or use `tailrace cancel`"
        )
    try:
        job = client.submit(wanted.recipe, name=name, priority=wanted.priority, replace=True, resume=resume)
    except TypeError as error:
        raise ValueError(str(error)) from None
    assert isinstance(job, RecipeJob)
    say(job.name)
    return job


def submit_and_keep(client: Client, wanted: Submission, keep: Keep) -> None:
    """If the same command was run before and its job is still there, it goes on with that job."""
    if not (find_spec("xarray") and find_spec("zarr")):
        raise ValueError("--keep needs xarray and zarr: install tailrace[tables]")
    from tailrace.recording.captures import CaptureSaver
    from tailrace.recording.recorder import Recorder

    digest, states = hashlib.sha256(wanted.file.read_bytes()).hexdigest(), keep.directory / STATES
    with Recorder(keep.directory) as recorder:
        before = recorder.manifest
        earlier = _jobs_of_recording(client, before)
        active = next((job for job in earlier if job.campaign().is_active), None)
        if active and active.id == before.job_id and before.job != wanted.name:
            raise ValueError(
                f"{keep.directory} records the running job {before.job!r}: pass that as --name, "
                "end it with `tailrace cancel`, or use another directory"
            )
        over: list[str] = []
        if active and _is_same(active, wanted, before, digest):
            job, run = active, client.status().run
            over = [
                a.run for a in job.campaign().attempts if run and (a.run != run.id or run.state != "running")
            ]
        else:
            job = submit(client, wanted, states if files.has_history(states) else None)
            replaced_id = earlier[0].id if earlier else 0
            recorder.note(job=wanted.name, recipe=digest, job_id=job.id, replaced_id=replaced_id)
        logger.info(
            "Recording job %r in %s. Ctrl-C stops the recording, and not the job.", job.name, keep.directory
        )
        captures = CaptureSaver(keep.directory, keep.captures_bytes)

        def record(recipe: RecipeJob, of_run: Job) -> None:
            segment, savers = recipe.segment(of_run.run), captures.start(of_run)
            asked = {name: analysis.steps for name, analysis in of_run.spec.by_name().items()}
            recorder.record(of_run, segment.first_step, segment.follows, asked)
            for saver in savers:
                saver.join()

        for replaced in (each for each in earlier if not each.campaign().is_active):
            for of_run in replaced.runs():
                record(replaced, of_run)
        recorder.note(replaced_id=0)
        _follow(job, record, keep, over)


def _jobs_of_recording(client: Client, contents: "Contents") -> list[RecipeJob]:
    """The jobs that may have results which the recording lacks, oldest first."""
    named = [job for job in client.jobs() if isinstance(job, RecipeJob) and job.name == contents.job]
    return list(dropwhile(lambda job: job.id not in (contents.replaced_id, contents.job_id), named))


def _is_same(job: RecipeJob, wanted: Submission, contents: "Contents", digest: str) -> bool:
    """Whether the job is the one that this command would submit."""
    found = (job.id, contents.recipe, job.campaign().priority)
    return found == (contents.job_id, digest, wanted.priority) and not wanted.replace


def cancel(client: Client, name: str) -> None:
    job = client.job(name)
    if _state(client, name) in ("finished", "cancelled"):
        note(f"Job {name!r} has already stopped.")
    else:
        job.cancel()
        note(f"Job {name!r} is cancelled. Its results stay readable.")


def _follow(job: RecipeJob, record: Callable[[RecipeJob, Job], None], keep: Keep, over: list[str]) -> None:
    """Records and saves run after run. Those that were `over` before the command began do not end it."""
    attempt = None
    while attempt := job.next_attempt(attempt, None):
        if (of_run := job.job_of(attempt)) is None:
            if attempt.run not in over:
                raise job.refusal(attempt)
            continue
        with _saving(job, of_run, keep):
            try:
                record(job, of_run)
            except ClusterError as error:
                raise job.late_refusal(attempt) or error from None
        if attempt.run in over or keep.until == "cancelled":
            continue
        if keep.until == "stopped":
            return
        if keep.until == "ended" or not of_run.aborted:
            fail_if_aborted(of_run)
            return
        logger.info("Waiting for the simulation to restart.")


@contextmanager
def _saving(job: RecipeJob, of_run: Job, keep: Keep) -> Iterator[None]:
    """Saves as the run begins, whenever its analyses have passed a checkpoint, and at its end.

    A save that fails is tried again: while the run goes on without limit, and at its end for a minute.
    """
    stopped = Event()

    def save() -> None:
        if job.campaign().is_active:
            job.save(keep.directory / STATES, keep.states_bytes)

    def has_saved(pause_s: float) -> bool:
        try:
            save()
        except (ClusterError, OSError, ValueError) as error:
            logger.warning("The states are not saved, and it is tried again in %g s: %s", pause_s, error)
            return False
        return True

    def save_at_checkpoints() -> None:
        for checkpoint in job.checkpoints(of_run, stopped):
            pause_s = storage.RETRY_S
            while not has_saved(pause_s):
                if stopped.wait(pause_s):
                    return
                pause_s = min(2 * pause_s, LONGEST_RETRY_S)
            if checkpoint is not None:
                logger.info("Saved the states after step %d.", checkpoint)

    thread = Thread(target=save_at_checkpoints, daemon=True)
    thread.start()
    try:
        yield
    finally:
        stopped.set()
    thread.join()
    give_up_at = time.monotonic() + LONGEST_RETRY_S
    while time.monotonic() < give_up_at:
        if has_saved(storage.RETRY_S):
            return
        time.sleep(storage.RETRY_S)
    save()


def _state(client: Client, name: str) -> str:
    job = latest_jobs(client.status()).get(name)
    return job.state if job else ""


@contextmanager
def _blaming(path: Path) -> Iterator[None]:
    """Turns an error in the analyst's file into one line that says where it was."""
    try:
        yield
    except Exception as error:
        lines = [
            each.lineno for each in traceback.extract_tb(error.__traceback__) if each.filename == str(path)
        ]
        place = f"{path}, line {lines[-1]}" if lines else path
        raise ValueError(f"{place}: {type(error).__name__}: {error}") from None
