"""`--notify` calls a sound alert on a spectrum blind (`spectrum`), and not one that it missed (`missed`)."""

import json
import signal
import subprocess
import sys

from common import CONTROL, cleanup, run, start, until

import tailrace

SPECTRUM = """
def refuse_late_steps(x):
    if x[0] >= 60:
        raise ValueError("broken")
    return x

def analyses(arrays):
    u = arrays["u"]
    tone = tailrace.spectrum(u, length=16, hop=HOP)["density"]
    guarded = u.apply(refuse_late_steps, shape=8, dtype=float)
    return {"tone": tailrace.alert(tone, above=1e9), "guard": tailrace.alert(guarded, above=1e9)}
"""
MISSED = """
def analyses(arrays):
    u = arrays["u"]
    picture = u.apply(lambda x: np.full(250_000, x[0]), shape=250_000, dtype=float)
    hot = tailrace.alert(u == 30, above=0.5)
    return {"guard": picture.map(lambda picture, hot: {"hot": hot, "picture": picture}, hot)}
"""
SIMULATION = """
import sys, time, numpy as np, tailrace
block = tailrace.Block((8,), (0,), (8,), "float64")
with tailrace.Bridge(sys.argv[1], rank=0, size=1, arrays={"u": block}) as bridge:
    assert bridge.wait_for_analysis(60)
    for step in range(100):
        bridge.put({"u": np.full(8, float(step))})
        time.sleep(0.1)
        bridge.wait_for_analysis(10)
        if step in (10, 90):
            print(flush=True)
"""


def notices(folder, recipe, pauses):
    """Runs 100 steps under `submit --notify`, which may be paused from step 10 to step 90."""
    cluster = cleanup.enter_context(tailrace.LocalCluster(2, "500MB"))
    file, log = folder / "guard.py", folder / "notices"
    file.write_text("import numpy as np, tailrace\n" + recipe)
    notify = ["submit", cluster.address, file, "--notify", f"cat >> {log}"]
    command = start(sys.executable, "-m", "tailrace", *notify, stdout=subprocess.DEVNULL)
    simulation = start(sys.executable, "-c", SIMULATION, cluster.address, stdout=subprocess.PIPE)
    for number in signal.SIGSTOP, signal.SIGCONT:
        assert simulation.stdout.readline()
        if pauses:
            command.send_signal(number)
    assert simulation.wait(60) == 0 and until(lambda: command.poll() is not None)
    told = [json.loads(line) for line in log.read_text().splitlines()]
    return [(notice["event"], notice.get("analysis")) for notice in told if notice["event"] != "closed"]


def spectrum(folder):
    told = notices(folder, SPECTRUM.replace("HOP", "1" if CONTROL else "None"), pauses=False)
    return told == [("blind", "guard")], "one `blind`, for the alert that fails", told


def missed(folder):
    told = notices(folder, MISSED, pauses=not CONTROL)
    return any(event in ("fired", "blind") for event, _ in told), "`fired` or `blind`", told


run(missed if "missed" in sys.argv else spectrum)
