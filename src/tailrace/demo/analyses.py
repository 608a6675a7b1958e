"""What the demo's analyst submits. No analysis reads the vorticity, so it never leaves a rank."""

import numpy as np

import tailrace

START_TIMEOUT_S = 120
EDGE = 96
BLOB_DENSITY = 10.0


def submit(client: tailrace.Client) -> tailrace.Job:
    density, phi = client.array("density", timeout=START_TIMEOUT_S), client.array("phi")
    edge = phi[:, EDGE:]
    analyses = {
        "density": density,
        "blobs": tailrace.alert(density[:, EDGE:], above=BLOB_DENSITY),
        "growth": abs(tailrace.derivative(edge)).max(axis=(1, 2)),
        "spectrum": edge.map(lambda step: (abs(np.fft.rfft(step.rechunk({1: -1}))) ** 2).mean(axis=0)),
        "modes": tailrace.incremental_pca(edge, n_components=6, feature_axes=(2,)),
    }
    return client.submit(analyses, name="edge")
