"""A helper in a plain subfolder."""

import functools

import numpy as np

MASS = 1.0


@functools.cache
def profile(points):
    return np.arange(float(points))


def energy(x):
    return MASS * (x * x).sum() / 2


def moment(x):
    return profile(len(x)) @ x
