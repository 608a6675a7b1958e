"""What an analyst's functions may take from outside: variables of the environment, files and packages.

A function says what it reads only as it runs, so this goes by the words in all the code and data that one
call can reach. It errs towards counting too much.
"""

import hashlib
import os
import re
import sys
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cache
from importlib.metadata import packages_distributions, version
from importlib.util import find_spec
from itertools import islice, product
from pathlib import Path

from tailrace.campaign.sources import SourceFile
from tailrace.graph.rules.libraries import files_of_small_package, is_library

HASHED_BYTES = 256 << 20
"""Of a file of twice this size or more, about this much counts, in evenly spread blocks."""
BLOCK_BYTES = 1 << 20
MOST_PATHS = 10_000
_READING = re.compile(
    "open|read|load|loadtxt|loadmat|fromfile|genfromtxt|memmap|imread|File|Dataset"
    "|read_(text|bytes|csv|table|parquet|hdf|json|excel|pickle)"
    "|(open|load)_(dataset|dataarray|mfdataset|zarr)"
)
"""The functions of Python and the usual libraries that are given a file's name, and read it."""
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
            named = (name for name in os.environ if name != "_" and _is_made_of(words, name))
            yield from (f"${name}={os.environ[name]}" for name in named)

    def _files(self) -> Iterator[str]:
        """Code that also writes files is passed over, or a log that it appends to would reset its state."""
        reads = any(map(_READING.fullmatch, self.names))
        writes = any(name.startswith(_WRITING) for name in self.names)
        if not reads or writes or (self.names & {"open", "File"} and self.constants & _WRITING_MODES):
            return
        words = sorted(map(os.path.expanduser, (w for w in self.strings | self.constants if "\0" not in w)))
        joined = (f"{folder}/{name}" for folder, name in product(filter(os.path.isdir, words), words))
        for path in filter(os.path.isfile, [*words, *islice(joined, MOST_PATHS)]):
            # Code counts by its own rules, and `__file__` names the recipe itself.
            is_data = not (path.endswith(".py") or Path(path).resolve().is_relative_to("/proc"))
            if is_data and os.access(path, os.R_OK):
                yield _content(path)


def _is_made_of(words: set[str], name: str) -> bool:
    """Whether the name is one of the words, or several in a row, as an f-string would join them."""
    ends = {0}
    for end in range(1, len(name) + 1):
        if any(name[start:end] in words for start in ends):
            ends.add(end)
    return len(name) in ends


def _content(path: str) -> str:
    size_bytes = os.path.getsize(path)
    content, stride = (
        hashlib.sha256(str(size_bytes).encode()),
        max(1, size_bytes // HASHED_BYTES) * BLOCK_BYTES,
    )
    with open(path, "rb") as file:
        for start in range(0, size_bytes, stride):
            content.update(os.pread(file.fileno(), BLOCK_BYTES, start))
    return content.hexdigest()


def _package(name: str) -> tuple[str, str, str] | None:
    spec = None
    with suppress(ImportError, ValueError):  # A function may import it only when it runs.
        spec = find_spec(name)
    if not (spec and spec.has_location and spec.origin and is_library(spec.origin)):
        return None
    if (files := files_of_small_package(spec.origin)) is None:  # Its text changes only with its version.
        return None
    texts = repr([SourceFile(str(each)).digest() for each in files])
    versions = sorted(map(version, _distributions().get(name, ())))
    return name, " ".join(versions), hashlib.sha256(texts.encode()).hexdigest()[:32]


_distributions = cache(packages_distributions)
