"""The Zarr store of each analysis: where it lies, what it has committed, and what its arrays are called.

A store's `zarr.json` has a copy of every array's metadata, which Zarr calls consolidated. That holds each
array's length, and is written last, so it commits new rows. Readers see no row or array beyond it.
"""

import json
import os
import secrets
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import unquote

from xxhash import xxh3_64_hexdigest

from tailrace import storage
from tailrace.formats import recordings
from tailrace.formats.versioned import DamagedError
from tailrace.recording import schemas
from tailrace.recording.manifest import CHECKSUM, SUPERSEDED

ENDING = ".zarr"
METADATA = "zarr.json"


class Commit(NamedTuple):
    attributes: dict[str, Any]
    members: dict[str, Any]
    """Zarr's metadata of each array, by its key, which is its path in the store."""

    def keys_by_name(self) -> dict[str, str]:
        arrays = {key: member for key, member in self.members.items() if member["node_type"] == "array"}
        return {recordings.name_of_array(key, metadata): key for key, metadata in arrays.items()}


def read_commit(store: Path) -> Commit:
    try:
        group = json.loads((store / METADATA).read_bytes())
        commit = Commit(group["attributes"], group["consolidated_metadata"]["metadata"])
        is_checked = CHECKSUM in commit.attributes or recordings.has_checksums(commit.attributes)
    except (FileNotFoundError, ValueError, KeyError, TypeError) as error:
        raise DamagedError(f"{store / METADATA} is damaged ({error!r})") from None
    if is_checked and commit.attributes.get(CHECKSUM) != _checksum(commit):
        raise DamagedError(f"{store / METADATA} is damaged (its checksum does not match)")
    return commit


def _checksum(commit: Commit) -> str:
    """It leaves out any attributes that a user has given the store."""
    own = {
        name: value
        for name, value in commit.attributes.items()
        if name.startswith(("tailrace_", "coordinates")) and name != CHECKSUM
    }
    return xxh3_64_hexdigest(json.dumps([own, commit.members], sort_keys=True).encode())


def write_commit(lock: storage.WriterLock, store: Path, commit: Commit) -> None:
    """Zarr's own function would list the directory, and so commit whatever it happens to see there."""
    by_key = {key: commit.members[key] for key in sorted(commit.members, key=str.casefold)}
    members = {"kind": "inline", "must_understand": False, "metadata": by_key}
    attributes = commit.attributes | {CHECKSUM: _checksum(commit)}
    group = {"zarr_format": 3, "node_type": "group", "attributes": attributes}
    lock.sync()  # What it commits must reach the disk first.
    lock.replace_file(store / METADATA, json.dumps(group | {"consolidated_metadata": members}).encode())
    lock.sync()


def paths(directory: Path) -> list[Path]:
    return [directory / name for name in sorted(os.listdir(directory)) if name.endswith(ENDING)]


def by_analysis(directory: Path) -> dict[str, Path]:
    """The recording's own stores. A user's store in the directory is none, nor is a copy of one of these."""
    found = {}
    for path in paths(directory):
        name = None
        with suppress(NotADirectoryError):
            if storage.exists(path / SUPERSEDED) or storage.exists(path.with_suffix(schemas.ENDING)):
                with suppress(DamagedError):  # Whoever opens the store says so.
                    name = read_commit(path).attributes.get(storage.TRUE_NAME)
                if name is None:  # The oldest stores have only the file's name.
                    found[unquote(path.name.removesuffix(ENDING))] = path
                elif path == new_path(directory, name):
                    found[name] = path
    return found


def new_path(directory: Path, analysis: str) -> Path:
    return directory / f"{storage.file_name(analysis)}{ENDING}"


def set_aside(path: Path) -> None:
    """Renames a damaged file or store, so that a new one can take its place."""
    aside = path.rename(path.with_name(f"{path.name}.damaged-{secrets.token_hex(4)}"))
    storage.logger.warning("%s is kept as %s, and the recording goes on without it.", path, aside.name)
