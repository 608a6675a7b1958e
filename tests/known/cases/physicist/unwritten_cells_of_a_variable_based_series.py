"""A variable-based BP5 series lacks 6 of 8 cells in its second iteration. The case lists the counts of NaN.

In the control the series is file-based.
"""

import numpy as np
import openpmd_api as io
from common import CONTROL, local_cluster, read, run
from extra import replay


def case(folder):
    path = folder / ("out%T.bp5" if CONTROL else "out.bp5")
    series = io.Series(str(path), io.Access.create)
    if not CONTROL:
        series.iteration_encoding = io.Iteration_Encoding.variable_based
    for number, written in enumerate([8, 2, 8]):
        iteration = series.write_iterations()[number]
        iteration.time = float(number)
        iteration.meshes["u"].reset_dataset(io.Dataset(np.dtype(float), [8]))
        iteration.meshes["u"].store_chunk(np.ones(written), [0], [written])
        iteration.close()
    series.close()
    cluster, client = local_cluster(1)
    job = client.submit(lambda arrays: {"gaps": np.isnan(arrays["u"]).sum(axis=1)})
    replay(cluster.address, path).check_returncode()
    got = [int(result.value) for result in read(job, "gaps", 5).values()]
    return got == [0, 6, 0], [0, 6, 0], got


run(case)
