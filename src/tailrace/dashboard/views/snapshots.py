"""What the page polls for: everything but the plots."""

from collections.abc import Iterable
from itertools import islice
from typing import Literal, NamedTuple, Self, TypeAlias

from msgspec import Struct

from tailrace.dashboard.model.alerts import FiringStretch
from tailrace.dashboard.model.conditions import Condition
from tailrace.dashboard.model.panel import HeldCapture, Panel
from tailrace.protocol.control.status import JobStatus, Status

STRIP_STEPS = 200
LISTED_STRETCHES = 200
LEAST_LISTED_STRETCHES = 10
"""The alerts that have fired share the table equally, and each may have this many rows in any case."""

Verdict: TypeAlias = Literal["accepted", "partly", "skipped", "lost"]


class PanelView(Struct, frozen=True):
    key: str
    version: int
    """Changes whenever the panel's plots do."""
    job: str
    analysis: str
    condition: Condition
    run: str | None
    step: int | None
    """These two are of the latest result, which has `status`."""
    status: str
    problem: str
    known_from: int
    fired_steps: int | None
    """None unless the analysis is an alert."""
    stretch_count: int
    """All of the alert's stretches of firing, whether the table lists them or not."""
    summary: str
    """Of the latest value, as are the next two."""
    fired: bool
    numbers: dict[str, float]
    superseded_firings: int
    """Of `fired_steps`, which is a counter for Prometheus and so never falls."""
    captures: list[HeldCapture] | None
    """None unless the analysis captures."""
    is_replaced: bool
    """The job that has replaced its own lacks this analysis."""

    @classmethod
    def of(cls, panel: Panel, condition: Condition, is_replaced: bool = False) -> Self:
        latest = panel.latest
        return cls(
            key=panel.key,
            version=panel.version,
            job=panel.job,
            analysis=panel.analysis,
            condition=condition,
            run=panel.run,
            step=panel.step,
            status=panel.statuses[-1] if panel.statuses else "waiting",
            problem=panel.problem,
            known_from=panel.past.known_from,
            fired_steps=panel.fired_steps if panel.alerts else None,
            stretch_count=panel.alerts.stretch_count if panel.alerts else 0,
            fired=bool(panel.alerts and panel.alerts.firing),
            summary=latest.drawing.summary if latest else "",
            numbers=latest.drawing.numbers if latest else {},
            superseded_firings=panel.fired_steps - (panel.alerts.fired_steps if panel.alerts else 0),
            captures=panel.captures if panel.captures or panel.legend.captures else None,
            is_replaced=is_replaced,
        )


class JobView(Struct, frozen=True):
    status: JobStatus
    share: float | None
    """Of its latest steps, those that were neither skipped nor lost, for the analysis that got fewest."""
    delay_s: float | None
    """From a step's put to the result of its slowest analysis."""


class StepCounts(NamedTuple):
    step: int | None = None
    """The number of the latest step."""
    accepted: int = 0
    skipped: int = 0


class BoardSnapshot(Struct, frozen=True, kw_only=True):
    recorded: bool = False
    """It comes from a recording, and not from a cluster."""
    up: bool = False
    """The scheduler and the workers answer. Otherwise `status` may be stale."""
    cluster: Condition
    run: Condition
    banner: Condition
    status: Status | None = None
    overload: list[str] = []
    counts: StepCounts
    last_step_age_s: float | None = None
    verdicts: list[tuple[int, Verdict]]
    skip_reason: str
    held: tuple[int, int] | None
    """The first and the last step that can be looked at."""
    jobs: list[JobView] = []
    alerts: list[FiringStretch]
    panels: list[PanelView]


class Strip:
    """What became of the latest steps, over all analyses."""

    def __init__(self) -> None:
        self._verdicts: dict[int, Verdict] = {}
        self._latest_skip = (-1, "")

    @property
    def verdicts(self) -> list[tuple[int, Verdict]]:
        return sorted(self._verdicts.items())

    @property
    def skip_reason(self) -> str:
        """Of the latest skip among the verdicts."""
        step, reason = self._latest_skip
        return reason if step in self._verdicts else ""

    def record(self, step: int, status: str, reason: str) -> None:
        verdict: Verdict = "skipped" if status == "skipped" else "lost" if status == "lost" else "accepted"
        if verdict == "skipped":
            self._latest_skip = max(self._latest_skip, (step, reason))
        others = self._verdicts.get(step, verdict)
        if others != verdict:
            verdict = "lost" if "lost" in (others, verdict) else "partly"
        self._verdicts[step] = verdict
        if len(self._verdicts) > STRIP_STEPS:
            del self._verdicts[min(self._verdicts)]


def listed_stretches(panels: Iterable[Panel]) -> list[FiringStretch]:
    """The latest stretches of each alert, newest first, so that a noisy alert cannot push a rare one out."""
    alerts = [panel.alerts for panel in panels if panel.alerts]
    logs = [log for alert in alerts for log in (alert.stretches, alert.late_stretches()) if log]
    most = max(LEAST_LISTED_STRETCHES, LISTED_STRETCHES // max(1, len(logs)))
    stretches = [stretch for log in logs for stretch in islice(reversed(log), most)]
    return sorted(stretches, key=lambda stretch: stretch.latest.step, reverse=True)
