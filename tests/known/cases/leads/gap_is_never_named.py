"""A sum leaves out the steps 10 to 19 at a restart, and no result ever says so.

K4, G7: its first value says that steps are left out. By default the analysis also has a time average, and
the restart's first two times lie just before the last one, so that the remark on the clock takes the place
of that on the gap. In the control the clock goes on. With `twice`, the second run ends while a window
warms up, and a third leaves out step 22: its remark names only that step. That control has no second gap.
"""

from common import CONTROL, run
from extra import Cluster, Rank, new_signs, np, tailrace, total, up_to, variant

IS_TWICE = variant("clock", "twice") == "twice"


def recipe(arrays):
    u = arrays["u"][:, 0]
    return {"count": total(u).window(4).max(axis=1) if IS_TWICE else total(u) * tailrace.time_average(u)}


def case(folder):
    job = (cluster := Cluster(folder)).client().submit(recipe)
    runs = (
        [range(10), range(20, 22), range(22 if CONTROL else 23, 30)]
        if IS_TWICE
        else [range(10), range(20, 30)]
    )

    def clock(step):
        return step if step < 10 else (9.5 if CONTROL or IS_TWICE else 8.5) + 0.1 * (step - 20)

    for steps in runs:
        rank = Rank(cluster.address, first_step=steps[0])
        rank.play(steps, lambda step: {"u": np.ones(8)}, clock, marks=steps[-1:])
        rank.close()
        results = up_to(job, "count", steps[-1])
    last, reasons = results[29], {step: each.reason for step, each in results.items() if each.reason}
    is_told = any("step 9" in each or "10" in each or "starts afresh" in each for each in reasons.values())
    return (
        is_told or bool(new_signs(last)),
        "a reason that names the gap after step 9",
        f"{last.value:.0f} of 30 steps counted, since={last.since}, {reasons}",
    )


run(case)
