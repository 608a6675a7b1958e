"""An analyst replaces a dict's job and follows the new one. The ranks redistribute two steps later.

B1, G2, P1 and P4: `replace` takes over between two steps, and a reader gets every published result, or
ResultsMissed. So the old job's results and the new one's cover all 100 accepted steps. The control does
not redistribute.
"""

from common import CONTROL, local_cluster, read, run
from extra import Rank


def case(folder):
    cluster, client = local_cluster()
    rank = Rank(cluster)
    u = client.array("u", timeout=60)
    old = client.submit({"peak": u.max(axis=1)}, "watch")
    rank.do("put(12)")
    new = client.submit({"peak": abs(u).max(axis=1)}, "watch", replace=True)
    rank.begin(
        f"put(2); time.sleep(2); {CONTROL} or bridge.redistribute(arrays); put(86); assert bridge.close().accepted == 100"  # noqa: E501
    )
    followed = [result.step for result in new.results("peak", timeout=60)]
    rank.finish()
    missing = sorted(set(range(100)) - {*read(old, "peak"), *followed})
    published = len(set(missing) & set(read(new, "peak")))
    got = f"{len(missing)} missing with no error ({missing[:1]} to {missing[-1:]}), of which {published} were published"  # noqa: E501
    return not missing, "a result for each of 100 steps", got


run(case)
