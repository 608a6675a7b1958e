"""How long the workers take over a step, as they measure it, and the summary that goes up the relay tree.

A step goes through *stages* on each worker: its link takes the pieces in, and each pipeline's executor works
on them. Workers are compared stage by stage, so that no analysis hides another's trouble.
"""

from math import exp, log
from typing import NamedTuple

from msgspec import Struct

LINK = 0
"""The link's stage. Every other stage is named by its pipeline's id."""
NAMED_WORKERS = 8
"""A summary lists no more workers for a stage than this, so that its size is bounded."""
FULL_SHARE = 0.8
"""A stage that is busy for this share of the time between its steps has no headroom left."""
NOTICEABLE_S = 1.0
"""While a stage has headroom, a shorter delay than this is no reason to move work."""
HUNG_S = 10.0
"""No task counts as hung sooner than this."""


class Timing(Struct, frozen=True, array_like=True):
    """The recent steps of one stage on one worker. All times are wall times, and for one step."""

    worker: int
    size_bytes: int
    """What the stage reads of the worker's ranks."""
    period_s: float
    """The time between the stage's steps."""
    took_s: float
    own_s: float
    """The part of `took_s` that the worker answers for. It leaves out slow senders and calls of `apply`."""
    latest_s: float = 0.0
    """What other workers are compared with, or 0 if this one is no yardstick.

    It rises with the first slow step and `own_s` with the second, so a general slowdown blames nobody.
    """
    speed: float = 1.0
    """The share of an ordinary worker's load that the times were measured with."""
    is_unfinished: bool = False
    """Whether a step in progress may yet prove the times too short."""
    is_hung: bool = False
    """Whether the times are those of a single task that is long overdue."""
    apply_s: float = 0.0
    """For an executor: its time in calls of `apply`."""
    slowest_rank: int | None = None
    """For a link: the rank whose piece took the longest."""

    @property
    def is_full(self) -> bool:
        return self.took_s >= FULL_SHARE * self.period_s

    @property
    def matters(self) -> bool:
        """Whether anybody would notice its time, if the worker had an ordinary load."""
        return self.own_s / self.speed >= min(NOTICEABLE_S, FULL_SHARE * self.period_s)


class StageSummary(Struct, frozen=True, array_like=True):
    """One stage on some workers. The default stands for none."""

    slowest: list[Timing] = []
    """Of the timings that matter: those that hang, and then those with the most time for each byte."""
    longest: Timing | None = None
    """Of those with no headroom: the one that takes the longest, whatever the cause."""
    workers: int = 0
    unmeasured: int = 0
    """How many of the workers have no timing yet, as after a move, or only a lower bound."""
    full: int = 0
    hung: int = 0
    yardsticks: int = 0
    log_paces: float = 0.0
    """The sum over the yardsticks of the logarithm of their seconds for each byte."""

    @staticmethod
    def of(timing: Timing | None) -> "StageSummary":
        """The summary for one worker."""
        if timing is None:
            return StageSummary(workers=1, unmeasured=1)
        log_pace = _log_pace(timing)
        return StageSummary(
            slowest=[timing] if timing.matters else [],
            longest=timing if timing.is_full else None,
            workers=1,
            unmeasured=int(timing.is_unfinished or timing.is_hung),
            full=int(timing.is_full),
            hung=int(timing.is_hung),
            yardsticks=int(log_pace is not None),
            log_paces=log_pace or 0.0,
        )

    def merge(self, other: "StageSummary") -> "StageSummary":
        slowest = sorted(
            self.slowest + other.slowest,
            key=lambda timing: (timing.is_hung, timing.own_s / max(1, timing.size_bytes)),
            reverse=True,
        )
        return StageSummary(
            slowest[:NAMED_WORKERS],
            max(filter(None, (self.longest, other.longest)), key=lambda timing: timing.took_s, default=None),
            self.workers + other.workers,
            self.unmeasured + other.unmeasured,
            self.full + other.full,
            self.hung + other.hung,
            self.yardsticks + other.yardsticks,
            self.log_paces + other.log_paces,
        )

    def usual_s(self, timing: Timing) -> float | None:
        """What the other workers would take for this one's bytes, by their geometric mean, if it is known."""
        own = _log_pace(timing)
        others = self.yardsticks - (own is not None)
        if not (others and timing.size_bytes):
            return None
        return timing.size_bytes * exp((self.log_paces - (own or 0.0)) / others)


class WorkerLoad(NamedTuple):
    """What one worker's ranks send for a step."""

    size_bytes: int = 0
    largest_rank_bytes: int = 0
    worker: int = 0


class TimingSummary(Struct, frozen=True, array_like=True):
    """All stages on some workers. The default stands for none."""

    stages: dict[int, StageSummary] = {}
    size_bytes: int = 0
    """What all their ranks send for a step."""
    fullest: WorkerLoad = WorkerLoad()

    def merge(self, other: "TimingSummary") -> "TimingSummary":
        shared = self.stages.keys() & other.stages.keys()
        merged = {stage: self.stages[stage].merge(other.stages[stage]) for stage in shared}
        return TimingSummary(
            self.stages | other.stages | merged,
            self.size_bytes + other.size_bytes,
            max(self.fullest, other.fullest),
        )


def _log_pace(timing: Timing) -> float | None:
    is_yardstick = timing.speed == 1 and timing.size_bytes and timing.latest_s
    return log(timing.latest_s / timing.size_bytes) if is_yardstick else None
