"""A simulation that can restart at any step, a recipe with every kind of state, and an unbroken run of both.

As a program it plays all ranks up to a step, and then waits to be killed.
"""

import subprocess
import sys
import time
from contextlib import contextmanager
from functools import cache

import dask.array as da
import numpy as np
from dask.delayed import delayed

import tailrace
from tests.system import ROOT, wait_to_join
from tests.unit.harness import grid

SHAPE, STEPS, CHECKPOINT_EVERY = (36, 20), 30, 5


@cache
def history(dtype="float64"):
    """Three waves, so that a truncated PCA drops nothing."""
    t, x, y = np.ogrid[:STEPS, : SHAPE[0], : SHAPE[1]]
    return (3 * np.sin(x / 5 - t / 3) * np.cos(y / 4) + np.cos(x / 3 + y / 7) * np.sin(t * t / 9)).astype(
        dtype
    )


def running_mean(state, step):
    count, mean = state
    mean = mean + (step - mean) / (count + 1)
    return (count + 1, mean), mean


def recipe(level=3.0, components=2):
    def remember(peaks, peak):
        peaks = delayed(lambda old, new: (*old, round(float(new), 9)))(peaks[0], peak)
        return [peaks], peaks

    def analyses(arrays):
        phi = arrays["phi"]
        return {
            "exact": tailrace.incremental_pca(phi, components, feature_axes=2),
            "pod": tailrace.incremental_pca(phi, components),
            "mean": tailrace.scan(
                running_mean, lambda step: (0, da.zeros_like(step)), np.gradient(phi, axis=1)
            ),
            "peaks": tailrace.scan(remember, [delayed(())], phi.map(lambda step: (step**2).max())),
            "change": (phi - phi.lag(2)).sum(axis=(1, 2)),
            "high": tailrace.alert(phi, above=level),
        }

    return analyses


def recipe_behind(gate, level=3.0):
    """It does not compile until the file `gate` exists, and makes `gate.waiting` meanwhile."""
    analyses = recipe(level)

    def gated(arrays):
        while not gate.exists():
            gate.with_suffix(".waiting").touch()
            time.sleep(0.01)
        return analyses(arrays)

    return gated


STATEFUL = ("exact", "pod", "mean", "peaks")


@cache
def unbroken():
    return tailrace.evaluate(recipe(), {"phi": history()})


def check(name, steps, values):
    """Compares an analysis' values with those of the unbroken run."""
    for step, value in zip(steps, values, strict=True):
        expected = unbroken()[name][step].value
        if name in ("exact", "pod"):
            assert value.n_samples == expected.n_samples
            np.testing.assert_allclose(
                value.explained_variance, expected.explained_variance, rtol=1e-6, atol=1e-9
            )
            np.testing.assert_allclose(value.mean, expected.mean, atol=1e-9)
            if step > 3:
                np.testing.assert_allclose(abs(value.components), abs(expected.components), atol=1e-5)
        else:
            np.testing.assert_allclose(value, expected, atol=1e-9)


class Simulation:
    def __init__(self, address, split, first_step=0, dtype="float64"):
        self.step, self._history, self._boxes = first_step, history(dtype), grid(SHAPE, split)
        self.bridges = [
            tailrace.Bridge(
                address,
                rank=rank,
                size=len(self._boxes),
                arrays={
                    "phi": tailrace.Block(SHAPE, [a for a, _, _ in box], [b - a for a, b, _ in box], dtype)
                },
                first_step=first_step,
                buffer_bytes=8 * self._history[0].nbytes // len(self._boxes),
            )
            for rank, box in self._boxes.items()
        ]
        wait_to_join(*self.bridges)

    def put_until(self, stop, wait=True):
        """The step before each multiple of `CHECKPOINT_EVERY` is a checkpoint."""
        for step in range(self.step, stop):
            assert all(bridge.wait_for_analysis(60) for bridge in self.bridges)
            checkpoint, self.step = (step + 1) % CHECKPOINT_EVERY == 0, step + 1
            pieces = [
                self._history[step][tuple(slice(*span) for span in box)] for box in self._boxes.values()
            ]
            receipts = [
                bridge.put({"phi": piece}, wait=False, checkpoint=checkpoint)
                for bridge, piece in zip(self.bridges, pieces, strict=True)
            ]
            for receipt in receipts if wait else ():
                receipt.wait(60)
                assert receipt.status == "accepted"

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        for bridge in self.bridges:
            bridge.close()


@contextmanager
def killed_at(address, split, first_step, stop):
    """A simulation that has put the steps before `stop`, and is killed as the context ends."""
    command = [sys.executable, "-m", __name__, address, *map(str, (first_step, stop, *split))]
    with subprocess.Popen(command, cwd=ROOT, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout.readline()
            yield
        finally:
            process.kill()


if __name__ == "__main__":
    first, last, *ranks = map(int, sys.argv[2:])
    Simulation(sys.argv[1], ranks, first).put_until(last)
    print("put", flush=True)
    time.sleep(600)
