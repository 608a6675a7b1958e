"""A derivative whose lags are carried, across a restart just after the time has gone back."""

import numpy as np
import pytest

from tailrace import derivative
from tests.unit.campaign.chain import Chain


@pytest.mark.parametrize("order", [1, 2])
@pytest.mark.parametrize("restart", [5, 6, 7])
def test_no_slope_is_taken_against_a_stray_time_that_fell_on_a_warmup(tmp_path, restart, order):
    true_times = np.array([1.0, 2, 3, 4, 4, 6, 7, 8, 9, 10])
    chain = Chain(tmp_path, true_times[:, None] ** order, np.where(true_times == 6, 0, true_times))
    results = [
        result
        for steps in (restart, len(true_times) - restart)
        for result in chain.run(lambda u: derivative(u.mean(axis=1), order=order), (1,), steps)
    ]
    np.testing.assert_allclose([each.value for each in results if each.status == "ok"], order)
    assert results[-1].status == "ok"
