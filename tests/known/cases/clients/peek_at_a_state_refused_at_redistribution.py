"""An analyst peeks at a running job's time average, and the ranks redistribute before their next step.

R4 and X3: the job and its state go on, so the peek must return that step's mean. JobRefused is for a state
that no running job has. The control does not redistribute.
"""

from common import CONTROL, local_cluster, run
from extra import Rank

import tailrace


def case(folder):
    cluster, client = local_cluster()
    rank = Rank(cluster)
    mean = tailrace.time_average(client.array("u", timeout=60))
    client.submit({"mean": mean[:, ::2]})
    rank.do("put(12)")
    rank.begin(f"time.sleep(4); {CONTROL} or bridge.redistribute(arrays); put(90)")
    try:
        return True, "the mean", client.peek(mean, timeout=60)[0]
    except tailrace.JobRefused as error:
        return False, "the mean", repr(error)[:130]


run(case)
