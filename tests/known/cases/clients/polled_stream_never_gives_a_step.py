"""An asyncio viewer waits for a stream's next step for one frame at a time (1/60 s). A step has 96 MB.

P4 and T1: `async for` works on a stream, and cancelling it loses nothing. So the viewer must get the run's
three steps within 30 s. The control does not cancel.
"""

import asyncio
import time

from common import CONTROL, local_cluster, run
from extra import simulation

SOURCE = """
import sys, numpy as np, tailrace
u = np.ones(12_000_000)
with tailrace.Bridge(sys.argv[1], rank=0, size=1, arrays={"u": tailrace.Block(u.shape, (0,), u.shape, "f8")}) as bridge:
    for step in range(3):
        assert bridge.wait_for_analysis(60)
        bridge.put({"u": u})
"""  # noqa: E501


async def follow(stream):
    steps, end = [], time.monotonic() + 30
    while len(steps) < 3 and time.monotonic() < end:
        try:  # noqa: SIM105
            steps.append((await asyncio.wait_for(anext(stream), 30 if CONTROL else 1 / 60)).step)
        except TimeoutError:
            pass  # Here the viewer would draw a frame.
    return steps


def case(folder):
    cluster, client = local_cluster(memory_limit="3GB")
    solver = simulation(cluster, SOURCE)
    stream = client.stream({"u": client.array("u", timeout=60)})
    assert solver.wait(90) == 0
    steps = asyncio.run(follow(stream))
    return steps == [0, 1, 2], "the steps [0, 1, 2]", steps


run(case)
