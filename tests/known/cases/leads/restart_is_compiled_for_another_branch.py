"""A POD of 256 MB a step is sketched, as `"auto"` chooses. A trial under another simulation name then tries
the full method.

The recipe is put back, and the first simulation restarts from its checkpoint. K4, K6, A6: it goes on from
its own sketch, with `since` 0. Instead it is compiled for the trial's method, and starts afresh. In the
control the trial is sketched too. Its worker has a limit of 18 GB, of which it uses little. A state of 3.7
GB is saved.
"""

from common import CONTROL, os, run
from extra import Cluster, Rank, block, np, said, up_to

RECIPE = """
import tailrace

def analyses(arrays):
    return {"pod": tailrace.incremental_pca(arrays["u"].astype("f8"), 1, spare=0, components=False, method="auto", version=1)}
"""  # noqa: E501


def case(folder):
    def own(n):
        return {"u": block((8000, 4000), (1000 * n, 0), (1000, 4000), "i1")}

    for name, method, step in (
        ("production", "auto", 0),
        ("trial", "auto" if CONTROL else "full", 0),
        ("production", "auto", 1),
    ):
        os.environ["TAILRACE_SIMULATION"] = name
        (folder / "edge.py").write_text(RECIPE.replace("auto", method))
        with Cluster(folder, 1, "18GB") as cluster:
            recorder, ranks = (
                cluster.keep(),
                [Rank(cluster.address, own(n), rank=n, size=8, first_step=step) for n in range(8)],
            )
            assert all(rank.wait_for_analysis(40) for rank in ranks), said(folder)
            for rank in ranks:
                rank.put(
                    {"u": np.full((1000, 4000), step + 1, "i1")},
                    checkpoint=step == 0,
                    settle=60 * (rank is ranks[-1]),
                )
            if step:
                result = up_to(cluster.client().job("edge"), "pod", 1)[1]
                break
            [rank.close() for rank in ranks]
            assert recorder.wait(120) == 0, said(folder)
    return (
        result.since == 0,
        "the sketch to go on since step 0",
        f"the method {result.value.method!r} since {result.since}: {result.reason[:90]}",
    )


run(case)
