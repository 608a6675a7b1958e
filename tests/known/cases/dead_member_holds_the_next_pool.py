"""A pool's only machine loses power with its member, and the pool is started on another. It needs root.

Expected: a new member is served there. In the control the old machine still refuses connections.
"""

import signal

from common import CONTROL, processes_of, run
from extra import Network
from pools import Scan, is_served

from tests.promises.harness.processes import send


def case(folder):
    scan = Scan(folder, network)
    command = scan.add_machine("m1", 2)
    pool = scan.submit()
    (old := scan.member("a")).play(range(20), marks=[9, 19])
    network.on("m2")
    if not CONTROL:
        network.cut("m1", "m2", "here")
    send(signal.SIGKILL, processes_of([command, old.process]))
    scan.add_machine("m2", 2)
    served = is_served(scan.member("b"), 60)
    seats = {member.name: (member.state, member.remark) for member in pool.members()}
    return served, "a step of b to be accepted within 60 s", seats


network = Network()
run(case)
