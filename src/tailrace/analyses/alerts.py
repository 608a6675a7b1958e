"""Watching an array for values beyond a level."""

import math
from collections.abc import Callable, Sequence
from functools import partial
from numbers import Real
from typing import Any

import dask.array as da
from dask.delayed import Delayed, delayed

from tailrace.analyses.arguments import require_numbers
from tailrace.analyses.peaks import Finding, Watch
from tailrace.analyses.values import Alert
from tailrace.graph import VirtualArray, chunk_starts, reduce_chunks, without_copies

_FINDING_BYTES = 128


def alert(x: VirtualArray, above: float | None = None, below: float | None = None) -> VirtualArray:
    """An `Alert` for each step. It fires if an element is over `above`, under `below`, NaN or infinite.

    With neither level it watches for NaN and infinity alone, and the peak is the largest magnitude.
    """
    require_numbers("alert", x)
    if x.dtype.kind == "c":
        raise TypeError("complex numbers have no order: watch abs(x), x.real or x.imag")
    for name, level in ("above", above), ("below", below):
        if level is not None and (not isinstance(level, Real) or math.isnan(level)):
            raise ValueError(
                f"`{name}` must be one real number, not {level!r}: "
                f"for a level that varies, write alert(x - level, {name}=0)"
            )
    if above is not None and below is not None and below > above:
        raise ValueError(
            f"every number is above {above} or below {below}: swap the levels, or for the values between "
            f"them write alert((x > {above}) & (x < {below}), above=0)"
        )
    watch = Watch.over(x.dtype, above, below)
    announce = partial(_announce, watch, x.origin, x.expression.places)
    return x.map(partial(_watch_step, watch, announce))


def _watch_step(watch: Watch, announce: Callable[[Finding], Alert], step: da.Array) -> Delayed:
    search, merge = without_copies(watch.search), without_copies(watch.merge)
    finding = reduce_chunks(search, merge, step, labels=chunk_starts(step), nbytes=_FINDING_BYTES)
    announced: Delayed = delayed(without_copies(announce))(finding)
    return announced


def _announce(watch: Watch, origin: Any, places: Sequence[range | None], finding: Finding) -> Alert:
    if origin is None:
        index = tuple(
            n if place is None else place[n] for place, n in zip(places, finding.place, strict=True)
        )
        is_global = tuple(place is not None for place in places)
    else:
        index = origin.locate(finding.place)
        is_global = (True,) * len(index)
    return Alert(
        finding.beyond > 0, finding.beyond, float(finding.peak), index, is_global, watch.excess(finding.peak)
    )
