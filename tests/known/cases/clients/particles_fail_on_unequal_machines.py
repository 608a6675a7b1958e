"""One machine has seven workers and another has one, each of 600 MB. One rank puts 24 MB of particles a step.

Q5 and simulations.md#particles: the highest priority's steps "always fit in about a sixteenth of the
limit" (37 MB), "and a lone job that keeps up may use twice that". So no step may fail. The control has
four and four.
"""

from collections import Counter

from common import CONTROL, local_cluster, read, run
from extra import simulation

SOURCE = """
import sys, time, numpy as np, tailrace
with tailrace.Bridge(sys.argv[1], rank=0, size=1, arrays={"e": tailrace.Particles({"x": "f8"})}) as bridge:
    for step in range(30):
        assert bridge.wait_for_analysis(60)
        assert bridge.put({"e": {"x": np.ones(3_000_000)}}).wait(30) == "accepted"
        time.sleep(0.5)
"""


def case(folder):
    cluster, client = local_cluster(0, "600MB")
    for machine in "aaaabbbb" if CONTROL else "aaaaaaab":
        cluster.add_worker(machine=machine)
    solver = simulation(cluster, SOURCE)
    results = read(client.submit({"sum": client.array("e", timeout=60)["x"].sum()}), "sum")
    assert solver.wait(60) == 0
    counts = Counter(each.status for each in results.values())
    return counts["ok"] == 30, "30 steps ok", f"{dict(counts)} {results[29].reason}"


run(case)
