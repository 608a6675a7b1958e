"""Judges the stop on convergence on skewed series and growing waves, with the installed Tailrace.

See time-statistics.md. No rule was chosen on these families. Every stationary one has the mean 1.
"""

import math
from multiprocessing import Pool

import numpy as np
from scipy.signal import lfilter
from scipy.special import ndtr

import tailrace

SERIES, STEPS, WARM = 600, 9000, 500
rng = np.random.default_rng()
size, steps = (WARM + STEPS, SERIES), np.arange(STEPS)[:, None]


def decaying(time):
    kept = np.exp(-1 / time)
    return lfilter([np.sqrt(1 - kept**2)], [1, -kept], rng.normal(size=size), axis=0)[WARM:]


def pulses(rate, heights):
    return lfilter([0.5], [1, -0.5], (rng.random(size) < rate) * heights / rate, axis=0)[WARM:]


def wave():
    return np.sin(2 * np.pi * (steps / rng.uniform(3, 60, SERIES) + rng.random(SERIES)))


STATIONARY = {
    "Weibull, shape 0.5": lambda: np.log(ndtr(decaying(2))) ** 2 / 2,
    "Pareto, index 2.5": lambda: 0.6 * ndtr(decaying(2)) ** -0.4,
    "Pareto, index 1.8": lambda: (1 - 1 / 1.8) * ndtr(decaying(1)) ** (-1 / 1.8),
    "gamma, shape 0.2": lambda: rng.gamma(0.2, 5, size)[WARM:],
    "fourth power": lambda: decaying(2) ** 4 / 3,
    "product of two energies": lambda: (decaying(1) * decaying(4)) ** 2,
    "log-normal dips": lambda: 1.5 - 0.5 * np.exp(1.3 * decaying(3) - 1.3**2 / 2),
    "Weibull pulses": lambda: 0.5 + 0.5 * pulses(0.1, rng.weibull(0.6, size) / math.gamma(1 + 1 / 0.6)),
    "changing amplitude": lambda: 1 + 0.5 * np.exp(0.5 * decaying(30)) * decaying(1),
}
GROWING = {
    "clean wave": lambda: (0, 1e-6 * np.exp(np.minimum(steps / rng.uniform(20, 100, SERIES), 100))),
    "slow clean wave": lambda: (0, 1e-6 * np.exp(steps / rng.uniform(300, 1000, SERIES))),
    "wave that grows as a power": lambda: (0, 1e-6 * steps * np.ones(SERIES)),
    "fast wave out of noise": lambda: (0.3, np.exp(np.minimum((steps - 3000) / 20, 100)) * np.ones(SERIES)),
    "slow wave out of noise": lambda: (0.3, np.exp((steps - 3000) / 300) * np.ones(SERIES)),
}


def statistics(values):
    results = tailrace.evaluate(lambda arrays: {"q": tailrace.time_statistics(arrays["x"])}, {"x": values})
    return (np.array([result.value[key] for result in results["q"]]) for key in ("mean", "error"))


def judge(name):
    global rng
    rng = np.random.default_rng(list(name.encode()))
    if name in GROWING:
        noise, amplitude = GROWING[name]()
        mean, error = statistics(1 + noise * decaying(25) + amplitude * wave())
        has_shown = amplitude > (4 * noise or 2 * amplitude[1])
        is_stop = error < 0.05 * abs(mean)
        is_first = is_stop & (is_stop.cumsum(axis=0) == 1)
        late = (is_stop & has_shown).any(axis=0).sum()
        return f"| {name} | {(is_first & has_shown).sum()} first stop once it has shown | {late} at all |"
    mean, error = statistics(STATIONARY[name]())
    row = f"| {name} |"
    for share in np.inf, 0.1, 0.05:
        is_stop = error < share * abs(mean)
        ever, first = is_stop.any(axis=0), is_stop.argmax(axis=0)
        is_covered = (abs(mean - 1) < 2 * error)[first, range(SERIES)][ever]
        row += f" {is_covered.mean():.0%} of {ever.sum()}, at {np.median(first[ever]):.0f} |"
    return row


if __name__ == "__main__":
    print("| Family | Covered at the first error | At a stop at 10% | At 5% |")
    with Pool(2) as pool:
        for row in pool.imap(judge, [*STATIONARY, *GROWING]):
            print(row, flush=True)
