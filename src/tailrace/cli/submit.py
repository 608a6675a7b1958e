"""`tailrace submit` and `tailrace cancel`."""

import hashlib
import runpy
import sys
import traceback
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from importlib.util import find_spec
from pathlib import Path
from threading import Event, Thread
from typing import TYPE_CHECKING, Literal, TypeAlias

import cloudpickle

from tailrace.campaign.files import MANIFEST
from tailrace.cli.text import note, plain, say
from tailrace.cli.watch import fail_if_aborted
from tailrace.client import Client, Job
from tailrace.client.campaign import RecipeJob
from tailrace.dashboard.figures import latest_jobs
from tailrace.errors import ClusterError

if TYPE_CHECKING:
    from tailrace.graph import Analysis, VirtualArray
    from tailrace.recording.recorder import Recorder

Recipe: TypeAlias = Callable[[Mapping[str, "VirtualArray"]], Mapping[str, "Analysis"]]
Until: TypeAlias = Literal["closed", "ended", "cancelled"]

STATES = "states"
"""The folder of a `--keep` directory that has the analyses' states."""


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


def submit(client: Client, recipe: Recipe, name: str, replace: bool, resume: Path | None = None) -> RecipeJob:
    """While a run is open, it waits to tell whether the recipe can serve that run."""
    state = _state(client, name)
    if state in ("waiting", "starting", "running") and not replace:
        raise ValueError(
            f"a job named {name!r} is running: pass --replace or another --name, or use `tailrace cancel`"
        )
    try:
        job = client.submit(recipe, name=name, replace=True, resume=resume)
    except TypeError as error:
        raise ValueError(str(error)) from None
    assert isinstance(job, RecipeJob)
    if job.is_compiling() or job.campaign().attempts:
        job.latest()
    say(job.name)
    return job


def submit_and_keep(
    client: Client, recipe: Recipe, name: str, replace: bool, source: Path, directory: Path, until: Until
) -> None:
    """If the same command was run before and its job is still there, it goes on with that job."""
    if not (find_spec("xarray") and find_spec("zarr")):
        raise ValueError("--keep needs xarray and zarr: install tailrace[tables]")
    from tailrace.recording.recorder import Recorder

    digest, states = hashlib.sha256(source.read_bytes()).hexdigest(), directory / STATES
    with Recorder(directory) as recorder:
        before = recorder.manifest
        earlier = {job.id: job for job in client.jobs()}.get(before.job_id)
        stands = isinstance(earlier, RecipeJob) and earlier.campaign().state == "standing"
        if stands and before.job != name:
            raise ValueError(
                f"{directory} records the running job {before.job!r}: pass that as --name, "
                "end it with `tailrace cancel`, or use another directory"
            )
        if isinstance(earlier, RecipeJob) and stands and before.recipe == digest and not replace:
            job, earlier = earlier, None
        else:
            job = submit(client, recipe, name, replace, states if (states / MANIFEST).exists() else None)
            recorder.note(job=name, recipe=digest, job_id=job.id)
        run = client.status().run
        past_run = run.id if run and run.state != "running" else ""
        over = [each.run for each in job.campaign().attempts if run and (each.run != run.id or past_run)]
        note(f"Recording job {name!r} in {directory}. Ctrl-C stops the recording, and not the job.")
        if isinstance(earlier, RecipeJob):
            for each in earlier.runs():
                _record(recorder, earlier, each)
        _keep(job, recorder, states, until, over)


def cancel(client: Client, name: str) -> None:
    job = client.job(name)
    if _state(client, name) in ("finished", "cancelled"):
        note(f"Job {name!r} has already stopped.")
    else:
        job.cancel()
        note(f"Job {name!r} is cancelled. Its results stay readable.")


def _keep(job: RecipeJob, recorder: "Recorder", states: Path, until: Until, over: list[str]) -> None:
    """Records and saves run after run. Those that were `over` before the command began do not end it."""
    attempt = None
    while attempt := job.next_attempt(attempt, None):
        if (of_run := job.job_of(attempt)) is None:
            if attempt.run not in over:
                raise job.refusal(attempt)
            continue
        with _saving(job, of_run, states):
            try:
                _record(recorder, job, of_run)
            except ClusterError as error:
                raise job.late_refusal(attempt) or error from None
        if job.campaign().state == "standing":
            job.save(states)
        if attempt.run in over or until == "cancelled":
            continue
        if until == "ended" or not of_run.aborted:
            fail_if_aborted(of_run)
            return
        note("Waiting for the simulation to restart.")


def _record(recorder: "Recorder", job: RecipeJob, of_run: Job) -> None:
    leg = job.leg(of_run.run)
    asked = {name: analysis.steps for name, analysis in of_run.spec.by_name().items()}
    recorder.record(of_run, leg.first_step, leg.follows, asked)


@contextmanager
def _saving(job: RecipeJob, of_run: Job, states: Path) -> Iterator[None]:
    """Saves as the run begins, and whenever its analyses have passed a checkpoint."""
    stopped = Event()

    def save_all() -> None:
        for checkpoint in job.checkpoints(of_run, stopped):
            try:
                job.save(states)
                if checkpoint is not None:
                    note(f"Saved the states after step {checkpoint}.")
            except (ClusterError, OSError, ValueError) as error:
                note(f"The analyses go on, but their states are not saved: {plain(str(error))}")

    thread = Thread(target=save_all, daemon=True)
    thread.start()
    try:
        yield
    finally:
        stopped.set()
    thread.join()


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
