"""Jobs on workers that have exactly the limit which `tailrace plan` names."""

import json
import runpy
import subprocess
import sys
from contextlib import ExitStack

import numpy as np
import pytest

import tailrace
from tests.cluster.memory_sampler import sampling
from tests.system import PATIENCE_S
from tests.unit.harness import grid

RECIPE = """
import numpy as np, tailrace
def analyses(arrays):
    u = arrays["u"]
    return {{"value": {}}}
"""


def planned_limit(recipe, shape, ranks, workers):
    array, cuts = ("x".join(map(str, lengths)) for lengths in (shape, ranks))
    options = ["--array", f"u=float32:{array}", "--ranks", cuts, "--workers", str(workers), "--json"]
    output = subprocess.check_output([sys.executable, "-m", "tailrace", "plan", recipe, *options])
    return json.loads(output)["needs"]["memory_limit_bytes"]


def blocks_of(shape, ranks):
    return [
        tailrace.Block(shape, [start for start, _, _ in box], [stop - start for start, stop, _ in box], "f4")
        for box in grid(shape, ranks).values()
    ]


def assert_runs_within_its_plan(folder, expression, shape, legs, workers):
    """Each of the `legs` is a grid of ranks and a number of steps."""
    (recipe := folder / "recipe.py").write_text(RECIPE.format(expression))
    limit_bytes = max(planned_limit(recipe, shape, ranks, workers) for ranks, _ in legs)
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
    assert_runs_within_its_plan(tmp_path, spectrum, (366, 256, 256), [((2, 1), 2)], workers=2)


def test_concurrent_calls_on_a_joined_step(tmp_path):
    calls = "u.apply(np.max, shape=(), dtype='f4', concurrent=4)"
    assert_runs_within_its_plan(tmp_path, calls, (480, 128, 128), [((8, 1), 8)], workers=4)


@pytest.mark.slow
def test_a_full_pod_through_a_redistribution(tmp_path):
    pod = "tailrace.incremental_pca(u, 4, thin=8, spare=60)"
    assert_runs_within_its_plan(tmp_path, pod, (192, 192, 48), [((48, 1), 10), ((6, 8), 4)], workers=2)
