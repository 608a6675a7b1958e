"""A time average of each block's sum, beside an unrelated analysis of the second block. The cut moves from 4
to 7 of 12.

K7, G7: a state with values for each block starts afresh when the decomposition changes, as it does in the
control, which lacks the other analysis. Expected: [7, 5], or a `reason`. The cut moves at a restart, or
with `redistribute` within the run.
"""

from common import CONTROL, run
from extra import Cluster, Rank, block, np, tailrace, up_to, variant


def recipe(arrays):
    sums = arrays["u"].map_blocks(lambda b: b.sum(keepdims=True), chunks=(1,), dtype=float)
    return {"load": tailrace.time_average(sums)} | ({} if CONTROL else {"second": sums[:, 1]})


def case(folder):
    job = (cluster := Cluster(folder)).client().submit(recipe)

    def blocks(cut):
        return {"u": [block((12,), (0,), (cut,)), block((12,), (cut,), (12 - cut,))]}

    (rank := Rank(cluster.address, blocks(4))).play(
        range(5), lambda step: {"u": [np.ones(4), np.ones(8)]}, marks=[4]
    )
    if variant("restart", "redistribute") == "restart":
        rank.close()
        rank = Rank(cluster.address, blocks(7), first_step=5)
    else:
        rank.redistribute(blocks(7))
    rank.play(range(5, 10), lambda step: {"u": [np.ones(7), np.ones(5)]})
    rank.close()
    results = up_to(job, "load", 9)
    last, reasons = results[9], [each.reason[:80] for each in results.values() if each.reason]
    return (
        np.allclose(last.value, [7, 5]) or bool(reasons),
        "[7, 5] or a reason",
        f"{last.status} {last.value}, since={last.since}, reasons {reasons}",
    )


run(case)
