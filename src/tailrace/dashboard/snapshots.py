"""What the page polls for: everything but the plots."""

from collections.abc import Iterable
from typing import Literal, NamedTuple, TypeAlias

from msgspec import Struct

from tailrace.dashboard.alerts import AlertLog, FiringStretch
from tailrace.dashboard.conditions import Condition
from tailrace.dashboard.panel import HeldCapture
from tailrace.protocol.status import JobStatus, Status

STRIP_STEPS = 200
LISTED_STRETCHES = 200

Verdict: TypeAlias = Literal["accepted", "partly", "skipped", "lost"]


class PanelView(Struct, frozen=True):
    key: str
    version: int
    """Changes whenever the panel's plots do."""
    job: str
    analysis: str
    condition: Condition
    step: int | None
    """Of the latest result, which has `status`."""
    status: str
    problem: str
    known_from: int
    fired_steps: int | None
    """None unless the analysis is an alert."""
    summary: str
    """Of the latest value, as are the next two."""
    fired: bool = False
    numbers: dict[str, float] = {}
    superseded_firings: int = 0
    """Of `fired_steps`, which is a counter for Prometheus and so never falls."""
    captures: list[HeldCapture] | None = None
    """None unless the analysis captures."""


class JobView(Struct, frozen=True):
    status: JobStatus
    share: float | None
    """Of its latest steps, those that were neither skipped nor lost, for the analysis that got fewest."""
    delay_s: float | None
    """From a step's put to the result of its slowest analysis."""


class StepCounts(NamedTuple):
    steps: int = 0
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
    counts: StepCounts
    last_step_age_s: float | None = None
    departed: list[str] = []
    """Workers that left during this run, and that the status therefore no longer lists."""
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


def latest_stretches(logs: Iterable[AlertLog | None]) -> list[FiringStretch]:
    stretches = [stretch for log in logs if log for stretch in log.stretches]
    return sorted(stretches, key=lambda stretch: stretch.latest.step, reverse=True)[:LISTED_STRETCHES]
