"""`tailrace submit` and `tailrace cancel`."""

import hashlib
import runpy
import sys
import traceback
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from importlib.util import find_spec
from pathlib import Path
from typing import TYPE_CHECKING, TypeAlias

from tailrace.cli.text import note, say
from tailrace.cli.watch import fail_if_aborted
from tailrace.client import Client, Job
from tailrace.dashboard.figures import latest_jobs

if TYPE_CHECKING:
    from tailrace.graph import VirtualArray

Recipe: TypeAlias = Callable[[Mapping[str, "VirtualArray"]], Mapping[str, "VirtualArray"]]


def load_recipe(path: Path) -> Recipe:
    """Runs the file, whose imports can find its neighbours as a script's do, and returns its `analyses`."""
    sys.path.insert(0, str(path.resolve().parent))
    with _blaming(path):
        function = runpy.run_path(str(path)).get("analyses")
    if not callable(function):
        raise ValueError(f"{path} must define a function `analyses(arrays)` that returns a dict of analyses")

    def recipe(arrays: Mapping[str, "VirtualArray"]) -> Mapping[str, "VirtualArray"]:
        with _blaming(path):
            analyses = function(arrays)
        if not isinstance(analyses, Mapping):
            kind = type(analyses).__name__
            raise ValueError(f"{path}: `analyses` must return a dict of names and analyses, not a {kind}")
        return analyses

    return recipe


def submit(client: Client, recipe: Recipe, name: str) -> Job:
    """Waits for a run, and submits the recipe's analyses of its arrays."""
    analyses = recipe(client.arrays())
    try:
        job = client.submit(analyses, name=name)
    except TypeError as error:
        raise ValueError(str(error)) from None
    say(job.name)
    return job


def submit_and_record(client: Client, recipe: Recipe, name: str, source: Path, directory: Path) -> None:
    """If the same command was run before and its job is still running, it records that job instead."""
    if not (find_spec("xarray") and find_spec("zarr")):
        raise ValueError("--keep needs xarray and zarr: install tailrace[tables]")
    from tailrace.recording.recorder import Recorder

    digest = hashlib.sha256(source.read_bytes()).hexdigest()
    with Recorder(directory) as recorder:
        before = recorder.manifest
        earlier = client.job(before.job) if any(job.name == before.job for job in client.jobs()) else None
        if _is_running(client, name):
            if earlier is None or (before.job, before.recipe) != (name, digest):
                raise ValueError(
                    f"a job named {name!r} is running, but not from this version of {source} with --keep "
                    f"{directory}: end it with `tailrace cancel`, or choose another --name"
                )
            job = earlier
        else:
            if earlier and earlier.run in (run.id for run in before.runs):
                if _is_running(client, earlier.name):
                    raise ValueError(
                        f"{directory} records the running job {earlier.name!r}: pass that as --name, "
                        "end it with `tailrace cancel`, or use another directory"
                    )
                recorder.record(earlier)  # It may have ended while no recorder was running.
            recorder.note(job=name, recipe=digest)
            job = submit(client, recipe, name)
        note(
            f"Recording job {name!r} in {directory}. Ctrl-C stops the recording, and leaves the job running."
        )
        recorder.record(job)
    fail_if_aborted(job)


def cancel(client: Client, name: str) -> None:
    job = client.job(name)
    if _is_running(client, name):
        job.cancel()
        note(f"Job {name!r} is cancelled. Its results stay readable.")
    else:
        note(f"Job {name!r} has already stopped.")


def _is_running(client: Client, name: str) -> bool:
    job = latest_jobs(client.status()).get(name)
    return job is not None and job.state not in ("finished", "cancelled")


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
