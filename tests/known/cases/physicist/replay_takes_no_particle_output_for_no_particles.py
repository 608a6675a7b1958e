"""Fields are written every iteration and particles every fourth, into one openPMD series. FBPIC does so
whenever its two diagnostics have different periods. There are always 100 electrons.

An iteration without particle output must not be published as `ok` with no electrons: it may be left out,
failed or refused, as one without a mesh is. So the time average of the count is 100. In the control every
iteration has them.
"""

import numpy as np
import openpmd_api
from common import CONTROL, local_cluster, read, run
from extra import replay

import tailrace


def store(component, values):
    component.reset_dataset(openpmd_api.Dataset(values.dtype, values.shape))
    component.store_chunk(values)


def analyses(arrays):
    return {"count": (count := arrays["electrons"].count()), "average": tailrace.time_average(count)}


def case(folder):
    series = openpmd_api.Series(str(folder / "data%T.h5"), openpmd_api.Access.create)
    for number in range(9):
        iteration = series.write_iterations()[number]
        iteration.time = float(number)
        store(iteration.meshes["rho"], np.ones(8))
        if CONTROL or number % 4 == 0:
            for record in "position", "positionOffset":
                store(iteration.particles["electrons"][record]["z"], np.zeros(100))
        iteration.close()
    series.close()
    cluster, client = local_cluster()
    job = client.submit(analyses, name="electrons")
    played = replay(cluster.address, folder / "data%T.h5")
    if played.returncode:
        return (
            "electrons" in played.stderr.splitlines()[-1],
            "100 electrons, or a refusal",
            played.stderr[-200:],
        )
    counts, averages = (
        [
            round(float(result.value), 6)
            for result in read(job.latest(), name).values()
            if result.status == "ok"
        ]
        for name in ("count", "average")
    )
    return (
        {*counts, *averages} == {100},
        "100 electrons in every ok result",
        f"{counts}, and the average {averages[-1]}",
    )


run(case)
