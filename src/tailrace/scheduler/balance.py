"""Giving a slow worker fewer ranks for a while.

Only while the cluster is falling behind, the slowest worker's share is halved for a term. Each term is longer
than that worker's last, so one that stays slow is tried ever more rarely.
"""

from msgspec.structs import replace

from tailrace.protocol.efforts import Efforts
from tailrace.protocol.placement import Placement
from tailrace.scheduler.catalogue import Catalogue

SLOWER = 0.7
"""A worker is slow if it gets through at most this share of what the others do."""
FIRST_TERM_TICKS, TERM_GROWTH, LONGEST_TERM_TICKS = 200, 3, 18_000
SETTLING_TICKS = 10


class Balance:
    def __init__(self, catalogue: Catalogue) -> None:
        self._catalogue, self._efforts = catalogue, Efforts()
        self._terms: dict[str, tuple[int, int]] = {}
        """By worker: the tick at which its term ends, and the term's length."""
        self._speeds: dict[int, float] = {}
        self._balanced_at = 0

    def hear(self, efforts: Efforts, placement: Placement) -> str:
        if efforts.latest:
            self._efforts = efforts
        if (slowest := self._efforts.latest) is None or not self.is_behind:
            return ""
        return f"worker {placement.members[slowest.worker].name} is the slowest"

    @property
    def is_behind(self) -> bool:
        slowest = self._efforts.latest
        return slowest is not None and slowest.took_s > slowest.period_s

    def wants_move(self, placement: Placement, ticks: int) -> bool:
        self._speeds = {
            worker: 1.0
            for worker, speed in enumerate(placement.speeds)
            if speed < 1 and ticks >= self._terms.get(placement.members[worker].id, (0, 0))[0]
        }
        slowest = self._efforts.latest
        if not (slowest and self.is_behind and self._efforts.speed_of(slowest) <= SLOWER * slowest.speed):
            self._balanced_at = ticks
        elif ticks - self._balanced_at > SETTLING_TICKS:
            self._speeds[slowest.worker] = slowest.speed / 2
        return bool(self._speeds)

    def apply(self, before: Placement, ticks: int) -> Placement:
        for worker, speed in self._speeds.items():
            if speed < 1:
                name = before.members[worker].id
                last = self._terms.get(name, (0, FIRST_TERM_TICKS // TERM_GROWTH))[1]
                length = min(LONGEST_TERM_TICKS, TERM_GROWTH * last)
                self._terms[name] = (ticks + length, length)
        speeds, self._speeds, self._efforts = self._speeds, {}, Efforts()
        return replace(before, speeds=[speeds.get(w, speed) for w, speed in enumerate(before.speeds)])
