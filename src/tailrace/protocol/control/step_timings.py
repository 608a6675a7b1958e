"""How long the workers take over a step, as they measure it, and the summary that goes up the relay tree.

A step goes through *stages* on each worker: its link takes the pieces in, and each pipeline's executor works
on them. Workers are compared stage by stage, so that no analysis hides another's trouble.
"""

from collections.abc import Mapping
from math import exp, log
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

LINK = 0
"""The link's stage. Every other stage is named by its pipeline's id."""
NAMED_WORKERS = 8
"""A summary lists no more workers for a pipeline than this, so that it does not grow with both numbers.

It lists every link that matters, since all the workers of a machine or a rack become slow together.
"""
FULL_SHARE = 0.8
"""A stage that is busy for this share of the time between its steps has no headroom left."""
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
    """The part of `took_s` that the worker answers for. It leaves out slow senders and calls of `apply`.

    A link that has lost all its ranks takes no time. This is then what its last load would take.
    """
    latest_s: float = 0.0
    """What other workers are compared with, or 0 if this one is no yardstick.

    It rises with the first slow step and `own_s` with the second, so a general slowdown blames nobody.
    """
    speed: float = 1.0
    """The share of an ordinary worker's load that the times were measured with."""
    is_unfinished: bool = False
    """Whether a step in progress, or the bytes of new ranks, may yet prove the times too short."""
    is_hung: bool = False
    """Whether the times are those of a single task that is long overdue."""
    apply_s: float = 0.0
    """For an executor: its time in calls of `apply`."""
    slowest_rank: int | None = None
    """For a link: the rank whose piece took the longest."""
    earlier_s: float = 0.0
    """What these bytes would have taken at the worker's pace in the epoch before, or 0 if it had none."""

    @property
    def is_full(self) -> bool:
        return self.took_s >= FULL_SHARE * self.period_s

    @property
    def causes_skips(self) -> bool:
        """Whether the worker's own time leaves the stage no headroom."""
        return self.own_s >= FULL_SHARE * self.period_s

    @property
    def matters(self) -> bool:
        """Whether it would cause skips, if the worker had an ordinary load."""
        return self.own_s / self.speed >= FULL_SHARE * self.period_s


class StageSummary(Struct, frozen=True, array_like=True):
    """One stage on some workers. The default stands for none."""

    slowest: list[Timing] = []
    """Of the timings that matter: those that hang, then those that cause skips, each by their pace."""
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

    def merge(self, other: "StageSummary", most_named: int | None = NAMED_WORKERS) -> "StageSummary":
        slowest = sorted(
            self.slowest + other.slowest,
            key=lambda own: (own.is_hung, own.causes_skips, own.own_s / max(1, own.size_bytes)),
            reverse=True,
        )
        return StageSummary(
            slowest[:most_named],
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
        merged = {
            stage: self.stages[stage].merge(other.stages[stage], None if stage == LINK else NAMED_WORKERS)
            for stage in shared
        }
        return TimingSummary(
            self.stages | other.stages | merged,
            self.size_bytes + other.size_bytes,
            max(self.fullest, other.fullest),
        )


class Paces:
    """One worker's seconds for each byte, by stage. They show whether its slowness came with a move."""

    def __init__(self) -> None:
        self._epoch = 0
        self._latest: dict[int, float] = {}
        self._earlier: dict[int, float] = {}
        """The last of the epoch before. Older ones may be from before the trouble began."""

    def summarise(self, epoch: int, timings: Mapping[int, Timing | None]) -> dict[int, StageSummary]:
        """Notes the paces of the worker's present timings, and adds the earlier ones to those."""
        if epoch != self._epoch:
            self._epoch, self._earlier, self._latest = epoch, self._latest, {}
        stages = dict.fromkeys(timings, StageSummary.of(None))
        for stage, timing in timings.items():
            if timing:
                if timing.size_bytes and not timing.is_hung:
                    self._latest[stage] = max(timing.own_s, timing.latest_s) / timing.size_bytes
                earlier_s = self._earlier.get(stage, 0.0) * timing.size_bytes
                stages[stage] = StageSummary.of(replace(timing, earlier_s=earlier_s))
        return stages


def _log_pace(timing: Timing) -> float | None:
    is_yardstick = timing.speed == 1 and timing.size_bytes and timing.latest_s
    return log(timing.latest_s / timing.size_bytes) if is_yardstick else None
