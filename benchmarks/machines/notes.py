"""What the drivers record beside the checker's logs: one JSON object a line, each with its time."""

import json
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any


def write(path: Path, **fields: Any) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("a") as file:
        file.write(json.dumps({"at": time.time(), **fields}) + "\n")


def read(directories: Iterable[Path], pattern: str) -> list[list[dict[str, Any]]]:
    """By file. Leaves out a last line that was still being written."""
    paths = sorted(path for directory in directories for path in directory.rglob(pattern))
    return [[json.loads(line) for line in path.read_text().split("\n")[:-1]] for path in paths]
