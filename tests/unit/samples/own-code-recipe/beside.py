"""A helper in the recipe's folder."""

import numpy as np

GAIN = 1
OPTIONS = {"power": 1}
WORK = np.zeros(4)
CALLS = []


def scaled(x):
    return GAIN * x.sum()


def raised(x):
    return (x ** OPTIONS["power"]).sum()


def with_work_array(x):
    WORK[:] = x
    return WORK.sum()


def logged(x):
    CALLS.append(x[0])
    return x[1]


class Probe:
    def __init__(self, place):
        self.place = place

    def read(self, x):
        return x[self.place]
