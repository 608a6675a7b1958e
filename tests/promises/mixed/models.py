"""What each analysis of `recipes.py`, `moments.py` and `guard.py` must give, in plain NumPy."""

import zlib
from collections.abc import Iterable, Iterator

import numpy as np
import scipy.signal

from tests.promises.mixed import data, guard, moments
from tests.promises.mixed.record import Step

STRIDES = {"third": 3}
SHARDS = ("upper", "lower")
ALERTS = ("alert", "edge")
OF_MOMENTS = ("moment", "remembered", "settled", "variance", "density", "change")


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
    if analysis == "corner":
        return phi[0, 0] > guard.LEVEL
    if analysis == "third":
        phi = phi[30:200:7]
    if analysis in ALERTS:
        return np.count_nonzero(phi > 1000) * (repeats if analysis == "alert" else 1)
    return phi if analysis == "travelled" else phi.sum(axis=1) * repeats


def _mean(times: np.ndarray, rows: np.ndarray) -> np.ndarray:
    return np.trapezoid(rows, times, axis=0) / (times[-1] - times[0]) if len(times) > 1 else rows[0]


def _of_moments(analysis: str, used: Iterable[tuple[int, Step]], repeats: int) -> Iterator:
    """A step's time is its number."""
    used = list(used)
    times = np.array([number for number, _ in used])
    rows = np.array([data.field(step.salt).astype("f8") @ np.arange(data.PATTERN) for _, step in used])
    rows, in_a_row, segments = rows * repeats, 0, []
    for end, now in enumerate(rows, 1):
        in_a_row = in_a_row + 1 if end > 1 and times[end - 1] == times[end - 2] + 1 else 1
        if analysis == "moment":
            yield now
        elif analysis == "remembered":
            yield rows[:end].sum(axis=0)
        elif analysis == "change":
            yield now - rows[end - 2] if in_a_row > 1 else None
        elif analysis == "variance":
            yield _mean(times[:end], (rows[:end] - _mean(times[:end], rows[:end])) ** 2)
        elif analysis == "settled":
            counts = times[:end] > moments.TRANSIENT
            yield _mean(times[:end][counts], rows[:end][counts]) if counts.any() else now * np.nan
        elif in_a_row >= moments.SEGMENT and in_a_row % (moments.SEGMENT // 2) == 0:
            segment = rows[end - moments.SEGMENT : end]
            segments.append(scipy.signal.welch(segment, nperseg=moments.SEGMENT, axis=0)[1])
            yield np.mean(segments, axis=0).ravel()
        else:
            yield None


def values(analysis: str, used: Iterable[tuple[int, Step]], repeats: int) -> Iterator:
    """The value after each of the steps that the analysis has used, or None during its warm-up."""
    if analysis in OF_MOMENTS:
        yield from _of_moments(analysis, used, repeats)
        return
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
