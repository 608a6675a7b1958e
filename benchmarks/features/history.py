"""Time lags, windows and time averages on a local cluster: `python -m benchmarks.features.history`.

The method is that of `analyses.py`. The medians include the steps on which a window is filling.
"""

import argparse

import numpy as np
from threadpoolctl import threadpool_limits

import tailrace
from benchmarks.features.analyses import SHAPES, SPACE, Feature, compile_seconds, measure
from examples.analyses.dmd import dmd_rates, rates_from_overlaps
from examples.analyses.growth import growth_rate
from examples.analyses.spectrogram import spectrogram

STEPS = 80
DISTINCT_STEPS = 11
LONG, SHORT = 32, 8


def lagged_peak(x, _):
    peak = x.max(axis=SPACE)
    return peak - peak.lag(LONG)


def numpy_spectrogram(xs, _):
    signals, taper = np.array([x[:, 0, 0] for x in xs[-LONG:]], float), np.hanning(LONG)[:, None]
    return abs(np.fft.rfft((signals - signals.mean(axis=0)) * taper, axis=0) / taper.sum()) ** 2


def numpy_growth(xs, _):
    return np.polyfit(range(LONG), [np.log(np.mean(x * x, dtype=float)) / 2 for x in xs[-LONG:]], 1)[0]


def numpy_dmd(xs, _):
    rows = np.reshape(xs[-SHORT:], (SHORT, -1)).astype(float)
    return abs(np.exp(rates_from_overlaps(4, rows @ rows.T, np.arange(SHORT)))).max()


def numpy_average(xs, _):
    return ((sum(x.astype(float) for x in xs) - (xs[0] + xs[-1]) / 2) / (len(xs) - 1)).max()


FEATURES = {
    "peak": Feature(lambda x, y: x.max(axis=SPACE), lambda xs, _: xs[-1].max()),
    "lagged_peak": Feature(lagged_peak, lambda xs, _: xs[-1].max() - xs[-1 - LONG].max()),
    "spectrogram": Feature(lambda x, y: spectrogram(x[:, :, 0, 0], LONG, 1)["power"], numpy_spectrogram),
    "growth": Feature(lambda x, y: growth_rate(x, LONG), numpy_growth),
    "field_window": Feature(
        lambda x, y: x.window(SHORT).mean(axis=1).max(axis=SPACE),
        lambda xs, _: np.mean(xs[-SHORT:], axis=0).max(),
    ),
    "computed_window": Feature(
        lambda x, y: abs(x).window(SHORT).mean(axis=1).max(axis=SPACE),
        lambda xs, _: np.mean(np.abs(xs[-SHORT:]), axis=0).max(),
    ),
    "dmd": Feature(lambda x, y: dmd_rates(x, SHORT, 4), numpy_dmd, lambda rates: abs(np.exp(rates)).max()),
    "time_average": Feature(lambda x, y: tailrace.time_average(x).max(axis=SPACE), numpy_average, batch=True),
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("features", nargs="*", metavar="FEATURE", help=", ".join(FEATURES))
    parser.add_argument("--sizes", nargs="+", choices=SHAPES, default=["small", "large"])
    parser.add_argument("--compile", action="store_true", help="time compiling for 4,096 ranks instead")
    options = parser.parse_args()
    names = options.features or FEATURES
    if options.compile:
        for name in names:
            print(f"{name:18}{compile_seconds(FEATURES[name]):8.2f} s", flush=True)
        return
    with tailrace.LocalCluster(4) as cluster, tailrace.Client(cluster.address) as client:
        for size in options.sizes:
            distinct = np.random.default_rng(0).standard_normal((DISTINCT_STEPS, *SHAPES[size]), np.float32)
            xs = [distinct[step % DISTINCT_STEPS] for step in range(STEPS)]
            print(f"{f'{xs[0].nbytes / 1e6:.1f} MB, in ms':18}  submit   delay     CPU   NumPy")
            for name in names:
                figures = measure(cluster, client, FEATURES[name], xs, xs)
                print(f"{name:18}" + "".join(f"{1e3 * seconds:8.0f}" for seconds in figures), flush=True)


if __name__ == "__main__":
    with threadpool_limits(1):
        main()
