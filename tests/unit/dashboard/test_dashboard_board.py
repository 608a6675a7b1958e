"""The states that the dashboard reports, on a clock that the tests move."""

import math

import numpy as np
import pytest
from msgspec.structs import replace
from prometheus_client import generate_latest
from prometheus_client.parser import text_string_to_metric_families

import tailrace
from tailrace import Result
from tailrace.analyses.values import Alert
from tailrace.dashboard.model import board
from tailrace.dashboard.model.alerts import MOST_STRETCHES
from tailrace.dashboard.model.panel import MOST_SET_ASIDE
from tailrace.dashboard.views import plots
from tailrace.dashboard.views.axes import Legend
from tailrace.dashboard.views.metrics import SnapshotCollector
from tailrace.dashboard.views.sheets import Viewpoint
from tailrace.dashboard.views.snapshots import STRIP_STEPS
from tailrace.graph import compile_job
from tailrace.protocol.arrays.labels import Labels
from tailrace.protocol.control.jobs import FOREVER, Steps
from tailrace.protocol.control.placement import PEEK_PRIORITY
from tailrace.protocol.control.status import (
    AnalysisStatus,
    JobStatus,
    RunStatus,
    Silence,
    Status,
    WorkerStatus,
)
from tests.unit.harness import Simulation


class Room:
    """A board that watches a run with one job, of one analysis."""

    def __init__(self, published=0):
        self.now, self.news = 0.0, {}
        self.board = board.Board(self.now)
        self.run = RunStatus(
            id="run",
            state="running",
            ranks=1,
            arrays=[],
            step=published,
            accepted=published,
            skipped=0,
            stall_s=0,
        )
        analyses = [AnalysisStatus("hot", Steps(), published)]
        self.job = JobStatus(
            name="job",
            run="run",
            state="running",
            first_step=0,
            contract_bytes=8,
            contract_share=1,
            analyses=analyses,
        )
        (self.panel,) = self.wait(0)

    def wait(self, seconds, scheduler_answers=True):
        self.now += seconds
        if scheduler_answers:
            self.board.scheduler_heard_at = self.now
        status = Status(state="healthy", epoch=1, waiting_for="", run=self.run, jobs=[self.job], workers=[])
        return self.board.update(replace(status, **self.news), self.now)

    def put(self, value=None, status="ok", interval_s=1, publish=True):
        run, skipped = self.run, status == "skipped"
        self.run = replace(
            run, step=run.step + 1, accepted=run.accepted + (not skipped), skipped=run.skipped + skipped
        )
        self.wait(interval_s)
        if publish:
            self.publish(run.step, value, status)

    def publish(self, step, value, status="ok", panel=None):
        result = Result(
            run=self.run.id,
            step=step,
            time=step / 2,
            status=status,
            value=value,
            reason="why" * (status != "ok"),
        )
        drawing = plots.draw(value) if status == "ok" else None
        self.board.record(panel or self.panel, result, drawing, self.now)

    @property
    def snapshot(self):
        return self.board.snapshot(self.now)

    @property
    def states(self):
        return self.snapshot.run.state, self.snapshot.banner.state

    def sheet(self, step=10**9):
        return self.board.sheet(self.panel.key, Viewpoint(step))

    def metric(self, name):
        families = text_string_to_metric_families(generate_latest(SnapshotCollector(self.snapshot)).decode())
        (value,) = [
            sample.value for f in families for sample in f.samples if sample.name == f"tailrace_{name}"
        ]
        return value


def alert(peak, above=10, count=1):
    return Alert(peak > above, count * (peak > above), float(peak), (3, 4), excess=peak - above)


@pytest.mark.parametrize(("interval_s", "patience_s"), [(0.25, 5), (5, 10), (60, 120)])
def test_a_run_that_stops_stepping_makes_a_quiet_alert_unknown(interval_s, patience_s):
    room = Room()
    for _ in range(5):
        room.put(alert(1), interval_s=interval_s)
    room.wait(patience_s)
    assert room.states == ("running", "No alert is firing") and room.metric("alert_fired") == 0
    room.wait(1)
    assert room.states == ("stalled", "Alerts unknown") and math.isnan(room.metric("alert_fired"))
    assert room.snapshot.cluster.state == "healthy"
    assert room.metric("run_last_step_age_seconds") == patience_s + 1
    room.put(alert(1))
    assert room.states == ("running", "No alert is firing")


def test_a_run_that_skips_is_never_green():
    room = Room()
    for step in range(60):
        room.put(alert(1), "ok" if step % 6 == 5 else "skipped")
        assert room.states == ("skipping", "Alerts unknown")
    assert room.snapshot.jobs[0].share == pytest.approx(1 / 6)
    assert room.snapshot.skip_reason == "why"
    (series,) = room.sheet().plots
    assert series.x.values.tolist() == list(range(5, 60))
    assert series.x.values[np.isfinite(series.lines[0].values)].tolist() == list(range(5, 60, 6))
    for _ in range(STRIP_STEPS):
        room.put(alert(1))
    assert room.states == ("running", "No alert is firing") and room.snapshot.skip_reason == ""


def test_results_count_as_steps_while_the_status_stands_still():
    room = Room()
    for step in range(10):
        room.wait(1)
        room.publish(step, alert(1))
    assert (room.snapshot.run.state, room.snapshot.last_step_age_s) == ("running", 0)


def test_an_alert_whose_window_fills_again_is_unknown_but_not_one_between_hops():
    room = Room()
    room.put(alert(1))
    for first, banner in ("warmup", "No alert is firing"), ("skipped", "Alerts unknown"):
        for status in [first] + ["warmup"] * 30:
            room.put(status=status)
        assert room.states == ("running", banner)
    room.put(alert(1))
    assert room.states == ("running", "No alert is firing")


def test_an_alert_that_falls_behind_is_unknown():
    room = Room()
    room.put(alert(1))
    for _ in range(8):
        room.put(publish=False)
    assert room.states == ("running", "Alerts unknown")
    assert room.snapshot.jobs[0].delay_s == 7


def test_an_alert_is_unknown_before_it_has_reached_the_steps_that_were_skipped():
    room = Room()
    room.put(alert(1))
    room.put(publish=False)
    assert room.states == ("running", "No alert is firing")
    room.put(status="skipped", publish=False)
    assert room.states == ("skipping", "Alerts unknown")


def test_a_silent_scheduler_is_reported_even_while_the_workers_answer():
    room = Room()
    room.put(alert(1), interval_s=5)
    room.wait(board.SCHEDULER_SILENT_S + 0.1, scheduler_answers=False)
    assert (room.snapshot.cluster.state, room.snapshot.banner.state) == ("no scheduler", "Alerts unknown")
    assert room.metric("up") == 0
    assert room.snapshot.run.state == room.snapshot.panels[0].condition.state == "unknown"


@pytest.mark.parametrize("sign", [1, -1])
def test_a_stretch_shows_its_peak_and_every_fired_step_is_shaded(sign):
    room = Room()
    for peak, count in [(1, 0), (11, 5), (13, 1), (12, 9)] * 50:
        room.put(Alert(count > 0, count, 100.0 + sign * peak, (peak,), excess=peak - 10))
    stretches = room.snapshot.alerts
    assert [(stretch.first_step, stretch.worst.step, stretch.latest.step) for stretch in stretches] == [
        (first, first + 1, first + 2) for first in range(197, 0, -4)
    ]
    assert {(stretch.worst.peak, stretch.worst.place) for stretch in stretches} == {
        (str(100 + sign * 13), "(13,)")
    }
    assert room.sheet().plots[0].fired == [(first, first + 2) for first in range(1, 200, 4)]
    assert (room.metric("alert_fired"), room.metric("alert_fired_steps_total")) == (1, 150)


def test_the_stretches_of_an_alert_are_bounded():
    room = Room()
    for step in range(4 * MOST_STRETCHES):
        room.publish(step, alert(11 * (step % 2)))
    assert len(room.panel.alerts.stretches) == MOST_STRETCHES
    assert [(stretch.first_step, stretch.open) for stretch in room.snapshot.alerts[:2]] == [
        (step, True),
        (step - 2, False),
    ]


def test_a_noisy_alert_does_not_push_a_rare_one_out_of_the_table():
    room = Room()
    room.job = replace(room.job, analyses=[*room.job.analyses, AnalysisStatus("rare", Steps(), 0)])
    (rare,) = room.wait(1)
    for step in range(1000):
        room.publish(step, alert(11 * (step % 2)))
        value = alert(12 * (step == 3))
        room.board.record(rare, Result(step, 0.0, "ok", value, run="run"), plots.draw(value), room.now)
    *noisy, oldest = room.snapshot.alerts
    assert (oldest.analysis, oldest.first_step, noisy[0].first_step) == ("rare", 3, 999)
    assert [panel.stretch_count for panel in room.snapshot.panels] == [500, 1]


def test_an_alert_on_a_number_has_no_place():
    room = Room()
    room.put(Alert(True, 1, 5.0, ()))
    assert room.snapshot.banner.detail == "job / hot: peak 5, 1 value, since step 0"
    assert (room.snapshot.alerts[0].worst.place, room.sheet().summary) == ("", "FIRED in 1 value, peak 5")


def test_the_cluster_is_not_green_until_a_lost_worker_is_replaced():
    room = Room()
    for names, departed, tone, detail in [("ab", ["c"], "warning", "2 of 3"), ("abd", [], "good", "3 of 3")]:
        workers = [WorkerStatus(name, name, name, "serving") for name in names]
        room.news = {"workers": workers, "departed": departed}
        room.wait(1)
        assert (room.snapshot.cluster.tone, room.snapshot.cluster.detail) == (
            tone,
            f"{detail} workers serving",
        )


def test_a_value_says_which_steps_it_covers_until_a_restart_goes_back_over_that():
    room = Room()
    for run, step, since, reason in [("run", 0, 0, ""), ("run", 1, 1, "it began afresh"), ("run", 2, 1, "")]:
        room.panel.record(Result(step, 0.0, "ok", 1.0, reason, run, since), plots.draw(1.0))
    assert [(room.sheet(step).since, room.sheet(step).note) for step in (0, 2)] == [
        (0, ""),
        (1, "Step 1: it began afresh"),
    ]
    room.panel.record(Result(3, 0.0, "failed", reason="oops", run="run"), None)
    room.panel.record(Result(1, 0.0, "ok", 1.0, "", "second", 0), plots.draw(1.0))
    assert (room.sheet().since, room.sheet().note, room.panel.problem) == (0, "", "")


def test_a_peek_is_not_shown():
    room = Room()
    room.news = {"jobs": [room.job, replace(room.job, name="peek", id=1, priority=PEEK_PRIORITY)]}
    assert room.wait(1) == [] and len(room.snapshot.jobs) == 1


def test_a_restart_whose_first_results_were_missed_keeps_the_steps_in_order():
    room = Room(published=6)
    for step in range(6):
        room.publish(step, alert(1))
    room.run = replace(room.run, id="second", step=2, first_step=2)
    room.job = replace(room.job, run="second", first_step=2, analyses=[AnalysisStatus("hot", Steps(), 2)])
    room.wait(1)
    room.panel.miss("second", range(2, 4))
    room.publish(4, alert(1))
    assert (room.sheet().restarts, room.sheet().plots[0].x.values.tolist()) == ([2], [0, 1, 2, 3, 4])
    assert room.states == ("running", "No alert is firing")


def test_a_restarted_run_shows_the_number_of_its_step_and_counts_its_own_verdicts():
    room = Room()
    room.run = replace(room.run, step=503, first_step=500, accepted=2, skipped=1)
    room.wait(1)
    assert room.snapshot.counts == (502, 2, 1)


def test_a_late_start_claims_only_what_it_has_read():
    room = Room(published=400)
    room.panel.miss("run", range(387))
    for step in range(387, 400):
        assert room.states == ("unknown", "Alerts unknown")
        room.publish(step, alert(11))
    room.put(alert(11))
    assert room.snapshot.banner.detail.endswith("since step 387 or earlier")
    assert room.snapshot.panels[0].known_from == 387


@pytest.mark.parametrize(
    ("run_state", "job_state", "banner", "tone"),
    [
        ("running", "cancelled", "No longer watched", "neutral"),
        ("ended", "finished", "The run has ended", "neutral"),
        ("ended", "running", "The run has ended", "neutral"),
        ("aborted", "finished", "The run was aborted", "warning"),
    ],
)
def test_an_alert_that_ends_keeps_its_history_and_is_neither_red_nor_green(
    run_state, job_state, banner, tone
):
    room = Room()
    room.put(alert(11))
    room.run, room.job = replace(room.run, state=run_state), replace(room.job, state=job_state)
    room.panel.finished_run = None if job_state == "running" else "run"
    room.wait(100)
    assert (room.snapshot.banner.state, room.snapshot.banner.tone) == (banner, tone)
    assert room.snapshot.banner.detail.endswith("at step 0 while firing")
    assert len(room.snapshot.alerts) == len(room.sheet().plots) == 1


def test_a_picture_keeps_its_own_step_after_a_failure():
    room = Room()
    room.put(np.eye(3))
    room.put(status="failed")
    assert (room.sheet().step, room.snapshot.panels[0].condition.state) == (0, "failing")


def test_earlier_pictures_stay_within_the_budget(monkeypatch):
    monkeypatch.setattr(board, "FRAME_BYTES", 10**6)
    room = Room()
    for step in range(300):
        room.put(np.full((64, 64), float(step)))
        assert room.panel.reel.size_bytes <= 10**6
    for wanted in 0, 150, 299:
        sheet = room.sheet(wanted)
        assert wanted - 100 < sheet.step <= wanted and (sheet.plots[0].values == sheet.step).all()


def test_a_restart_hides_the_steps_that_it_goes_back_over():
    room = Room()
    for peak in 1, 11, 12, 15, 1, 11:
        room.put(alert(peak))
    room.run = replace(room.run, id="second", step=3, first_step=3)
    room.job = replace(room.job, run="second", first_step=3)
    room.put(publish=False)
    assert room.snapshot.banner.detail.endswith("(as of step 5; it has had no result in this run)")
    room.publish(3, alert(2))
    sheet, (stretch,) = room.sheet(), room.snapshot.alerts
    assert (sheet.restarts, sheet.step, sheet.plots[0].lines[0].values.tolist()) == ([3], 3, [1, 11, 12, 2])
    assert (stretch.first_step, stretch.latest.step, stretch.worst.peak) == (1, 2, "12")


def test_the_bottleneck_silence_and_a_suspended_alert_are_named():
    room = Room()
    room.put(alert(1))
    room.news = {"state": "overloaded", "bottleneck": "memory on node7"}
    room.job = replace(room.job, analyses=[replace(room.job.analyses[0], suspended=True)])
    room.wait(1)
    assert (room.snapshot.cluster.tone, room.snapshot.cluster.detail) == ("warning", "memory on node7")
    assert room.states[1] == "Alerts unknown" and "hangs" in room.snapshot.banner.detail
    room.news = {"silent": [Silence("rank", "3", 4), Silence("rank", "17", 9), Silence("worker", "w", 2)]}
    room.wait(8)
    assert room.snapshot.run.detail == "No step for 9 s; rank 17 and 1 more silent for 9 s"
    assert (room.snapshot.cluster.tone, room.snapshot.cluster.detail) == (
        "warning",
        "worker w silent for 2 s",
    )


def test_the_time_before_the_first_step_is_not_the_usual_interval():
    room = Room()
    room.put(alert(1), interval_s=30)
    assert room.states == ("running", "No alert is firing")
    room.wait(6)
    assert room.states == ("unknown", "Alerts unknown")


@pytest.mark.parametrize("priority", [-1, 0, 1])
def test_an_alert_stays_red_until_its_replacement_has_a_quiet_step(priority):
    def is_red():
        return (room.snapshot.banner.state, room.metric("alert_fired")) == ("ALERT", 1)

    room = Room()
    room.put(alert(11))
    new = replace(room.job, id=1, priority=priority, state="starting", first_step=None, analyses=[])
    room.news = {"jobs": [room.job, new]}
    room.put(alert(11))
    assert is_red()
    old = replace(room.job, state="cancelled")
    room.news, room.panel.finished_run = {"jobs": [old, new]}, "run"
    assert room.wait(1) == [] and is_red()
    begun = replace(new, state="running", first_step=2, analyses=[AnalysisStatus("hot", Steps(), 2)])
    room.news = {"jobs": [old, begun]}
    assert room.wait(1) == [] and is_red()
    room.put(status="warmup")
    assert is_red()
    room.put(alert(2))
    assert (room.snapshot.banner.tone, room.metric("alert_fired")) == ("good", 0)
    assert (len(room.snapshot.panels), len(room.snapshot.jobs)) == (1, 1)
    assert room.sheet().plots[0].lines[0].values.tolist() == [11, 11, 2]


@pytest.mark.parametrize(("value", "status"), [(None, "warmup"), (3.0, "ok")])
def test_a_replacement_that_warms_up_or_is_no_alert_is_not_called_quiet(value, status):
    room = Room()
    room.put(alert(1))
    room.news = {"jobs": [replace(room.job, state="cancelled"), replace(room.job, id=1, first_step=1)]}
    room.panel.has_new_job = True
    room.put(value, status)
    assert room.snapshot.banner.tone != "good" and math.isnan(room.metric("alert_fired"))


def test_a_cancelled_alert_leaves_the_banner_to_the_others_and_its_card_comes_last():
    room = Room()
    room.news = {"jobs": [replace(room.job, state="cancelled"), replace(room.job, name="other", id=1)]}
    room.publish(0, alert(1))
    (room.panel,) = room.wait(1)
    room.put(alert(1))
    assert (
        room.snapshot.banner.tone == "good" and "no longer watched: job / hot" in room.snapshot.banner.detail
    )
    assert [panel.job for panel in room.snapshot.panels] == ["other", "job"]


@pytest.mark.parametrize(("peak", "expected"), [(1, "nan"), (11, "1.0")])
def test_the_metric_of_an_alert_that_has_ended_keeps_a_firing_and_never_says_quiet(peak, expected):
    room = Room()
    room.put(alert(peak))
    room.panel.finished_run = "run"
    assert room.snapshot.panels[0].condition.state == "ended"
    assert str(room.metric("alert_fired")) == expected


def test_a_refused_replacement_leaves_the_banner_to_the_job_that_goes_on():
    room = Room()
    new = replace(room.job, id=1, state="refused", first_step=None, analyses=[], reason="it raises")
    room.news = {"jobs": [room.job, new]}
    room.put(alert(11))
    assert room.snapshot.banner.state == "ALERT"
    room.news = {"jobs": [new, room.job]}
    room.put(alert(1))
    assert room.snapshot.banner.tone == "good"
    assert [job.status.reason for job in room.snapshot.jobs] == ["", "it raises"]


def test_an_alert_that_the_replacement_lacks_counts_until_its_last_result():
    room = Room()
    new = replace(room.job, id=1, first_step=1, analyses=[AnalysisStatus("other", Steps(), 1)])
    room.news = {"jobs": [room.job, new]}
    room.put(alert(11))
    assert room.snapshot.banner.state == "ALERT"
    room.panel.finished_run = "run"
    assert room.snapshot.banner.state == "No alert is watching"


def test_a_history_that_was_not_kept_is_not_passed_off_as_quiet():
    room = Room()
    for count in range(1, MOST_SET_ASIDE + 3):
        room.run = replace(room.run, id=f"run {count}")
        room.board.go_on_with(room.panel, {room.run.id: FOREVER})
        for step in range(count + 1):
            room.publish(step, alert(11))
    assert len(room.panel.set_aside) == MOST_SET_ASIDE
    room.board.go_on_with(room.panel, {"last": FOREVER, "run 1": 2})
    assert (room.snapshot.alerts, room.snapshot.panels[0].known_from) == ([], 2)


def test_a_cluster_is_unreachable_if_only_its_scheduler_answers():
    room = Room()
    room.put(alert(1))
    room.news = {"state": "recovering", "workers": [WorkerStatus("a", "a", "a", "unreachable")]}
    room.wait(1)
    assert (room.snapshot.cluster.state, *room.states) == ("unreachable", "unknown", "Alerts unknown")


def test_an_alert_that_fires_beside_a_quiet_one_in_a_dict_turns_the_banner():
    room = Room()
    room.put({"low": alert(1), "high": (alert(12), 7)})
    assert (room.snapshot.banner.state, room.metric("alert_fired")) == ("ALERT", 1)
    room.put({"low": alert(1), "high": (alert(2), 7)})
    assert room.metric("alert_fired") == 0


def test_the_metrics_have_the_pages_states_and_one_label_for_all_legs():
    room = Room()
    for _ in range(3):
        room.put(alert(1))
    room.run, room.news = replace(room.run, id="run+1"), {"departed": ["w2"]}
    room.wait(60)
    text = generate_latest(SnapshotCollector(room.snapshot)).decode()
    assert 'tailrace_cluster_state{state="short of workers"} 1' in text
    assert 'tailrace_run_state{run="run",state="stalled"} 1' in text
    assert 'tailrace_worker_state{machine="",state="gone",worker="w2"} 1' in text


def test_a_refusal_goes_once_a_later_replacement_has_succeeded():
    room = Room()
    refused = replace(room.job, id=1, state="refused", first_step=None, analyses=[], reason="a typo")
    succeeded = [replace(refused, state="cancelled", reason=""), replace(room.job, id=2)]
    for jobs, shown in ([refused, room.job], ["running", "refused"]), (succeeded, ["running"]):
        room.news = {"jobs": jobs}
        room.wait(1)
        assert [job.status.state for job in room.snapshot.jobs] == shown


def test_a_waterfall_says_that_it_leaves_a_windows_shift_out():
    room = Room()
    room.panel.legend = legend = Legend({"": Labels(("z",), {"z": (0.0, 1.0)})})
    result = Result(0, 0.0, "ok", np.ones(2), run="run", shift={"z": 20.0})
    room.board.record(room.panel, result, plots.draw(result.value, legend), room.now)
    curve, waterfall = room.sheet().plots
    assert (curve.x.name, curve.x.values[0]) == ("z", 20)
    assert (waterfall.y.name, waterfall.y.values[0]) == ("z less its shift", 0)


def test_the_plane_of_a_field_that_moves_along_its_last_axis_is_named_by_each_steps_place():
    room, coords = Room(), {"z": (0.0, 8.0, 16.0, 24.0)}
    room.panel.legend = legend = Legend({"": Labels(("x", "y", "z"), coords)})
    for step in range(2):
        result = Result(step, 0.0, "ok", np.ones((2, 2, 4)), run="run", shift={"z": 20.0 * step})
        room.board.record(room.panel, result, plots.draw(result.value, legend), room.now)
    planes = [room.sheet(step).plots[0] for step in range(2)]
    assert [(plane.title, plane.member) for plane in planes] == [("at z = 16", ""), ("at z = 36", "")]


@pytest.mark.parametrize(("next_run", "state"), [("run+1", "refused"), ("second", "starting")])
def test_a_refused_job_keeps_the_banner_amber_while_it_is_compiled_again(next_run, state):
    room = Room()
    room.put(alert(1))
    refused = replace(
        room.job, name="big", id=1, state="refused", first_step=None, analyses=[], reason="size"
    )
    room.news = {"jobs": [room.job, refused]}
    room.wait(1)
    room.run, room.job = replace(room.run, id=next_run), replace(room.job, run=next_run)
    room.news = {"jobs": [room.job, replace(refused, state="starting", reason="")]}
    room.put(alert(1))
    assert room.snapshot.banner.state == "Alerts unknown" and f"big is {state}" in room.snapshot.banner.detail


def test_a_run_hides_earlier_steps_only_once_some_analysis_of_the_job_has_a_result_in_it():
    room = Room()
    room.job = replace(room.job, analyses=[*room.job.analyses, AnalysisStatus("other", Steps(), 0)])
    (other,) = room.wait(1)
    room.board.expect_history(room.panel, "run", {"run": FOREVER})
    for _ in range(4):
        room.put(alert(1))
    room.run, shown = replace(room.run, id="second"), []
    room.board.expect_history(room.panel, "second", {"run": 2, "second": FOREVER})
    for step, status in (2, "skipped"), (3, "ok"):
        room.publish(step, 1.0, status, other)
        shown.append(room.sheet().plots[0].x.values.tolist())
    assert shown == [[0, 1, 2, 3], [0, 1]]


def test_an_array_that_has_never_had_a_value_is_not_taken_for_a_blind_alert():
    room = Room()
    room.put(status="failed")
    assert room.snapshot.banner.state == "Alerts unknown"
    room.panel.may_be_alert = False
    assert room.snapshot.banner.state == "No alert is watching"


def test_the_compiler_says_which_analyses_may_be_alerts():
    x = Simulation({"x": np.ones((3, 2))}, (2,))["x"]
    job = compile_job("job", {"sum": x.sum(axis=1), "hot": tailrace.alert(x, above=1)}, None)
    assert [name for name, spec in job.by_name().items() if spec.has_objects] == ["hot"]
