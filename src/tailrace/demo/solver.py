"""Drift-wave turbulence by the Hasegawa-Wakatani equations, on a periodic square cut into radial slabs.

    d(vorticity)/dt = -[phi, vorticity] + COUPLING (phi - n)                    - VISCOSITY del^4 vorticity
    dn/dt           = -[phi, n]         + COUPLING (phi - n) - GRADIENT dphi/dy - VISCOSITY del^4 n
    del^2 phi       = vorticity

Axis 0 is radial (x) and axis 1 poloidal (y). The bracket is Arakawa's, and time advances by third-order
Runge-Kutta. Ranks trade ghost rows, and transpose the Poisson solve, through memory that they share.
"""

from collections.abc import Callable
from math import ceil
from mmap import mmap
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

Field: TypeAlias = NDArray[np.floating[Any]]

POINTS = 128
SPACING = 0.4
LENGTH_UNIT = "gyroradii"
STEP_TIME = 0.4
"""Simulated time between two steps, in inverse drift frequencies."""
COUPLING = 0.5
GRADIENT = 1.0
VISCOSITY = 4e-3
GHOSTS = 2
COURANT = 1.2
LONGEST_DT = 0.05
"""The coupling damps the longest wave at a rate of 34, and the scheme is stable up to 2.5 / rate."""


def _shared_arrays(points: int) -> np.dtype[np.void]:
    return np.dtype(
        [
            ("fields", np.float64, (2, points, points)),
            ("source", np.complex128, (points, points // 2 + 1)),
            ("solution", np.complex128, (points, points // 2 + 1)),
            ("speeds", np.float64, (points,)),
        ]
    )


SHARED_BYTES = _shared_arrays(POINTS).itemsize
"""A grid of fewer points fits too."""


def share(length: int, rank: int, size: int) -> slice:
    return slice(length * rank // size, length * (rank + 1) // size)


def ripples(seed: int = 0, points: int = POINTS) -> Field:
    """Vorticity and density of smooth random waves, strong enough to break within a few time units."""
    k = 2 * np.pi * np.fft.fftfreq(points, SPACING)
    k2 = k[:, None] ** 2 + k[: points // 2 + 1] ** 2
    noise = np.fft.rfft2(np.random.default_rng(seed).standard_normal((points, points)))
    waves = noise * k2 * np.exp(-3 * k2)
    fields = np.fft.irfft2(np.stack([-k2 * waves, waves]))
    return np.asarray(3 * fields / fields[1].std())


def _ghosted(rows: Field) -> Field:
    return np.concatenate([rows[..., -GHOSTS:], rows, rows[..., :GHOSTS]], axis=-1)


def _inner(f: Field) -> Field:
    return f[..., 1:-1, 1:-1]


def _along_x(f: Field) -> Field:
    return f[..., 2:, 1:-1] - f[..., :-2, 1:-1]


def _along_y(f: Field) -> Field:
    return f[..., 1:-1, 2:] - f[..., 1:-1, :-2]


def laplacian(f: Field) -> Field:
    """Like every stencil here, it uses up one layer of ghost cells."""
    around = f[..., 2:, 1:-1] + f[..., :-2, 1:-1] + f[..., 1:-1, 2:] + f[..., 1:-1, :-2]
    return (around - 4 * _inner(f)) / SPACING**2


def bracket(a: Field, b: Field) -> Field:
    """The mean of the three forms of a_x b_y - a_y b_x, which conserves energy and enstrophy."""
    a_x, b_x = (f[..., 2:, :] - f[..., :-2, :] for f in (a, b))
    a_y, b_y = (f[..., 2:] - f[..., :-2] for f in (a, b))
    flux_x = a[..., 1:-1] * b_y - b[..., 1:-1] * a_y
    flux_y = b[..., 1:-1, :] * a_x - a[..., 1:-1, :] * b_x
    plain = a_x[..., 1:-1] * b_y[..., 1:-1, :] - a_y[..., 1:-1, :] * b_x[..., 1:-1]
    divergence = flux_x[..., 2:, :] - flux_x[..., :-2, :] + flux_y[..., 2:] - flux_y[..., :-2]
    return (plain + divergence) / (12 * SPACING**2)


class Slab:
    """One rank's rows. All ranks make the same calls, and `barrier` returns once all have reached it."""

    def __init__(
        self,
        rank: int,
        size: int,
        memory: mmap,
        barrier: Callable[[], object],
        initial: Field,
        gradient: float = GRADIENT,
    ) -> None:
        points = initial.shape[-1]
        modes = points // 2 + 1
        self.rows = share(points, rank, size)
        self.time, self._gradient = 0.0, gradient
        self._columns = share(modes, rank, size)
        self._ghosted_rows = np.arange(self.rows.start - GHOSTS, self.rows.stop + GHOSTS) % points
        self._shared = np.frombuffer(memory, _shared_arrays(points), 1)[0]
        self._barrier = barrier
        k2 = (2 * np.sin(np.pi * np.arange(points) / points) / SPACING) ** 2
        eigenvalues = -(k2[:, None] + k2[:modes])
        eigenvalues[0, 0] = np.inf  # The mean potential is arbitrary: take zero.
        self._green = 1 / eigenvalues[:, self._columns]
        self._exchange(initial[:, self.rows])

    def arrays(self) -> dict[str, Field]:
        """Views of this rank's cells, inside the arrays that also hold the ghost cells."""
        fields = {"vorticity": self._fields[0], "density": self._fields[1], "phi": self._phi}
        return {name: field[GHOSTS:-GHOSTS, GHOSTS:-GHOSTS] for name, field in fields.items()}

    def whole_potential(self) -> Field:
        return np.fft.irfft(self._shared["solution"])

    def advance(self, interval: float) -> None:
        drift = (abs(_along_x(self._phi)) + abs(_along_y(self._phi))) / (2 * SPACING)
        self._shared["speeds"][self.rows] = drift.max()
        self._barrier()
        rate = max(self._shared["speeds"].max() / (COURANT * SPACING), 1 / LONGEST_DT)
        substeps = ceil(interval * rate)
        for _ in range(substeps):
            start = _inner(_inner(self._fields))
            for fraction in (1 / 3, 1 / 2, 1):
                self._exchange(start + fraction * interval / substeps * self._tendency())
        self.time += interval

    def _tendency(self) -> Field:
        phi, fields = _inner(self._phi), _inner(self._fields)
        change = -bracket(phi, fields) - VISCOSITY * laplacian(laplacian(self._fields))
        change += COUPLING * _inner(phi - fields[1])
        change[1] -= self._gradient / (2 * SPACING) * _along_y(phi)
        return change

    def _exchange(self, own: Field) -> None:
        """Takes `own` as the new state, fills its ghost cells and solves for the potential.

        Whatever is written between two barriers is read between the next two, so two are enough.
        """
        shared = self._shared
        shared["fields"][:, self.rows] = own
        shared["source"][self.rows] = np.fft.rfft(own[0])
        self._barrier()
        self._fields = _ghosted(shared["fields"][:, self._ghosted_rows])
        spectrum = np.fft.fft(shared["source"][:, self._columns], axis=0)
        shared["solution"][:, self._columns] = np.fft.ifft(spectrum * self._green, axis=0)
        self._barrier()
        self._phi = _ghosted(np.fft.irfft(shared["solution"][self._ghosted_rows]))
