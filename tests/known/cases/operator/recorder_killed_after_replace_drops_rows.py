"""A recorder that is killed just after a `--replace` never records the old job's last steps.

The old job keeps the steps of the next 6.5 s, and any backlog. campaigns.md: "If it is killed, run it
again, and it goes on after the last recorded step", and the workers keep results until then. So every
accepted step needs its row. The control kills the recorder at the same step, with no replacement.
"""

import time

from common import CONTROL, kill, run, until
from extra import SUM, Cluster, put, rank, rows, said


def case(folder):
    (folder / "edge.py").write_text(SUM)
    with Cluster(folder) as cluster:
        recorder = cluster.keep()
        with rank(cluster.address) as bridge:
            put(bridge, range(10), pause=0.5)
            if not CONTROL:
                cluster.command("submit", "edge.py", "--replace")
                assert until(lambda: "was replaced" in said(folder))
            time.sleep(2)
            kill(recorder)
            put(bridge, range(10, 30), pause=0.5)
            recorder = cluster.keep()
            put(bridge, range(30, 40), pause=0.5)
        assert recorder.wait(60) == 0
    found = rows(folder / "kept", "sum")
    lacking = [step for step in range(40) if found.get(step, [""])[0] != "ok"]
    return (
        not lacking,
        "a row for each of 40 accepted steps",
        f"{lacking} are {[found.get(s) for s in lacking[:1]]}",
    )


run(case)
