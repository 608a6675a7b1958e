"""How long the workers take over a step, as they measure it, and the summary that goes up the relay tree."""

from math import exp, inf, log

from msgspec import Struct

NAMED_WORKERS = 8
"""A summary lists no more workers of each kind than this, so that its size is bounded."""
FULL_SHARE = 0.8
"""A worker that is busy for this share of the time between steps has no headroom left."""
NOTICEABLE_S = 0.25
"""While a worker has headroom, its ranks move only to bring the results forward by this much."""


class StepTiming(Struct, frozen=True, array_like=True):
    """One worker's recent steps."""

    worker: int
    speed: float
    """The speed that the placement gives the worker."""
    step_bytes: int
    """What its ranks send for a step."""
    period_s: float
    """The time between steps."""
    transfer_s: float
    """For how long a step's pieces are on their way."""
    link_bytes_per_s: float
    """What its link can carry, however slowly the ranks send. It is infinite until that matters."""
    tasks_s: float
    """For how long the busiest executor of the highest priority has a core, or waits for one."""
    slowest_rank: int | None
    """The rank whose piece took the longest, if any has come under this placement."""
    latest_s: float = 0.0
    """Like `took_s`, but for the latest window alone and not the median of several."""

    @property
    def took_s(self) -> float:
        """Tasks run while pieces arrive, so the longer of the two sets the pace."""
        return max(self.transfer_s, self.tasks_s)

    @property
    def link_s(self) -> float:
        return self.step_bytes / self.link_bytes_per_s

    @property
    def needed_s(self) -> float:
        """The part of `took_s` that is the worker's own doing."""
        return max(self.link_s, self.tasks_s)

    @property
    def capacity_bytes_per_s(self) -> float:
        return self.step_bytes / self.needed_s if self.needed_s else self.link_bytes_per_s

    @property
    def is_held_by_cores(self) -> bool:
        return self.tasks_s >= self.link_s

    @property
    def is_full(self) -> bool:
        return self.took_s >= FULL_SHARE * self.period_s

    @property
    def log_rate(self) -> float | None:
        """The logarithm of the bytes a second that it gets through. None unless it has an ordinary share.

        It falls with the first bad step, so when all workers slow down, none seems slower than the rest.
        """
        ordinary = self.speed == 1 and self.step_bytes and self.took_s
        return log(self.step_bytes / max(self.took_s, self.latest_s)) if ordinary else None


class TimingSummary(Struct, frozen=True, array_like=True):
    """A summary for some workers. The default stands for none."""

    slowest: list[StepTiming] = []
    """The workers that need the longest for a step, if that is long enough to matter."""
    relieved: list[StepTiming] = []
    """Among the workers with a reduced share, those with the most capacity to spare."""
    latest: StepTiming | None = None
    """The worker that takes the longest over a step, even if slow ranks are the cause."""
    full: int = 0
    """How many have no headroom."""
    ordinary: int = 0
    """How many have an ordinary share."""
    log_rates: float = 0.0
    """The sum of their `log_rate`."""

    @staticmethod
    def of(timing: StepTiming | None) -> "TimingSummary":
        if timing is None:
            return TimingSummary()
        slowest = [timing] if timing.is_full or timing.needed_s >= NOTICEABLE_S else []
        relieved, rate = [timing] if timing.speed < 1 else [], timing.log_rate
        return TimingSummary(
            slowest, relieved, timing, int(timing.is_full), int(rate is not None), rate or 0.0
        )

    def merge(self, other: "TimingSummary") -> "TimingSummary":
        if self.latest is None or other.latest is None:
            return other if self.latest is None else self
        slowest = sorted(self.slowest + other.slowest, key=lambda each: -each.needed_s)
        relieved = sorted(
            self.relieved + other.relieved, key=lambda each: -each.capacity_bytes_per_s / each.speed
        )
        return TimingSummary(
            slowest[:NAMED_WORKERS],
            relieved[:NAMED_WORKERS],
            max(self.latest, other.latest, key=lambda each: each.took_s),
            self.full + other.full,
            self.ordinary + other.ordinary,
            self.log_rates + other.log_rates,
        )

    def speed_of(self, timing: StepTiming) -> float:
        """A worker's capacity over the geometric mean of what the other ordinary workers get through."""
        own = timing.log_rate
        others = self.ordinary - (own is not None)
        return timing.capacity_bytes_per_s / exp((self.log_rates - (own or 0.0)) / others) if others else inf
