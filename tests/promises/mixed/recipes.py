"""The analyses of the mixed simulation. `models.py` says what each must give."""

import dask.array as da
import numpy as np

import tailrace

DENSITY = np.float32(2**60)
"""Its square overflows float32."""


def running_sum(values):
    return tailrace.scan(lambda state, step: (state + step,) * 2, da.zeros_like, values.astype("f8"))


def analyses(arrays):
    phi, particles = arrays["phi"], arrays["e"]
    density, volumes = phi[:, :, :61] * DENSITY, np.linspace(1, 2, 61)
    return {
        "total": running_sum(phi).sum(axis=2),
        "third": running_sum(phi[::3, 30:200:7]).sum(axis=2),
        "average": tailrace.time_average(phi).sum(axis=2),
        "travelled": running_sum(abs(phi - phi.lag(1)).sum(axis=2)),
        "slope": np.gradient(density * density * volumes, axis=1).sum(axis=2),
        "spectrum": running_sum(np.histogram(particles["x"], bins=10, range=(0, 1000))[0]),
        "fast": particles[particles["x"] > 980]["id"].sum(),
    }


def safety(arrays):
    return {"alert": tailrace.alert(arrays["phi"], above=1000)["count"]}


def visitor(arrays):
    """These are submitted as a dict, once in each run."""
    return {name: analysis for name, analysis in analyses(arrays).items() if name in ("total", "spectrum")}
