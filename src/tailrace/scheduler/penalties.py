"""Penalties that run out, and last longer each time that they are imposed again soon."""

from collections.abc import Hashable
from typing import Generic, TypeVar

from tailrace.protocol.timeouts import TIMEOUTS

GROWTH = 3
K = TypeVar("K", bound=Hashable)


class Penalties(Generic[K]):
    def __init__(self) -> None:
        self._terms: dict[K, tuple[int, int]] = {}
        """The tick at which each term ends, and its length."""

    def impose(self, key: K, ticks: int) -> None:
        self._terms = {k: term for k, term in self._terms.items() if ticks - term[0] < TIMEOUTS.longest_term}
        length = GROWTH * self._terms[key][1] if key in self._terms else TIMEOUTS.failover
        length = min(TIMEOUTS.longest_term, length)
        self._terms[key] = (ticks + length, length)

    def lift(self, key: K, ticks: int) -> None:
        self._terms[key] = (min(ticks, self._terms[key][0]), self._terms[key][1])

    def in_force(self, ticks: int) -> set[K]:
        return {key for key, (until, _) in self._terms.items() if ticks < until}
