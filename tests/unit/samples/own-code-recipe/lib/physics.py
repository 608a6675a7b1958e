"""A helper in a plain subfolder."""

import dataclasses
import functools

import numpy as np

MASS = 1.0
AREAS = None


@dataclasses.dataclass
class Species:
    charge: float


ION = Species(2.0)


def current(x):
    return ION.charge * x[0]


def flux(x):
    global AREAS
    if AREAS is None:
        AREAS = np.arange(4.0)
    return AREAS @ x


@functools.cache
def profile(points):
    return np.arange(float(points))


def energy(x):
    return MASS * (x * x).sum() / 2


def moment(x):
    return profile(len(x)) @ x
