"""A window moves along x and z. Rank 0 holds the field, and rank 1 only a profile along z.

Both pass the same shift. In the control the profile's axis is not declared as moving.
"""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
from common import CONTROL, local_cluster, run

import tailrace


def simulate(address, rank):
    name, dims = ("line", ("z",)) if rank else ("field", ("x", "z"))
    shape, coords = (2,) * len(dims), dict.fromkeys(dims, (0.0, 1.0))
    moving = None if rank and CONTROL else dims
    block = tailrace.Block(shape, (0,) * len(dims), shape, "float64", dims=dims, coords=coords, moving=moving)
    with tailrace.Bridge(address, rank=rank, size=2, arrays={name: block}) as bridge:
        assert bridge.wait_for_analysis(30)
        try:
            bridge.put({name: np.ones(shape)}, 0.0, shift={"x": 1.0, "z": 2.0})
        except ValueError as error:
            return str(error)
    return None


def case(folder):
    cluster, client = local_cluster(1)
    client.submit(lambda arrays: {"field": arrays["field"] + 0})
    with ThreadPoolExecutor() as pool:
        errors = list(pool.map(simulate, [cluster.address] * 2, range(2)))
    return not any(errors), "no error", errors


run(case)
