"""The list of a saved capture's files, with a checksum for each.

Zarr's own checksums cover each chunk's contents. They miss a damaged description and a chunk that is gone,
which reads as NaN, and their error names no file.
"""

import hashlib
from pathlib import Path

from xxhash import xxh3_64

from tailrace import storage
from tailrace.protocol.state import formats

LIST = Path("step", "checksums.json")
"""It lies in an array's folder, because Zarr warns of a strange file in a group's."""
LIST_OF_FORMAT_4 = Path("value", "checksums.json")


class _Checksums(formats.Versioned, frozen=True):
    files: dict[str, str]


def write(store: Path, format_number: int) -> None:
    paths = sorted(path for path in store.rglob("*") if path.is_file())
    listed = _Checksums(format_number, {str(path.relative_to(store)): _checksum(path) for path in paths})
    (store / LIST).write_bytes(formats.with_checksum(formats.encode(listed)))


def find_list(store: Path) -> Path | None:
    return next(filter(storage.exists, (store / LIST, store / LIST_OF_FORMAT_4)), None)


def verify(store: Path, list_path: Path, known_format: int) -> None:
    """Raises DamagedError for the first file that is damaged or missing."""
    listed = formats.decode_checked(list_path.read_bytes(), _Checksums, known_format, list_path)
    for name, expected in listed.files.items():
        if not storage.exists(store / name):
            raise formats.DamagedError(f"{store / name} is missing")
        if _checksum(store / name) != expected:
            raise formats.DamagedError(f"{store / name} is damaged: its checksum does not match")


def _checksum(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, xxh3_64).hexdigest()
