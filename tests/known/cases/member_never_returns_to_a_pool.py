"""`tailrace stop` ends a pool while a member runs, and the pool is started again in the same folder.

Expected: the member's steps are accepted again, as on an ordinary cluster. In the control two signals end the
pool's command instead.
"""

import time

from common import CONTROL, run
from pools import Scan, is_served


def case(folder):
    scan = Scan(folder)
    command = scan.add_machine("m1", 4)
    scan.submit()
    (member := scan.member("a")).play(range(10))
    if CONTROL:
        command.terminate(), time.sleep(1), command.terminate()
    else:
        scan.stop()
    command.wait(60)
    scan.add_machine("m1", 4)
    if not CONTROL:
        scan.submit()  # The stop has taken the pool's jobs away.
    return (served := is_served(member)), "an accepted step within 45 s", "one" if served else "none"


run(case)
