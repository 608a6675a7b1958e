"""A small picture of one plane. Only that plane leaves the ranks."""

import dask.array as da
import numpy as np


def picture(x, zeta, factor):
    """Each pixel is the mean of `factor` by `factor` points.

    `x[:, ::factor, ::factor, zeta]` would send fewer bytes still, but alias what is finer than a pixel.
    """
    pixel = {0: factor, 1: factor}
    return x[..., zeta].map(lambda plane: da.coarsen(np.mean, plane, pixel, trim_excess=True))
