"""Bug 5545: a function asks whether an old folder is there. It is removed between two batch jobs, and the state goes on.

In the first run another program had put a note in that folder, and one beside it. The control writes neither.
"""

import shutil

from common import CONTROL, run
from extra import batch_job, np, rows

RECIPE = """
import os, tailrace

def gain(u):
    return 1.0 if os.path.isdir("calibration") else 100.0

def add(total, now):
    return total + now, total + now

def analyses(arrays):
    return dict(sum=tailrace.scan(add, 0.0, arrays["u"].apply(gain, shape=(), dtype=float)))
"""


def case(folder):
    def data(step):
        for name in ("calibration/note.txt", "note.txt") if step == 0 and not CONTROL else ():
            (folder / name).touch()
        return {"u": np.ones(8)}

    (folder / "edge.py").write_text(RECIPE)
    (folder / "calibration").mkdir()
    assert batch_job(folder, range(3), workers=1, data=data)
    shutil.rmtree(folder / "calibration")
    assert batch_job(folder, range(3, 6), workers=1)
    found, expected = rows(folder, "sum")[5][:3], ("ok", 300, 3)
    return found == expected, f"(status, sum, since) = {expected} at step 5", found


run(case)
