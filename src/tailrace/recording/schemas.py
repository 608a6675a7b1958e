"""The file beside each store that says how to read its values: their labels, and where a slice came from."""

from pathlib import Path

from msgspec import Struct

from tailrace import storage
from tailrace.formats import versioned
from tailrace.formats.recordings import FORMAT
from tailrace.protocol.state.schemas import ResultSchema

ENDING = ".schemas.json"


class SchemaChange(Struct, frozen=True):
    first_row: int
    """The schema holds from this row of the store on, until the next change."""
    schema: ResultSchema


class _Contents(versioned.Versioned, frozen=True):
    changes: list[SchemaChange]


def read(store: Path) -> list[SchemaChange]:
    """The changes, oldest first. Format 1 has none."""
    path = store.with_suffix(ENDING)
    if not storage.exists(path):
        return []
    return versioned.decode_checked(path.read_bytes(), _Contents, FORMAT, path).changes


def note(lock: storage.WriterLock, store: Path, next_row: int, schema: ResultSchema) -> None:
    """Says that the rows which are about to be appended have this schema."""
    changes = read(store)
    if not changes or changes[-1].schema != schema:
        contents = _Contents(FORMAT, [*changes, SchemaChange(next_row, schema)])
        lock.replace_file(store.with_suffix(ENDING), versioned.with_checksum(versioned.encode(contents)))
