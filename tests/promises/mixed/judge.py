"""Holds a record to the promises. `python -m tests.promises.mixed.judge DIRECTORY` judges one again."""

import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

import msgspec
import numpy as np

from tests.promises.mixed import models
from tests.promises.mixed.record import Got, Reading, Record, Run

USED = ("ok", "warmup")
PUT_TIMEOUT_S = 0.2
PACEMAKER = ("main", "travelled")
"""It reads the whole field on every step."""
LATECOMERS = ("dict", "stream")
"""These serve a single run, and may begin after its first step."""


def _of_ranks(run: Run) -> Iterator[str]:
    for number, step in run.steps.items():
        if len({*step.verdicts.values()}) > 1:
            yield f"bounded: the ranks got different verdicts on step {number}"
        for rank, put_s in step.put_s.items():
            if put_s - max(0, step.queued_s.get(rank, 0)) > PUT_TIMEOUT_S:
                yield f"bounded: rank {rank} took {put_s:.3f} s to put step {number}"
        if run.is_closed and len(step.verdicts) < run.size:
            yield f"saved: step {number} stayed pending"


def _of_statuses(reading: Reading, run: Run, results: list[Got], is_highest: bool) -> Iterator[str]:
    steps = [got.step for got in results]
    if steps != sorted({*steps}):
        yield "ordered: a step came twice, or out of order"
    due = {step for step in run.steps if step % models.STRIDES.get(reading.analysis, 1) == 0}
    if reading.source in LATECOMERS:
        due = {step for step in due if steps and step > steps[0]}
    if absent := sorted(step for step in due - {*steps} if run.is_accepted(step)):
        yield f"saved: {len(absent)} accepted steps have no result, from {absent[0]} to {absent[-1]}"
    for got in results:
        if got.status in USED:
            if got.step not in run.steps or False in run.steps[got.step].verdicts.values():
                yield f"bounded: step {got.step} was used, but skipped or never put"
        elif got.step in run.steps and run.is_accepted(got.step) and (is_highest or got.status != "skipped"):
            yield f"saved: step {got.step} was accepted, but is {got.status}: {got.reason}"


def _of_values(reading: Reading, results: list[Got], history: list, repeats: int) -> Iterator[str]:
    """The `history` has the steps that the state covers, and ends with those of these `results`."""
    expected = [*models.values(reading.analysis, history, repeats)][len(history) - len(results) :]
    wrong = [
        got
        for got, value in zip(results, expected, strict=True)
        if (got.value is None) != (value is None)
        or (value is not None and not np.allclose(got.value, value, rtol=0, atol=1e-12 * np.max(abs(value))))
    ]
    if wrong:
        yield f"whole: {len(wrong)} values are wrong, first that of step {wrong[0].step} ({wrong[0].reason})"


def _of_reading(reading: Reading, record: Record) -> Iterator[str]:
    is_highest = reading.priority == max(other.priority for other in record.readings)
    if not any(got.status == "ok" for got in reading.results):
        yield f"unattended: {reading.source} {reading.analysis} never had a value"
    history = []
    for number, run in enumerate(record.runs):
        results = [got for got in reading.results if got.run == run.id]
        used = [got for got in results if got.status in USED and got.step in run.steps]
        history = [(step, put) for step, put in history if step < run.first_step]
        history += [(got.step, run.steps[got.step]) for got in used]
        statuses = _of_statuses(reading, run, results, is_highest)
        for violation in (*statuses, *_of_values(reading, used, history, record.repeats)):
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


def violations(record: Record) -> list[str]:
    found = [f"unattended: {trouble}" for trouble in record.troubles]
    found += [violation for run in record.runs for violation in _of_ranks(run)]
    found += [violation for reading in record.readings for violation in _of_reading(reading, record)]
    return [*found, *_of_equals(record)]


def alert_delays_s(record: Record) -> np.ndarray:
    """For each step that was put, the time until the analyst had its alert, which may be infinite."""
    alerts = [got for reading in record.readings if reading.analysis == "alert" for got in reading.results]
    came_at = {(got.run, got.step): got.at for got in alerts if got.status == "ok"}
    puts = [(run.id, number, step.put_at) for run in record.runs for number, step in run.steps.items()]
    return np.array([came_at.get((run, number), np.inf) - put_at for run, number, put_at in puts])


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
