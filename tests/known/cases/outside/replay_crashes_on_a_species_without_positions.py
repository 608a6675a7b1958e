"""`replay` must play a species that was saved without its positions, as the ADIOS2 engine does, or say why
not.

The standard asks for them, but openPMD-api does not. With a constant record such as the charge in that
species, `replay` ends in a traceback. The control writes the positions too.
"""

import numpy as np
import openpmd_api as pmd
from common import CONTROL, run
from extra import replayed, series_of, store, values


def case(folder):
    for _, iteration in series_of(folder / "data_%T.h5", 2):
        ions = iteration.particles["ions"]
        for record in ["momentum", "position", "positionOffset"] if CONTROL else ["momentum"]:
            store(ions[record]["x"], np.arange(5.0))
        ions["charge"].reset_dataset(pmd.Dataset(np.dtype(float), (5,)))
        ions["charge"].make_constant(2.0)
    _, said, results = replayed(folder / "data_%T.h5", lambda arrays: {"x": arrays["ions"]["charge"].sum()})
    is_refused = said.startswith("tailrace:") and "ions" in said and not CONTROL
    return values(results) == [10, 10] or is_refused, "the charges [10, 10]", values(results) or said


run(case)
