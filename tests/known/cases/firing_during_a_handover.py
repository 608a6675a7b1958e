"""An alert is replaced, and the old one still has the steps that were promised. It fires on one of them.

`watch` begins after the replacement, and before that step is put. In the control it begins first.
`recorder`: `submit --keep --notify --replace` is killed and run again before it. In the control it stays.
Expected: `fired` or `blind`.
"""

import json
import time

from common import CONTROL, kill, read, run, until
from extra import Cluster, Rank, np, variant

RECIPE = """
import tailrace
def analyses(arrays):
    return {"alert": tailrace.alert(arrays["u"], above=%s)}
"""
NOTIFY = "--notify", "cat >> events"


def case(folder):
    def started(log, *words):
        command = cluster.start(words[0], cluster.address, *words[1:], log=log)
        assert until(lambda: any(word in (folder / log).read_text() for word in ("Waiting", "Recording")))
        time.sleep(1)
        return command

    cluster = Cluster(folder)
    client, records = cluster.client(), variant("watch", "recorder") == "recorder"
    keep = ("--keep", "out") if records else ()
    (folder / "guard.py").write_text(RECIPE % "1e6")
    first = cluster.start("submit", cluster.address, "guard.py", *keep)
    rank = Rank(cluster.address)
    rank.play(range(20))
    old = client.job("guard")
    kill(first)
    (folder / "guard.py").write_text(RECIPE % "2e6")
    if records:
        command = started("first.log", "submit", "guard.py", "--replace", *keep, *NOTIFY)
        if not CONTROL:
            kill(command)
            started("second.log", "submit", "guard.py", *keep, *NOTIFY)
    else:
        if CONTROL:
            started("watch.log", "watch", "guard", *NOTIFY)
        assert cluster.start("submit", cluster.address, "guard.py", "--replace").wait(60) == 0
        if not CONTROL:
            started("watch.log", "watch", "guard", *NOTIFY)
    rank.play(range(20, 26), lambda step: {"u": np.full(8, 1e9 * (step == 21))})
    rank.close()
    assert read(old, "alert")[21].value.fired
    path = folder / "events"
    assert until(lambda: path.exists() and "closed" in path.read_text(), 20)
    events = [json.loads(line)["event"] for line in path.read_text().splitlines()]
    return "fired" in events or "blind" in events, "a notice of step 21", events


run(case)
