"""The least memory limit for some jobs, found by asking the scheduler's memory plan about one after another.

It cannot be read off one plan, because a job takes more when there is more: it keeps further checkpoints and
captures, and runs several steps at once.
"""

from bisect import bisect_left
from collections.abc import Sequence
from copy import copy
from functools import cache, partial
from itertools import accumulate

from msgspec.structs import replace

from tailrace.campaign.recipes import kept_versions
from tailrace.cli.plan.rehearsal import AMPLE_BYTES, Cluster
from tailrace.protocol.control import memory
from tailrace.protocol.control.placement import Placement
from tailrace.scheduler.jobs import validation
from tailrace.scheduler.placement import memory_plan, quotas
from tailrace.scheduler.placement.demand import Bytes, Demand

LIMITS = [*(digits * 10**power for power in range(6, 13) for digits in range(100, 1000)), AMPLE_BYTES]
"""Every size of three significant digits from 100 MB on, which is less than any worker needs."""
USUAL_COMPILING_BYTES = 64 << 20
"""Any compilation grows by up to this much, mostly in pages of libraries that the worker has already."""


def least_limit(cluster: Cluster, placement: Placement, demand: Demand, recipe_sizes: Sequence[int]) -> int:
    """The limit from which on the jobs are taken, if they are submitted in turn."""
    jobs = list(demand.by_job().values())
    stages = [*(Demand(demand.run, claims, demand) for claims in accumulate(jobs[:-1])), demand]

    def takes(versions: tuple[int, ...], limit_bytes: int) -> bool:
        members = cluster._replace(memory_limit_bytes=limit_bytes).members()
        return _fit(replace(placement, members=members), stages, versions) and not any(
            validation.why_recipe_too_large(size_bytes, sum(recipe_sizes[:place]), members)
            for place, size_bytes in enumerate(recipe_sizes)
        )

    @cache
    def least_with(versions: tuple[int, ...]) -> int:
        return bisect_left(LIMITS, True, 1, len(LIMITS) - 1, key=partial(takes, versions))

    def versions_at(limit_bytes: int) -> tuple[int, ...]:
        room_bytes = cluster._replace(memory_limit_bytes=limit_bytes).checkpoint_room()
        stateful = ([claim.spec for claim in claims if claim.spec.snapshots] for claims in jobs[:-1])
        # The last job keeps one version if no more fit, while the earlier ones give none back for it.
        return (*(kept_versions(specs, room_bytes) for specs in stateful), 1)

    # Just below the limit that was found, a job may keep fewer checkpoints, and so fit all the same.
    place = len(LIMITS) - 1
    while (lower := least_with(versions_at(LIMITS[place - 1]))) < place:
        place = lower
    return LIMITS[place]


def with_room_to_compile(limit_bytes: int, compiling_bytes: int) -> int:
    """One worker compiles each recipe, perhaps while it holds all the data that it may."""
    shares = memory.divide(limit_bytes)
    lacking_bytes = compiling_bytes - USUAL_COMPILING_BYTES - (shares.common_bytes - shares.data_bytes)
    return LIMITS[bisect_left(LIMITS, limit_bytes + compiling_bytes)] if lacking_bytes > 0 else limit_bytes


def _fit(placement: Placement, stages: Sequence[Demand], versions: Sequence[int]) -> bool:
    """Whether each job fits beside the earlier ones and their captures. Each stage has one job more."""
    captures: Sequence[tuple[int, Bytes]] = ()
    for stage in map(copy, stages):
        by_job = dict(zip(stage.by_job(), versions, strict=False))
        stage.kept_by_jobs = captures
        stage.claims = [
            claim._replace(spec=replace(claim.spec, snapshots=claim.spec.snapshots and by_job[claim.job]))
            for claim in stage.claims
        ]
        *_, (job, claims) = stage.by_job().items()
        _, budget = quotas.grant(claims, stage.run, partial(_plan_with, placement, stage, job), {})
        if budget.shortfall or not budget.reservations:
            return False
        captures = budget.reservations.demand.kept_by_jobs
    return True


def _plan_with(placement: Placement, demand: Demand, job: int, captured: Bytes) -> memory_plan.Budget:
    return memory_plan.plan(placement, demand.keeping([(job, captured)]))
