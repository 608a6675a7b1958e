"""What differs between the formats of a recording."""

from collections.abc import Mapping
from typing import Any
from urllib.parse import unquote

from tailrace import storage

FORMAT = 5
ARRAYS_FORMAT = 4
"""The format of `arrays.json`. Earlier recordings have no such file."""
_NUMBER = "tailrace_format"
OLDER_ROWS = "tailrace_older_rows"
"""The attribute of a store that began before format 3. It counts those rows, which BLANK_ROWS omits."""
UNCHECKED_ROWS = "tailrace_unchecked_rows"
"""The attribute of a store that began before format 4. It counts those rows, which have no checksums."""
ADDED_LABELS = ("since", "definition")
"""The labels of a row that format 1 lacks."""


def has_checksums(attributes: Mapping[Any, Any]) -> bool:
    """Whether a store with these attributes must have a checksum of its description."""
    return bool(attributes.get(_NUMBER, 1) >= 4)


def older_rows(attributes: Mapping[Any, Any], rows: int) -> int:
    """How many of a store's rows were recorded before format 3, given the store's attributes."""
    return int(attributes.get(OLDER_ROWS, 0) if attributes.get(_NUMBER, 1) >= 3 else rows)


def unchecked_rows(attributes: Mapping[Any, Any], rows: int) -> int:
    """How many of a store's rows were recorded before format 4, given the store's attributes."""
    return int(attributes.get(UNCHECKED_ROWS, 0) if has_checksums(attributes) else rows)


def upgraded(attributes: Mapping[str, Any], rows: int) -> dict[str, Any]:
    """The attributes with which a store of so many rows goes on in today's format."""
    counts = {OLDER_ROWS: older_rows(attributes, rows), UNCHECKED_ROWS: unchecked_rows(attributes, rows)}
    return {**attributes, **{name: count for name, count in counts.items() if count}, _NUMBER: FORMAT}


def name_of_array(key: str, metadata: Mapping[str, Any]) -> str:
    """Format 1 has no attribute for an array's name. It escapes a variable's, but not an axis'."""
    name = key if metadata["dimension_names"] == [key] else unquote(key)
    return str(
        metadata["attributes"].get(storage.TRUE_NAME, f"value.{name}" if name in ADDED_LABELS else name)
    )
