"""The limits that the machine, the batch system and `ulimit` set on a process's memory."""

import resource
import secrets
from contextlib import suppress
from itertools import product
from pathlib import Path

import psutil

SPAN_FACTOR = 4
"""The arena's address space, as a multiple of the memory that the worker may use.

The excess allows for gaps between buffers of different sizes.
"""
ADDRESS_SHARE = 0.4
"""The arena's fraction of `ulimit -v`. The libraries and an executor's own arrays need the rest."""


def ulimit(which: int) -> int | None:
    soft, _ = resource.getrlimit(which)
    return None if soft == resource.RLIM_INFINITY else soft


def ceilings(
    root: Path = Path("/sys/fs/cgroup"), listing: Path = Path("/proc/self/cgroup")
) -> dict[str, int]:
    """The memory limits below the machine's. Workers that are under the same one give it the same name."""
    found: dict[str, int] = {}
    for line in listing.read_text().splitlines():
        _, controllers, group = line.split(":", 2)
        if controllers == "":
            mount, names = root, ["memory.max", "memory.high"]  # The kernel throttles above the second.
        elif "memory" in controllers.split(","):
            mount, names = root / "memory", ["memory.limit_in_bytes"]
        else:
            continue
        for level, name in product((Path(group), *Path(group).parents), names):
            with suppress(OSError, ValueError):  # No such level is mounted here, or it says "max".
                folder = Path(f"{mount}{level}")
                # Paths do not tell groups apart, because each container sees its own group as the root.
                identity = folder.stat()
                key = f"cgroup {identity.st_dev}:{identity.st_ino}"
                limit_bytes = int((folder / name).read_text())
                found[key] = min(limit_bytes, found.get(key, limit_bytes))
    if data_bytes := ulimit(resource.RLIMIT_DATA):
        found[f"ulimit -d {secrets.token_hex(4)}"] = data_bytes
    if address_bytes := ulimit(resource.RLIMIT_AS):
        found[f"ulimit -v {secrets.token_hex(4)}"] = int(ADDRESS_SHARE * address_bytes)
    machine_bytes = psutil.virtual_memory().total
    return {name: size_bytes for name, size_bytes in found.items() if size_bytes < machine_bytes}


def free_bytes() -> int:
    """About how much more memory this process can use."""
    own_bytes: int = psutil.Process().memory_info().rss
    return max(
        0, min([psutil.virtual_memory().available, *(ceiling - own_bytes for ceiling in ceilings().values())])
    )


def arena_span_bytes(memory_bytes: int) -> int:
    """How much address space to reserve for a worker that may use this much memory."""
    spans = [SPAN_FACTOR * memory_bytes]
    if address_bytes := ulimit(resource.RLIMIT_AS):
        spans.append(int(ADDRESS_SHARE * address_bytes))
    if (file_bytes := ulimit(resource.RLIMIT_FSIZE)) is not None:  # Shared memory counts as a file.
        spans.append(file_bytes)
    return min(spans)
