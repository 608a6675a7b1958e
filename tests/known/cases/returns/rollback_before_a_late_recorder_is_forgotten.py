"""After a blow-up (values of 1000 from step 10 on) a batch job goes back to step 10, and runs to 30. Its
`submit --keep` is slow to start, and reaches that cluster only once the run has closed. The cluster still
lists the run. The next batch job restarts from the new checkpoint at 30.

Expected (G7, K4): step 30 does not go on from the abandoned run's state as if nothing had happened. It may
go on from step 9, start afresh, or at least have a reason. In the control the recorder comes just before
`close`, when it has likewise missed every step.
"""

import subprocess
import time

import numpy as np
from common import CONTROL, TAILRACE, bridge_of, run, start, until

import tailrace

RECIPE = """import tailrace

def add(total, now):
    return total + now, total + now

def analyses(arrays):
    return {"sum": tailrace.scan(add, 0, arrays["u"][:, 0])}
"""


def batch(folder, steps, value, late=False):
    def recorder():
        with open(folder / "log", "w") as log:
            process = start(
                *TAILRACE,
                "submit",
                cluster.address,
                "recipe.py",
                "--keep",
                "kept",
                cwd=folder,
                stdout=subprocess.DEVNULL,
                stderr=log,
            )
        assert until(lambda: "Recording job" in (folder / "log").read_text() or process.poll() is not None)
        return process

    with tailrace.LocalCluster(2, "1GB") as cluster:
        keeper = None if late else recorder()
        with bridge_of(cluster.address, first_step=steps[0]) as bridge:
            assert bridge.wait_for_analysis(2 if late else 60) or late
            for step in steps:
                bridge.put({"u": np.full(8, value)}, time=float(step), checkpoint=step % 10 == 9).wait(10)
                time.sleep(1 if step % 10 == 9 else 0.02)
            if late and CONTROL:
                keeper = recorder()
        keeper = keeper or recorder()
        if late:
            with tailrace.Client(cluster.address) as client:
                assert client.status().run
            until(lambda: keeper.poll() is not None, 10)
            keeper.terminate()
        assert keeper.wait(60) == 0 or late


def case(folder):
    (folder / "recipe.py").write_text(RECIPE)
    batch(folder, range(10), 1)
    batch(folder, range(10, 40), 1000)
    batch(folder, range(10, 30), 1, late=True)
    batch(folder, range(30, 32), 1)
    row = tailrace.open_results(folder / "kept")["sum"].sel(step=30)
    status, value, since, reason = (
        row[name].values.tolist() for name in ("status", "value", "since", "reason")
    )
    return (
        not value > 1000 or bool(reason),
        "no state of the abandoned run at step 30",
        f"{status=}, {value=}, {since=}, {reason=}",
    )


run(case)
