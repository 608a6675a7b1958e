"""A job has had steps 0 to 9. The ranks redistribute, and the analyst cancels it before their next step.

P2: `cancel` returns the last step that was sent for the job, and None only if there was none. The control
does not redistribute.
"""

from common import CONTROL, local_cluster, run
from extra import Rank


def case(folder):
    cluster, client = local_cluster()
    rank = Rank(cluster)
    job = client.submit({"sum": client.array("u", timeout=60).sum(axis=1)})
    rank.do(f"put(10); {CONTROL} or bridge.redistribute(arrays); assert bridge.wait_for_analysis(60)")
    last = job.cancel()
    return last is not None and last >= 9, "step 9 or later", last


run(case)
