"""A blob drifts across a periodic grid. Run: mpiexec -n 4 python drift.py ADDRESS [STEPS]"""

import sys
import time

import numpy as np
from mpi4py import MPI

import tailrace

NX, NY = 96, 64

address, steps = sys.argv[1], int(sys.argv[2]) if len(sys.argv) > 2 else 100
comm = MPI.COMM_WORLD
first = NX * comm.rank // comm.size
rows = NX * (comm.rank + 1) // comm.size - first

phi = np.zeros((rows + 2, NY + 2))  # One ghost cell on every side.
interior = phi[1:-1, 1:-1]
x, y = np.ogrid[first : first + rows, :NY]
interior[:] = np.exp(-((x - 20) ** 2) / 60 - (y - 12) ** 2 / 20)


def advance():
    comm.Sendrecv(phi[-2], (comm.rank + 1) % comm.size, recvbuf=phi[0], source=(comm.rank - 1) % comm.size)
    phi[:, 0] = phi[:, -2]
    interior[:] = 0.25 * interior + 0.5 * phi[:-2, 1:-1] + 0.25 * phi[1:-1, :-2]
    time.sleep(0.05)  # Stands in for a real solver's work.


block = tailrace.Block(global_shape=(NX, NY), start=(first, 0), shape=(rows, NY), dtype="float64")
bridge = tailrace.Bridge(address, comm=comm, arrays={"phi": block})
bridge.wait_for_analysis(timeout=60)
for step in range(steps):
    bridge.put({"phi": interior}, time=0.1 * step)
    advance()
summary = bridge.close()

if comm.rank == 0:
    print(f"{summary.accepted} steps accepted, {summary.skipped} skipped")
