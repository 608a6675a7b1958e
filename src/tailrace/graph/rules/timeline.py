"""The time axis of a virtual array: which steps of which run it has."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import reduce
from math import lcm

from tailrace.protocol.arrays.boxes import common
from tailrace.protocol.control.jobs import FOREVER, Steps
from tailrace.protocol.state.legs import Leg

USE_LAG = "for the difference between steps, write x - x.lag(1)"


@dataclass(frozen=True)
class Timeline:
    run: Leg
    window: range | None
    """The step numbers that slices have left, or None for a static array."""
    every: int = 1
    is_scanned: bool = False
    """Whether a scan is behind the array, which would sum up other steps if the analysis had fewer."""

    @property
    def steps(self) -> Steps:
        used = self._used(self.every)
        return Steps(used.start, used.stop, used.step)

    def _used(self, every: int) -> range:
        return common(range(FOREVER) if self.window is None else self.window, range(0, FOREVER, every))

    def __str__(self) -> str:
        return "static" if self.window is None else describe(self.steps)

    def __getitem__(self, key: slice) -> "Timeline":
        if any(bound is not None and bound < 0 for bound in (key.start, key.stop, key.step)):
            raise IndexError(f"the time axis has no end to count back from; {USE_LAG}")
        assert self.window is not None
        window = self.window[key]
        sliced = replace(self, window=range(window.start, min(window.stop, FOREVER), window.step))
        if not sliced._used(self.every):
            raise IndexError(f"the time slice is empty: the array has {self}")
        return sliced


def describe(steps: Steps) -> str:
    taken = steps.between(0)
    if steps.stop == FOREVER:
        return "every step" if steps == Steps() else f"steps {taken[0]}, {taken[1]}, {taken[2]}, ..."
    shown = taken if len(taken) <= 4 else [taken[0], taken[1], "...", taken[-1]]
    return f"step{'s' * (len(taken) > 1)} {', '.join(map(str, shown))}"


def one_run(timelines: Sequence[Timeline]) -> Leg:
    runs = {timeline.run for timeline in timelines}
    if len(runs) > 1:
        raise ValueError("these arrays belong to different runs: get them all again with client.array")
    return runs.pop()


def combine(timelines: Sequence[Timeline]) -> Timeline:
    """NumPy would pair the n-th step of one array with the n-th of the other, so they must be the same."""
    one_run(timelines)
    first, *others = [timeline for timeline in timelines if timeline.window is not None] or timelines
    every = lcm(*(timeline.every for timeline in timelines))
    for other in others:
        if other._used(every) != first._used(every) or not first._used(every):
            raise ValueError(
                f"one array has {first} and another has {other}: slice their time axes alike; {USE_LAG}"
            )
    windows = [timeline.window for timeline in [first, *others] if timeline.window is not None]
    scanned = [timeline for timeline in timelines if timeline.is_scanned]
    both = Timeline(first.run, reduce(common, windows) if windows else None, every, bool(scanned))
    for timeline in scanned:
        if timeline._used(every) != timeline._used(timeline.every):
            raise ValueError(
                f"a scan of {timeline} meets an array that leaves the analysis only {both}, which would "
                "change what the scan sums up: slice its input to those steps, or submit the two apart"
            )
    return both
