"""A fourth-order time derivative. `lag` counts the steps that were used, and so does `x.time.lag`."""

from math import prod


def five_point_derivative(x):
    """The slope, at the newest step, of the polynomial through the last five.

    The weights come from the steps' real times, so uneven steps and skipped ones need no care.
    """
    ages = {k: x.time - x.time.lag(k) for k in range(1, 5)}
    slope = 0
    for k, age in ages.items():
        weight = prod(other / (other - age) for j, other in ages.items() if j != k)
        slope = slope + weight * (x - x.lag(k)) / age
    return slope
