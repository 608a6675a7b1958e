"""A scan's initial function in a campaign of several runs."""

import numpy as np

import tailrace
from tests.system import PATIENCE_S


def test_a_resumed_scan_needs_nothing_of_its_initial_function(cluster, client):
    def equilibrium(first):
        if first.max() > 1:
            raise RuntimeError("the fit does not converge")
        return first * 0

    def analyses(arrays):
        total = tailrace.scan(
            lambda total, now: (total + now,) * 2,
            lambda first: first.map_blocks(equilibrium, dtype=float),
            arrays["u"],
        )
        return {"sum": total[:, 0]}

    results = client.submit(analyses).results("sum", timeout=PATIENCE_S)
    arrays = {"u": tailrace.Block((4,), (0,), (4,), float)}
    for first in 0, 2:
        with tailrace.Bridge(cluster.address, rank=0, size=1, arrays=arrays, first_step=first) as bridge:
            for step in first, first + 1:
                bridge.wait_for_analysis(PATIENCE_S)
                bridge.put({"u": np.full(4, step + 1.0)}).wait(PATIENCE_S)
    assert [next(results).value for _ in range(4)] == [1, 3, 6, 10]
