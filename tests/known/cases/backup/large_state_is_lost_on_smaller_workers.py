"""A whole saved state of 320 MB starts afresh on more ranks and smaller workers, at the limit that `tailrace
plan` names.

One rank has saved a correlation with a lag of 40 steps of 8 MB. The restart has 24 ranks on 12 workers,
and `plan --keep` says that the state goes on. K1, G7, C4: states resume "on any number of ranks and
workers", and the planned limit will do. Expected: step 41 is `ok` with the old `since`, or the job is
refused. The control has twice the limit. It needs 7 GB.
"""

import json
import time

import numpy as np
from common import CONTROL, TAILRACE, bridge_of, run, until
from extra import Cluster, rows, shell

import tailrace

N = 1_999_968
RECIPE = """
import tailrace

def analyses(arrays):
    u = arrays["u"]
    return {"correlation": tailrace.time_average((u * u.lag(40)).mean(axis=1))}
"""


def batch_job(folder, steps, ranks, workers, memory):
    with Cluster(folder, workers, memory) as cluster, tailrace.Client(cluster.address) as client:
        recorder = cluster.keep()
        assert until(lambda: time.sleep(0.3) or len(client.status().workers) == workers)
        bridges = [
            bridge_of(cluster.address, N // ranks, r, ranks, "f4", first_step=steps[0]) for r in range(ranks)
        ]
        if not all(each.wait_for_analysis(40) for each in bridges):
            return client.status().jobs[-1].state
        for step in steps:
            data = {"u": np.full(N // ranks, step, "f4")}
            for receipt in [each.put(data, time=float(step), checkpoint=step == 40) for each in bridges]:
                receipt.wait(30)
            time.sleep(0.15)
        for each in bridges:
            each.close()
        assert recorder.wait(80) == 0
    return None


def case(folder):
    (folder / "edge.py").write_text(RECIPE)
    assert not batch_job(folder, range(41), 1, 2, "4GB")
    options = f"--keep kept --array u=float32:{N} --ranks 24 --workers 12 --json"
    plan = json.loads(shell(f"{' '.join(TAILRACE)} plan edge.py {options}", folder))
    limit = plan["needs"]["memory_limit_bytes"] * (1 + CONTROL)
    expected = f"what the plan says for {limit / 1e6:.0f} MB: {plan['analyses'][0]['resumed']!r}"
    if batch_job(folder, range(41, 82), 24, 12, str(limit)) == "refused":
        return True, expected, "a refusal"
    found = rows(folder / "kept", "correlation")
    return found[41][::2] == ("ok", found[40][2]), expected, f"{found[41][0]}, and at step 81 {found[81]}"


run(case)
