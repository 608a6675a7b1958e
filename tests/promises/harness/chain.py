"""A recipe with every kind of state, what its users saw over a chain of runs, and what is wrong with that."""

import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import groupby, pairwise
from pathlib import Path

import dask.array as da
import numpy as np
from msgspec import json

import tailrace
from tests.checker.field import time_of
from tests.checker.models import SKETCH_TOLERANCE
from tests.checker.ranks import PUT_TIMEOUT_S
from tests.promises.harness.restarting import (
    CHECKPOINT_EVERY,
    ID_FILE,
    PATTERNS,
    PERIOD_S,
    Plan,
    Told,
    arrays_of,
    field,
    patterns,
    weights,
)

THIN = 12
BEFORE, AFTER = 2, 1
"""The steps that a capture keeps around a burst."""
STATEFUL = ("sum", "slow", "mean", "pod", "sketch", "narrow")
WINDOW = 5
LIMIT = -9000.5
SUMMARY_BYTES = 40
GUARD = ("alarm", "narrow")
"""The analyses of the second recipe."""


def make_recipe():
    """The functions are local, so that they travel by value."""

    def add(state, step):
        count, total = state[0] + 1, state[1] + step
        return (count, total), {"count": count, "total": total[::THIN, ::THIN]}

    def dawdle(step):
        time.sleep(0.8 * PERIOD_S)
        return step

    def analyses(arrays):
        phi = arrays["phi"]
        corner = phi[:, :1, :1].map_blocks(dawdle, meta=np.empty((0, 0, 0))).sum(axis=(1, 2))
        return {
            "sum": tailrace.scan(add, lambda step: (0, da.zeros_like(step)), phi),
            "slow": tailrace.scan(lambda state, now: (state + now,) * 2, 0.0, corner),
            "mean": tailrace.time_average(phi)[:, ::THIN, ::THIN],
            "pod": tailrace.incremental_pca(phi, PATTERNS, thin=THIN),
            "sketch": tailrace.incremental_pca(phi, PATTERNS, thin=THIN, method="sketch"),
            "rise": phi[:, 0, 0] - phi[:, 0, 0].lag(2),
            "window": phi[:, 0, 0].window(WINDOW),
            "leased": phi.window(WINDOW).sum(axis=(2, 3)),
            "mark": tailrace.steer("mark", phi[:, 0, 0]),
            "burst": tailrace.capture(phi, when=phi[:, 0, 1] < 0, before=BEFORE, after=AFTER),
        }

    return analyses


def make_guard():
    """A second recipe, all of whose input the ranks can reduce."""

    def analyses(arrays):
        narrow = arrays["psi"].astype("float32")
        summed = tailrace.scan(lambda state, now: (state + now,) * 2, da.zeros_like, narrow)
        return {"alarm": tailrace.alert(arrays["chi"], above=LIMIT), "narrow": summed[:, ::THIN, ::THIN]}

    return analyses


class Segment:
    """One run of the chain."""

    def __init__(self, plan: Plan, directory: Path) -> None:
        self.plan, self.directory = plan, directory
        self.results: dict[str, list] = defaultdict(list)
        self.run = ""
        self.guard_priority = 0
        """That of the other recipe is 0."""
        self.precedes_a_mistake = False
        """Whether the run after it has forgotten its first step."""

    def told(self) -> dict[tuple[int, int], Told]:
        """By rank and step."""
        lines = (
            line for path in self.directory.glob("ranks-*") for line in path.read_bytes().split(b"\n")[:-1]
        )
        return {
            (receipt.rank, receipt.step): receipt
            for receipt in (json.decode(line, type=Told) for line in lines)
        }

    def positions(self) -> list[int]:
        """By rank, the step that it has yet to put."""
        found = [self.plan.first_step] * self.plan.size
        for rank, step in self.told():
            found[rank] = max(found[rank], step + 1)
        return found

    def describe_ranks(self) -> Iterator[str]:
        """A line for each rank, with the verdicts on all steps that it has put."""
        told = sorted(self.told().items())
        for rank in range(self.plan.size):
            statuses = {step: receipt.status for (owner, step), receipt in told if owner == rank}
            rows = [(status, [*steps]) for status, steps in groupby(statuses, statuses.get)]
            verdicts = ", ".join(f"{steps[0]}-{steps[-1]} {status}" for status, steps in rows)
            yield f"rank {rank} has put {verdicts or 'nothing'}"

    def restarts(self) -> list[int]:
        """The steps after the last two checkpoints, where every rank has passed them."""
        positions = self.positions()
        last = (max(positions) + 1) // CHECKPOINT_EVERY * CHECKPOINT_EVERY  # A log may lack its last put.
        return [
            step for step in (last - CHECKPOINT_EVERY, last) if self.plan.first_step < step <= min(positions)
        ]

    def priority(self, analysis: str) -> int:
        return self.guard_priority if analysis in GUARD else 0

    def used(self, analysis: str) -> list[int]:
        """A lag counts a lost step too, although it reaches across a skipped one."""
        counted = ("ok", "warmup", "lost") if analysis == "rise" else ("ok", "warmup")
        return [result.step for result in self.results[analysis] if result.status in counted]


def id_to_follow(segments: list[Segment], first_step: int) -> str:
    """That of the run which wrote the checkpoint for a restart at this step.

    A chain that has always gone on from its last checkpoint gives none, since it must resume without one.
    """
    earlier = [segment for segment in segments if segment.plan.first_step < first_step]
    has_gone_back = any(
        max(before.positions()) + 1
        >= after.plan.first_step + CHECKPOINT_EVERY  # A log may lack its last put.
        for before, after in pairwise(earlier)
    )
    is_ambiguous = has_gone_back or any(segment.precedes_a_mistake for segment in segments)
    return (earlier[-1].directory / ID_FILE).read_text() if earlier and is_ambiguous else ""


def history(segments: list[Segment], analysis: str, last_step: int) -> list[tuple[int, int]]:
    """The runs' numbers and the steps that count towards a result of the last segment."""
    steps, stop = [], last_step + 1
    for segment in reversed(segments):
        steps[:0] = [(segment.plan.number, step) for step in segment.used(analysis) if step < stop]
        stop = min(stop, segment.plan.first_step)
    return steps


def mean_of(steps: list[tuple[int, int]]) -> np.ndarray:
    samples, times = np.array([weights(*step) for step in steps]), [time_of(step) for _, step in steps]
    mixed = np.trapezoid(samples, times, axis=0) / (times[-1] - times[0]) if steps[1:] else samples[0]
    return np.tensordot(mixed, patterns(), 1)


def is_right(analysis: str, value, steps: list[tuple[int, int]]) -> bool:
    samples, thinned = np.array([weights(*step) for step in steps]), patterns()[:, ::THIN, ::THIN]
    match analysis:
        case "sum":
            total = np.tensordot(samples.sum(axis=0), thinned, 1)
            return value["count"] == len(steps) and np.array_equal(value["total"], total)
        case "slow":
            return value == samples[:, 0].sum()
        case "mean":
            return np.allclose(value, mean_of(steps)[::THIN, ::THIN], rtol=1e-9)
        case "mark":
            return value == samples[-1, 0]
        case "rise":
            return len(steps) > 2 and value == samples[-1, 0] - samples[-3, 0]
        case "window":
            return _is_unbroken(steps) and np.array_equal(value, samples[-WINDOW:, 0])
        case "leased":
            return _is_unbroken(steps) and np.allclose(value, samples[-WINDOW:] @ patterns().sum(axis=(1, 2)))
        case "narrow":
            psi = (np.tensordot(samples, thinned, 1) / 3).astype("float32")
            return np.array_equal(value, np.cumsum(psi, axis=0)[-1])
        case "alarm":
            chi = arrays_of(field(*steps[-1]))["chi"]
            return (value.count, value.peak, chi[value.index]) == ((chi > LIMIT).sum(), chi.max(), chi.max())
        case "pod" | "sketch" if len(steps) > PATTERNS:
            root = np.linalg.qr(patterns().reshape(PATTERNS, -1).T, mode="r")
            variances = np.linalg.eigvalsh(root @ np.cov(samples.T) @ root.T)[::-1]
            tolerance = SKETCH_TOLERANCE if analysis == "sketch" else 1e-5
            return (
                value.n_samples == len(steps)
                and np.allclose(np.ravel(value.mean), np.tensordot(samples.mean(axis=0), thinned, 1).ravel())
                and np.allclose(value.explained_variance, variances, tolerance, 1e-7 * variances[0])
            )
    return True


def _is_unbroken(steps: list[tuple[int, int]]) -> bool:
    """Whether the last steps fill a window."""
    return len(steps) >= WINDOW and steps[-1][1] - steps[-WINDOW][1] == WINDOW - 1


def _verdicts(segment: Segment) -> Iterator[str]:
    told = defaultdict(Counter)
    for receipt in segment.told().values():
        told[receipt.step][receipt.status] += 1
        boxes = segment.plan.boxes(receipt.rank)
        elements = sum(patterns()[0][box].size for box in boxes)
        if receipt.nbytes > elements * (8 + 4) + len(boxes) * SUMMARY_BYTES:
            yield f"rank {receipt.rank} gave {receipt.nbytes} B for {elements} cells at step {receipt.step}"
        if receipt.stall_s > PUT_TIMEOUT_S:
            yield f"rank {receipt.rank} spent {receipt.stall_s:.2f} s in the put of step {receipt.step}"
    for analysis, results in segment.results.items():
        statuses = {result.step: result.status for result in results}
        is_top = segment.priority(analysis) == max(0, segment.guard_priority)
        if [result.step for result in results] != list(range(segment.plan.first_step, max(statuses) + 1)):
            yield f"{analysis} published the steps {[result.step for result in results]}"
        for step, counts in sorted(told.items()):
            status = statuses.get(step)
            if (
                status == "failed"
                or (counts["skipped"] and (counts["accepted"] or status not in ("skipped", None)))
                or (counts["accepted"] and (status is None or (is_top and status == "skipped")))
                or (counts["accepted"] == segment.plan.size and status == "lost")
            ):
                yield f"step {step} is {status} for {analysis}, but the ranks were told {dict(counts)}"
        skips = {step for step, status in statuses.items() if status == "skipped"}
        for other in segment.results:
            if segment.priority(other) <= segment.priority(analysis) and (
                steps := skips & {*segment.used(other)}
            ):
                yield f"{analysis} skipped the steps {sorted(steps)}, which {other} got"


def _steering(segment: Segment) -> Iterator[str]:
    """Rank 0 sees only published values of its own run, and never an older one again."""
    published = {result.value for result in segment.results["mark"] if result.status == "ok"}
    seen = [
        receipt.steering.get("mark", -1) for (rank, _), receipt in sorted(segment.told().items()) if rank == 0
    ]
    if seen != sorted(seen) or {*seen} - {-1, *published}:
        yield f"rank 0 was steered by {seen}"


def _captures(segment: Segment) -> Iterator[str]:
    used, number = segment.used("burst"), segment.plan.number
    bursts = [step for step in used if weights(number, step)[1] < 0]
    due = [step for step in bursts if step == used[0] or used[used.index(step) - 1] not in bursts]
    made = [result for result in segment.results["burst"] if result.value is not None]
    if [result.step for result in made] != due:
        yield f"captures were made at {[result.step for result in made]}, and not at {due}"
    dropped = {step for result in made for step in result.value.dropped}
    for result in (result for result in made if result.step not in dropped):
        place = used.index(result.step)
        steps = used[max(0, place - BEFORE) : place + AFTER + 1]
        try:
            if not np.array_equal(result.value.read(timeout=60), [field(number, step) for step in steps]):
                yield f"the capture at step {result.step} does not have the data of the steps {steps}"
        except (tailrace.CaptureLost, TimeoutError) as error:
            yield f"the capture at step {result.step} cannot be read: {error!r}"


def violations(segments: list[Segment]) -> Iterator[str]:
    """Those of the last segment."""
    segment = segments[-1]
    yield from (*_verdicts(segment), *_steering(segment), *_captures(segment))
    for analysis, results in segment.results.items():
        for result in results:
            steps = history(segments, analysis, result.step)
            if result.status == "ok" and not is_right(analysis, result.value, steps):
                shown = getattr(result.value, "n_samples", None) or str(result.value)[:60]
                yield f"{analysis} at step {result.step} ({shown}) is not that of its {len(steps)} steps"
                break
            if result.status == "ok" and analysis in STATEFUL and result.since != steps[0][1]:
                yield f"{analysis} at step {result.step} covers step {steps[0][1]} on, not {result.since}"
                break
            if result.status == "warmup" and analysis == "window" and _is_unbroken(steps):
                yield f"the window at step {result.step} is warming up, though it is full: {result.reason}"
                break
