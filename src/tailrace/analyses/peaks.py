"""Counting the elements beyond an alert's levels, and finding the worst of them."""

import math
from dataclasses import dataclass
from fractions import Fraction
from functools import cached_property
from numbers import Integral
from operator import add
from sys import float_info
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tailrace.executor.kernels.summaries import summarise
from tailrace.executor.kernels.tiles import TILE_ELEMENTS, tiles
from tailrace.protocol.arrays.summaries import LEVELS, BoxSummary, SummarySpec


class Finding(NamedTuple):
    beyond: int
    peak: float
    place: tuple[int, ...]


@dataclass(frozen=True)
class Levels:
    """An alert's levels, in the type that the elements are compared in."""

    dtype: np.dtype[Any]
    low: float
    high: float
    """The range of quiet values. It ends at the largest finite ones, so infinity is always outside."""
    seeks_lowest: bool
    seeks_highest: bool

    @classmethod
    def over(cls, dtype: np.dtype[Any], above: float | None, below: float | None) -> "Levels":
        """Levels are rounded as NumPy does it, so the count equals that of `x > above`."""
        compared: np.dtype[Any] = np.dtype(
            np.float32 if dtype.kind == "f" and dtype.itemsize <= 4 else np.float64
        )
        largest = float(np.finfo(compared).max)
        low = -largest if below is None else max(-largest, _rounded(below, dtype))
        high = largest if above is None else min(largest, _rounded(above, dtype))
        return cls(
            compared, low, high, below is not None or above is None, above is not None or below is None
        )

    def search(self, piece: NDArray[Any] | BoxSummary, start: tuple[int, ...]) -> Finding:
        """Search a piece whose first element has the index `start`, or its summary."""
        if isinstance(piece, BoxSummary):
            return self._judge(piece, start)
        if piece.dtype.kind in "iu" and piece.itemsize == 8:
            return self._search_words(piece, start)
        if piece.dtype == self.dtype:
            return self._judge(summarise(piece, self.summary_spec), start)
        return self.merge(
            *(
                self.search(
                    piece[tile].astype(self.dtype),
                    tuple(first + cut.start for first, cut in zip(start, tile, strict=True)),
                )
                for tile in tiles(piece.shape, TILE_ELEMENTS)
            )
        )

    @cached_property
    def summary_spec(self) -> SummarySpec:
        return SummarySpec(LEVELS.pack(self.low, self.high), False, self.seeks_lowest, self.seeks_highest)

    def _judge(self, summary: BoxSummary, start: tuple[int, ...]) -> Finding:
        """Picks the worse of a piece's two extremes."""
        ends = (summary.lowest, summary.lowest_at), (summary.highest, summary.highest_at)
        peak, flat = min(ends, key=lambda end: (self._calm(end[0]), end[1]))
        if summary.lowest == summary.highest:  # They may be zeros of either sign.
            peak = summary.lowest
        return Finding(summary.outside, peak, _place(start, np.unravel_index(flat, summary.shape)))

    def merge(self, *findings: Finding) -> Finding:
        """Of equal peaks the first in C order wins, however the array is divided."""
        worst = min(findings, key=lambda finding: (self._calm(finding.peak), finding.place))
        return Finding(sum(finding.beyond for finding in findings), worst.peak, worst.place)

    def excess(self, peak: float) -> float:
        return float(max(peak - self.high, self.low - peak)) if math.isfinite(peak) else math.inf

    def _search_words(self, piece: NDArray[Any], start: tuple[int, ...]) -> Finding:
        """For 64-bit integers, which float64 would round."""
        beyond = int(np.count_nonzero((piece < self.low) | (piece > self.high)))
        places = int(piece.argmin()), int(piece.argmax())
        lowest, highest = map(piece.item, places)
        return self._judge(BoxSummary(beyond, *places, lowest, highest, piece.shape), start)

    @cached_property
    def _middle(self) -> Fraction:
        """Exact, since in floats all values would be equally far from a level like 1e30."""
        return (Fraction(min(self.low, float_info.max)) + Fraction(max(self.high, -float_info.max))) / 2

    def _calm(self, value: float) -> tuple[int, float | Fraction]:
        """Sorts the most alarming value first."""
        if not math.isfinite(value):
            return (0 if math.isnan(value) else 1, 0.0)
        if not self.seeks_lowest:
            return (2, -value)
        if not self.seeks_highest:
            return (2, value)
        return (2, -abs(Fraction(value) - self._middle))


@np.errstate(over="ignore")
def _rounded(level: float, dtype: np.dtype[Any]) -> float:
    if dtype.kind == "f":
        return float(dtype.type(level))
    return int(level) if isinstance(level, Integral) else float(level)


def _place(start: tuple[int, ...], index: tuple[Any, ...]) -> tuple[int, ...]:
    return tuple(map(add, start, map(int, index)))
