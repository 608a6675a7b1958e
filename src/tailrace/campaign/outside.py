"""What an analyst's functions may take from outside: variables of the environment, files and packages.

A function says what it reads only as it runs, so this goes by the words in all the code and data that one
call can reach. It errs towards counting too much.
"""

import hashlib
import os
import sys
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import cache
from importlib.metadata import packages_distributions, version
from itertools import islice, product
from pathlib import Path

from tailrace.campaign.sources import SourceFile, is_library

HASHED_BYTES = 256 << 20
"""A larger file counts by its size and its date."""
MOST_PATHS = 10_000
MOST_FILES = 100
"""A package with more is taken for a library, whose text changes only with its version."""
_READING = ("open", "read", "load", "fromfile", "genfromtxt", "memmap", "File", "Dataset")
_WRITING = ("write", "save", "dump", "tofile", "to_csv", "to_netcdf", "to_zarr", "to_hdf", "FileHandler")
_WRITING_MODES = {"a", "ab", "at", "a+", "w", "wb", "wt", "w+", "r+", "rb+", "r+b"}


@dataclass
class Words:
    """What the digests of one call have met."""

    strings: set[str] = field(default_factory=set)
    constants: set[str] = field(default_factory=set)
    """The strings that are written in the analyst's functions."""
    names: set[str] = field(default_factory=set)
    """The variables and attributes that those functions use."""
    modules: set[str] = field(default_factory=set)
    """The modules of all functions and classes, and those that are used as such."""

    def inputs(self) -> frozenset[str]:
        """A line for each variable of the environment, and for each file, that may be read."""
        return frozenset([*self._variables(), *self._files()])

    def packages(self) -> frozenset[tuple[str, str, str]]:
        """The name, the version and a digest of the text of each small installed package."""
        tops = {name.partition(".")[0] for name in self.modules} - {"tailrace"} - sys.stdlib_module_names
        return frozenset(filter(None, map(_package, tops)))

    def _variables(self) -> Iterator[str]:
        if self.names & {"environ", "getenv"}:
            words = self.strings | self.constants
            words |= {word.upper() for word in words if "upper" in self.names}
            yield from (f"${name}={value}" for name, value in os.environ.items() if _is_made_of(words, name))

    def _files(self) -> Iterator[str]:
        """Code that also writes files is passed over, or a log that it appends to would reset its state."""
        reads, writes = (any(name.startswith(each) for name in self.names) for each in (_READING, _WRITING))
        if not reads or writes or (self.names & {"open", "File"} and self.constants & _WRITING_MODES):
            return
        words = sorted(map(os.path.expanduser, (w for w in self.strings | self.constants if "\0" not in w)))
        joined = (f"{folder}/{name}" for folder, name in product(filter(os.path.isdir, words), words))
        for path in filter(os.path.isfile, [*words, *islice(joined, MOST_PATHS)]):
            if os.access(path, os.R_OK) and not Path(path).resolve().is_relative_to("/proc"):
                yield _content(path)


def _is_made_of(words: set[str], name: str) -> bool:
    """Whether the name is one of the words, or several in a row, as an f-string would join them."""
    ends = {0}
    for end in range(1, len(name) + 1):
        if any(name[start:end] in words for start in ends):
            ends.add(end)
    return len(name) in ends


def _content(path: str) -> str:
    if (status := os.stat(path)).st_size > HASHED_BYTES:
        return f"{status.st_size} bytes of {status.st_mtime_ns}"
    with open(path, "rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def _package(name: str) -> tuple[str, str, str] | None:
    module = sys.modules.get(name)
    file = getattr(module, "__file__", None)
    if not (file and is_library(file)):
        return None
    found = (
        Path(file).parent.rglob("*.py")
        if hasattr(module, "__path__")
        else Path(file).parent.glob(f"{name}.py")
    )
    if len(files := sorted(islice(found, MOST_FILES + 1))) > MOST_FILES:
        return None
    texts = repr([SourceFile(str(each)).digest() for each in files])
    versions = sorted(map(version, _distributions().get(name, ())))
    return name, " ".join(versions), hashlib.sha256(texts.encode()).hexdigest()[:32]


_distributions = cache(packages_distributions)
