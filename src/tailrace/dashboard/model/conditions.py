"""The states that the page shows, and their rules. Nothing is called good without fresh evidence."""

from collections.abc import Callable
from typing import Literal, NamedTuple, TypeAlias

from msgspec import Struct

from tailrace.dashboard.model.pace import RunPace
from tailrace.dashboard.model.panel import Panel
from tailrace.dashboard.views.values import counted, peak_at
from tailrace.protocol.control.status import JobStatus, RunStatus, Status

WATCHED_RESULTS = 10
"""An alert counts as quiet only if it had a value on each of this many latest steps."""

Tone: TypeAlias = Literal["good", "neutral", "warning", "bad"]


class Condition(Struct, frozen=True):
    state: str
    tone: Tone
    detail: str = ""


STARTING = Condition("starting", "warning", "its job is starting")


class WatchedAlert(NamedTuple):
    """An analysis that is an alert, or has had no value yet and so may be one."""

    panel: Panel
    condition: Condition


def duration(seconds: float) -> str:
    if seconds < 120:
        return f"{seconds:.0f} s"
    return f"{seconds / 60:.0f} min" if seconds < 7200 else f"{seconds / 3600:.1f} h"


def of_cluster(status: Status | None, workers_answer: bool, scheduler_answers: bool) -> Condition:
    if not workers_answer:
        silent = "No worker answers" if scheduler_answers else "The cluster does not answer"
        return Condition("unreachable", "bad", f"{silent}. This is the last that was heard.")
    if not scheduler_answers:
        return Condition("no scheduler", "bad", "The scheduler does not answer.")
    if status is None:
        return Condition("connecting", "neutral")
    serving = sum(worker.state == "serving" for worker in status.workers)
    expected_workers = len(status.workers) + len(status.departed)
    detail = f"{serving} of {counted(expected_workers, 'worker')} serving"
    if status.state == "overloaded":
        detail = status.bottleneck or detail
    elif status.state != "healthy" and status.waiting_for:
        detail = f"Waiting for {status.waiting_for}"
    if status.degradation:
        detail = f"{detail}. No cover for a lost worker: {status.degradation}"
    if status.state == "healthy" and (silent := _silent(status, "worker")):
        return Condition("waiting", "warning", silent)
    if status.state == "healthy" and serving < expected_workers:
        return Condition("short of workers", "warning", detail)
    return Condition(status.state, "good" if status.state == "healthy" else "warning", detail)


def of_run(status: Status | None, pace: RunPace | None, cluster_answers: bool, now: float) -> Condition:
    if not (status and status.run and pace):
        return Condition("none yet", "neutral", f"Waiting for {status.waiting_for}" if status else "")
    run, age = status.run, duration(pace.age_s(now))
    if run.state == "aborted":
        return Condition("aborted", "bad", run.reason)
    if run.state == "ended":
        return Condition("ended", "neutral", f"Last step {age} ago" if pace.has_stepped else "")
    if not cluster_answers:
        return Condition("unknown", "warning", f"No step seen for {age}")
    if not pace.has_stepped and not run.accepted + run.skipped:
        return Condition("starting", "neutral", f"No step yet after {age}")
    if pace.age_s(now) > pace.patience_s:
        overdue = f"No step for {'' if pace.has_stepped else 'at least '}{age}"
        if run.steps_put == 1 and not _silent(status, "rank"):  # Nothing yet says how long a step takes.
            return Condition("unknown", "warning", overdue)
        return Condition("stalled", "bad", "; ".join(filter(None, [overdue, _silent(status, "rank")])))
    if not pace.has_stepped:
        return Condition("unknown", "neutral", f"No step in the {age} watched so far")
    skipped, steps = pace.recent_skips
    if skipped:
        return Condition("skipping", "warning", f"Last step {age} ago; {skipped} of the last {steps} skipped")
    return Condition("running", "good", f"Last step {age} ago")


def of_analysis(
    panel: Panel, job: JobStatus, run: Condition, waited_s: float, pace: RunPace | None
) -> Condition:
    """`waited_s` is the time since the put of the step whose result is due."""
    firing = panel.alerts and panel.alerts.firing
    if job.state == "refused":
        return Condition("refused", "warning", "its job is refused for this run")
    is_starting = job.state == "starting"
    if is_starting and not firing:
        return STARTING
    has_seen_all = run.state in ("ended", "aborted") and not waited_s
    if not is_starting and (panel.ended or has_seen_all or job.state == "cancelled"):
        state = "cancelled" if job.state == "cancelled" else "ended"
        detail = f"{state} before any result" if panel.step is None else f"{state} at step {panel.step}"
        return Condition(state, "neutral", detail + " while firing" * bool(firing))
    if panel.is_catching_up(job.first_step or 0):
        return Condition("unknown", "warning", "reading earlier results")
    impairment = STARTING if is_starting else _impairment(panel, job, run, waited_s, pace)
    if firing:
        since = f"since step {firing.first_step}{' or earlier' * firing.maybe_earlier}"
        found = firing.latest
        detail = f"{peak_at(found.peak, found.place)}, {counted(found.count, found.noun)}, {since}"
        return Condition(
            "firing",
            "bad",
            f"{detail} (as of step {found.step}; {impairment.detail})" if impairment else detail,
        )
    if impairment:
        return Condition("unknown", "warning", impairment.detail) if panel.is_alert else impairment
    if not panel.latest:
        return Condition("waiting", "neutral", "no value yet")
    return Condition("quiet" if panel.is_alert else "live", "good")


def banner(
    watches: list[WatchedAlert], unseen: list[JobStatus], cluster: Condition, run: RunStatus | None
) -> Condition:
    """The one line that sums up all alerts. The `unseen` jobs may have some that are not among `watches`."""

    def listed(keep: Callable[[Panel, Condition], object]) -> list[str]:
        return [
            f"{panel.job} / {panel.analysis}: {condition.detail}"
            for panel, condition in watches
            if keep(panel, condition)
        ]

    if firing := listed(lambda _, condition: condition.tone == "bad"):
        return Condition("ALERT" if len(firing) == 1 else f"{len(firing)} ALERTS", "bad", " · ".join(firing))
    over = run is not None and run.state != "running"
    if cluster.tone == "bad" and not over:
        return Condition("Alerts unknown", "warning", cluster.detail)
    unknown = [f"{job.name} is {job.state}" + (job.reason and f": {job.reason}") for job in unseen]
    if blind := unknown + listed(lambda _, job: job.tone == "warning" and job.state != "refused"):
        return Condition("Alerts unknown", "warning", " · ".join(blind))
    stopped = " · ".join(listed(lambda panel, condition: panel.alerts and condition.tone == "neutral"))
    if run and run.state == "aborted":
        title = "The run has no confirmed end" if run.is_unconfirmed else "The run was aborted"
        return Condition(title, "warning", " · ".join(filter(None, [run.reason, stopped])))
    if over:
        return Condition("The run has ended", "neutral", stopped)
    quiet = listed(lambda _, condition: condition.tone == "good")
    if quiet:
        others = f" · no longer watched: {stopped}" if stopped else ""
        return Condition("No alert is firing", "good", f"{counted(len(quiet), 'alert')} watching{others}")
    if stopped:
        return Condition("No longer watched", "neutral", stopped)
    return Condition("No alert is watching", "neutral")


def _silent(status: Status, role: str) -> str:
    """The workers or the ranks that have not been heard lately, in words."""
    silent = sorted(
        (process for process in status.silent if process.role == role), key=lambda process: -process.seconds
    )
    if not silent:
        return ""
    others = f" and {len(silent) - 1} more" if len(silent) > 1 else ""
    return f"{role} {silent[0].name}{others} silent for {duration(silent[0].seconds)}"


def _impairment(
    panel: Panel, job: JobStatus, run: Condition, waited_s: float, pace: RunPace | None
) -> Condition | None:
    """Why the analysis may not know what the simulation is doing now. None if it does."""
    if any(analysis.suspended for analysis in job.analyses if analysis.name == panel.analysis):
        return Condition("suspended", "warning", "it hangs, and is given no new steps")
    if panel.failing:
        return Condition("failing", "warning", "it is failing")
    if run.state in ("stalled", "unknown"):
        return Condition("no steps", "warning", run.detail[0].lower() + run.detail[1:])
    if pace and waited_s > pace.patience_s:
        return Condition("behind", "warning", f"it is {duration(waited_s)} behind")
    # An analysis that lags publishes a skip only when it reaches that step, but the run's count has it now.
    if pace and waited_s and pace.has_skipped_after(panel.next_step(job.first_step or 0) or 0):
        return Condition("with gaps", "warning", "steps are being skipped")
    recent = list(panel.statuses)[-WATCHED_RESULTS:]
    if missed := sum(status not in ("ok", "warmup") for status in recent):
        return Condition(
            "with gaps", "warning", f"it missed {missed} of {counted(len(recent), 'recent step')}"
        )
    if panel.awaits_run:
        return Condition("restarting", "warning", "it has had no result in this run")
    if panel.interrupted:
        return Condition("warming up", "warning", "it is warming up again")
    return None
