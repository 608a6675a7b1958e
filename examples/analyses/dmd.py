"""Dynamic mode decomposition of a whole field. The steps stay where they are, and only n x n numbers move."""

from functools import partial

import dask
import numpy as np


def dmd_rates(x, n, rank, hop=1):
    """For a real field at even time steps: each mode's growth rate, plus 1j times its angular frequency."""
    recent = x.window(n, hop)
    overlaps = (recent[:, :, None] * recent[:, None]).sum(axis=tuple(range(3, x.ndim + 2)))
    return overlaps.map(dask.delayed(partial(rates_from_overlaps, rank)), x.time.window(n, hop))


def rates_from_overlaps(rank, overlaps, times):
    """The method of snapshots: the steps' overlaps give the operator that advances the leading POD modes."""
    energies, mixes = np.linalg.eigh(overlaps[:-1, :-1])
    modes = mixes[:, -rank:] / np.sqrt(energies[-rank:])
    multipliers = np.linalg.eigvals(modes.T @ overlaps[:-1, 1:] @ modes)
    rates = np.log(multipliers.astype(complex)) / np.diff(times).mean()
    return rates[np.argsort(rates.imag)]
