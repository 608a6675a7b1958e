"""The recipe: each member's particle flux with its error, and a stop once that error is small."""

import os

import numpy as np

import tailrace
from tailrace.demo.solver import SPACING

TRANSIENT = 60
TOLERANCE = float(os.environ.get("TOLERANCE", "0.05"))


def analyses(arrays):
    phi, density = arrays["phi"], arrays["density"]
    velocity = (np.roll(phi, 1, "y") - np.roll(phi, -1, "y")) / (2 * SPACING)
    flux = (density * velocity).mean(("x", "y"))
    statistics = tailrace.time_statistics(flux, where=flux.time > TRANSIENT)
    # The error is NaN until it can be trusted, and the comparison is false until then.
    has_converged = statistics["error"] < TOLERANCE * abs(statistics["mean"])
    return {"flux": statistics, "stop": tailrace.steer("stop", has_converged)}
