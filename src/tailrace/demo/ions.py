"""Heavy impurity ions, which a beam injects near the edge. They feel the turbulence, and do not act on it.

A position or a velocity is a complex number, with x as its real part and y as its imaginary part.
"""

import numpy as np

from tailrace.demo.solver import POINTS, SPACING, Field

WIDTH = POINTS * SPACING
SOURCE_X = WIDTH / 2
SOURCE_WIDTH = 1.5
BEAM_VELOCITY = -5.0
GYROFREQUENCY = 0.5
INJECTED_A_STEP = 1200
LOST_SHARE = 0.03
"""The share of the ions that leave along the magnetic field on each step."""


class Ions:
    """The ions that one rank has injected. Their number changes on every step."""

    def __init__(self, rank: int, size: int) -> None:
        self._random, self._rate = np.random.default_rng(rank), INJECTED_A_STEP / size
        self._position = self._velocity = np.empty(0, complex)

    def columns(self) -> dict[str, Field]:
        position, velocity = self._position, self._velocity
        return {"x": position.real, "y": position.imag, "vx": velocity.real, "vy": velocity.imag}

    def advance(self, phi: Field, interval: float) -> None:
        """Each ion gyrates about the drift in its cell of the whole potential `phi`."""
        slope_x, slope_y = ((np.roll(phi, -1, n) - np.roll(phi, 1, n)) / (2 * SPACING) for n in (0, 1))
        count = self._random.poisson(self._rate)
        born = self._random.normal(SOURCE_X, SOURCE_WIDTH, count) + 1j * self._random.uniform(0, WIDTH, count)
        position = np.append(self._position, born)
        velocity = np.append(self._velocity, self._random.normal(BEAM_VELOCITY, 0.3, count))
        cells = tuple(np.rint(part / SPACING).astype(int) % POINTS for part in (position.real, position.imag))
        drift = 1j * slope_x[cells] - slope_y[cells]
        velocity = drift + (velocity - drift) * np.exp(-1j * GYROFREQUENCY * interval)
        stays = self._random.random(len(position)) > LOST_SHARE
        self._position, self._velocity = (position + velocity * interval)[stays], velocity[stays]
