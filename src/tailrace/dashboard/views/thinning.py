"""Cutting data down to what a screen can show. Only true values are kept, the extremes among them."""

from typing import Any

import numpy as np
from numpy.typing import NDArray


def stretch_starts(x: NDArray[Any], stretches: int) -> NDArray[np.intp]:
    """The first row of each equal stretch of a rising `x`. A stretch without rows is left out."""
    return np.unique(np.searchsorted(x, np.linspace(x[0], x[-1], stretches, endpoint=False)))


@np.errstate(all="ignore")
def bursts(table: NDArray[Any], starts: NDArray[np.intp]) -> NDArray[Any]:
    """One row for each stretch of rows: in each column, the value that stands out most, with NaN first.

    A value is measured against the stretches around its own, so that neither a trend nor a louder column
    hides a short burst.
    """
    stretches = np.split(table, starts[1:])  # Along a first axis, `reduceat` is several times slower.
    lowest, highest = (
        np.array([pick.reduce(stretch) for stretch in stretches]) for pick in (np.minimum, np.maximum)
    )
    return _further(_smoothed(lowest / 2 + highest / 2, 0), lowest, highest)


def _further(usual: Any, lowest: NDArray[Any], highest: NDArray[Any]) -> NDArray[Any]:
    return np.where(usual - lowest > highest - usual, lowest, highest)


def _smoothed(array: NDArray[Any], axis: int) -> NDArray[Any]:
    """The median of each value and its four nearest neighbours along the axis."""
    padded = np.pad(array.swapaxes(0, axis), [(2, 2), *[(0, 0)] * (array.ndim - 1)], "reflect")
    return _median_of_five(*(padded[n : n + array.shape[axis]] for n in range(5))).swapaxes(0, axis)


def _median_of_five(*arrays: NDArray[Any]) -> NDArray[Any]:
    """The middle one at each place, with NaN as the highest. A sort of so few is many times slower."""
    a, b, c, d, e = arrays
    # The lowest and the highest of the first four cannot be the median. These are the two between them.
    one = np.maximum(np.fmin(a, b), np.fmin(c, d))
    other = np.fmin(np.maximum(a, b), np.maximum(c, d))
    return np.asarray(np.maximum(np.fmin(one, other), np.fmin(np.maximum(one, other), e)))


def extremes(x: NDArray[Any], columns: list[NDArray[Any]], stretches: int) -> NDArray[np.intp]:
    """The rows to keep of a table whose `x` rises: the two ends, and a few from each equal stretch of `x`.

    Those few have the lowest value, the highest value and the first NaN of each column.
    """
    starts = stretch_starts(x, stretches)
    stretch_of_row = np.repeat(np.arange(len(starts)), np.diff(starts, append=len(x)))
    kept = [np.array([0, len(x) - 1])]
    for column in columns:
        lowest, highest = (pick.reduceat(column, starts)[stretch_of_row] for pick in (np.fmin, np.fmax))
        for wanted in column == lowest, column == highest, np.isnan(column):
            rows = np.flatnonzero(wanted)
            kept.append(rows[np.unique(stretch_of_row[rows], return_index=True)[1]])
    return np.unique(np.concatenate(kept))


def block_length(length: int, most: int) -> int:
    """How many neighbours must share one value, if `length` of them are to become `most` at the most."""
    return -(-length // most)


@np.errstate(all="ignore")
def outliers(array: NDArray[Any], block: tuple[int, ...]) -> NDArray[Any]:
    """One value for each block of cells: the one that stands out most, with NaN first.

    A value is measured against the blocks around its own, so that a profile does not hide a hot cell.
    """
    if array.size == 0 or max(block) == 1:
        return array.copy()
    usual = array[tuple(slice(None, None, length) for length in block)].astype(float)
    for axis in range(array.ndim):
        usual = _smoothed(usual, axis)
    lowest = highest = array
    for axis, length in enumerate(block):
        if length > 1:
            starts = np.arange(0, array.shape[axis], length)
            lowest = np.minimum.reduceat(lowest, starts, axis)
            highest = np.maximum.reduceat(highest, starts, axis)
    return _further(usual, lowest, highest)


@np.errstate(all="ignore")
def through_depth(array: NDArray[Any]) -> NDArray[Any]:
    """For each place on the first two axes: the value that is furthest from the usual one at that place."""
    columns = array.reshape(*array.shape[:2], -1)
    planes = (columns[..., n].astype(float) for n in np.linspace(0, columns.shape[2] - 1, 5, dtype=int))
    return _further(_median_of_five(*planes), columns.min(2), columns.max(2))


def block_middles(coordinates: NDArray[Any], length: int) -> NDArray[np.float64]:
    """The coordinate halfway along each block of `length` cells."""
    starts = np.arange(0, len(coordinates), length)
    lasts = np.minimum(starts + length, len(coordinates)) - 1
    return np.asarray(coordinates[starts] / 2 + coordinates[lasts] / 2, np.float64)
