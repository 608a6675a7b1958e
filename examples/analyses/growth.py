"""An instability's growth rate, fitted over the last steps. The window keeps one number for each step."""

import numpy as np


def growth_rate(x, n):
    """The least-squares slope of the logarithm of the RMS amplitude against simulation time."""
    mean_square = (x * x).mean(axis=tuple(range(1, x.ndim)))
    logarithms = (np.log(mean_square) / 2).window(n)
    times = x.time.window(n)
    centred = times - times.mean(axis=1, keepdims=True)
    return (centred * logarithms).sum(axis=1) / (centred * centred).sum(axis=1)
