"""Paths as text, whatever bytes their names have."""

import os
from pathlib import Path
from urllib.parse import unquote_to_bytes


def text_of(path: Path) -> str:
    """A path as messages and JSON carry it. They hold only UTF-8, so one with other bytes goes as a URI."""
    try:
        return str(path).encode().decode()
    except UnicodeEncodeError:
        return path.absolute().as_uri()


def path_of(text: str) -> Path:
    """The inverse of `text_of`."""
    is_uri = text.startswith("file://")
    return Path(os.fsdecode(unquote_to_bytes(text.removeprefix("file://"))) if is_uri else text)
