"""No move, and no other process, changes the numbers of `tailrace.noise`."""

import os
import signal
from contextlib import ExitStack

import numpy as np
import psutil
import pytest

import tailrace
from tests.system import PATIENCE_S

ARRAYS = {"u": tailrace.Block((2,), (0,), (2,), "f8")}


def noise_from(rng, concurrent=1):
    def noise_and_process(_):
        return np.array([rng.random(), os.getpid()])

    def recipe(arrays):
        return {"noise": arrays["u"].apply(noise_and_process, shape=2, dtype=float, concurrent=concurrent)}

    return recipe


def bridge_to(cluster):
    return tailrace.Bridge(cluster.address, rank=0, size=1, arrays=ARRAYS)


def play(bridge, results):
    played = []
    for _ in range(3):
        assert bridge.wait_for_analysis(PATIENCE_S)
        bridge.put({"u": np.zeros(2)})
        played.append(next(results))
    return played


@pytest.mark.parametrize(("seed", "concurrent"), [(1, 1), (1, 2), (None, 1)])
@pytest.mark.parametrize("move", ["dead executor", "redistribution", "redistribution of a dict"])
def test_a_move_changes_no_draw(move, seed, concurrent, cluster, client):
    recipe = noise_from(tailrace.noise(seed), concurrent)
    with ExitStack() as stack:
        bridge = stack.enter_context(bridge_to(cluster))
        job = client.submit(recipe({"u": client.array("u", PATIENCE_S)}) if "dict" in move else recipe)
        stack.callback(job.cancel)
        before = play(bridge, results := job.results("noise", timeout=PATIENCE_S))
        if move == "dead executor":
            (executor := psutil.Process(int(before[-1].value[1]))).send_signal(signal.SIGKILL)
            executor.wait(PATIENCE_S)
        else:
            bridge.redistribute(ARRAYS)
        after = play(bridge, results)
    drawn = [result.value[0] for result in before + after]
    assert len(set(drawn)) == 6 and not any(result.reason for result in before + after)
    expected = [result.value[0] for result in tailrace.evaluate(recipe, {"u": np.zeros((6, 2))})["noise"]]
    assert (drawn == expected) == (seed is not None)


@pytest.mark.parametrize("is_submitted_again", [False, True])
def test_each_run_has_noise_of_its_own_if_there_is_no_seed(is_submitted_again, cluster, client):
    recipe, noise = noise_from(tailrace.noise()), set()
    with ExitStack() as stack:
        for run in range(2):
            if is_submitted_again or not run:
                stack.close()
                stack.callback((job := client.submit(recipe)).cancel)
                results = job.results("noise", timeout=PATIENCE_S)
            with bridge_to(cluster) as bridge:
                noise |= {result.value[0] for result in play(bridge, results)}
    assert len(noise) == 6
