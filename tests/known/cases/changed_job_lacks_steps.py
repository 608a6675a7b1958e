"""A pool's kept job is cancelled and submitted again with one more analysis, while a member puts steps.

Expected: the unchanged sum has every step whose row is `ok`. In the control the job is left alone.
"""

import threading

from common import CONTROL, run, until
from extra import np, tailrace
from pools import Scan, running_sum


def case(folder):
    scan = Scan(folder)
    scan.add_machine("m1", 2)
    pool, member, verdicts, has_ended = scan.submit(), scan.member("a"), [], threading.Event()

    def simulate():
        while not has_ended.is_set():
            member.wait_for_analysis(60)
            verdicts.append(member.put({"u": np.ones(8)}, float(len(verdicts))))

    (simulation := threading.Thread(target=simulate, daemon=True)).start()
    assert until(lambda: verdicts.count("accepted") > 50)
    if not CONTROL:
        pool.cancel("flux")
        scan.submit(lambda arrays: running_sum(arrays) | {"first": arrays["u"][:, 0]})
    assert until(lambda: len(pool.client("a").status().jobs) > 1 or CONTROL)
    position = len(verdicts)
    assert until(lambda: verdicts[position:].count("accepted") > 200)
    has_ended.set(), simulation.join(), member.close()
    assert until(lambda: pool.members()[0].state == "ended")
    rows = tailrace.open_results(scan.kept, simulation="a")["sum"]
    sums = rows.value.values[rows.status.values == "ok"]
    return sums[-1] == len(sums), f"a sum of {len(sums)} steps", f"{sums[-1]:.0f}"


run(case)
