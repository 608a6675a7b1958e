"""Welch's estimate of a spectrum along time, over the segments so far."""

from operator import itemgetter
from typing import Any

import numpy as np
from numpy.typing import NDArray

from tailrace.analyses.arguments import require_flag, require_numbers, whole_number
from tailrace.analyses.uniform import zeros
from tailrace.executor.kernels.intervals import TOLERANCE
from tailrace.graph import VirtualArray
from tailrace.graph.api.array import alongside, built_in_scan, of_items
from tailrace.graph.blockwise.calls import Chunking, called, mapped
from tailrace.graph.blockwise.scans import Initial
from tailrace.graph.ir.expressions import Expression
from tailrace.graph.rules.labelling import Axis
from tailrace.protocol.arrays.labels import FREQUENCY
from tailrace.protocol.control import clocks
from tailrace.protocol.state.public_calls import check_version, public_call

Arrays = tuple[Expression, ...]


@public_call
def spectrum(
    x: VirtualArray,
    y: VirtualArray | None = None,
    *,
    length: int,
    hop: int | None = None,
    where: VirtualArray | None = None,
    version: int | str | None = None,
) -> VirtualArray:
    """The `frequency`, `density` and `coherence` that `scipy.signal.csd` and its kin give by default.

    A segment has `length` steps, and one ends every `hop` steps. The steps between them are `warmup`.
    `segments` counts those that it has used: `where` holds on all their steps, and their times are even.
    `uneven` counts those that it has left out for their times. `version` is as in `scan`.
    """
    signals = [x] if y is None else [x, y]
    for signal in signals:
        require_numbers("spectrum", signal)
        if signal.static:
            raise TypeError("a static array has no time axis, and so no spectrum")
    length = whole_number("length", length, 2)
    hop = length - length // 2 if hop is None else whole_number("hop", hop, 1)
    check_version(version)
    flags = [] if where is None else [require_flag("spectrum", where)]
    fields = [signal for signal in signals if signal.ndim > 1] or [x]
    if fields[0].dims != fields[-1].dims:
        raise ValueError(
            f"x has the axes {fields[0].dims} and y has {fields[-1].dims}: "
            "give both the same, or make one a number"
        )
    labelled, is_real = fields[0] * fields[-1], all(signal.dtype.kind != "c" for signal in signals)

    def segments_of(series: VirtualArray) -> VirtualArray:
        return alongside(series.labelled(None), *signals, *flags).window(length, hop).labelled(None)

    transforms = [_transformed(segments_of(signal), labelled.ndim + 1, is_real) for signal in signals]
    terms = [own.real**2 + own.imag**2 for own in transforms]
    terms += [] if y is None else [transforms[0].conj() * transforms[1]]
    all_hold = [segments_of(flag).all(axis=1) for flag in flags]
    scanned = built_in_scan(_advance, _initial, ((segments_of(x.time), *all_hold), tuple(terms)))
    tally, *sums = (scanned[number] for number in range(1 + len(terms)))

    used, uneven, time_step = (tally[:, number] for number in range(3))
    cycles = (np.fft.rfftfreq if is_real else np.fft.fftfreq)(length)
    # A real series has no negative frequencies of its own, so those that have a mirror image count twice.
    bins = np.arange(len(cycles))
    weights = np.where(is_real & (bins > 0) & (2 * bins < length), 2, 1) / (_hann(length) ** 2).sum()
    along_frequency = (slice(None), *[None] * (labelled.ndim - 1))
    scale = time_step / np.where(used > 0, used, np.nan)
    power = sums[0] if y is None else sums[0] * sums[1]
    shared = power if y is None else sums[2].real ** 2 + sums[2].imag ** 2
    axes = (Axis(FREQUENCY), *labelled.axes)
    return of_items(
        {
            FREQUENCY: (cycles / time_step[:, None]).altered(axes=axes[:1]),
            "density": (sums[-1] * weights[along_frequency] * scale[:, None, *along_frequency[1:]]).altered(
                axes=axes
            ),
            "coherence": (shared / np.where(power > 0, power, np.nan)).altered(axes=axes),
            "segments": used.astype(np.int64),
            "uneven": uneven.astype(np.int64),
        }
    )


def _hann(length: int) -> NDArray[np.float64]:
    return np.hanning(length + 1)[:-1]


def _transformed(segments: VirtualArray, ndim: int, is_real: bool) -> Any:
    """A series of numbers gets the other signal's axes, with the length 1."""
    wide = segments[:, :, *[None] * (ndim - segments.ndim)].in_double()
    taper = _hann(segments.shape[1])[:, *[None] * (ndim - 2)]
    return (np.fft.rfft if is_real else np.fft.fft)((wide - wide.mean(axis=1, keepdims=True)) * taper, axis=1)


def _initial(first: tuple[Arrays, Arrays]) -> tuple[Initial, ...]:
    return Initial.of(np.array([0, 0, np.nan])), *(zeros(Chunking.of(term)) for term in first[1])


@clocks.following
def _advance(state: Arrays, now: tuple[Arrays, Arrays]) -> tuple[Arrays, Arrays]:
    (tally, *sums), (times_and_flag, terms) = state, now
    verdict = called(_judge, tally, *times_and_flag)
    is_used = called(itemgetter(1), verdict)
    after = (
        mapped(itemgetter(0), verdict, like=Chunking.of(tally)),
        *(
            mapped(_add, own, term, is_used, like=Chunking.of(own))
            for own, term in zip(sums, terms, strict=True)
        ),
    )
    return after, after


def _judge(
    tally: NDArray[np.float64], times: NDArray[Any], holds: Any = True
) -> tuple[NDArray[np.float64], bool]:
    """The tally has the used and the uneven segments, and the time step, which the first used one sets."""
    used, uneven, time_step = tally
    if not holds:
        return tally, False
    time_step = time_step if used else (times[-1] - times[0]) / (len(times) - 1)
    if time_step > 0 and np.ptp(times - time_step * np.arange(len(times))) <= 2 * TOLERANCE * time_step:
        return np.array([used + 1, uneven, time_step]), True
    return np.array([used, uneven + 1, tally[2]]), False


def _add(total: NDArray[Any], term: NDArray[Any], is_used: bool) -> NDArray[Any]:
    return total + term if is_used else total
