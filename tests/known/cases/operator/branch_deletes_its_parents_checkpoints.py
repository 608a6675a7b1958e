"""A named simulation loses its last checkpoints once another has branched off from an earlier one of them.

`base` runs to step 39. `variant` starts from base's checkpoint 10, and fills `--keep-states`. `base` then
restarts at 40. campaigns.md: "A directory keeps the last two checkpoints of every simulation ... beyond
`--keep-states`." In the control, `variant` starts from step 0.
"""

import os

from common import CONTROL, run
from extra import batch_job, rows

RECIPE = """
import numpy as np, tailrace

def add(total, now):
    return total + now, (total + now)[0]

def analyses(arrays):
    return {"sum": tailrace.scan(add, np.zeros(30_000), arrays["u"][:, 0])}
"""


def case(folder):
    (folder / "edge.py").write_text(RECIPE)
    for name, first, stop in ("base", 0, 40), ("variant", 0 if CONTROL else 10, 40), ("base", 40, 42):
        os.environ["TAILRACE_SIMULATION"] = name
        batch_job(folder, first, stop, "--keep-states", "1MB", base=1000 * (name == "variant"), pause=0.1)
        if (name, first) == ("base", 0):
            (last,) = (folder / "kept/states").glob("step-39-*")
    found = rows(folder / "kept", "sum")
    got = f"{found[41][1]}, {last.name} {'exists' if last.exists() else 'is deleted'}, {found[40][3]!r}"
    return found[41][1] == sum(range(42)), f"{sum(range(42))} at step 41", got


run(case)
