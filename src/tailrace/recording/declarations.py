"""`arrays.json`: what the ranks declared in the latest run that was recorded. `tailrace plan` reads it."""

from pathlib import Path

import msgspec

from tailrace import storage
from tailrace.formats import versioned
from tailrace.formats.recordings import ARRAYS_FORMAT
from tailrace.protocol.arrays.declaration import Layout
from tailrace.protocol.arrays.decomposition import SharedTables
from tailrace.protocol.wire.documents import PUT_TIMEOUT_S, Run

FILE_NAME = "arrays.json"


class Declared(versioned.Versioned, frozen=True):
    arrays: dict[str, Layout] = {}
    buffer_bytes: list[int | None] = []
    """By rank."""
    put_timeout_s: float = PUT_TIMEOUT_S


def read(directory: Path) -> Declared:
    """A directory without the file has no arrays."""
    if not storage.exists(path := directory / FILE_NAME):
        return Declared(ARRAYS_FORMAT)
    return versioned.decode_checked(path.read_bytes(), Declared, ARRAYS_FORMAT, path)


def write(lock: storage.WriterLock, run: Run) -> None:
    declared = Declared(ARRAYS_FORMAT, run.layouts, run.buffer_bytes, run.put_timeout_s)
    lock.replace_file(
        lock.directory / FILE_NAME,
        versioned.with_checksum(msgspec.json.encode(declared, enc_hook=SharedTables().encode)),
    )
    lock.sync()
