"""One of a pool's three machines is cut off from the network, and still reaches the folder. It needs root.

Expected: a new member is served by the other two, which have room. In the control that machine pauses.
"""

import signal
import time

from common import CONTROL, processes_of, run
from extra import Network
from pools import Scan, is_served

from tests.promises.harness.processes import send


def case(folder):
    scan = Scan(folder, network)
    first, *_ = (scan.add_machine(name, 4) for name in ("m1", "m2", "m3"))
    pool = scan.submit()
    scan.member("a").play(range(10))
    if CONTROL:
        send(signal.SIGSTOP, processes_of([first]))
    else:
        network.cut("m1", "m2", "m3", "here")
    time.sleep(15)
    served = is_served(scan.member("b"))
    seats = {member.name: (member.state, member.machines) for member in pool.members()}
    return served, "a step of b to be accepted within 45 s", seats


network = Network()
run(case)
