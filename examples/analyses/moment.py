"""A moment of a distribution function. Plain NumPy arrays, such as a velocity grid, mix with virtual ones."""

import numpy as np


def parallel_flow(f, v):
    """The mean velocity at each place. The last axis of `f` runs over the velocities `v`, evenly or not."""
    return np.trapezoid(f * v, v) / np.trapezoid(f, v)
