"""States that this and earlier versions saved, and a rollback to one that the workers have long forgotten."""

import shutil
from dataclasses import asdict, is_dataclass

import numpy as np
import pytest

import tailrace
from tailrace.campaign import files
from tests.cluster.saved_states import RESTART, field, recipe, simulate
from tests.system import ROOT

STEPS = range(RESTART, RESTART + 3)


def assert_close(value, expected):
    if not is_dataclass(value):
        np.testing.assert_allclose(value, expected, atol=1e-9)
        return
    for name in "n_samples", "explained_variance", "mean":
        if asdict(expected)[name] is not None:
            np.testing.assert_allclose(getattr(value, name), getattr(expected, name), rtol=1e-4, atol=1e-5)


@pytest.mark.parametrize("number", [1, 2])
def test_the_sample_of_each_format_resumes_and_can_be_added_to(cluster, client, tmp_path, number):
    """Format 1 is what Tailrace 0.4.0 wrote. It has no lags or windows, so those warm up."""
    path = shutil.copytree(ROOT / "tests/unit/samples" / f"built-in-states-{number}", tmp_path / "states")
    before = {each.folder for each in files.read_history(path).snapshots}
    unbroken = tailrace.evaluate(recipe, {"phi": np.array([*map(field, range(STEPS.stop))])})
    job = client.submit(recipe, name="sample", resume=path)
    results = simulate(cluster.address, job, STEPS, [0, 5, 17, 24])
    job.save(path)
    job.cancel()
    for name, own in results.items():
        if number == 1 and name in ("increments", "window"):
            assert own[0].status == "warmup"
            continue
        for result in own:
            assert_close(result.value, unbroken[name][result.step].value)
        assert [result.since for result in own] == [None if name == "window" else 0] * len(STEPS)
        assert [bool(result.reason) for result in own] == [number == 1, False, False]
        assert number == 2 or "format 1" in own[0].reason
    assert before < {each.folder for each in files.read_history(path).snapshots}
