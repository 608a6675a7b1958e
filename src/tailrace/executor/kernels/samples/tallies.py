"""Carries the ranks' `RowTally` through a statistic, which fails unless they have put each row once."""

from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tailrace.protocol.arrays.row_tallies import RowTally, added, not_whole


class TalliedColumn(np.ndarray[Any, Any]):
    """A rank's values of a column that has a global shape."""

    species: str
    tally: RowTally


class Tallied(NamedTuple):
    """A partial result, and the tally of the ranks behind it."""

    partial: Any
    species: str
    tally: RowTally


def with_tally(values: NDArray[Any], species: str, tally: RowTally | None) -> NDArray[Any]:
    if tally is None:
        return values
    column = values.view(TalliedColumn)
    column.species, column.tally = species, tally
    return column


def start(function: Callable[..., Any], *inputs: Any) -> Any:
    """Calls the function on a rank's columns, which come first among its inputs."""
    if not isinstance(first := inputs[0], TalliedColumn):
        return function(*inputs)
    plain = [np.asarray(given) if isinstance(given, TalliedColumn) else given for given in inputs]
    return Tallied(function(*plain), first.species, first.tally)


def merge(function: Callable[..., Any], *inputs: Any) -> Any:
    total = _total(inputs)
    return total._replace(partial=function(*total.partial)) if total else function(*inputs)


def conclude(function: Callable[..., Any], *inputs: Any) -> Any:
    if (total := _total(inputs)) and not total.tally.is_whole:
        raise ValueError(not_whole(total.species))
    return function(*(total.partial if total else inputs))


def _total(inputs: Sequence[Any]) -> Tallied | None:
    """All the inputs without their tallies, and the sum of those. It is None if they have none."""
    if not (tallied := [given for given in inputs if isinstance(given, Tallied)]):
        return None
    plain = [given.partial if isinstance(given, Tallied) else given for given in inputs]
    return Tallied(plain, tallied[0].species, added(given.tally for given in tallied))
