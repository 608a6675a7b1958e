"""What each analysis of `recipes.py` must give, in plain NumPy."""

import zlib
from collections.abc import Iterable, Iterator

import numpy as np

from tests.promises.mixed import data
from tests.promises.mixed.record import Step

STRIDES = {"third": 3}
SHARDS = ("upper", "lower")


def digest(array: np.ndarray) -> int:
    return zlib.crc32(np.ascontiguousarray(array))


def _of_one_step(analysis: str, step: Step, repeats: int):
    phi = data.field(step.salt).astype("f8")
    if analysis in ("spectrum", "fast"):
        particles = data.particles(step.salt, 0, step.particles)
        if analysis == "fast":
            return particles["id"][particles["x"] > 980].sum()
        return np.histogram(particles["x"], bins=10, range=(0, 1000))[0]
    if analysis in SHARDS:
        return digest(np.array_split(data.field(step.salt, repeats), len(SHARDS))[SHARDS.index(analysis)])
    if analysis == "slope":
        return np.gradient((phi * 2**60) ** 2 * np.linspace(1, 2, data.PATTERN), axis=0).sum(axis=1)
    if analysis == "third":
        phi = phi[30:200:7]
    if analysis == "alert":
        return np.count_nonzero(phi > 1000) * repeats
    return phi if analysis == "travelled" else phi.sum(axis=1) * repeats


def values(analysis: str, used: Iterable[tuple[int, Step]], repeats: int) -> Iterator:
    """The value after each of the steps that the analysis has used, or None during its warm-up."""
    total, first, previous, before = 0, None, None, None
    for number, step in used:
        now = _of_one_step(analysis, step, repeats)
        if analysis in ("total", "third", "spectrum"):
            yield (total := total + now)
        elif before is None:
            first = number
            yield None if analysis == "travelled" else now
        elif analysis == "travelled":
            yield (total := total + abs(now - before).sum(axis=1) * repeats)
        elif analysis == "average":
            total = total + (now + before) / 2 * (number - previous)
            yield total / (number - first)
        else:
            yield now
        previous, before = number, now
