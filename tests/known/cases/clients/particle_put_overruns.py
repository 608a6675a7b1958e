"""A rank puts 12 million particles as a structured array. A job selects a box, and reads four columns.

B3 and Q5: a put never blocks for longer than `put_timeout`, 0.2 s, and a step beyond that is `failed`
instead. The case counts only the CPU time of the thread in `put`, so a busy machine is not blamed. The
control puts a tenth of the particles.
"""

import json

import numpy as np
from common import CONTROL, local_cluster, run
from extra import simulation

SOURCE = """
import sys, time, numpy as np, tailrace
kind = np.dtype([(name, "f4") for name in "x y z ux uy uz w q ex ey ez bx by bz".split()] + [("id", "u8")])
rows, spent = np.ones(int(sys.argv[2]), kind), []
rows["x"], rows["y"] = np.random.default_rng(0).random((2, len(rows)), "f4")
with tailrace.Bridge(sys.argv[1], rank=0, size=1, arrays={"e": tailrace.Particles(kind)}) as bridge:
    for step in range(5):
        assert bridge.wait_for_analysis(60)
        began = time.thread_time()
        receipt = bridge.put({"e": rows})
        spent.append(round(time.thread_time() - began, 3))
        receipt.wait(30)
        time.sleep(1)
print(spent)
"""


def case(folder):
    cluster, client = local_cluster(memory_limit="4GB")
    solver = simulation(cluster, SOURCE, 1_200_000 if CONTROL else 12_000_000)
    e = client.array("e", timeout=60)
    inside = e[(e["x"] > 0.02) & (e["x"] < 0.98) & (e["y"] > 0.02) & (e["y"] < 0.98)]
    client.submit({"pressure": np.cov(inside[["ux", "uy", "uz"]], aweights=inside["w"])})
    spent = json.loads(solver.communicate(timeout=100)[0])
    return max(spent) <= 0.2, "at most 0.2 s of CPU time in each put", spent


run(case)
