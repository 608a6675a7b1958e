"""One of a pool's three machines is cut off from the network, and still reaches the folder. It needs root.

`full`: three members fill the pool, and its time limit comes. Every accepted step is to be in a saved state.
In the control the machine is killed too.

`behind`: the same, but the ranks run on that machine.

`ranks`: a member runs on that machine, and its steps are to be accepted. The control has only two machines.

`newcomer`: a member comes during the cut, and the other two machines are to serve it.
"""

import ctypes
import signal
import sys
import time

import psutil
from common import CONTROL, cleanup, processes_of, run, start, until
from extra import Network, Rank, np, tailrace, total, variant

from tests.promises.harness.processes import send

MODE = variant("full", "behind", "ranks", "newcomer")
MACHINES = ["m1", "m2"] if CONTROL and MODE == "ranks" else ["m1", "m2", "m3"]
PLACES = 4 if MODE == "newcomer" else 2
PR_SET_CHILD_SUBREAPER = 36


def running_sum(arrays):
    return {"sum": total(arrays["u"][:, 0])}


def play(members, seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        for member in members.values():
            member.put({"u": np.ones(8)}, settle=0)
        time.sleep(0.2)


def case(folder):
    # A pool's clusters outlive its commands. As this process' children, they still end with the case.
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    cleanup.callback(lambda: send(signal.SIGKILL, processes_of([psutil.Process()])[1:]))
    pool = cleanup.enter_context(tailrace.Pool(folder / "scan"))
    pool.submit(running_sum, "flux", keep=folder / "kept")
    words = sys.executable, "-m", "tailrace", "pool", pool.address, "--interface", "e0", "--places", PLACES
    agents = [
        start(*network.on(name), *words, "--memory-limit", "1GB", "--machine", name) for name in MACHINES
    ]
    assert until(lambda: len(pool.machines()) == len(MACHINES))
    names = "abc" if MODE in ("full", "behind") else "a"
    place = network.on("m1") if MODE in ("behind", "ranks") else ()
    members = {name: Rank(pool.address, on=place, simulation=name) for name in names}
    assert all(member.wait_for_analysis(60) for member in members.values())
    play(members, 2)
    network.cut("m1", *MACHINES[1:], "here")
    if MODE == "newcomer":
        time.sleep(15)
        newcomer = Rank(pool.address, simulation="b")
        is_served = until(lambda: newcomer.put({"u": np.ones(8)}, settle=0.5) == "accepted", 45)
        seats = {member.name: (member.state, member.machines) for member in pool.members()}
        return is_served, "a step of b to be accepted within 45 s", seats
    if MODE == "ranks":
        play(members, 35)
        latest = [*members["a"].statuses().values()][-30:-5]
        return "accepted" in latest, "accepted steps 30 s into the cut", set(latest)

    if CONTROL:
        send(signal.SIGKILL, processes_of([agents.pop(0)]))
    play(members, 20)
    send(signal.SIGTERM, processes_of(agents))
    play(members, 5)

    def unsaved(name):
        paths = folder.glob(f"kept/{name}/states/step-*")
        saved = max((int(path.name.split("-")[1]) for path in paths), default=-1)
        return sum(step > saved and status == "accepted" for step, status in members[name].statuses().items())

    is_saved = until(lambda: not any(map(unsaved, names)), 15)
    return is_saved, "no unsaved step", {name: unsaved(name) for name in names}


network = Network()
run(case)
