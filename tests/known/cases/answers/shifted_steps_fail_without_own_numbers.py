"""An analysis that holds no number or code of the analyst must go on through shifted steps.

The recipe has taken the coordinates of another array, without `moving=`. In the control it has not.
"""

import numpy as np
from common import CONTROL, run
from extra import play


def analyses(arrays):
    e = arrays["e"]
    if not CONTROL:
        arrays["ez"].coords["z"]
    return {
        "mean": e["uz"].mean(),
        "spread": e["uz"].std(),
        "weighted": np.average(e["uz"], weights=e["w"]),
        "nanmean": np.nanmean(arrays["ez"], axis=1),
    }


def case(folder):
    labels = {"ez": {"dims": ("z",), "coords": {"z": np.arange(4.0)}}}
    particles = [{"uz": np.arange(6.0), "w": np.ones(6)}]
    results = play(analyses, {"ez": np.ones((1, 4))}, particles=particles, labels=labels, shifts=[{"z": 1}])
    got = {name: result.status for name, (result,) in results.items()}
    return set(got.values()) == {"ok"}, "all to be ok", got


run(case)
