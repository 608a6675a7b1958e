"""`arrays.json`: what the ranks declared in the latest run that was recorded. `tailrace plan` reads it."""

from pathlib import Path

import msgspec

from tailrace import storage
from tailrace.protocol.arrays.declaration import Layout
from tailrace.protocol.arrays.decomposition import SharedTables
from tailrace.protocol.state import formats
from tailrace.protocol.wire.documents import PUT_TIMEOUT_S, Run

FORMAT = 4
"""Earlier formats have no such file."""
FILE_NAME = "arrays.json"


class Declared(formats.Versioned, frozen=True):
    arrays: dict[str, Layout] = {}
    buffer_bytes: list[int | None] = []
    """By rank."""
    put_timeout_s: float = PUT_TIMEOUT_S


def read(directory: Path) -> Declared:
    """A directory without the file has no arrays."""
    if not storage.exists(path := directory / FILE_NAME):
        return Declared(FORMAT)
    return formats.decode_checked(path.read_bytes(), Declared, FORMAT, path)


def write(lock: storage.WriterLock, run: Run) -> None:
    declared = Declared(FORMAT, run.layouts, run.buffer_bytes, run.put_timeout_s)
    lock.replace_file(
        lock.directory / FILE_NAME,
        formats.with_checksum(msgspec.json.encode(declared, enc_hook=SharedTables().encode)),
    )
    lock.sync()
