"""In a job array, the member that has the array's own id ends all the others' simulations when it finishes.

A scan is submitted as `sbatch --array=1-2 side_by_side.sbatch ...`. Member 1 has 600 steps, and member 2
has 10. Each must put all of its steps, or the script must refuse arrays at once. The control submits two
separate jobs. Needs root, Slurm, munge and TAILRACE_REPO.
"""

import sys
import time

from common import CONTROL, run, until
from extra import own_namespaces, private_slurm, shell, slurm_states

SIMULATION = f"""#!{sys.executable}
import os, sys, time, pathlib, numpy as np, tailrace
member = os.environ.get("SLURM_ARRAY_TASK_ID") or os.environ["MEMBER"]
with tailrace.Bridge(sys.argv[1], rank=0, size=1, arrays=dict(u=tailrace.Block((8,), (0,), (8,), "f8"))) as bridge:
    bridge.wait_for_analysis()
    for step in range(600 if member == "1" else 10):
        bridge.put(dict(u=np.zeros(8)))
        pathlib.Path("steps-" + member).write_text(str(step + 1))
        time.sleep(0.1)
"""  # noqa: E501
ANALYSIS = """import sys, tailrace
with tailrace.Client(sys.argv[1]) as client:
    print(len(client.submit({"sum": client.array("u").sum(axis=1)}).results("sum").to_pandas()))
"""


def case(folder):
    work = private_slurm(folder)
    (work / "member").write_text(SIMULATION), (work / "member").chmod(0o755)
    (work / "follow.py").write_text(ANALYSIS)
    for command in ("MEMBER=1 sbatch", "MEMBER=2 sbatch") if CONTROL else ("sbatch --array=1-2",):
        shell(f"WORKERS_PER_NODE=2 {command} side_by_side.sbatch follow.py ./member", work)
    assert until(lambda: time.sleep(1) or not shell("squeue --noheader"), 200)
    steps = [int(path.read_text()) for path in sorted(work.glob("steps-*"))]
    is_refused = not steps and "array" in "".join(path.read_text() for path in work.glob("slurm-*.out"))
    return steps == [600, 10] or is_refused, "600 and 10 steps", f"{steps}, and the jobs are {slurm_states()}"


own_namespaces()
run(case)
