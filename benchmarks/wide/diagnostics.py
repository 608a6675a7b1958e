"""Everyday diagnostics of turbulence. Each is a job, and gives its right answer on NumPy arrays too."""

from collections.abc import Callable, Mapping
from typing import Any, TypeAlias

import numpy as np

import tailrace
from benchmarks.wide.plasma import SURFACES, VELOCITIES

Arrays: TypeAlias = Mapping[str, Any]

SPACE = (1, 2, 3)
DTHETA = 0.05
HOT = 4.0
V_PARALLEL, MU = np.meshgrid(
    np.linspace(-3, 3, VELOCITIES[0]), np.linspace(0, 9, VELOCITIES[1]), indexing="ij"
)
QUADRATURE = np.exp(-(V_PARALLEL**2) / 2 - MU).astype("float32")


def radial_velocity(a: Arrays) -> Any:
    return (np.roll(a["phi"], 1, axis=2) - np.roll(a["phi"], -1, axis=2)) / (2 * DTHETA)


def heat_flux(a: Arrays) -> Any:
    flux = 1.5 * a["n"] * a["T"] * radial_velocity(a) * a["jacobian"]
    return flux.sum(axis=(2, 3)) / a["jacobian"].sum(axis=(1, 2))


def thermal_energy(a: Arrays) -> Any:
    return (1.5 * a["n"] * a["T"] * a["jacobian"]).sum(axis=SPACE)


def kinetic_energy(a: Arrays) -> Any:
    along_r, along_theta = np.gradient(a["phi"], 0.01, DTHETA, axis=(1, 2))
    return (a["n"] * (along_r**2 + along_theta**2) * a["jacobian"]).mean(axis=SPACE)


def turbulence_level(a: Arrays) -> Any:
    return a["n"].std(axis=(2, 3)) / a["n"].mean(axis=(2, 3))


def toroidal_spectrum(a: Arrays) -> Any:
    return (abs(np.fft.rfft(a["phi"], axis=3)) ** 2).mean(axis=(1, 2))


def radial_spectrum(a: Arrays) -> Any:
    return (a["phi_k"] * a["phi_k"].conj()).real.sum(axis=(2, 3))


def density_histogram(a: Arrays) -> Any:
    counts, _ = np.histogram(a["n"], bins=64, range=(1, 3))
    return counts


def surface_temperature(a: Arrays) -> Any:
    if isinstance(a["T"], np.ndarray):
        labels, weights = a["surface"].ravel(), a["jacobian"].ravel()
        sums = np.bincount(labels, a["T"].ravel() * weights, SURFACES)
        return sums / np.bincount(labels, weights, SURFACES)
    return a["T"].groupby(a["surface"], groups=SURFACES).mean(weights=a["jacobian"])


def pressure_spectrum(a: Arrays) -> Any:
    pressure = (a["f"] * (QUADRATURE * (V_PARALLEL**2 + MU)).astype("float32")).sum(axis=(4, 5))
    return (abs(pressure) ** 2).mean(axis=(2, 3))


def hot_cells(a: Arrays) -> Any:
    return (a["T"] > HOT).sum() if isinstance(a["T"], np.ndarray) else tailrace.alert(a["T"], above=HOT)


DIAGNOSTICS: dict[str, Callable[[Arrays], Any]] = {
    "alert": hot_cells,
    "flux": heat_flux,
    "thermal": thermal_energy,
    "kinetic": kinetic_energy,
    "level": turbulence_level,
    "toroidal": toroidal_spectrum,
    "radial": radial_spectrum,
    "histogram": density_histogram,
    "surfaces": surface_temperature,
    "pressure": pressure_spectrum,
}


def recipe(name: str, arrays: Arrays) -> dict[str, Any]:
    return {name: DIAGNOSTICS[name](arrays)}
