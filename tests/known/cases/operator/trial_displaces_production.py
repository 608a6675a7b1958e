"""After a short trial from an old checkpoint, the restart from the latest one goes on from the trial.

The production run puts steps 0 to 39. A trial restarts at 10, puts 10 to 12 and closes, with the recorder
watching. Production then restarts at 40. campaigns.md: "A run that reached step N goes before one that did
not. So does one with a checkpoint there", and a run that "is not known to have reached step N ... rules
out no run that has". So the sum is that of steps 0 to 41, or it starts afresh and names the state to
adopt. It never holds the trial's steps. With the argument `empty`, the trial puts no step at all.
"""

import sys

from common import CONTROL, run
from extra import SUM, batch_job, rows


def case(folder):
    (folder / "edge.py").write_text(SUM)
    batch_job(folder, 0, 40)
    if not CONTROL:
        batch_job(folder, 10, 10 if "empty" in sys.argv else 13, base=1000)
    batch_job(folder, 40, 42)
    found = rows(folder / "kept", "sum")
    missed = [step for step, row in found.items() if row[0] == "missed"]
    passed = found[41][1] == sum(range(42)) or (found[41][1] == 81 and "adopt" in found[40][3])
    return (
        passed,
        f"{sum(range(42))} at step 41",
        f"{found[41]}, {len(missed)} rows missed, first reason {found[40][3]!r}",
    )


run(case)
