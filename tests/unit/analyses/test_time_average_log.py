"""A large time average saves its mean on one step in four, and keeps a log of the steps in between."""

import numpy as np
import pytest

from tailrace import time_average
from tailrace.campaign import stored_values
from tailrace.executor import packing
from tailrace.executor.kernels import running_means
from tests.unit.harness import Simulation

RANKS, STEPS = 8, 11
TIMES = np.array([0, 0, 1, 1.5, 1.5, 4, 3, 5, 7.25, 8, 11])
"""Time stands still twice, and has one stray value."""


def simulation(dtype="f4", steps=STEPS):
    field = np.random.default_rng(0).standard_normal((STEPS, RANKS, 70_000)).astype(dtype)
    return Simulation({"x": field[:steps]}, (RANKS,), times=TIMES[:steps])


@pytest.mark.parametrize("dtype", ["f4", "f8"])
@pytest.mark.parametrize("before", [lambda x: x, lambda x: x * x - x.lag(1)], ids=["piece", "computed"])
def test_the_log_changes_no_bit(dtype, before, monkeypatch):
    def results():
        sim = simulation(dtype)
        return sim.run(time_average(before(sim["x"])))

    logged = results()
    monkeypatch.setattr(running_means, "LEAST_LOGGED_BYTES", np.inf)
    np.testing.assert_equal(logged, results())


@pytest.mark.parametrize("steps", [8, 9, 10, 11])
def test_each_step_sends_and_holds_what_the_plan_says_on_a_worker_with_every_second_rank(steps):
    sim = simulation(steps=steps)
    mean, ranks = time_average(sim["x"]), range(0, RANKS, 2)
    spec = sim.compile(mean)
    sim.run(mean)
    blobs = [
        (step, len(blob)) for rank in ranks for (step, _), blob in sim.last_run.state[rank].blobs.items()
    ]
    sent_bytes = sum(size_bytes for step, size_bytes in blobs if step == steps - 1)
    assert sent_bytes == sum(spec.renewed_bytes[rank] for rank in ranks) == 1.5 * len(ranks) * 4 * 70_000
    assert sum(size_bytes for _, size_bytes in blobs) == sum(spec.state_bytes[rank] for rank in ranks)


def test_a_state_that_outlives_its_run_has_the_plain_mean():
    sim = simulation()
    mean = time_average(sim["x"])
    states, last = sim.compile(mean).states, sim.run(mean)[STEPS - 1].value
    for rank in range(RANKS):
        carried = packing.unpack(sim.last_run.state[rank].packed, sim.last_run.state[rank].blobs.values())
        (stored,) = (
            array for array in stored_values.from_carried(carried, states).values() if array.dtype == float
        )
        np.testing.assert_array_equal(stored, last[rank : rank + 1])
