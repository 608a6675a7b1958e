"""Tells an analyst's own files from those of Python and of installed packages."""

import sysconfig
from functools import cache
from importlib.metadata import distributions
from itertools import islice
from pathlib import Path

import tailrace

MOST_FILES = 100
"""An installed package with more is taken for a library. One with fewer may be the analyst's own work."""
_BUILT_IN = Path(sysconfig.get_path("stdlib")).resolve(), Path(tailrace.__file__).resolve().parent


@cache
def is_library(file: str) -> bool:
    """Whether a file belongs to Python, to Tailrace or to an installed package, wherever that lies."""
    if file.startswith("<"):
        return file.startswith("<frozen ")
    path = Path(file).resolve()
    return (
        any(map(path.is_relative_to, _BUILT_IN))
        or not {"site-packages", "dist-packages"}.isdisjoint(path.parts)
        or any(path.relative_to(folder).parts[0] in _installed_in(folder) for folder in path.parents)
    )


@cache
def _installed_in(folder: Path) -> set[str]:
    """The files and folders that a package manager has put here, as `pip install --target` does."""
    records = (each.read_text("RECORD") or "" for each in distributions(path=[str(folder)]))
    return {line.partition(",")[0].partition("/")[0] for record in records for line in record.splitlines()}


def files_of_small_package(origin: str) -> list[Path] | None:
    """The Python files of the package or the lone module that starts in this file. None for a library."""
    path = Path(origin)
    name = path.name.partition(".")[0]
    found = path.parent.rglob("*.py") if name == "__init__" else path.parent.glob(f"{name}.py")
    files = sorted(islice(found, MOST_FILES + 1))
    return files if len(files) <= MOST_FILES else None
