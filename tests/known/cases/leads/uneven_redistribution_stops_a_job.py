"""Eight ranks of 10 MB on eight workers, with a tenth more memory than planned. A redistribution gives nearly
all to rank 0.

X3: jobs go on. This one has a time average and an alert. Expected: a result of the alert for each later
step, if only a skipped one with the cause, or an error from `wait_for_analysis`. The control redistributes
evenly.
"""

import time

from common import CONTROL, run
from extra import Cluster, Rank, block, np, tailrace

N = 10_000_000


def case(folder):
    client, cuts = (cluster := Cluster(folder, 8, "895MB")).client(), [N * n // 8 for n in range(9)]

    def own(n):
        return {"u": block((N,), (cuts[n],), (cuts[n + 1] - cuts[n],))}

    ranks, u = [Rank(cluster.address, own(n), rank=n, size=8) for n in range(8)], client.array("u", 60)
    job = client.submit({"mean": tailrace.time_average(u).max(axis=1), "alert": tailrace.alert(u, above=5)})
    assert all(rank.wait_for_analysis(60) for rank in ranks)
    for step in range(20):
        if step == 5:
            cuts = cuts if CONTROL else [0, *range(N - 7, N + 1)]
            [rank.redistribute(own(n)) for n, rank in enumerate(ranks)]
            try:
                is_ready = all(rank.wait_for_analysis(30) for rank in ranks)
            except EOFError:
                return not CONTROL, "20 results or an error", "an error on the rank"
        (
            [rank.put({"u": np.ones(cuts[n + 1] - cuts[n])}, settle=0) for n, rank in enumerate(ranks)],
            time.sleep(0.5),
        )
    [rank.close() for rank in ranks]
    results, error = [], None
    try:
        results.extend(job.results("alert", timeout=10))
    except (tailrace.ClusterError, tailrace.JobRefused, TimeoutError) as raised:
        error = raised
    got = f"wait_for_analysis gave {is_ready}, the ending is {job.ending}, and {len(results)} results came before {error!r:.170}"  # noqa: E501
    return len(results) == 20, "20 results or an error", got


run(case)
