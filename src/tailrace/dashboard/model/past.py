"""One history of an analysis, as its plots show it, and which history a restart goes on with."""

import math
from collections import deque
from collections.abc import Container, Mapping
from typing import Any, NamedTuple

from tailrace.dashboard.model.alerts import AlertLog
from tailrace.dashboard.model.history import Reel, Series, Waterfall
from tailrace.dashboard.views import plots
from tailrace.dashboard.views.axes import Legend

MOST_RESTARTS = 1000
MOST_NOTES = 1000
MOST_FORMS = 16
"""A curve gets a new waterfall whenever its axis changes. So many of the latest are kept."""


class Note(NamedTuple):
    """What a step's result said about itself."""

    step: int
    text: str


NO_PROBLEM = Note(-1, "")


class Past:
    """The results of one run and of those that it went on from, in the order of their steps."""

    def __init__(self, capacity: int) -> None:
        """Its series and waterfalls hold `capacity` times the rows that `history` allows by default."""
        self._capacity = capacity
        self.stops: Mapping[str, int] = {}
        """The runs of this history, as `snapshots.surviving` gives them."""
        self.end = 0
        """It has plotted no step from this one on."""
        self.known_from = 0
        """Some results before this step were no longer retained when the dashboard asked for them."""
        self.problem = NO_PROBLEM
        self.notes: deque[Note] = deque(maxlen=MOST_NOTES)
        """The reasons that came with values, such as that a state began afresh."""
        self.restarts: deque[int] = deque(maxlen=MOST_RESTARTS)
        self.reel = Reel()
        self.alerts: AlertLog | None = None
        """None unless a value has shown that the analysis is an alert."""
        self.series: dict[str, Series] = {}
        self.waterfalls: dict[str, list[Waterfall]] = {}
        """Series and waterfalls go by title, which has the unit. A title's latest waterfall comes last."""

    def agrees_until(self, stops: Mapping[str, int]) -> int:
        """The step before which this history is also that of these runs."""
        return max((min(stop, stops[run]) for run, stop in self.stops.items() if run in stops), default=0)

    def note_at(self, step: int) -> str:
        """The latest reason that came with a value, up to this step."""
        return next((note.text for note in reversed(self.notes) if note.step <= step), "")

    def waterfall_at(self, title: str, step: int) -> Waterfall | None:
        return next(
            (
                waterfall
                for waterfall in reversed(self.waterfalls.get(title, []))
                if waterfall.first_step <= step
            ),
            None,
        )

    def plot(
        self, step: int, time: float | None, drawing: plots.Drawing, legend: Legend, fired: bool
    ) -> None:
        """Adds a step to every plot over time. A member that the drawing lacks leaves a gap."""
        self.end = step + 1
        numbers = {legend.title(name): number for name, number in drawing.numbers.items()}
        errors = {legend.title(name): error for name, error in drawing.errors.items()}
        for title in numbers:
            if title not in self.series:
                self.series[title] = Series(self._capacity)
        for title, band in drawing.bands.items():
            forms = self.waterfalls.get(title, [])
            if not (forms and forms[-1].fits(band)):
                follows_other = bool(forms or self.waterfalls.keys() - drawing.bands.keys())
                new = Waterfall(band, step, follows_other, self._capacity)
                self.waterfalls[title] = [*forms, new][-MOST_FORMS:]
        _limit(self.series, numbers, plots.MOST_NUMBERS)
        _limit(self.waterfalls, drawing.bands, plots.MOST_ARRAYS)
        for title, series in self.series.items():
            series.append(step, time, numbers.get(title, math.nan), fired, errors.get(title, math.nan))
        for title, forms in self.waterfalls.items():
            forms[-1].append(step, time, drawing.bands.get(title))

    def forget_from(self, step: int) -> None:
        self.end, self.known_from = min(self.end, step), min(self.known_from, step)
        while self.restarts and self.restarts[-1] >= step:
            self.restarts.pop()
        self.reel.forget_from(step)
        if self.problem.step >= step:
            self.problem = NO_PROBLEM
        while self.notes and self.notes[-1].step >= step:
            self.notes.pop()
        if self.alerts:
            self.alerts.fired_steps -= max(
                (series.count_fired_from(step) for series in self.series.values()), default=0
            )
            self.alerts.forget_from(
                step, {frame.step: frame.fired for frame in self.reel.frames if frame.fired}
            )
        for series in self.series.values():
            series.forget_from(step)
        self.series = {title: series for title, series in self.series.items() if len(series)}
        for title, forms in list(self.waterfalls.items()):
            if kept := [form for form in forms if form.first_step < step]:
                kept[-1].forget_from(step)
                self.waterfalls[title] = kept
            else:
                del self.waterfalls[title]


def _limit(by_name: dict[str, Any], present: Container[str], most: int) -> None:
    """A value whose members keep changing their names keeps the plots of the latest ones."""
    if len(by_name) > most:
        for name in [name for name in by_name if name not in present][: len(by_name) - most]:
            del by_name[name]
