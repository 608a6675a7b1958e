"""Judges the manual's stop on convergence, with the installed Tailrace. See time-statistics.md.

None of these families was used to choose the rules. Every stationary one has the mean 1.
"""

from multiprocessing import Pool

import numpy as np
from scipy.signal import lfilter

import tailrace

SERIES, STEPS, WARM = 600, 12000, 2000
rng = np.random.default_rng()
size, steps = (WARM + STEPS, SERIES), np.arange(STEPS)[:, None]


def filtered(*denominator):
    values = lfilter([1], denominator, rng.normal(size=size), axis=0)[WARM:]
    return values / values.std()


def decaying(time):
    return filtered(1, -np.exp(-1 / time))


def pulses(rate, time, heights):
    kept = np.exp(-1 / time)
    return lfilter([1 - kept], [1, -kept], (rng.random(size) < rate) * heights / rate, axis=0)[WARM:]


def telegraph(rate):
    return (-1.0) ** np.cumsum(rng.random(size) < rate, axis=0)[WARM:]


def sampled(intervals, time, amplitude):
    values = rng.normal(size=(STEPS, SERIES))
    for step, kept in enumerate(np.exp(-intervals[1:] / time), 1):
        values[step] = kept * values[step - 1] + np.sqrt(1 - kept**2) * values[step]
    return 1 + amplitude * values, np.cumsum(intervals)


def flux():
    density = decaying(4)
    return 2 * density * (0.5 * density + np.sqrt(0.75) * decaying(4))


STATIONARY = {
    "damped waves": lambda: 1 + filtered(1, -2 * 0.95 * np.cos(0.15), 0.95**2),
    "smooth": lambda: 1 + 0.4 * filtered(1, -1.6, 0.64),
    "telegraph": lambda: 1 + 0.5 * telegraph(0.05),
    "three time scales": lambda: 1 + 0.4 * decaying(1) + 0.2 * decaying(8) + 0.07 * decaying(40),
    "squared": lambda: decaying(6) ** 2,
    "a product, as of a flux": lambda: 0.5 + 0.5 * flux(),
    "Student's, 3 degrees": lambda: 1 + 0.5 * rng.standard_t(3, (STEPS, SERIES)),
    "on and off": lambda: (decaying(3) > 1.2816) * 5.0 + 0.5,
    "log-normal pulses": lambda: 0.5 + 0.5 * pulses(0.05, 2, rng.lognormal(-0.5, 1, size)),
    "rare equal pulses": lambda: 0.85 + 0.15 * decaying(15) + 0.15 * pulses(0.005, 2, 1),
    "rare dips": lambda: 1.2 + 0.2 * decaying(10) - 0.2 * pulses(0.01, 4, rng.gamma(2, 0.5, size)),
    "very rare pulses": lambda: 0.9 + 0.2 * decaying(20) + 0.1 * pulses(0.001, 5, rng.gamma(2, 0.5, size)),
    "Poisson times": lambda: sampled(rng.exponential(size=STEPS), 4, 0.5),
    "Pareto times": lambda: sampled(0.1 + rng.pareto(1.2, STEPS), 5, 0.5),
    "stalls": lambda: sampled(np.where(steps[:, 0] % 997 == 10, 250.0, 1), 3, 0.4),
    "slower outputs": lambda: sampled(np.where(steps[:, 0] < 30, 0.01, 1), 3, 0.4),
}


def background():
    return 1 + 0.3 * decaying(25)


late = np.maximum(steps - 3000, 0)
GROWING = {
    "fast mode": lambda: 1e-3 * np.expm1(np.minimum(late, 12.0)),
    "slow mode": lambda: 1e-2 * np.expm1(np.minimum(late / 60, 30)),
    "overstable wave": lambda: 1e-2 * np.expm1(np.minimum(late / 20, 200)) * np.sin(steps / 3) ** 2,
    "blow-up": lambda: np.expm1(np.minimum(late / 10, 600)),
    "jump": lambda: 2.0 * (late > 0) * (steps / 3000),
    "power": lambda: (late / 500) ** 2,
    "drift": lambda: steps / 2000,
}


def stops(values, times=None):
    results = tailrace.evaluate(
        lambda arrays: {"q": tailrace.time_statistics(arrays["x"])}, {"x": values}, times
    )
    mean, error = (np.array([result.value[key] for result in results["q"]]) for key in ("mean", "error"))
    return mean, error, error < 0.05 * abs(mean)


def judge(name):
    global rng
    rng = np.random.default_rng(list(name.encode()))
    if name in GROWING:
        growth = GROWING[name]()
        is_stop = stops(background() + growth)[2]
        shows = (growth > 4 * 0.3).argmax()
        return f"| {name} | {is_stop[shows:].any(axis=0).sum()} of {SERIES} stop once it has shown |"
    made = STATIONARY[name]()
    mean, error, is_stop = stops(*made) if isinstance(made, tuple) else stops(made)
    is_covered, ever, first = abs(mean - 1) < 2 * error, is_stop.any(axis=0), is_stop.argmax(axis=0)
    return (
        f"| {name} | {ever.mean():.0%} at step {np.median(first[ever]):.0f}"
        f" | {is_covered[first, range(SERIES)][ever].mean():.0%}"
        f" | {is_covered[np.isfinite(error)].mean():.0%} |"
    )


if __name__ == "__main__":
    print("| Family | Stopped | Covered at the stop | Covered on all steps |")
    with Pool(2) as pool:
        for row in pool.imap(judge, [*STATIONARY, *GROWING]):
            print(row, flush=True)
