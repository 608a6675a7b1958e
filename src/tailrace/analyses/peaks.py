"""Counting the elements beyond an alert's levels, and finding the worst of them."""

import math
from dataclasses import dataclass
from fractions import Fraction
from functools import cached_property
from itertools import compress
from numbers import Integral
from operator import add
from sys import float_info
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tailrace.executor.tiles import TILE_ELEMENTS, tiles
from tailrace.simd import _native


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

    def search(self, piece: NDArray[Any], start: tuple[int, ...]) -> Finding:
        """Search a piece whose first element has the index `start`."""
        if piece.dtype.kind in "iu" and piece.itemsize == 8:
            return self._search_words(piece, start)
        if piece.dtype == self.dtype and piece.flags.aligned and piece.flags.forc:
            return self._search_contiguous(piece, start)
        return self.merge(
            *(
                self._search_contiguous(
                    np.array(piece[tile], self.dtype, order="C"),
                    tuple(first + cut.start for first, cut in zip(start, tile, strict=True)),
                )
                for tile in tiles(piece.shape, TILE_ELEMENTS)
            )
        )

    def merge(self, *findings: Finding) -> Finding:
        """Of equal peaks the first in C order wins, however the array is divided."""
        worst = min(findings, key=lambda finding: (self._calm(finding.peak), finding.place))
        return Finding(sum(finding.beyond for finding in findings), worst.peak, worst.place)

    def excess(self, peak: float) -> float:
        return float(max(peak - self.high, self.low - peak)) if math.isfinite(peak) else math.inf

    def _search_words(self, piece: NDArray[Any], start: tuple[int, ...]) -> Finding:
        """For 64-bit integers, which float64 would round."""
        beyond = int(np.count_nonzero((piece < self.low) | (piece > self.high)))
        lowest, highest = (
            Finding(0, piece.item(flat), _place(start, np.unravel_index(flat, piece.shape)))
            for flat in (int(piece.argmin()), int(piece.argmax()))
        )
        return self.merge(lowest, highest)._replace(beyond=beyond)

    def _search_contiguous(self, piece: NDArray[Any], start: tuple[int, ...]) -> Finding:
        transposed = not piece.flags.c_contiguous
        stored = piece.T if transposed else piece
        beyond, *extremes = _native.survey(stored, self.low, self.high)
        calms = [self._calm(stored.item(flat)) for flat, _ in extremes]
        findings = []
        for flat, tied in compress(extremes, [calm == min(calms) for calm in calms]):
            peak = stored.item(flat)
            index = np.unravel_index(flat, piece.shape, order="F" if transposed else "C")
            # The survey goes in the order of memory, and tells -0.0 from 0.0 and one NaN from another.
            if (tied and transposed) or peak == 0 or math.isnan(peak):
                equal = np.isnan(piece) if math.isnan(peak) else piece == peak
                index = np.unravel_index(equal.argmax(), piece.shape)
            findings.append((_place(start, index), peak))
        place, peak = min(findings)
        return Finding(beyond, peak, place)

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
