"""Rank 1 holds the window, with `moving="z"`. Rank 0, whose shift counts, alone gives one, and spells it "Z".

Either an error or the shifted coordinate is right. In the control it is spelt "z".
"""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
from common import CONTROL, local_cluster, read, run

import tailrace


def simulate(address, rank):
    name, dim, moving = ("field", "z", "z") if rank else ("probes", "probe", None)
    block = tailrace.Block((2,), (0,), (2,), "float64", dims=(dim,), coords={dim: [0.0, 1.0]}, moving=moving)
    with tailrace.Bridge(address, rank=rank, size=2, arrays={name: block}) as bridge:
        assert bridge.wait_for_analysis(30)
        bridge.put({name: np.ones(2)}, 0.0, shift=None if rank else {"z" if CONTROL else "Z": 50.0})


def case(folder):
    cluster, client = local_cluster(1)
    job = client.submit(lambda a: {"front": (a["field"] * a["field"].coords["z"]).max("z")})
    try:
        with ThreadPoolExecutor() as pool:
            list(pool.map(simulate, [cluster.address] * 2, range(2)))
    except ValueError as error:
        return "'Z'" in str(error), "51 or an error", error
    result = read(job, "front", 10)[0]
    got = float(result.value) if result.status == "ok" else result.reason
    return result.status != "ok" or got == 51, "51 or an error", got


run(case)
