"""Compares estimates of a mean's error on series whose true mean is 0. See time-statistics.md."""

import numpy as np
from scipy.signal import lfilter

SERIES, STEPS, WARM = 3000, 16384, 3000
rng = np.random.default_rng(0)


def filtered(*denominator):
    values = lfilter([1], denominator, rng.normal(size=(WARM + STEPS, SERIES)), axis=0)[WARM:]
    return values / values.std()


def decaying(steps):
    return filtered(1, -np.exp(-1 / steps))


KINDS = {
    "white": lambda: filtered(1, 0),
    "tau 3": lambda: decaying(3),
    "tau 20": lambda: decaying(20),
    "waves": lambda: filtered(1, -2 * 0.97 * np.cos(0.3), 0.97**2),
    "two scales": lambda: decaying(2) + 0.3 * decaying(50),
    "bursts": lambda: np.exp(decaying(10)) - np.exp(0.5),
}
RULES = {  # The least batches, the correlation times in a batch, and whether the estimate is widened.
    "32, 5, plain": (32, 5, False),
    "16, 5, plain": (16, 5, False),
    "16, 5, widened": (16, 5, True),
    "16, 10, widened": (16, 10, True),
    "32, 5, widened": (32, 5, True),
    "32, 10, widened": (32, 10, True),
}


def history(values, least, times, is_widened):
    """At the end of each batch: the steps so far, the mean, and its error or NaN."""
    sums, squares = (np.cumsum((own[1:] + own[:-1]) / 2, axis=0) for own in (values, values**2))
    length = 1
    while 2 * least * length <= STEPS:
        batches = np.diff(sums[length - 1 :: length][: 2 * least], axis=0, prepend=0) / length
        for count in range(least, 2 * least):
            steps = count * length
            mean = sums[steps - 1] / steps
            deviations = batches[:count] - mean
            spread, likeness = length * deviations.var(axis=0, ddof=1), 0
            if is_widened:
                likeness = np.maximum(0, (deviations[1:] * deviations[:-1]).sum(0) / (deviations**2).sum(0))
                spread *= (1 + likeness) / (1 - likeness) * (1 + 2.5 / (count - 1))
            is_trusted = (2 * length * (squares[steps - 1] / steps - mean**2) >= times * spread) & (
                likeness <= 0.5
            )
            yield steps, mean, np.where(is_trusted, np.sqrt(spread / steps), np.nan)
        length *= 2


print("Percent covered by two errors: at the first error (median step), over all errors, and at the end")
for kind, make in KINDS.items():
    values = make()
    for name, rule in RULES.items():
        steps, means, errors = map(np.array, zip(*history(values, *rule), strict=True))
        known, covered = np.isfinite(errors), abs(means) < 2 * errors
        first, ever = known.argmax(axis=0), known.any(axis=0)
        at_first = covered[first, np.arange(SERIES)][ever].mean()
        print(
            f"{kind:10} {name:16} {at_first:6.1%} ({np.median(steps[first][ever]):6.0f})"
            f" {covered[known].mean():6.1%} {covered[-1][known[-1]].mean():6.1%},"
            f" known at the end {known[-1].mean():.0%}"
        )
