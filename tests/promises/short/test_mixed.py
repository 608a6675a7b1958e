"""The judge of the mixed simulation passes a right record, and catches each error that is planted in it."""

import numpy as np
import pytest

from tests.promises.mixed import data, judge
from tests.promises.mixed.record import Got, Reading, Record, Run, Step


def row_sums(*salts: int) -> list[float]:
    return np.sum([data.field(salt) for salt in salts], axis=(0, 2), dtype="f8").tolist()


@pytest.fixture
def record() -> Record:
    """The second run goes back to step 2, so its sum leaves out the salt 12."""
    runs = [Run(2, 0, "first", is_closed=True), Run(2, 2, "second", is_closed=True)]
    histories = [(runs[0], [10]), (runs[0], [10, 11]), (runs[0], [10, 11, 12]), (runs[1], [10, 11, 13])]
    readings = [Reading("main", "total", 0), Reading("recording", "total", 0)]
    for run, salts in histories:
        step = len(salts) - 1
        run.steps[step] = Step(salts[-1], 0, False, 0, 0.0, {0: True, 1: True}, {0: 0.01, 1: 0.01})
        for reading in readings:
            reading.results.append(Got(run.id, step, "ok", "", row_sums(*salts), 0.0))
    return Record(1, runs, readings)


def broken(record: Record) -> set[str]:
    return {violation.partition(":")[0] for violation in judge.violations(record)}


def test_a_right_record_passes(record):
    assert not broken(record)


@pytest.mark.parametrize("salts", [(10, 13), (10, 11, 11, 13), (10, 11, 12, 13), (13,)])
def test_a_sum_of_other_steps_is_caught(record, salts):
    record.readings[0].results[-1].value = row_sums(*salts)
    assert broken(record) == {"whole"}


@pytest.mark.parametrize("status", ["lost", "failed", "missed", "skipped"])
def test_an_accepted_step_without_a_value_is_caught(record, status):
    record.readings[0].results[-1].status = status
    assert "saved" in broken(record)


def test_an_accepted_step_without_a_result_is_caught(record):
    record.readings[0].results.pop()
    assert broken(record) == {"saved"}


def test_a_result_that_comes_twice_is_caught(record):
    record.readings[0].results.append(record.readings[0].results[-1])
    assert "ordered" in broken(record)


def test_a_split_verdict_is_caught(record):
    record.runs[0].steps[1].verdicts[1] = False
    assert broken(record) == {"bounded"}


def test_a_slow_put_is_excused_only_by_its_wait_for_a_core(record):
    step = record.runs[0].steps[1]
    step.put_s[0], step.queued_s[0] = 0.3, 0.05
    assert broken(record) == {"bounded"}
    step.queued_s[0] = 0.15
    assert not broken(record)


@pytest.mark.parametrize(
    ("reason", "at_risk", "found"),
    [
        ("the value lacks step 1", {1}, set()),
        ("the value lacks step 1", set(), {"whole"}),
        ("", {1}, {"whole"}),
    ],
)
def test_a_value_may_lack_only_the_steps_at_risk_that_it_names(record, reason, at_risk, found):
    record.runs[0].at_risk = at_risk
    record.readings[0].results[-1].value, record.readings[0].results[-1].reason = row_sums(10, 13), reason
    assert broken(record) == found


def test_a_step_at_risk_excuses_no_other_runs_step_of_that_number(record):
    record.runs[1].at_risk = {1}
    last = record.readings[0].results[-1]
    last.value, last.reason = row_sums(10, 13), "the value lacks step 1"
    assert broken(record) == {"whole"}


def test_passing_dicts_are_caught_if_none_ever_has_a_value(record):
    record.readings.append(Reading("dict", "total", 0, is_cancelled=True))
    assert broken(record) == {"unattended"}
    results = [Got("first", 1, "ok", "", row_sums(11), 0.0)]
    record.readings.append(Reading("dict", "total", 0, results, is_cancelled=True))
    assert not broken(record)


@pytest.mark.parametrize(
    ("fired", "ending", "found"),
    [
        ([1], "closed", set()),
        ([], "closed", {"notified"}),
        ([1, 1], "closed", {"notified"}),
        ([1, 2], "closed", {"notified"}),
        ([1], "aborted", {"notified"}),
    ],
)
def test_a_notification_that_is_missing_doubled_or_false_is_caught(fired, ending, found):
    salts = [0, 900, 901]
    steps = {n: Step(salt, 0, False, 0, 0.0, {0: True}) for n, salt in enumerate(salts)}
    results = [Got("run", n, "ok", "", [float(salt > 0)], 0.0) for n, salt in enumerate(salts)]
    record = Record(1, [Run(1, 0, "run", True, steps)], [Reading("safety", "corner", 0, results)])
    record.events = [{"event": "fired", "analysis": "corner", "step": n, "repeats": 0} for n in fired]
    record.events = [event | {"run": "run"} for event in (*record.events, {"event": ending})]
    assert broken(record) == found
