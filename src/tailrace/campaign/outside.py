"""What an analyst's functions may take from outside: variables of the environment, files and packages.

A function says what it reads only as it runs, so this goes by the words in all the code and data that one
call can reach. It errs towards counting too much.
"""

import dis
import hashlib
import os
import re
import sys
from collections.abc import Iterable, Iterator, Mapping, Set
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cache
from glob import escape, iglob
from importlib.metadata import packages_distributions, version
from importlib.util import find_spec
from itertools import chain, islice, product, takewhile
from pathlib import Path, PurePath
from types import CodeType, FunctionType
from typing import Any

from tailrace.campaign.sources import SourceFile
from tailrace.executor.copies.ownership import files_of_small_package, is_library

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
_OPENING = {"open", "File", "Dataset", "memmap"}
_WRITING_MODE = re.compile(r"[aw][bt]?\+?[bt]?|r[bt]?\+[bt]?")
_ENDING = re.compile(r"\.[A-Za-z]\w*")
_FILLERS = "EXTENDED_ARG", "NOP", "NOT_TAKEN", "TO_BOOL", "PRECALL"
_CALLS = "CALL", "CALL_KW"
_VARIABLES = "LOAD_GLOBAL", "LOAD_DEREF"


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

    read_from: set[str] = field(default_factory=set)
    """The strings that those functions hand straight to a call that reads a file."""
    otherwise_used: set[str] = field(default_factory=set)
    """The strings that they use in any other place."""
    printed: set[str] = field(default_factory=set)
    """The constants that they hand straight to `print`."""
    unprinted: set[str] = field(default_factory=set)
    """The constants that stand in any other place."""
    passed_over: set[str] = field(default_factory=set)
    """The endings by which they leave files out of a loop."""
    wanted: set[str] = field(default_factory=set)
    """The endings that they use in any other way."""

    def note_uses(self, codes: Iterable[CodeType], variables: Mapping[str, Any]) -> None:
        for code in codes:
            instructions = list(dis.get_instructions(code))
            reads = any(map(_READING.fullmatch, code.co_names))
            calls = (_within(each, instructions) for each in instructions if reads and each.opname in _CALLS)
            readers = {each.offset for call in calls if _only_reads(call, variables) for each in call}
            printed = _printed(instructions) if "print" in code.co_names and "print" not in variables else ()
            for place, each in enumerate(instructions):
                if each.opcode in dis.hasconst:
                    (self.printed if each.offset in printed else self.unprinted).update(
                        strings_in([each.argval])
                    )
                value = _loaded(each, variables)
                if isinstance(value, str | PurePath):
                    (self.read_from if each.offset in readers else self.otherwise_used).add(str(value))
                words = value if type(value) in (tuple, list, set, frozenset) else [value]
                if endings := [word for word in words if type(word) is str and _ENDING.fullmatch(word)]:
                    (self.passed_over if _passes_over(instructions, place) else self.wanted).update(endings)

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
        """A file that the code may write must not count, or a log or a cache would reset its state."""
        if not any(map(_READING.fullmatch, self.names)):
            return
        words = self.strings | (self.constants - (self.printed - self.unprinted))
        folders = self._folders(_as_paths(words))
        # NumPy adds these endings to the name of a file that it saves.
        written = {name + ending for name in self.otherwise_used for ending in ("", ".npy", ".npz")}
        names = _as_paths(self.read_from - written if _writes(self.names, self.constants) else words)
        joined = (f"{folder}/{name}" for folder, name in product(folders, names))
        found = chain(joined, self._matches(folders, names))
        for path in filter(os.path.isfile, [*names, *islice(found, MOST_PATHS)]):
            # Code counts by its own rules, and `__file__` names the recipe itself.
            is_data = not (path.endswith(".py") or Path(path).resolve().is_relative_to("/proc"))
            if is_data and os.access(path, os.R_OK):
                yield _content(path)

    def _folders(self, words: list[str]) -> list[str]:
        """Those that the words name, alone or two in a row, and that of `__file__` if the code asks."""
        found = [*filter(os.path.isdir, words)]
        if "__file__" in self.names and self.names & {"dirname", "parent", "parents", "with_name"}:
            found += [os.path.dirname(word) for word in words if word.endswith(".py")]
        inner = (f"{folder}/{name}" for folder, name in product(_proper(found), _proper(words)))
        return [*found, *filter(os.path.isdir, islice(inner, MOST_PATHS))]

    def _matches(self, folders: list[str], names: list[str]) -> Iterator[str]:
        """What `glob` finds. A pattern serves the innermost folders, or the current one if none is named."""
        if self.names & {"glob", "iglob", "rglob"}:
            named = [Path(each) for each in _proper(folders)]
            outer = {parent for each in named for parent in each.parents}
            depth = "**/" if "rglob" in self.names else ""
            for pattern in (name for name in names if "*" in name or "?" in name):
                is_whole = os.path.isdir(os.path.dirname(pattern)) and _proper([os.path.dirname(pattern)])
                places = [f"{escape(str(each))}/{depth}" for each in named if each not in outer]
                for place in [""] if is_whole or not places else places:
                    found = iglob(place + pattern, recursive=True)
                    yield from self._picked(found, names) if pattern.endswith("*") else found

    def _picked(self, found: Iterable[str], names: list[str]) -> Iterator[str]:
        """Code that takes any ending and names some picks by those, so the logs there do not count."""
        unwanted = self.passed_over - self.wanted
        endings = tuple(set(filter(_ENDING.fullmatch, names)) - unwanted)
        return (each for each in found if each.endswith(endings or "") and not each.endswith(tuple(unwanted)))


def _loaded(instruction: dis.Instruction, variables: Mapping[str, Any]) -> Any:
    """None unless it loads a constant or an outer variable."""
    if instruction.opname in _VARIABLES:
        return variables.get(instruction.argval)
    return instruction.argval if instruction.opname == "LOAD_CONST" else None


def strings_in(constants: Iterable[Any]) -> Iterator[str]:
    for each in constants:
        if isinstance(each, str):
            yield each
        elif isinstance(each, tuple | frozenset):
            yield from strings_in(each)


def _printed(instructions: list[dis.Instruction]) -> set[int]:
    """The offsets in each call of `print` that calls nothing else, and assigns nothing."""
    found = set()
    for call in (_within(each, instructions) for each in instructions if each.opname in _CALLS):
        first = next(each for each in call if each.opname != "PUSH_NULL")
        does_more = any(each.opname.startswith(("CALL", "STORE")) for each in call[:-1])
        if (first.opname, first.argval) == ("LOAD_GLOBAL", "print") and not does_more:
            found |= {each.offset for each in call}
    return found


def _passes_over(instructions: list[dis.Instruction], place: int) -> bool:
    """Whether what is loaded there is tested, and a match ends that turn of a loop."""

    def from_offset(offset: int) -> Iterator[dis.Instruction]:
        return (each for each in instructions if each.offset >= offset and each.opname not in _FILLERS)

    following = from_offset(instructions[place].offset + 1)
    if (test := next(following)).opname not in ("COMPARE_OP", "CONTAINS_OP", *_CALLS):
        return False
    is_true = not (test.argval == "!=" or (test.opname == "CONTAINS_OP" and test.arg))
    while (then := next(following)).opname == "UNARY_NOT":
        is_true = not is_true
    if not then.opname.endswith(("IF_TRUE", "IF_FALSE")):
        return False
    jumps = then.opname.endswith("IF_TRUE") == is_true
    return next(from_offset(then.argval) if jumps else following).opname in ("FOR_ITER", "JUMP_BACKWARD")


def _as_paths(words: Iterable[str]) -> list[str]:
    return sorted(os.path.expanduser(word) for word in words if "\0" not in word)


def _proper(words: Iterable[str]) -> list[str]:
    """Without the slashes and dots that an f-string puts between names."""
    return [word for word in words if word.strip("./")]


def _writes(names: Set[str], constants: Set[str]) -> bool:
    opens = names & {"open", "File"} and any(map(_WRITING_MODE.fullmatch, constants))
    return bool(opens) or any(name.startswith(_WRITING) for name in names)


def _within(call: dis.Instruction, instructions: list[dis.Instruction]) -> list[dis.Instruction]:
    """The instructions that make up a call, which is the last of them."""
    start, end = _span(call)
    before = takewhile(lambda each: each.offset <= call.offset, instructions)
    return [each for each in before if start <= _span(each)[0] <= _span(each)[1] <= end]


def _span(instruction: dis.Instruction) -> tuple[tuple[int, int], tuple[int, int]]:
    line, end_line, column, end_column = (each or 0 for each in instruction.positions or (0,) * 4)
    return (line, column), (end_line, end_column)


def _only_reads(call: list[dis.Instruction], variables: Mapping[str, Any]) -> bool:
    """`open` and its like can also write, so they count only without a mode, or with one that reads."""
    words = {each.argval for each in call if isinstance(each.argval, str)}
    functions = [each for each in map(variables.get, words) if isinstance(each, FunctionType)]
    if not all(is_library(each.__code__.co_filename) for each in functions):  # It may make the file first.
        return False
    is_plain = call[-1].arg == 1 or not words.isdisjoint({"r", "rb", "rt"})
    reads = any(_READING.fullmatch(word) and (is_plain or word not in _OPENING) for word in words)
    return reads and not (_writes(words, words) or any(map(_WRITING_MODE.fullmatch, words)))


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
