"""What `--notify` tells of an alert. The first argument chooses the story.

`uneven`: the time step shrinks by a tenth, and then the signal of an alert on a spectrum blows up.
Expected: `fired` or `blind`. In the control the time step stays.
In the others, `submit --keep --notify` is killed and run again, which their controls leave out.
`lasting`: an alert fires from before the kill to the end. Expected: one `fired`.
`behind`: a slow alert fires meanwhile, on a step of an earlier leg. Expected: `fired` or `blind`.
`aborted`: the rank is killed meanwhile. Expected: `aborted`.
"""

import json
import time

from common import CONTROL, kill, run, until
from extra import Cluster, Rank, block, np, tailrace, variant

RECIPE = """
import time, tailrace
def slowly(x):
    time.sleep(6 if x.max() == 3 else 0)
    return x.max()
def analyses(arrays):
    u = arrays["u"]
    return {"alert": tailrace.alert(%s, above=1e6)}
"""


class Guarded:
    def __init__(self, folder, watched="u"):
        self.folder, self.cluster, self.log = folder, Cluster(folder), folder / "commands.log"
        self.cluster.client()
        (folder / "guard.py").write_text(RECIPE % watched)
        (folder / "events").touch()
        self.log.touch()
        self.submit()
        self.rank = Rank(self.cluster.address)

    def submit(self):
        earlier = self.log.read_text().count("Recording job")
        options = "--keep", "out", "--notify", "cat >> events"
        self.command = self.cluster.start("submit", self.cluster.address, "guard.py", *options)
        assert until(lambda: self.log.read_text().count("Recording job") > earlier)

    def without_command(self, meanwhile):
        if not CONTROL:
            kill(self.command)
        meanwhile()
        if not CONTROL:
            self.submit()
        time.sleep(4)

    def events(self):
        events = map(json.loads, (self.folder / "events").read_text().splitlines())
        return [(event["event"], event.get("step")) for event in events]

    def close(self):
        self.rank.close()
        assert self.command.wait(30) == 0
        return self.events()


def uneven(folder):
    def clock(step):
        return step - (0 if CONTROL else 0.1) * max(0, step - 20)

    guarded = Guarded(folder, 'tailrace.spectrum(u[:, 0], length=8)["density"]')
    guarded.rank.play(range(80), lambda step: {"u": np.full(8, np.sin(step) * 1e9 ** (step > 40))}, clock)
    events = guarded.close()
    return any(kind in ("fired", "blind") for kind, _ in events), "fired or blind", events


def lasting(folder):
    def data(step):
        return {"u": np.full(8, 1e9 * (step >= 5))}

    guarded = Guarded(folder)
    guarded.rank.play(range(10), data)
    time.sleep(5)
    guarded.without_command(lambda: guarded.rank.play(range(10, 20), data))
    events = guarded.close()
    return [step for kind, step in events if kind == "fired"] == [5], "one firing", events


def behind(folder):
    guarded = Guarded(folder, "u.apply(slowly, shape=(), dtype=float)")
    for step in range(60):
        if step == 10:
            guarded.rank.redistribute({"u": block()})
        assert step not in (0, 10) or guarded.rank.wait_for_analysis()
        guarded.rank.put({"u": np.full(8, {3: 3.0, 4: 3.0, 7: 1e9}.get(step, 0.0))}, settle=0)
        time.sleep(0.1 if step < 10 else 0.2)
    guarded.without_command(lambda: time.sleep(12))
    events, rows = guarded.close(), tailrace.open_results(folder / "out")["alert"]
    assert rows.fired.sel(step=7) == 1
    return any(kind in ("fired", "blind") for kind, _ in events), "a notice of step 7", events


def aborted(folder):
    guarded = Guarded(folder)
    guarded.rank.play(range(10))
    time.sleep(2)
    guarded.without_command(lambda: kill(guarded.rank.process) or time.sleep(8))
    assert until(lambda: "was aborted" in guarded.log.read_text())
    return until(lambda: ("aborted", None) in guarded.events(), 5), "aborted", guarded.events()


stories = {story.__name__: story for story in (uneven, lasting, behind, aborted)}
run(stories[variant(*stories)])
