"""The two ranks of one worker hold a bunch: 30 MB of particles each, on four workers of 400 MB. There is no
fault.

B1, B4: an accepted step is used, and overload skips steps. These fit once those ranks are spread, as the
later steps show. Expected: no step is both `accepted` and `failed`. In the control two ranks of different
workers hold the bunch.
"""

from common import CONTROL, read, run, start, subprocess, sys
from extra import Cluster

RANKS = """
import sys, time, threading, numpy as np, tailrace
bridges = [tailrace.Bridge(sys.argv[1], rank=n, size=8, arrays={"e": tailrace.Particles({"x": "f8"})}) for n in range(8)]
assert all(each.wait_for_analysis(60) for each in bridges)
rows, receipts = [np.ones(3_750_000 if n in (0, int(sys.argv[2])) else 10) for n in range(8)], []
for step in range(40):
    receipts.append([each.put({"e": {"x": x}}) for each, x in zip(bridges, rows)])
    time.sleep(0.7)
closers = [threading.Thread(target=each.close) for each in bridges]
[each.start() for each in closers], [each.join() for each in closers]
print([step for step, own in enumerate(receipts) if all(each.status == "accepted" for each in own)])
"""  # noqa: E501


def case(folder):
    client = (cluster := Cluster(folder, 4, "400MB")).client()
    solver = start(sys.executable, "-c", RANKS, cluster.address, 4 if CONTROL else 1, stdout=subprocess.PIPE)
    results = read(client.submit({"sum": client.array("e", 60)["x"].sum()}), "sum")
    accepted = eval(solver.communicate(timeout=60)[0])
    failed, good = (
        [step for step in accepted if results[step].status == status] for status in ("failed", "ok")
    )
    assert good, results[39]
    return (
        not failed,
        "no accepted step to fail",
        f"{len(good)} ok, and these accepted and failed: {failed} {failed and results[failed[0]].reason[:130]}",  # noqa: E501
    )


run(case)
