"""A kept directory is moved by a copy while its recorder runs, and what was recorded in between is gone.

`cp -a kept large` after step 9, and `mv kept old; ln -s large kept` after step 19, as in bug 5065. A capture
and the last row of a thinned analysis come between. The cluster still has both. The control does not move it.
"""

import subprocess
import time

from common import CONTROL, run, until
from extra import Cluster, put, rank, rows, said

RECIPE = """
import tailrace

def analyses(arrays):
    u = arrays["u"]
    return {"all": u[:, 0], "rare": u[::15, 0], "early": u[:15, 0],
            "event": tailrace.capture(u, when=u[:, 0] > 11)}
"""


def case(folder):
    (folder / "edge.py").write_text(RECIPE)
    with Cluster(folder) as cluster:
        recorder = cluster.keep()
        with rank(cluster.address) as bridge:
            for stop, command in (10, "cp -a kept large"), (20, "mv kept old; ln -s large kept"), (30, ":"):
                put(bridge, range(stop - 10, stop))
                assert until(lambda stop=stop: f"after step {stop - 1}." in said(folder))
                assert stop == 10 or until(lambda: "The capture of" in said(folder))
                time.sleep(2)
                subprocess.run(":" if CONTROL else command, shell=True, cwd=folder, check=True)
        code = recorder.wait(60)
    print(said(folder))
    captures = len([*(folder / "kept").glob("captures/event/*.zarr")])
    counts = [len(rows(folder / "kept", name)) for name in ("all", "rare", "early")]
    got = f"{captures} and {counts}, and the recorder exited with {code}"
    return (captures, counts) == (1, [30, 2, 15]), "1 capture and [30, 2, 15] rows", got


run(case)
