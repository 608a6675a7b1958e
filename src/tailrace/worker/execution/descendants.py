"""The processes that an analysis has started, found without reading the whole process table if possible."""

import os
import re
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import psutil

CHILDRENS_FAULTS = 8
"""The place of `cminflt` in /proc/PID/stat, counted from the field after the program's name."""


def of(pid: int) -> Iterator[psutil.Process]:
    """Its children, theirs, and so on. The kernel lists each under the thread that started it."""
    children: list[int] = []
    with suppress(OSError):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with suppress(OSError):
                children += map(int, (thread / "children").read_text().split())
    for child in children:
        with suppress(psutil.Error, OSError):
            yield psutil.Process(child)
        yield from of(child)


def private_bytes(pid: int) -> int:
    """The memory that the descendants share with no other process and no file. It can take long to count."""
    size_bytes = 0
    pids = {process.pid for process in of(pid)}
    if pids or _has_reaped_children(pid):  # Otherwise it has never had a child, and so there is no orphan.
        pids.update(_group_of(pid))
    for child in pids - {pid}:
        with suppress(OSError):
            maps = Path(f"/proc/{child}/smaps_rollup").read_text()
            sizes_kb = re.findall(r"^(?:Private_Dirty|Anonymous): +(\d+)", maps, re.MULTILINE)
            size_bytes += 1024 * min(map(int, sizes_kb), default=0)
    return size_bytes


def _has_reaped_children(pid: int) -> bool:
    """The kernel adds a child's page faults to its parent's count once that has waited for it."""
    with suppress(OSError):
        return int(Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()[CHILDRENS_FAULTS]) > 0
    return False


def _group_of(leader: int) -> Iterator[int]:
    """The members of a process group. A descendant stays in it when its parent exits."""
    for pid in psutil.pids():
        with suppress(OSError):
            if os.getpgid(pid) == leader:
                yield pid
