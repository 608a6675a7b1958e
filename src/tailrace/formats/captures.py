"""What differs between the formats of a saved capture."""

from collections.abc import Mapping
from pathlib import Path
from typing import Any

FORMAT = 5
ATTRIBUTES = {"tailrace_capture_format": FORMAT}
"""The attributes by which a capture's store tells its format."""
LISTS = Path("step", "checksums.json"), Path("value", "checksums.json")
"""Where a store lists the checksums of its files: today, and in format 4.

The list lies in an array's folder, because Zarr warns of a strange file in a group's.
"""


def list_of(attributes: Mapping[Any, Any]) -> Path | None:
    """The list that a store with these attributes must have. Format 1 has none."""
    number = attributes.get("tailrace_capture_format")
    return None if number == 1 else LISTS[number == 4]
