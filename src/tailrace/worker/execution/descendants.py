"""The processes that an analysis has started, found without reading the machine's whole process table."""

import re
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import psutil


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
    for each in of(pid):
        with suppress(psutil.Error, OSError):
            maps = Path(f"/proc/{each.pid}/smaps_rollup").read_text()
            sizes_kb = re.findall(r"^(?:Private_Dirty|Anonymous): +(\d+)", maps, re.MULTILINE)
            size_bytes += 1024 * min(map(int, sizes_kb), default=0)
    return size_bytes
