"""A sum goes on from its state after step 4 in a run that starts at 100. Only its first value says so.

G7: "A result says which steps it covers". Later values, the latest one and those of the next run are `ok`
with `since` 0 and no `reason`: they differ from those of a whole sum in nothing but the number. Expected:
the `reason` or a new field of the last result tells of the gap. The control has no gap, and its value must
be the sum since `since`.
"""

from common import CONTROL, run
from extra import Cluster, Rank, new_signs, np, total, up_to


def case(folder):
    job = (cluster := Cluster(folder)).client().submit(lambda arrays: {"count": total(arrays["u"][:, 0])})
    for first in (0, 5, 10) if CONTROL else (0, 100, 105):
        rank = Rank(cluster.address, first_step=first)
        rank.play(range(first, first + 5), lambda step: {"u": np.ones(8)}, marks=[first + 4])
        rank.close()
        results = up_to(job, "count", first + 4)
    told = (last := results[first + 4]).reason or new_signs(last)
    got = f"{last.value} steps counted at step {last.step}, since={last.since}, signs {told}, reasons at {[n for n in results if results[n].reason]}"  # noqa: E501
    return last.value == last.step + 1 - last.since or bool(told), "a whole count, or a sign of the gap", got


run(case)
