"""Tells the analyst's own modules, which are copied, from those that each worker imports by name."""

import os
import sys
import sysconfig
from collections.abc import Iterator, Mapping
from functools import cache
from importlib.machinery import EXTENSION_SUFFIXES
from importlib.metadata import distributions
from itertools import islice
from pathlib import Path
from types import ModuleType
from typing import Any

import cloudpickle

import tailrace
from tailrace.executor.namespaces import COPIES

MOST_FILES = 100
"""An installed package with more is taken for a library. One with fewer may be the analyst's own work."""
_BUILT_IN = Path(sysconfig.get_path("stdlib")).resolve(), Path(tailrace.__file__).resolve().parent

IMPORTED_ON_WORKERS: set[str] = set()
"""The names of the modules that were given to `import_on_workers`."""


def import_on_workers(module: ModuleType) -> None:
    """Has each worker import this module or package of yours, as it does a library, so that it is not copied.

    That suits a module that holds what cannot be copied, such as a C library or an open file. The workers
    do not see what you have changed in it. Call this before you use the module in an analysis.
    """
    if not isinstance(module, ModuleType):
        raise TypeError(f"import_on_workers takes a module, not a {type(module).__name__}")
    if module in COPIES:
        raise ValueError(
            f"{module.__name__} has been copied with the recipe already: "
            "call import_on_workers at the top of the file, outside any function"
        )
    if module.__name__ == "__main__" or module.__spec__ is None:
        raise ValueError(f"the workers cannot import {module.__name__}: move that code into a module's file")
    IMPORTED_ON_WORKERS.add(module.__name__)


def is_own(module: object) -> bool:
    """Whether it is a module whose variables, functions and classes travel as copies."""
    if not isinstance(module, ModuleType):
        return False
    name = module.__name__
    if module in COPIES or name == "__main__":
        return True
    if is_compiled(module) or marks_of(name):
        return False
    if not cloudpickle.list_registry_pickle_by_value().isdisjoint(with_parents(name)):
        return True
    if files := _files_of(vars(module)):
        return not any(map(is_library, files))
    return sys.modules.get(name) is not module  # Without a file or a name, nothing could import it.


def is_compiled(module: object) -> bool:
    file = vars(module).get("__file__") if issubclass(type(module), ModuleType) else None
    return str(file).endswith(tuple(EXTENSION_SUFFIXES))


def marks_of(name: str) -> list[str]:
    """Which of a module and the packages that it lies in were given to `import_on_workers`."""
    return [outer for outer in with_parents(name) if outer in IMPORTED_ON_WORKERS]


def with_parents(name: str) -> Iterator[str]:
    """A module's name, and those of the packages that it lies in."""
    while name:
        yield name
        name = name.rpartition(".")[0]


def import_folder(variables: Mapping[str, Any]) -> str | None:
    """The entry of `sys.path` that leads to the module with these variables, unless it is installed."""
    files = _files_of(variables)
    if not files or is_library(files[0]):
        return None
    levels = variables["__name__"].count(".") + ("__path__" in variables) + 1
    return os.path.abspath(os.path.join(files[0], *[os.pardir] * levels))


def _files_of(variables: Mapping[str, Any]) -> list[str]:
    """A module's file. For plain folders that serve as a package, the files that they might have had."""
    if file := variables.get("__file__"):
        return [str(file)]
    return [os.path.join(folder, "__init__.py") for folder in variables.get("__path__", ())]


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
    records = (distribution.read_text("RECORD") or "" for distribution in distributions(path=[str(folder)]))
    return {line.partition(",")[0].partition("/")[0] for record in records for line in record.splitlines()}


def files_of_small_package(origin: str) -> list[Path] | None:
    """The Python files of the package or the lone module that starts in this file. None for a library."""
    path = Path(origin)
    name = path.name.partition(".")[0]
    found = path.parent.rglob("*.py") if name == "__init__" else path.parent.glob(f"{name}.py")
    files = sorted(islice(found, MOST_FILES + 1))
    return files if len(files) <= MOST_FILES else None
