"""Decides what `--notify` tells of one simulation's job. It does no I/O, and time is an input."""

from collections import defaultdict
from collections.abc import Collection, Hashable, Mapping
from dataclasses import dataclass
from typing import Any, Literal, NamedTuple, TypeAlias

from tailrace.analyses.values import alerts_in
from tailrace.client import Result
from tailrace.protocol.control.endings import EndReason
from tailrace.protocol.control.status import JobStatus, RunStatus, Status
from tailrace.protocol.state import legs

NoticeKind: TypeAlias = Literal["fired", "blind", "stalled", "aborted", "cluster-lost", "closed"]
Notice: TypeAlias = dict[str, Any]

BLIND_STEPS = 3
"""An alert is blind once so many steps in a row have given it no value, though it was due to have one."""
STALLED_PERIODS = 10
SILENT_S = 10.0
"""A run is stalled after that many of its usual periods without a step, and no sooner than this.

A cluster is lost once it has not served for this long, which is far longer than any failover takes. An alert
that owes `BLIND_STEPS` results is blind once it has given none for this long.
"""


@dataclass
class _QuietTime:
    until: float
    repeats: int = 0
    latest: Notice | None = None


class _Wait(NamedTuple):
    """A step that an analysis or a run stands at, and since when."""

    step: int
    since: float


@dataclass
class _Sight:
    """Which of one analysis' latest steps in a whole run have had no value, although one was due."""

    leg: str = ""
    """That of the latest value."""
    warmups: int = 0
    """Since that value."""
    usual_warmups: int = 0
    """Before that value."""
    is_warm: bool = False
    """Whether its first warm-up is over."""
    misses: int = 0
    failure: Result | None = None
    """The first among those misses."""

    def blinding(self, result: Result) -> Result | None:
        """Returns the result to be told of, if this one makes it blind or is its first failure since."""
        if result.status == "ok":
            self.leg, self.usual_warmups, self.warmups = result.run, self.warmups, 0
            self.is_warm, self.misses, self.failure = True, 0, None
            return None
        if result.status == "warmup":
            self.warmups += 1
            # A window with a hop is `warmup` between two values. In a new leg it may have to fill again.
            is_hop = self.misses == 0 and (result.run == self.leg or self.warmups <= self.usual_warmups)
            if is_hop or not self.is_warm:
                return None
        self.is_warm, self.misses = True, self.misses + 1
        if is_first_failure := result.status == "failed" and self.failure is None:
            self.failure = result
        is_news = self.misses == BLIND_STEPS or (self.misses > BLIND_STEPS and is_first_failure)
        return (self.failure or result) if is_news else None


class _Pace:
    """How fast one whole run puts its steps."""

    def __init__(self, run: str, origin: _Wait, now: float) -> None:
        """`origin` is a step, and a time at which the run had yet to put it."""
        self.run, self._origin = run, origin
        self.step, self.stepped_at = origin.step, now
        self._period_s = 0.0
        """The latest that the cluster has measured. It has none in the first seconds of a run or leg."""
        self._seen_period_s = 0.0
        """The longest that the mean period since the origin can be."""

    def see(self, run: RunStatus, asked_at: float, now: float) -> None:
        self._period_s = run.period_s or self._period_s
        if run.step == run.first_step:
            self._origin = _Wait(run.step, asked_at)
        if run.step != self.step:
            self.step, self.stepped_at = run.step, now
            if (periods := run.step - self._origin.step - 1) > 1:
                self._seen_period_s = (now - self._origin.since) / periods

    @property
    def stalled_s(self) -> float:
        """Ten periods, or 0 if too few steps have been seen to tell."""
        return STALLED_PERIODS * (self._period_s or self._seen_period_s)


class Notices:
    def __init__(
        self, job: str, quiet_s: float, now: float, *, has_history: bool, analyses: Collection[str] = ()
    ) -> None:
        """With `has_history`, runs that have ended before the first status are no news.

        It tells of those `analyses`, or else of all.
        """
        self._analyses = analyses
        self._job, self._quiet_s, self._has_history = job, quiet_s, has_history
        self.endings: dict[str, EndReason] = {}
        """By run, for those whose end it has told: the reason, which is false for a closed one."""
        self._earlier_runs: set[str] = set()
        self._pace = _Pace("", _Wait(-1, now), now)
        self._asked_at: float | None = None
        """When it asked for the latest status of a serving cluster."""
        self._silent_since: float | None = None
        """When the first of the looks ended that have found no such cluster since then."""
        self._conditions: set[tuple[NoticeKind, str, str]] = set()
        """The lasting troubles of the latest status, with their runs and analyses. Only a new one is told."""
        self._lost_run = ""
        """The latest run whose cluster was said to be lost, unless that cluster has served it since."""
        self._is_alert: dict[str, bool] = {}
        """An analysis counts as an alert until it has had a value, since it may fail from the start."""
        self._sights = defaultdict[tuple[str, str], _Sight](_Sight)
        """By run and analysis."""
        self._waits: dict[str, _Wait] = {}
        """By analysis that owes results. The empty name stands for all of a job that is starting."""
        self._quiet: dict[tuple[NoticeKind, str, Hashable], _QuietTime] = {}
        self._due: list[Notice] = []

    @property
    def _run(self) -> str:
        return self._pace.run

    @property
    def has_open_run(self) -> bool:
        """Whether it has seen a run, and has yet to hear of that one's end."""
        return bool(self._run) and self._run not in (*self.endings, *self._earlier_runs)

    def see_result(self, analysis: str, result: Result, begun: Collection[Hashable], now: float) -> None:
        """`begun` names the alerts in it that have gone from quiet to fired."""
        details: Notice = {"analysis": analysis, "step": result.step, "time": result.time}
        run = legs.whole_run(result.run)
        if result.status == "ok":
            self._is_alert[analysis] = self._is_alert.get(analysis, False) or bool(alerts_in(result.value))
        if begun:
            alerts = [(analysis, alert) for alert in begun]
            self._tell("fired", run, now, "", alerts, value=result.value, **details)
        self._waits = {name: wait for name, wait in self._waits.items() if name not in (analysis, "")}
        if (missed := self._sights[run, analysis].blinding(result)) and self._is_alert.get(analysis, True):
            cause = analysis if missed.status == "failed" else ""
            self._tell("blind", run, now, f"{missed.status}: {missed.reason}", [cause], **details)

    def see_missed(self, analysis: str, run: str, steps: range, now: float) -> None:
        """The cluster has dropped these results before they were read, and any of them may have fired."""
        if self._is_alert.get(analysis, True):
            reason = f"the results of steps {steps[0]} to {steps[-1]} were dropped before they were read"
            self._tell("blind", legs.whole_run(run), now, reason, [(analysis, "missed")], analysis=analysis)

    def see_status(
        self,
        status: Status,
        job: JobStatus | None,
        earlier: Mapping[str, EndReason],
        now: float,
        took_s: float = 0.0,
    ) -> None:
        """`earlier` has the reasons of the job's runs, since one may come and go between two looks.

        The status dates from some moment in the last `took_s`, which is long if the watcher was paused. So
        a wait begins at the end of the look that first shows it, and is judged at the start of a later one.
        """
        run = status.run
        present = legs.whole_run(run.id) if run else ""
        endings = {name: reason for name, reason in earlier.items() if name != present}
        endings |= {present: run.end_reason} if run and run.state != "running" else {}
        if self._has_history:
            self._earlier_runs, self._has_history = set(endings), False
        for name, reason in endings.items():
            self.see_end(name, reason, now)
        if not any(worker.state == "serving" for worker in status.workers):
            self.see_silence(f"the cluster is waiting for {status.waiting_for or 'workers'}", now, took_s)
            return
        asked_at = now - took_s
        if run and present != self._run:
            if self._asked_at is None:
                self._pace = _Pace(present, _Wait(run.step, asked_at), now)
            else:  # It has begun since the look before.
                self._pace = _Pace(present, _Wait(run.first_step, self._asked_at), now)
        if run:
            self._pace.see(run, asked_at, now)
        self._asked_at, self._silent_since = asked_at, None
        if present == self._lost_run:
            self._lost_run = ""
        self._note(
            self._troubles(status, run, job, asked_at, now) if run and run.state == "running" else {}, now
        )

    def see_end(self, run: str, reason: EndReason, now: float) -> None:
        if run not in self.endings and run not in self._earlier_runs:
            self.endings[run] = reason
            self._tell("aborted" if reason else "closed", run, now, reason.text)

    def see_silence(self, reason: str, now: float, took_s: float = 0.0) -> None:
        """The cluster has given no status, so nothing is known of the run's steps."""
        self._pace.stepped_at = now
        self._silent_since = now if self._silent_since is None else self._silent_since
        if now - took_s - self._silent_since >= SILENT_S:
            self._note({("cluster-lost", ""): reason}, now)

    def see_loss(self, reason: str, now: float, run: str = "") -> None:
        """Nothing more will be heard of this run, or else of the latest. That is news unless it has ended."""
        run = run or self._run
        if run and run not in (self._lost_run, *self.endings, *self._earlier_runs):
            self._tell("cluster-lost", run, now, reason)

    def see_blindness(self, reason: str, now: float, run: str = "") -> None:
        """The watcher itself cannot see the alerts of this run, or else of the latest."""
        self._tell("blind", run or self._run, now, reason)

    def take(self, now: float) -> list[Notice]:
        """Returns what is to be told now. A time of infinity gives every summary that is still owed."""
        for key, quiet in [*self._quiet.items()]:
            if quiet.until <= now:
                del self._quiet[key]
                if quiet.latest:
                    self._due.append(quiet.latest | {"repeats": quiet.repeats})
                    self._quiet[key] = _QuietTime(now + self._quiet_s)
        due, self._due = self._due, []
        return due

    def _troubles(
        self, status: Status, run: RunStatus, job: JobStatus | None, asked_at: float, now: float
    ) -> dict[tuple[NoticeKind, str], str]:
        troubles: dict[tuple[NoticeKind, str], str] = {}
        idle_s = asked_at - self._pace.stepped_at
        if idle_s >= max(SILENT_S, self._pace.stalled_s or self._quiet_s):
            troubles["stalled", ""] = f"step {run.step} has not been put for {idle_s:.0f} s" + (
                status.waiting_for and f", and the cluster is waiting for {status.waiting_for}"
            )
        if job and job.state == "refused":
            troubles["blind", ""] = f"the job is refused: {job.reason}"
        watched = (own for own in (job.analyses if job else ()) if own.name in (self._analyses or [own.name]))
        alerts = [own for own in watched if self._is_alert.get(own.name, True)]
        owing = {alert.name: (alert.committed, alert.behind) for alert in alerts if alert.behind}
        if job and job.state == "starting" and (not self._is_alert or any(self._is_alert.values())):
            first_step = self._waits[""].step if "" in self._waits else run.step
            owing[""] = first_step, run.step - first_step
        earlier, self._waits = self._waits, {}
        for name, (step, behind) in owing.items():
            wait = earlier.get(name)
            self._waits[name] = wait = wait if wait and wait.step == step else _Wait(step, now)
            if behind >= BLIND_STEPS and asked_at - wait.since >= SILENT_S:
                cause = "it has given no result" if name else "the job has been starting"
                troubles["blind", name] = f"{cause} for {now - wait.since:.0f} s, while steps were put"
        return troubles | {("blind", alert.name): "it hangs" for alert in alerts if alert.suspended}

    def _note(self, troubles: Mapping[tuple[NoticeKind, str], str], now: float) -> None:
        for (kind, analysis), reason in troubles.items():
            if (kind, self._run, analysis) not in self._conditions:
                details = {"analysis": analysis} if analysis else {}
                self._tell(kind, self._run, now, reason, [analysis], **details)
        self._conditions = {(kind, self._run, analysis) for kind, analysis in troubles}

    def _tell(
        self,
        kind: NoticeKind,
        run: str,
        now: float,
        reason: str,
        alerts: Collection[Hashable] = ("",),
        **details: Any,
    ) -> None:
        """Each of the `alerts` has its own quiet time. The empty name is for a cause that hits them all."""
        notice = {"event": kind, "job": self._job, "run": run, "reason": reason, "repeats": 0} | details
        if kind == "cluster-lost":
            self._lost_run = run
        keys = [(kind, run, alert) for alert in alerts]
        if new := [key for key in keys if key not in self._quiet]:
            self._quiet |= {key: _QuietTime(now + self._quiet_s) for key in new}
            self._due.append(notice)
        else:
            quiet = self._quiet[keys[0]]
            quiet.repeats, quiet.latest = quiet.repeats + 1, notice
