"""How fast the fastest rank goes, and how far ahead of it an offer has to be."""

from collections import deque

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
        self._margin_s = 0.0
        """How long before a rank reaches a step its offer should go out. Late offers lengthen it."""

    def passed(self, reached: int, now: float) -> None:
        if self._samples:
            self._margin_s *= FADE_A_SECOND ** (now - self._samples[-1][0])
        if not self._marks or now - self._marks[-1][0] >= 1:
            self._marks.append((now, reached))
        self._samples.append((now, reached))
        while len(self._samples) > 3 and now - self._samples[1][0] > RATE_WINDOW_S:
            self._samples.popleft()

    def steps_per_s(self, now: float) -> float | None:
        return self._rate_since(self._samples[0], now) if len(self._samples) >= 3 else None

    def voted(self, *, admitted: int, late: bool) -> None:
        self._margin_s *= FADE_A_STEP**admitted
        if late:
            self._margin_s = min(MOST_MARGIN_S, max(LEAST_MARGIN_S, LATE_GROWTH * self._margin_s))

    def lead(self, now: float) -> int:
        """How many steps ahead of the fastest rank a new row of offers starts."""
        if not (rate := self.steps_per_s(now)):
            return 0
        return int(min(rate, 2 * self._rate_since(self._marks[0], now)) * self._margin_s)

    def _rate_since(self, sample: tuple[float, int], now: float) -> float:
        return (self._samples[-1][1] - sample[1]) / max(now - sample[0], SHORTEST_SPAN_S)
