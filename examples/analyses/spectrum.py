"""The power in each toroidal mode number. NumPy's FFT works on a virtual array, however ranks divide it."""

import numpy as np


def toroidal_spectrum(phi):
    """`phi` has the axes (time, r, theta, zeta)."""
    modes = np.fft.rfft(phi, axis=3, norm="forward")
    return (abs(modes) ** 2).mean(axis=(1, 2))
