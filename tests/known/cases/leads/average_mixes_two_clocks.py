"""A spin-up puts 100 at the times 0 to 4. The clock then begins again at 0 with a time step of 10, and the
value is 1.

A2: a new clock restarts a `time_average`. Expected: 1, or a `reason` on the values that mix both clocks.
In the control the new time step is 1. With `restart`, it is 1 too, and a restart lies between the new
clock's first two steps, whose values are 0 and then 1: the average must have the accepted first one (B1).
That control has no restart.
"""

from common import CONTROL, run
from extra import Cluster, Rank, np, tailrace, up_to, variant


def case(folder):
    restarts = variant("long", "restart") == "restart"
    job = (
        (cluster := Cluster(folder))
        .client()
        .submit(lambda arrays: {"mean": tailrace.time_average(arrays["u"][:, 0])})
    )
    rank, dt = Rank(cluster.address), 1.0 if CONTROL or restarts else 10.0
    how = {"clock": lambda step: step if step < 5 else dt * (step - 5), "marks": [5]}
    how["data"] = lambda step: {"u": np.full(8, 100.0 if step < 5 else float(step > 5 or not restarts))}
    rank.play(range(6), **how)
    if restarts and not CONTROL:
        rank.close()
        rank = Rank(cluster.address, first_step=6)
    rank.play(range(6, 10), **how)
    rank.close()
    results, wanted = up_to(job, "mean", 9), 0.875 if restarts else 1
    reasons = [step for step in range(6, 10) if results[step].reason]
    got = f"{results[9].status} {results[9].value}, since={results[9].since}, reasons at {reasons}; step 5 is {results[5].status}"  # noqa: E501
    return (
        abs(results[9].value - wanted) < 1e-9 or bool(reasons and not restarts),
        f"{wanted}" + " or a reason" * (not restarts),
        got,
    )


run(case)
