"""A program for `mpiexec` that makes openPMD's calls for a series with a file for each iteration.

Its arguments are the engine's parameters and the iterations, in JSON. Each rank has two cells of the mesh
`rho`, which hold the iteration's number. That is also the time.
A third argument may have options for `write`.
"""

import json
import os
import sys

import adios2
import numpy as np

MESH = {"gridGlobalOffset": [0], "gridSpacing": [1], "gridUnitSI": [1], "unitDimension": [0] * 7}


def write(adios, parameters, iteration, cells=2, dtype="f8", unit_si=None):
    rank, ranks = int(os.environ["PMI_RANK"]), int(os.environ["PMI_SIZE"])
    io, mesh = adios.declare_io(str(iteration)), f"/data/{iteration}/meshes/rho"
    io.set_engine("plugin")
    io.set_parameters(parameters)
    io.define_attribute("/openPMD", "1.1.0")
    io.define_attribute(f"/data/{iteration}/time", np.array([iteration], float))
    io.define_attribute(f"{mesh}/axisLabels", "z")
    for name, numbers in MESH.items():
        io.define_attribute(f"{mesh}/{name}", np.array(numbers, float))
    if unit_si:
        io.define_attribute(f"{mesh}/unitSI", np.array([unit_si], float))
    with adios2.Stream(io, "unused", "w") as stream:
        stream.write(mesh, np.full(cells, iteration, dtype), [cells * ranks], [cells * rank], [cells])


if __name__ == "__main__":
    adios, options = adios2.Adios(), json.loads("".join(sys.argv[3:]) or "{}")
    for iteration in json.loads(sys.argv[2]):
        write(adios, json.loads(sys.argv[1]), iteration, **options)
