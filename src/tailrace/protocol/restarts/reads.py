"""What the code behind a state has been seen to read: a fingerprint of each file, listing and variable.

Executors gather these, and the coordinator keeps them with the state. At a restart, the state starts afresh
if one of them has changed. What changes during a run is data, like the simulation's arrays, and is no longer
compared.
"""

import json
import zlib
from collections import Counter
from collections.abc import Mapping
from functools import lru_cache
from typing import Literal, NamedTuple, TypeAlias

DATA = "data"
"""In place of a fingerprint: it has changed during a run."""
OUTPUT = "output"
"""In place of a fingerprint: the analysis itself has written it during a run."""
MOST_FILES = 1000
"""A process notes this many files one by one. Each further one counts with the like files of its folder."""
MOST_COMPARED = 1200
MOST_UNCOMPARED = 16
"""The reads travel with each step's watermark, so their number is limited."""
WHOLE = "+"
"""In a large file's fingerprint, this stands between the digests of a sample and of all its contents."""

Kind: TypeAlias = Literal[
    "file",
    "files",
    "module",
    "link",
    "presence",
    "size",
    "mtime",
    "ctime",
    "listing",
    "entries",
    "variable",
    "writable",
]
"""A listing leaves out the names with a leading dot, as a shell does, and entries do not.

A writable is the contents of a file that an import has opened for writing too. No state holds one.
"""
_WORDS = {
    "file": "the file",
    "writable": "the file",
    "files": "one of the files",
    "module": "the module",
    "link": "the symbolic link",
    "presence": "the presence of",
    "size": "the size of",
    "mtime": "the date of",
    "ctime": "the date (ctime) of",
    "listing": "the listing of",
    "entries": "the listing of",
    "variable": "the environment variable",
}


class Subject(NamedTuple):
    """Something that can be read."""

    kind: Kind
    name: str
    """A path, a pattern for `glob`, or the name of a variable."""

    def __str__(self) -> str:
        if self == VARIABLE_NAMES:
            return "the list of environment variables"
        return f"{_WORDS[self.kind]} {self.name.replace('/./', '/')!r}"


Reads: TypeAlias = Mapping[Subject, str]
VARIABLE_NAMES = Subject("variable", "=")
"""It stands for the names of all variables. None can have this name."""
OVERFLOW = Subject("files", "")
"""It stands for the reads that have found no room."""


def pack(reads: Reads) -> bytes:
    return zlib.compress(json.dumps(sorted(reads.items())).encode()) if reads else b""


def unpack(packed: bytes) -> dict[Subject, str]:
    entries = json.loads(zlib.decompress(packed)) if packed else []
    return {Subject(*subject): fingerprint for subject, fingerprint in entries}


def is_compared(fingerprint: str) -> bool:
    return fingerprint not in (DATA, OUTPUT)


def agrees(before: str, now: str) -> bool:
    """Whether two fingerprints show no change. Format 4 has only the sample of a large file."""
    return before in (now, now.rpartition(WHOLE)[0])


def has_overflowed(packed: bytes) -> bool:
    return OVERFLOW in unpack(packed)


@lru_cache(64)
def merged(earlier: bytes, later: bytes) -> bytes:
    """Joins two packed sets of reads. A subject on which they disagree has changed, and so is data."""
    reads = unpack(earlier)
    room = Counter({True: MOST_COMPARED, False: MOST_UNCOMPARED})
    room.subtract(map(is_compared, reads.values()))
    for subject, now in unpack(later).items():
        before = reads.get(subject)
        if before is None and room[is_compared(now)] > 0:
            reads[subject] = now
            room[is_compared(now)] -= 1
        elif before is None and (is_compared(now) or subject == OVERFLOW):
            reads[OVERFLOW] = OUTPUT
        elif before and is_compared(before) and not agrees(now, before):
            reads[subject] = now if now == OUTPUT or agrees(before, now) else DATA
    return pack(reads)


def first_changed(reads: bytes, present: bytes) -> Subject | None:
    """One of the reads that would now give something else. `present` need have only those."""
    before = unpack(reads)
    for subject, now in unpack(present).items():
        if is_compared(old := before.get(subject, now)) and not agrees(old, now):
            return subject
    return None


def remark(before: bytes, after: bytes) -> str:
    """What a result has to say if its step has taken the state's reads from `before` to `after`."""
    if before == after:
        return ""
    old, new = unpack(before), unpack(after)
    if data := [str(subject) for subject in new if new[subject] == DATA != old.get(subject)]:
        return (
            f"reads {' and '.join(data[:3])}{' and more' * (len(data) > 3)}, which changed during the run. "
            "That counts as data from now on, so no change of it starts the state afresh"
        )
    if OVERFLOW in new.keys() - old.keys():
        return "has read more files than can be compared, so after a restart its state goes on only by adopt"
    return ""
