"""A stream of a time average, in a run that redistributes once.

G7 and X3: states go on through `redistribute`, and X4: streams resume. So the stream must give the same
mean as a job with the very same expression (or refuse, or say in `reason` that it has started afresh). The
control does not redistribute.
"""

from common import CONTROL, local_cluster, read, run
from extra import simulation

import tailrace

SOURCE = """
import sys, time, numpy as np, tailrace
def blocks(cut):
    return {"u": [tailrace.Block((8,), (0,), (cut,), "f8"), tailrace.Block((8,), (cut,), (8 - cut,), "f8")]}
cut = 4
with tailrace.Bridge(sys.argv[1], rank=0, size=1, arrays=blocks(cut)) as bridge:
    input()
    for step in range(20):
        if step == 10 and sys.argv[2] == "1":
            bridge.redistribute(blocks(cut := 3))
            assert bridge.wait_for_analysis(60)
            time.sleep(5)  # The stream is back by then.
        assert bridge.wait_for_analysis(60)
        u = np.full(8, float(step))
        assert bridge.put({"u": [u[:cut], u[cut:]]}).wait(30) == "accepted"
        time.sleep(0.1)
"""


def case(folder):
    cluster, client = local_cluster()
    solver = simulation(cluster, SOURCE, int(not CONTROL))
    mean = tailrace.time_average(client.array("u", timeout=60))
    job = client.submit({"mean": mean})
    try:
        stream = client.stream({"mean": mean}, timeout=60)
        print(file=solver.stdin, flush=True)
        streamed = list(stream)
    except tailrace.ClusterError as error:
        return not CONTROL, "the job's mean, or a refusal", repr(error)
    last, wanted = streamed[-1], read(job, "mean")[19]
    assert solver.wait(60) == 0 and streamed[0].step == 0 and (last.step, last.status) == (19, "ok")
    reasons = [each.reason for each in streamed if each.reason and each.step >= 10]
    got = f"{last.value['mean'][0]} with since={last.since}, after {len(streamed)} results with the reasons {reasons}"  # noqa: E501
    return (
        last.value["mean"][0] == wanted.value[0] or bool(reasons),
        f"the job's mean, {wanted.value[0]}",
        got,
    )


run(case)
