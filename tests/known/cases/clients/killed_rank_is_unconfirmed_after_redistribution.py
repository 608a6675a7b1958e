"""A rank stalls as a redistribution takes effect, and is then killed, as by the kernel for lack of memory.

S9: a run with a killed rank is `aborted`. `unconfirmed` ("the run may be complete") is for a machine that
no worker can reach. The control does not redistribute.
"""

import signal

from common import CONTROL, kill, local_cluster, run, until
from extra import Rank


def case(folder):
    cluster, client = local_cluster(workers=3)
    other, victim = (Rank(cluster, rank, 2) for rank in range(2))
    job = client.submit({"sum": client.array("u", timeout=60).sum(axis=1)})
    other.begin("put(3)")
    victim.do(f"put(3); receipts[-1].wait(30); {CONTROL} or bridge.redistribute(arrays); time.sleep(1)")
    other.finish()
    victim.process.send_signal(signal.SIGSTOP)
    other.do(f"{CONTROL} or bridge.redistribute(arrays); time.sleep(2)")
    kill(victim.process)
    ending = until(lambda: job.ending)
    return ending == "aborted", "aborted", f"{ending}: {job.aborted}"


run(case)
