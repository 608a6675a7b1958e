"""Folds an alert's results into stretches of firing."""

from collections import deque
from collections.abc import Mapping

from msgspec import Struct, structs

from tailrace.analyses.values import Alert
from tailrace.dashboard.views.values import coordinates, element_noun, indices, number

MOST_STRETCHES = 1000


class AlertFinding(Struct, frozen=True):
    """What an alert found on one step."""

    step: int
    peak: str
    place: str
    count: int
    noun: str
    """What it has counted."""


class FiringStretch(Struct, frozen=True):
    """Steps on which an alert fired, with no quiet step between them."""

    job: str
    analysis: str
    first_step: int
    maybe_earlier: bool
    """The results just before `first_step` were no longer retained, so it may have begun among them."""
    worst: AlertFinding
    latest: AlertFinding
    open: bool = True
    """No quiet step has followed it."""


class AlertLog:
    def __init__(self, job: str, analysis: str) -> None:
        self._job, self._analysis = job, analysis
        self.stretches: deque[FiringStretch] = deque(maxlen=MOST_STRETCHES)
        self.stretch_count = 0
        """It includes the stretches that are too old to be held."""
        self.fired_steps = 0
        """Steps that a restart has gone back over are taken off this count again."""
        self._worst_excess = 0.0
        self._late: dict[int, Alert] = {}
        """By step: what a replaced job found after later steps had been recorded."""

    @property
    def firing(self) -> FiringStretch | None:
        return self.stretches[-1] if self.stretches and self.stretches[-1].open else None

    def record(self, step: int, alert: Alert, after_gap: bool) -> None:
        if after_gap or not alert.fired:
            self.close()
        if not alert.fired:
            return
        self.fired_steps += 1
        self._extend(step, alert, after_gap)

    def record_late(self, step: int, alert: Alert) -> None:
        self._late[step] = alert
        self.fired_steps += alert.fired

    def late_stretches(self) -> deque[FiringStretch]:
        """They are all closed, since later steps say whether the alert is firing now."""
        log = AlertLog(self._job, self._analysis)
        for step in sorted(self._late):
            log.record(step, self._late[step], after_gap=False)
        log.close()
        return log.stretches

    def forget_from(self, step: int, earlier: Mapping[int, Alert]) -> None:
        """A stretch that is cut short is folded again from the `earlier` steps that fired."""
        for superseded in [late for late in self._late if late >= step]:
            self.fired_steps -= self._late.pop(superseded).fired
        while self.stretches and self.stretches[-1].latest.step >= step:
            cut = self.stretches.pop()
            self.stretch_count -= 1
            if cut.first_step < step:
                for fired_step in filter(lambda fired: fired >= cut.first_step, earlier):
                    self._extend(fired_step, earlier[fired_step], cut.maybe_earlier)

    def close(self) -> None:
        if stretch := self.firing:
            self.stretches[-1] = structs.replace(stretch, open=False)

    def _extend(self, step: int, alert: Alert, maybe_earlier: bool) -> None:
        # The index is needed only where the coordinates do not fix the place.
        index = "" if len(alert.coords) == len(alert.index) else indices(alert)
        place = f"{index} {coordinates(alert)}".strip()
        found = AlertFinding(step, number(alert.peak), place, int(alert.count), element_noun(alert))
        if not (stretch := self.firing):
            self.stretches.append(FiringStretch(self._job, self._analysis, step, maybe_earlier, found, found))
            self.stretch_count += 1
            self._worst_excess = alert.excess
            return
        worst = found if alert.excess > self._worst_excess else stretch.worst
        self._worst_excess = max(alert.excess, self._worst_excess)
        self.stretches[-1] = structs.replace(stretch, worst=worst, latest=found)
