"""A state goes on after a change that reaches it, so one sum mixes two definitions, with no `reason`.

`probe`: the analyst mends `PROBE = [1, 2]`, which picks two rows, to `PROBE = (1, 2)`, which picks one
cell. `scaled`: a step looks for `local.py` with `os.path.exists`, and that file appears between the runs.
campaigns.md: a state starts afresh if a change alters "the code or variables of a function there", and a
file "that was looked for in vain counts too". The control writes `[1, 3]`, and calls the file `local.txt`.
"""

from common import CONTROL, run
from extra import batch_job, rows

RECIPE = """
import os, runpy, numpy as np, tailrace

PROBE = %s

def probe(u):
    return np.tile(u, (4, 1))[PROBE].sum()

def scaled(u, settings=%r):
    return u[0] * (runpy.run_path(settings)["FACTOR"] if os.path.exists(settings) else 1)

def analyses(arrays):
    now = {f.__name__: arrays["u"].apply(f, shape=(), dtype=float) for f in (probe, scaled)}
    return {name: tailrace.scan(lambda total, x: (total + x,) * 2, 0.0, x) for name, x in now.items()}
"""


def case(folder):
    settings = "local.txt" if CONTROL else "local.py"
    (folder / "edge.py").write_text(RECIPE % ([1, 2], settings))
    batch_job(folder, 0, 10)
    (folder / "edge.py").write_text(RECIPE % ([1, 3] if CONTROL else (1, 2), settings))
    (folder / settings).write_text("FACTOR = 1000")
    batch_job(folder, 10, 11)
    found = {name: rows(folder / "kept", name)[10] for name in ("probe", "scaled")}
    got = {
        name: (value, f"since {since:g}", reason[:60]) for name, (_, value, since, reason) in found.items()
    }
    return all(row[2] == 10 for row in found.values()), "both sums to start afresh at step 10", got


run(case)
