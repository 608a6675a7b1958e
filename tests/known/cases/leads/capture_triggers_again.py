"""A capture's condition turns true at step 3 and stays so. The simulation restarts from its checkpoint at 10
and at 20.

R2: a capture is published where `when` turns true, and K4: the analysis goes on as if it had never
stopped. Expected: one capture, at step 3. The control has one run.
"""

from common import CONTROL, run
from extra import Cluster, Rank, tailrace, up_to


def case(folder):
    job = (
        (cluster := Cluster(folder))
        .client()
        .submit(lambda a: {"event": tailrace.capture(a["u"], when=a["u"][:, 0] > 2)})
    )
    for steps in [range(30)] if CONTROL else [range(n, n + 10) for n in (0, 10, 20)]:
        (rank := Rank(cluster.address, first_step=steps[0])).play(steps, marks=steps[-1:])
        rank.close()
        results = up_to(job, "event", steps[-1])
    events = [step for step, each in results.items() if each.value is not None]
    return events == [3], "a capture at step 3 alone", f"captures at {events}"


run(case)
