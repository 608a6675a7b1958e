"""How fast the fastest rank goes, and how far ahead of it an offer has to be."""

from collections import deque
from math import ceil

AHEAD_S = 6.5
"""Offers cover this much of the simulation's time, so that it skips nothing while a scheduler is replaced.

Offering more would delay a replacement of a job, which has to wait for the steps already promised.
"""
MIN_AHEAD = 2
"""A rank whose thread runs only inside `put` needs to see two offers, as its vote goes out a step early."""
FIRST_AHEAD = 8
"""This many of a run's first steps are offered before its pace is known, in case they come in a burst."""
BACKLOG_S = 30.0
MIN_BACKLOG = 8
"""A slow analysis falls no further behind than this, though memory may allow it: results should be live."""
RATE_WINDOW_S = 0.25
SHORTEST_SPAN_S = 0.02
"""Samples that lie closer together than this would give an absurd rate."""
LEAST_MARGIN_S, MOST_MARGIN_S = 0.002, 1.0
LATE_GROWTH = 1.5
FADE_A_SECOND, FADE_A_STEP = 0.25, 0.97


class Pace:
    def __init__(self) -> None:
        self._samples: deque[tuple[float, int]] = deque(maxlen=16)
        """Recent times, each with the step that had been reached."""
        self._marks: deque[tuple[float, int]] = deque(maxlen=3)
        """Like `_samples`, but at least a second apart, so that a burst of messages does not look like speed.
        """
        self._margins_s: dict[int, float] = {}
        """By priority: how long before its step an offer should go out. Late ones lengthen it."""

    def passed(self, reached: int, now: float) -> None:
        if self._samples:
            fade = FADE_A_SECOND ** (now - self._samples[-1][0])
            self._margins_s = {priority: fade * margin_s for priority, margin_s in self._margins_s.items()}
        if not self._marks or now - self._marks[-1][0] >= 1:
            self._marks.append((now, reached))
        self._samples.append((now, reached))
        while len(self._samples) > 3 and now - self._samples[1][0] > RATE_WINDOW_S:
            self._samples.popleft()

    def steps_per_s(self, now: float) -> float:
        """The recent rate, or 0 while it is unknown."""
        return self._rate_since(self._samples[0], now) if len(self._samples) >= 3 else 0.0

    def ahead(self, accepted: int, now: float) -> int:
        """How many coming steps to offer, once the run has had `accepted` steps."""
        rate = self.steps_per_s(now)
        return max(MIN_AHEAD, ceil(rate * AHEAD_S) if rate else FIRST_AHEAD - accepted)

    def behind(self, now: float) -> int:
        """How many steps a slow analysis may have waiting."""
        return max(MIN_BACKLOG, int(self.steps_per_s(now) * BACKLOG_S))

    def voted(self, priority: int, *, agreed: int, is_late: bool) -> None:
        margin_s = self._margins_s.get(priority, 0.0) * FADE_A_STEP**agreed
        if is_late:
            margin_s = min(MOST_MARGIN_S, max(LEAST_MARGIN_S, LATE_GROWTH * margin_s))
        self._margins_s[priority] = margin_s

    def lead(self, priority: int, now: float) -> int:
        """How many steps ahead of the fastest rank a new row of offers starts."""
        if not (rate := self.steps_per_s(now)):
            return 0
        return int(min(rate, 2 * self._rate_since(self._marks[0], now)) * self._margins_s.get(priority, 0.0))

    def _rate_since(self, sample: tuple[float, int], now: float) -> float:
        return (self._samples[-1][1] - sample[1]) / max(now - sample[0], SHORTEST_SPAN_S)
