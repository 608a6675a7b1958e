"""The promises, and the rules that hold a record to them."""

import re
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping, Sequence
from operator import itemgetter
from typing import Any, NamedTuple, Protocol

from tests.checker.records import Excuses, Got, RankLog, Reading, Record
from tests.reasons import without_parent

PROMISES = {
    "saved": "Every contracted analysis uses each accepted chunk exactly once, even if its rank dies.",
    "whole": "A result comes from all of its step's input, once, in step order, and never changes.",
    "bounded": "put returns within its timeout, and all ranks, and all jobs of one priority, skip alike.",
    "contracted": "No element outside the contract leaves a rank.",
    "quiet": "The scheduler's messages and bytes per step do not grow with ranks or workers.",
    "apart": "No job is held back by a lower priority, or by an analysis that is suspended.",
    "continuous": "A result says which steps it covers.",
}
USED = ("ok", "warmup")
MOST_HISTORIES = 256
"""Each result that a reader has missed may double the histories that its later values could come from."""
STATUSES = (*USED, "skipped", "failed", "lost")
QUIET_GROWTH = 1.5
"""Timers and wider integers move the scheduler's load a little. Growth with size moves it many times over."""
SLOW_PAGE_S = 0.0002
"""What a fresh page has cost on a busy virtual machine. An idle one would hide a put that needs many."""


class Violation(NamedTuple):
    promise: str
    step: int | None
    what: str


class Model(Protocol):
    """The right answers of one analysis, as a fold over the steps that it used."""

    initial: Any

    def advance(self, state: Any, step: int) -> Any:
        """The state once `step` is used too."""

    def objection(self, state: Any, got: Got) -> str | None:
        """What is wrong with `got` as the result that left `state` behind."""


class Lagging:
    """Marks a model that reads the previous step. A step lost for want of that one may still be read."""


class RunningSum(NamedTuple):
    """An exact sum over the used steps of `of_step(step)`."""

    of_step: Any
    initial: int = 0
    ranks: frozenset[int] | None = None
    """The ranks that it reads, or None for all."""

    def advance(self, state, step):
        return state + self.of_step(step)

    def objection(self, state, got):
        return None if got.value == state else f"the running sum is {got.value}, and should be {state}"


class Load(NamedTuple):
    """The scheduler's traffic per step, in and out."""

    ranks: int
    workers: int
    messages: float
    bytes: float


class Steps:
    """What the ranks were told of each step."""

    def __init__(self, ranks: Sequence[RankLog]) -> None:
        self.size = len(ranks)
        self.told: dict[int, Counter[str]] = defaultdict(Counter)
        for (step, final), count in Counter((p.step, p.final) for log in ranks for p in log.puts).items():
            self.told[step][final] = count
        self.times = {put.step: put.time for put in ranks[0].puts}
        self.put_by_all = min(len(log.puts) for log in ranks)
        self.put_by_any = max(len(log.puts) for log in ranks)
        self.put_by_closed = {log.rank: len(log.puts) for log in ranks if log.closed}
        self.all_closed = all(log.closed for log in ranks)

        self._accepted = {log.rank: {p.step for p in log.puts if p.final == "accepted"} for log in ranks}

    def is_safe(self, step: int, model: "Model | None") -> bool:
        """Whether all the ranks that an analysis needs were told `accepted`."""
        needed = _needed_ranks(model)
        return all(step in own for rank, own in self._accepted.items() if needed is None or rank in needed)


class Levels:
    """What the analysts were told of each step, by their jobs' priorities."""

    def __init__(self, readings: Sequence[Reading]) -> None:
        self._skipped = [
            (reading, {got.step for got in reading.results if got.status == "skipped"})
            for reading in readings
        ]
        self.lowest: dict[int, Reading] = {}
        """By step, an analysis of the lowest priority that was given it."""
        for reading in sorted(readings, key=lambda reading: -reading.priority):
            self.lowest |= {got.step: reading for got in reading.results if got.status in (*USED, "failed")}

    def may_go_above(self, priority: int, step: int) -> bool:
        """Whether the step may have been admitted for a job of higher priority."""
        return any(
            reading.priority > priority and reading.may_include(step) and step not in skipped
            for reading, skipped in self._skipped
        )


def judge(record: Record, models: Mapping[str, Model], excuses: Excuses | None = None) -> list[Violation]:
    """Every violation in `record`. Without a model, values are only compared among readers."""
    excuses = excuses or Excuses()
    steps, levels = Steps(record.ranks), Levels(record.readings)
    passing = {visit.name for visit in record.visits}
    lasting = [reading for reading in record.readings if reading.analysis not in passing]
    used = {got.step for reading in lasting for got in reading.results if got.status in USED}
    others = [reading for reading in lasting if reading.analysis != "alert"]
    alert_alone = used - {got.step for reading in others for got in reading.results if got.status in USED}
    found = [*_one_verdict(steps), *_given(steps, record.readings)]
    for log in record.ranks:
        found += _receipts(log, record.put_timeout_s, excuses)
        found += _summary(log, _lost_with_a_dead_rank(record, models, log), excuses)
        found += _sizes(log, used, alert_alone)
    for reading in record.readings:
        model = models.get(reading.analysis)
        about = [
            *_sequence(reading, steps, excuses),
            *_since(reading),
            *_inputs(reading, steps, model),
            *_values(reading, model, steps, levels, excuses),
            *_blame(reading, record.readings, excuses.awake),
        ]
        for got in reading.results:
            about += _form(got, steps)
            about += _status(got, steps, model, excuses.lost, reading.analysis in excuses.failed)
            about += _skip(got, reading, steps, levels, reading.analysis in excuses.suspended)
        found += (v._replace(what=f"{reading.analysis}: {v.what}") for v in about)
    return found + list(_readers_agree(record.readings))


def judge_loads(loads: Sequence[Load]) -> list[Violation]:
    """Compares runs of the same job at the same pace with the smallest of them."""
    small = min(loads)
    return [
        Violation("quiet", None, f"{unit} per step grew from {small} to {load}")
        for load in loads
        for unit in ("messages", "bytes")
        if getattr(load, unit) > QUIET_GROWTH * getattr(small, unit)
    ]


def _one_verdict(steps: Steps) -> Iterator[Violation]:
    for step, told in steps.told.items():
        if told["accepted"] and told["skipped"]:
            yield Violation("bounded", step, f"the ranks got different verdicts: {dict(told)}")


def _given(steps: Steps, readings: Sequence[Reading]) -> Iterator[Violation]:
    """A step that some analysis asks for is accepted only if one was given it, even if they all hang."""
    skips = [{got.step for got in reading.results if got.status == "skipped"} for reading in readings]
    for step in sorted(set().union(*skips)):
        asking = (
            skipped for reading, skipped in zip(readings, skips, strict=True) if reading.may_include(step)
        )
        if steps.told[step]["accepted"] and all(step in skipped for skipped in asking):
            yield Violation("bounded", step, "accepted, but every analysis that asks for it skipped it")


def _since(reading: Reading) -> Iterator[Violation]:
    """A state covers the steps from its first. Only a loss may restart it, and then it says so."""
    since, may_restart, is_seen = None, False, True
    gaps = iter(sorted(reading.missed))
    gap = next(gaps, reading.stop)
    for got in reading.results:
        while gap < got.step:
            gap, is_seen = next(gaps, reading.stop), False
        may_restart |= got.status == "lost"
        if got.status not in USED:
            if got.since not in (None, since) and is_seen:
                yield Violation("continuous", got.step, f"{got.status}, but since is {got.since}")
            continue
        if not is_seen:
            since = got.since
        elif since is None:
            since = got.step
        elif may_restart and got.since == got.step:
            since = got.step
            if not without_parent(got.reason):
                yield Violation("continuous", got.step, "the state began afresh, and no reason says so")
        if got.since not in (None, since):
            yield Violation("continuous", got.step, f"since is {got.since}, but the state began at {since}")
        may_restart, is_seen = False, True


def _receipts(log: RankLog, timeout_s: float, excuses: Excuses) -> Iterator[Violation]:
    for count, put in enumerate(log.puts):
        if put.step != count:
            yield Violation("whole", put.step, f"this was put number {count} of rank {log.rank}")
        if excuses.overran(put.stall_s, put.queued_s, timeout_s):
            spent = f"{put.stall_s:.3f} s in put ({put.queued_s:.3f} s without a core)"
            yield Violation("bounded", put.step, f"rank {log.rank} spent {spent} at {put.started_at:.2f}")
        if put.fresh_pages * SLOW_PAGE_S > timeout_s:
            yield Violation(
                "bounded", put.step, f"rank {log.rank} needed {put.fresh_pages} fresh pages in put"
            )
        if put.final not in ("accepted", "skipped", "pending") or put.returned not in ("pending", put.final):
            promise = "saved" if put.returned == "accepted" else "bounded"
            yield Violation(promise, put.step, f"rank {log.rank} was told {put.returned}, then {put.final}")


def _lost_with_a_dead_rank(record: Record, models: Mapping[str, Model], own: RankLog) -> set[int]:
    """The lost steps that no analysis of this rank's data used, and that a dead rank had not had accepted."""
    if not (own.closed and own.closed.undelivered):
        return set()
    lost = {got.step for reading in record.readings for got in reading.results if got.status == "lost"}
    for reading in record.readings:
        ranks = getattr(models.get(reading.analysis), "ranks", None)
        if ranks is None or own.rank in {0, *ranks}:
            lost -= {got.step for got in reading.results if got.status in USED}
    dead = (log for log in record.ranks if not log.closed)
    return set().union(*(lost - {put.step for put in log.puts if put.final == "accepted"} for log in dead))


def _summary(log: RankLog, beyond_saving: set[int], excuses: Excuses) -> Iterator[Violation]:
    if not (closed := log.closed):
        return
    told = Counter(put.final for put in log.puts)
    if (closed.accepted, closed.skipped) != (told["accepted"], told["skipped"]):
        yield Violation("bounded", None, f"rank {log.rank} has receipts {dict(told)}, but {closed}")
    for put in log.puts if told["pending"] else ():
        if put.final == "pending" and put.step not in closed.undelivered:
            yield Violation("saved", put.step, f"rank {log.rank} closed without naming this pending step")
    if (left := sorted(set(closed.undelivered) - beyond_saving)) and not excuses.undelivered:
        yield Violation("saved", left[0], f"rank {log.rank} left {left} behind")
    if excuses.overran(closed.took_s, closed.queued_s, closed.timeout_s + 0.1):
        yield Violation("bounded", None, f"rank {log.rank} overran in close: {closed}")


def _sizes(log: RankLog, used: set[int], alert_alone: set[int]) -> Iterator[Violation]:
    if (due := log.contracted_bytes) is None:
        return
    for put in log.puts:
        # An alert needs only a summary, to which passing jobs may add any part of the field.
        least = 1 if log.may_send_summary_alone and put.step in alert_alone else due
        most = due + log.visited_bytes.get(put.step, 0)
        if put.nbytes > most or (put.nbytes < least and put.final == "accepted" and put.step in used):
            yield Violation(
                "contracted", put.step, f"rank {log.rank} gave {put.nbytes} bytes, not {least}-{most}"
            )


def _sequence(reading: Reading, steps: Steps, excuses: Excuses) -> Iterator[Violation]:
    asked = range(reading.start, reading.stop, reading.stride)
    last = -1
    for got in reading.results:
        if got.step <= last:
            yield Violation("whole", got.step, f"published after step {last}")
        if got.step not in asked:
            yield Violation("whole", got.step, "published, but not asked for")
        if reading.last_step is not None and got.step > reading.last_step and got.status in USED:
            yield Violation("contracted", got.step, f"computed, but cancel named step {reading.last_step}")
        last = max(last, got.step)
    seen = {got.step for got in reading.results}.union(reading.missed)
    first = min(seen, default=steps.put_by_any)
    ended_by_ranks = steps.all_closed and not excuses.given_up
    for step in range(reading.start, min(reading.stop, max(last, steps.put_by_any)), reading.stride):
        if step in seen:
            continue
        if steps.told[step]["accepted"]:
            yield Violation("saved", step, "accepted, but never reported")
        elif first < step < last:
            yield Violation("whole", step, "missing from the results")
        elif first < step < steps.put_by_all and ended_by_ranks and steps.told[step]["skipped"]:
            yield Violation("bounded", step, "skipped, but never reported")
    if not reading.ended:
        yield Violation("whole", None, "the results never came to an end")


def _needed_ranks(model: Model | None) -> set[int] | None:
    """A step needs the ranks that its analysis reads, and rank 0 for its time. None stands for all."""
    return {0, *model.ranks} if isinstance(model, RunningSum) and model.ranks is not None else None


def _inputs(reading: Reading, steps: Steps, model: Model | None) -> Iterator[Violation]:
    ranks = _needed_ranks(model)
    counts = [count for rank, count in steps.put_by_closed.items() if ranks is None or rank in ranks]
    for got in reading.results:
        if got.status in USED and counts and got.step >= min(counts):
            yield Violation("whole", got.step, "computed, but a rank that it needs never put it")


def _form(got: Got, steps: Steps) -> Iterator[Violation]:
    if got.status not in STATUSES or (got.value is not None) != (got.status == "ok"):
        yield Violation("whole", got.step, f"status {got.status} with value {got.value}")
    if got.status == "failed" and not got.reason:
        yield Violation("whole", got.step, "failed without saying why")
    if got.status in USED and got.time != steps.times.get(got.step, got.time):
        yield Violation("whole", got.step, f"time {got.time}, but rank 0 gave {steps.times[got.step]}")


def _status(
    got: Got, steps: Steps, model: Model | None, may_lose: bool, may_fail: bool
) -> Iterator[Violation]:
    step, told = got.step, steps.told[got.step]
    if steps.all_closed and step >= steps.put_by_any:
        yield Violation("whole", step, f"{got.status}, but no rank put it")
    if got.status != "skipped" and told["skipped"]:
        yield Violation("bounded", step, f"{got.status}, but {told['skipped']} ranks were told skipped")
    if got.status == "lost" and steps.is_safe(step, model) and not may_lose:
        yield Violation("saved", step, f"accepted on every rank that it needs, but lost: {got.reason}")
    if got.status == "failed" and not may_fail:
        yield Violation("saved", step, f"failed: {got.reason}")


def _skip(got: Got, reading: Reading, steps: Steps, levels: Levels, may_hang: bool) -> Iterator[Violation]:
    """An accepted step may be skipped only for a job below one that got it, or for a suspended analysis."""
    if got.status != "skipped" or (may_hang and "suspended" in (got.reason or "")):
        return
    accepted, lowest = steps.told[got.step]["accepted"], levels.lowest.get(got.step)
    if accepted and not levels.may_go_above(reading.priority, got.step):
        yield Violation("saved", got.step, f"skipped ({got.reason}), but {accepted} ranks were told accepted")
    if lowest and lowest.priority <= reading.priority:
        given = f"{lowest.analysis} got it at priority {lowest.priority}"
        yield Violation("bounded", got.step, f"skipped at priority {reading.priority}, but {given}")


def _blame(reading: Reading, readings: Sequence[Reading], awake: dict[str, set[int]]) -> Iterator[Violation]:
    """A skip's reason must not name an analysis of a lower priority, or one that was suspended by then."""
    for got in (result for result in reading.results if result.status == "skipped"):
        if not (named := re.match(r"overload: analysis '(.*)' of job '(.*)' is behind", got.reason or "")):
            continue
        blamed = [reading for reading in readings if reading.analysis == named[2]]
        blamed = blamed or [reading for reading in readings if reading.analysis == named[1]]
        if blamed and all(other.priority < reading.priority for other in blamed):
            yield Violation("apart", got.step, f"skipped for a lower priority: {got.reason}")
        is_awake = any(got.step in awake.get(other.analysis, ()) for other in blamed)
        if blamed and not is_awake and all(_is_suspended_around(other, got.step) for other in blamed):
            yield Violation("apart", got.step, f"skipped for a suspended analysis: {got.reason}")


def _is_suspended_around(reading: Reading, step: int) -> bool:
    """Whether it was suspended for an earlier step and a later one, and used none between."""
    telling = [g for g in reading.results if g.status != "skipped" or "suspended" in (g.reason or "")]
    before, after = [g for g in telling if g.step < step][-1:], [g for g in telling if g.step >= step][:1]
    return [got.status for got in before + after] == ["skipped", "skipped"]


class History(NamedTuple):
    """One way in which an analysis may have come to its state."""

    state: Any
    since: int | None = None
    """The first step in the state."""

    def with_step(self, model: Model, step: int) -> "History":
        return History(model.advance(self.state, step), step if self.since is None else self.since)


def _values(
    reading: Reading, model: Model | None, steps: Steps, levels: Levels, excuses: Excuses
) -> Iterator[Violation]:
    """After a loss, or results that were missed, several histories stay open until a value rules them out."""
    if model is None:
        return
    histories = [fresh := History(model.initial)]
    for step, got in sorted([*dict.fromkeys(reading.missed).items(), *_numbered(reading)], key=itemgetter(0)):
        if got is None and not steps.told[step]["skipped"]:
            is_certain = (
                steps.is_safe(step, model)
                and not levels.may_go_above(reading.priority, step)
                and not (excuses.lost or reading.analysis in excuses.failed | excuses.suspended)
            )
            others = [] if is_certain else [*histories, *[fresh] * excuses.lost]
            histories = [*(history.with_step(model, step) for history in histories), *others]
            if len(histories) > MOST_HISTORIES:
                return
        elif got and got.status == "lost":
            # A derivative may still read the step that was lost.
            histories += [fresh.with_step(model, step)] * isinstance(model, Lagging)
            histories += [fresh] * all(history.since is not None for history in histories)
        elif got and got.status in USED:
            histories = [history.with_step(model, step) for history in histories]
            claimed = [history for history in histories if got.since in (None, history.since)] or histories
            objections = [model.objection(claim.state, got) for claim in claimed]
            if all(objections):
                yield Violation("saved", step, str(objections[0]))
            else:
                histories = [claim for claim, wrong in zip(claimed, objections, strict=True) if not wrong]


def _numbered(reading: Reading) -> list[tuple[int, Got]]:
    return [(got.step, got) for got in reading.results]


def _readers_agree(readings: Sequence[Reading]) -> Iterator[Violation]:
    published: dict[tuple[str, int], Got] = {}
    for reading in readings:
        for got in reading.results:
            first = published.setdefault((reading.analysis, got.step), got)
            if first is not got and _content(first) != _content(got):
                yield Violation("whole", got.step, f"{reading.analysis}: {first} changed to {got}")


def _content(got: Got) -> tuple[Any, ...]:
    return got.status, got.time, got.value, got.since
