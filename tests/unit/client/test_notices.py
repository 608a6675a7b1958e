"""What `--notify` tells, and when."""

import math

import pytest

from tailrace.analyses.values import Alert
from tailrace.cli.notify.notices import Notices
from tailrace.cli.options import parse_duration
from tailrace.client import Result
from tailrace.protocol.control.endings import NO_REASON, EndReason
from tailrace.protocol.control.jobs import Steps
from tailrace.protocol.control.status import AnalysisStatus, JobStatus, RunStatus, Status, WorkerStatus
from tailrace.protocol.state.legs import Leg

QUIET = Alert(False, 0, 1.0, ())


def status(run="r", step=0, state="running", reason="", period_s=0.1, worker="serving"):
    own = RunStatus(run, state, 1, [], step, 0, 0, 0.0, reason, period_s=period_s)
    return Status("healthy", 1, "", own, [], [WorkerStatus("w", "", "", worker)])


def job(state="running", suspended=False, committed=0, behind=0):
    analyses = [AnalysisStatus("hot", Steps(), committed, suspended, behind=behind)]
    return JobStatus("job", "r", state, 0, 0, 0.0, analyses * (state != "starting"), reason="why")


def told(notices, now):
    return [(notice["event"], notice["repeats"]) for notice in notices.take(now)]


@pytest.fixture
def notices():
    return Notices("job", 600, 0, has_history=True)


def test_the_first_firing_goes_at_once_and_repeats_become_one_summary_for_each_quiet_time(notices):
    def fire(analysis, now):
        notices.see_result(analysis, Result(now, None, "ok", QUIET, run="r"), [()], now)
        return told(notices, now)

    assert [fire("hot", now) for now in range(24)] == [[("fired", 0)]] + 23 * [[]]
    assert fire("cold", 30) == [("fired", 0)]
    assert [(notice["step"], notice["repeats"]) for notice in notices.take(600)] == [(23, 23)]
    assert fire("hot", 601) == []
    assert told(notices, 1200) == [("fired", 1)]
    assert told(notices, 1800) == []
    assert fire("hot", 1801) + fire("hot", 1802) + told(notices, math.inf) == [("fired", 0), ("fired", 1)]


@pytest.mark.parametrize(
    ("first", "statuses", "is_blind"),
    [
        (QUIET, "failed lost skipped skipped", True),
        (QUIET, "skipped skipped ok skipped skipped", False),
        (None, "warmup warmup warmup warmup ok", False),
        (None, "warmup skipped warmup skipped", True),
        (QUIET, "skipped warmup ok", False),
        (QUIET, "skipped warmup warmup", True),
        (QUIET, "warmup warmup warmup ok warmup warmup warmup", False),
        (None, "failed failed failed", True),
        (1.5, "failed failed failed", False),
    ],
)
def test_an_alert_is_blind_after_three_steps_without_a_value(notices, first, statuses, is_blind):
    if first is not None:
        notices.see_result("hot", Result(0, None, "ok", first), [], 0)
    for step, result in enumerate(statuses.split(), 1):
        notices.see_result("hot", Result(step, None, result, QUIET), [], step)
    assert told(notices, math.inf) == [("blind", 0)] * is_blind


def test_a_window_that_must_fill_again_in_a_new_leg_is_blind(notices):
    notices.see_result("hot", Result(0, None, "ok", QUIET, run="r"), [], 0)
    for step in 1, 2, 3:
        notices.see_result("hot", Result(step, None, "warmup", run=str(Leg("r", 1))), [], step)
    assert told(notices, math.inf) == [("blind", 0)]


@pytest.mark.parametrize(("warmups", "is_blind"), [(7, False), (15, True)])
def test_a_window_with_a_hop_is_blind_in_a_new_leg_only_once_its_value_is_overdue(notices, warmups, is_blind):
    for step, result in enumerate(
        [*15 * ["warmup"], "ok", *7 * ["warmup"], "ok", *warmups * ["warmup"], "ok"]
    ):
        notices.see_result(
            "hot", Result(step, None, result, QUIET, run=str(Leg("r", int(step > 25)))), [], step
        )
    assert told(notices, math.inf) == [("blind", 0)] * is_blind


@pytest.mark.parametrize("statuses", ["ok failed warmup warmup", "ok skipped skipped skipped skipped failed"])
def test_each_failing_alert_is_told_with_its_error_whatever_its_other_misses_are(notices, statuses):
    for name in "hot", "cold":
        for step, result in enumerate(statuses.split()):
            notices.see_result(name, Result(step, None, result, QUIET, reason=f"{name} {result}"), [], step)
    reasons = [notice["reason"] for notice in notices.take(9)]
    assert [own for own in reasons if "failed" in own] == ["failed: hot failed", "failed: cold failed"]


def test_an_alert_that_fails_is_named_although_skips_have_just_blinded_all(notices):
    for step, result in enumerate(3 * ["skipped"] + ["ok"] + 3 * ["failed"]):
        for name in "hot", "cold":
            notices.see_result(name, Result(step, None, result, QUIET), [], step)
    assert [(notice["analysis"], notice["step"]) for notice in notices.take(7)] == [
        ("hot", 2),
        ("hot", 6),
        ("cold", 6),
    ]


def test_missed_results_blind_an_alert_and_no_other_analysis(notices):
    for name, value in ("hot", QUIET), ("picture", 1.5):
        notices.see_result(name, Result(0, None, "ok", value, run="r"), [], 0)
        notices.see_missed(name, "r", range(1, 2), 1)
    assert [(notice["event"], notice["analysis"]) for notice in notices.take(math.inf)] == [("blind", "hot")]


@pytest.mark.parametrize("was_answered", [True, False])
def test_a_watcher_that_is_paused_amid_a_look_tells_of_no_trouble(notices, was_answered):
    notices.see_status(status(step=1, period_s=2), job(behind=3), {}, 0)
    if was_answered:
        notices.see_status(status(step=1, period_s=2), job(behind=3), {}, 61, took_s=60)
    else:
        notices.see_silence("no answer", 61, took_s=60)
    notices.see_status(status(step=31, period_s=2), job(committed=31), {}, 62)
    assert told(notices, math.inf) == []


def test_a_clusters_silence_counts_from_the_first_look_that_fails(notices):
    notices.see_status(status(), job(), {}, 0)
    events = []
    for now in range(60, 80):  # The watcher was paused between two looks.
        notices.see_silence("no answer", now)
        events += [(now, notice["event"]) for notice in notices.take(now)]
    assert events == [(70, "cluster-lost")]


@pytest.mark.parametrize(
    ("status_at", "stalled_at"),
    [
        (lambda now: status(step=5 * (now > 30), period_s=0), [41]),
        (lambda now: status("next" if now else "r", step=5, period_s=0), [11]),
        (lambda now: status(step=5 + (now > 0), period_s=0 if now else 2), [21]),
        (lambda now: status(step=now // 40, period_s=0), []),
    ],
    ids=["after a wait for analyses", "between two looks", "in a new leg", "a slow run"],
)
def test_a_stall_is_judged_by_the_steps_seen_while_the_cluster_knows_no_period(
    notices, status_at, stalled_at
):
    events = []
    for now in range(300):
        notices.see_status(status_at(now), job(), {}, now)
        events += [(now, notice["event"]) for notice in notices.take(now)]
    assert events == [(now, "stalled") for now in stalled_at]


@pytest.mark.parametrize("own", [job(suspended=True), job("refused")])
def test_an_alert_that_hangs_or_is_refused_is_blind_once(notices, own):
    for now in range(5):
        notices.see_status(status(step=now), own, {}, now)
    assert told(notices, math.inf) == [("blind", 0)]


def test_each_alert_of_one_analysis_has_its_own_quiet_time(notices):
    def fire(now, *alerts):
        notices.see_result("hot", Result(now, None, "ok", QUIET, run="r"), alerts, now)
        return told(notices, now)

    assert fire(1, "warm") == fire(2, "melting") == fire(3, "warm", "molten") == [("fired", 0)]
    assert fire(4, "warm", "melting") == []
    assert told(notices, math.inf) == [("fired", 1)]


@pytest.mark.parametrize(
    ("job_at", "blind_at"),
    [
        (lambda now: job(behind=now), [11]),
        (lambda now: job("starting"), [10]),
        (lambda now: job(behind=2), []),
        (lambda now: job(committed=now // 5, behind=20), []),
    ],
    ids=["it hangs alone", "it starts for ever", "it is on a long step", "it is slow"],
)
def test_an_alert_is_blind_if_steps_are_put_and_no_result_comes(notices, job_at, blind_at):
    events = []
    for now in range(60):
        notices.see_status(status(step=now), job_at(now), {}, now)
        events += [(now, notice["event"]) for notice in notices.take(now)]
    assert events == [(now, "blind") for now in blind_at]


def test_an_alert_that_works_off_an_earlier_leg_is_not_blind(notices):
    for now in range(60):
        notices.see_status(status(step=now), job(behind=now), {}, now)
        notices.see_result("hot", Result(now, None, "ok", QUIET, run="r"), [], now)
    assert told(notices, math.inf) == []


@pytest.mark.parametrize(("period_s", "stalled_at"), [(0.1, 10), (5, 50), (0, 600)])
def test_a_run_is_stalled_after_ten_of_its_periods(notices, period_s, stalled_at):
    times = []
    for now in range(2000):
        notices.see_status(status(period_s=period_s), job(), {}, now)
        times += [(now, notice["event"]) for notice in notices.take(now)]
    assert times == [(stalled_at, "stalled")]


def test_a_failover_is_no_news_and_a_lost_cluster_is_no_stall(notices):
    notices.see_status(status(), job(), {}, 0)
    for now in range(1, 9):
        notices.see_silence("no scheduler", now)
    notices.see_status(status(), job(), {}, 11)
    assert told(notices, 11) == []
    for now in range(12, 60):
        notices.see_status(status(worker="unreachable"), job(), {}, now)
    assert told(notices, math.inf) == [("cluster-lost", 0)]


def test_each_end_is_told_once_even_if_no_status_showed_its_run(notices):
    died, closed = EndReason("aborted", "it died"), NO_REASON
    notices.see_status(status("old", state="ended"), job(), {"older": died}, 0)
    notices.see_status(status("c", state="ended"), job(), {"old": closed, "a": died, "b": closed}, 1)
    notices.see_status(status("c", state="ended"), job(), {"a": died, "b": closed, "c": closed}, 2)
    notices.see_loss("it was stopped", 3)
    events = [(notice["event"], notice["run"], notice["reason"]) for notice in notices.take(math.inf)]
    assert events == [("aborted", "a", "it died"), ("closed", "b", ""), ("closed", "c", "")]


@pytest.mark.parametrize("silent_s", [1, 20])
def test_a_run_that_ends_with_its_cluster_is_told_once_however_soon_the_next_comes(notices, silent_s):
    notices.see_status(status("a"), job(), {}, 0)
    notices.see_silence("no scheduler", silent_s)
    notices.see_status(status("b"), job(), {}, silent_s + 1)
    notices.see_loss("it was replaced", silent_s + 2, "a")
    assert [(notice["event"], notice["run"]) for notice in notices.take(math.inf)] == [("cluster-lost", "a")]


def test_a_duration_has_a_unit_or_is_in_seconds():
    assert [*map(parse_duration, ["90", "30s", "10m", "1.5h"])] == [90, 30, 600, 5400]
    with pytest.raises(ValueError, match="no duration"):
        parse_duration("10min")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 8044")
def test_a_stall_before_the_period_is_known_is_told_before_the_quiet_time_is_over(notices):
    for now in range(300):
        notices.see_status(status(step=5, period_s=0), job(), {}, now)
    assert told(notices, 300) == [("stalled", 0)]


@pytest.mark.parametrize(("watched", "events"), [(["hot"], [("blind", 0)]), (["cold"], [])])
def test_only_a_watched_analysis_can_be_blind(watched, events):
    notices = Notices("job", 600, 0, has_history=False, analyses=watched)
    for now in range(30):
        notices.see_status(status(step=now), job(behind=now), {}, now)
    assert told(notices, math.inf) == events
