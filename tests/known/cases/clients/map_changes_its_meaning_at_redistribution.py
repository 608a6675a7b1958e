"""A dict's `map` takes a gain from the analyst's environment, and weights from a file that is later
rewritten.

L7: `map` calls its function once, so both are fixed at that line. G7: definitions never mix. The field is
constant, so each running sum must grow by the same amount on every step (or the job must end and say why).
The control does not redistribute.
"""

import os

import numpy as np
from common import CONTROL, local_cluster, read, run, running_sum
from extra import Rank


def case(folder):
    cluster, client = local_cluster()
    rank = Rank(cluster)
    ones, path = 0 * client.array("u", timeout=60) + 1, str(folder / "weights.npy")
    os.environ["PROBE_GAIN"] = "100"
    np.save(path, np.full(8, 100.0))
    by_gain = ones.map(lambda step: step * float(os.environ.get("PROBE_GAIN", "1")))
    by_file = ones.map(lambda step: step * np.load(path))
    job = client.submit({"gain": running_sum(by_gain), "file": running_sum(by_file)})
    rank.do("put(2)")
    np.save(path, np.ones(8))
    rank.do(
        f"{CONTROL} or bridge.redistribute(arrays); bridge.wait_for_analysis(20); put(2, wait=False); bridge.close()"  # noqa: E501
    )
    sums = {
        name: [float(r.value) for r in read(job, name).values() if r.status == "ok"] for name in job.analyses
    }
    expected = [800.0, 1600.0, 2400.0, 3200.0]
    return all(got == expected[: len(got)] for got in sums.values()), f"{expected} twice", sums


run(case)
