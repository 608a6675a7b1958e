"""Jobs on workers that have exactly the limit which `tailrace plan` names."""

import runpy
from contextlib import ExitStack

import numpy as np
import pytest

import tailrace
from tests.cluster.memory_sampler import sampling
from tests.promises.planned_limit import blocks_of, planned_limit, story
from tests.system import PATIENCE_S

RECIPE = """
import numpy as np, tailrace
def analyses(arrays):
    u = arrays["u"]
    return {{"value": {}}}
"""


def assert_runs_within_its_plan(folder, expression, shape, legs, workers, most_mb):
    """Each of the `legs` is a grid of ranks and a number of steps."""
    (recipe := folder / "recipe.py").write_text(RECIPE.format(expression))
    limit_bytes = max(planned_limit([recipe], shape, ranks, workers) for ranks, _ in legs)
    assert limit_bytes <= 1e6 * most_mb, "the plan has grown"
    rng, first = np.random.default_rng(0), blocks_of(shape, legs[0][0])
    with ExitStack() as stack:
        cluster = stack.enter_context(tailrace.LocalCluster(workers, memory_limit=limit_bytes))
        client = stack.enter_context(tailrace.Client(cluster.address))
        job = client.submit(runpy.run_path(recipe, run_name="__main__")["analyses"], name="job")
        bridges = [
            stack.enter_context(
                tailrace.Bridge(cluster.address, rank=n, size=len(first), arrays={"u": block})
            )
            for n, block in enumerate(first)
        ]
        results, sampled = job.results("value", timeout=PATIENCE_S), stack.enter_context(sampling(cluster))
        for ranks, steps in legs:
            if (blocks := blocks_of(shape, ranks)) != first:
                for bridge, block in zip(bridges, blocks, strict=True):
                    bridge.redistribute({"u": block})
            for _ in range(steps):
                assert all(bridge.wait_for_analysis(PATIENCE_S) for bridge in bridges)
                for bridge, block in zip(bridges, blocks, strict=True):
                    bridge.put({"u": rng.random(block.shape, "f4")})
                assert (result := next(results)).status in ("ok", "warmup"), result.reason
    assert sampled.peak_bytes <= limit_bytes


def test_a_spectrum_of_large_pieces(tmp_path):
    spectrum = "(abs(np.fft.fft2(u)) ** 2).mean(axis=1)"
    assert_runs_within_its_plan(tmp_path, spectrum, (366, 256, 256), [((2, 1), 2)], workers=2, most_mb=625)


@pytest.mark.parametrize("transform", ["np.fft.rfft(u)", "u.map(np.fft.rfft)"])
def test_a_transform_of_long_lines_whose_length_is_prime(tmp_path, transform):
    peak = f"abs({transform}).max(axis=(1, 2))"
    assert_runs_within_its_plan(tmp_path, peak, (2, 4_000_037), [((2, 1), 1)], workers=2, most_mb=3410)


@pytest.mark.parametrize("matrix", ["step", "step.rechunk(-1)"])
def test_the_singular_values_of_a_large_square(tmp_path, matrix):
    values = f"u.map(lambda step: np.linalg.svd({matrix})[1])"
    assert_runs_within_its_plan(tmp_path, values, (2000, 2000), [((4, 1), 1)], workers=2, most_mb=1400)


def test_concurrent_calls_on_a_joined_step(tmp_path):
    calls = "u.apply(np.max, shape=(), dtype='f4', concurrent=4)"
    assert_runs_within_its_plan(tmp_path, calls, (480, 128, 128), [((8, 1), 8)], workers=4, most_mb=735)


def test_a_recipe_that_takes_much_memory_to_compile(tmp_path):
    jump = "abs(np.roll(u, 1, axis=1) - u).max(axis=1)"
    assert_runs_within_its_plan(tmp_path, jump, (8_000_000,), [((4,), 1)], workers=4, most_mb=800)


@pytest.mark.slow
def test_a_full_pod_through_a_redistribution(tmp_path):
    pod = "tailrace.incremental_pca(u, 4, thin=8, spare=60)"
    assert_runs_within_its_plan(
        tmp_path, pod, (192, 192, 48), [((48, 1), 10), ((6, 8), 4)], workers=2, most_mb=2260
    )


@pytest.mark.slow
def test_spare_buffers_give_way_to_the_restored_state_of_a_pod_on_the_last_worker(tmp_path):
    assert story(952159, tmp_path) == []
    assert "incremental_pca" in (tmp_path / "a.py").read_text(), "the seed no longer gives this story"
