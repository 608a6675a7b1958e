"""The verdict on a run in words, with its figures. Delays between machines trust their clocks to agree."""

from collections import Counter
from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from tests.checker.judge import PROMISES, USED, Violation
from tests.checker.records import Reading, Record

SHOWN = 10


class Gap(NamedTuple):
    began_at: float
    length_s: float
    after_step: int
    next_step: int


def gaps(reading: Reading) -> list[Gap]:
    """The time between each computed result and the next."""
    used = [got for got in reading.results if got.status in USED]
    return [Gap(a.at, b.at - a.at, a.step, b.step) for a, b in pairwise(used)]


def live(record: Record) -> dict[str, Reading]:
    """The first reading of each analysis of the main job."""
    passing = {visit.name for visit in record.visits}
    return {
        reading.analysis: reading for reading in reversed(record.readings) if reading.analysis not in passing
    }


def verdicts(violations: list[Violation]) -> Iterator[str]:
    for promise in PROMISES:
        broken = list(dict.fromkeys(violation for violation in violations if violation.promise == promise))
        if broken:
            yield f"{promise}: BROKEN, {len(broken)} violations"
            yield from (f"  step {violation.step}: {violation.what}" for violation in broken[:SHOWN])
        else:
            yield f"{promise}: {'not judged by one run' if promise == 'quiet' else 'kept'}"


def figures(record: Record, gap_s: float | None = None) -> Iterator[str]:
    """Lists gaps longer than `gap_s`: by default, half a second more than the usual one and a half."""
    puts = [put for log in record.ranks for put in log.puts]
    yield f"{len(record.ranks)} ranks, {sum(not log.closed for log in record.ranks)} of which never closed"
    yield f"steps on rank 0: {dict(Counter(put.final for put in record.ranks[0].puts))}"
    yield f"puts at return: {dict(Counter(put.returned for put in puts))}"
    yield f"stall: {_spread([put.stall_s for put in puts])}"
    yield f"most page faults in a put: {max((put.fresh_pages for put in puts), default=0)}"
    last_put_at: dict[int, float] = {}
    for put in puts:
        last_put_at[put.step] = max(put.started_at, last_put_at.get(put.step, 0.0))
    yield from _ending(record, max(last_put_at.values(), default=0.0))
    gone = sum(len(reading.missed) for reading in record.readings)
    yield f"results that were no longer retained when a reader came for them: {gone}"
    if record.visits:
        yield from _visits(record)
    for analysis, reading in sorted(live(record).items()):
        yield f"{analysis}: {dict(Counter(got.status for got in reading.results))}"
        if reading.missed:
            yield f"  missed {len(reading.missed)} results: values from {reading.missed[0]} on are unchecked"
        known = (got for got in reading.results if got.status == "ok" and got.step in last_put_at)
        yield f"  delay after the last put: {_spread([got.at - last_put_at[got.step] for got in known])}"
        found = gaps(reading)
        least_s = gap_s or 0.5 + 1.5 * np.median([gap.length_s for gap in found] or 0)
        for began_at, length_s, after_step, next_step in found:
            if length_s > least_s:
                yield f"  gap of {length_s:.2f} s at {began_at:.2f}, from step {after_step} to {next_step}"


def _ending(record: Record, last_put_at: float) -> Iterator[str]:
    endings = [log.closed for log in record.ranks if log.closed]
    late = sum(closed.took_s >= closed.timeout_s for closed in endings)
    yield f"close: {_spread([closed.took_s for closed in endings])}; {late} ranks timed out"
    if used := [got.at for reading in live(record).values() for got in reading.results if got.status in USED]:
        yield f"the last computed result came {max(used) - last_put_at:.2f} s after the last put"


def _visits(record: Record) -> Iterator[str]:
    readings = {reading.analysis: reading.results for reading in record.readings}
    statuses = Counter(got.status for visit in record.visits for got in readings.get(visit.name, ()))
    refusals = [visit.refusal for visit in record.visits if visit.refusal]
    yield f"{len(record.visits)} passing jobs, {len(refusals)} of them refused: {dict(statuses)}"
    yield from (f"  {refusal}" for refusal in refusals[:SHOWN])


def _spread(seconds: list[float]) -> str:
    if not seconds:
        return "none"
    return "median {:.2f} ms, p99 {:.2f} ms, worst {:.2f} ms".format(
        *np.percentile(seconds, [50, 99, 100]) * 1e3
    )
