"""A replay of Zarr with named axes must have its fill values as NaN (commands.md), or refuse the step.

The writer made room for three steps, with the fill value -9999, and wrote two. In Zarr 3, the default
format, the third is published as data. The control writes Zarr 2.
"""

import zarr
from common import CONTROL, run
from extra import replayed, values


def case(folder):
    axes = ["time", "x"]
    named = {"attributes": {"_ARRAY_DIMENSIONS": axes}} if CONTROL else {"dimension_names": axes}
    group = zarr.open_group(folder / "run.zarr", mode="w", zarr_format=2 if CONTROL else 3)
    group.create_array("phi", shape=(3, 4), chunks=(1, 4), dtype="f4", fill_value=-9999, **named)[:2] = 1.5
    code, said, results = replayed(folder / "run.zarr", lambda arrays: {"x": arrays["phi"].mean(axis=1)})
    is_right = values(results)[:2] == [1.5, 1.5] and -9999 not in values(results)
    return (
        is_right or (code == 1 and "fill" in said and not CONTROL),
        "[1.5, 1.5, nan]",
        values(results) or said,
    )


run(case)
