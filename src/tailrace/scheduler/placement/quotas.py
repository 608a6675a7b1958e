"""The memory that captures have. It is reserved apart from the steps, as that of lags is.

A job is taken on only if one whole capture fits. Its quota is larger if the workers can spare the room.
A job that is over keeps its captures until a new job cannot do without their room.
"""

from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from typing import TypeAlias

import numpy as np
from msgspec.structs import replace

from tailrace.protocol.control.jobs import COORDINATOR, AnalysisSpec, JobSpec
from tailrace.protocol.control.placement import PEEK_PRIORITY, JobEntry, Pipeline
from tailrace.protocol.state.captures import (
    MAX_EVENTS,
    MAX_SMALL_EVENTS,
    MAX_STEPS,
    Room,
    ShardPlan,
    count_steps,
)
from tailrace.protocol.state_machine import Payload
from tailrace.protocol.wire import documents
from tailrace.protocol.wire.documents import Run
from tailrace.scheduler.placement.demand import Bytes, Claim
from tailrace.scheduler.placement.loads import AFTER_LOSS
from tailrace.scheduler.placement.memory_plan import Budget
from tailrace.scheduler.placement.weights import AMPLE_CREDITS

SPARED_SHARE = 1 / 3
"""The largest fraction of the workers' free memory that a job gets for captures beyond its first."""
RUN_AHEAD_BYTES = 8 << 20
"""Several steps may be under way while their shards take no more than this together."""
SMALL_BYTES = 32 << 20
SMALL_SHARDS = 4096
"""Captures count as small while an analysis' together take no more than this, in no more shards."""
STREAMED_STEPS = 2
"""A stream of large steps has one ready while another is read. Later ones wait as any job's steps do."""

Tenants: TypeAlias = tuple[tuple[int, int], ...]
"""As `Room.tenants`."""


class Quotas:
    def __init__(self) -> None:
        self._shards: dict[int, tuple[str, ShardPlan | None]] = {}
        """By pipeline, its job's document name and what it captures. Documents are slow to open."""

    def reserved(
        self, run: Run, jobs: Iterable[JobEntry], packed: Mapping[str, Payload]
    ) -> list[tuple[int, Bytes]]:
        """The running jobs' quotas, and what the other jobs have captured: job ids, and bytes by rank."""
        known, kept, jobs = self._shards, [], list(jobs)
        for forgotten in [pipeline for pipeline, (document, _) in known.items() if document not in packed]:
            del known[forgotten]
        for job in jobs:
            if any(pipeline.room and pipeline.id not in known for pipeline in job.pipelines):
                spec = documents.unpack(packed[job.outline], JobSpec)
                known |= {
                    job.id + n: (job.outline, analysis.shards) for n, analysis in enumerate(spec.analyses)
                }
        for job in jobs:
            for pipeline in job.pipelines:
                if (room := pipeline.room) is None or (shards := known[pipeline.id][1]) is None:
                    continue
                if job.is_over:
                    kept.append((job.id, _captured_steps(pipeline) * _by_rank(shards, room, run)))
                else:
                    kept.append(
                        (job.id, _quota_bytes(shards, room, run, self.held_by(room.tenants, jobs, run)))
                    )
        return kept

    def held_by(self, tenants: Tenants, jobs: Iterable[JobEntry], run: Run) -> Bytes:
        """What dropping these captures would free, by rank. `reserved` must have seen their jobs."""
        freed = np.zeros(run.size)
        for job in jobs if tenants else ():
            for pipeline, after in zip(job.pipelines, without_captures(job, tenants).pipelines, strict=True):
                if pipeline.room and (shards := self._shards[pipeline.id][1]):
                    steps = _captured_steps(pipeline) - _captured_steps(after)
                    freed += steps * _by_rank(shards, pipeline.room, run)
        return freed


def grant(
    claims: Sequence[Claim],
    run: Run,
    plan_with: Callable[[Bytes], Budget],
    tenants: Mapping[int, tuple[Tenants, Bytes]],
) -> tuple[dict[int, Room], Budget]:
    """The room of each new pipeline that captures, and the budget that is left beside more bytes by rank.

    `tenants` has those of some pipelines, with the bytes that they hold.
    """
    wanted = {pipeline: spec.shards for pipeline, _, spec, *_ in claims if spec.shards}
    limits = {pipeline: _most_captures(spec) for pipeline, _, spec, *_ in claims if spec.shards}

    def attempt(captures: int) -> tuple[dict[int, Room], Budget]:
        rooms = {n: _room(shards, min(captures, limits[n]), run) for n, shards in wanted.items()}
        total = np.zeros(run.size)
        for pipeline, room in rooms.items():
            own, held = tenants.get(pipeline, ((), np.zeros(run.size)))
            rooms[pipeline] = replace(room, tenants=own)
            total += _quota_bytes(wanted[pipeline], room, run, held)
        return rooms, plan_with(total)

    granted = attempt(1)
    least, captures = granted[1], 2
    most = 1 if claims[0].priority == PEEK_PRIORITY or least.shortfall else max(limits.values(), default=1)
    while captures <= most:
        rooms, plan = attempt(captures)
        if plan.shortfall or plan.credits < min(least.credits, AMPLE_CREDITS):
            break
        if _floating_bytes(plan) < (1 - SPARED_SHARE) * _floating_bytes(least):
            break
        granted, captures = (rooms, plan), 2 * captures
    return granted


def _floating_bytes(budget: Budget) -> int:
    """What the tightest worker has left to lend."""
    reservations = budget.reservations
    assert reservations
    return int((reservations.lendable - reservations.reserved)[AFTER_LOSS, reservations.loads.working].min())


def emptied(jobs: Iterable[JobEntry]) -> Iterator[JobEntry]:
    """Each job that is over and has captures, as it is without them."""
    for job in jobs:
        if job.is_over and any(map(_captured_steps, job.pipelines)):
            yield replace(
                job,
                pipelines=[replace(n, resume=replace(n.resume, capture_index=None)) for n in job.pipelines],
            )


def without_captures(job: JobEntry, captures: Collection[tuple[int, int]]) -> JobEntry:
    """A job that is over, without some captures. Each is given by its pipeline and its step."""

    def thinned(pipeline: Pipeline) -> Pipeline:
        if (index := pipeline.resume.capture_index) is None:
            return pipeline
        events = tuple(event for event in index.events if (pipeline.id, event.step) not in captures)
        return replace(pipeline, resume=replace(pipeline.resume, capture_index=replace(index, events=events)))

    return replace(job, pipelines=[*map(thinned, job.pipelines)])


def _quota_bytes(shards: ShardPlan, room: Room, run: Run, tenant_bytes: Bytes) -> Bytes:
    """What a running pipeline reserves, by rank. Its tenants' own jobs are charged for their part of it."""
    step_bytes = _by_rank(shards, room, run)
    return _most_steps(shards, room) * step_bytes - np.minimum(tenant_bytes, room.quota * step_bytes)


def _most_captures(spec: AnalysisSpec) -> int:
    """A power of two. Only a recipe's analysis has a definition, and may have a recorder."""
    assert spec.shards
    sizes, steps = spec.shards.size_bytes.values(), spec.shards.length
    small = min(SMALL_BYTES // max(1, sum(sizes)), SMALL_SHARDS // len(sizes), MAX_STEPS) // steps
    captures = STREAMED_STEPS if spec.shards.spans and small < MAX_EVENTS else MAX_EVENTS
    while spec.definition and 2 * captures <= min(small, MAX_SMALL_EVENTS):
        captures *= 2
    return captures


def _room(shards: ShardPlan, captures: int, run: Run) -> Room:
    at_once = min(AMPLE_CREDITS, max(1, RUN_AHEAD_BYTES // sum(shards.size_bytes.values())))
    return Room(
        min(MAX_STEPS, captures * shards.length), at_once, run.size, max(MAX_EVENTS, captures), captures == 1
    )


def _most_steps(shards: ShardPlan, room: Room) -> int:
    return room.quota + shards.before + room.at_once


def _captured_steps(pipeline: Pipeline) -> int:
    return count_steps(pipeline.resume.capture_index.events) if pipeline.resume.capture_index else 0


def _by_rank(shards: ShardPlan, room: Room, run: Run) -> Bytes:
    """One step's shards. The coordinator's count as the first rank's, and another run's are spread evenly."""
    if room.ranks != run.size:
        return np.full(run.size, sum(shards.size_bytes.values()) / run.size)
    partitions = [0 if partition == COORDINATOR else partition for partition in shards.size_bytes]
    sizes: Bytes = np.bincount(partitions, list(shards.size_bytes.values()), run.size).astype(np.float64)
    return sizes
