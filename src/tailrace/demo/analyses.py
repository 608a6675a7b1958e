"""What the demo's analysts submit. No analysis reads the vorticity, so it never leaves a rank."""

from typing import cast

import numpy as np

import tailrace
from tailrace.demo.solver import POINTS, SPACING, STEP_TIME
from tailrace.graph import VirtualArray
from tailrace.protocol.arrays.labels import Labels

START_TIMEOUT_S = 120
EDGE = 96
BLOB_DENSITY = 10.0
WALL = 120
WALL_DENSITY = 11.0
WINDOW_STEPS = 40
PADDED_STEPS = 256
"""Padding a window with zeros gives its spectrum finer steps in frequency."""
FREQUENCIES = 64
FASTEST_ION = 9.0


def submit(client: tailrace.Client) -> tailrace.Job:
    """Returns the main job. A second one has priority over it, so overload would not blind its alert."""
    density, phi = client.array("density", timeout=START_TIMEOUT_S), client.array("phi")
    edge = phi[:, EDGE:]
    analyses = {
        "density": density,
        "blobs": tailrace.alert(density[:, EDGE:], above=BLOB_DENSITY),
        "growth": abs(tailrace.derivative(edge)).max(("x", "y")),
        "spectrum": spectrum(edge),
        "spectrogram": spectrogram(tailrace.derivative(phi[:, EDGE, ::16])),
        "modes": tailrace.incremental_pca(edge, n_components=6, feature_axes="y"),
        "phase_space": phase_space(client.array("ions")),
    }
    job = client.submit(analyses, name="edge")
    wall = tailrace.alert(density[:, WALL:], above=WALL_DENSITY)
    impacts = tailrace.capture(density[:, WALL:], when=wall["fired"], before=4, after=4)
    client.submit({"wall": wall, "impacts": impacts}, name="safety", priority=1)
    return job


def phase_space(ions: VirtualArray) -> VirtualArray:
    """The number of ions by their radial position and velocity. Only those two columns leave the ranks."""
    limits = (-FASTEST_ION, FASTEST_ION), (0, POINTS * SPACING)
    return cast(VirtualArray, np.histogram2d(ions["vx"], ions["x"], bins=96, range=limits)[0])


def spectrum(field: VirtualArray) -> VirtualArray:
    """The power at each poloidal wavenumber, averaged over the radius."""
    return _power(field.transpose(0, 2, 1), POINTS, SPACING, "wavenumber")


def spectrogram(probes: VirtualArray) -> VirtualArray:
    """The power at each of the lower frequencies over the latest steps, averaged over a row of probes."""
    tapered = probes.window(WINDOW_STEPS) * np.hanning(WINDOW_STEPS)[:, None]
    return _power(tapered, PADDED_STEPS, STEP_TIME, "frequency")[:, :FREQUENCIES]


def _power(x: VirtualArray, points: int, spacing: float, name: str) -> VirtualArray:
    """The power spectrum along axis 1, averaged over axis 2. Its own axis is called `name`."""
    transform = cast(VirtualArray, np.fft.rfft(x, n=points, axis=1))
    power: VirtualArray = (abs(transform) ** 2).mean(axis=2)
    angular = 2 * np.pi * np.fft.rfftfreq(points, spacing)
    return power.labelled(Labels((name,), {name: tuple(angular.tolist())}))
