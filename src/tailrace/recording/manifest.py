"""A recording's directory: `recording.json`, and a Zarr store for each analysis."""

from collections.abc import Sequence
from pathlib import Path
from urllib.parse import quote, unquote

from msgspec import Struct

from tailrace.protocol import formats, snapshots
from tailrace.protocol.snapshots import Leg

FORMAT = 1
FILE_NAME = "recording.json"
ROW = "row"
"""The dimension that results are appended along."""
SUPERSEDED = "superseded"
"""The flag of each row that a later run has gone back over."""


class RecordedRun(Struct, frozen=True):
    id: str
    first_step: int
    """The run supersedes the results of all earlier runs from this step on."""
    follows: str = ""
    """The run that it restarted from, if that is known. Any runs in between are superseded whole."""


class Contents(formats.Versioned, frozen=True):
    runs: list[RecordedRun] = []
    """Oldest first."""
    job: str = ""
    """The name of the job that was last submitted for this directory."""
    recipe: str = ""
    """A digest of that job's source file."""
    job_id: int = 0


def surviving(runs: Sequence[RecordedRun]) -> dict[str, int]:
    """For each run in the history of the latest: the step from which a later run supersedes it."""
    ids = ["", *(run.id for run in runs)]
    return snapshots.surviving(
        [
            Leg(run.id, run.first_step, run.first_step, run.follows if run.follows in ids[1:] else before)
            for before, run in zip(ids, runs, strict=False)
        ]
    )


def read(directory: Path) -> Contents:
    path = directory / FILE_NAME
    if not path.exists():
        raise FileNotFoundError(
            f"{directory} has no {FILE_NAME}: name a directory that was given to `tailrace submit --keep`"
        )
    return formats.decode(path.read_bytes(), Contents, FORMAT, path)


def write(directory: Path, manifest: Contents) -> None:
    draft = directory / f"{FILE_NAME}.partial"
    draft.write_bytes(formats.encode(manifest))
    draft.replace(directory / FILE_NAME)


def store_path(directory: Path, analysis: str) -> Path:
    return directory / f"{escape(analysis)}.zarr"


def stores(directory: Path) -> dict[str, Path]:
    """By the name of the analysis."""
    return {unquote(path.name.removesuffix(".zarr")): path for path in sorted(directory.glob("*.zarr"))}


def escape(name: str) -> str:
    """The name as one component of a path, with the characters that cannot be in one written as in a URL."""
    return "".join(
        quote(char, safe="") if char in "/\\%" or not char.isprintable() else char for char in name
    )
