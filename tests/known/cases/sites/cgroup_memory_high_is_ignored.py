"""A control group's `memory.high` (systemd's MemoryHigh=) does not bound the workers' default memory.

It reads an imitated /sys/fs/cgroup, and changes no real group. Exits 1 if the fault shows.
"""

import sys
import tempfile
from pathlib import Path

from tailrace.net.system import limits


def found(high, most):
    with tempfile.TemporaryDirectory() as folder:
        (group := Path(folder, "job.scope")).mkdir()
        (group / "memory.high").write_text(f"{high}\n")
        (group / "memory.max").write_text(f"{most}\n")
        (listing := Path(folder, "listing")).write_text("0::/job.scope\n")
        ceilings = list(limits.ceilings(Path(folder), listing).values())
    print(f"memory.high={high} memory.max={most}: {ceilings}")
    return ceilings


assert 2**30 in found("max", 2**30)
sys.exit(2**30 not in found(2**30, "max"))
