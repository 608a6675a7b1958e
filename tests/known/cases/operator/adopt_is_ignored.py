"""`--adopt` silently does nothing if another run's state for the same checkpoint holds a later step.

Two members of a scan share a directory, and both have a checkpoint for step 10. Member A's step 9 has
failed (a skip does the same), so its state for that checkpoint is `step-8-...`. A's restart cannot tell
its parent, starts afresh, and names both states. As campaigns.md says, it is restarted again with
`--adopt` of A's state. That must go on from it, or be refused. In the control, A's step 9 does not fail.
"""

import re

from common import CONTROL, run
from extra import batch_job, rows

RECIPE = """
import tailrace

def fit(u):
    if u[0] == %d:
        raise ValueError("the fit does not converge")
    return u[0]

def analyses(arrays):
    now = arrays["u"].apply(fit, shape=(), dtype=float)
    return {"sum": tailrace.scan(lambda total, now: (total + now,) * 2, 0.0, now)}
"""


def case(folder):
    (folder / "edge.py").write_text(RECIPE % (-1 if CONTROL else 9))
    batch_job(folder, 0, 10)
    own = {path.name for path in (folder / "kept/states").glob("step-*")}
    batch_job(folder, 0, 10, base=1000)
    batch_job(folder, 10, 12)
    (state,) = own.intersection(re.findall(r"step-\d+-\w+", rows(folder / "kept", "sum")[10][3]))
    batch_job(folder, 10, 12, "--adopt", f"sum={state}")
    found, total = rows(folder / "kept", "sum"), sum(range(12)) - (0 if CONTROL else 9)
    return (
        found[11][1:3] == (total, 0),
        f"{total} since 0 from {state}",
        f"{found[11][1]} since {found[11][2]}, {found[10][3]!r}",
    )


run(case)
