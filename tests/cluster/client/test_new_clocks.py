"""A peek at a time average, in a step whose time has gone back."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import tailrace
from tests.cluster.batch_jobs import bridge_at, put
from tests.cluster.campaign.test_adopting import no_job_is_left  # noqa: F401
from tests.system import eventually


def means(arrays):
    u = arrays["u"][:, 0]
    mean = tailrace.time_average(u)
    return {"alone": mean, "beside a lag": mean + 0 * u.lag(1)}


@pytest.mark.parametrize("name", ["alone", "beside a lag"])
def test_a_peek_at_a_step_that_goes_back_gets_the_new_average(cluster, client, name):
    def is_answered():
        put(bridge, [next(steps)], time=lambda step: -float(step))
        return peek.done()

    steps = iter(range(2, 10_000))
    with bridge_at(cluster.address, 0) as bridge, ThreadPoolExecutor(1) as pool:
        analysis = means(client.arrays())[name]
        client.submit({name: analysis})
        put(bridge, range(2))
        peek = pool.submit(client.peek, analysis, 30)
        eventually(is_answered)
    assert peek.result() in np.arange(2, next(steps))
