"""A worker that a pool starts after its SIGTERM must accept no step that stays unsaved (bug 10102).

At a time limit, every process of two machines gets SIGTERM twice, the second machine's 0.2 s later.
The planner moves the members to the second, whose agent starts workers and recorders just after its signal.
The control tells both agents at once, so that nobody is moved.
"""

import contextlib
import signal
import sys
import threading
import time

import numpy as np
import psutil
from common import CONTROL, cleanup, run, start, until

import tailrace

MEMBERS, PERIOD_S, SKEW_S, GRACE_S = "abcd", 0.2, 0.2, 14
RECIPE = """
import tailrace

def add(total, now):
    return total + now, total + now

def analyses(arrays):
    return {"sum": tailrace.scan(add, 0.0, arrays["u"])}
"""


def case(folder):
    address, receipts, is_over = folder / "scan", {name: [] for name in MEMBERS}, threading.Event()
    (folder / "edge.py").write_text(RECIPE)

    def command(*arguments):
        return start(sys.executable, "-m", "tailrace", *arguments, cwd=folder, stdout=sys.stderr)

    def tell(agent, number):
        """Signals the agent, and then all that it has started. Returns them all."""
        agent.send_signal(number)
        processes = [own := psutil.Process(agent.pid), *own.children(recursive=True)]
        for process in processes:
            with contextlib.suppress(psutil.Error):
                process.send_signal(number)
        return processes

    def kill_all():
        for process in [one for own in agents if own.poll() is None for one in tell(own, signal.SIGSTOP)]:
            with contextlib.suppress(psutil.Error):
                process.kill()

    def simulate(name):
        arrays = {"u": tailrace.Block((2,), (0,), (2,), "f8")}
        bridge = tailrace.Bridge(address, rank=0, size=1, arrays=arrays, simulation=name)
        bridge.wait_for_analysis(60)
        while not is_over.wait(PERIOD_S):
            receipts[name].append(bridge.put({"u": np.ones(2)}, checkpoint=len(receipts[name]) == 4))

    def accepted(name):
        return [own.step for own in receipts[name] if own.status == "accepted"]

    options = "--places", 2 * len(MEMBERS), "--memory-limit", "1GB"
    agents = [command("pool", address, "--machine", machine, *options) for machine in ("m1", "m2")]
    cleanup.callback(kill_all)
    assert until(lambda: address.exists() and len(tailrace.Pool(address).machines()) == 2)
    assert command("submit", address, "edge.py", "--keep", "results").wait() == 0
    for name in MEMBERS:
        threading.Thread(target=simulate, args=[name], daemon=True).start()
    assert until(lambda: all(len(accepted(name)) > 10 for name in MEMBERS))
    for agent in agents * CONTROL:
        agent.terminate()
    for agent in agents:
        tell(agent, signal.SIGTERM)
        tell(agent, signal.SIGTERM)
        time.sleep(SKEW_S * (not CONTROL))
    time.sleep(GRACE_S)
    kill_all()
    is_over.set()
    unsaved = {}
    for name in MEMBERS:
        saved = max(int(path.name.split("-")[1]) for path in folder.glob(f"results/{name}/states/step-*"))
        unsaved[name] = sum(step > saved for step in accepted(name))
    return not any(unsaved.values()), "every accepted step in a saved state", f"unsaved steps: {unsaved}"


run(case)
