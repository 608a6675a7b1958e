"""Short digests of what a file, a listing or an environment variable holds now."""

import ast
import errno
import glob
import hashlib
import os
import posix
import re
import stat
from functools import lru_cache, partial
from typing import NamedTuple

import xxhash

from tailrace import storage
from tailrace.executor import own_modules
from tailrace.executor.reads import syntax
from tailrace.protocol.restarts.reads import MOST_COMPARED, VARIABLE_NAMES, WHOLE, Subject

HASHED_BYTES = 256 << 20
"""The sample of a file of twice this size or more has about this much, in evenly spread blocks."""
BLOCK_BYTES = 1 << 20
DIGITS = 12
FROM_START = "/./"
"""In an absolute path, this follows the folder in which the process started."""
IN_TEMPORARY = "$TMPDIR/"
"""So begins a path in the temporary folder, which is often a new one in each batch job."""
STAT_ATTRIBUTES = {"size": "st_size", "mtime": "st_mtime_ns", "ctime": "st_ctime_ns"}
"""The kinds of subject that are one field of a `stat`."""
_HDF5_HEADER = re.compile(rb"\x89HDF\r\n\x1a\n.{40}", re.DOTALL)
"""This is left out of a file's contents, since HDF5 sets a flag in it while the file is open for updating."""


class BatchFolders(NamedTuple):
    """The folders that each batch job may have in another place."""

    start: str
    temporary: str
    """Empty if `TMPDIR` is not set."""


def batch_folders() -> BatchFolders:
    """It asks `posix.environ`, which is not observed, so that the variable does not become an input."""
    return BatchFolders(os.getcwd(), os.fsdecode(posix.environ.get(b"TMPDIR", b"")).rstrip("/"))


class Fingerprints:
    def __init__(self) -> None:
        self._variables = dict(os.environ, PWD=os.getcwd())
        """As they were before the analyst's code could set any."""

    def of(self, subject: Subject, *, is_sampled: bool = False) -> str:
        """Raises OSError only while a disk fails. With `is_sampled`, only parts of a large file count."""
        if subject == VARIABLE_NAMES:
            return _digest(sorted(self._variables))
        if subject.kind == "variable":
            return _digest(self._variables.get(subject.name))
        if subject.kind in ("listing", "entries"):
            return _digest(_listed(subject.name, with_hidden=subject.kind == "entries"))
        if subject.kind == "files":
            folder, pattern = os.path.split(subject.name)
            names = sorted(
                glob.glob(pattern, root_dir=locate(f"{folder or os.curdir}/."), include_hidden=True)
            )
            return _digest([(name, self.of(Subject("file", os.path.join(folder, name)))) for name in names])
        try:
            if subject.kind == "link":
                return _digest(os.readlink(locate(subject.name)))
            if subject.kind == "module":
                return _code(own_modules.source_of(locate(subject.name)))
            status = os.stat(path := locate(subject.name))
            if subject.kind in STAT_ATTRIBUTES:
                return _digest(getattr(status, STAT_ATTRIBUTES[subject.kind]))
            if subject.kind == "presence" or not stat.S_ISREG(status.st_mode):
                return "present"
            stamp = status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns
            sample = _contents(path, status.st_size, stamp)
            if is_sampled or status.st_size < 2 * HASHED_BYTES:
                return sample
            return sample + WHOLE + _all_contents(path, stamp)
        except OSError as error:
            if storage.is_passing_fault(error):
                raise
            if subject.kind == "presence" and os.path.islink(locate(subject.name)):
                return "dangling"
            return errno.errorcode[error.errno or errno.EINVAL]


def locate(path: str) -> str:
    """Many libraries make a relative path absolute, so a namesake in the present folder comes first."""
    if path.startswith(IN_TEMPORARY):
        return os.path.join(batch_folders().temporary, path.removeprefix(IN_TEMPORARY))
    relative = path.partition(FROM_START)[2]
    return relative if os.path.exists(relative) else path


def _listed(pattern: str, with_hidden: bool) -> list[str]:
    matching = partial(glob.glob, recursive=True, include_hidden=with_hidden)
    if pattern.startswith(IN_TEMPORARY):
        inside = pattern.removeprefix(IN_TEMPORARY)
        return sorted(matching(inside, root_dir=batch_folders().temporary))
    start, _, relative = pattern.rpartition(FROM_START)
    for folder in (os.curdir, *glob.glob(start)):
        if names := matching(relative, root_dir=folder):
            return sorted(names)
    return []


def _code(source: bytes) -> str:
    try:
        return syntax.digest(ast.parse(own_modules.decoded(source)))[:DIGITS]
    except (SyntaxError, ValueError):
        return _digest(source)


def _digest(value: object) -> str:
    return hashlib.sha256(repr(value).encode()).hexdigest()[:DIGITS]


@lru_cache(2 * MOST_COMPARED)
def _contents(path: str, size_bytes: int, stamp: object) -> str:
    """`stamp` changes whenever the file does, so that a file which each step opens is hashed once."""
    contents = hashlib.sha256(str(size_bytes).encode())
    with open(path, "rb") as file:
        for start in range(0, size_bytes, max(1, size_bytes // HASHED_BYTES) * BLOCK_BYTES):
            block = os.pread(file.fileno(), BLOCK_BYTES, start)
            contents.update(block if start else _HDF5_HEADER.sub(b"", block, count=1))
    return contents.hexdigest()[:DIGITS]


@lru_cache(MOST_COMPARED)
def _all_contents(path: str, stamp: object) -> str:
    with open(path, "rb") as file:
        contents = xxhash.xxh3_64(_HDF5_HEADER.sub(b"", file.read(BLOCK_BYTES), count=1))
        while block := file.read(BLOCK_BYTES):
            contents.update(block)
    return contents.hexdigest()
