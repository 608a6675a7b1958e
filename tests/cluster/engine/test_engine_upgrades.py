"""States that an earlier release made through the engine. No other test's run may pass for their parent."""

import numpy as np
import pytest

import tailrace
from tests.cluster.engine.test_engine_restarts import recipe
from tests.cluster.playing import published
from tests.cluster.saved_states import unit_si_recipe
from tests.reasons import without_parent
from tests.system import ROOT


def test_states_go_on_from_the_release_that_applied_unit_si_in_float32(write, client):
    iterations = np.arange(0.0, 60, 10)
    unbroken = tailrace.evaluate(unit_si_recipe, {"rho": np.outer(iterations, [2] * 4)}, iterations)
    job = client.submit(unit_si_recipe, name="sample", resume=ROOT / "tests/unit/samples/unit-si-states-4")
    try:
        for step in 4, 5:
            write([10 * step], {"dtype": "f4", "unit_si": 2}, CheckpointInterval=10)
            for name, (result,) in published(job.latest()).items():
                assert (name, result.step, result.since, without_parent(result.reason)) == (name, step, 0, "")
                np.testing.assert_allclose(result.value, unbroken[name][step].value, rtol=1e-5)
    finally:
        job.cancel()


@pytest.mark.parametrize("iterations", [[47, 55, 65], [55, 65], [58, 65]], ids=str)
def test_states_go_on_from_the_release_that_guessed_the_beat(iterations, write, client):
    """The sample's run wrote 25, 35, 45, 47, 55 and 58. Its list of runs has the keys `extras` and `beat`."""
    job = client.submit(recipe, name="sample", resume=ROOT / "tests/unit/samples/beat-states-6")
    try:
        write(iterations, FirstOutput=25, CheckpointInterval=40)
        published(job.latest())
        write(
            [75], FirstOutput=25, CheckpointInterval=40
        )  # The sample's run is no second parent of this one.
        result = published(job.latest())["sum"][-1]
        assert (result.step, result.value, result.since, without_parent(result.reason)) == (
            8,
            sum(range(25, 76, 10)),
            3,
            "",
        )
    finally:
        job.cancel()
