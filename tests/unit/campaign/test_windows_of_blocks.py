"""Windows of each block's values fill up again after a restart on other blocks, and keep their beat."""

import numpy as np
import pytest

import tailrace
from tests.unit.campaign.chain import Chain

LEVELS = np.arange(1.0, 25)
DATA = np.broadcast_to(LEVELS[:, None], (24, 8))


def rate(u):
    means = u.map_blocks(lambda block: block.mean(keepdims=True), chunks=(1,), dtype=float)
    growth = tailrace.derivative(means).window(3, hop=4).mean(axis=1)
    return (growth / means.window(4, hop=4).mean(axis=1)).max(axis=1)


@pytest.mark.parametrize("restarts, due", [([8], [11, 15, 19]), ([9], [15, 19]), ([9, 11, 13], [15, 19])])
def test_two_hopping_windows_meet_again(tmp_path, restarts, due):
    chain, results = Chain(tmp_path, DATA, LEVELS), []
    chain.run(rate, ([4],), restarts[0])
    for steps in np.diff([*restarts, 20]):
        results += chain.run(rate, ([3],), int(steps))
    found = {result.step: result.value for result in results if result.status == "ok"}
    assert found == pytest.approx({step: 1 / (step - 0.5) for step in due})
