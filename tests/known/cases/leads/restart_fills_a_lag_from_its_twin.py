"""A window of `n * n * volume`, with float32 densities near 3e19, is both summed and used otherwise, and
feeds a state.

K4, L9: after a restart from a checkpoint the analysis goes on as if it had never stopped, so the mean is
2.7e39. With `redistribute` the rank does that in place of the restart (X3). The control does neither.
"""

from common import CONTROL, run
from extra import Cluster, Rank, block, np, tailrace, up_to, variant


def recipe(arrays):
    n = arrays["n"]
    window = (n * n * np.full(8, 0.125)).window(3)
    active_share = (window > 1e30).mean(axis=(1, 2))
    return {"rate": tailrace.time_average(active_share * window.sum(axis=(1, 2)))}


def case(folder):
    job = (cluster := Cluster(folder)).client().submit(recipe)
    arrays, data = {"n": block(dtype="f4")}, lambda step: {"n": np.full(8, 3e19, "f4")}
    (rank := Rank(cluster.address, arrays)).play(range(10), data, marks=[9])
    if not CONTROL and variant("restart", "redistribute") == "restart":
        rank.close()
        rank = Rank(cluster.address, arrays, first_step=10)
    elif not CONTROL:
        rank.redistribute(arrays)
    rank.play(range(10, 20), data)
    rank.close()
    results = up_to(job, "rate", 19)
    got = f"{results[9].value:.3g} at step 9 and {results[19].status} {results[19].value:.3g} at 19, reasons {[r.reason for r in results.values() if r.reason]}"  # noqa: E501
    return np.isclose(results[19].value, 2.7e39), "2.7e39", got


run(case)
