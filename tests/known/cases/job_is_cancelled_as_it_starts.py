"""A pool's kept job is cancelled before its recorder has followed it. The member is still to end.

In the control the cancel comes once the recorder has.
"""

from common import CONTROL, cleanup, run, until
from extra import Rank, tailrace, total


def running_sum(arrays):
    return {"sum": total(arrays["u"][:, 0])}


def case(folder):
    local = cleanup.enter_context(tailrace.LocalPool(members=1, memory_limit="1GB"))
    pool = cleanup.enter_context(tailrace.Pool(local.address))
    member = Rank(pool.address, simulation="a")
    assert until(lambda: [own.state for own in pool.members()] == ["running"])
    client = pool.client("a")
    pool.submit(running_sum, "flux", keep=folder / "kept")
    assert until(lambda: client.status().jobs)
    if CONTROL:
        assert until(lambda: client.job("flux").present_listing().recorded)
    client.job("flux").cancel()
    pool.cancel("flux")
    member.close()
    return until(lambda: pool.members()[0].state == "ended", 30), "ended", pool.members()[0].state


run(case)
