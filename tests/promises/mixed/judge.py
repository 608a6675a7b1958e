"""Holds a record to the promises. `python -m tests.promises.mixed.judge DIRECTORY` judges one again."""

import re
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path

import msgspec
import numpy as np

from tests.promises.mixed import data, models
from tests.promises.mixed.record import Got, Reading, Record, Run

USED = ("ok", "warmup")
PUT_TIMEOUT_S = 0.2
PACEMAKER = ("main", "travelled")
"""It reads the whole field on every step."""
LATECOMERS = ("dict", "stream")
"""These serve a single run, and may begin after its first step."""
ROW_SUM_SHARE = 8 / (4 * data.PATTERN)
"""The bytes of a row's sum, as a share of those of one pattern."""
FIRED = ("fired", "corner")


def _of_ranks(run: Run) -> Iterator[str]:
    for number, step in run.steps.items():
        if len({*step.verdicts.values()}) > 1:
            yield f"bounded: the ranks got different verdicts on step {number}"
        for rank, put_s in step.put_s.items():
            if put_s - max(0, step.queued_s.get(rank, 0)) > PUT_TIMEOUT_S:
                yield f"bounded: rank {rank} took {put_s:.3f} s to put step {number}"
        if run.is_closed and len(step.verdicts) < run.size and number not in run.at_risk:
            yield f"saved: step {number} stayed pending"


def _of_statuses(reading: Reading, run: Run, results: list[Got], is_highest: bool) -> Iterator[str]:
    steps = [got.step for got in results]
    if steps != sorted({*steps}):
        yield "ordered: a step came twice, or out of order"
    due = {step for step in run.steps if step % models.STRIDES.get(reading.analysis, 1) == 0} - run.at_risk
    if reading.is_cancelled:
        due = {step for step in due if steps and step < steps[-1]}
    if reading.source in LATECOMERS:
        due = {step for step in due if steps and step > steps[0]}
    if absent := sorted(step for step in due - {*steps} if run.is_accepted(step)):
        yield f"saved: {len(absent)} accepted steps have no result, from {absent[0]} to {absent[-1]}"
    for got in results:
        if got.status in USED:
            if got.step not in run.steps or False in run.steps[got.step].verdicts.values():
                yield f"bounded: step {got.step} was used, but skipped or never put"
        elif got.step in run.at_risk and got.status != "failed":
            continue
        elif got.step in run.steps and run.is_accepted(got.step) and (is_highest or got.status != "skipped"):
            yield f"saved: step {got.step} was accepted, but is {got.status}: {got.reason}"


def _lacking(got: Got) -> frozenset[int]:
    gaps = re.findall(r"steps? (?:from )?(\d+)(?: to (\d+))?", got.reason.partition("the value lacks")[2])
    return frozenset(step for first, last in gaps for step in range(int(first), int(last or first) + 1))


def _is_right(got: Got, value) -> bool:
    if got.value is None or value is None:
        return got.value is value
    tolerance = 1e-12 * np.max(abs(np.nan_to_num(value)))
    return np.allclose(got.value, value, rtol=0, atol=tolerance, equal_nan=True)


def _of_values(reading: Reading, results: list[Got], history: list, record: Record) -> Iterator[str]:
    """The `history` has the steps that were used, with those of these `results`.

    A value may lack those that it names, if a cluster's end had put them at risk in the run that put them.
    """
    at_risk = {id(run.steps[step]) for run in record.runs for step in run.at_risk & run.steps.keys()}
    expected = {}
    for gaps in {_lacking(got) for got in results}:
        covered = [(step, put) for step, put in history if not (step in gaps and id(put) in at_risk)]
        expected[gaps] = [
            *zip(covered, models.values(reading.analysis, covered, record.repeats), strict=True)
        ]
    values = {(gaps, step): value for gaps in expected for (step, _), value in expected[gaps]}
    wrong = [got for got in results if not _is_right(got, values.get((_lacking(got), got.step)))]
    if wrong:
        yield f"whole: {len(wrong)} values are wrong, first that of step {wrong[0].step} ({wrong[0].reason})"


def _unseen(reading: Reading, run: Run, record: Record) -> set[int]:
    """A cluster's end may keep a result from one of a job's readers, though a saved state has the step."""
    both = ("main", "recording")
    return run.at_risk & {
        got.step
        for other in record.readings
        if other.analysis == reading.analysis and other.source in both and reading.source in both
        for got in other.results
        if got.run in run.ids and got.status in USED
    }


def _of_reading(reading: Reading, record: Record) -> Iterator[str]:
    is_highest = reading.priority == max(other.priority for other in record.readings)
    # One passing dict may have all of its steps skipped, but not all such dicts.
    passing = [
        other for other in record.readings if other.is_cancelled and other.analysis == reading.analysis
    ]
    alike = passing if reading.is_cancelled else [reading]
    if not any(got.status == "ok" for other in alike for got in other.results):
        yield f"unattended: {reading.source} {reading.analysis} never had a value"
    history = []
    for number, run in enumerate(record.runs):
        results = [got for got in reading.results if got.run in run.ids]
        used = [got for got in results if got.status in USED and got.step in run.steps]
        history = [(step, put) for step, put in history if step < run.first_step]
        steps = [got.step for got in used] + [*_unseen(reading, run, record) - {got.step for got in used}]
        history += [(step, run.steps[step]) for step in sorted(steps)]
        statuses = _of_statuses(reading, run, results, is_highest)
        for violation in (*statuses, *_of_values(reading, used, history, record)):
            yield f"{violation} [{reading.source} {reading.analysis}, run {number}]"


def _of_equals(record: Record) -> Iterator[str]:
    outcomes = defaultdict(dict)
    for reading in record.readings:
        for got in reading.results:
            if got.status in (*USED, "skipped"):
                outcomes[reading.priority, got.run, got.step][got.status in USED] = (reading, got)
    for outcome in outcomes.values():
        if len(outcome) > 1:
            reading, got = outcome[False]
            name = f"{reading.source} {reading.analysis}"
            yield f"bounded: {name} skipped step {got.step}, which an equal used: {got.reason}"


def _of_events(record: Record) -> Iterator[str]:
    """Each run is told of once, as is each change of the alert `corner` from quiet to fired."""
    corner = next(reading for reading in record.readings if reading.analysis == "corner")
    for number, run in enumerate(record.runs):
        events = [event for event in record.events if event["run"].partition("+")[0] in run.ids]
        seen = [got for got in corner.results if got.run in run.ids and got.status == "ok"]
        rises = {got.step for before, got in pairwise(seen) if got.value > before.value}
        firsts = {got.step for before, got in pairwise([None, *seen]) if not before or got.run != before.run}
        rises |= {got.step for got in seen[:1] if got.value[0]}
        may_rise = rises | {got.step for got in seen if got.value[0] and got.step in firsts}
        fired = [event for event in events if (event["event"], event.get("analysis")) == FIRED]
        told, merged = (
            [event["step"] for event in fired],
            sum(max(0, event["repeats"] - 1) for event in fired),
        )
        untold = rises - run.at_risk - {*told}
        if len({*told}) < len(told) or len(untold) > merged or not {*told} <= may_rise | run.at_risk:
            yield f"notified: the alert rose at {sorted(rises)}, but was told at {told} [run {number}]"
        counts = Counter(event["event"] for event in events)
        if (counts["closed"], counts["aborted"]) != (run.is_closed, not run.is_closed):
            yield f"notified: the run's end was told as {dict(counts)} [run {number}]"
        if counts["cluster-lost"] < len(run.earlier_ids):
            yield f"notified: a cluster was replaced, and nobody was told [run {number}]"


def violations(record: Record) -> list[str]:
    found = [f"unattended: {trouble}" for trouble in record.troubles]
    found += [violation for run in record.runs for violation in _of_ranks(run)]
    found += [violation for reading in record.readings for violation in _of_reading(reading, record)]
    return [*found, *_of_equals(record), *(_of_events(record) if record.events is not None else ())]


def alert_delays_s(record: Record) -> np.ndarray:
    """For each step that was put, the time until the analyst had its alert, which may be infinite."""
    alerts = [
        got for reading in record.readings if reading.analysis in models.ALERTS for got in reading.results
    ]
    came_at = {(got.run, got.step): got.at for got in alerts if got.status == "ok"}
    puts = [(run.ids, number, step.put_at) for run in record.runs for number, step in run.steps.items()]
    return np.array([min(came_at.get((run, n), np.inf) for run in ids) - put_at for ids, n, put_at in puts])


def steps_per_s(record: Record) -> float:
    """The rate of the last two thirds of the main job's values. Under overload it is the peak."""
    readings = [reading for reading in record.readings if (reading.source, reading.analysis) == PACEMAKER]
    times = [got.at for reading in readings for got in reading.results if got.status == "ok"]
    times = times[len(times) // 3 :]
    return (len(times) - 1) / (times[-1] - times[0]) if len(times) > 1 else 0.0


def figures(record: Record) -> Iterator[str]:
    steps = [step for run in record.runs for step in run.steps.values()]
    accepted = sum(run.is_accepted(step) for run in record.runs for step in run.steps)
    legs = sum(len({step.leg for step in run.steps.values()}) for run in record.runs)
    yield f"{len(record.runs)} runs, {legs} legs, {len(record.faults)} faults"
    yield f"{accepted} of {len(steps)} steps accepted, and {steps_per_s(record):.3f} analysed a second"
    puts_s = np.array([put_s for step in steps for put_s in step.put_s.values()])
    slow = sum(puts_s > PUT_TIMEOUT_S)
    yield f"{slow} of {len(puts_s)} puts over their bound by the clock, at most {puts_s.max(initial=0):.3f} s"
    shares = np.array([share for step in steps for share in step.sent_share.values()])
    summed = sum((shares >= ROW_SUM_SHARE / record.repeats) & (shares < 1))
    yield f"Python ranks sent sums on {summed} of {len(shares)} puts, and all elements on {sum(shares >= 1)}"
    if record.events is not None:
        yield f"told: {dict(Counter(event['event'] for event in record.events))}"
    statuses = defaultdict(Counter)
    for reading in record.readings:
        statuses[reading.source].update(got.status for got in reading.results)
    yield from (f"{source}: {dict(counts)}" for source, counts in statuses.items())
    delays_s = alert_delays_s(record)
    slowest_s = delays_s[np.isfinite(delays_s)].max(initial=0)
    yield f"{sum(delays_s <= 1)} of {len(steps)} alerts within a second, the slowest after {slowest_s:.1f} s"


def report(record: Record) -> bool:
    """Prints the figures and the violations, and returns whether there are any."""
    found = violations(record)
    print(*figures(record), *found[:60], f"{len(found)} violations", sep="\n", flush=True)
    return bool(found)


if __name__ == "__main__":
    sys.exit(report(msgspec.msgpack.decode((Path(sys.argv[1]) / "record").read_bytes(), type=Record)))
