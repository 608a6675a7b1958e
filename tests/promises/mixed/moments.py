"""A recipe that reads the field only through one weighted sum, which ranks with large blocks make themselves.

Built-in analyses and the analyst's own code go on from it. `models.py` says what each must give.
"""

import numpy as np

import tailrace

SEGMENT = 4
TRANSIENT = 5
"""The time until which `settled` counts nothing."""


def add(total, step):
    return total + step, total + step


def analyses(arrays):
    phi = arrays["phi"]
    moment = (phi * np.resize(np.arange(61, dtype="f4"), phi.shape[2])).sum(axis=2)
    like = {"shape": phi.shape[1], "dtype": float}
    return {
        "moment": moment,
        "remembered": moment.apply(add, state=0.0, **like),
        "settled": tailrace.time_average(moment, where=moment.time > TRANSIENT),
        "variance": tailrace.time_statistics(moment)["variance"],
        "density": tailrace.spectrum(moment, length=SEGMENT)["density"],
        "change": moment - moment.lag(1, exact=True),
    }
