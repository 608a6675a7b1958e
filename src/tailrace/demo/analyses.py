"""What the demo's analysts submit. No analysis reads the vorticity, so it never leaves a rank."""

from typing import cast

import numpy as np

import tailrace
from tailrace.graph import VirtualArray

START_TIMEOUT_S = 120
EDGE = 96
BLOB_DENSITY = 10.0
WINDOW_STEPS = 40
PADDED_STEPS = 256
"""Padding a window with zeros gives its spectrum finer steps in frequency."""
FREQUENCIES = 64


def submit(client: tailrace.Client) -> tailrace.Job:
    density, phi = client.array("density", timeout=START_TIMEOUT_S), client.array("phi")
    edge = phi[:, EDGE:]
    analyses = {
        "density": density,
        "blobs": tailrace.alert(density[:, EDGE:], above=BLOB_DENSITY),
        "growth": abs(tailrace.derivative(edge)).max(axis=(1, 2)),
        "spectrum": edge.map(lambda step: (abs(np.fft.rfft(step.rechunk({1: -1}))) ** 2).mean(axis=0)),
        "spectrogram": spectrogram(tailrace.derivative(phi[:, EDGE, ::16])),
        "modes": tailrace.incremental_pca(edge, n_components=6, feature_axes=(2,)),
    }
    return client.submit(analyses, name="edge")


def spectrogram(probes: VirtualArray) -> VirtualArray:
    """The power at each frequency over the latest steps, averaged over a row of probes."""
    tapered = probes.window(WINDOW_STEPS) * np.hanning(WINDOW_STEPS)[:, None]
    transform = cast(VirtualArray, np.fft.rfft(tapered, n=PADDED_STEPS, axis=1))
    power: VirtualArray = (abs(transform[:, :FREQUENCIES]) ** 2).mean(axis=2)
    return power
