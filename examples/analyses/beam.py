"""Diagnostics of an electron beam: a recipe for `tailrace submit ADDRESS beam.py`.

The simulation declares `tailrace.Particles` with positions, momenta in units of mc, weights `w` and an `id`.
"""

import numpy as np

import tailrace

GAMMA_EDGES = np.geomspace(1, 100, 65)


def analyses(arrays):
    e = arrays["electrons"]
    gamma = np.sqrt(1 + e["ux"] ** 2 + e["uy"] ** 2 + e["uz"] ** 2)
    spectrum, _ = np.histogram(gamma, GAMMA_EDGES, weights=e["w"])
    behind_front = e["z"] - e["z"].max()
    phase_space, *_ = np.histogram2d(behind_front, e["uz"], 128, [(-40e-6, 0), (-5, 15)], weights=e["w"])
    beam = e[e["uz"] > 1]  # The ranks apply this comparison, so the last two analyses need only these rows.
    spread = np.cov(beam[["x", "ux"]], aweights=beam["w"], bias=True)
    return {
        "spectrum": spectrum,
        "mean_spectrum": tailrace.time_average(spectrum),
        "phase_space": phase_space,
        "emittance": np.sqrt(spread[:, 0, 0] * spread[:, 1, 1] - spread[:, 0, 1] ** 2),
        "fastest": beam[["id", "z", "uz"]].top(10, by="uz"),
    }
