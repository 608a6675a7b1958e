"""An analyst steers by hand, again and again, while a running simulation redistributes now and then.

R1 and X3: the run goes on through `redistribute`, with its steering. So no call may be refused with "no
simulation is running". The control does not redistribute.
"""

import time

from common import CONTROL, local_cluster, run
from extra import Rank

import tailrace


def case(folder):
    cluster, client = local_cluster()
    rank = Rank(cluster)
    client.submit({"sum": client.array("u", timeout=60).sum(axis=1)})
    rank.begin(f"put(100, leg={0 if CONTROL else 5})")
    calls, errors, end = 0, [], time.monotonic() + 10
    while time.monotonic() < end:
        try:
            client.steer("gain", calls := calls + 1)
        except tailrace.ClusterError as error:
            errors.append(str(error))
    rank.finish()
    return not errors, "no refusal", f"{len(errors)} of {calls} calls refused {errors[:1]}"


run(case)
