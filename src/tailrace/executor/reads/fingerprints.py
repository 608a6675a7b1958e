"""Short digests of what a file, a listing or an environment variable holds now."""

import errno
import glob
import hashlib
import os
import stat
from functools import lru_cache

from tailrace import storage
from tailrace.protocol.restarts.reads import MOST_COMPARED, Subject

HASHED_BYTES = 256 << 20
"""Of a file of twice this size or more, about this much counts, in evenly spread blocks."""
BLOCK_BYTES = 1 << 20
DIGITS = 12
FROM_START = "/./"
"""In an absolute path, this follows the folder in which the process started."""


class Fingerprints:
    def __init__(self) -> None:
        self._variables = dict(os.environ)
        """As they were before the analyst's code could set any."""

    def of(self, subject: Subject) -> str:
        """It raises OSError only while a disk fails."""
        if subject.kind == "variable":
            return _digest(self._variables.get(subject.name))
        if subject.kind == "listing":
            return _digest(_listed(subject.name))
        try:
            status = os.stat(path := locate(subject.name))
            if subject.kind == "presence" or not stat.S_ISREG(status.st_mode):
                return "present"
            return _contents(path, status.st_size, (status.st_ino, status.st_mtime_ns, status.st_ctime_ns))
        except OSError as error:
            if storage.is_passing_fault(error):
                raise
            return errno.errorcode[error.errno or errno.EINVAL]


def locate(path: str) -> str:
    """Many libraries make a relative path absolute, so a namesake in the present folder comes first."""
    relative = path.partition(FROM_START)[2]
    return relative if os.path.exists(relative) else path


def _listed(pattern: str) -> list[str]:
    start, _, relative = pattern.rpartition(FROM_START)
    for folder in (os.curdir, *glob.glob(start)):
        if names := glob.glob(relative, root_dir=folder, recursive=True):
            return sorted(names)
    return []


def _digest(value: object) -> str:
    return hashlib.sha256(repr(value).encode()).hexdigest()[:DIGITS]


@lru_cache(2 * MOST_COMPARED)
def _contents(path: str, size_bytes: int, stamp: object) -> str:
    """`stamp` changes whenever the file does, so that a file which each step opens is hashed once."""
    contents = hashlib.sha256(str(size_bytes).encode())
    with open(path, "rb") as file:
        for start in range(0, size_bytes, max(1, size_bytes // HASHED_BYTES) * BLOCK_BYTES):
            contents.update(os.pread(file.fileno(), BLOCK_BYTES, start))
    return contents.hexdigest()[:DIGITS]
