"""Watching an array for values beyond a level."""

import math
from functools import partial
from numbers import Real

import dask.array as da
from dask.delayed import Delayed

from tailrace.analyses.arguments import require_numbers
from tailrace.analyses.peaks import Finding, Watch
from tailrace.analyses.tree import chunk_starts, reduce_chunks
from tailrace.analyses.values import Alert
from tailrace.graph import Origin, VirtualArray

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
    return x.map(partial(_watch_step, Watch.over(x.dtype, above, below), x.origin))


def _watch_step(watch: Watch, origin: Origin | None, step: da.Array) -> Delayed:
    return reduce_chunks(
        watch.search,
        watch.merge,
        step,
        labels=chunk_starts(step),
        finish=partial(_announce, origin),
        nbytes=_FINDING_BYTES,
    )


def _announce(origin: Origin | None, finding: Finding) -> Alert:
    index = finding.place if origin is None else origin.locate(finding.place)
    return Alert(finding.beyond > 0, finding.beyond, float(finding.peak), index)
