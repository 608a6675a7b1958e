"""The list of a saved capture's files, with a checksum for each.

Zarr's own checksums cover each chunk's contents. They miss a damaged description and a chunk that is gone,
which reads as NaN, and their error names no file.
"""

import hashlib
from pathlib import Path

from xxhash import xxh3_64

from tailrace import storage
from tailrace.formats import versioned
from tailrace.formats.captures import FORMAT, LISTS


class _Checksums(versioned.Versioned, frozen=True):
    files: dict[str, str]


def write(store: Path) -> None:
    paths = sorted(path for path in store.rglob("*") if path.is_file())
    listed = _Checksums(FORMAT, {str(path.relative_to(store)): _checksum(path) for path in paths})
    (store / LISTS[0]).write_bytes(versioned.with_checksum(versioned.encode(listed)))


def find_list(store: Path) -> Path | None:
    return next(filter(storage.exists, (store / path for path in LISTS)), None)


def verify(store: Path, list_path: Path) -> None:
    """Raises DamagedError for the first file that is damaged or missing."""
    listed = versioned.decode_checked(list_path.read_bytes(), _Checksums, FORMAT, list_path)
    for name, expected in listed.files.items():
        if not storage.exists(store / name):
            raise versioned.DamagedError(f"{store / name} is missing")
        if _checksum(store / name) != expected:
            raise versioned.DamagedError(f"{store / name} is damaged: its checksum does not match")


def _checksum(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, xxh3_64).hexdigest()
