"""At which steps an expression has a value, given the lags and windows behind it.

A value that does not exist yet is ABSENT, and so is whatever is computed from it. That alone would not stop
a scan from counting a step, since the count is not computed from the scan's input. So each expression has
*gates*: small values that exist only when all of it does. Scans, windows and results wait for their gates.
"""

from collections.abc import Iterable
from dataclasses import dataclass, replace
from math import lcm
from typing import Generic, NamedTuple, TypeVar

F = TypeVar("F")
"""The type of the fields that serve as gates."""


class Gate(NamedTuple, Generic[F]):
    field: F | None
    """None for the step's time, which exists at any lag that does not reach before the first step."""
    lag: int
    is_carried: bool = False
    """Whether that time must be carried as state, so that it is missing for a step that has failed."""


@dataclass(frozen=True)
class Warmup(Generic[F]):
    gates: tuple[Gate[F], ...] = ()
    first: int = 0
    """How many steps come before the first value, if none is skipped."""
    period: int = 1
    """How many steps lie between one value and the next."""
    stretch: int = 1
    """How many steps in a row its windows need."""
    windowed: bool = False

    def lagged(self, lag: int, keeps_own_past: bool, repeats: bool) -> "Warmup[F]":
        """The warm-up of a lag of a field. One that keeps its own past has its own gate for that."""
        gates = [gate._replace(lag=gate.lag + lag) for gate in self.gates]
        if not keeps_own_past:
            gates.append(Gate(None, lag, not repeats))
        stretch = self.stretch + lag * self.windowed
        return replace(self, gates=tuple(gates), first=self.first + lag, stretch=stretch)


def together(warmups: Iterable[Warmup[F]]) -> Warmup[F]:
    """Returns the warm-up of a value that is computed from several others."""
    parts = list(warmups)
    first, period = 0, 1
    for other in parts:
        both = lcm(period, other.period)
        shared = range(first, max(first, other.first) + both, period)
        found = next((n for n in shared[max(0, other.first - first) // period :] if _is_due(other, n)), None)
        if found is None:
            raise ValueError(
                f"one part of this has a value every {period} steps and another every {other.period}, but "
                "never at the same step: give windows the same n and hop, and lag them by multiples of hop"
            )
        first, period = found, both
    gates = tuple(dict.fromkeys(gate for other in parts for gate in other.gates))
    stretch = max((other.stretch for other in parts), default=1)
    return Warmup(gates, first, period, stretch, any(other.windowed for other in parts))


def _is_due(warmup: Warmup[F], n: int) -> bool:
    return n >= warmup.first and (n - warmup.first) % warmup.period == 0
