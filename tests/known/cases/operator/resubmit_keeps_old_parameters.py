"""On a standing cluster, `submit --keep` silently goes on with the old job although the recipe's input has
changed.

The recipe reads `factor.txt` at its top. The first recorder ends well with its run. The analyst changes
that file, and gives the same command for the next run. It runs the recipe, and throws the outcome away.
The results must use the new factor, or the command must refuse or warn, as it does in the control, where a
comment is added too.
"""

from common import CONTROL, run
from extra import Cluster, put, rank, rows, said

RECIPE = """
FACTOR = float(open("factor.txt").read())

def analyses(arrays):
    return {"scaled": FACTOR * arrays["u"][:, 0]}
"""


def case(folder):
    with Cluster(folder) as cluster:
        for first, factor in (0, 1), (10, 1000):
            (folder / "factor.txt").write_text(str(factor))
            (folder / "edge.py").write_text(RECIPE + f"# {factor}" * CONTROL)
            recorder = cluster.keep()
            if "--replace" in said(folder):
                return first > 0, "the new factor, or a refusal", said(folder).splitlines()[-1]
            with rank(cluster.address, first) as bridge:
                put(bridge, range(first, first + 10))
            assert recorder.wait(60) == 0
    found = rows(folder / "kept", "scaled")[10]
    return found[1] == 10_000, "10000 at step 10, or a refusal", found


run(case)
