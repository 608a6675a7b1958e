"""A time average with its variance, and an error that allows for the correlation between steps.

The error comes from the means of 16 to 32 batches of equal duration, which merge in pairs as time goes on.
journal/time-statistics.md compares the ways to estimate it.
"""

import math
from operator import itemgetter
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from tailrace.analyses import averages
from tailrace.analyses.averages import Interval
from tailrace.analyses.growing import Rows, rows_of
from tailrace.analyses.uniform import uniform, zeros
from tailrace.executor.kernels.samples.moments import precise
from tailrace.executor.kernels.tiles import tiles
from tailrace.executor.packing import read_only
from tailrace.graph import VirtualArray
from tailrace.graph.api.array import built_in_scan, of_items
from tailrace.graph.blockwise.calls import Chunking, called, mapped, regridded
from tailrace.graph.blockwise.scans import Initial, mark_optional
from tailrace.graph.ir.expressions import Expression
from tailrace.protocol.control import clocks
from tailrace.protocol.state.public_calls import public_call

MOST_BATCHES = 32
LEAST_BATCHES = MOST_BATCHES // 2
FIRST_BATCH_INTERVALS = 4
"""Shorter batches would only cost time, since not even white noise could be trusted with them."""
CORRELATION_TIMES = 16
"""The error is trusted once a batch lasts this many correlation times."""
MOST_NEIGHBOURS_CORRELATION = 0.5
"""Nor is it trusted while neighbouring batches are more alike than this, as during a slow drift."""
LEAST_BURSTS = 10
"""Nor while the variance rests on fewer bursts. Their number is the independent samples over the kurtosis."""
MOST_DEVIATIONS = 4
"""Nor on a step that lies more standard deviations from the mean, since a growth may have begun."""
MOST_RECENT_VARIANCE = 1.5
"""Nor while the latest steps scatter this many times as much as all, since a growing wave passes the mean."""
ROUNDING = 1e-13
"""Nor while the series has been constant: its standard deviation is this share of the mean, or less."""
MISSED_BURSTS = 2
"""A stop picks a lull, in which mean and variance are low together. The error allows for further bursts."""
NORMAL_KURTOSIS = 3
TILE_ELEMENTS = 1 << 13
"""The temporaries of a tile stay in a core's own cache."""
DOUBLE = np.dtype(np.float64)

Array: TypeAlias = NDArray[Any]


class _State(NamedTuple):
    clock: Expression
    """As `averages.next_interval` keeps it."""
    batching: Expression
    """A batch's duration, and the number of whole batches."""
    previous: Expression
    mean: Expression
    variance: Expression
    means_at_ends: Expression
    """Along a first axis: the mean from the start to the end of each whole batch."""
    spread: Expression
    """The whole batches' variance, times the duration of one. It is NaN if they are too few or too alike."""
    kurtosis: Expression
    """Each step counts by its distance from the mean of its time. States of Tailrace 0.8.0 lack this."""
    recent: Expression
    """The mean of `_excursion` over about the last sixteenth of the time. Those states lack this too."""


class _Batching(NamedTuple):
    """What one interval does to the batches."""

    duration: float
    whole: int
    stride: int
    """Of the earlier ends, only the last of each so many stays."""
    new_ends: list[float]
    """For each batch that ends in the interval: the interval's share of all the time up to that end."""


@public_call
def time_statistics(
    x: VirtualArray, where: VirtualArray | None = None, version: int | str | None = None
) -> VirtualArray:
    """Each element's `mean`, `variance`, `error` and `correlation_time` so far, and their `duration`.

    `mean`, `where` and `version` are as in `time_average`. `error` is the mean's standard error. It and
    `correlation_time` are NaN until the series is long and steady enough to trust them.
    """
    steps = averages.steps_to_average("time_statistics", x, where, version)
    scanned = built_in_scan(_advance, _initial, (steps[0].rewritten(_on_a_grid), *steps[1:]))
    mark_optional(scanned.step, "kurtosis", first=_State._fields.index("kurtosis"))
    mean, variance, spread, error, duration = (scanned[number] for number in range(5))
    for own in mean, variance, spread, error:
        own.place_on_cells_of(x)
    fields: dict[str, Any] = {
        "mean": mean,
        "variance": variance,
        "error": error,
        "correlation_time": spread / (2 * variance),
    }
    labelled = {
        name: field.altered(axes=x.axes, units=x.units if name in ("mean", "error") else None)
        for name, field in fields.items()
    }
    return of_items(labelled | {"duration": duration})


def _on_a_grid(x: Expression) -> Expression:
    return regridded(x, x.edges)


def _initial(first: tuple[Expression, ...]) -> _State:
    step = first[0]
    wide, real = Chunking.of(step, precise(step.dtype)), Chunking.of(step, DOUBLE)
    state: Any = (
        Initial.of(averages.FIRST_CLOCK),
        Initial.of(np.zeros(2)),
        *map(zeros, (Chunking.of(step), wide, real)),
        zeros(Chunking.of_rows([MOST_BATCHES], wide.dtype, step.edges)),
        *map(zeros, (real, real, real)),
    )
    return _State(*state)


@clocks.following
def _advance(state: _State, now: tuple[Expression, ...]) -> tuple[_State, tuple[Expression, ...]]:
    step, *time_and_flag = now
    step = mapped(read_only, step, like=Chunking.of(step))
    interval = called(averages.next_interval, state.clock, *time_and_flag)
    batching, share = called(_next_batching, state.batching, interval), called(itemgetter(1), interval)

    def updated(function: Any, before: Expression, *arguments: Expression) -> Expression:
        return mapped(function, *arguments, like=Chunking.of(before))

    pair = state.previous, step
    means_at_ends = updated(
        _with_new_ends, state.means_at_ends, state.means_at_ends, state.mean, *pair, batching
    )
    mean = updated(_next_mean, state.mean, state.mean, *pair, share)
    variance = updated(_next_variance, state.variance, state.variance, state.mean, *pair, share)
    excursion = updated(_excursion, variance, step, mean, variance, share)
    after = _State(
        updated(itemgetter(0), state.clock, interval),
        updated(_to_store, state.batching, batching),
        step,
        mean,
        variance,
        means_at_ends,
        updated(_next_spread, state.spread, state.spread, means_at_ends, batching),
        updated(_next_kurtosis, state.kurtosis, state.kurtosis, state.variance, variance, excursion, share),
        updated(_next_recent, state.recent, state.recent, excursion, share),
    )
    moments = mean, variance, after.kurtosis, excursion, after.recent
    spread = updated(_trusted_spread, after.spread, after.spread, means_at_ends, *moments, interval, batching)
    error = updated(_error, spread, spread, variance, after.kurtosis, interval, batching)
    return after, (mean, variance, spread, error, mapped(_duration, interval, like=Chunking((), DOUBLE)))


def _next_batching(stored: Array, interval: Interval) -> _Batching:
    """No batch is shorter than an interval, which is one sample however long it is."""
    duration, count, stride = float(stored[0]), int(stored[1]), 1
    if not (interval.share and interval.share > 0):
        return _Batching(duration, count, stride, [])
    total = interval.duration
    duration = duration or FIRST_BATCH_INTERVALS * total
    while total >= MOST_BATCHES * duration or interval.share * total > duration:
        duration, count, stride = 2 * duration, count // 2, 2 * stride
    ends = duration * np.arange(count + 1, int(total / duration) + 1)
    return _Batching(duration, count + len(ends), stride, (1 - total * (1 - interval.share) / ends).tolist())


def _to_store(batching: _Batching) -> Array:
    return np.array([batching.duration, batching.whole])


def _duration(interval: Interval) -> Array:
    return np.array(interval.duration)


def _next_mean(mean: Array, previous: Array, step: Array, share: float | None) -> Array:
    out = np.empty_like(step, mean.dtype)
    if pending := averages.add_counted_intervals(out, mean, (previous, step), (share,)):
        pending.run()
    return out


def _squared(values: Array) -> Array:
    return np.asarray(values.real**2 + values.imag**2 if values.dtype.kind == "c" else values * values)


def _next_variance(variance: Array, mean: Array, previous: Array, step: Array, share: float | None) -> Array:
    """It merges the interval's two ends, each with half of its weight, into what has come before."""
    if share == 0:
        return variance
    if share is None or np.isnan(share):
        return np.broadcast_to(0.0 if share is None else np.nan, step.shape)
    half = np.subtract(step, previous, dtype=mean.dtype) / 2
    own = _squared(half)
    if share == 1:
        return own
    half += previous
    half -= mean
    merged = _squared(half)
    merged *= share
    merged += variance
    merged *= 1 - share
    own *= share
    merged += own
    return merged


def _excursion(step: Array, mean: Array, variance: Array, share: float | None) -> Array:
    """The step's squared distance from the mean, in variances. It is 0 if the step does not count."""
    if not (share and share > 0):
        return np.broadcast_to(0.0, variance.shape)
    return _ratio(_squared(step - mean), variance)


def _ratio(part: Array, variance: Array) -> Array:
    with np.errstate(invalid="ignore"):
        return np.divide(part, variance, out=np.zeros(variance.shape), where=variance > 0)


def _next_kurtosis(
    kurtosis: Array, before: Array, variance: Array, excursion: Array, share: float | None
) -> Array:
    """The fourth moment itself would overflow long before the variance does."""
    if not (share and share > 0):
        return kurtosis
    earlier = 0 if share == 1 else (1 - share) * kurtosis * _squared(_ratio(before, variance))
    return np.asarray(earlier + share * _squared(excursion))


def _next_recent(recent: Array, excursion: Array, share: float | None) -> Array:
    if not (share and share > 0):
        return recent
    weight = LEAST_BATCHES * share
    return excursion if weight >= 1 else np.asarray(recent + weight * (excursion - recent))


def _with_new_ends(
    means: Rows | Array, mean: Array, previous: Array, step: Array, batching: _Batching
) -> Rows | Array:
    if not batching.new_ends and batching.stride == 1:
        return means
    if not batching.whole:
        return uniform(mean.dtype.type(0), (MOST_BATCHES, *mean.shape))
    new = [_next_mean(mean, previous, step, min(share, 1)) for share in batching.new_ends]
    if isinstance(means, Rows) and batching.stride == 1:
        return means.extended(new)
    kept = rows_of(means)[batching.stride - 1 :: batching.stride][: batching.whole - len(new)]
    return Rows.of([*kept, *new], MOST_BATCHES)


def _next_spread(spread: Array, means: Rows | Array, batching: _Batching) -> Array:
    if batching.whole < LEAST_BATCHES:
        return np.broadcast_to(np.nan, spread.shape)
    if not batching.new_ends and batching.stride == 1:
        return spread
    after, rows = np.empty(spread.shape), rows_of(means)
    for tile in tiles(after.shape, TILE_ELEMENTS):
        after[tile] = _spread([row[tile] for row in rows], batching.duration)
    return read_only(after)


def _spread(means: list[Array], duration: float) -> Array:
    """The batches' variance times their duration, unless neighbours are too alike."""
    count = len(means)
    squares, products, before = np.zeros(means[0].shape), np.zeros(means[0].shape), 0.0
    for number in range(count):
        deviation = (number + 1) * means[number] - number * means[max(0, number - 1)] - means[count - 1]
        squares += _squared(deviation)
        products += (deviation * before.conjugate()).real
        before = deviation
    return np.where(
        products > MOST_NEIGHBOURS_CORRELATION * squares, np.nan, duration * squares / (count - 1)
    )


@np.errstate(invalid="ignore", over="ignore")
def _trusted_spread(
    spread: Array,
    means: Rows | Array,
    mean: Array,
    variance: Array,
    kurtosis: Array,
    excursion: Array,
    recent: Array,
    interval: Interval,
    batching: _Batching,
) -> Array:
    """The spread of all steps so far, or NaN. What the open batch has moved the mean by counts in full."""
    if batching.whole < LEAST_BATCHES:
        return np.broadcast_to(np.nan, spread.shape)
    spread = spread + interval.duration * _squared(mean - rows_of(means)[batching.whole - 1])
    correlation_time = _ratio(spread, variance) / 2
    is_trusted = (
        (np.sqrt(variance) > ROUNDING * abs(mean))
        & np.isfinite(variance)
        & (CORRELATION_TIMES * correlation_time <= batching.duration)
        & (LEAST_BURSTS * kurtosis * 2 * correlation_time <= interval.duration)
        & (excursion <= MOST_DEVIATIONS**2)
        & (recent <= MOST_RECENT_VARIANCE)
    )
    return np.where(is_trusted, spread, np.nan)


def _error(spread: Array, variance: Array, kurtosis: Array, interval: Interval, batching: _Batching) -> Array:
    """A stop picks a moment when the batches' variance is low by chance, so the error allows for that.

    If N like bursts make up the variance, the excess kurtosis is the independent samples over N.
    Each of them has then moved the mean by its standard error over the root of N.
    """
    if batching.whole < LEAST_BATCHES:
        return spread
    squared = spread / interval.duration
    burst = np.sqrt(np.maximum(kurtosis - NORMAL_KURTOSIS, 0) * _ratio(squared, variance))
    margin = 1 / (1 - math.sqrt(2 / (batching.whole - 1)))
    return np.asarray(np.sqrt(margin * squared) * (1 + MISSED_BURSTS * burst))
